"""A coordinator's lease, against a real catalog."""

import asyncio
import time

from medoid.catalog import etcd
from medoid.catalog.lease import TTL, Lease
from medoid.net.loops import running


async def test_a_lease_outlasts_a_busy_event_loop_but_not_its_coordinator(cluster):
    async with cluster.etcd() as store, asyncio.timeout(60):
        lease = Lease(store)
        async with running(lease.keep(cluster.security)):
            while not lease.id:
                await asyncio.sleep(0.05)
            await store.txn((), [etcd.put("held", b"", lease.id)])
            until = time.monotonic() + TTL + 2
            while time.monotonic() < until:
                pass
            assert await store.get("held")
        while await store.get("held"):
            await asyncio.sleep(0.2)
