"""A long read keeps etcd's history from being dropped under it."""

import asyncio

import pytest

from medoid.catalog import etcd, history
from medoid.catalog.lease import Lease
from medoid.errors import Unavailable


async def test_history_stays_while_it_is_read_and_no_longer(start_cluster, monkeypatch):
    cluster = start_cluster(nodes=3, coordinators=1)
    cluster.kill("coordinator")
    async with cluster.etcd() as store:
        lease = Lease(store)
        lease.id = int((await store.call("lease/grant", {"TTL": 600}))["ID"])
        while await store.scan("reading/"):  # the dead coordinator's, until its lease ends
            await asyncio.sleep(0.1)
        revision = (await store.txn((), [etcd.put("long/key", b"old")])).revision

        async def read_after_compaction():
            await store.txn((), [etcd.put("long/key", b"new")])
            await history.tell_what_is_read(store, lease)
            await history.compact(store, store.revision)
            return [entry.value for entry in await store.scan("long/", revision)]

        await store.scan("long/", revision)
        monkeypatch.setattr(history, "_IN_USE_FOR", 600)
        assert await read_after_compaction() == [b"old"]
        monkeypatch.setattr(history, "_IN_USE_FOR", 0)
        with pytest.raises(Unavailable, match="compacted"):
            await read_after_compaction()
