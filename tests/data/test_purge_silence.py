"""Purges while a list of files is out of reach, and restores while the machines that know of one are."""

import asyncio
import shutil
from unittest.mock import patch

import pytest

from medoid.catalog.segment_names import OLD_SEGMENTS
from medoid.coordinator.data.writes import builds
from medoid.coordinator.migration import MIGRATED
from tests.data.helpers import coordinator, copies
from tests.support.backups import back_up
from tests.support.leases import lease_held
from tests.support.purging import (
    Crowd,
    await_copies,
    collect_garbage,
    lose_catalog_without,
    restore,
    stop_without,
)

pytestmark = pytest.mark.simulated


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(nodes=3, coordinators=1)


class Stalled(AssertionError):
    pass


def seal_as_release_3_did(cluster, name):
    async def seal():
        async with coordinator(cluster) as data, lease_held(data):
            await data.sealer.seal(collection := (await data.collections.get(name)).record)
            await data.context.etcd.txn((), [OLD_SEGMENTS.delete(collection.uid), MIGRATED.delete("")])

    cluster.kill("coordinator")
    with patch.object(builds, "segment_kind", lambda _: "segment"):
        asyncio.run(seal())
    cluster.up()


_UNNOTED = pytest.mark.xfail(strict=True, raises=Stalled, reason="nothing tells whose the segments are")


@pytest.mark.parametrize("is_noted", [True, pytest.param(False, marks=_UNNOTED)])
def test_segments_of_release_3_do_not_stall_a_purge_for_anothers_layout(cluster, steward, is_noted):
    seal_as_release_3_did(cluster, (crowd := Crowd(cluster)).name)
    before, broken = {path.name for path in copies(cluster)}, Crowd(cluster)
    seal_as_release_3_did(cluster, broken.name)
    assert {path.name.count("-") for path in copies(cluster, "segment")} == {2}
    if is_noted:
        steward.do("migrate")
    bring_back = stop_without(cluster, lambda path: "-layout-" in path.name and path.name not in before)
    cluster.up()
    state = crowd.purge(crowd.names[:1])
    steward.until("collecting")
    collect_garbage(steward)
    steward.do("purge")
    if state()["waits_for_collections"]:
        raise Stalled
    steward.until()
    assert not crowd.left_of(crowd.names[:1])

    collect_garbage(steward)
    bring_back()
    cluster.up()
    assert broken.ids() == set(broken.names)


def test_a_restore_without_the_listed_holders_is_readable_from_other_copies(cluster, steward, tmp_path):
    crowd, file = Crowd(cluster), tmp_path / "backup.json"
    back_up(cluster, file)
    await_copies(cluster, steward)
    cluster.up(nodes=6)

    async def publish():  # a restore must be able to tell some of the lost catalog's machines
        async with coordinator(cluster) as data:
            await data.rolls.publish()

    asyncio.run(publish())
    cluster.down()
    for number in range(3):  # as repair moves them after a backup
        folders = (cluster.data_dir(f"node-{each}") / "files" for each in (number, number + 3))
        shutil.copytree(*folders, dirs_exist_ok=True)
    lose_catalog_without(cluster, "node-0", "node-1", "node-2")
    restore(cluster, crowd, file)
    steward.do("mend", "mend")
    assert crowd.ids() == set(crowd.names)
