"""A coordinator keeps nothing in memory for collections that another has dropped."""

import asyncio

import pytest

from medoid.coordinator.steward import Steward
from tests.data.helpers import Tracked, coordinator

pytestmark = pytest.mark.simulated


def test_a_dropped_collection_is_forgotten_and_a_live_one_keeps_its_write_leader(cluster):
    dropped, live = Tracked(cluster), Tracked(cluster)

    async def scene():
        async with coordinator(cluster) as data:
            overtaking = data.intake.overtaking
            for points in dropped, live:
                uid = (await data.collections.get(points.name)).record.uid
                await overtaking.succeed((uid, 0))
            leader = overtaking._own[uid]
            assert len(overtaking._own) == len(data.collections.recent) == 2
            await asyncio.to_thread(dropped.call, "DELETE")
            await Steward(data)._forget_dropped()
            assert overtaking._own == {uid: leader} and overtaking.collections == {uid}
            assert data.collections.recent.keys() == {live.name}

    asyncio.run(scene())
    live.insert(range(10))
    live.check()
