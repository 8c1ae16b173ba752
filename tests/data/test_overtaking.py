"""A copy of a write that its sender has given up never lands on top of a later write to any of its IDs."""

import asyncio
import contextlib
import json
import secrets
import threading
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace
from unittest.mock import AsyncMock

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from medoid.api import headers
from medoid.api.collections import BeginImport, Write
from medoid.api.jobs import ARROW
from medoid.catalog import etcd
from medoid.coordinator.data.overtaking import Obstacle
from medoid.errors import Stale, Unavailable
from medoid.rows.ipc import encode_table
from medoid.storage.preparing import IdsToDelete
from tests.data.helpers import coordinator
from tests.support.bare_http import answered


@pytest.fixture
def points(client, name):
    points = client.create_collection(name, 2)
    points.insert([1, 2, 3], np.ones((3, 2)), version=0)
    return points


def held_back(cluster, points, path, message, request_id=None):
    """A request as the client would send it now, and that arrives when it is called."""
    now = answered(cluster, "GET", f"collections/{points.name}").headers[headers.NOW]
    query = f"request_id={request_id or secrets.token_hex(8)}&ticket={points.info.ticket}"
    sent = {headers.REQUEST: f"{now}.{secrets.token_hex(8)}", headers.COLLECTION: points.info.uid}
    return lambda: (
        answered(cluster, "POST", f"collections/{points.name}/{path}?{query}", message, **sent).status
    )


def rows(*ids, version, **more):
    return {"rows": [{"id": one, "vector": [1, 1], "version": version, **more} for one in ids]}


def versions(cluster, points):
    path = f"/v1/collections/{points.name}/snapshots/{points.snapshot().name}/rows"
    reply = cluster.transport().request("GET", path)
    return {row["$id"]: row["version"] for row in map(json.loads, reply.data.splitlines())}


@pytest.mark.parametrize("purge", [False, True])
def test_the_first_copy_of_a_delete_spares_the_rows_that_followed_its_repeat(cluster, points, purge):
    first = held_back(cluster, points, "deletes", {"ids": [1, 2], "purge": purge})
    points.delete([2, 1], purge=purge)
    points.insert([1], np.ones((1, 2)), version=1)
    points.snapshot("later")
    assert (first(), versions(cluster, points)) == (412, {1: 1, 3: 0})
    assert points.snapshot_info("later").rows == 2


@pytest.mark.parametrize("purge", [False, True])
def test_first_copies_of_inserts_that_come_together_bring_no_row_back(cluster, points, purge):
    ids = range(10, 30)
    late = [held_back(cluster, points, "rows", rows(one, version=1)) for one in [*ids, 4]]
    for one in ids:
        points.insert([one], np.ones((1, 2)), version=1)
    points.delete(ids, purge=purge)
    with ThreadPoolExecutor(len(late)) as pool:
        assert list(pool.map(lambda send: send(), late)) == [412] * len(ids) + [200]
    assert versions(cluster, points) == {1: 0, 2: 0, 3: 0, 4: 1}


def test_a_write_that_is_asked_anew_ends_however_often_it_is_overtaken(cluster, points):
    statuses = []
    for version in 2, 3:
        send = held_back(cluster, points, "rows", rows(1, version=1), "same")
        points.insert([1], np.ones((1, 2)), version=version)
        statuses += [send(), send()]
    assert statuses == [412, 412, 200, 200]
    assert held_back(cluster, points, "rows", rows(1, version=1), "same")() == 200
    assert versions(cluster, points) == {1: 3, 2: 0, 3: 0}


def test_many_clients_may_write_one_id_at_once(cluster, points):
    def write(writer):
        own = cluster.client().collection(points.name)
        for turn in range(10):
            own.insert([1], np.ones((1, 2)), version=10 * writer + turn)

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(write, range(8)))
    assert versions(cluster, points)[1] % 10 == 9


@pytest.mark.parametrize("count", [1, 100_000])  # a node checks so many rows
@pytest.mark.parametrize("purge", [False, True])
def test_a_late_delete_spares_a_later_write_of_one_of_its_ids(cluster, points, purge, count):
    late = held_back(cluster, points, "deletes", {"ids": [2, 3], "purge": purge})
    points.insert(np.arange(count) + 3, np.ones((count, 2)), version=1)
    assert late() == 412
    assert versions(cluster, points) == {1: 0, 2: 0} | dict.fromkeys(range(3, 3 + count), 1)


@pytest.mark.parametrize("purge", [False, True])
def test_of_late_inserts_only_those_with_a_deleted_id_are_refused(cluster, points, purge):
    late = [held_back(cluster, points, "rows", rows(one, one + 100, version=1)) for one in range(10, 30)]
    for first in 10, 13, 16:  # the coordinators take turns
        points.delete(range(first, first + 3), purge=purge and first == 13)
    with ThreadPoolExecutor(len(late)) as pool:
        assert list(pool.map(lambda send: send(), late)) == [412] * 9 + [200] * 11
    assert set(versions(cluster, points)) == {1, 2, 3, *range(19, 30), *range(119, 130)}


def test_a_large_late_insert_brings_no_row_back(cluster, points):
    now = answered(cluster, "GET", f"collections/{points.name}").headers[headers.NOW]
    points.delete([1])
    with pytest.raises(Unavailable, match="keeps changing"):  # 412 each time
        cluster.transport().request(
            "POST",
            f"/v1/collections/{points.name}/rows",
            body=encode_table(
                pa.table({"id": range(100_000), "vector": [[1.0, 1.0]] * 100_000})
            ).to_pybytes(),
            headers={headers.REQUEST: f"{now}.late", "Content-Type": ARROW},
            patience=0,
        )
    assert versions(cluster, points) == {2: 0, 3: 0}


def test_a_late_delete_spares_the_rows_of_a_later_import(cluster, client, points, tmp_path):
    late = held_back(cluster, points, "deletes", {"ids": [1, 2]})
    pq.write_table(pa.table({"id": [1], "vector": [[1.0, 1.0]], "version": [1]}), tmp_path / "new.parquet")
    client.import_files(points.name, tmp_path / "new.parquet")
    assert (late(), versions(cluster, points)) == (412, {1: 1, 2: 0, 3: 0})


@pytest.mark.parametrize(
    ("path", "message", "left"),
    [
        ("deletes", {"ids": [1], "purge": True}, {2: 0, 3: 0}),
        ("rows", rows(1, version=7, label=1), {1: 7, 2: 0, 3: 0}),
        ("rows", rows(1, 2, version=7), {1: 7, 2: 7, 3: 0}),
    ],
)
def test_a_write_that_cannot_yield_lands_though_each_copy_is_overtaken(cluster, points, path, message, left):
    statuses = []
    while 200 not in statuses and len(statuses) < 10:
        send = held_back(cluster, points, path, message, "same")
        points.insert([1], np.ones((1, 2)), version=1)
        statuses.append(send())
    assert (statuses[:2], statuses[-1], versions(cluster, points)) == ([412, 412], 200, left)


def test_many_clients_may_write_ids_that_overlap_in_part(cluster, points):
    together = threading.Barrier(8)

    def write(writer):
        own = cluster.client().collection(points.name)
        together.wait()
        for turn in range(10):
            own.insert([1, 10 + writer], np.ones((2, 2)), version=turn)

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(write, range(8)))
    assert versions(cluster, points) == {2: 0, 3: 0} | dict.fromkeys([1, *range(10, 18)], 9)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a prompt third copy is trusted to have a sender"
)
async def test_a_third_copy_that_is_given_up_at_once_spares_the_next_write(cluster, points):
    async with coordinator(cluster) as data:
        stored, write = (
            await data.collections.get(points.name),
            Write(request_id="same", ticket=await data.clock.now()),
        )
        data.clock.refresh = AsyncMock()  # so that no time passes, however slow the box

        async def send(ids, write, seen):
            with contextlib.suppress(Stale):
                return await data.intake.write(stored, write, IdsToDelete(pa.array(ids)), 0, "", seen=seen)

        for _ in range(3):
            seen = data.context.etcd.revision
            await send([1], Write(), seen)
            assert await send([1, 2], write, seen) is None


async def stop_clock(data):
    """Lateness is then judged by this mock's `return_value`, however slow the box."""
    now = AsyncMock(return_value=await data.clock.now())
    data.intake.overtaking._clock = SimpleNamespace(
        now=now, refresh=AsyncMock(), window_lease=data.clock.window_lease
    )
    return now


@pytest.mark.parametrize(("size", "third"), [(3_600_000, 2), (100, None)])
async def test_only_its_upload_excuses_a_slow_third_copy(cluster, points, size, third):
    async with coordinator(cluster) as data:
        stored, now = await data.collections.get(points.name), await stop_clock(data)
        write, answers = Write(request_id="same", ticket=now.return_value), []

        async def send(ids, write, size, seen):
            with contextlib.suppress(Stale):
                return await data.intake.write(stored, write, IdsToDelete(pa.array(ids)), size, "", seen=seen)

        for _ in range(3):
            seen = data.context.etcd.revision
            now.return_value += 36
            assert await send([1], Write(), 0, seen) == 1
            answers.append(await send([1, 2], write, size, seen))
        assert answers == [None, None, third]


async def test_overtaken_writes_that_come_together_still_share_their_batches(cluster, points):
    own_ids = range(10, 30)
    points.insert(own_ids, np.ones((20, 2)), version=0)
    async with coordinator(cluster) as data:
        stored, ticket = await data.collections.get(points.name), (await stop_clock(data)).return_value
        batches = data.replicas.write_batch = AsyncMock(wraps=data.replicas.write_batch)

        async def send(ids, request_id, seen):
            write = Write(request_id=request_id, ticket=ticket)
            with contextlib.suppress(Stale):
                return await data.intake.write(stored, write, IdsToDelete(pa.array(ids)), 0, "", seen=seen)

        for answer in None, None, 2:
            seen = data.context.etcd.revision
            assert await send([1], None, seen) == 1
            assert (
                await asyncio.gather(*(send([1, one], f"r{one}", seen) for one in own_ids)) == [answer] * 20
            )
        assert batches.await_count < 40  # for 60 copies
    assert versions(cluster, points) == {2: 0, 3: 0}


async def test_third_copies_that_are_late_together_are_all_refused(cluster, points):
    async with coordinator(cluster) as data:
        stored, now = await data.collections.get(points.name), await stop_clock(data)
        overtaking, deadline = data.intake.overtaking, now.return_value + 1
        commit = overtaking.commit = AsyncMock(wraps=overtaking.commit)
        now.return_value += 100
        await data.intake.write(
            stored, Write(), IdsToDelete(pa.array([1])), 0, "", seen=data.context.etcd.revision
        )
        uid, (other,), *_ = commit.call_args.args
        own = {
            "seen": data.context.etcd.revision,
            "prompt_until": deadline,
            "read_receipt": etcd.read("none"),
        }
        outcome, obstacles = await commit(
            uid, [other._replace(hashes=other.hashes * n, **own) for n in (2, 3)], [], []
        )
        assert (outcome.succeeded, obstacles) == (False, [Obstacle.SOME_IDS] * 2)


_UNMARKED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="an import's parts leave no mark")


@pytest.mark.parametrize("has_ended", [True, pytest.param(False, marks=_UNMARKED)])
def test_a_late_delete_spares_the_rows_of_an_import_that_had_begun(cluster, points, has_ended):
    path = f"/v1/collections/{points.name}"
    import_id = points.begin_import(BeginImport(fingerprint="new")).import_id
    late = held_back(cluster, points, "deletes", {"ids": [1, 2]})
    cluster.transport().request(
        "POST",
        f"{path}/rows",
        query={"import_id": import_id, "part": 0},
        body=json.dumps(rows(1, version=1)).encode(),
        headers={"Content-Type": "application/json"},
    )
    if has_ended:
        points.finish_import(import_id)
    status = late()
    points.finish_import(import_id)
    assert (status, versions(cluster, points)) == (412, {1: 1, 2: 0, 3: 0})
