"""Reading ranges of segments: from this node's disk where it has them, and else only those from a holder."""

import asyncio
import contextlib
import logging
from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from typing import TypeVar

import pyarrow as pa

from medoid.errors import Unavailable
from medoid.node.shelf import Shelf
from medoid.protocol.fetching import fetch_slices
from medoid.protocol.files import FileRef, Piece
from medoid.rows.placement import TOPS, Span
from medoid.rows.ragged import Ragged
from medoid.storage.container import Damaged
from medoid.storage.live import Live
from medoid.storage.segment import ALL_KEYS, WRITTEN
from medoid.storage.sorted_rows import Names, ShiftedRows, SortedRows

log = logging.getLogger(__name__)
T = TypeVar("T")

_MOST_DAMAGED = 4
# Every node reads the tail from its three holders, in each stage of each job.
_KEPT_SECONDS, _MOST_KEPT, _LARGEST_KEPT = 10.0, 64, 512 << 10
_TAIL_BLOCK = 128 << 10  # bytes


class Reading:
    """Some pieces' files, each opened once. All that is not a coroutine may block."""

    def __init__(self, shelf: Shelf, columns: Names = None) -> None:
        """Beside the keys, only `columns` may be asked for."""
        self._shelf = shelf
        self._columns = None if columns is None else list(dict.fromkeys([*ALL_KEYS, WRITTEN, *columns]))
        self._own: dict[str, SortedRows] = {}
        self._fetched: dict[str, SortedRows] = {}

    async def open_own(self, files: Sequence[FileRef]) -> list[SortedRows]:
        """Those that this node has."""
        if any(file.name not in self._own and self._shelf.disk.has(file.name) for file in files):
            await self._shelf.work(self.open, files)
        return [self._own[file.name] for file in files if file.name in self._own]

    def open(self, files: Sequence[FileRef]) -> bool:
        """The same, and whether those are all."""
        for file in files:
            if file.name not in self._own and self._shelf.disk.has(file.name):
                try:
                    self._own[file.name] = self._shelf.disk.rows(file.name, file.digest)
                except Unavailable as error:
                    log.warning("%s", error)
        return all(file.name in self._own for file in files)

    def is_ready(self, files: Sequence[FileRef]) -> bool:
        return all(file.name in self._own or file.name in self._fetched for file in files)

    async def turn_to(self, pieces: Sequence[Piece]) -> None:
        """Make these pieces readable. What was fetched for earlier ones is dropped."""
        spans = defaultdict[FileRef, list[Span]](list)
        for piece in pieces:
            for file in piece.segments:
                spans[file].append(_whole_blocks(file, piece.span) if file.is_tail else piece.span)
        await self.open_own(list(spans))
        self._fetched = {}
        await self._fetch({file: _joined(own) for file, own in spans.items() if file.name not in self._own})

    async def run(self, pieces: Sequence[Piece], work: Callable[[], T]) -> T:
        """What `work` makes of the pieces, which must be a copy. A damaged file is read elsewhere."""

        def settled() -> T:
            try:
                return work()
            finally:
                self.settle()

        async def attempt() -> T:
            await self.turn_to(pieces)
            return await self._shelf.work(settled)

        return await self.retried(attempt)

    async def retried(self, attempt: Callable[[], Awaitable[T]]) -> T:
        """Damage shows only once the pages are read. From then on the disk no longer offers that file."""
        for _ in range(_MOST_DAMAGED):
            try:
                return await attempt()
            except Damaged as error:
                log.warning("%s", error)
                self._own = {}
        return await attempt()

    def segments(self, piece: Piece) -> list[SortedRows]:
        found = (
            (self._own.get(file.name) or self._fetched[file.name], file.shift) for file in piece.segments
        )
        return [ShiftedRows(rows, shift) if shift else rows for rows, shift in found]

    def live(self, piece: Piece, epoch: int) -> Live:
        """Of a piece, or of a part of its span."""
        return Live(self.segments(piece), piece.span, epoch)

    def versions(self, piece: Piece, names: Names = None) -> list[Ragged]:
        """Those that each segment has in the span, without a copy."""
        return [each.lent(each.rows_of(piece.span), names) for each in self.segments(piece)]

    def settle(self) -> None:
        """Verify again all that was read without a copy, and give back its memory."""
        for each in self._own.values():
            each.settle()
            each.release()

    async def _fetch(self, wanted: dict[FileRef, tuple[Span, ...]]) -> None:
        if self._shelf.cache:
            cached = await self._shelf.cache.slices(wanted, self._columns)
            return self._fetched.update(zip((file.name for file in wanted), cached, strict=True))
        kept, columns = self._shelf.slices, self._columns and tuple(self._columns)
        for file, spans in list(wanted.items()):
            if rows := kept.get((file.digest, spans, columns)):
                self._fetched[file.name] = rows
                del wanted[file]
        if not wanted:
            return
        found = await fetch_slices(
            self._shelf.peers, wanted, self._columns, sum(file.size for file in wanted)
        )
        for (file, spans), rows in zip(wanted.items(), found, strict=True):
            self._fetched[file.name] = rows
            if len(kept) < _MOST_KEPT and rows.nbytes <= _LARGEST_KEPT:
                kept[key := (file.digest, spans, columns)] = rows.detached()
                asyncio.get_running_loop().call_later(_KEPT_SECONDS, kept.pop, key, None)


@contextlib.asynccontextmanager
async def reading(shelf: Shelf, pieces: Sequence[Piece], columns: Names = None) -> AsyncIterator[Reading]:
    """Nothing that was computed from the pieces may be used unless the block ends without an error."""
    await (opened := Reading(shelf, columns)).turn_to(pieces)
    try:
        yield opened
    except Exception:
        await shelf.work(opened.settle)  # changed bytes may be the true cause
        raise
    await shelf.work(opened.settle)


async def from_keys(shelf: Shelf, piece: Piece, work: Callable[[list[pa.Table]], T]) -> T:
    """What `work` makes of the keys that each segment has in the span."""
    opened = Reading(shelf, ())
    return await opened.run([piece], lambda: work([each.full for each in opened.versions(piece, ALL_KEYS)]))


def _whole_blocks(tail: FileRef, span: Span) -> Span:
    """Read ahead: a node's partitions are neighbours, so one call then serves most of its tasks."""
    (first, stop), width = span.tops, TOPS >> (tail.size // _TAIL_BLOCK).bit_length()
    return Span(first - first % width, stop + -stop % width, TOPS)


def _joined(spans: Sequence[Span]) -> tuple[Span, ...]:
    """The same hashes, in spans that rise and do not touch."""
    joined: list[Span] = []
    for first, stop in sorted(span.tops for span in spans):
        if joined and first <= joined[-1].stop:
            first, stop = joined[-1].first, max(stop, joined.pop().stop)
        joined.append(Span(first, stop, TOPS))
    return tuple(joined)
