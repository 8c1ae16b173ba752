"""A collection's next epoch without its lost segments, and without the rows that those may have outdated."""

import asyncio
import math
from collections import defaultdict
from typing import NamedTuple

from msgspec.structs import replace

from medoid.catalog.data import Collection, Head, Weights
from medoid.catalog.layout import Layout, Partition, Pruned, Segment
from medoid.coordinator.data.builds import Builds
from medoid.coordinator.data.plane import Data
from medoid.coordinator.steward.losses.survivors import Survivors
from medoid.net.loops import all_of
from medoid.protocol.fetching import lay_out
from medoid.protocol.files import SEAL_SPAN, Built, Seal, Target
from medoid.rows.digest import MODULUS
from medoid.rows.ipc import encode_table
from medoid.rows.placement import Span
from medoid.storage import writes

_DROPPED_AT_ONCE = 8  # partitions, whose IDs pass through this process


class Remainder(NamedTuple):
    head: Head
    layout: Layout
    partitions: list[int]
    """Those that have lost rows."""
    doubtful: int
    whole_before: float

    def is_whole(self, epoch: int) -> bool:
        return epoch < self.whole_before

    def applied(self, surveyed: Layout, later: Layout) -> Layout | None:
        """Its layout, with the upkeep that a later one of the same epoch has had. None if they clash."""
        partitions = list(later.partitions)
        for at in self.partitions:
            own, now = self.layout.partitions[at], partitions[at]
            moved = dict(zip(surveyed.partitions[at].segments, now.segments, strict=False))
            if len(surveyed.partitions[at].segments) != len(now.segments) or any(
                old.file.name != new.file.name or (old != new and old not in own.segments)
                for old, new in moved.items()
            ):
                return None
            segments = tuple(moved.get(each, each) for each in own.segments)
            partitions[at] = replace(own, homes=now.homes, segments=segments)
        return replace(later, partitions=tuple(partitions))


async def remainder(
    data: Data, collection: Collection, head: Head, layout: Layout, lost: set[str], purging: bool, stamp: int
) -> Remainder:
    """Doubtful rows get tombstones, so that the snapshots from before the loss keep them.

    While the collection is `purging`, their segments go instead: a tombstone could keep a purged ID.
    """
    epoch, old = head.epoch + 1, layout.partitions
    left = [replace(p, segments=tuple(s for s in p.segments if s.file.name not in lost)) for p in old]
    totals = await Survivors(data, Layout(tuple(left))).recount([head.epoch])
    found = [each.rows[0] for each in totals]
    doubts = _doubts(old, lost, found)
    if purging and doubts:
        for index, before in doubts.items():
            newer = tuple(each for each in left[index].segments if each.first_epoch > before)
            left[index] = replace(left[index], segments=newer)
        totals, doubts = await Survivors(data, Layout(tuple(left))).recount([head.epoch]), {}
    gone = {at: set(old[at].segments).difference(left[at].segments) for at in range(len(old))}
    touched = [at for at in gone if gone[at]]
    for at in touched:
        left[at] = replace(left[at], rows=totals[at].rows[0], changed=epoch, pruned=Pruned())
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
    return Remainder(new, replace(layout, partitions=tuple(left)), touched, sum(found) - rows, whole_before)


def _doubts(partitions: tuple[Partition, ...], lost: set[str], found: list[int]) -> dict[int, int]:
    """For each partition that may have outdated rows, the epoch before which they were written.

    A lost version accounts for at most one of the rows that are missing, and for none if it deleted or
    replaced a row that survives. So if there are as many missing rows as lost versions, none is outdated.
    """
    sharing = defaultdict[tuple[Segment, ...], list[int]](list)
    for index, partition in enumerate(partitions):
        if own := tuple(each for each in partition.segments if each.file.name in lost):
            sharing[own].append(index)
    doubts = {}
    for own, indexes in sharing.items():
        if sum(partitions[at].rows - found[at] for at in indexes) != sum(each.versions for each in own):
            for at in indexes:
                segments = partitions[at].segments
                if any(each not in own for each in segments[: segments.index(own[-1])]):
                    doubts[at] = own[-1].first_epoch
    return doubts


async def _drop(
    data: Data, collection: Collection, head: Head, left: list[Partition], doubts: dict[int, int], stamp: int
) -> list[Built]:
    """Seal a delete of the doubtful rows into each of those partitions, in `left`."""
    survivors, turns = Survivors(data, Layout(tuple(left))), asyncio.Semaphore(_DROPPED_AT_ONCE)
    builds = Builds(data.context.peers, data.clock, data.replicas, collection.uid)

    async def drop(index: int, before: int) -> Built:
        partition = left[index]
        async with turns:
            if not (ids := await survivors.live_ids(index, before)):
                return Built(versions=0)
            (deletes,) = writes.label([(ids, 0, 0)])
            table = encode_table(deletes.folded())

            def order(name: str, targets: list[Target]) -> Seal:
                return Seal(
                    partition=index,
                    span=Span.of(index, len(left)),
                    epoch=head.epoch + 1,
                    schema=head.schema,
                    batches=[],
                    size=0,
                    inline=[len(table)],
                    segments=[data.replicas.ref(each.file) for each in partition.segments],
                    fold=0,
                    name=name,
                    stamp=stamp,
                    targets=targets,
                    ragged=True,
                )

            file, built = await builds.run(index, partition, SEAL_SPAN, order, len(table), lay_out([table]))
        segment = Segment(file, built.versions, head.epoch + 1, tombstones=built.tombstones)
        left[index] = replace(
            partition, segments=(*partition.segments, segment), rows=partition.rows + built.gained
        )
        return built

    return await all_of(drop(index, before) for index, before in doubts.items())
