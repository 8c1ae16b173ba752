"""An import of files never writes an ID that was purged after it began."""

import asyncio
from functools import partial

import numpy as np
import pyarrow as pa
import pytest

import medoid
from medoid.api.collections import Write
from medoid.catalog.data import BLOBS
from medoid.catalog.purges import BAR_FILES, BARS
from medoid.coordinator.data.imports import bars
from medoid.rows.schema import ID, VECTOR, from_matrix
from tests.data.helpers import coordinator
from tests.support.cluster import eventually
from tests.support.importing import by_either, column, stop_the_import_of_all

pytestmark = pytest.mark.simulated

FILES = {"all/a": [0], "all/b": [1, 2], "all/c": [3]}


@pytest.fixture
def stopped(client, name, shared):
    return stop_the_import_of_all(client, name, shared, FILES)


@pytest.fixture
def purge(cluster, name):
    path = f"/v1/collections/{name}/deletes"
    return lambda *ids: cluster.transport().call("POST", path, message={"ids": ids, "purge": True})


def bars_of(cluster, collection):
    async def look(under):
        async with cluster.etcd() as store:
            return await BARS.scan(store, under) + await BLOBS.scan(store, BAR_FILES + under)

    return asyncio.run(look(collection.info.uid + "/"))


@by_either
def test_purged_rows_stay_away_until_a_new_import(cluster, client, name, shared, stopped, purge, read_by):
    load = partial(client.import_files, name, as_given=True, read_by=read_by)
    load(shared / "all/b.parquet")
    purge(1, 3)
    assert (load(shared / "all").rows, column(stopped)) == (4, {0: 0, 2: 1})
    load(shared / "all/c.parquet")
    assert column(stopped) == {0: 0, 2: 1, 3: 2}
    eventually(lambda: not bars_of(cluster, stopped), 300)


def test_a_bar_binds_no_later_import_and_goes_with_its_collection(
    cluster, client, name, shared, stopped, purge
):
    purge(3)
    client.import_files(name, shared / "all/c.parquet", read_by="client")
    assert (column(stopped), len(bars_of(cluster, stopped))) == ({3: 2}, 2)
    stopped.drop()
    eventually(lambda: not bars_of(cluster, stopped), 300)


@pytest.mark.parametrize(("purged", "left"), [(1, {0, 2}), (0, {1, 2})])
async def test_a_part_is_made_again_only_if_a_purge_of_its_rows_overtakes_it(
    cluster, name, stopped, purge, purged, left
):
    vectors = from_matrix(np.ones((2, 8), stopped.info.schema.vector_type))
    rows, stamps = pa.table({ID: [1, 2], VECTOR: vectors}), []
    async with coordinator(cluster) as data:
        write_batch = data.replicas.write_batch

        async def overtaken(uid, packed, stamp, **options):
            stamps.append(stamp)
            if len(stamps) == 1:
                await asyncio.to_thread(purge, purged)
            return await write_batch(uid, packed, stamp, **options)

        data.replicas.write_batch = overtaken
        await data.clock.refresh()
        part = Write(import_id=stopped.imports()[0].import_id, part=1)
        assert await data.intake.write(await data.collections.get(name), part, lambda _: rows, 0, "part") == 2
        await data.clock.refresh()
        assert purged or len(stamps) == 1 or data.clock.time.floor > stamps[0]  # nothing holds the floor here
    stopped.finish_import(part.import_id)
    assert set(column(stopped)) == left


async def test_an_import_whose_bar_is_lost_is_not_resumed(cluster, client, name, shared, stopped, purge):
    purge(1)
    async with cluster.etcd() as store:
        await store.txn((), [BLOBS.delete_under(f"{BAR_FILES}{stopped.info.uid}/")])
    with pytest.raises(medoid.Conflict, match="which of its rows have been purged"):
        client.import_files(name, shared / "all", as_given=True, read_by="client")
    assert column(stopped) == {}


async def test_the_barred_ids_are_limited(cluster, name, stopped, purge):
    purge(1, 2)
    async with coordinator(cluster) as data:
        check = partial(bars.check_purge, data.context.etcd, (await data.collections.get(name)).record)
        await check(bars.MAX_BARRED - 2)
        with pytest.raises(medoid.Conflict, match=f"while import {stopped.imports()[0].import_id}"):
            await check(bars.MAX_BARRED - 1)
