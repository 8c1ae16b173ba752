"""The steward lets go of no fallback, and of none of its files, while they hold the last copy."""

import asyncio
from functools import partial
from unittest import mock

import pytest

from medoid.catalog.fallbacks import STEPS
from medoid.catalog.purges import PURGES
from medoid.coordinator.data.replicas import fallbacks
from medoid.coordinator.losses.fallbacks import FallbackKeeper
from medoid.coordinator.upkeep.repair import Repair
from tests.data.helpers import Tracked, copies
from tests.support.backups import back_up
from tests.support.importing import column
from tests.support.losses import accept, check, forget, scan, start_purge, waiting
from tests.support.outages import files_of, let_pass, listed, lose_disks, on_disk, stepped
from tests.support.stores import write_points

pytestmark = pytest.mark.simulated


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


def test_a_new_base_keeps_no_fingerprint_of_an_earlier_purge(start_cluster):
    cluster, steward = stepped(start_cluster, 3)
    points = Tracked(cluster, partitions=1)
    points.insert(range(100))
    steward.run_until(lambda: not waiting(points))
    cluster.kill("node-2")
    start_purge(points, [7])
    steward.until("collecting", "waiting")
    assert any(write.prints for step in scan(points, STEPS) for write in step.record)
    cluster.up()
    with mock.patch.object(FallbackKeeper, "_served", return_value=set()):
        steward.run_until(lambda: all(len(file.holders) == 3 for file in files_of(points)))
    cluster.client().status()
    points.insert([100])
    (batch,) = waiting(points)
    cluster.kill("node-2")
    points.snapshot()
    assert [write.batch and write.batch.file for step in scan(points, STEPS) for write in step.record] == [
        batch
    ]


def test_no_purge_is_undone_after_a_long_outage(start_cluster, monkeypatch):
    cluster, steward = stepped(start_cluster, 3)
    points = Tracked(cluster, partitions=1)
    points.insert(range(100))
    steward.run_until(lambda: not waiting(points))
    cluster.kill("node-2")
    start_purge(points, [7])
    monkeypatch.setattr(fallbacks, "_MOST_NOTED", 0)
    steward.until("collecting", "waiting")
    lose_disks(cluster)
    cluster.client().collection(points.name).accept_loss(keep_outdated=True)
    check(points)


def test_keeping_outdated_rows_brings_back_none_that_a_list_names(start_cluster, monkeypatch):
    cluster, steward = stepped(start_cluster, 3)
    points = Tracked(cluster, partitions=1, dim=128)
    points.insert(range(2000))
    points.snapshot("before")
    points.insert([60, 5000])
    cluster.kill("node-2")
    points.delete(range(50))
    points.insert(range(100, 150))
    cluster.kill("coordinator")
    monkeypatch.setattr(fallbacks, "_MOST_NOTED", 0)
    steward.run_until(lambda: not waiting(points))
    lose_disks(cluster)
    went = cluster.client().collection(points.name).accept_loss(keep_outdated=True)
    assert (went.rows, went.doubtful) == (50, 100)
    forget(points, range(100, 150))
    points.check()


def test_no_fallback_brings_back_the_rows_that_a_lost_import_had_replaced(start_cluster, tmp_path):
    cluster, _ = stepped(start_cluster, 3)
    load = partial(cluster.client().import_files, "c", read_by="client")
    write_points(tmp_path / "a.parquet", range(4), v=[1] * 4)
    load(tmp_path / "a.parquet")
    cluster.kill("node-2")
    write_points(tmp_path / "b.parquet", range(2), seed=2, v=[2] * 2)
    load(tmp_path / "b.parquet")
    points = cluster.client().collection("c")
    lose_disks(cluster)
    points.accept_loss()
    assert column(points) == {2: 1, 3: 1}
