"""Rows that had three copies outlive two disks, whatever was sealed or merged while the third was away."""

import asyncio
import contextlib
import resource
from unittest import mock

import pytest
from msgspec.structs import replace

from medoid.catalog import layout as layouts
from medoid.catalog.fallbacks import FALLBACKS, STEPS, Base, Fallback
from medoid.catalog.purges import PURGES
from medoid.coordinator.data.replicas import fallbacks
from medoid.coordinator.losses.fallbacks import FallbackKeeper
from medoid.coordinator.members import Members
from medoid.coordinator.upkeep.repair import Repair
from medoid.coordinator.upkeep.survey import Survey
from medoid.errors import Conflict
from medoid.protocol.copies import Copier
from tests.data.helpers import Tracked, copies
from tests.support.losses import (
    accept,
    check,
    forget,
    has_bytes,
    layout_file,
    losses,
    scan,
    start_purge,
    waiting,
)
from tests.support.outages import files_of, let_pass, listed, lose_disks, on_disk, stepped
from tests.support.stepping import left_on, tick

pytestmark = pytest.mark.simulated


def test_what_was_merged_sealed_or_split_during_an_outage_is_made_again(start_cluster):
    cluster, steward = stepped(start_cluster, 3)
    merged, aged, forced = Tracked(cluster, partitions=1, dim=128), Tracked(cluster), Tracked(cluster)
    split = Tracked(cluster, partitions=None, split_at=100)
    for start in 0, 2000:
        merged.insert(range(start, start + 2000))
        merged.snapshot(f"v{start}")
    for points in aged, split:
        points.insert(range(50))
        points.snapshot("v1")
        points.delete(range(10))
        points.insert(range(40, 5000))
    forced.insert(range(10))
    before = listed(merged, aged, split)

    cluster.kill("node-2")
    forced.snapshot("v1")
    steward.run_until(lambda: before.isdisjoint(listed(merged, aged, split)), within=240)
    assert split.layout().partitions > split.info["partitions"]
    everything = merged, aged, forced, split
    steward.run_until(lambda: on_disk(cluster, "node-0", "node-1") == listed(*everything), within=120)

    lose_disks(cluster)
    steward.run_until(lambda: not any(map(losses, everything)))
    steward.run_until(cluster.is_healthy, within=240)
    for points in everything:
        points.check()
    steward.run_until(lambda: on_disk(cluster, "node") == listed(*everything), within=240)
    assert not scan(merged, FALLBACKS) and not scan(merged, STEPS)


def test_a_layout_that_repair_wrote_during_an_outage_is_made_again(start_cluster):
    cluster, steward = stepped(start_cluster, 4)
    points = Tracked(cluster, partitions=8)
    points.insert(range(2000))
    points.snapshot("v1")
    points.delete(range(100))
    points.snapshot("v2")
    steward.run_until(cluster.is_healthy, within=240)
    cluster.kill("node-2", "node-3")
    steward.run_until(lambda: set(layout_file(points).holders) == {"node-0", "node-1"}, within=240)
    lose_disks(cluster)
    steward.run_until(cluster.is_healthy, within=240)
    points.check()


def test_only_the_writes_of_the_outage_are_given_up_and_nothing_outdated_returns(start_cluster):
    cluster, steward = stepped(start_cluster, 3)
    points = Tracked(cluster)
    points.insert(range(100))
    points.snapshot("before")
    points.insert(range(100, 200))
    cluster.kill("node-2")
    points.delete([1, 101])
    points.insert([2, 3, 102, 500])
    cluster.up()
    cluster.client().status()
    points.insert([3])
    assert [len(file.holders) for file in waiting(points)] == [3, 2, 2, 3]
    cluster.kill("node-2")
    points.snapshot("mixed")
    for name, ids in {"added": [501], "replaced": [4], "again": [104]}.items():
        points.insert(ids)
        points.snapshot(name)

    lose_disks(cluster)
    let_pass(steward, 60)
    cluster.kill("node-2")
    with pytest.raises(Conflict, match="silent node-2"):
        accept(points)
    cluster.up()
    report = accept(points)
    assert (report.rows, set(report.snapshots)) == (6, {"mixed", "added", "replaced", "again"})
    forget(points, [2, 102, 500, 501, 4, 104], *report.snapshots)
    check(points)


def test_a_segment_that_survives_keeps_its_writes(start_cluster):
    cluster, _ = stepped(start_cluster, 3)
    points = Tracked(cluster, partitions=1, dim=128)
    points.insert(range(2000))
    cluster.kill("node-2")
    points.delete([1])
    points.snapshot("first")
    (first,) = listed(points)
    points.insert(range(1990, 4000))
    points.snapshot("second")
    assert first in listed(points)
    cluster.kill("node")
    for path in copies(cluster, "segment"):
        if path.stem == first:
            path.unlink()
    cluster.up()
    assert accept(points).rows == 0
    points.check()


def test_rows_outlive_outages_of_one_machine_after_another(start_cluster):
    cluster, steward = stepped(start_cluster, 3)
    points = Tracked(cluster)
    points.insert(range(100))
    cluster.kill("node-2")
    points.snapshot("v1")
    let_pass(steward, 45)
    cluster.up()
    cluster.client().status()
    points.insert(range(50, 150))
    assert [len(file.holders) for file in waiting(points)] == [3]
    cluster.kill("node-0")
    points.snapshot("v2")
    lose_disks(cluster, ["node-1", "node-2"])
    steward.run_until(lambda: not losses(points))
    steward.run_until(cluster.is_healthy, within=240)
    check(points)


def test_a_purge_during_the_outage_costs_no_other_row_and_is_not_undone(start_cluster):
    cluster, steward = stepped(start_cluster, 3)
    points = Tracked(cluster)
    points.insert(range(100))
    steward.run_until(lambda: not waiting(points))
    cluster.kill("node-2")
    start_purge(points, [7])
    steward.until("collecting", "waiting")
    lose_disks(cluster)
    report = accept(points)
    assert (report.rows, len(report.purges)) == (0, 1)
    check(points)


def test_a_write_whose_ids_are_not_noted_is_undone_only_on_request(start_cluster):
    cluster, steward = stepped(start_cluster, 3)
    points = Tracked(cluster)
    points.insert(range(100))
    points.snapshot("before")
    cluster.kill("node-2")
    points.delete(range(50))
    cluster.kill("coordinator")
    with mock.patch.object(fallbacks, "_MOST_NOTED", 100):
        steward.run_until(lambda: not waiting(points))
    lose_disks(cluster)
    with pytest.raises(Conflict, match="--keep-outdated"):
        accept(points)
    cluster.client().collection(points.name).accept_loss(keep_outdated=True)
    points.rows = dict(points.snapshots["before"])
    check(points)


@pytest.mark.parametrize("is_noted", [True, False], ids=["noted", "not noted"])
def test_older_rows_outlive_a_list_of_outdated_rows_from_the_outage(start_cluster, monkeypatch, is_noted):
    cluster, steward = stepped(start_cluster, 3)
    points = Tracked(cluster, partitions=1, dim=128)
    points.insert(range(2000))
    points.snapshot("before")
    older = listed(points)
    cluster.kill("node-2")
    points.delete(range(50))
    cluster.kill("coordinator")
    monkeypatch.setattr(layouts, "_OUTDATED_BYTES", (16, 0))
    if not is_noted:
        monkeypatch.setattr(fallbacks, "_MOST_NOTED", 100)
    steward.run_until(lambda: not waiting(points))
    assert older < listed(points) and points.layout().tablets[0].segments[-1].outdated is None
    lose_disks(cluster)
    if is_noted:
        assert accept(points).rows == 0
    else:
        with pytest.raises(Conflict, match="--keep-outdated"):
            accept(points)
        cluster.client().collection(points.name).accept_loss(keep_outdated=True)
        points.rows = dict(points.snapshots["before"])
    points.check()


def test_a_full_disk_gives_up_old_files_only_if_the_new_ones_then_fit(start_cluster):
    cluster, steward = stepped(start_cluster, 3)
    points = Tracked(cluster, partitions=1, dim=128)
    points.insert(range(4000))
    (batch,) = waiting(points)
    resource.prlimit(cluster.pid("node-2"), resource.RLIMIT_FSIZE, (100, resource.RLIM_INFINITY))
    take = Survey.take

    async def with_no_room(survey, *args, **options):
        listing = await take(survey, *args, **options)
        if space := survey.holdings["node-2"].space:
            survey.holdings["node-2"].space = replace(space, free=0, owed=batch.size // 2)
        return listing

    with mock.patch.object(Survey, "take", with_no_room):
        let_pass(steward, 75)
        assert not waiting(points) and on_disk(cluster, "node-2") == {batch.name}
        points.delete(range(400, 4000))
        steward.run_until(lambda: not on_disk(cluster, "node-2"), within=120)
    points.check()


def test_a_disk_that_takes_no_files_does_not_keep_a_purge_open(start_cluster):
    cluster, steward = stepped(start_cluster, 3)
    points = Tracked(cluster, partitions=1, dim=128)
    points.insert(range(1000))
    steward.run_until(lambda: not waiting(points))
    resource.prlimit(cluster.pid("node-2"), resource.RLIMIT_FSIZE, (100_000, resource.RLIM_INFINITY))
    vector = points.rows[7]
    start_purge(points, [7])
    steward.run_until(lambda: not scan(points, PURGES), within=240)
    assert not has_bytes(cluster, vector)
    points.check()


@pytest.mark.parametrize("is_known", [True, False], ids=["known to be down", "not yet missed"])
def test_segments_are_merged_during_an_outage_and_lose_no_copy(start_cluster, is_known):
    cluster, steward = stepped(start_cluster, 3)
    older, newer = (Tracked(cluster, partitions=1, dim=128) for _ in range(2))
    for points in older, newer:
        for start in 0, 2000:
            points.insert(range(start, start + 2000))
            points.snapshot(f"v{start}")
        assert len(listed(points)) == 2
        points.insert([5000])
        cluster.kill("node-2")
    with contextlib.nullcontext() if is_known else mock.patch.object(Members, "is_up", return_value=True):
        steward.run_until(lambda: not waiting(older) and len(listed(older, newer)) == 2, within=240)
    newer.check()
    newer.call("DELETE")
    lose_disks(cluster)
    steward.run_until(lambda: not losses(older))
    steward.do("mend")  # the manifests
    older.check()


@pytest.mark.parametrize("left", [0, 1], ids=["wholly", "partly"])
def test_rows_that_were_repaired_outlive_a_second_outage(start_cluster, left):
    cluster, steward = stepped(start_cluster, 3)
    points = Tracked(cluster, partitions=1, dim=128)
    cluster.kill("node-2")
    points.insert(range(2000))
    points.snapshot("large")
    unrepaired, sources = list(listed(points))[:left], Repair._sources
    points.insert(range(2000, 2010))
    points.snapshot("small")
    cluster.up()
    with (
        mock.patch.object(FallbackKeeper, "_served", return_value=set()),
        mock.patch.object(
            Repair, "_sources", lambda it, file: [] if file.name in unrepaired else sources(it, file)
        ),
    ):
        steward.run_until(lambda: sum(len(file.holders) < 3 for file in files_of(points)) == left)
    cluster.kill("node-2")
    points.insert([9000])
    points.snapshot("folded")
    lose_disks(cluster)
    assert accept(points).rows == 1 + 2000 * left


def test_a_disk_that_never_keeps_up_does_not_keep_a_purge_open(start_cluster):
    cluster, steward = stepped(start_cluster, 3)
    points = Tracked(cluster, partitions=1)
    points.insert(range(100))
    points.snapshot()
    vector, write = points.rows[7], Copier.write

    def without_node_2(copier, send, size, targets, count):
        return write(copier, send, size, [each for each in targets if each.name != "node-2"], count)

    def is_purged():
        points.insert([1000])
        return not scan(points, PURGES)

    with (
        mock.patch.object(Copier, "write", without_node_2),
        mock.patch.object(Repair, "run", return_value=True),
    ):
        start_purge(points, [7])
        steward.run_until(is_purged, within=240)
    assert not has_bytes(cluster, vector)


def test_a_drain_waits_for_the_files_that_its_node_keeps_for_a_fallback(start_cluster):
    cluster, steward = stepped(start_cluster, 4)
    (points := Tracked(cluster, partitions=1)).insert(range(10))
    points.snapshot("v1")
    (segment,) = (each.file for each, _ in points.layout().stored())
    name, uid = segment.holders[0], points.info["uid"]
    machine = cluster.slots(name)[0].machine

    async def drain():
        async with steward.steward(grace=3600) as (data, acting):
            await data.collections.drop((await data.collections.get(points.name)).record)
            await data.context.members.set_draining([name], True)
            for _ in range(3):
                await tick(data, 60)
            listed_there = await left_on(acting, name)
            for takers, is_needed in ((machine,), False), (("two", "others"), True):
                fallback = Fallback(bases=(Base(takers=takers, epoch=1, layout=None),), through=1)
                await data.context.etcd.txn((), [FALLBACKS.put(f"{uid}/", fallback)])
                assert (await left_on(acting, name) > listed_there) == is_needed

    asyncio.run(drain())
