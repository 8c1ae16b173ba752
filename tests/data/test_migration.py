"""What earlier releases stored is brought up to date once, and again after a restore."""

from unittest import mock

import pytest

from medoid.catalog.backups import RESTORE, Progress
from medoid.catalog.data import IMPORTS, Import
from medoid.catalog.segment_names import OLD_SEGMENTS
from medoid.coordinator.migration import MIGRATED, migrate
from medoid.errors import Unavailable
from tests.data.helpers import coordinator

pytestmark = pytest.mark.simulated

SOURCE = "https://user:secret@example.org/rows.npy"


@pytest.fixture(scope="module")
def uid(cluster):
    uid = cluster.client().create_collection("old", dim=2).info.uid
    cluster.kill("coordinator")
    return uid


@pytest.fixture
async def data(cluster, uid):
    async with coordinator(cluster) as data:
        await data.context.etcd.txn((), [MIGRATED.delete(""), RESTORE.delete("")])
        yield data


async def migrates(data, uid):
    """Whether it takes up records as release 0.1.0 left them."""
    store, old = data.context.etcd, Import(number=1, fingerprint="", source=SOURCE, started=0)
    await store.txn((), [IMPORTS.put(f"{uid}/1", old), OLD_SEGMENTS.delete(uid)])
    await migrate(data)
    return "secret" not in (await IMPORTS.get(store, f"{uid}/1")).record.source


async def test_it_runs_once_and_again_after_a_restore(data, uid):
    store = data.context.etcd
    assert await migrates(data, uid)
    assert (await OLD_SEGMENTS.get(store, uid)).record == []
    assert not await migrates(data, uid)
    await store.txn((), [RESTORE.put("", Progress("backup", finished_by="request"))])
    assert await migrates(data, uid)
    assert not await migrates(data, uid)


async def test_it_is_not_done_while_a_layout_is_out_of_reach(data, uid):
    with mock.patch.object(data.layouts, "load", side_effect=Unavailable("no copy")):
        assert await migrates(data, uid)
    assert await migrates(data, uid)


async def test_a_new_collection_needs_none_and_its_note_goes_with_it(start_cluster):
    cluster = start_cluster(nodes=3, coordinators=1)
    uid = cluster.client().create_collection("new", dim=2).info.uid
    async with coordinator(cluster) as data:
        assert (await OLD_SEGMENTS.get(data.context.etcd, uid)).record == []
        await data.collections.drop((await data.collections.get("new")).record)
        assert not await OLD_SEGMENTS.scan(data.context.etcd)
