"""Asking the nodes what is in the segments that are left."""

import asyncio
from collections.abc import Sequence

import pyarrow as pa

from medoid.catalog.layout import Layout, Partition, Segment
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
        return await all_of(self.count(at, each.segments, epochs) for at, each in enumerate(self._partitions))

    async def count(self, index: int, segments: Sequence[Segment], epochs: list[int]) -> Totals:
        """For one partition, if it had these segments."""
        if not segments:
            return Totals(*([0] * len(epochs) for _ in range(3)))
        piece, what = self._piece(index, segments), f"partition {index}"
        asked = Recount(piece, epochs)
        async with self._turns:
            return (await ask_holders(self._peers, piece.segments, RECOUNT, asked, self._hedges, what))[0]

    async def live_ids(self, index: int, before: int, fingerprints: bytes | None = None) -> pa.Table:
        """Of a partition that has segments."""
        piece, what = self._piece(index, self._partitions[index].segments), f"partition {index}"
        asked = LiveIds(piece, before, fingerprints)
        async with self._turns:
            _, ids = await ask_holders(self._peers, piece.segments, LIVE_IDS, asked, self._hedges, what)
        return decode_table(ids)

    def _piece(self, index: int, segments: Sequence[Segment]) -> Piece:
        files = tuple(self._replicas.ref(each.file) for each in segments)
        return Piece(files, Span.of(index, len(self._partitions)))
