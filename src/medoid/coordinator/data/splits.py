"""Doubling a collection's partitions as it grows.

A partition is a range of hashes, and segments are sorted by hash. So a split moves nothing: the parts share
their parent's segments, each reads only its own range, and compaction gives them their own later.
"""

import asyncio
import logging
from typing import NamedTuple

from msgspec.structs import replace

from medoid.catalog.data import Collection
from medoid.catalog.layout import Layout, Partition
from medoid.coordinator.context import Context
from medoid.coordinator.data.homes import Homes, deal, fingerprint
from medoid.coordinator.data.replicas import Replicas
from medoid.errors import Unavailable
from medoid.net.hedging import Hedges
from medoid.net.loops import all_of
from medoid.protocol.fetching import ask_holders
from medoid.protocol.files import COUNT, Count, Piece
from medoid.rows.placement import Span, splits_for

log = logging.getLogger(__name__)

_AT_ONCE = 128


class Split(NamedTuple):
    times: int
    rows: list[int]
    """In each new partition."""
    homes: list[Homes]
    placed_on: str

    def apply(self, layout: Layout, epoch: int) -> Layout:
        shared = [tuple(replace(s, shared=True) for s in parent.segments) for parent in layout.partitions]
        parts = (
            Partition(homes, shared[index >> self.times], rows, changed=epoch)
            for index, (rows, homes) in enumerate(zip(self.rows, self.homes, strict=True))
        )
        return Layout(tuple(parts), self.placed_on)


class Splits:
    def __init__(self, context: Context, replicas: Replicas) -> None:
        self._peers = context.peers
        self._replicas = replicas

    async def plan(self, collection: Collection, layout: Layout, epoch: int) -> Split | None:
        """The split that the epoch's rows call for. If it cannot be made now, the next seal tries again."""
        parents = layout.partitions
        times = splits_for(sum(parent.rows for parent in parents), len(parents), collection.split_at)
        if not times:
            return None
        turns, hedges = asyncio.Semaphore(_AT_ONCE), Hedges(8)

        async def count(index: int, parent: Partition) -> list[int]:
            if not parent.rows:
                return [0] * (1 << times)
            files = tuple(self._replicas.ref(segment.file) for segment in parent.segments)
            order = Count(
                Piece(files, Span(index << times, index + 1 << times, len(parents) << times)), epoch
            )
            async with turns:
                rows, _ = await ask_holders(self._peers, files, COUNT, order, hedges, f"partition {index}")
            if sum(rows) != parent.rows:
                raise Unavailable(f"partition {index} has {parent.rows:,} rows, and its parts {sum(rows):,}")
            return rows

        try:
            await self._replicas.know(segment.file for parent in parents for segment in parent.segments)
            counts = await all_of(count(index, parent) for index, parent in enumerate(parents))
        except Unavailable as error:
            log.warning("%s is not split yet: %s", collection.name, error)
            return None
        # The first part stays where its parent was, and the others go where there is room.
        old = [() if part else parent.homes for parent in parents for part in range(1 << times)]
        nodes = self._replicas.open_nodes()
        homes = await asyncio.to_thread(deal, old, nodes, collection.uid)
        return Split(times, [rows for parts in counts for rows in parts], homes, fingerprint(nodes))
