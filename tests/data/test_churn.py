"""Repair and rebalancing while machines come and go."""

import asyncio
import time
from collections import Counter
from unittest import mock

import pytest

from medoid.catalog.data import HEADS
from medoid.coordinator.upkeep import repair
from medoid.coordinator.upkeep.repair import Repair
from medoid.protocol.files import COPY
from tests.data.helpers import Tracked, coordinator, copies
from tests.support.backups import back_up

pytestmark = pytest.mark.simulated

SPARE = "node-6"


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(nodes=7, coordinators=1)


def small_collections(cluster, count=12):
    collections = [Tracked(cluster, partitions=1) for _ in range(count)]
    for points in collections:
        points.insert(range(20))
        points.snapshot("v1")
    return collections


def empty(cluster, *nodes):
    cluster.wipe(*nodes)
    cluster.up()


async def settle(acting):
    while await acting._repair.run(await acting._survey.take()):
        pass


def run(steward, scene):
    async def play():
        async with steward.steward() as (data, acting):
            return await scene(data, acting)

    return asyncio.run(play())


def test_one_round_repairs_every_kind_of_file_though_the_members_have_just_changed(
    cluster, steward, tmp_path
):
    dropped, *kept = small_collections(cluster)
    back_up(cluster, tmp_path / "backup.json")
    holders = dropped.layout().tablets[0].segments[0].file.holders
    dropped.call("DELETE")
    emptied = holders[:2]
    empty(cluster, *emptied)
    leaving = next(name for name in ("node-4", "node-5", SPARE, "node-3") if name not in holders)
    ordered = []

    async def scene(data, acting):
        await data.context.members.set_draining([leaving], True)
        listing, peers = await acting._survey.take(), data.context.peers
        short, call = await acting._survey.short(listing), peers.call
        assert listing.exposed and {1} <= set(short.values())

        async def in_one_lane(work, *_):
            for _, _, step in work:
                await step()

        async def noting(url, rpc, order, *more, **options):
            if rpc is COPY and order.file.name in short:
                ordered.append(short[order.file.name])
            return await call(url, rpc, order, *more, **options)

        with mock.patch.object(repair, "in_waves", in_one_lane), mock.patch.object(peers, "call", noting):
            await acting._repair.run(listing)
        return await acting._survey.short(await acting._survey.take())

    assert run(steward, scene) == {}
    assert ordered == sorted(ordered), "the files with the fewest copies go first"
    for points in kept:
        points.check("v1")


def test_a_change_of_members_rewrites_only_the_layouts_whose_homes_change(cluster, steward):
    small_collections(cluster, 20)

    async def homes(data, acting):
        layouts = (await acting._survey.take()).layouts
        names = {each.key: each.record.layout.name for each in await HEADS.scan(data.context.etcd)}
        return {each.uid: (layout.tablets[0].homes, names[each.uid]) for each, layout in layouts}

    async def scene(data, acting):
        await settle(acting)
        stayed = 0
        for is_draining in True, False:
            before = await homes(data, acting)
            await data.context.members.set_draining([SPARE], is_draining)
            with mock.patch.object(data.layouts, "staged", wraps=data.layouts.staged) as writes:
                await settle(acting)
            after = await homes(data, acting)
            moved = sorted(uid for uid in before if after[uid][0] != before[uid][0])
            assert sorted({call.args[0] for call in writes.call_args_list}) == moved
            assert all(after[uid] == before[uid] for uid in before.keys() - moved)
            stayed += len(before) - len(moved)
        assert stayed

    run(steward, scene)


@pytest.mark.parametrize("is_repair_stuck", [False, True])
def test_neither_repair_nor_rebalancing_waits_for_the_other(cluster, steward, is_repair_stuck):
    """The copies of one of them hang, and the other must end all the same."""
    points = Tracked(cluster, partitions=14, dim=64)
    points.insert(range(30_000))
    points.snapshot("v1")
    empty(cluster, "node-0")

    async def scene(data, acting):
        await data.context.members.set_draining([SPARE], True)
        listing = await acting._survey.take()
        lacking = set(await acting._survey.short(listing))
        to_drain = {e.file.name for e in listing.files if e.homes and SPARE in e.file.holders} - lacking
        to_repair = {each.file.name for each in listing.files if each.homes} & lacking
        awaited, copy, done = to_drain if is_repair_stuck else to_repair, Repair._copy, asyncio.Event()
        assert awaited

        async def hanging(own, file, *more):
            if (file.name in lacking) == is_repair_stuck:
                await asyncio.Event().wait()
            copied = await copy(own, file, *more)
            awaited.discard(file.name if copied else None)
            if not awaited:
                done.set()
            return copied

        async def rounds():
            while True:
                await acting._repair.run(await acting._survey.take())

        with (
            mock.patch.object(Repair, "_copy", hanging),
            mock.patch("medoid.coordinator.upkeep.throttle.WAVE", 600),
        ):
            task = asyncio.create_task(rounds())
            await asyncio.wait_for(done.wait(), 120)
            task.cancel()

    run(steward, scene)


def remove(cluster, *nodes):
    async def forget():
        async with coordinator(cluster) as data:
            for name in nodes:
                await data.context.members.refresh()
                assert await data.context.members.remove(name, data.context.etcd.revision)

    asyncio.run(forget())


def copies_on(cluster, nodes):
    return Counter(path.stem for path in copies(cluster, "segment", nodes))


@pytest.mark.parametrize("is_removed, seconds", [(True, 15), (False, 80)], ids=["removed", "left"])
def test_no_row_is_lost_as_every_machine_is_replaced_in_turn(start_cluster, is_removed, seconds):
    """In the end, most of the machines that were ever members are dead."""
    cluster, names = start_cluster(nodes=10, coordinators=1), [f"node-{number}" for number in range(10)]
    alive, waiting = names[:4], names[4:]
    cluster.wipe(*waiting)
    remove(cluster, *waiting)
    collections = small_collections(cluster, 6)
    segments = set(copies_on(cluster, alive))
    for new in waiting:
        cluster.wipe(dead := alive.pop(0))
        cluster.start(new)
        alive.append(new)
        if is_removed:
            remove(cluster, dead)
        time.sleep(seconds)
        held = copies_on(cluster, alive)
        assert min(held[name] for name in segments) >= 3, f"after {dead} died"
    for points in collections:
        points.check("v1")


def test_a_removal_ends_the_stewards_rest(start_cluster, world, monkeypatch):
    with world.everywhere():
        monkeypatch.setattr("medoid.coordinator.steward._rest_since", lambda *_: 20)
    cluster = start_cluster(nodes=6, coordinators=1)
    (points,) = small_collections(cluster, 1)
    time.sleep(25)
    alive = {slot.name for slot in cluster.slots("node")}
    for _ in range(3):  # at least one of these comes early in a rest
        (segment,) = [each.file for each, _ in points.layout().stored()]
        cluster.wipe(dead := segment.holders[0])
        alive.remove(dead)
        remove(cluster, dead)
        time.sleep(6)
        assert copies_on(cluster, alive)[segment.name] == 3
