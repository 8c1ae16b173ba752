"""The second step of a write: the waiting batches become one segment for each partition that they touch."""

import asyncio
from collections import Counter
from collections.abc import Sequence
from typing import NamedTuple

import msgspec
import numpy as np
import pyarrow as pa

from medoid.catalog.clock import Clock
from medoid.catalog.data import Batch, Collection, File, Head, Weights
from medoid.catalog.layout import Layout, Segment, mean_width
from medoid.catalog.tables import Stored
from medoid.coordinator.context import Context
from medoid.coordinator.data.builds import Builds
from medoid.coordinator.data.layouts import Layouts
from medoid.coordinator.data.replicas import Replicas
from medoid.coordinator.data.splits import Splits
from medoid.coordinator.data.tablets import first_tablets, homed
from medoid.coordinator.data.tiers import to_fold
from medoid.coordinator.upgrade import is_known_finished
from medoid.errors import Unavailable
from medoid.net.loops import all_of
from medoid.protocol.fetching import fetch_many, lay_out
from medoid.protocol.files import SEAL, SEAL_SPAN, Built, BulkBatch, Seal, Target
from medoid.rows.digest import MODULUS, Tally
from medoid.rows.ipc import encode_table
from medoid.rows.placement import Span, partition_offsets
from medoid.rows.schema import HASH
from medoid.storage import writes
from medoid.storage.batch import read_piece


class _Sealed(NamedTuple):
    partition: int
    folded: tuple[Segment, ...]
    file: File
    built: Built


class Epochs:
    def __init__(self, context: Context, clock: Clock, replicas: Replicas, layouts: Layouts) -> None:
        self._context = context
        self._peers = context.peers
        self._splits = Splits(context, replicas)
        self._clock = clock
        self._replicas = replicas
        self._layouts = layouts
        self._failed: dict[str, tuple[int, int]] = {}
        """For each collection whose last seal failed: in which partition, and how many have in a row."""

    async def seal(
        self, collection: Collection, head: Head, batches: Sequence[Stored[Batch]], imports: set[int]
    ) -> bool:
        """Publish the epoch after `head`, unless another sealer does first.

        `batches` are the next ones in commit order, `collection` was read after them, and `imports` are the
        numbers of the unfinished imports.
        """
        if any(batch.record.splits > head.splits for batch in batches):  # there is a later head
            return False
        await self._replicas.know(batch.record.file for batch in batches)
        start = await self._layouts.load(collection.uid, head, collection.partitions)
        if head.layout is None:
            tablets = first_tablets(collection.partitions, is_known_finished(self._context))
            start = await homed(self._replicas, collection.uid, tablets)
        async with self._clock.stamp() as stamp:
            sealed = await self._build(collection, head, start, batches, stamp)
            built = _with_segments(start, sealed, head.epoch + 1)
            split = built and await self._splits.plan(collection, built, head.epoch + 1)

            def publish(now: Head, layout: Layout) -> tuple[Head, Layout] | None:
                if now.epoch != head.epoch:
                    return None
                if (new := _with_segments(layout if now.layout else start, sealed, head.epoch + 1)) is None:
                    return None
                if split and (new := split.apply(new)) is None:
                    return None
                replaced = Counter(now.replaced)
                for item in sealed:
                    replaced.update(item.built.replaced)
                return Head(
                    epoch=head.epoch + 1,
                    splits=head.splits + (split.times if split else 0),
                    sealed_through=batches[-1].created,
                    schema=collection.schema,
                    rows=sum(tablet.rows for tablet in new.tablets),
                    checksum=(now.checksum + sum(item.built.checksum for item in sealed)) % MODULUS,
                    died=now.died + sum(item.built.died for item in sealed),
                    weights=_weights_after(now, layout, sealed),
                    replaced={number: count for number, count in replaced.items() if number in imports},
                ), new

            return await self._layouts.update(collection, publish, stamp)

    async def _build(
        self,
        collection: Collection,
        head: Head,
        layout: Layout,
        batches: Sequence[Stored[Batch]],
        stamp: int,
    ) -> list[_Sealed]:
        ref, count = self._replicas.ref, layout.partitions
        bulk = [
            BulkBatch(
                ref(b.record.file),
                b.created,
                b.record.origin,
                head.splits - b.record.splits,
                bool(b.record.kind),
            )
            for b in batches
            if b.record.bulk
        ]
        pulled = sum(batch.file.size << batch.splits_since for batch in bulk) // count
        rpc = SEAL_SPAN if head.splits else SEAL
        inline = await self._cut_small(count, [batch for batch in batches if not batch.record.bulk])
        failed, failures = self._failed.pop(collection.uid, (-1, 0))
        builds = Builds(self._peers, self._clock, self._replicas, collection.uid, failures)

        async def build(index: int) -> _Sealed:
            partition, tables = layout.tablets[index], inline.get(index, [])
            size = pulled + sum(map(len, tables))
            fold = to_fold(partition.segments, size)

            def order(name: str, targets: list[Target]) -> Seal:
                return Seal(
                    partition=index,
                    span=Span.of(index, count),
                    epoch=head.epoch + 1,
                    schema=collection.schema,
                    batches=bulk,
                    size=pulled,
                    inline=[len(table) for table in tables],
                    segments=[ref(segment.file) for segment in partition.segments],
                    fold=fold,
                    name=name,
                    stamp=stamp,
                    targets=targets,
                )

            try:
                file, built = await builds.run(partition, rpc, order, size, lay_out(tables))
            except Unavailable:
                self._failed[collection.uid] = index, failures + 1
                raise
            return _Sealed(index, partition.segments[len(partition.segments) - fold :], file, built)

        # The partition that failed last time goes first, or every attempt would fill the disks in vain.
        touched = range(count) if bulk else inline
        first = [await build(failed)] if failed in touched else []
        return first + await all_of(build(index) for index in touched if index != failed)

    async def _cut_small(
        self, partitions: int, batches: Sequence[Stored[Batch]]
    ) -> dict[int, list[pa.Buffer]]:
        """The small batches' writes by partition. Sending those along saves each node many tiny pulls."""
        if not batches:
            return {}
        files = [self._replicas.ref(batch.record.file) for batch in batches]
        sections = await fetch_many(self._peers, files, None, sum(file.size for file in files))

        def cut() -> dict[int, list[pa.Buffer]]:
            pieces = zip(map(read_piece, sections), batches, strict=True)
            parts: dict[int, list[pa.Buffer]] = {}
            for rows in writes.label([(rows, batch.created, batch.record.origin) for rows, batch in pieces]):
                rows = rows.gather(np.argsort(rows.full[HASH].to_numpy(), kind="stable"))
                offsets = partition_offsets(rows.full[HASH].to_numpy(), partitions)
                for index in np.flatnonzero(np.diff(offsets)).tolist():
                    own = rows[offsets[index] : offsets[index + 1]]
                    parts.setdefault(index, []).append(encode_table(own.folded()))
            return parts

        return await asyncio.to_thread(cut)


def _weights_after(head: Head, layout: Layout, sealed: Sequence[_Sealed]) -> Weights:
    """Rows from before they were noted count at the mean width."""
    before = head.weights or Weights(round(head.rows * mean_width([each for each, _ in layout.stored()])))
    died = sum(item.built.died_bytes for item in sealed)
    live = before.live + sum(item.built.born_bytes for item in sealed) - died
    tombstones = before.tombstones + sum(item.built.tombstone_bytes for item in sealed)
    return Weights(max(live, 0), before.died + died, tombstones)


def _with_segments(layout: Layout, sealed: Sequence[_Sealed], epoch: int) -> Layout | None:
    """None if compaction has meanwhile replaced a segment that the seal folded."""
    partitions = list(layout.tablets)
    for index, folded, file, built in sealed:
        if not built.versions:
            continue
        old = partitions[index]
        kept = len(old.segments) - len(folded)
        if [s.file.name for s in old.segments[kept:]] != [s.file.name for s in folded]:
            return None
        first_epoch = folded[0].first_epoch if folded else epoch
        segment = Segment(file, built.versions, first_epoch, tombstones=built.tombstones)
        partitions[index] = msgspec.structs.replace(
            old.plus(Tally((built.gained,), (built.checksum,))),
            segments=(*old.segments[:kept], segment),
            changed=epoch,
        )
    return msgspec.structs.replace(layout, tablets=tuple(partitions))
