"""Parquet files that were appended to one another.

Only the last footer is read. It knows only its own rows, and counts their places from its own file's start.
"""

import io
import re
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq

from medoid.errors import BadRequest

_SEARCH_BYTES = 1 << 22
_START = re.compile(rb"PAR1\x15[\0\2\4\6][\x15\x19]")  # a file's mark, and the start of a page or a footer
_START_BYTES = 7
_TAIL_BYTES = 8  # the footer's length, and the mark


def refuse_joined(source: Any, footer: pq.FileMetaData) -> None:
    """The footer leaves some bytes unexplained: any indexes, and any earlier files, which lie within them."""
    # Arrow's own account of where a column ends kills the process if it is damaged, so a read is watched.
    _has_last_chunk(blank := _Window(source), footer)
    spare = source.size() - _TAIL_BYTES - footer.serialized_size - blank.wanted
    for place in range(1, spare + 1, _SEARCH_BYTES):
        source.seek(place)
        for start in _START.finditer(source.read(min(_SEARCH_BYTES, spare - place) + _START_BYTES)):
            # A cell may hold a Parquet file too. Counted from there, the footer's places lead to no page.
            if _has_last_chunk(_Window(source, place + start.start()), footer):
                raise BadRequest("it is several Parquet files joined; save each table in a file of its own")


def _has_last_chunk(window: "_Window", footer: pq.FileMetaData) -> bool:
    filled = [number for number in range(footer.num_row_groups) if footer.row_group(number).num_rows]
    if not (filled and footer.num_columns):
        return True
    column = footer.schema.column(footer.num_columns - 1).path
    try:
        parquet = pq.ParquetFile(window, metadata=footer, pre_buffer=False, buffer_size=window.buffer_size)
        return any(map(len, parquet.iter_batches(1, filled[-1:], [column], use_threads=False)))
    except (pa.ArrowException, OSError):
        if window.has_failed:
            raise
        return False


class _Window(io.BytesIO):
    """A file from some place on. Without a place it only notes how far it is asked to read."""

    def __init__(self, source: Any, start: int | None = None) -> None:
        super().__init__()
        self._source, self._start, self._size = source, start, source.size() - (start or 0)
        self.buffer_size = 0 if start is None else 1 << 16  # with none, a whole chunk is asked for at once
        self.wanted, self.has_failed = len(b"PAR1"), False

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
