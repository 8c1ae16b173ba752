"""The steward lets go of no fallback, and of none of its files, while they hold the last copy."""

import asyncio
from unittest import mock

import pytest

from medoid.catalog.purges import PURGES
from medoid.coordinator.steward.repair import Repair
from tests.data.helpers import Tracked, copies
from tests.support.backups import back_up
from tests.support.losses import accept, check, forget, scan, start_purge, waiting
from tests.support.outages import let_pass, listed, lose_disks, on_disk, stepped


def test_what_is_saved_in_the_middle_of_the_stewards_round_is_not_collected(start_cluster):
    cluster, steward = stepped(start_cluster, 3)
    points = Tracked(cluster)
    points.insert(range(100))
    points.snapshot("v1")
    cluster.kill("node-2")
    points.insert(range(100, 200))
    steward.run_until(lambda: not waiting(points))
    cluster.kill("node")
    for path in copies(cluster, "segment", ["node-0", "node-1"]):
        path.unlink()
    cluster.up()
    after_the_grace, reports = steward.seconds + 45, []

    async def accept_meanwhile(*_):
        if steward.seconds >= after_the_grace:
            reports.append(await asyncio.to_thread(accept, points))
        return True

    with mock.patch.object(Repair, "run", accept_meanwhile):
        assert steward.run_until(lambda: reports, within=120)[0].rows == 100
    assert listed(points) <= on_disk(cluster, "node")
    forget(points, range(100, 200))
    check(points)


@pytest.mark.parametrize("is_cut_short", [False, True])
def test_no_end_of_a_purge_releases_a_fallback_that_is_needed(start_cluster, tmp_path, is_cut_short):
    cluster, steward = stepped(start_cluster, 3)
    points = Tracked(cluster)
    points.insert(range(100))
    back_up(cluster, tmp_path / "backup.json")
    cluster.kill("node-2")
    points.insert(range(100, 200))
    start_purge(points, [107])
    steward.run_until(lambda: scan(points, PURGES)[0].record.info.state == "waiting", within=240)
    lose_disks(cluster)
    let_pass(steward, 60)
    assert scan(points, PURGES), "the fallback could still undo it"

    async def end_it():  # as an `accept-loss` does that is then cut short
        async with cluster.etcd() as store:
            await store.txn((), [PURGES.delete_under("")])

    if is_cut_short:
        asyncio.run(end_it())
    steward.do("mend", "mend")
    assert accept(points).rows == 99
    forget(points, range(100, 200))
    check(points)
