"""A machine fails again before the repair of its first outage has ended, and then two disks are lost."""

from unittest import mock

import pytest

from medoid.coordinator.upkeep.repair import Repair
from tests.data.helpers import Tracked
from tests.support.losses import accept, forget, losses, start_purge, waiting
from tests.support.outages import files_of, listed, lose_disks, stepped

pytestmark = pytest.mark.simulated

LARGE = range(2000)  # rows of a segment that no small seal folds


def repair_all_but(steward, names, *collections):
    def is_repaired():
        files = (file for points in collections for file in files_of(points))
        return {file.name for file in files if len(file.holders) < 3} == names

    def sources(repair, file, all_sources=Repair._sources):
        return [] if file.name in names else all_sources(repair, file)

    with mock.patch.object(Repair, "_sources", sources):
        steward.run_until(is_repaired)


def give_up(points, ids):
    report = accept(points)
    forget(points, ids, *report.snapshots)
    assert not losses(points)
    points.check()
    return report


def test_a_lost_delete_still_hides_the_rows_of_a_repaired_segment(start_cluster):
    cluster, steward = stepped(start_cluster, 3)
    points = Tracked(cluster, partitions=1, dim=128)
    cluster.kill("node-2")
    points.insert(LARGE)
    points.snapshot("large")
    large = listed(points)
    points.insert([-1])
    points.snapshot("small")
    cluster.up()
    repair_all_but(steward, listed(points) - large, points)
    cluster.client().status()
    points.delete([1])
    cluster.kill("node-2")
    points.delete([2])
    assert [len(file.holders) for file in waiting(points)] == [3, 2]
    points.snapshot("deleted")
    lose_disks(cluster)
    assert give_up(points, [-1]).rows == 1


@pytest.mark.parametrize("is_wiped", [False, True], ids=["same disk", "empty disk"])
def test_repaired_rows_outlive_a_fold_a_split_and_a_purge(start_cluster, is_wiped):
    cluster, steward = stepped(start_cluster, 3)
    everything = folded, split, purged = [
        Tracked(cluster, partitions=1, dim=128, split_at=split_at) for split_at in (None, 2100, None)
    ]
    for points in everything:
        points.insert([-1])
        points.snapshot("before")
    cluster.kill("node-2")
    for points in everything:
        points.insert(LARGE)
        points.snapshot("large")
    unrepaired = listed(*everything)
    for points in everything:
        points.insert(range(2000, 2010))
        points.snapshot("small")
    lose_disks(cluster, ["node-2"]) if is_wiped else cluster.up()
    repair_all_but(steward, unrepaired, *everything)

    cluster.kill("node-2")
    folded.delete([2001])
    folded.insert([2002])
    split.insert(range(3000, 3200))
    start_purge(purged, [-1, 2003])
    forget(purged, (), *purged.snapshots)
    steward.until("collecting", "waiting")
    for points in everything:
        points.snapshot("again")
    assert split.layout().partitions == 2
    lose_disks(cluster)
    gone = [*LARGE, *[-1] * is_wiped]
    give_up(folded, [*gone, 2002])
    give_up(split, [*gone, *range(3000, 3200)])
    assert len(give_up(purged, gone).purges) == 1


@pytest.mark.parametrize("is_back", [False, True], ids=["in the outage", "after it"])
def test_rows_that_a_purge_rewrote_stay_once_repaired_and_its_own_rows_stay_away(start_cluster, is_back):
    cluster, steward = stepped(start_cluster, 3)
    (points := Tracked(cluster, partitions=1, dim=128)).insert(LARGE)
    points.snapshot("large")
    cluster.kill("node-2")
    points.insert(range(2000, 2010))
    points.delete([7])
    points.snapshot("small")
    if is_back:
        cluster.up()
        cluster.client().status()
        points.delete([8])
        cluster.kill("node-2")
    start_purge(points, [5, 7, 8, 2005])
    forget(points, (), *points.snapshots)
    steward.until("collecting", "waiting")
    large = max(files_of(points), key=lambda file: file.size).name
    cluster.up()
    repair_all_but(steward, {large}, points)
    lose_disks(cluster)
    report = give_up(points, [])
    assert (report.rows, len(report.purges)) == (0, 1)
