"""Pulling a range of bulk batches: from their holders, or from a node that has gathered it for many."""

import asyncio
import contextlib
import logging
from collections.abc import Sequence
from itertools import chain

import pyarrow as pa

from medoid.errors import Busy, Unavailable
from medoid.net.peers import patiently
from medoid.net.wire import WithBulk
from medoid.node.box.board import Board
from medoid.node.computing import compute
from medoid.node.shelf import Shelf
from medoid.protocol.fetching import cut, deadline, fetch_slices
from medoid.protocol.files import READ_LOT, BulkBatch, FileRef, Gather, Lot
from medoid.rows.ipc import decode_table, encode_parts, encode_table
from medoid.rows.placement import Span
from medoid.rows.ragged import Ragged
from medoid.storage import writes

log = logging.getLogger(__name__)

Pieces = list[tuple[pa.Table, int, int]]
"""Rows of batches, each with its order and origin."""

_KEPT_UNUSED = 60.0  # seconds, in case its coordinator has gone
_LOTS_IN_MEMORY = 4  # so that the seals which empty them still fit


async def pull(
    shelf: Shelf, batches: Sequence[BulkBatch], span: Span, size: int, turn: int | None = None
) -> Pieces:
    """The span's rows of ranged batches, which are about `size` bytes. `turn` is as in `by_holder`."""
    found: dict[FileRef, pa.Table] = {}

    def read_own() -> None:
        for file in own:
            with contextlib.suppress(Unavailable):  # then any holder is asked, which also tells why
                stored = shelf.disk.rows(file.name, file.digest, is_batch=True)
                with stored.copying(stored.rows_of(span)) as rows:
                    copy = encode_table(rows.full)
                stored.settle()
                found[file] = decode_table(copy)

    if own := [each.file for each in batches if shelf.disk.has(each.file.name)]:
        await shelf.work(read_own)
    wanted: dict[FileRef, tuple[Span, ...]] = {
        each.file: (span,) for each in batches if each.file not in found
    }
    slices = await fetch_slices(shelf.peers, wanted, None, size, are_batches=True, turn=turn)
    found |= {file: rows.lent(rows.rows_of(span)).full for file, rows in zip(wanted, slices, strict=True)}
    return [(rows, each.order, each.origin) for each in batches if (rows := found[each.file])]


async def pull_lot(shelf: Shelf, lot: Lot, span: Span, size: int, has_vectors: bool) -> list[Ragged]:
    """The span's rows, labelled."""
    try:
        asked = lot.name, span, has_vectors
        sizes, bulk = await shelf.peers.fetch(lot.url, READ_LOT, asked, timeout=deadline(size))
    except Unavailable as error:
        if not lot.batches:
            raise
        log.info("%s are sealed without one of their relays: %s", span.named, error)
        return await compute(writes.label, await pull(shelf, lot.batches, span, size), has_vectors)
    return [Ragged.unfolded(decode_table(each)) for each in cut(bulk, sizes)]


class Lots:
    """Those that this node has gathered."""

    def __init__(self, shelf: Shelf, board: Board) -> None:
        self._shelf, self._board = shelf, board
        self._kept: dict[str, tuple[Pieces, asyncio.TimerHandle]] = {}

    async def gather(self, order: Gather, _: memoryview) -> None:
        async with self._board.room(order.size):
            if _LOTS_IN_MEMORY * order.size > self._board.most_for_files():
                raise Busy("its box is short of memory")
            # Always the first holder, so that every epoch finds the connections of the last.
            with patiently(order.is_patient):
                pieces = await pull(self._shelf, order.batches, order.span, order.size, turn=0)
            self._keep(order.name, pieces)

    async def read(self, asked: tuple[str, Span, bool], _: memoryview) -> WithBulk[list[int]]:
        name, span, has_vectors = asked
        if name not in self._kept:
            raise Unavailable("a relay no longer has its rows")
        self._keep(name, pieces := self._kept[name][0])

        def encoded() -> list[list[bytes | pa.Buffer]]:
            own = [(some, order, origin) for rows, order, origin in pieces if (some := span.cut(rows))]
            return [encode_parts(each.folded().combine_chunks()) for each in writes.label(own, has_vectors)]

        tables = await self._shelf.work(encoded)
        return WithBulk([sum(map(len, parts)) for parts in tables], list(chain(*tables)))  # Arrow pads them

    async def drop(self, name: str, _: memoryview) -> None:
        self._forget(name)

    def _keep(self, name: str, pieces: Pieces) -> None:
        self._forget(name)
        self._kept[name] = pieces, asyncio.get_running_loop().call_later(_KEPT_UNUSED, self._forget, name)

    def _forget(self, name: str) -> None:
        if kept := self._kept.pop(name, None):
            kept[1].cancel()
