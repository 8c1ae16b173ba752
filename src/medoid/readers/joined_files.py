"""Files that were appended to one another.

Only the last footer is read. It knows only its own rows, and counts their places from its own file's start.
"""

import io
import re
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq

from medoid.errors import BadRequest

_SEARCH_BYTES = 1 << 22
_PARQUET_START = re.compile(rb"PAR1\x15[\0\2\4\6][\x15\x19]")  # its mark, and the start of a page or footer
_ARROW_START = re.compile(rb"ARROW1\0")
_START_BYTES = 7
_TAIL_BYTES = 8  # the footer's length, and the mark


def joined(kind: str) -> BadRequest:
    return BadRequest(f"it is several {kind} files joined; save each table in a file of its own")


def refuse_joined_parquet(source: Any, footer: pq.FileMetaData) -> None:
    """The footer leaves some bytes unexplained: any indexes, and any earlier files, which lie within them."""
    # Arrow's own account of where a column ends kills the process if it is damaged, so a read is watched.
    _has_last_chunk(blank := _Window(source), footer)
    spare = source.size() - _TAIL_BYTES - footer.serialized_size - blank.wanted
    # A cell may hold such a file too. Counted from there, the footer's places lead to no page.
    if any(_has_last_chunk(window, footer) for window in _later_starts(source, _PARQUET_START, spare)):
        raise joined("Parquet")


def refuse_joined_arrow(source: Any) -> None:
    """Likewise. The last footer is applied to the first file's bytes."""
    explained = whole.wanted if _has_last_batch(whole := _Window(source, 0)) else 0
    if any(map(_has_last_batch, _later_starts(source, _ARROW_START, source.size() - explained))):
        raise joined("Arrow")


def _later_starts(source: Any, start: re.Pattern[bytes], spare: int) -> Iterator["_Window"]:
    for place in range(1, spare + 1, _SEARCH_BYTES):
        source.seek(place)
        for found in start.finditer(source.read(min(_SEARCH_BYTES, spare - place) + _START_BYTES)):
            yield _Window(source, place + found.start())


def _has_last_batch(window: "_Window") -> bool:
    with window.unless_damaged():
        reader, window.wanted = pa.ipc.open_file(window), 0
        if reader.num_record_batches:
            reader.get_batch(reader.num_record_batches - 1)
        return True
    return False


def _has_last_chunk(window: "_Window", footer: pq.FileMetaData) -> bool:
    filled = [number for number in range(footer.num_row_groups) if footer.row_group(number).num_rows]
    if not (filled and footer.num_columns):
        return True
    column = footer.schema.column(footer.num_columns - 1).path
    with window.unless_damaged():
        parquet = pq.ParquetFile(window, metadata=footer, pre_buffer=False, buffer_size=window.buffer_size)
        return any(map(len, parquet.iter_batches(1, filled[-1:], [column], use_threads=False)))
    return False


class _Window(io.BytesIO):
    """A file from some place on. Without a place it only notes how far it is asked to read."""

    def __init__(self, source: Any, start: int | None = None) -> None:
        super().__init__()
        self._source, self._start, self._size = source, start, source.size() - (start or 0)
        self.buffer_size = 0 if start is None else 1 << 16  # with none, a whole chunk is asked for at once
        self.wanted, self.has_failed = len(b"PAR1"), False

    @contextmanager
    def unless_damaged(self) -> Iterator[None]:
        """Only a failure of the file's store is raised."""
        try:
            yield
        except (pa.ArrowException, OSError):
            if self.has_failed:
                raise

    def seek(self, place: int, whence: int = io.SEEK_SET) -> int:
        return super().seek(place + self._size if whence == io.SEEK_END else place)

    def read(self, size: int | None = None) -> bytes:
        self.wanted = self.tell() + (size or 0)
        if self._start is None:
            raise OSError("it has no content")
        self.has_failed = True  # Arrow would report that as it does a bad page
        self._source.seek(self._start + min(self.tell(), self._size))
        data, self.has_failed = self._source.read(size), False
        self.seek(self.tell() + len(data))
        return data
