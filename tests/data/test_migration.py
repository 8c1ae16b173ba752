"""What earlier releases stored is brought up to date once, and again after a restore."""

from unittest import mock

import pyarrow as pa
import pytest
from msgspec.structs import replace

from medoid.api.collections import BeginImport, Write
from medoid.catalog.backups import RESTORE, Progress
from medoid.catalog.data import COLLECTIONS, IMPORTS, Import
from medoid.catalog.segment_names import OLD_SEGMENTS
from medoid.coordinator import migration
from medoid.coordinator.data.imports.bars import check_purge
from medoid.coordinator.data.imports.stages import import_id_of
from medoid.coordinator.migration import MIGRATED, migrate
from medoid.errors import Conflict, Unavailable
from medoid.storage.preparing import IdsToDelete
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
    store = data.context.etcd
    await store.txn((), [OLD_SEGMENTS.delete(uid)])
    with mock.patch.object(migration, "_note_old_segments", wraps=migration._note_old_segments) as noting:
        await migrate(data)
    return noting.called


async def leave_import(data, collection, fingerprint="f"):
    """As release 0.1.0 left it, with a password."""
    old = Import(number=1, fingerprint=fingerprint, source=SOURCE, started=0)
    key = f"{collection.uid}/{import_id_of(collection.uid, old)}"
    counted = COLLECTIONS.put(collection.name, replace(collection, imports=1))
    await data.context.etcd.txn((), [IMPORTS.put(key, old), counted])
    return key.partition("/")[2]


async def test_an_earlier_releases_import_is_abandoned_and_named_without_its_password(data, uid):
    store = data.context.etcd
    import_id = await leave_import(data, (await data.collections.get("old")).record)
    old = (await data.collections.get("old")).record
    with pytest.raises(Conflict, match="is unfinished"):  # its rows would show
        await data.snapshots.create(old, None, partial=False)
    with pytest.raises(Conflict, match="may yet bring these rows back"):
        await check_purge(store, old, 1)
    with pytest.raises(Unavailable, match="an earlier release began"):
        await data.commits.finish(old, import_id)
    await migrate(data)
    assert not [each for each in await store.scan("") if b"secret" in each.value]
    (note,) = (await data.health()).notes
    assert f"keep their rows: {import_id} into old" in note
    with pytest.raises(Conflict, match=f"import {import_id} cannot be resumed: an upgrade"):
        await data.commits.finish(old, import_id)  # its client, which has outlived the upgrade
    with pytest.raises(Conflict, match=f"medoid imports abandon old {import_id}"):
        await data.imports.begin(old, BeginImport(fingerprint="f"))
    await data.imports.abandon(old, import_id)
    assert not (await data.health()).notes
    await data.imports.begin(old, BeginImport(fingerprint="f"))


async def test_an_annotation_that_an_earlier_release_has_half_saved_takes_no_write_and_goes(data, uid):
    parent = (await data.collections.get("old")).record
    half = await data.collections.add(
        await data.collections.draft_annotation("half", parent, "admin", "job", {})
    )
    await leave_import(data, half, fingerprint="job")
    stored = await data.collections.get("half")
    with pytest.raises(Conflict, match="saved only a part"):
        await data.intake.write(stored, Write(), IdsToDelete(pa.array([1])), 0, "")
    with pytest.raises(Conflict, match="saved only a part"):
        await data.snapshots.create(stored.record, None, partial=True)
    await migrate(data)
    assert not await COLLECTIONS.get(data.context.etcd, "half")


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
