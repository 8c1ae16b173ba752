"""A collection's next epoch without its lost segments, and without the rows that those may have outdated."""

import asyncio
import math
from collections import defaultdict
from typing import NamedTuple

from msgspec.structs import replace

from medoid.catalog.data import Collection, Head, Weights
from medoid.catalog.layout import Layout, Pruned, Segment, Tablet
from medoid.coordinator.data.builds import Builds
from medoid.coordinator.data.plane import Data
from medoid.coordinator.data.recounts import Recounter, tally_at
from medoid.net.loops import all_of
from medoid.protocol.fetching import lay_out
from medoid.protocol.files import SEAL_SPAN, Built, Seal, Target
from medoid.rows.digest import MODULUS, Tally
from medoid.rows.ipc import encode_table
from medoid.storage import writes

_DROPPED_AT_ONCE = 8  # tablets, whose IDs pass through this process


class Remainder(NamedTuple):
    head: Head
    layout: Layout
    tablets: list[int]
    """Those that have lost rows."""
    whole_before: float
    doubtful: int = 0

    @property
    def partitions(self) -> list[int]:
        return [index for at in self.tablets for index in range(*self.layout.tablets[at].span[:2])]

    def is_whole(self, epoch: int) -> bool:
        return epoch < self.whole_before

    def applied(self, surveyed: Layout, later: Layout) -> Layout | None:
        """Its layout, with the upkeep that a later one of the same epoch has had. None if they clash."""
        if [each.span for each in surveyed.tablets] != [each.span for each in later.tablets]:
            return None
        tablets = list(later.tablets)
        for at in self.tablets:
            own, now = self.layout.tablets[at], tablets[at]
            moved = dict(zip(surveyed.tablets[at].segments, now.segments, strict=False))
            if len(surveyed.tablets[at].segments) != len(now.segments) or any(
                old.file.name != new.file.name or (old != new and old not in own.segments)
                for old, new in moved.items()
            ):
                return None
            segments = tuple(moved.get(each, each) for each in own.segments)
            tablets[at] = replace(own, homes=now.homes, segments=segments)
        return replace(later, tablets=tuple(tablets))


async def remainder(
    data: Data, collection: Collection, head: Head, layout: Layout, lost: set[str], purging: bool, stamp: int
) -> Remainder:
    old = layout.tablets
    left = [replace(t, segments=tuple(s for s in t.segments if s.file.name not in lost)) for t in old]
    harmed = [at for at, tablet in enumerate(old) if tablet != left[at]]
    totals = await Recounter(data.context.peers, data.replicas).recount(
        [left[at] for at in harmed], [head.epoch]
    )
    found = {at: sum(tally_at(own).counts) for at, own in zip(harmed, totals, strict=True)}
    rest = await without_doubtful(
        data, collection, head, layout, left, _doubts(old, lost, found), purging, stamp
    )
    return rest._replace(doubtful=sum(rows - rest.layout.tablets[at].rows for at, rows in found.items()))


async def without_doubtful(
    data: Data,
    collection: Collection,
    head: Head,
    layout: Layout,
    left: list[Tablet],
    doubts: dict[int, int],
    purging: bool,
    stamp: int,
) -> Remainder:
    """What is `left` of the layout's tablets, less each one's rows from before its epoch in `doubts`.

    Those get tombstones, so that the snapshots from before the loss keep them. While the collection is
    `purging`, their segments go instead: a tombstone could keep a purged ID.
    """
    epoch, old = head.epoch + 1, layout.tablets
    for index, before in doubts.items() if purging else ():
        newer = tuple(each for each in left[index].segments if each.first_epoch > before)
        left[index] = replace(left[index], segments=newer)
    counted = await Recounter(data.context.peers, data.replicas).recount(left, [head.epoch])
    totals = [each for own in counted for each in own]
    gone = {at: set(old[at].segments).difference(left[at].segments) for at in range(len(old))}
    touched = [at for at in gone if gone[at] or at in doubts]
    for at in touched:
        left[at] = replace(left[at].with_tally(tally_at(counted[at])), changed=epoch, pruned=Pruned())
    dropped = [] if purging else await _drop(data, collection, head, left, doubts, stamp)
    rows = sum(each.rows for each in left)
    width = sum(each.widths[0] for each in totals) - sum(each.died_bytes for each in dropped)
    weights = head.weights or Weights(width)
    new = replace(
        head,
        epoch=epoch,
        rows=rows,
        checksum=(sum(each.checksums[0] for each in totals) + sum(each.checksum for each in dropped))
        % MODULUS,
        died=head.died + max(head.rows - rows, 0),
        weights=Weights(
            width,
            weights.died + max(weights.live - width, 0),
            weights.tombstones + sum(each.tombstone_bytes for each in dropped),
        ),
    )
    whole_before = min((each.first_epoch for at in touched for each in gone[at]), default=math.inf)
    return Remainder(new, replace(layout, tablets=tuple(left)), touched, whole_before)


def _doubts(tablets: tuple[Tablet, ...], lost: set[str], found: dict[int, int]) -> dict[int, int]:
    """For each tablet that may have outdated rows, the epoch before which they were written.

    A lost version accounts for at most one of the rows that are missing, and for none if it deleted or
    replaced a row that survives. So if there are as many missing rows as lost versions, none is outdated.
    """
    sharing = defaultdict[tuple[Segment, ...], list[int]](list)
    for index, tablet in enumerate(tablets):
        if own := tuple(each for each in tablet.segments if each.file.name in lost):
            sharing[own].append(index)
    doubts = {}
    for own, indexes in sharing.items():
        if sum(tablets[at].rows - found[at] for at in indexes) != sum(each.versions for each in own):
            for at in indexes:
                segments = tablets[at].segments
                if any(each not in own for each in segments[: segments.index(own[-1])]):
                    doubts[at] = own[-1].first_epoch
    return doubts


async def _drop(
    data: Data, collection: Collection, head: Head, left: list[Tablet], doubts: dict[int, int], stamp: int
) -> list[Built]:
    """Seal a delete of the doubtful rows into each of those tablets, in `left`."""
    recounter, turns = Recounter(data.context.peers, data.replicas), asyncio.Semaphore(_DROPPED_AT_ONCE)
    builds = Builds(data.context.peers, data.clock, data.replicas, collection.uid)

    async def drop(index: int, before: int) -> Built:
        tablet = left[index]
        async with turns:
            if not tablet.rows or not (ids := await recounter.live_ids(tablet, before)):
                return Built(versions=0)
            (deletes,) = writes.label([(ids, 0, 0)])
            table = encode_table(deletes.folded())

            def order(name: str, targets: list[Target]) -> Seal:
                return Seal(
                    partition=tablet.span.first,
                    span=tablet.span,
                    epoch=head.epoch + 1,
                    schema=head.schema,
                    batches=[],
                    size=0,
                    inline=[len(table)],
                    segments=[data.replicas.ref(each.file) for each in tablet.segments],
                    fold=0,
                    name=name,
                    stamp=stamp,
                    targets=targets,
                    ragged=True,
                )

            file, built = await builds.run(tablet, SEAL_SPAN, order, len(table), lay_out([table]))
        segment = Segment(file, built.versions, head.epoch + 1, tombstones=built.tombstones)
        left[index] = replace(
            tablet.plus(Tally((built.gained,), (built.checksum,))), segments=(*tablet.segments, segment)
        )
        return built

    return await all_of(drop(index, before) for index, before in doubts.items())
