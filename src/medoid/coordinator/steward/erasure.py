"""The first half of a purge: afterwards the catalog lists nothing that holds the rows.

Each step looks at what is left, so any steward can carry on, and a late one finds nothing to do. The order
matters: a snapshot is retired before its rows go, so that none ever changes.
"""

from collections import Counter
from functools import partial

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from medoid.api.collections import AUTOMATIC
from medoid.api.jobs import Failure
from medoid.api.purges import MOST_NAMED
from medoid.catalog import etcd
from medoid.catalog.clock import Clock
from medoid.catalog.data import (
    BATCHES,
    COLLECTIONS,
    HEADS,
    LAST_JOBS,
    RETIRED,
    RETIRED_BY_PURGE,
    SNAPSHOTS,
    Collection,
)
from medoid.catalog.jobs import JobCatalog
from medoid.catalog.layout import Partition, Segment
from medoid.catalog.purges import PURGES, Purge
from medoid.catalog.tables import Stored
from medoid.coordinator.context import Context
from medoid.coordinator.data.builds import Builds
from medoid.coordinator.data.layouts import Layouts
from medoid.coordinator.data.replicas import Replicas
from medoid.coordinator.data.search import Found, Search, live_at
from medoid.coordinator.steward.compaction import RATE, Merged, home_box, with_merged
from medoid.coordinator.steward.expiry import Expiry
from medoid.coordinator.steward.stock import Stock, Stocktaker
from medoid.coordinator.steward.throttle import in_waves
from medoid.errors import NotFound
from medoid.net.loops import breathing
from medoid.protocol.files import ERASE, TRACE, Erase, Target, Trace, Traces
from medoid.rows.ipc import encode_table

_ERASED = Failure("the job's result was erased by a purge, as its snapshot held purged rows", NotFound.status)


class Erasure:
    def __init__(
        self,
        context: Context,
        clock: Clock,
        replicas: Replicas,
        layouts: Layouts,
        stocktaker: Stocktaker,
        expiry: Expiry,
    ) -> None:
        self._context = context
        self._etcd = context.etcd
        self._clock = clock
        self._replicas = replicas
        self._layouts = layouts
        self._stocktaker = stocktaker
        self._expiry = expiry
        self._search = Search(context.peers, replicas, layouts)
        self._left: dict[str, pa.Table] = {}
        """Each purge's IDs, less those of partitions that were found without a trace: they stay so."""

    async def step(self, stored: Stored[Purge], wanted: pa.Table) -> bool:
        """Do some of what is left, and move the purge on once that is nothing. False if it must wait."""
        purge = stored.record
        known = await COLLECTIONS.get(self._etcd, purge.info.collection)
        if known and known.record.uid == purge.uid:
            batches = await BATCHES.scan(self._etcd, purge.uid + "/")
            sealed = (await self._layouts.head(known.record)).record.sealed_through
            if any(sealed < batch.created <= stored.created for batch in batches):
                return False  # the delete comes first
            found = await self._trace(stored, known.record, wanted)
            if found and await self._retire(stored, known.record, found):
                return True
            # After a split the rows may also be in a file that only another partition lists.
            head = (await self._layouts.head(known.record)).record
            if (await self._layouts.load(purge.uid, head)).shares_files:
                return False
            if found:
                await self._rewrite(purge, known.record, found)
                return True
        stock = await self._stocktaker.take()
        if not await self._erase_results(stored, stock):
            await self._expiry.expire(stock)  # which takes the retired snapshots' frames
            await self._clock.refresh()
            moved_on = replace(
                purge, info=replace(purge.info, state="collecting"), at=await self._clock.now()
            )
            await self._etcd.txn([PURGES.unchanged(stored)], [PURGES.put(stored.key, moved_on)])
            self._left.pop(stored.key, None)
        return True

    async def _trace(
        self, stored: Stored[Purge], collection: Collection, wanted: pa.Table
    ) -> list[Found[Traces]]:
        wanted, trace = self._left.get(stored.key, wanted), partial(Trace, stored.record.through)
        asked = await self._search.ask(collection, wanted, TRACE, trace)
        found = [each for each in asked if each.answer.oldest is not None]
        self._left[stored.key] = pa.concat_tables([wanted[:0], *(each.wanted for each in found)])
        return found

    async def _retire(
        self, stored: Stored[Purge], collection: Collection, found: list[Found[Traces]]
    ) -> bool:
        """True if any snapshot still held some of the rows."""
        changes = Counter[int]()
        for each in found:
            changes.update(each.answer.changes)
        # Read after the delete was sealed: a snapshot that is made later holds none of them.
        snapshots = await SNAPSHOTS.scan(self._etcd, collection.uid + "/")
        counts = live_at(changes, [snapshot.record.epoch for snapshot in snapshots])
        holding = [snapshots[at] for at in np.flatnonzero(counts)]
        if not holding:
            return False
        names = [each.record.name for each in holding if not each.record.name.startswith(AUTOMATIC)]
        if not stored.record.info.snapshots:
            await self._note(stored, snapshots=len(holding), named=sorted(names)[:MOST_NAMED])
        # The names first, so that none is ever free for other rows.
        retirements = (RETIRED.put(f"{collection.uid}/{name}", RETIRED_BY_PURGE) for name in names)
        await self._etcd.in_batches(retirements, [HEADS.exists(collection.uid)])
        await self._etcd.in_batches(
            etcd.only_if([], [SNAPSHOTS.delete(each.key), LAST_JOBS.delete(each.key)]) for each in holding
        )
        return True

    async def _rewrite(self, purge: Purge, collection: Collection, found: list[Found[Traces]]) -> None:
        """Each partition's oldest segment with a trace: a tombstone must outlast what it hides."""
        builds, done = Builds(self._context.peers, self._clock, self._replicas), []

        async def rewrite(each: Found[Traces], at: int) -> None:
            partition: Partition = each.partition
            old, refs = partition.segments[at], [self._replicas.ref(s.file) for s in partition.segments]

            def order(name: str, targets: list[Target]) -> Erase:
                return Erase(
                    through=purge.through, segments=refs, at=at, name=name, stamp=stamp, targets=targets
                )

            file, built = await builds.run(
                each.index, partition, ERASE, order, old.file.size, [encode_table(each.wanted)]
            )
            output = (Segment(file, built.versions, old.first_epoch),) if built.versions else ()
            done.append(Merged(each.index, (old,), output, None))

        work = []
        for each in found:
            if (at := each.answer.oldest) is not None:
                box, size = (
                    home_box(self._context.members, each.partition),
                    each.partition.segments[at].file.size,
                )
                work.append((box, size, partial(rewrite, each, at)))
        async with self._clock.stamp() as stamp:
            await in_waves(work, RATE, lanes=1)
            await self._layouts.update(collection, partial(with_merged, done), stamp)

    async def _erase_results(self, stored: Stored[Purge], stock: Stock) -> bool:
        """Those whose snapshot is gone: nothing tells any more what they hold. True if there were any."""
        snapshots = {snapshot.key async for snapshot in breathing(stock.snapshots)}
        jobs = [
            job.key
            async for job in breathing(stock.jobs)
            if job.record.collection_uid == stored.record.uid
            and job.record.info.state in ("running", "done")
            and job.record.snapshot_key not in snapshots
        ]
        if jobs:
            if not stored.record.info.results:
                await self._note(stored, results=len(jobs))
            await JobCatalog(self._etcd).erase(jobs, _ERASED)
        return bool(jobs)

    async def _note(self, stored: Stored[Purge], **facts: object) -> None:
        noted = replace(stored.record, info=replace(stored.record.info, **facts))
        await self._etcd.txn([PURGES.unchanged(stored)], [PURGES.put(stored.key, noted)])
