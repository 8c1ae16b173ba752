"""A burst of calls reaches etcd a few at a time, so that none is late because of the others."""

import asyncio
import itertools
from types import SimpleNamespace

import pytest

from medoid.catalog import etcd
from medoid.errors import Unavailable

BURST = 1000


@pytest.fixture
def clock(monkeypatch):
    monkeypatch.setattr(etcd, "time", clock := SimpleNamespace(now=0.0, monotonic=lambda: clock.now))
    return clock


def client_of(member):
    async def confirm(*_):
        pass

    store = etcd.Etcd(["a", "b", "c"], SimpleNamespace(closed=False))
    store.call_member, store._confirm = member, confirm
    return store


async def burst(store):
    return await asyncio.gather(*(store.call("kv/txn", {}) for _ in range(BURST)), return_exceptions=True)


async def test_a_burst_that_outlasts_the_patience_is_served_whole(clock):
    turns = itertools.count()

    async def member(url, path, body, timeout):
        """It does 50 calls a second, even those that their callers give up. Now and then one fails."""
        began = clock.now
        await asyncio.sleep(0)
        clock.now += 0.02
        if clock.now - began > timeout or next(turns) % 100 == 50:
            raise Unavailable("timed out")
        return {}

    assert await burst(client_of(member)) == [{}] * BURST
    assert clock.now > 20


async def test_those_who_wait_for_a_dead_catalog_do_not_each_try_for_as_long(clock):
    async def member(url, path, body, timeout):
        if is_back:
            return {}
        tries.append(began := clock.now)
        await asyncio.sleep(0)
        clock.now = max(clock.now, began + timeout)
        raise Unavailable("timed out")

    is_back, tries, store = False, [], client_of(member)
    assert {type(outcome) for outcome in await burst(store)} == {etcd.Unreachable}
    assert len(tries) < BURST
    is_back = True
    assert await burst(store) == [{}] * BURST
