"""Dropping what has had its time: automatic snapshots, the blobs of unnamed epochs, and etcd's history."""

import contextlib
import time
from collections import deque

from medoid.api.collections import AUTOMATIC
from medoid.catalog import etcd
from medoid.catalog.clock import Clock
from medoid.catalog.data import BLOBS, HEADS, PINS, SNAPSHOTS, File
from medoid.catalog.tables import Mirror
from medoid.coordinator.context import Context
from medoid.net.loops import breathing

_OF_AN_EPOCH = ("epochs/", "frames/")  # followed by uid/epoch/
_HISTORY = 30.0  # seconds; a scan must finish within it


class Expiry:
    def __init__(self, context: Context, clock: Clock, blobs: Mirror[File]) -> None:
        self._etcd = context.etcd
        self._ttl = context.config.snapshot_ttl
        self._clock = clock
        self._blobs = blobs
        self._revisions: deque[tuple[float, int]] = deque()

    async def expire(self) -> None:
        # In this order, an epoch that is neither the head nor named can never be named again.
        blobs = await self._blobs.refresh()
        current = {head.key: head.record.epoch for head in await HEADS.scan(self._etcd)}
        named, now = set(), await self._clock.now()
        async for stored in breathing(await SNAPSHOTS.scan(self._etcd)):
            if stored.record.name.startswith(AUTOMATIC) and now - stored.record.used > self._ttl:
                unused = [SNAPSHOTS.unchanged(stored), PINS.none_under(stored.key + "/")]
                await self._etcd.txn(unused, [SNAPSHOTS.delete(stored.key)])
            named.add((stored.key.partition("/")[0], stored.record.epoch))
        dead = []
        async for blob in breathing(blobs):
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
