"""An import's start and a write count in the order in which they were sent, however late either arrives."""

import asyncio
import secrets
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from medoid.api import headers
from medoid.api.collections import TakeTurn, Turn
from medoid.catalog.data import IMPORTS
from medoid.coordinator.transfers import importing
from tests.data.helpers import coordinator
from tests.support.bare_http import answered
from tests.support.importing import before, column, left_unfinished
from tests.support.stores import write_points

pytestmark = pytest.mark.simulated


@pytest.fixture
def points(client, name):
    points = client.create_collection(name, 8)
    insert(points, [1, 2, 3], 0)
    return points


def insert(points, ids, v):
    points.insert(ids, np.ones((len(ids), 8), "f4"), v=[v] * len(ids))


def held_back(cluster, name, path, message):
    """A request as a client would send it now, and that arrives whenever it is called."""
    now = answered(cluster, "GET", "collections").headers[headers.NOW]
    sent = {headers.REQUEST: f"{now}.{secrets.token_hex(8)}"}
    return lambda: answered(cluster, "POST", f"collections/{name}/{path}", message, **sent).status


def take_turn(cluster, name):
    return cluster.transport().call("POST", f"/v1/collections/{name}/turns", Turn, TakeTurn())


def settle(client):
    while any(each.state == "running" for each in client.transfers()):
        time.sleep(0.5)


LATE_WRITES = pytest.mark.parametrize(
    ("path", "message"),
    [
        ("deletes", {"ids": [1, 2]}),
        ("deletes", {"ids": [1, 2], "purge": True}),
        ("rows", {"rows": [{"id": 1, "vector": [1] * 8, "v": 7}]}),
    ],
)


@LATE_WRITES
def test_a_write_that_arrives_before_a_later_import_s_rows_spares_them(
    cluster, client, points, tmp_path, monkeypatch, path, message
):
    late, statuses = held_back(cluster, points.name, path, message), []
    write_points(tmp_path / "new.parquet", [1, 2], v=[1, 1])
    before(monkeypatch, "begin_import", lambda: statuses.append(late()))
    done = client.import_files(points.name, tmp_path / "new.parquet")
    assert (statuses, done.gave_way, column(points)) == ([412], 0, {1: 1, 2: 1, 3: 0})


@LATE_WRITES
def test_nor_does_the_copy_that_was_asked_anew(cluster, client, points, tmp_path, monkeypatch, path, message):
    """Its turn in the write leader's line lets it pass any earlier write, so the import waits for that."""
    first = held_back(cluster, points.name, path, message)
    insert(points, [1], 0)
    assert first() == 412
    late, statuses = held_back(cluster, points.name, path, message), []
    write_points(tmp_path / "new.parquet", [1, 2], v=[1, 1])
    before(monkeypatch, "begin_import", lambda: statuses.append(late()))
    client.import_files(points.name, tmp_path / "new.parquet")
    assert (statuses, column(points)) == ([412], {1: 1, 2: 1, 3: 0})


def test_a_write_lands_though_an_import_starts_before_each_copy(cluster, points):
    statuses, starts = [], []
    with ThreadPoolExecutor(10) as pool:
        while 200 not in statuses and len(statuses) < 10:
            send = held_back(cluster, points.name, "deletes", {"ids": [1]})
            starts.append(pool.submit(take_turn, cluster, points.name))
            time.sleep(1)
            statuses.append(send())
    assert (statuses, len({each.result() for each in starts}), column(points)) == (
        [412, 200],
        2,
        {2: 0, 3: 0},
    )


@pytest.mark.parametrize("since", ["insert", "delete", "purge", "turn"])
def test_a_late_transfer_undoes_nothing(cluster, client, points, shared, since):
    write_points(shared / "old.parquet", [1, 2], v=[1, 1])
    late = held_back(cluster, points.name, "transfers/import", {"paths": [f"file://{shared}/old.parquet"]})
    if since == "insert":
        insert(points, [1], 2)
    elif since == "turn":
        take_turn(cluster, points.name)
    else:
        points.delete([1], purge=since == "purge")
    expected = column(points)
    assert late() == 412
    settle(client)
    assert column(points) == expected


def test_a_late_transfer_does_not_outrank_the_first_import_into_a_name(
    cluster, client, name, shared, monkeypatch
):
    for v in 1, 2:
        write_points(shared / f"{v}.parquet", [1, 2], v=[v, v])
    late = held_back(cluster, name, "transfers/import", {"paths": [f"file://{shared}/1.parquet"]})
    take_turn(cluster, name)
    assert late() == 412
    client.submit_import(name, shared / "2.parquet").wait()
    assert column(client.collection(name)) == {1: 2, 2: 2}


def test_transfers_start_on_a_collection_that_never_rests(cluster, client, points, shared):
    ended = threading.Event()

    def write(one):
        own = cluster.client().collection(points.name)
        while not ended.is_set():
            insert(own, [one], 0)

    with ThreadPoolExecutor(3) as pool:
        writers = [pool.submit(write, one) for one in (1, 2, 3)]
        try:
            for one in 10, 11, 12:
                write_points(shared / f"{one}.parquet", [one], v=[one])
                sender = cluster.client()
                sender.collection(points.name)
                time.sleep(0.05)
                sender.submit_import(points.name, shared / f"{one}.parquet")
        finally:
            ended.set()
    assert [each.result() for each in writers] == [None] * 3
    settle(client)
    assert column(points) == {1: 0, 2: 0, 3: 0, 10: 10, 11: 11, 12: 12}


async def test_the_copies_of_a_transfer_s_request_take_one_turn(cluster, client, points, shared):
    write_points(shared / "new.parquet", [1], v=[1])
    send = held_back(cluster, points.name, "transfers/import", {"paths": [f"file://{shared}/new.parquet"]})
    with ThreadPoolExecutor(4) as pool:
        assert list(pool.map(lambda _: send(), range(4))) == [200] * 4
    settle(client)
    async with coordinator(cluster) as data:
        assert not await IMPORTS.scan(data.context.etcd, points.info.uid + "/")
    assert column(points) == {1: 1, 2: 0, 3: 0}


def test_a_run_that_passes_over_files_does_not_join_an_import_of_just_the_others(client, name, tmp_path):
    large, fixes = tmp_path / "all/1.parquet", tmp_path / "all/2.parquet"
    write_points(large, range(50), v=[0] * 50)
    client.import_files(name, large)
    write_points(fixes, [7, 20], seed=1, v=[9, 9])
    with left_unfinished():
        client.import_files(name, fixes)
    write_points(large, range(50), seed=2, v=[1] * 50)
    client.import_files(name, large)
    assert client.import_files(name, tmp_path / "all", skip_known=True).known_files == 1
    assert column(client.collection(name)) == dict.fromkeys(range(50), 1) | {7: 9, 20: 9}


@pytest.mark.parametrize("end", ["cancelled", "failed"])
async def test_a_transfer_that_ends_before_it_has_begun_gives_its_turn_back(
    cluster, client, points, shared, world, monkeypatch, end
):
    (shared / "new.parquet").write_text("damaged")
    if end == "cancelled":
        with world.everywhere():
            monkeypatch.setattr(importing._Import, "_examine", lambda _: asyncio.sleep(600))
    transfer = client.submit_import(points.name, shared / "new.parquet")
    if end == "cancelled":
        transfer.cancel()
    settle(client)
    assert client.transfer(transfer.id).info.state == end
    async with coordinator(cluster) as data:
        assert not await IMPORTS.scan(data.context.etcd, points.info.uid + "/")


def test_very_many_imports_start_beside_writes_of_one_id(cluster, points):
    def write(writer):
        own = cluster.client().collection(points.name)
        for turn in range(10):
            insert(own, [1, 10 + writer], turn)

    with ThreadPoolExecutor(64) as pool:
        writers = [pool.submit(write, writer) for writer in range(4)]
        turns = list(pool.map(lambda _: take_turn(cluster, points.name).import_id, range(60)))
    assert [each.result() for each in writers] == [None] * 4
    assert sorted(int(each.partition("-")[2]) for each in turns) == list(range(1, 61))
    assert column(points) == {2: 0, 3: 0} | dict.fromkeys([1, *range(10, 14)], 9)
