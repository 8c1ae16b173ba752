"""The indexes that a node keeps of its own segments, for the shares that filters read again and again.

An index goes with the first of its files to be deleted, so a purge reaches it. None makes way for another:
jobs read the shares in a cycle, and would then never find one.
"""

import threading
import time
from collections.abc import Callable
from dataclasses import dataclass
from itertools import takewhile

import numpy as np

from medoid.node.box.board import Board
from medoid.node.reading import Reading
from medoid.protocol.files import FileRef, Piece
from medoid.rows.placement import Span
from medoid.rows.schema import Schema
from medoid.storage.disk import Disk
from medoid.storage.index import Index, IndexedRows
from medoid.storage.live import Live
from medoid.storage.sorted_rows import SortedRows

_IDLE_FOR = 600.0  # seconds
_SMALL = 64  # the last files, up to one part in so many, are left out: inserts soon replace them
_MOST = 4096  # shares that a node remembers


@dataclass(eq=False)
class _Entry:
    files: set[str]
    used: float
    index: Index | None = None
    """None after the first read. Making one takes longer than a read, so a lone job is better off without."""
    size: int = 0


class Indexes:
    """Any thread may call these."""

    def __init__(self, board: Board) -> None:
        self._board = board
        self._entries: dict[object, _Entry] = {}
        self._lock = threading.Lock()
        board.drop_indexes = lambda: self._drop(lambda entry: entry.size > 0)

    def live(
        self,
        disk: Disk,
        reading: Reading,
        piece: Piece,
        epoch: int,
        schema: Schema,
        open: Callable[[Piece], None],
    ) -> Live | None:
        """The piece's rows by its index, if it has or earns one. `open` makes a piece ready for `reading`."""

        def opened(some: tuple[FileRef, ...]) -> list[SortedRows]:
            open(own := Piece(some, piece.span))
            return reading.segments(own)

        def peek(number: int, start: int, rows: np.ndarray, into: np.ndarray) -> bool:
            return disk.peek(files[number].name, start, rows, into)

        files = _indexed(piece.segments, disk)
        if not (files and schema.dim and (entry := self._seen_before(files, piece.span, disk))):
            return None
        if not ((index := entry.index) and index.columns.issuperset(schema.attributes)):
            columns = {*schema.attributes, *(index.columns if index else ())}
            size = reading.open(files) and Index.size(opened(files), piece.span, columns)
            if not (size and self._take_room(entry, size)):
                return None
            index = Index(opened(files), piece.span, columns)
            reading.settle()
            entry.index = index
        rows = IndexedRows(index, peek, lambda number: opened(files[number : number + 1])[0])
        return Live([rows, *opened(piece.segments[len(files) :])], piece.span, epoch)

    async def expire(self) -> None:
        self._drop(lambda entry: entry.used < time.monotonic() - _IDLE_FOR)

    def _lose(self, name: str) -> None:
        self._drop(lambda entry: name in entry.files)

    def _drop(self, is_due: Callable[[_Entry], bool]) -> None:
        with self._lock:
            self._entries = {key: entry for key, entry in self._entries.items() if not is_due(entry)}
            self._declare()

    def _seen_before(self, files: tuple[FileRef, ...], span: Span, disk: Disk) -> _Entry | None:
        key = span.tops, *((file.name, file.digest, file.shift) for file in files)
        with self._lock:
            if entry := self._entries.get(key):
                entry.used = time.monotonic()
                return entry
            if len(self._entries) >= _MOST:
                return None
            self._entries[key] = _Entry({file.name for file in files}, time.monotonic())
        for file in files:
            disk.when_gone(file.name, self._lose)
        return None

    def _take_room(self, entry: _Entry, size: int) -> bool:
        with self._lock:
            if fits := self._board.may_index(size - entry.size):
                entry.size = size
                self._declare()
        return fits

    def _declare(self) -> None:
        self._board.keep_indexes(sum(entry.size for entry in self._entries.values()))


def _indexed(files: tuple[FileRef, ...], disk: Disk) -> tuple[FileRef, ...]:
    """The first ones, which are on this disk and change seldom."""
    own = list(takewhile(lambda file: disk.has(file.name) and not file.is_tail, files))
    spare = sum(file.size for file in own) // _SMALL
    while own and (spare := spare - own[-1].size) > 0:
        own.pop()
    return tuple(own)
