"""Freeing a tablet's room one segment at a time, where the disks cannot hold all that is left of it."""

import logging
import math
import time
from collections.abc import Sequence
from typing import NamedTuple

from medoid.catalog.data import File
from medoid.catalog.layout import Layout, Segment, Tablet
from medoid.coordinator.context import Context
from medoid.coordinator.data.recounts import Recounter
from medoid.coordinator.data.replicas.files import Replicas
from medoid.coordinator.data.writes.builds import Builds
from medoid.coordinator.upkeep.disk_room import DiskRoom
from medoid.coordinator.upkeep.survey import Survey
from medoid.errors import Error
from medoid.net.loops import all_of
from medoid.protocol.fetching import fetch
from medoid.protocol.files import THIN, Target, Thin
from medoid.rows.ipc import decode_table
from medoid.rows.placement import Span
from medoid.rows.schema import HASH
from medoid.storage.recounting import among
from medoid.storage.segment import KEYS_SECTION

log = logging.getLogger(__name__)

_WORTHWHILE = 1 / 16  # of a segment. A pruning is due at an eighth, of which half may be tombstones
_COUNTED_AT_ONCE = 64  # tablets
_REST = 10.0  # seconds between two counts of a tablet that keeps changing


class Step(NamedTuple):
    tablet: Tablet
    at: int
    hidden: float
    """The share of that segment's bytes that nobody can see."""

    @property
    def segment(self) -> Segment:
        return self.tablet.segments[self.at]


class _Count(NamedTuple):
    at: float = -math.inf
    basis: object = None
    hidden: Sequence[float] = ()


class Thinning:
    """Of one collection."""

    def __init__(self, context: Context, replicas: Replicas, survey: Survey) -> None:
        self._peers = context.peers
        self._replicas = replicas
        self._survey = survey
        self._counts: dict[Span, _Count] = {}
        self._replaced: list[tuple[File, File]] = []
        """Each with its successor, until a holder of that has got the room back."""

    async def plan(
        self, layout: Layout, cramped: Sequence[Tablet], epochs: list[int], disks: DiskRoom
    ) -> list[Step]:
        """The steps that fit now. Those that need the least come first, and make room for the others."""
        self._replaced = [
            (old, new)
            for old, new in self._replaced
            if all(self._survey.has(name, old) for name in set(old.holders) & set(new.holders) or old.holders)
        ]
        listed, planned = _listed_shares(layout), list[Step]()

        def is_due(step: Step) -> bool:
            is_begun = listed[step.segment.file.name] < 1 - step.segment.share / 2
            return not step.segment.is_tail and (step.hidden >= _WORTHWHILE or is_begun)

        def need(step: Step) -> int:
            """A shared file goes only when the last of its tablets has its own."""
            file = step.segment.file
            return int(file.size * min(listed[file.name], 1) * (1 - step.hidden))

        for step in sorted(filter(is_due, await self._steps(cramped, epochs)), key=need):
            if disks.take_for_thinning(
                step.tablet, step.segment, need(step), not (planned or self._replaced)
            ):
                planned.append(step)
        return planned

    async def _steps(self, tablets: Sequence[Tablet], epochs: list[int]) -> list[Step]:
        now, recounter = time.monotonic(), Recounter(self._peers, self._replicas)
        counts = self._counts = {each.span: self._counts.get(each.span, _Count()) for each in tablets}

        def is_counted(tablet: Tablet) -> bool:
            return counts[tablet.span].basis == (tablet.segments, epochs)

        async def count(tablet: Tablet) -> None:
            try:
                hidden = await recounter.hidden(tablet, epochs)
                counts[tablet.span] = _Count(now, (tablet.segments, epochs), hidden)
            except Error as error:
                log.warning("%s", error)
                counts[tablet.span] = _Count(now)

        due = (each for each in tablets if counts[each.span].at <= now - _REST and not is_counted(each))
        await all_of(map(count, sorted(due, key=lambda each: counts[each.span].at)[:_COUNTED_AT_ONCE]))
        return [
            Step(tablet, at, share)
            for tablet in filter(is_counted, tablets)
            for at, share in enumerate(counts[tablet.span].hidden)
        ]

    async def run(
        self, step: Step, builds: Builds, epochs: list[int], imports: list[int], stamp: int
    ) -> tuple[Segment, ...]:
        """What takes the segment's place."""
        tablet, old, ref = step.tablet, step.segment, self._replicas.ref

        def order(name: str, targets: list[Target]) -> Thin:
            return Thin(
                segments=[ref(old.file)],
                later=[ref(each.file) for each in tablet.segments[step.at + 1 :]],
                span=tablet.span,
                size=old.own_size,
                epochs=epochs,
                imports=imports,
                name=name,
                stamp=stamp,
                targets=targets,
            )

        file, built = await builds.run(tablet, THIN, order, old.own_size, holders=old.file.holders)
        if not old.shared:
            self._replaced.append((old.file, file))
        if not built.versions:
            return ()
        if outdated := old.outdated:  # a purge finds a fingerprint only beside a version of its row
            (keys,) = await fetch(self._peers, ref(file), (KEYS_SECTION,))
            outdated = among(outdated, decode_table(keys)[HASH].to_numpy())
        return (
            Segment(file, built.versions, old.first_epoch, tombstones=built.tombstones, outdated=outdated),
        )


def _listed_shares(layout: Layout) -> dict[str, float]:
    shares: dict[str, float] = {}
    for segment in (each for tablet in layout.tablets for each in tablet.segments):
        shares[segment.file.name] = shares.get(segment.file.name, 0) + segment.share
    return shares
