"""Many calls to etcd at once: none should fail or wait because of the others."""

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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="all the calls of a burst are late together")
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


async def test_writes_that_are_tried_again_and_again_do_not_hold_up_a_read(clock):
    async def member(url, path, body, timeout):
        if path == "kv/txn" and is_full:
            raise Unavailable("database space exceeded")
        return {}

    is_full, store = True, client_of(member)
    writes = asyncio.create_task(burst(store))
    await asyncio.sleep(0.1)
    try:
        assert await asyncio.wait_for(store.call("kv/range", {}), 10) == {}
    finally:
        is_full = False
        assert await writes == [{}] * BURST
