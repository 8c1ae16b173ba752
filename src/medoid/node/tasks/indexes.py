"""The indexes that a node keeps of its own segments, for the shares that filters read again and again.

An index goes with the first of its files to be deleted, so a purge reaches it.
"""

import threading
import time
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from itertools import takewhile

import numpy as np

from medoid.node.reading import Reading
from medoid.node.tasks.cache import Cache
from medoid.protocol.files import FileRef, Piece
from medoid.rows.schema import Schema
from medoid.storage.disk import Disk
from medoid.storage.index import Index, IndexedRows
from medoid.storage.live import Live
from medoid.storage.sorted_rows import SortedRows

_ROOM = 0.6  # of that for tables. None makes way for another: jobs read in a cycle, and would find none
_IDLE_FOR = 600.0  # seconds
_SMALL = 64  # the last files, up to one part in so many, are left out: inserts soon replace them
_MOST = 4096  # shares that a node remembers


@dataclass(eq=False)
class _Entry:
    used: float
    index: Index | None = None
    """None after the first read. Making one takes longer than a read, so a lone job is better off without."""


class Indexes:
    """Any thread may call these."""

    def __init__(self, cache: Cache) -> None:
        self._cache = cache
        self._entries: dict[tuple[object, ...], _Entry] = {}
        self._names: dict[tuple[object, ...], set[str]] = {}
        self._lock = threading.Lock()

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
        files = _indexed(piece.segments, disk)
        if not (files and schema.dim):
            return None

        def opened(some: tuple[FileRef, ...]) -> list[SortedRows]:
            open(own := Piece(some, piece.span))
            return reading.segments(own)

        def peek(number: int, start: int, rows: np.ndarray, into: np.ndarray) -> bool:
            return disk.peek(files[number].name, start, rows, into)

        key = piece.span.tops, *((file.name, file.digest, file.shift) for file in files)
        if not (entry := self._seen_before(key, files, disk)):
            return None
        if not ((index := entry.index) and index.columns.issuperset(schema.attributes)):
            columns = {*schema.attributes, *(index.columns if index else ())}
            if not reading.open(files) or not (index := self._made(opened(files), piece, columns)):
                return None
            reading.settle()
            entry.index = index
        rows = IndexedRows(index, peek, lambda number: opened(files[number : number + 1])[0])
        return Live([rows, *opened(piece.segments[len(files) :])], piece.span, epoch)

    def drop(self, name: str) -> None:
        self._drop(lambda key: name in self._names[key])

    async def expire(self) -> None:
        self._drop(lambda key: self._entries[key].used < time.monotonic() - _IDLE_FOR)

    def _drop(self, is_due: Callable[[tuple[object, ...]], bool]) -> None:
        with self._lock:
            for key in list(filter(is_due, self._entries)):
                del self._entries[key], self._names[key]

    def _seen_before(self, key: tuple[object, ...], files: tuple[FileRef, ...], disk: Disk) -> _Entry | None:
        with self._lock:
            if entry := self._entries.get(key):
                entry.used = time.monotonic()
                return entry
            if len(self._entries) >= _MOST:
                return None
            self._entries[key], self._names[key] = _Entry(time.monotonic()), {file.name for file in files}
        for file in files:
            disk.when_gone(file.name, self.drop)
        return None

    def _made(self, segments: list[SortedRows], piece: Piece, columns: set[str]) -> Index | None:
        size = Index.size(segments, piece.span, columns)
        return (
            self._cache.if_room(size, _ROOM, partial(Index, segments, piece.span, columns)) if size else None
        )


def _indexed(files: tuple[FileRef, ...], disk: Disk) -> tuple[FileRef, ...]:
    """The first ones, which are on this disk and change seldom."""
    own = list(takewhile(lambda file: disk.has(file.name) and not file.is_tail, files))
    spare = sum(file.size for file in own) // _SMALL
    while own and (spare := spare - own[-1].size) > 0:
        own.pop()
    return tuple(own)
