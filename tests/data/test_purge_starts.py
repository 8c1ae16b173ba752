"""A purge gets its turn beside imports, and bars those that have yet to create their collection."""

import asyncio
import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from medoid.api.collections import BeginImport
from medoid.client import file_import
from medoid.coordinator.purge.service import Purges
from medoid.errors import Conflict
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
