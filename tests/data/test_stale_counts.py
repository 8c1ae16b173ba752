"""A refusal for a quota never rests on a count from before a delete."""

import asyncio

import pytest

from medoid.catalog.usage import LEDGER, Ledger
from medoid.coordinator.data import quota
from medoid.errors import Busy, TooLarge
from tests.data.helpers import Tracked, coordinator

pytestmark = pytest.mark.simulated

ROOM = 1 << 30


async def count(data, held):
    """As the steward would publish it."""
    store = data.context.etcd
    revision = (await store.txn((), ())).revision
    await store.txn((), [LEDGER.put("", Ledger(revision=revision, held={"catalog": {"team": held}}))])
    await data.quota.refresh()


@pytest.mark.parametrize("what", ["", "/snapshots/v1"], ids=["collection", "snapshot"])
async def test_a_call_after_a_delete_waits_for_the_next_count(cluster, steward, monkeypatch, what):
    points = Tracked(cluster)
    points.insert(range(10))
    points.snapshot("v1")
    async with coordinator(cluster, catalog_room=ROOM) as data:
        await count(data, ROOM)
        with pytest.raises(TooLarge):
            await data.quota.reserve("team", catalog=1)
        points.call("DELETE", what)
        with monkeypatch.context() as patch, pytest.raises(Busy, match="is being counted"):
            patch.setattr(quota, "_LONGEST_DOUBT", 0)
            await data.quota.reserve("team", catalog=1)

        asking = asyncio.create_task(data.quota.reserve("team", catalog=1))
        await count(data, 0)
        await asking
        await count(data, ROOM)
        with pytest.raises(TooLarge):
            await data.quota.reserve("team", catalog=1)
