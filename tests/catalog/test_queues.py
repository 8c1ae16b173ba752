"""While the catalog is out of reach, those who wait for one another fail together."""

import asyncio
from types import SimpleNamespace

import pytest

from medoid.catalog.data import BLOBS
from medoid.catalog.etcd import Unreachable
from medoid.catalog.tables import Mirror
from medoid.catalog.turns import Turns
from medoid.coordinator.http.access import Access
from medoid.errors import Busy


class CutOff:
    calls = 0

    async def txn(self, *_):
        self.calls += 1
        await asyncio.sleep(0)
        raise Unreachable("the catalog (etcd) cannot be reached")

    get = dated_scan = txn


def authorizing(store):
    security = SimpleNamespace(admits=lambda _: False)
    access = Access(SimpleNamespace(etcd=store, config=SimpleNamespace(security=security)))
    return lambda: access.authorize(SimpleNamespace(headers={"Authorization": "Bearer token"}), "read")


@pytest.mark.parametrize("make", [authorizing, lambda store: Mirror(store, BLOBS).refresh])
async def test_a_queue_waits_for_etcd_once(make):
    ask = make(store := CutOff())
    for queues in (1, 2):
        outcomes = await asyncio.gather(*(ask() for _ in range(20)), return_exceptions=True)
        assert all(isinstance(outcome, Unreachable) for outcome in outcomes)
        assert store.calls == queues


async def test_any_other_failure_is_the_holders_own():
    turns = Turns()

    async def take(error):
        async with turns:
            await asyncio.sleep(0)
            if error:
                raise error

    assert await asyncio.gather(take(busy := Busy()), take(None), return_exceptions=True) == [busy, None]
