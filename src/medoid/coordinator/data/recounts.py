"""Asking the nodes what is in a layout's segments."""

import asyncio
from collections.abc import Sequence

import pyarrow as pa

from medoid.catalog.layout import Tablet
from medoid.coordinator.data.replicas.files import Replicas
from medoid.net.hedging import Hedges
from medoid.net.loops import all_of
from medoid.net.peers import Peers
from medoid.net.wire import M, R, Rpc
from medoid.protocol.fetching import ask_holders
from medoid.protocol.files import Piece
from medoid.protocol.recounts import HIDDEN, LIVE_IDS, OUTDATED, RECOUNT, LiveIds, Recount, Totals
from medoid.rows.digest import Tally
from medoid.rows.ipc import decode_table

_AT_ONCE = 128


def tally_at(totals: Sequence[Totals], at: int = 0) -> Tally:
    """A tablet's, at one of the epochs that were counted."""
    return Tally(tuple(each.rows[at] for each in totals), tuple(each.checksums[at] for each in totals))


class Recounter:
    def __init__(self, peers: Peers, replicas: Replicas) -> None:
        self._peers = peers
        self._replicas = replicas
        self._turns = asyncio.Semaphore(_AT_ONCE)
        self._hedges = Hedges(8)

    async def recount(self, tablets: Sequence[Tablet], epochs: list[int]) -> list[list[Totals]]:
        """For each partition of each tablet, at the sorted epochs."""
        await self._replicas.know(segment.file for tablet in tablets for segment in tablet.segments)
        return await all_of(self.totals(tablet, epochs) for tablet in tablets)

    async def totals(self, tablet: Tablet, epochs: list[int]) -> list[Totals]:
        if not tablet.segments:
            return [Totals(*([0] * len(epochs) for _ in range(3)))] * tablet.span.width
        return (await self._ask(piece := self._piece(tablet), RECOUNT, Recount(piece, epochs)))[0]

    async def hidden(self, tablet: Tablet, epochs: list[int]) -> list[float]:
        return (await self._ask(piece := self._piece(tablet), HIDDEN, Recount(piece, epochs)))[0]

    async def live_ids(
        self, tablet: Tablet, before: int, fingerprints: bytes | None = None, since: int = 0
    ) -> pa.Table:
        """Of a tablet that has segments."""
        piece = self._piece(tablet)
        return decode_table(
            (await self._ask(piece, LIVE_IDS, LiveIds(piece, before, fingerprints, since)))[1]
        )

    async def outdated(self, tablet: Tablet) -> memoryview:
        """The fingerprints of the rows that its last segment has replaced or deleted."""
        await self._replicas.know(each.file for each in tablet.segments)
        return (await self._ask(piece := self._piece(tablet), OUTDATED, piece))[1]

    async def _ask(self, piece: Piece, rpc: Rpc[M, R], message: M) -> tuple[R, memoryview]:
        async with self._turns:
            return await ask_holders(
                self._peers, piece.segments, rpc, message, self._hedges, piece.span.named
            )

    def _piece(self, tablet: Tablet) -> Piece:
        return Piece(tuple(self._replicas.ref(each.file) for each in tablet.segments), tablet.span)
