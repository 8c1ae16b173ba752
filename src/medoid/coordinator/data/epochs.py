"""The second step of a write: the waiting batches become a segment of each tablet, or of the tail."""

import asyncio
from collections import Counter
from collections.abc import Callable, Sequence
from functools import cache, partial
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from medoid.catalog.clock import Clock
from medoid.catalog.data import Batch, Collection, File, Head, Weights
from medoid.catalog.layout import Layout, Segment, Tablet, mean_width
from medoid.catalog.tables import Stored
from medoid.coordinator.context import Context
from medoid.coordinator.data import tail
from medoid.coordinator.data.builds import Builds
from medoid.coordinator.data.layouts import Layouts
from medoid.coordinator.data.replicas import Replicas
from medoid.coordinator.data.search import by_tablet
from medoid.coordinator.data.splits import Splits
from medoid.coordinator.data.tablets import first_tablets, homed
from medoid.coordinator.data.tiers import to_fold
from medoid.coordinator.upgrade import is_known_finished
from medoid.errors import Unavailable
from medoid.net.loops import all_of, breathing
from medoid.protocol.fetching import fetch_many, lay_out
from medoid.protocol.files import SEAL_SPAN, Built, BulkBatch, Seal, Target
from medoid.rows.digest import MODULUS
from medoid.rows.ipc import decode_table, encode_table
from medoid.rows.placement import Span
from medoid.rows.ragged import Ragged
from medoid.rows.schema import HASH, Schema
from medoid.storage import writes
from medoid.storage.batch import read_piece
from medoid.storage.container import Bytes

_LEAST_KEY_BYTES = 16  # of a row in a batch


class _Sealed(NamedTuple):
    folded: tuple[Segment, ...]
    file: File
    built: Built


class _Outcome(NamedTuple):
    built: list[Built]
    apply: Callable[[Layout], Layout | None]
    """Lists the new segments. None if upkeep has meanwhile changed what they rest on."""


class Epochs:
    def __init__(self, context: Context, clock: Clock, replicas: Replicas, layouts: Layouts) -> None:
        self._context = context
        self._peers = context.peers
        self._splits = Splits(context, replicas)
        self._clock = clock
        self._replicas = replicas
        self._layouts = layouts
        self._failed: dict[str, tuple[Span | None, int]] = {}
        """For each collection whose last seal failed: in which tablet, and how many have in a row."""

    async def seal(
        self,
        collection: Collection,
        head: Head,
        batches: Sequence[Stored[Batch]],
        imports: set[int],
        is_purge: bool,
    ) -> bool:
        """Publish the epoch after `head`, unless another sealer does first.

        `batches` are the next ones in commit order, `collection` was read after them, and `imports` are the
        numbers of the unfinished imports. A purge's delete stays out of the tail, which keeps fingerprints.
        """
        if any(batch.record.splits > head.splits for batch in batches):  # there is a later head
            return False
        await self._replicas.know(batch.record.file for batch in batches)
        start = await self._layouts.load(collection.uid, head, collection.partitions)
        if head.layout is None:
            tablets = first_tablets(collection.partitions, is_known_finished(self._context))
            start = await homed(self._replicas, collection.uid, tablets)
        async with self._clock.stamp() as stamp:
            sealed = await self._build(collection, head, start, batches, stamp, is_purge)
            built = sealed.apply(start)
            split = built and await self._splits.plan(collection, built, head.epoch + 1)

            def publish(now: Head, layout: Layout) -> tuple[Head, Layout] | None:
                if now.epoch != head.epoch:
                    return None
                if (new := sealed.apply(layout) if now.layout and layout is not start else built) is None:
                    return None
                if split and (new := split.apply(new)) is None:
                    return None
                replaced = Counter(now.replaced)
                for item in sealed.built:
                    replaced.update(item.replaced)
                return Head(
                    epoch=head.epoch + 1,
                    splits=head.splits + (split.times if split else 0),
                    sealed_through=batches[-1].created,
                    schema=collection.schema,
                    rows=sum(tablet.rows for tablet in new.tablets),
                    checksum=(now.checksum + sum(item.checksum for item in sealed.built)) % MODULUS,
                    died=now.died + sum(item.died for item in sealed.built),
                    weights=_weights_after(now, layout, sealed.built),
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
        is_purge: bool,
    ) -> _Outcome:
        failed, failures = self._failed.pop(collection.uid, (None, 0))
        builds = Builds(self._peers, self._clock, self._replicas, collection.uid, failures)
        epoch, ref = head.epoch + 1, cache(self._replicas.ref)
        is_small = not is_purge and tail.may_take(layout, [batch.record for batch in batches])
        inline = await self._read(collection, [each for each in batches if is_small or not each.record.bulk])
        pulled = [] if is_small else [batch for batch in batches if batch.record.bulk]
        bulk = [
            BulkBatch(
                ref(b.record.file),
                b.created,
                b.record.origin,
                head.splits - b.record.splits,
                bool(b.record.kind),
            )
            for b in pulled
        ]
        bulk_size = sum(each.file.size << (0 if each.is_ranged else each.splits_since) for each in bulk)
        bulk_rows = sum(_most_rows(batch.record, collection.schema) for batch in pulled)

        async def build(tablet: Tablet, rows: list[Ragged], known: Bytes | None = None) -> _Sealed:
            """The tail has `known` keys, and folds all the segments that it is given."""
            tables, share = (
                [encode_table(each.folded()) for each in rows],
                tablet.span.width / layout.partitions,
            )
            size = int(share * bulk_size) + sum(map(len, tables))
            fold = to_fold(tablet.segments, size, layout.is_open) if known is None else len(tablet.segments)
            folded = tablet.segments[len(tablet.segments) - fold :]

            def order(name: str, targets: list[Target]) -> Seal:
                return Seal(
                    partition=tablet.span.first,
                    span=tablet.span,
                    epoch=epoch,
                    schema=collection.schema,
                    batches=bulk,
                    size=int(share * bulk_size),
                    rows=int(share * bulk_rows) + sum(map(len, rows)),
                    inline=[len(table) for table in tables],
                    known=None if known is None else len(known),
                    segments=[ref(segment.file) for segment in tablet.segments],
                    fold=fold,
                    folded_size=sum(segment.own_size for segment in folded),
                    name=name,
                    stamp=stamp,
                    targets=targets,
                )

            try:
                body = lay_out([*tables, known or b""])
                return _Sealed(folded, *await builds.run(tablet, SEAL_SPAN, order, size, body))
            except Unavailable:
                self._failed[collection.uid] = tablet.span, failures + 1
                raise

        hashes = [each.full[HASH].to_numpy() for each in inline]
        if is_small and tail.takes(layout, written := np.sort(np.concatenate(hashes))):
            folded = tail.to_fold(layout, sum(batch.record.file.size for batch in batches))
            known = await tail.older_keys(self._peers, self._replicas, layout, written, folded)
            whole = tuple(replace(each, share=1.0) for each in folded)
            _, file, built = await build(
                Tablet(Span(0, *[layout.partitions] * 2), (), segments=whole), inline, known
            )
            return _Outcome([built], lambda now: tail.with_sealed(now, written, folded, file, built, epoch))

        parts: dict[int, list[Ragged]] = {at: [] for at in range(len(layout.tablets))} if bulk else {}
        for rows, own in zip(inline, hashes, strict=True):
            async for at, part in breathing(by_tablet(layout, own).items()):
                parts.setdefault(at, []).append(rows[part])
        # The tablet that failed last time goes first, or every attempt would fill the disks in vain.
        sealed: dict[Span, _Sealed] = {}
        for is_first in True, False:
            turn = [at for at in parts if (layout.tablets[at].span == failed) == is_first]
            done = await all_of(build(layout.tablets[at], parts[at]) for at in turn)
            sealed.update(zip((layout.tablets[at].span for at in turn), done, strict=True))
        return _Outcome([each.built for each in sealed.values()], partial(_with_segments, sealed, epoch))

    async def _read(self, collection: Collection, batches: Sequence[Stored[Batch]]) -> list[Ragged]:
        """Their writes, sorted by hash. Sending those along saves each node many tiny pulls."""
        if not batches:
            return []
        files = [self._replicas.ref(batch.record.file) for batch in batches]
        sections = await fetch_many(self._peers, files, None, sum(file.size for file in files))

        def in_order() -> list[Ragged]:
            pieces = [
                (
                    decode_table(own[0]) if batch.record.bulk else read_piece(own),
                    batch.created,
                    batch.record.origin,
                )
                for own, batch in zip(sections, batches, strict=True)
            ]
            return [
                rows.gather(np.argsort(rows.full[HASH].to_numpy(), kind="stable"))
                for rows in writes.label(pieces, bool(collection.schema.dim))
            ]

        return await asyncio.to_thread(in_order)


def _most_rows(batch: Batch, schema: Schema) -> int:
    vector = 0 if batch.kind == "delete" else schema.dim * np.dtype(schema.vector_type).itemsize
    return batch.file.size // (_LEAST_KEY_BYTES + vector)


def _weights_after(head: Head, layout: Layout, sealed: Sequence[Built]) -> Weights:
    """Rows from before they were noted count at the mean width."""
    before = head.weights or Weights(round(head.rows * mean_width([each for each, _ in layout.stored()])))
    died = sum(item.died_bytes for item in sealed)
    live = before.live + sum(item.born_bytes for item in sealed) - died
    tombstones = before.tombstones + sum(item.tombstone_bytes for item in sealed)
    return Weights(max(live, 0), before.died + died, tombstones)


def _with_segments(sealed: dict[Span, _Sealed], epoch: int, layout: Layout) -> Layout | None:
    tablets = {tablet.span: tablet for tablet in layout.tablets}
    for span, (folded, file, built) in sealed.items():
        if not built.versions:
            continue
        if (old := tablets.get(span)) is None:
            return None
        kept = len(old.segments) - len(folded)
        if [s.file.name for s in old.segments[kept:]] != [s.file.name for s in folded]:
            return None
        first_epoch = folded[0].first_epoch if folded else epoch
        segment = Segment(file, built.versions, first_epoch, tombstones=built.tombstones)
        tablets[span] = replace(
            old.plus(built.change), segments=(*old.segments[:kept], segment), changed=epoch
        )
    return replace(layout, tablets=tuple(tablets.values()), tail_from=0)
