"""A snapshot lives as long as any result names it."""

import asyncio

import pytest

from medoid.catalog.data import BLOBS
from medoid.catalog.tables import Mirror
from medoid.coordinator.upkeep.expiry import Expiry
from medoid.coordinator.upkeep.stock import Stocktaker
from medoid.errors import NotFound
from tests.data.helpers import coordinator
from tests.support.lifetimes import assignments, filled, overwrite, stored_snapshots
from tests.support.stepping import Stepper

pytestmark = pytest.mark.simulated


def test_an_expired_or_deleted_snapshot_stays_until_its_last_result_goes(start_cluster):
    cluster = start_cluster(nodes=3, coordinators=1, snapshot_ttl=1)
    steward = Stepper(cluster).take_over()
    points = filled(cluster, "c")
    points.snapshot("v1")
    jobs = [points.submit(3), points.submit(4, snapshot="v1")]
    automatic, named = (job.wait() for job in jobs)
    before = list(map(assignments, jobs))
    points.delete_snapshot("v1")
    overwrite(points)
    unused = points.snapshot().name
    steward.run_until(lambda: unused not in stored_snapshots(cluster), what="a later snapshot to expire")

    assert list(map(assignments, jobs)) == before
    assert points.select(3, snapshot=automatic.snapshot, recompute=True).ids == automatic.ids
    assert [each.name for each in points.snapshots()] == [automatic.snapshot]
    with pytest.raises(NotFound):
        points.score(named.ids, snapshot="v1")

    cluster.down()
    cluster.up(job_ttl=1)
    steward.run_until(lambda: not stored_snapshots(cluster), what="the snapshots to follow their results")


def test_a_deleted_automatic_snapshot_can_be_taken_again(cluster):
    points = filled(cluster, "again")
    first = points.select(3)
    points.delete_snapshot(first.snapshot)
    assert not points.snapshots()
    assert points.select(3).snapshot == first.snapshot == points.snapshots()[0].name


async def test_expiry_that_looked_before_a_job_came_and_went_spares_its_snapshot(cluster):
    points = filled(cluster, "late")
    points.snapshot()
    overwrite(points)
    used = points.snapshot().name
    async with coordinator(cluster, snapshot_ttl=0) as data:
        store = data.context.etcd
        stock = await Stocktaker(store, Mirror(store, BLOBS), data.snapshots.mirror).take()
        points.select(3, snapshot=used)
        taken = await data.clock.now()
        while await data.clock.now() == taken:
            await asyncio.sleep(0.2)
        await Expiry(data.context, data.clock).expire(stock)
    assert [each.name for each in points.snapshots()] == [used]
