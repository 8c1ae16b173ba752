"""Asking the nodes what is in the segments that are left."""

import asyncio
from collections.abc import Sequence

import pyarrow as pa

from medoid.catalog.layout import Layout, Partition
from medoid.coordinator.data.plane import Data
from medoid.net.hedging import Hedges
from medoid.net.loops import all_of
from medoid.protocol.fetching import ask_holders
from medoid.protocol.files import Piece
from medoid.protocol.recounts import LIVE_IDS, RECOUNT, LiveIds, Recount, Totals
from medoid.rows.ipc import decode_table
from medoid.rows.placement import Span

_AT_ONCE = 64


class Survivors:
    def __init__(self, data: Data, layout: Layout) -> None:
        self._peers = data.context.peers
        self._replicas = data.replicas
        self._partitions: Sequence[Partition] = layout.partitions
        self._turns = asyncio.Semaphore(_AT_ONCE)
        self._hedges = Hedges(8)

    async def recount(self, epochs: list[int]) -> list[Totals]:
        """For each partition, at the sorted epochs."""

        async def count(index: int) -> Totals:
            if not (piece := self._piece(index)).segments:
                return Totals(*([0] * len(epochs) for _ in range(3)))
            async with self._turns:
                asked, what = Recount(piece, epochs), f"partition {index}"
                return (await ask_holders(self._peers, piece.segments, RECOUNT, asked, self._hedges, what))[0]

        return await all_of(map(count, range(len(self._partitions))))

    async def live_ids(self, index: int, before: int, fingerprints: bytes | None = None) -> pa.Table:
        """Of a partition that has segments."""
        piece, what = self._piece(index), f"partition {index}"
        asked = LiveIds(piece, before, fingerprints)
        async with self._turns:
            _, ids = await ask_holders(self._peers, piece.segments, LIVE_IDS, asked, self._hedges, what)
        return decode_table(ids)

    def _piece(self, index: int) -> Piece:
        files = tuple(self._replicas.ref(each.file) for each in self._partitions[index].segments)
        return Piece(files, Span.of(index, len(self._partitions)))
