"""Dropping what has had its time: jobs, snapshots, the blobs that neither needs, and etcd's history."""

import time
from collections import Counter, defaultdict, deque
from collections.abc import AsyncIterator

from medoid.api.collections import AUTOMATIC
from medoid.catalog import etcd, history
from medoid.catalog.clock import TIME, Clock
from medoid.catalog.data import BLOBS, DROPPED, IMPORTED_TABLES, IMPORTS, LAST_JOBS, PINS, SNAPSHOTS, Dropped
from medoid.catalog.jobs import OUTLINES, erasing, job_of_blob
from medoid.catalog.layout import FRAMES, frame_name
from medoid.catalog.losses import LISTS, SPARE_FILES
from medoid.catalog.purges import BAR_FILES, BARS
from medoid.catalog.tables import InBackup, Table
from medoid.coordinator.context import Context
from medoid.coordinator.upkeep.idle_imports import expire_imports
from medoid.coordinator.upkeep.stock import Stock
from medoid.net.loops import breathing

# the cluster's clock, and the revision at that time
_TIMELINE = Table("timeline", list[tuple[float, int]], InBackup.DROPPED)
_MARKS_A_TTL = 200
_CLOCK_STEP = 3.0  # seconds, at most
_OF_AN_EPOCH = ("epochs/", "frames/")  # followed by uid/epoch/
_DROPPED_FOR = 30 * 86_400  # seconds for which a dropped collection's request ID cannot create it again
_UNCLAIMED_FOR = 3_600  # seconds; release 0.1.0 stores a job's lists before its record
_FRAME_IDLE_FOR = 60.0  # seconds
_FRAME_BYTES_A_NUMBER = 0.02  # for a collection's idle frames: 1% of its vectors as float16
_HISTORY = 30.0  # seconds; a mirror that is further behind reads its table anew, so a large one keeps more
_SCANNED_A_SECOND = 2_000  # records, on a busy machine


class Expiry:
    def __init__(self, context: Context, clock: Clock) -> None:
        self._etcd = context.etcd
        self._config = context.config
        self._dropped_for = max(_DROPPED_FOR, 2 * context.config.request_ttl)
        self._clock = clock
        self._history = _HISTORY
        self._unclaimed_since: dict[str, float] = {}
        self._idle_since: dict[int, float] = {}
        self._revisions: deque[tuple[float, int]] = deque()

    async def expire(self, stock: Stock) -> None:
        self._history = _HISTORY + len(stock.blobs) / _SCANNED_A_SECOND
        await expire_imports(self._etcd, await self._clock.now())
        for kind in (
            self._jobs,
            self._snapshots,
            self._blobs_of_epochs,
            self._blobs_of_layouts,
            self._blobs_of_jobs,
            self._bars,
            self._frames,
            self._dropped,
        ):
            await self._etcd.in_batches([op async for op in kind(stock)])

    async def _jobs(self, stock: Stock) -> AsyncIterator[etcd.Op]:
        long_ago = await self._revision_before(self._config.job_ttl)
        async for stored in breathing(stock.jobs):
            info = stored.record.info
            if info.state != "running" and not info.kept and stored.revision <= long_ago:
                yield etcd.only_if(
                    [OUTLINES.unchanged(stored)], [OUTLINES.delete(stored.key), *erasing(stored.record)]
                )

    async def _revision_before(self, seconds: float) -> int:
        """A revision that is at least that old by the cluster's clock. A machine's date may be wrong."""
        found = await self._etcd.txn((), [_TIMELINE.read(""), TIME.read("")])
        stored, clock = _TIMELINE.one(found.reads[0]), TIME.one(found.reads[1])
        now, marks = clock.record.now if clock else 0, stored.record if stored else []
        # The clock moves in steps, so a mark's revision may be up to one step younger than its time.
        old = [mark for mark in marks if mark[0] < now - seconds - _CLOCK_STEP]
        if not marks or marks[-1][0] < now - seconds / _MARKS_A_TTL:
            marks = [*old[-1:], *marks[len(old) :], (now, found.revision)]
            unchanged = _TIMELINE.unchanged(stored) if stored else _TIMELINE.absent("")
            await self._etcd.txn([unchanged], [_TIMELINE.put("", marks)])
        return old[-1][1] if old else 0

    async def _snapshots(self, stock: Stock) -> AsyncIterator[etcd.Op]:
        """Those that were deleted, or are automatic and old, unless a result names them."""
        long_ago = await self._clock.now() - self._config.snapshot_ttl
        async for stored in breathing(stock.snapshots):
            key, record = stored.key, stored.record
            old = record.name.startswith(AUTOMATIC) and record.used < long_ago
            if (old or record.deleted) and key not in stock.cited_by:
                no_new_job = LAST_JOBS.not_written_after(key, stock.revision)
                yield etcd.only_if(
                    [SNAPSHOTS.unchanged(stored), PINS.none_under(key + "/"), no_new_job],
                    [SNAPSHOTS.delete(key), LAST_JOBS.delete(key)],
                )

    async def _blobs_of_epochs(self, stock: Stock) -> AsyncIterator[etcd.Op]:
        heads = stock.heads
        named = {(each.key.partition("/")[0], each.record.epoch) async for each in breathing(stock.snapshots)}
        async for blob in breathing(stock.blobs):
            if blob.key.startswith(_OF_AN_EPOCH):
                _, uid, epoch, _ = blob.key.split("/", 3)
                if uid not in heads or (int(epoch) < heads[uid].epoch and (uid, int(epoch)) not in named):
                    yield BLOBS.delete(blob.key)

    async def _blobs_of_layouts(self, stock: Stock) -> AsyncIterator[etcd.Op]:
        async for blob in breathing(stock.blobs):
            if blob.key.startswith((LISTS, SPARE_FILES)) and blob.key.split("/")[1] not in stock.heads:
                yield etcd.only_if([BLOBS.unchanged(blob)], [BLOBS.delete(blob.key)])

    async def _blobs_of_jobs(self, stock: Stock) -> AsyncIterator[etcd.Op]:
        jobs, now = {job.key async for job in breathing(stock.jobs)}, time.monotonic()
        before, self._unclaimed_since = self._unclaimed_since, {}
        async for blob in breathing(stock.blobs):
            if (job := job_of_blob(blob.key)) and job not in jobs:
                since = self._unclaimed_since[blob.key] = before.get(blob.key, now)
                if now - since > _UNCLAIMED_FOR:
                    yield etcd.only_if([BLOBS.unchanged(blob)], [BLOBS.delete(blob.key)])

    async def _bars(self, stock: Stock) -> AsyncIterator[etcd.Op]:
        bars, turns = await BARS.scan(self._etcd), defaultdict[str, list[int]](list)
        for each in await IMPORTS.scan(self._etcd) if bars else ():
            turns[each.key.partition("/")[0]].append(each.record.number)
        tables = defaultdict[str, list[tuple[str, int]]](list)  # after the imports, which become them
        for table in await IMPORTED_TABLES.scan(self._etcd) if bars else ():
            tables[table.key.partition("/")[0]].append((table.record.key, table.record.cleared))
        for bar in bars:
            uid = bar.key.partition("/")[0]
            binds = any(map(bar.record.binds, turns[uid]))
            if not (binds or any(bar.record.binds_table(*each) for each in tables[uid])):
                ops = [BARS.delete(bar.key), BLOBS.delete(BAR_FILES + bar.key)]
                yield etcd.only_if([BARS.unchanged(bar)], ops)
        named = {BAR_FILES + bar.key for bar in bars}
        async for blob in breathing(stock.blobs):
            if blob.key.startswith(BAR_FILES) and blob.key not in named:  # its collection was dropped
                yield etcd.only_if([BLOBS.unchanged(blob)], [BLOBS.delete(blob.key)])

    async def _frames(self, stock: Stock) -> AsyncIterator[etcd.Op]:
        """A frame can be made again. So a collection keeps its last used one, and others if cheap."""
        running = {
            job.record.snapshot_key
            async for job in breathing(stock.jobs)
            if job.record.info.state == "running"
        }
        named, in_use, now = set(), set(), time.monotonic()
        async for each in breathing(stock.snapshots):
            named.add(name := frame_name(each.key.partition("/")[0], each.record.frame))
            if each.key in running:
                in_use.add(name)
        frames = [blob async for blob in breathing(stock.blobs) if blob.key.startswith(FRAMES)]
        self._idle_since = {blob.revision: self._idle_since.get(blob.revision, now) for blob in frames}
        kept = Counter[str]()
        for blob in sorted(frames, key=lambda blob: -blob.revision):
            uid, size = blob.key.split("/")[1], blob.record.size
            if blob.key in named and (head := stock.heads.get(uid)):
                cheap = (
                    not kept[uid] or kept[uid] + size <= _FRAME_BYTES_A_NUMBER * head.rows * head.schema.dim
                )
                if cheap or blob.key in in_use or now - self._idle_since[blob.revision] < _FRAME_IDLE_FOR:
                    kept[uid] += size
                    continue
            yield etcd.only_if([BLOBS.unchanged(blob)], [BLOBS.delete(blob.key)])

    async def _dropped(self, stock: Stock) -> AsyncIterator[etcd.Op]:
        long_ago = await self._clock.now() - self._dropped_for
        async for stored in breathing(stock.dropped):
            if isinstance(stored.record, Dropped) and stored.record.at < long_ago:
                yield etcd.only_if([DROPPED.unchanged(stored)], [DROPPED.delete(stored.key)])

    async def compact_history(self) -> None:
        self._revisions.append((time.monotonic(), self._etcd.revision))
        # etcd reads all its records for that, so a large catalog does it seldom.
        if self._revisions[0][0] > time.monotonic() - self._history - (self._history - _HISTORY) / 2:
            return
        old = 0
        while self._revisions[0][0] < time.monotonic() - self._history:
            old = self._revisions.popleft()[1]
        if old:
            await history.compact(self._etcd, old)
