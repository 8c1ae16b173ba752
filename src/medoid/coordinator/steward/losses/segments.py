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
from medoid.rows.digest import MODULUS
from medoid.rows.ipc import encode_table
from medoid.storage import writes

_DROPPED_AT_ONCE = 4  # tablets, whose IDs pass through this process


class Doubt(NamedTuple):
    """A tablet's live rows from before an epoch may be outdated: all, or those with these fingerprints."""

    before: int
    fingerprints: bytes | None = None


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
        return replace(later, tablets=tuple(tablets), tail_from=0)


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
        data, collection, head, layout, left, _doubts(layout, lost, found), purging, stamp
    )
    return rest._replace(doubtful=sum(rows - rest.layout.tablets[at].rows for at, rows in found.items()))


async def without_doubtful(
    data: Data,
    collection: Collection,
    head: Head,
    layout: Layout,
    left: list[Tablet],
    doubts: dict[int, Doubt],
    purging: bool,
    stamp: int,
) -> Remainder:
    """What is `left` of the layout's tablets, less the rows that are in doubt.

    Those get tombstones, so that the snapshots from before the loss keep them. While the collection is
    `purging`, their segments go instead: a tombstone could keep a purged ID. That cannot happen under
    the tail, which has no purge's tombstone.
    """
    epoch, old = head.epoch + 1, layout.tablets
    unlisted = {at: each.before for at, each in doubts.items() if purging and each.fingerprints is None}
    for index, before in unlisted.items():
        newer = tuple(each for each in left[index].segments if each.first_epoch > before)
        left[index] = replace(left[index], segments=newer)
    counted = await Recounter(data.context.peers, data.replicas).recount(left, [head.epoch])
    totals = [each for own in counted for each in own]
    gone = {at: set(old[at].segments).difference(left[at].segments) for at in range(len(old))}
    touched = [at for at in gone if gone[at] or at in doubts]
    for at in touched:
        left[at] = replace(left[at].with_tally(tally_at(counted[at])), changed=epoch, pruned=Pruned())
    doubts = {at: each for at, each in doubts.items() if at not in unlisted}
    dropped = await _drop(data, collection, head, left, doubts, stamp)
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
    return Remainder(new, replace(layout, tablets=tuple(left), tail_from=0), touched, whole_before)


def _doubts(layout: Layout, lost: set[str], found: dict[int, int]) -> dict[int, Doubt]:
    """For each tablet that may have outdated rows. `found` are the live rows that each is left with.

    A lost version accounts for at most one of the rows that are missing, and for none if it deleted or
    replaced a row that survives. So if there are as many missing rows as lost versions, none is outdated.
    """
    tablets, sharing = layout.tablets, defaultdict[tuple[Segment, ...], list[int]](list)
    for index, tablet in enumerate(tablets):
        if own := tuple(replace(each, share=1.0) for each in tablet.segments if each.file.name in lost):
            sharing[own].append(index)
    doubts = {}
    for own, indexes in sharing.items():
        prints = None
        if all(each.is_tail for each in own):
            prints = b"".join(layout.outdated[each.first_epoch] for each in own)
        elif sum(tablets[at].rows - found[at] for at in indexes) == sum(each.versions for each in own):
            continue
        for at in indexes if prints != b"" else ():
            names = [each.file.name for each in tablets[at].segments]
            if not lost.issuperset(names[: names.index(own[-1].file.name)]):
                doubts[at] = Doubt(own[-1].first_epoch, prints)
    return doubts


async def _drop(
    data: Data, collection: Collection, head: Head, left: list[Tablet], doubts: dict[int, Doubt], stamp: int
) -> list[Built]:
    """Seal a delete of the doubtful rows into each of those tablets, in `left`."""
    recounter, turns = Recounter(data.context.peers, data.replicas), asyncio.Semaphore(_DROPPED_AT_ONCE)
    builds = Builds(data.context.peers, data.clock, data.replicas, collection.uid)

    async def drop(index: int, doubt: Doubt) -> Built:
        tablet = left[index]
        async with turns:
            if not tablet.rows or not (ids := await recounter.live_ids(tablet, *doubt)):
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
                    rows=len(ids),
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
        left[index] = replace(tablet.plus(built.change), segments=(*tablet.segments, segment))
        return built

    return await all_of(drop(index, doubt) for index, doubt in doubts.items())
