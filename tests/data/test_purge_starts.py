"""A purge gets its turn beside imports, and bars those that have yet to create their collection."""

import asyncio
import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from medoid import Client
from medoid.api.collections import BeginImport
from medoid.client import file_import
from medoid.coordinator.purge.service import Purges
from medoid.errors import Conflict, Forbidden
from tests.support.annotating import begin_purge
from tests.support.cluster import team_client
from tests.support.importing import column
from tests.support.stores import write_points

pytestmark = pytest.mark.simulated


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(nodes=3, coordinators=1)


def test_a_slow_purge_lands_while_imports_keep_starting(cluster, world, client, name, steward):
    (rows := client.create_collection(name, 4)).insert(range(4), np.eye(4, dtype="f4"))
    other, stop = cluster.client().collection(name), threading.Event()

    async def slowly(*arguments, widened=Purges.widened):
        await asyncio.sleep(8)
        return await widened(*arguments)

    def keep_starting():
        for number in itertools.takewhile(lambda _: not stop.is_set(), itertools.count()):
            begun = other.begin_import(BeginImport(fingerprint=str(number)))
            time.sleep(2)
            other.abandon_import(begun.import_id)

    with pytest.MonkeyPatch.context() as patch, ThreadPoolExecutor(1) as pool:
        with world.everywhere():
            patch.setattr(Purges, "widened", slowly)
        starting = pool.submit(keep_starting)
        try:
            begin_purge(rows, [1])
        finally:
            stop.set()
        starting.result()
    steward.until()
    assert sorted(column(rows)) == [0, 2, 3]


@pytest.fixture
def load(client, name, steward, tmp_path, monkeypatch):
    """ID 7 of a dropped collection is purged while an import into its name examines its files."""
    client.create_collection(name, 4).drop()

    def held_up(*arguments, plan=file_import.plan_import):
        monkeypatch.undo()
        begin_purge(client.dropped_collection(name), [7])
        steward.until()
        return plan(*arguments)

    def load(by, ids, **options):
        write_points(file := tmp_path / "rows.parquet", ids, dim=4, v=[7, 8])
        by.import_files(name, file, **options)
        return sorted(column(by.collection(name)).values())

    monkeypatch.setattr(file_import, "plan_import", held_up)
    return load


@pytest.mark.parametrize("ids", [[7, 8], ["7", "8"]])
def test_an_import_that_had_yet_to_create_its_collection_leaves_the_row_out(client, load, ids):
    assert load(client, ids) == [8]
    assert load(client, ids) == [7, 8]


def test_another_teams_import_keeps_it(cluster, load):
    assert load(team_client(cluster), [7, 8]) == [7, 8]


def test_one_with_its_own_placement_key_is_stopped(client, load):
    with pytest.raises(Conflict, match="placement key"):
        load(client, [7, 8], placement_key=5)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the request names only the dropped ones")
def test_a_purge_of_a_dropped_name_reaches_a_collection_made_since_its_look_up(
    world, start_cluster, tmp_path, monkeypatch
):
    cluster = start_cluster(nodes=3, coordinators=1)
    (client := cluster.client()).create_collection("c", 4).drop()
    write_points(file := tmp_path / "rows.parquet", [7, 8], dim=4, v=[7, 8])

    def then_import(*arguments, look_up=Client.dropped_collection):
        found = look_up(*arguments)
        client.import_files("c", file)
        return found

    with world.everywhere():
        monkeypatch.setattr(Client, "dropped_collection", then_import)
    (tmp_path / "ids.txt").write_text("7\n")
    cluster.run("delete", "c", "--ids", tmp_path / "ids.txt", "--purge", "--allow-unmatched")
    assert sorted(column(client.collection("c"))) == [8]


@pytest.mark.xfail(strict=True, raises=Forbidden, reason="only the name's owner may give a turn back")
def test_a_turn_is_given_back_after_another_team_has_taken_the_name(cluster, name):
    call, path = team_client(cluster)._transport.call, f"/v1/collections/{name}"
    turn = call("POST", f"{path}/turns", message={})["import_id"]
    cluster.client().create_collection(name, 4)
    call("DELETE", f"{path}/turns/{turn}")
