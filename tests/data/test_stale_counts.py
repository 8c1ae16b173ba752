"""A refusal for a quota never rests on a count from before the request."""

import asyncio

import pytest

from medoid.catalog.usage import LEDGER, Ledger
from medoid.coordinator.data import quota
from medoid.errors import Busy, TooLarge
from tests.data.helpers import coordinator

pytestmark = pytest.mark.simulated

ROOM = 1 << 30


async def count(data, held):
    """As the steward would publish it."""
    store = data.context.etcd
    revision = (await store.txn((), ())).revision
    await store.txn((), [LEDGER.put("", Ledger(revision=revision, held={"catalog": {"team": held}}))])


async def test_a_refusal_waits_for_the_next_count_whatever_has_freed_room(cluster, steward, monkeypatch):
    async def counted_meanwhile(held):
        await count(data, ROOM)
        await data.quota.refresh()
        asking = asyncio.create_task(data.quota.reserve("team", catalog=1))
        await asyncio.sleep(5)
        await count(data, held)
        await asking

    async with coordinator(cluster, catalog_room=ROOM) as data:
        await counted_meanwhile(0)
        with pytest.raises(TooLarge, match="would pass its quota"):
            await counted_meanwhile(ROOM)
        monkeypatch.setattr(quota, "_LONGEST_DOUBT", 0)
        with pytest.raises(Busy, match=r"is being counted.*By the last count"):
            await data.quota.reserve("team", catalog=1)
