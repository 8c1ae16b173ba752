"""Dropping what has had its time: snapshots, the blobs of unnamed epochs, and etcd's history."""

import contextlib
import time
from collections import deque

from medoid.api.collections import AUTOMATIC
from medoid.catalog import etcd
from medoid.catalog.clock import Clock
from medoid.catalog.data import BLOBS, DROPPED, LAST_JOBS, PINS, SNAPSHOTS, Dropped
from medoid.coordinator.context import Context
from medoid.coordinator.steward.stock import Stock
from medoid.net.loops import breathing

_OF_AN_EPOCH = ("epochs/", "frames/")  # followed by uid/epoch/
_DROPPED_FOR = 30 * 86_400  # seconds for which a dropped collection's request ID cannot create it again
_HISTORY = 30.0  # seconds; a scan must finish within it


class Expiry:
    def __init__(self, context: Context, clock: Clock) -> None:
        self._etcd = context.etcd
        self._ttl = context.config.snapshot_ttl
        self._dropped_for = max(_DROPPED_FOR, 2 * context.config.request_ttl)
        self._clock = clock
        self._revisions: deque[tuple[float, int]] = deque()

    async def expire(self, stock: Stock) -> None:
        await self._expire_snapshots(stock)
        await self._expire_blobs(stock)
        long_ago = await self._clock.now() - self._dropped_for
        async for stored in breathing(stock.dropped):
            if isinstance(stored.record, Dropped) and stored.record.at < long_ago:
                await self._etcd.txn([DROPPED.unchanged(stored)], [DROPPED.delete(stored.key)])

    async def _expire_snapshots(self, stock: Stock) -> None:
        """Those that were deleted, or are automatic and old, unless a result names them."""
        now = await self._clock.now()
        async for stored in breathing(stock.snapshots):
            key, record = stored.key, stored.record
            old = record.name.startswith(AUTOMATIC) and now - record.used > self._ttl
            if (old or record.deleted) and key not in stock.cited_by:
                no_new_job = LAST_JOBS.not_written_after(key, stock.revision)
                await self._etcd.txn(
                    [SNAPSHOTS.unchanged(stored), PINS.none_under(key + "/"), no_new_job],
                    [SNAPSHOTS.delete(key), LAST_JOBS.delete(key)],
                )

    async def _expire_blobs(self, stock: Stock) -> None:
        current = {uid: head.epoch for uid, head in stock.heads.items()}
        named = {(each.key.partition("/")[0], each.record.epoch) async for each in breathing(stock.snapshots)}
        dead = []
        async for blob in breathing(stock.blobs):
            if blob.key.startswith(_OF_AN_EPOCH):
                _, uid, epoch, _ = blob.key.split("/", 3)
                if uid not in current or (int(epoch) < current[uid] and (uid, int(epoch)) not in named):
                    dead.append(blob.key)
        for start in range(0, len(dead), etcd.MAX_OPS):
            await self._etcd.txn((), [BLOBS.delete(key) for key in dead[start : start + etcd.MAX_OPS]])

    async def compact_history(self) -> None:
        self._revisions.append((time.monotonic(), self._etcd.revision))
        old = 0
        while self._revisions[0][0] < time.monotonic() - _HISTORY:
            old = self._revisions.popleft()[1]
        if old:
            with contextlib.suppress(etcd.Refused):  # an earlier steward got further
                await self._etcd.call("kv/compaction", {"revision": old})
