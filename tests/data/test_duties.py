"""Each of the steward's duties goes on beside a hung disk, a slow write, a failure or a change of steward."""

import asyncio
import contextlib
from unittest.mock import AsyncMock, patch

import pyarrow as pa
import pytest

from medoid.api.collections import Write
from medoid.catalog.holds import HOLDS
from medoid.catalog.purges import PURGES
from medoid.coordinator.data.writes import intake
from medoid.coordinator.upkeep import copying, garbage
from medoid.errors import NotFound, Unavailable
from medoid.protocol.files import COPY, Taken
from medoid.storage.preparing import IdsToDelete, prepare
from tests.data.helpers import Tracked, copies
from tests.support.backups import back_up
from tests.support.purging import Crowd, file_under, lose_everywhere, problems, scan
from tests.support.stepping import tick

pytestmark = pytest.mark.simulated


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(nodes=3, coordinators=1)


def holders_of(cluster, name):
    return sorted(path.parts[-3] for path in copies(cluster) if path.stem == name)


async def test_a_late_copy_goes_on_and_its_node_is_then_heard_out():
    ends, peers = asyncio.Event(), AsyncMock()
    peers.call = lambda *_: ends.wait()
    node, order = AsyncMock(), AsyncMock()
    node.name, order.file.name, order.file.size = "slow", "file", 0
    copier = copying.Copying(peers, 1)
    with patch.object(copying, "_AWAITED", 0.01), pytest.raises(Unavailable, match="late"):
        await copier.order(node, order)
    assert copier.late == {"slow": {"file"}}
    ends.set()
    while copier.late:
        await asyncio.sleep(0)
    with patch.object(asyncio, "wait", wraps=asyncio.wait) as wait:
        await copier.order(node, order)
    assert wait.call_args.kwargs == {"timeout": 2 * copying._AWAITED}


def test_repair_goes_on_beside_a_copy_that_hangs(cluster, steward):
    points = Tracked(cluster, partitions=1)
    points.insert(range(100))
    points.snapshot()
    name = points.layout().tablets[0].segments[0].file.name
    cluster.wipe("node-0", "node-1")
    cluster.up()

    async def scene():
        async with steward.steward() as (data, acting), asyncio.timeout(180):
            peers, hung = data.context.peers, data.context.members.nodes["node-0"].url
            call, recovers = peers.call, asyncio.Event()

            async def hanging(url, rpc, *more, **options):
                if (url, rpc) == (hung, COPY):
                    await recovers.wait()
                return await call(url, rpc, *more, **options)

            with patch.object(peers, "call", hanging):
                while holders_of(cluster, name) != ["node-1", "node-2"]:
                    await acting._mend()
                recovers.set()
                while (await acting.health()).problems:
                    await acting._mend()

    asyncio.run(scene())
    assert holders_of(cluster, name) == ["node-0", "node-1", "node-2"]


def test_a_grace_outlasts_its_stewards_and_a_failing_repair(cluster, steward):
    async def scene():
        async with steward.steward() as (data, _), data.clock.stamp() as stamp:
            stray = await data.replicas.write("blob", b"never listed", stamp)
        kept = []
        for seconds in 15, 12, 20, 12:  # a grace is handed on once the floor has passed the first sight
            async with steward.steward(garbage._GRACE) as (data, acting):
                await tick(data, seconds)
                acting._repair.run = AsyncMock(side_effect=ValueError)
                with pytest.raises(ValueError):
                    await acting._mend()
            kept.append(bool(holders_of(cluster, stray.name)))
        assert kept == [True, True, True, False]

    asyncio.run(scene())


def test_status_names_a_duty_that_keeps_failing_under_any_steward(cluster, steward):
    async def attempt(seconds, failure):
        async with steward.steward() as (data, acting):
            await tick(data, seconds)
            with contextlib.suppress(ValueError):
                await acting._failures.watched("merging", AsyncMock(side_effect=failure))()

    for seconds, failure, is_told in (0, ValueError, False), (130, ValueError, True), (0, None, False):
        asyncio.run(attempt(seconds, failure))
        assert ("has failed at merging for 2 minutes" in problems(cluster)) == is_told


def test_the_floor_passes_a_slow_read_whose_write_still_lands(cluster, steward):
    points = Tracked(cluster, partitions=1)
    points.insert(range(10))

    async def scene():
        async with steward.steward() as (data, _), asyncio.timeout(120):

            async def read_slowly(order):
                while data.clock.time.floor <= order.stamp:
                    await tick(data, 2)
                prepared, packed = prepare(IdsToDelete(pa.array([3])), order.shape)
                file = await data.replicas.write_batch(stored.record.uid, packed, order.stamp)
                return Taken(prepared, file.name, file.size, file.digest, file.holders), "rows"

            stored = await data.collections.get(points.name)
            with patch.object(intake, "_HOLDS_FLOOR", 0.01, create=True):
                return await data.intake.write(stored, Write(), intake.ByNode("node-0", read_slowly), 8, "")

    assert asyncio.run(scene()) == 1
    del points.rows[3]
    points.check()


def test_a_backup_whose_list_is_out_of_reach_is_named_and_leaves_no_row_readable(cluster, steward, tmp_path):
    crowd = Crowd(cluster)
    crowd.points.snapshot("v1")
    back_up(cluster, tmp_path / "backup.json")
    bring_back = lose_everywhere(cluster, file_under(cluster, HOLDS))
    cluster.up()
    state = crowd.purge(crowd.names[:1])
    steward.do("purge", "purge")
    (backup,) = state()["waits_for_backups"]
    assert f"The list of the files of backup {backup} is out of reach" in problems(cluster)
    with pytest.raises(NotFound, match="retired"):
        crowd.ids("v1")
    bring_back()
    cluster.up()
    steward.until()
    assert (state()["matched"], state()["waits_for_backups"]) == (1, [])
    assert not crowd.left_of(crowd.names[:1])


def test_the_purges_of_an_annotations_entries_take_turns(cluster, steward):
    crowd = Crowd(cluster)
    names, clusters = crowd.names, crowd.points.annotate("clusters")
    for step in range(4):
        clusters.insert([names[101 + step], names[100 + step]], representative=[names[step], names[-1]])
        clusters.snapshot(f"v{step}")
    for name in names[:4]:
        crowd.purge([name])
    steward.do("purge")
    parts = {each.key for each in scan(cluster, PURGES) if each.record.part_of}
    assert len(parts) >= 4

    async def rounds():
        async with steward.steward() as (_, acting):
            seen = set()
            for count in range(len(parts)):
                with patch.object(acting.purger, "_erase", return_value=True) as erase:
                    await acting._purge()
                seen |= parts & {call.args[0].key for call in erase.call_args_list}
                assert len(seen) == count + 1

    with patch("medoid.coordinator.purge.purger._PARTS_A_ROUND", 1, create=True):
        asyncio.run(rounds())
        steward.until()
    assert not crowd.left_of(names[:4])
