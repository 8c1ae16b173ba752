"""The shares that a task reads. With a filter, only its columns are read, and then the rows that pass."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from contextlib import AbstractAsyncContextManager, nullcontext
from functools import partial
from typing import TypeVar

import numpy as np
import pyarrow as pa

from medoid.errors import Unavailable
from medoid.jobs.bundles import AT_ONCE, Read, Sieve
from medoid.jobs.sweep import USUAL_ID
from medoid.kernels.unread import Unread
from medoid.node.reading import Reading
from medoid.node.shelf import Shelf
from medoid.node.tasks.gathered import GatheredShares
from medoid.node.tasks.indexes import Indexes
from medoid.protocol.annotations import fetch_entries
from medoid.protocol.files import FileRef, PartitionRef, Piece
from medoid.rows.placement import TOPS, Span
from medoid.rows.schema import HASH, ID, VECTOR
from medoid.storage.live import Live

T = TypeVar("T")


class Loader:
    def __init__(
        self,
        shelf: Shelf,
        partitions: PartitionRef,
        rows: Sequence[int],
        fetching: Callable[[], AbstractAsyncContextManager[None]] = nullcontext,
        make_room: Callable[[int], None] = lambda _: None,
        indexes: Indexes | None = None,
        gathered: GatheredShares | None = None,
    ) -> None:
        """`rows` counts each of the snapshot's partitions. `fetching()` surrounds waits for other nodes.

        Before it copies long IDs, `make_room` gets the bytes by which they pass the usual length.
        """
        self._make_room = make_room
        self._indexes = indexes
        self._gathered = gathered
        self._fetching = fetching
        self._shelf = shelf
        self._partitions = partitions
        self._rows = rows
        self._reading = Reading(shelf, partitions.schema.arrow().names)
        self._loop = asyncio.get_running_loop()
        self._has_all = False
        self._fill: Callable[[pa.Table], pa.Table] | None = None

    async def run(self, work: Callable[[Read], Awaitable[T]]) -> T:
        """What `work` makes of the shares in a thread, which must be a copy. After damage it starts over."""
        if self._partitions.joins:
            async with self._fetching():
                self._fill = await fetch_entries(self._shelf.peers, self._partitions)

        async def attempt() -> T:
            files = {file for piece in self._partitions.pieces for file in piece.segments}
            elsewhere = sum(file.size for file in files if not self._shelf.disk.has(file.name))
            # Its own files are opened only as they are read, since an earlier stage may have kept the rows.
            self._has_all = elsewhere > 0 and min(elsewhere, self._partitions.size) <= 4 * AT_ONCE
            try:
                if self._has_all:
                    async with self._fetching():
                        await self._reading.turn_to(self._partitions.pieces)
                return await work(self._read)
            finally:  # also after an error, of which changed bytes may be the true cause
                await self._shelf.work(self._reading.settle)

        return await self._reading.retried(attempt)

    def stream(self, partition: int) -> tuple[pa.Table, Unread | None]:
        """For the `work` of `run`. The vectors can be read until it turns to another partition."""
        if (share := self._at_hand(some := range(partition, partition + 1))) is not None:
            return share, None
        schema, parts = self._partitions.schema, self._parts(some, None)
        if len(parts) > 1 or self._fill:
            return self._joined(parts, None), None
        if not pa.types.is_integer((share := self._with_room(parts[0]).numbered(schema))[VECTOR].type):
            return share, None
        return share, Unread(share[VECTOR].to_numpy(), partial(parts[0].vectors, schema), schema.dim)

    def _read(self, some: range, sieve: Sieve | None) -> pa.Table:
        share = None if sieve else self._at_hand(some)
        return self._joined(self._parts(some, sieve), sieve) if share is None else share

    def _at_hand(self, some: range) -> pa.Table | None:
        own, (piece, *others) = self._partitions, self._pieces(some)
        if not self._gathered or others or self._fill:
            return None
        share = self._gathered.table(piece, own.epoch, own.schema)
        return share if share and len(share) == sum(self._rows[some.start : some.stop]) else None

    def _parts(self, some: range, sieve: Sieve | None) -> list[Live]:
        pieces, rows = self._pieces(some), sum(self._rows[some.start : some.stop])
        parts = self._indexed(pieces) if sieve and not sieve.by_place and len(some) == 1 else None
        if not parts:
            self._open(*pieces)
            parts = self._live(pieces, 0 if sieve else rows)
        if sum(map(len, parts)) != rows:
            raise Unavailable(f"partition {some.start} no longer has the rows of that snapshot")
        return parts

    def _joined(self, parts: list[Live], sieve: Sieve | None) -> pa.Table:
        tables = [self._table(live, sieve) for live in parts]
        return tables[0] if len(tables) == 1 else pa.concat_tables(tables).combine_chunks()

    def _live(self, pieces: list[Piece], rows: int) -> list[Live]:
        own = self._partitions
        if not self._gathered or len(pieces) > 1:
            return [self._reading.live(piece, own.epoch) for piece in pieces]
        return [self._gathered.live(self._shelf.disk, self._reading, pieces[0], own.epoch, own.schema, rows)]

    def _open(self, *pieces: Piece) -> None:
        files = [file for piece in pieces for file in piece.segments]
        if files and not self._reading.open(files) and not self._has_fetched(files):
            asyncio.run_coroutine_threadsafe(self._reading.turn_to(pieces), self._loop).result()

    def _has_fetched(self, files: list[FileRef]) -> bool:
        """Those that are not here were fetched at the start, for all of the partitions, and still are."""
        self._has_all = self._has_all and self._reading.is_ready(files)
        return self._has_all

    def _indexed(self, pieces: list[Piece]) -> list[Live] | None:
        own, disk = self._partitions, self._shelf.disk
        if not self._indexes or len(pieces) > 1:
            return None
        live = self._indexes.live(disk, self._reading, pieces[0], own.epoch, own.schema, self._open)
        return None if live is None else [live]

    def _table(self, live: Live, sieve: Sieve | None) -> pa.Table:
        schema, fill = self._partitions.schema, self._fill or (lambda table: table)
        if not sieve or not (self._fill or sieve.by_place):
            live = live.where(schema, sieve.columns, sieve.marks) if sieve else live
            return fill(self._with_room(live).table(schema))
        marks = sieve.marks(fill(self._with_room(live).table(schema, [ID, HASH, *sieve.columns])))
        return fill(live.table(schema, rows=np.flatnonzero(marks)))

    def _with_room(self, live: Live) -> Live:
        if (
            self._partitions.schema.id_type == "string"
            and (excess := live.id_bytes - USUAL_ID * len(live)) > AT_ONCE
        ):
            self._make_room(excess)
        return live

    def _pieces(self, some: range) -> list[Piece]:
        """Cut down to those partitions. They may have been split since the snapshot."""
        return within(self._partitions.pieces, some, len(self._rows)) or [Piece((), Span())]


def within(pieces: Sequence[Piece], some: range, partitions: int) -> list[Piece]:
    cut, own = [], Span(some.start, some.stop, partitions).tops
    for piece in pieces:
        first, stop = max(piece.span.tops[0], own[0]), min(piece.span.tops[1], own[1])
        if first < stop and piece.segments:
            cut.append(Piece(piece.segments, Span(first, stop, TOPS)))
    return cut
