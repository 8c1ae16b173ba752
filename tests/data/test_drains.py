"""Drains beside writes that are under way, and repair beside what it cannot mend."""

import asyncio
import dataclasses
from unittest import mock

import pytest
from msgspec.structs import replace

from medoid.api.operations import Removal
from medoid.catalog import etcd
from medoid.catalog.etcd import Fence, put
from medoid.coordinator.http.nodes import NodeRoutes
from medoid.coordinator.http.routes import Call
from medoid.coordinator.members import CHANGED, NODES
from medoid.coordinator.upkeep import garbage, repair
from medoid.net.peers import Unreachable
from medoid.protocol.files import COPY
from tests.data.helpers import Tracked, coordinator, copies
from tests.support.backups import back_up
from tests.support.purging import lose_catalog_without
from tests.support.stepping import left_on, tick

pytestmark = pytest.mark.simulated


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(nodes=5, coordinators=1)


def stored(cluster, partitions=4, rows=400):
    points = Tracked(cluster, partitions=partitions)
    points.insert(range(rows))
    points.snapshot("v1")
    return points


def test_a_node_is_not_drained_while_a_file_for_it_can_be_committed(cluster, steward):
    async def scene():
        async with steward.steward() as (data, acting), coordinator(cluster) as paused:
            await paused.context.lease.renew()
            async with paused.clock.stamp():
                await data.context.members.set_draining(["node-0"], True)
                assert await left_on(acting, "node-0") == 1
                await tick(data, 3)
                for _ in range(2):  # the second leaves its mark
                    await paused.clock.refresh()
                await tick(data, 60)
                assert await left_on(acting, "node-0") == 1
            assert "node-0" not in {target.name for target in paused.replicas.targets()}
            await paused.clock.refresh()
            await tick(data, 1)
            assert await left_on(acting, "node-0") == 0

    with mock.patch("medoid.catalog.lease.TTL", 600):
        asyncio.run(scene())


def test_repair_gives_nothing_to_a_node_that_began_to_drain_after_the_survey(cluster, steward):
    points = stored(cluster)

    async def scene():
        async with steward.steward() as (data, acting):
            await data.context.members.set_draining(["node-0"], True)
            listing = await acting._survey.take()
            listing.files = [replace(each, homes=("node-1", "node-2", "node-3")) for each in listing.files]
            await data.context.members.set_draining(["node-1"], True)
            with mock.patch.object(data.replicas, "open_nodes", list):  # so no homes are dealt first
                await acting._repair.run(listing)

    def given():
        return {each.file.name for each, _ in points.layout().stored() if "node-1" in each.file.holders}

    before = given()
    asyncio.run(scene())
    assert given() == before
    points.check()


def test_a_spare_is_tried_when_a_node_fails_to_copy(cluster, steward):
    points = stored(cluster, partitions=16)

    async def scene():
        async with steward.steward() as (data, acting):
            peers, members = data.context.peers, data.context.members
            call = peers.call

            async def failing(url, rpc, *more, **options):
                if rpc is COPY and url == members.nodes["node-4"].url:
                    raise Unreachable("its sources are cut off from it")
                return await call(url, rpc, *more, **options)

            await members.set_draining(["node-0"], True)
            with mock.patch.object(peers, "call", failing):
                for _ in range(30):
                    await tick(data, 4)
                    await acting._mend()
                    if not await left_on(acting, "node-0"):
                        return
            raise AssertionError("the drain never ends")

    asyncio.run(scene())
    points.check()


def test_a_silent_node_is_drained_only_once_the_backups_files_have_their_copies(cluster, steward, tmp_path):
    points = stored(cluster, partitions=16)
    back_up(cluster, tmp_path / "backup.json")
    cluster.client().collection(points.name).drop()
    cluster.kill("node-0")

    async def scene():
        async with steward.steward() as (data, acting):
            await data.context.members.set_draining(["node-0"], True)
            for _ in range(8):
                await tick(data, 4)
                await acting._repair.run(dataclasses.replace(await acting._survey.take(), exposed=[]))
                assert await left_on(acting, "node-0")
            for _ in range(30):
                await tick(data, 4)
                await acting._mend()
                if not await left_on(acting, "node-0"):
                    return
            raise AssertionError("the drain never ends")

    asyncio.run(scene())


def test_a_silent_node_is_not_drained_of_a_lost_catalogs_files(cluster, steward):
    stored(cluster)
    lose_catalog_without(cluster)
    cluster.kill("node-0")

    async def scene():
        async with steward.steward() as (data, acting):
            await data.context.members.set_draining(["node-0"], True)
            for _ in range(8):
                await tick(data, 4)
                assert await left_on(acting, "node-0")

    asyncio.run(scene())


def test_files_with_no_copy_take_none_of_repairs_time(cluster, steward):
    stored(cluster)

    async def scene():
        async with steward.steward() as (_, acting):
            listing = await acting._survey.take()
            listing.files = [replace(each, file=replace(each.file, name="lost")) for each in listing.files]
            with mock.patch.object(repair, "in_waves") as waves:
                await acting._repair.run(listing)
            waves.assert_not_called()

    asyncio.run(scene())


def test_no_copy_is_deleted_from_a_disk_that_has_two_names(cluster, steward):
    """As nodes of release 0.3 have, since any of them answers at a port."""
    points = stored(cluster, partitions=16)

    async def scene():
        async with steward.steward() as (data, acting):
            store, peers, node = data.context.etcd, data.context.peers, data.context.members.nodes["node-0"]
            old = [
                replace(node, name=name, machine=name, url=node.origin, algorithm=3, release=3)
                for name in ("node-0", "alias")
            ]
            await store.txn((), [*(NODES.put(each.name, each) for each in old), put(CHANGED, b"")])
            exchange = peers._exchange
            with mock.patch.object(
                peers,
                "_exchange",
                lambda url, *more: exchange(node.url if url == node.origin else url, *more),
            ):
                await tick(data, 60)
                before = set(copies(cluster, "segment", ["node-0"]))
                with mock.patch.object(garbage, "grace", lambda _: 0):
                    await acting._garbage.collect(await acting._survey.take(), ())
                assert before and set(copies(cluster, "segment", ["node-0"])) >= before
            assert "last ran on alias, node-0" in (await data.health()).problems[0]

    asyncio.run(scene())
    points.check()


def test_a_copy_that_is_not_on_record_holds_up_a_drain_while_its_file_is_short(cluster, steward):
    stored(cluster, partitions=16)

    async def scene():
        async with steward.steward() as (data, acting):
            await data.context.members.set_draining(["node-0"], True)
            await tick(data, 60)
            survey, take = acting._health_survey, acting._health_survey.take

            async def without_that_holder(**options):
                listing = await take(**options)
                listing.files = [
                    replace(each, file=replace(each.file, holders=tuple({*each.file.holders} - {"node-0"})))
                    for each in listing.files
                ]
                return listing

            with mock.patch.object(survey, "take", without_that_holder):
                assert await left_on(acting, "node-0") >= len(copies(cluster, "segment", ["node-0"])) > 0

    asyncio.run(scene())


@pytest.mark.parametrize(("verb", "write"), [("drain", "_mark"), ("remove", "remove")])
async def test_a_node_that_starts_between_a_requests_writes_does_not_cut_it_short(cluster, verb, write):
    leaving = ["node-0", "node-1"]
    cluster.kill("coordinator", "node")
    async with coordinator(cluster) as data:
        store, members = data.context.etcd, data.context.members
        unpatched = getattr(members, write)

        async def and_another_starts(*args):
            done = await unpatched(*args)
            await asyncio.create_task(store.txn((), [NODES.put("node-4", members.nodes["node-4"])]))
            return done

        fence = Fence([], [], (await store.txn((), ())).revision)
        call = Call(None, None, {}, None, Removal(names=leaving, not_restored=True), fence)
        with (
            mock.patch.object(members, write, and_another_starts),
            mock.patch.object(etcd, "MAX_OPS", 1),
            fence,
        ):
            assert (
                await getattr(NodeRoutes(data.context, data.rolls, mock.AsyncMock()), f"_{verb}")(call)
                == leaving
            )
        assert not [name for name in leaving if name in members.nodes and not members.nodes[name].draining]
