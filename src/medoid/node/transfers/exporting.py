"""Picking out an export's rows, and writing them to one of its team's locations."""

import asyncio
import threading
from collections.abc import AsyncIterator, Callable, Iterator
from functools import partial

import pyarrow as pa

from medoid.api.export import Count
from medoid.api.landmarks import Landmarks
from medoid.errors import Cancelled, Unavailable
from medoid.exporting.bucket import Bucket
from medoid.exporting.destination import Destination
from medoid.exporting.folder import Folder
from medoid.exporting.parts import Parts
from medoid.exporting.stores import UPLOAD_MEMORY, is_remote
from medoid.net.wire import WithBulk
from medoid.node.computing import compute
from medoid.node.reading import Reading
from medoid.node.shelf import Shelf
from medoid.node.transfers.worker import Worker, in_background
from medoid.protocol.annotations import fetch_entries
from medoid.protocol.exports import Selected, Target, WriteParts, table_bytes
from medoid.protocol.files import Piece
from medoid.readers.listing import is_local
from medoid.rows.ipc import decode_table, encode_table
from medoid.rows.placement import TOPS, Span

_AT_ONCE = 16 << 20  # bytes of rows
_IN_MEMORY = 8  # times that: as read, filtered, gathered into a row group, and encoded
_A_TURN = 64 << 20
_FILES_A_TURN = 64


class Exporter:
    def __init__(self, shelf: Shelf, worker: Worker, spool: str) -> None:
        self._shelf, self._worker, self._spool = shelf, worker, spool

    async def selected(self, order: Selected, _: memoryview) -> WithBulk[None]:
        tables = [each async for each in _Rows(self._shelf, order).within(Span(), order.partitions.rows)]
        return WithBulk(None, [await compute(encode_table, pa.concat_tables(tables))])

    async def holder(self, target: Target, _: memoryview) -> str:
        return await in_background(lambda: self._destination(target).holder())

    async def begin(self, target: Target, _: memoryview) -> set[int]:
        return await in_background(lambda: self._destination(target).begin())

    async def publish(self, target: Target, _: memoryview) -> None:
        await in_background(lambda: self._destination(target).publish())

    async def discard(self, target: Target, _: memoryview) -> None:
        await in_background(lambda: self._destination(target).discard())

    async def landmarks(self, target: Target, _: memoryview) -> Landmarks:
        place = await in_background(lambda: self._destination(target))
        return await in_background(place.landmarks) if isinstance(place, Folder) else Landmarks()

    async def withdraw(self, target: Target, _: memoryview) -> None:
        await in_background(lambda: self._destination(target).withdraw())

    async def write(self, order: WriteParts, _: memoryview) -> Count:
        target, first, size = (
            order.target,
            order.selected.partitions.index,
            table_bytes(order.selected.partitions),
        )
        rows, loop, unwanted = (
            _Rows(self._shelf, order.selected),
            asyncio.get_running_loop(),
            threading.Event(),
        )

        def read(some: range) -> Iterator[pa.Table]:
            span = Span(some.start, some.stop, target.contents.partitions)
            tables = rows.within(span, sum(order.rows[some.start - first : some.stop - first]))
            while (table := asyncio.run_coroutine_threadsafe(_next(tables), loop).result()) is not None:
                go_on()
                yield table

        def go_on(*_: object) -> None:
            if unwanted.is_set():
                raise Cancelled("nobody waits for these files")

        parts = Parts(await in_background(partial(self._destination, target)), read, go_on)
        memory = _IN_MEMORY * min(size, _AT_ONCE) + min(size, UPLOAD_MEMORY) * is_remote(target.folder)
        step = max(1, min(_FILES_A_TURN, _A_TURN * len(order.rows) // max(size, 1)))
        partitions, count = range(first, first + len(order.rows)), Count()
        try:
            for start in range(0, len(partitions), step):
                some = partitions[start : start + step]
                async with self._worker.turn(target.reach.team, memory) as run:
                    count += await run(partial(parts.complete, some, order.found, order.trusted))
        finally:
            unwanted.set()
        return count

    def _destination(self, target: Target) -> Destination:
        store, root = self._worker.confinement(target.reach)(target.folder)
        if is_local(store):
            return Folder(
                root,
                target.contents,
                store.check,
                target.transfer,
                lambda run: target.ended in (None, run),
                target.user,
            )
        return Bucket(target.folder, target.contents, store, root, self._spool)


class _Rows:
    def __init__(self, shelf: Shelf, selected: Selected) -> None:
        self._peers, self._partitions, self._selection = shelf.peers, selected.partitions, selected.selection
        self._reading = Reading(shelf, selected.partitions.schema.arrow().names)
        self._fill: Callable[[pa.Table], pa.Table] | None = None

    async def within(self, span: Span, rows: int) -> AsyncIterator[pa.Table]:
        """Those that are selected, of the span's `rows`. There is at least one table."""
        own = self._partitions
        fill = self._fill = self._fill or await fetch_entries(self._peers, own)

        def copied(piece: Piece) -> tuple[int, pa.Buffer]:
            live = self._reading.live(piece, own.epoch)
            return len(live), encode_table(self._selection.apply(fill(live.table(own.schema)), own.schema))

        yield self._selection.result(own.schema).arrow().empty_table()
        for piece in self._pieces(span):
            count, content = await self._reading.run([piece], partial(copied, piece))
            rows -= count
            yield decode_table(content)
        if rows:
            raise Unavailable(f"partition {own.index} no longer has the rows of that snapshot")

    def _pieces(self, span: Span) -> Iterator[Piece]:
        pieces = [each for each in self._partitions.pieces if each.segments]
        width = sum(each.span.tops[1] - each.span.tops[0] for each in pieces)
        for piece in pieces:
            first, stop = max(piece.span.tops[0], span.tops[0]), min(piece.span.tops[1], span.tops[1])
            if first < stop:
                count = table_bytes(self._partitions) * (stop - first) // width // _AT_ONCE + 1
                yield from (Piece(piece.segments, each) for each in Span(first, stop, TOPS).in_parts(count))


async def _next(tables: AsyncIterator[pa.Table]) -> pa.Table | None:
    return await anext(tables, None)
