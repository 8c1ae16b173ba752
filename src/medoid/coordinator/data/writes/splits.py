"""Doubling a collection's partitions as it grows.

A partition is a range of hashes, and segments are sorted by hash. So a split moves nothing: it only counts
the rows of each half.
"""

import logging
from typing import NamedTuple

from msgspec.structs import replace

from medoid.catalog.data import Collection
from medoid.catalog.layout import Layout, Tablet
from medoid.coordinator.context import Context
from medoid.coordinator.data.recounts import Recounter, tally_at
from medoid.coordinator.data.replicas.files import Replicas
from medoid.coordinator.data.tablets import homed
from medoid.errors import Unavailable
from medoid.net.loops import all_of
from medoid.rows.placement import splits_for

log = logging.getLogger(__name__)


class Split(NamedTuple):
    times: int
    """0 if the partitions were only counted, for their checksums."""
    counted: list[Tablet]
    """The tablets from before, with their new partitions."""
    placed: Layout

    def apply(self, layout: Layout) -> Layout | None:
        """To one of the same rows, whose files upkeep may have changed. None if it has cut a tablet."""
        if [each.span.doubled(self.times) for each in layout.tablets] != [each.span for each in self.counted]:
            return None
        tablets = [
            replace(now, span=new.span, counts=new.counts, checksums=new.checksums, changed=new.changed)
            for now, new in zip(layout.tablets, self.counted, strict=True)
        ]
        return replace(layout, tablets=tuple(tablets)).with_homes(
            self.placed.partition_homes(), self.placed.placed_on
        )


class Splits:
    def __init__(self, context: Context, replicas: Replicas) -> None:
        self._context = context
        self._replicas = replicas

    async def plan(self, collection: Collection, layout: Layout, epoch: int) -> Split | None:
        """The split that the epoch's rows call for. If it cannot be made now, the next seal tries again."""
        times = splits_for(sum(each.rows for each in layout.tablets), layout.partitions, collection.split_at)
        if not times and layout.has_checksums:
            return None
        try:
            counted = await self.count(layout, epoch, times)
            placed = await homed(self._replicas, collection.uid, counted) if times else layout
        except Unavailable as error:
            log.warning("the partitions of %s cannot be counted yet: %s", collection.name, error)
            return None
        return Split(times, counted, placed)

    async def count(self, layout: Layout, epoch: int, times: int = 0) -> list[Tablet]:
        """The tablets once the partitions have doubled so often, with their checksums."""
        recounter = Recounter(self._context.peers, self._replicas)

        async def count(old: Tablet) -> Tablet:
            new = replace(old, span=old.span.doubled(times), changed=epoch if times else old.changed)
            new = new.with_tally(tally_at(await recounter.totals(new, [epoch])))
            if new.rows != old.rows:
                raise Unavailable(f"{new.rows:,} rows were found in {old.span.named}, and not {old.rows:,}")
            return new

        await self._replicas.know(segment.file for segment, _ in layout.stored())
        return await all_of(map(count, layout.tablets))
