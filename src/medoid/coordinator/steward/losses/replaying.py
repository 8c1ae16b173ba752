"""Making lost segments again from a fallback: its base, and the batches that were sealed since.

Each epoch is sealed again under its own number, into files that nothing lists yet. A write that is lost too
becomes a delete of the rows that it touched. Only the checksums say which snapshots are whole again.
"""

import math
from bisect import bisect_left, bisect_right
from collections.abc import Iterator
from itertools import groupby, pairwise
from typing import NamedTuple

from msgspec.structs import replace

from medoid.catalog.data import Batch, Head
from medoid.catalog.fallbacks import STEPS, Base, Write, epoch_of
from medoid.catalog.layout import Layout, Pruned, Segment, Tablet, decode_layout
from medoid.catalog.tables import Stored
from medoid.coordinator.data.epochs import Epochs
from medoid.coordinator.data.plane import Data
from medoid.coordinator.data.splits import Splits
from medoid.coordinator.data.tablets import first_tablets, homed
from medoid.coordinator.steward.losses.finding import Missing
from medoid.coordinator.steward.losses.relisting import Relisted, counted
from medoid.coordinator.steward.losses.stand_ins import delete_of, touched
from medoid.coordinator.steward.survey import Survey

_Gap = tuple[int, float]
"""The epochs that a lost segment had: from one, and before another."""


class Replayed(NamedTuple):
    layout: Layout
    """It lists no lost file."""
    mended: list[int]
    """Its tablets that had one."""
    whole: set[int]
    """The epochs at which it has exactly the rows of the head, or of a snapshot."""


class Replay:
    def __init__(
        self, data: Data, missing: Missing, harmed: Layout, gaps: dict[int, list[_Gap]], base: Base
    ) -> None:
        self._data = data
        self._missing = missing
        self._head = missing.head.record
        self._harmed = harmed
        self._gaps = gaps
        self._base = base
        self._end = max(stop for own in gaps.values() for _, stop in own)
        self._epochs = Epochs(data.context, data.clock, data.replicas, data.layouts)
        self._start: Layout | None = None
        self._steps: dict[int, list[Write]] = {}
        self._lacks_batches = False

    @staticmethod
    async def find(
        data: Data, survey: Survey, missing: Missing, found: Relisted | None = None, or_empty: bool = False
    ) -> "Replay | None":
        """From the latest base that is in reach. Of a lost layout, `found` is what the disks gave.

        With `or_empty`, also from one that has no row for the gaps: it still says what their writes touched.
        """
        uid, fallback, everything = missing.collection.uid, missing.fallback, [(0, math.inf)]
        if fallback is None:
            return None
        if harmed := missing.layout:
            gaps = {at: own for at, t in enumerate(harmed.tablets) if (own := _gaps(t, missing.segments))}
            if fallback.purges:  # the later segments no longer have its tombstones
                gaps = dict.fromkeys(gaps, everything)
        elif found:
            harmed, gaps = found.layout, dict.fromkeys(found.unproven, everything)
        else:
            tablets = first_tablets(missing.collection.partitions_of(missing.head.record), True)
            harmed = await homed(data.replicas, uid, tablets)
            gaps = dict.fromkeys(range(len(harmed.tablets)), everything)
        steps = await STEPS.scan(data.context.etcd, uid + "/")
        for base in reversed(fallback.bases if gaps else ()):
            if await (replay := Replay(data, missing, harmed, gaps, base))._gather(survey, steps, or_empty):
                return replay
        return None

    async def _gather(self, survey: Survey, steps: list[Stored[list[Write]]], or_empty: bool) -> bool:
        """False if the base is not in reach, or if nothing that is kept belongs in a gap."""
        epochs: set[int] = set()
        if self._base.layout:
            if not (file := survey.as_shown(self._base.layout)).holders:
                return False
            layout = decode_layout(bytes(await self._data.replicas.read(file)))
            shown = {each.file: survey.as_shown(each.file) for each, _ in layout.stored()}
            if not all(each.holders for each in shown.values()):
                return False
            self._start = replace(layout.with_files(shown), tail_from=0)
            epochs = {each.first_epoch for each, _ in layout.stored()}
        for step in steps:
            if self._base.epoch < (epoch := epoch_of(step.key)) < self._end:
                own = self._steps[epoch] = []
                for each in step.record:
                    if each.batch is None:
                        own.append(each)
                    elif (file := survey.as_shown(each.batch.file)).holders:
                        own.append(replace(each, batch=replace(each.batch, file=file)))
                        epochs.add(epoch)
                    else:
                        self._lacks_batches = True
        known, gaps = sorted(epochs), (gap for own in self._gaps.values() for gap in own)
        return or_empty or any(bisect_left(known, start) < bisect_left(known, stop) for start, stop in gaps)

    @property
    def may_revive(self) -> bool:
        """Whether it lacks a write whose IDs are not known."""
        fallback = self._missing.fallback
        is_unknown = fallback is not None and fallback.unknown > self._base.epoch
        return self._lacks_batches or (is_unknown and not self.has_every_write)

    @property
    def has_every_write(self) -> bool:
        return not self._lacks_batches and (self._base.weak_from or math.inf) >= self._end

    async def run(self, stamp: int) -> Replayed:
        again, tablets, mended = await self._sealed_again(stamp), list[Tablet](), list[int]()
        places = again.by_partition()
        for at, tablet in enumerate(self._harmed.tablets):
            if at not in self._gaps:
                tablets.append(tablet)
                continue
            runs = groupby(places[tablet.span.first : tablet.span.stop])
            for part in tablet.cut([len(list(run)) for _, run in runs]):
                mended.append(len(tablets))
                tablets.append(_filled(part, self._gaps[at], again.tablets[places[part.span.first]]))
        found = await counted(self._data, self._missing.collection, self._head, tablets)
        layout = replace(self._harmed, tablets=tuple(found.tablets), tail_from=0).within_room()
        return Replayed(layout, mended, found.whole)

    async def _sealed_again(self, stamp: int) -> Layout:
        data, collection, partitions = self._data, self._missing.collection, self._harmed.partitions
        layout = self._start or await homed(data.replicas, collection.uid, first_tablets(partitions, True))
        if times := (partitions // layout.partitions).bit_length() - 1:
            split = await Splits(data.context, data.replicas).count(layout, self._base.epoch, times)
            layout = replace(layout, tablets=tuple(split))
        for epoch, writes in self._joined_steps():
            before = replace(self._head, epoch=epoch - 1)
            batches = [_listed(each.batch, each.created) for each in writes if each.batch]
            after, deletes = await self._seal(before, layout, batches, stamp), []
            for each in (each for each in writes if each.prints):
                if ids := await touched(data, replace(before, epoch=epoch), after, each.prints):
                    deletes.append(
                        _listed(await delete_of(data, collection, before, ids, stamp), each.created)
                    )
            layout = await self._seal(before, layout, batches + deletes, stamp) if deletes else after
        return layout

    def _joined_steps(self) -> Iterator[tuple[int, list[Write]]]:
        """A long outage has thousands with only lost writes. Those within one segment are taken as one."""
        edges = sorted({edge for own in self._gaps.values() for gap in own for edge in gap})

        def place(epoch: int) -> tuple[int, int]:
            return bisect_right(edges, epoch), epoch * any(each.batch for each in self._steps[epoch])

        for (_, has_batches), (first, *rest) in groupby(sorted(self._steps), place):
            writes = [each for epoch in (first, *rest) for each in self._steps[epoch]]
            if has_batches:
                yield first, writes
            elif writes:
                yield first, [replace(writes[0], prints=b"".join(each.prints for each in writes))]

    async def _seal(self, head: Head, layout: Layout, batches: list[Stored[Batch]], stamp: int) -> Layout:
        if not batches:
            return layout
        collection = replace(self._missing.collection, schema=head.schema)
        in_order = sorted(batches, key=lambda each: each.created)
        return await self._epochs.seal_aside(collection, head, layout, in_order, stamp)


def _listed(batch: Batch, created: int) -> Stored[Batch]:
    return Stored(batch.file.name, batch, created, created)


def _gaps(tablet: Tablet, lost: set[str]) -> list[_Gap]:
    """The oldest reaches back to the start, since a merge may have dropped segments before it."""
    edges = pairwise([0, *(each.first_epoch for each in tablet.segments[1:]), math.inf])
    return [
        (int(a), b) for each, (a, b) in zip(tablet.segments, edges, strict=False) if each.file.name in lost
    ]


def _filled(tablet: Tablet, gaps: list[_Gap], again: Tablet) -> Tablet:
    """With the segments of `again`, which has at least its partitions, in the gaps."""

    def is_in_gap(segment: Segment) -> bool:
        return any(start <= segment.first_epoch < stop for start, stop in gaps)

    share = tablet.span.width / again.span.width
    segments = [each for each in tablet.segments if not is_in_gap(each)]
    for each in filter(is_in_gap, again.segments):
        # The tail's segments are told apart by their first epochs, which a later one may have too.
        plain = replace(each, is_tail=False, outdated=None) if each.is_tail else each
        segments.append(replace(plain, shared=each.shared or share < 1, share=each.share * share))
    return replace(tablet, segments=tuple(sorted(segments, key=lambda s: s.first_epoch)), pruned=Pruned())
