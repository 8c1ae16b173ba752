"""Parquet files that were appended to one another.

Only the last footer is read. It knows only its own rows, and counts their places from its own file's start.
"""

import contextlib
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
    spare = source.size() - _TAIL_BYTES - footer.serialized_size - _end_of_rows(footer, source.size())
    for place in range(1, spare + 1, _SEARCH_BYTES):
        source.seek(place)
        if _START.search(source.read(min(_SEARCH_BYTES, spare - place) + _START_BYTES)):
            raise BadRequest("it is several Parquet files joined; save each table in a file of its own")


def _end_of_rows(footer: pq.FileMetaData, size: int) -> int:
    """At least. Arrow's own account of a column ends the process if it is damaged, so a read is watched."""
    blank = _Blank(size)
    filled = [number for number in range(footer.num_row_groups) if footer.row_group(number).num_rows]
    with contextlib.suppress(pa.ArrowException, OSError):
        if filled and footer.num_columns:
            parquet = pq.ParquetFile(blank, metadata=footer, pre_buffer=False)
            parquet.read_row_group(filled[-1], [footer.schema.column(footer.num_columns - 1).path], False)
    return blank.wanted


class _Blank(io.BytesIO):
    """A file of a given size that only notes how far it is asked to read."""

    def __init__(self, size: int) -> None:
        super().__init__()
        self._size, self.wanted = size, len(b"PAR1")

    def seek(self, place: int, whence: int = io.SEEK_SET) -> int:
        return super().seek(place + self._size if whence == io.SEEK_END else place)

    def read(self, size: int | None = None) -> bytes:
        self.wanted = self.tell() + (size or 0)
        raise OSError("it has no content")
