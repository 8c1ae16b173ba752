"""The steward discards an import only once nobody has worked on it for days."""

import asyncio

import pytest

from medoid.api.collections import TakeTurn, Turn
from medoid.catalog.data import COLLECTIONS, IMPORTS, RESERVED
from medoid.coordinator.upkeep.idle_imports import expire_imports
from tests.data.helpers import Tracked, coordinator
from tests.support.leases import lease_held

pytestmark = pytest.mark.simulated

DAY = 86_400


def left_after(cluster, days):
    """The counts of imports, stages and reserved names, had the steward's clock moved on so far."""

    async def expire():
        async with coordinator(cluster) as data, lease_held(data):
            store = data.context.etcd
            for each in await COLLECTIONS.scan(store):
                await data.sealer.seal(each.record)
            for _ in range(2):  # a name is free in the round after its last turn
                await expire_imports(store, await data.clock.now() + int(days * DAY))
            stages = [each for each in await COLLECTIONS.scan(store) if each.record.stage_of]
            return len(await IMPORTS.scan(store)), len(stages), len(await RESERVED.scan(store))

    return asyncio.run(expire())


def test_a_bare_turn_lasts_a_day_and_an_import_a_week_from_its_last_part(cluster):
    points = Tracked(cluster)
    cluster.transport().call("POST", "/v1/collections/unborn/turns", Turn, TakeTurn())
    name = points.call("POST", "/imports", {"fingerprint": "f"})["import_id"]
    assert left_after(cluster, 0.9) == (2, 1, 1)
    points.send([1], points.vectors(1), import_id=name, part=0)
    assert left_after(cluster, 6) == (1, 1, 0)
    assert left_after(cluster, 12.9) == (1, 1, 0)
    assert left_after(cluster, 13.1) == (0, 0, 0)
    points.check()
