"""A commit acknowledges no rows that are known to be lost, and takes no half of a purge along."""

import pytest

import medoid
from medoid.catalog.data import COLLECTIONS
from medoid.coordinator.data.imports.commit import Commits
from tests.data.helpers import Staged, Tracked, coordinator, copies
from tests.support.leases import lease_held
from tests.support.losses import start_purge

pytestmark = pytest.mark.simulated


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(nodes=3, coordinators=1)


async def seal_stage(data, tracked, staged):
    stage = await COLLECTIONS.get(data.context.etcd, f"{tracked.name} (import {staged.id})")
    await data.sealer.seal(stage.record)


async def test_an_import_whose_staged_files_are_lost_is_not_finished(cluster, steward):
    earlier, tracked = set(copies(cluster, "segment")), Tracked(cluster, partitions=2)
    staged = Staged(tracked).send(range(6000))
    async with coordinator(cluster) as data, lease_held(data):
        await seal_stage(data, tracked, staged)
    for path in set(copies(cluster, "segment")) - earlier:
        path.unlink()
    assert cluster.client().status().losses
    with pytest.raises(medoid.Unavailable, match="lost"):
        tracked.call("POST", f"/imports/{staged.id}/finish", patience=3)
    tracked.call("DELETE")


async def test_an_import_that_commits_ahead_of_a_purges_delete_is_whole(cluster, steward, monkeypatch):
    (tracked := Tracked(cluster, partitions=2)).insert(range(100))
    staged, erase = Staged(tracked).send(range(100, 200)), Commits._erase_purged

    async def after_a_purge(*arguments):
        monkeypatch.setattr(Commits, "_erase_purged", erase)
        start_purge(tracked, [1, 2, 100])
        await erase(*arguments)

    monkeypatch.setattr(Commits, "_erase_purged", after_a_purge)
    async with coordinator(cluster) as data, lease_held(data):
        collection = (await data.collections.get(tracked.name)).record
        await data.commits.finish(collection, staged.id)
        assert (await data.layouts.head(collection)).record.rows in (200, 197)
        assert (await data.sealer.seal(collection)).record.rows == 197
