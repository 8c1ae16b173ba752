"""Making lost segments again from a fallback: the segments that it has kept, and the batches sealed since.

Each epoch is sealed again under its own number, into files that nothing lists yet. A write that is lost too
becomes a delete of the rows that it touched. Only the checksums say which snapshots are whole again.
"""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterator, Sequence
from itertools import groupby
from typing import NamedTuple

from msgspec.structs import replace

from medoid.catalog.data import Batch, Head
from medoid.catalog.fallbacks import STEPS, Base, Fallback, Former, Write, epoch_of, formers_of
from medoid.catalog.layout import Layout, Tablet, decode_layout
from medoid.catalog.tables import Stored
from medoid.coordinator.data.plane import Data
from medoid.coordinator.data.tablets import first_tablets, homed
from medoid.coordinator.data.writes.epochs import Epochs
from medoid.coordinator.losses.finding import Missing
from medoid.coordinator.losses.gaps import Filled, Gap, filled, gaps_of, is_within, overlap
from medoid.coordinator.losses.relisting import Relisted, counted
from medoid.coordinator.losses.stand_ins import delete_of, prints_of, touched
from medoid.coordinator.upkeep.survey import Survey


class Replayed(NamedTuple):
    layout: Layout
    """It lists no lost file."""
    mended: dict[int, Filled]
    """Its tablets that had one."""
    whole: set[int]
    """The epochs at which it has exactly the rows of the head, or of a snapshot."""


class Replay:
    def __init__(self, data: Data, missing: Missing, fallback: Fallback, harmed: Layout, base: Base) -> None:
        self._data = data
        self._collection = missing.collection
        self._head = missing.head.record
        self._fallback = fallback
        self._harmed = harmed
        self._base = base
        self._epochs = Epochs(data.context, data.clock, data.replicas, data.layouts)
        self._tablets: list[Filled] = []
        self._gaps: set[Gap] = set()
        self._steps: dict[int, list[Write]] = {}
        self._lacks_batches = False
        self._erased: dict[int, list[Write]] = {}
        """The steps whose tombstones a purge may have taken out of the segments that stay."""

    @staticmethod
    async def find(
        data: Data, survey: Survey, missing: Missing, found: Relisted | None = None, or_empty: bool = False
    ) -> "Replay | None":
        """From the base that lacks the least. Of a lost layout, `found` is what the disks gave.

        With `or_empty`, also from one that has no row for the gaps: it still says what their writes touched.
        """
        uid, fallback, epoch = missing.collection.uid, missing.fallback, missing.head.record.epoch
        if fallback is None:
            return None
        if harmed := missing.layout:
            gaps = {}
        elif found:
            harmed, gaps = found.layout, {at: [range(epoch + 1)] for at in found.unproven}
        else:
            tablets = first_tablets(missing.collection.partitions_of(missing.head.record))
            harmed = await homed(data.replicas, uid, tablets)
            gaps = {at: [range(epoch + 1)] for at in range(len(harmed.tablets))}
        steps, useful = await STEPS.scan(data.context.etcd, uid + "/"), []
        for base in reversed(fallback.bases):
            replay = Replay(data, missing, fallback, harmed, base)
            if missing.layout:
                erased = replay._unexplained(survey, steps)
                each_ones = (gaps_of(each, missing.segments, epoch, erased) for each in harmed.tablets)
                gaps = {at: own for at, own in enumerate(each_ones) if own}
            if not gaps:
                break
            await replay._gather(survey, gaps, steps)
            unsaved = {each.file.name for tablet in replay._tablets for each in tablet.unsaved}
            if unsaved - missing.segments:  # it has nothing to put in a sound segment's place
                continue
            if replay._saved or (or_empty and not replay._lacks_segments):
                useful.append(replay)
        return min(useful, key=lambda it: (it._lacks_segments, it._lacks_batches, -it._saved), default=None)

    def _unexplained(self, survey: Survey, steps: list[Stored[list[Write]]]) -> int:
        """The last epoch of which a purge may have taken tombstones, unless the steps say which."""
        erased, since = self._fallback.erased, self._base.epoch
        found = {epoch: each.record for each in steps if since < (epoch := epoch_of(each.key)) <= erased}
        files = (each.batch.file for writes in found.values() for each in writes if each.batch)
        if self._fallback.unknown > since or not all(survey.as_shown(each).holders for each in files):
            return erased
        self._erased = found
        return min(erased, since)

    async def outdated(self) -> dict[int, bytes]:
        """For each of some epochs, the fingerprints of older rows that `run` may have brought back."""
        return {
            epoch: b"".join([await prints_of(self._data, each) for each in writes])
            for epoch, writes in self._erased.items()
        }

    async def _gather(
        self, survey: Survey, gaps: dict[int, list[Gap]], steps: list[Stored[list[Write]]]
    ) -> None:
        def as_shown(each: Former) -> Former:
            return replace(each, segment=replace(each.segment, file=survey.as_shown(each.segment.file)))

        base = self._base
        kept = [each for each in map(as_shown, reversed(base.later)) if each.segment.file.holders]
        if (file := base.layout and survey.as_shown(base.layout)) and file.holders:
            layout = decode_layout(bytes(await self._data.replicas.read(file)))
            kept += (as_shown(each) for tablet in layout.tablets for each in formers_of(tablet, base.epoch))
        self._tablets = filled(self._harmed, gaps, kept, base.epoch + 1, bool(file and not file.holders))
        self._gaps = {gap for each in self._tablets for gap in each.gaps}
        for step in steps:
            if is_within(self._gaps, epoch := epoch_of(step.key)):
                own = self._steps[epoch] = []
                for write in step.record:
                    if write.batch is None:
                        own.append(write)
                    elif (shown := survey.as_shown(write.batch.file)).holders:
                        own.append(replace(write, batch=replace(write.batch, file=shown)))
                    else:
                        self._lacks_batches = True

    @property
    def _saved(self) -> int:
        """The bytes that it has for the gaps."""
        batches = (each.batch for writes in self._steps.values() for each in writes if each.batch)
        return sum(each.saved for each in self._tablets) + sum(each.file.size for each in batches)

    @property
    def _lacks_segments(self) -> bool:
        return any(each.has_holes for each in self._tablets)

    def _lacks_writes(self, through: int) -> bool:
        """Whether a write that had too few copies may be in a gap, up to that epoch."""
        first = self._base.weak_from
        return first is not None and any(overlap(gap, range(first, through + 1)) for gap in self._gaps)

    @property
    def may_revive(self) -> bool:
        """Whether it lacks a write whose IDs are not known."""
        return self._lacks_batches or self._lacks_writes(self._fallback.unknown)

    @property
    def has_every_write(self) -> bool:
        return not (
            self._lacks_segments or self._lacks_batches or self._lacks_writes(self._fallback.weak_through)
        )

    async def run(self, stamp: int) -> Replayed:
        tablets = [each.tablet for each in self._tablets]
        for epoch, writes in self._joined_steps():
            lacking = {at for at, each in enumerate(self._tablets) if is_within(each.gaps, epoch)}
            # On the very segments that it will follow, or it would leave no tombstones for their rows.
            older = [_before(each, epoch * (at in lacking)) for at, each in enumerate(tablets)]
            sealed = await self._sealed_again(epoch, writes, Layout(tuple(older)), stamp)
            for at in lacking:
                own, count = tablets[at].segments, len(older[at].segments)
                new = sealed.tablets[at].segments[count:]
                tablets[at] = replace(tablets[at], segments=(*own[:count], *new, *own[count:]))
        found = await counted(self._data, self._collection, self._head, tablets)
        layout = replace(self._harmed, tablets=tuple(found.tablets), tail_from=0).within_room()
        mended = {at: each for at, each in enumerate(self._tablets) if each.is_harmed}
        return Replayed(layout, mended, found.whole)

    async def _sealed_again(self, epoch: int, writes: Sequence[Write], layout: Layout, stamp: int) -> Layout:
        data, before = self._data, replace(self._head, epoch=epoch - 1)
        batches = [_listed(each.batch, each.created) for each in writes if each.batch]
        after, deletes = await self._seal(before, layout, batches, stamp), []
        for each in (each for each in writes if each.prints):
            ids, _ = await touched(data, replace(before, epoch=epoch), after, each.prints)
            if ids:
                delete = await delete_of(data, self._collection, before, ids, each.origin, stamp)
                deletes.append(_listed(delete, each.created))
        return await self._seal(before, layout, batches + deletes, stamp) if deletes else after

    def _joined_steps(self) -> Iterator[tuple[int, list[Write]]]:
        """A long outage has thousands with only lost writes. Those within one segment are taken as one."""
        edges = sorted({edge for gap in self._gaps for edge in (gap.start, gap.stop)})

        def place(epoch: int) -> tuple[int, int]:
            return bisect_right(edges, epoch), epoch * any(each.batch for each in self._steps[epoch])

        for (_, has_batches), (first, *rest) in groupby(sorted(self._steps), place):
            writes = [each for epoch in (first, *rest) for each in self._steps[epoch]]
            yield first, writes if has_batches else _joined(writes)

    async def _seal(self, head: Head, layout: Layout, batches: list[Stored[Batch]], stamp: int) -> Layout:
        if not batches:
            return layout
        collection = replace(self._collection, schema=head.schema)
        in_order = sorted(batches, key=lambda each: each.created)
        return await self._epochs.seal_aside(collection, head, layout, in_order, stamp)


def _listed(batch: Batch, created: int) -> Stored[Batch]:
    return Stored(batch.file.name, batch, created, created)


def _before(tablet: Tablet, epoch: int) -> Tablet:
    return replace(tablet, segments=tuple(each for each in tablet.segments if each.first_epoch < epoch))


def _joined(lost: Sequence[Write]) -> list[Write]:
    by_origin = defaultdict[int, list[Write]](list)
    for each in lost:
        by_origin[each.origin].append(each)
    return [replace(own[0], prints=b"".join(each.prints for each in own)) for own in by_origin.values()]
