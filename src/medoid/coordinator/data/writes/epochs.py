"""The second step of a write: the waiting batches become a segment of each tablet, or of the tail."""

import asyncio
import logging
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Sequence
from functools import cache, partial
from typing import NamedTuple

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace

from medoid.catalog.clock import Clock
from medoid.catalog.data import HEADS, Batch, Collection, File, Head, Weights
from medoid.catalog.layout import Layout, Segment, Tablet, mean_width
from medoid.catalog.tables import Stored
from medoid.coordinator.context import Context
from medoid.coordinator.data.layouts import Layouts
from medoid.coordinator.data.replicas.files import Replicas
from medoid.coordinator.data.search import by_tablet
from medoid.coordinator.data.tablets import first_tablets, homed
from medoid.coordinator.data.tiers import to_fold
from medoid.coordinator.data.writes import tail
from medoid.coordinator.data.writes.builds import Builds
from medoid.coordinator.data.writes.relays import Pulls, Relays, bands_of
from medoid.coordinator.data.writes.splits import Splits
from medoid.errors import Unavailable
from medoid.net.loops import all_of, breathing
from medoid.net.peers import patiently
from medoid.protocol.fetching import fetch_many, lay_out
from medoid.protocol.files import SEAL, Built, BulkBatch, Lot, Seal, Target
from medoid.rows.digest import MODULUS
from medoid.rows.ipc import decode_table, encode_table
from medoid.rows.placement import Span
from medoid.rows.ragged import Ragged
from medoid.rows.schema import HASH, Schema
from medoid.storage import writes
from medoid.storage.batch import read_piece
from medoid.storage.container import Bytes
from medoid.storage.part_origins import as_part
from medoid.storage.recounting import united

log = logging.getLogger(__name__)

_LEAST_KEY_BYTES = 16  # of a row in a batch
_MOST_GROWN_FROM = 32
_RESTS = 1, 3  # seconds, before one of many tablets is tried again
_WORTH_LOGGING = 1 << 30


class _Sealed(NamedTuple):
    folded: tuple[Segment, ...]
    file: File
    built: Built


class _Outcome(NamedTuple):
    built: list[Built]
    apply: Callable[[Layout], Layout | None]
    """Lists the new segments. None if upkeep has meanwhile changed what they rest on."""


class Progress:
    """Of an epoch that is being sealed, for the next to build on, a tablet at a time."""

    def __init__(self, epoch: int) -> None:
        self.epoch = epoch
        self.sealed: dict[Span, _Sealed] = {}
        self._news = defaultdict[Span, asyncio.Event](asyncio.Event)
        self._has_ended, self._is_published = asyncio.Event(), False

    def note(self, span: Span, sealed: _Sealed) -> None:
        self.sealed[span] = sealed
        self._news[span].set()

    def end(self, is_published: bool) -> None:
        self._is_published = is_published
        for news in self._has_ended, *self._news.values():
            news.set()

    async def is_published(self) -> bool:
        await self._has_ended.wait()
        return self._is_published

    async def leaves(self, tablet: Tablet) -> Tablet:
        """The tablet as it will be once this epoch is published."""
        if not self._has_ended.is_set():
            await self._news[tablet.span].wait()
        if not (own := self.sealed.get(tablet.span)) and self._is_published:  # it had no rows for this one
            return tablet
        if not (new := own and _with_segments({tablet.span: own}, self.epoch, Layout((tablet,)))):
            raise Overtaken
        return new.tablets[0]


class Overtaken(Exception):
    """The epoch on which this one builds will not be published."""


class Epochs:
    def __init__(self, context: Context, clock: Clock, replicas: Replicas, layouts: Layouts) -> None:
        self._context = context
        self._peers = context.peers
        self._splits = Splits(context, replicas)
        self._relays = Relays(context)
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
        own: Progress,
        after: Progress | None,
    ) -> bool:
        """Publish the epoch after `head`, unless another sealer does first.

        `batches` are the next ones in commit order, `collection` was read after them, and `imports` are the
        numbers of the unfinished imports. A purge's delete stays out of the tail, which keeps fingerprints.
        If the epoch of `head` is still under way, `after` has its progress.
        """
        if any(batch.record.splits > head.splits for batch in batches):  # there is a later head
            return False
        await self._replicas.know(batch.record.file for batch in batches)
        start = await (self._layouts.load(collection.uid, head) if head.layout else self._first(collection))
        async with self._clock.stamp() as stamp:
            began, size = time.monotonic(), sum(batch.record.file.size for batch in batches)
            in_tail, oldest = not (is_purge or collection.stage_of), min(imports, default=0)
            sealed = await self._build(
                collection, head, start, batches, stamp, oldest, in_tail, own, not after, after
            )
            if size > _WORTH_LOGGING:
                figures = len(batches), size / 1e9, time.monotonic() - began
                log.info("%s: %d batches, %.1f GB, were sealed in %.1f s", collection.name, *figures)
            if after:
                is_next, latest = await after.is_published(), (await self._layouts.head(collection)).record
                if not is_next or (latest.epoch, latest.splits) != (head.epoch, head.splits):
                    raise Overtaken
                start = await self._layouts.load(collection.uid, latest)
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
                differing = (now.differing or 0) + sum(item.differing for item in sealed.built)
                return Head(
                    epoch=head.epoch + 1,
                    splits=head.splits + (split.times if split else 0),
                    sealed_through=batches[-1].created,
                    schema=collection.schema,
                    rows=sum(tablet.rows for tablet in new.tablets),
                    checksum=(now.checksum + sum(item.checksum for item in sealed.built)) % MODULUS,
                    died=now.died + sum(item.died for item in sealed.built),
                    weights=weights_after(now, layout, sealed.built),
                    replaced={number: count for number, count in replaced.items() if number in imports},
                    differing=differing if differing and collection.stage_of else UNSET,
                    grown_from=grown_from(now, new, sealed.built),
                    shifts=now.shifts,
                    tables=now.tables,
                    withdrawn=now.withdrawn,
                ), new

            return await self._layouts.update(collection, publish, stamp, batches)

    async def _first(self, collection: Collection) -> Layout:
        """A stage has its collection's tablets and homes, so that its segments can stay where they are."""
        uid = collection.stage_of.uid if collection.stage_of else collection.uid
        if collection.stage_of and (head := await HEADS.get(self._context.etcd, uid)) and head.record.layout:
            layout = await self._layouts.load(uid, head.record)
            if layout.partitions == collection.partitions:
                return layout.emptied()
        return await homed(self._replicas, uid, first_tablets(collection.partitions))

    async def seal_aside(
        self, collection: Collection, head: Head, layout: Layout, batches: Sequence[Stored[Batch]], stamp: int
    ) -> Layout:
        """The layout with the epoch after `head` in segments of its own. Nothing is published."""
        own = Progress(head.epoch + 1)
        sealed = await self._build(collection, head, layout, batches, stamp, 1, False, own, folds=False)
        new = sealed.apply(layout)
        assert new
        return new

    async def _build(
        self,
        collection: Collection,
        head: Head,
        layout: Layout,
        batches: Sequence[Stored[Batch]],
        stamp: int,
        oldest_import: int,
        in_tail: bool,
        own: Progress,
        folds: bool,
        after: Progress | None = None,
    ) -> _Outcome:
        failed, failures = self._failed.pop(collection.uid, (None, 0))
        builds = Builds(self._peers, self._clock, self._replicas, collection.uid, failures)
        epoch, ref = head.epoch + 1, cache(self._replicas.ref)
        is_small = in_tail and tail.may_take(layout, [batch.record for batch in batches])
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

        ordered = set[Span]()
        bands = bands_of(layout) if any(each.is_ranged for each in bulk) else []
        is_patient = len(bands) > 1 and any(as_part(each.origin) for each in bulk)

        async def build(
            tablet: Tablet, rows: list[Ragged], known: Bytes | None = None, pulls: Pulls | None = None
        ) -> _Sealed:
            """The tail has `known` keys, and folds all the segments that it is given."""
            tables, share = (
                [encode_table(each.folded()) for each in rows],
                tablet.span.width / layout.partitions,
            )
            size = int(share * bulk_size) + sum(map(len, tables))
            fold = to_fold(tablet.segments, size, layout.is_open) if known is None else len(tablet.segments)
            fold *= folds
            folded = tablet.segments[len(tablet.segments) - fold :]

            def order(name: str, targets: list[Target]) -> Seal:
                direct, lots = pulls or (bulk, [])
                lots = lots if tablet.span in ordered else [Lot(lot.url, lot.name) for lot in lots]
                ordered.add(tablet.span)
                return Seal(
                    partition=tablet.span.first,
                    span=tablet.span,
                    epoch=epoch,
                    schema=collection.schema,
                    batches=direct,
                    lots=lots,
                    is_patient=is_patient,
                    size=int(share * bulk_size),
                    rows=int(share * bulk_rows) + sum(map(len, rows)),
                    inline=[len(table) for table in tables],
                    known=None if known is None else len(known),
                    most_outdated=layout.most_outdated_in(tablet.span),
                    oldest_import=oldest_import,
                    segments=[ref(segment.file) for segment in tablet.segments],
                    fold=fold,
                    folded_size=sum(segment.own_size for segment in folded),
                    name=name,
                    stamp=stamp,
                    targets=targets,
                )

            try:
                body = lay_out([*tables, known or b""])
                return _Sealed(folded, *await builds.run(tablet, SEAL, order, size, body))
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
        for rows, theirs in zip(inline, hashes, strict=True):
            async for at, part in breathing(by_tablet(layout, theirs).items()):
                parts.setdefault(at, []).append(rows[part])

        async def seal_tablet(at: int, pulls: Pulls | None = None) -> None:
            tablet = await after.leaves(layout.tablets[at]) if after else layout.tablets[at]
            own.note(tablet.span, await build(tablet, parts[at], pulls=pulls))

        async def seal_patiently(at: int, pulls: Pulls) -> None:
            """Its failure would waste the work of hundreds."""
            for rest in _RESTS:
                try:
                    return await seal_tablet(at, pulls)
                except Unavailable as error:
                    log.warning("%s: %s", collection.name, error)
                    await asyncio.sleep(rest)
            await seal_tablet(at, pulls)

        async def seal_band(band: list[int]) -> None:
            async with self._relays.gathered(layout, band, bulk, is_patient) as pulls:
                await all_of(seal_patiently(at, pulls) for at in band if at not in first)

        # The tablet that failed last time goes first, or every attempt would fill the disks in vain.
        await all_of(map(seal_tablet, first := [at for at in parts if layout.tablets[at].span == failed]))
        if len(bands) > 1:
            with patiently(is_patient):
                await all_of(map(seal_band, bands))
        else:
            await all_of(seal_tablet(at) for at in parts if at not in first)
        self._failed.pop(collection.uid, None)
        return _Outcome(
            [each.built for each in own.sealed.values()], partial(_with_segments, own.sealed, epoch)
        )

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


def grown_from(head: Head, layout: Layout, sealed: Sequence[Built]) -> dict[int, int]:
    """For the next head. A lost segment leaves the epoch before its first one whole, so only those count."""
    if any(each.died for each in sealed):
        return {}
    starts = {segment.first_epoch for tablet in layout.tablets for segment in tablet.segments}
    known = sorted((head.grown_from | {head.epoch: head.checksum}).items())
    return dict([each for each in known if each[0] and each[0] + 1 in starts][-_MOST_GROWN_FROM:])


def weights_after(head: Head, layout: Layout, sealed: Sequence[Built]) -> Weights:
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
        outdated = united([*(each.outdated for each in folded), built.all_outdated], span) if kept else b""
        segment = Segment(file, built.versions, first_epoch, tombstones=built.tombstones, outdated=outdated)
        tablets[span] = replace(
            old.plus(built.change), segments=(*old.segments[:kept], segment), changed=epoch
        )
    return replace(layout, tablets=tuple(tablets.values()), tail_from=0).within_room()
