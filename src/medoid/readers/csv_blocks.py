"""A CSV file's cells, a block of whole rows at a time.

The rows are cut here, since Arrow's own cuts lose a line feed (its issue 51368), and it passes bad quotes.
"""

import re
from collections.abc import Iterator
from typing import Any, NamedTuple, Self

import pyarrow as pa
import pyarrow.csv

from medoid.errors import BadRequest
from medoid.readers.csv_header import FirstLine
from medoid.readers.files import File

BLOCK_BYTES = 1 << 22  # also the longest row

_QUOTED = rb'"[^"]*+(?:""[^"]*+)*+"'


class BadQuotes(BadRequest):
    @classmethod
    def at(cls, text: str) -> Self:
        return cls(
            f"a quote closes in the middle of a cell, or is never closed in its row, at {text[:60]!r}; save "
            "the file with all its text quoted and the quotes within it doubled (in Spark, with escape='\"')"
        )


class Ragged(NamedTuple):
    """A row with the wrong number of cells."""

    place: int  # among the block's rows, counting the ragged ones
    cells: int
    text: str


def parsed(
    file: File, first: FirstLine, skip: int
) -> Iterator[tuple[pa.RecordBatch, list[Ragged], memoryview]]:
    """The rows after `skip` lines, as text in numbered columns and as bytes. There is always one block."""
    columns = pa.schema([(str(n), pa.string()) for n in range(len(first.cells))])
    for rows in _whole_rows(file, first, skip) if first.cells else ():
        yield *_cells(rows, first, columns), rows
    yield pa.RecordBatch.from_pylist([], columns), [], memoryview(b"")


def quoting(rows: memoryview, first: FirstLine) -> set[tuple[int, bool]]:
    """The columns with a value in these rows, each with whether that is quoted. None if nothing is."""
    found, place, gap, data = set(), 0, first.delimiter.encode(), bytes(rows)
    cells = rb'(%b|[^"%b\r\n]*+)([%b]|[\r\n]+)|(?s:.+)' % (_QUOTED, gap, gap)
    for cell, end in re.findall(cells, data) if first.has_quotes and b'"' in data else ():
        if cell.strip(b'"'):
            found.add((place, cell.startswith(b'"')))
        place = place + 1 if end == gap else 0
    return found


def _whole_rows(file: File, first: FirstLine, skip: int) -> Iterator[memoryview]:
    delimiter = first.delimiter.encode()
    gap, padding = re.escape(delimiter), b" \t\x1a".replace(delimiter, b"")
    # A quote opens only at the start of a cell, and then must close at its end.
    row = rb'[^"\r\n]*+(?:(?:(?<![^%b\r\n])%b(?=[%b]*+[%b\r\n])|(?<=[^%b\r\n])")[^"\r\n]*+)*+'
    row = row % (gap, _QUOTED, padding, gap, gap) if first.has_quotes else rb"[^\r\n]*+"
    rows = re.compile(rb"(?:%b(?:\r?\n|\r(?!\Z)))*+" % row)
    with file.stream() as source:
        data = source.read(BLOCK_BYTES).removeprefix(b"\xef\xbb\xbf")
        data = re.sub(rb"\A(?:[^\r\n]*+(?:\r\n?|\n|\Z)){%d}" % skip, b"", data, count=1)
        while True:
            more = source.read(BLOCK_BYTES - len(data) if len(data) < BLOCK_BYTES else 1)
            data += more or b"\n" * (not data.endswith(b"\n") and bool(data))
            is_plain = b'"' not in data and b"\n" in data
            end = data.rfind(b"\n") + 1 if is_plain else _end(rows, data)
            if end:
                yield memoryview(data)[:end]
            data = data[end:]
            quote = data[_end(re.compile(row), data) :]  # where the next row stops being sound, if it does
            if re.match(rb"%b[%b]*+[^%b\r\n]" % (_QUOTED, padding, gap), quote) or (data and not more):
                raise BadQuotes.at(str(quote[:200], errors="replace"))
            if len(data) > BLOCK_BYTES:
                raise BadQuotes(f"a row is over {BLOCK_BYTES >> 20} MiB, or a quote is never closed")
            if not more:
                return


def _end(pattern: re.Pattern[bytes], data: bytes) -> int:
    return match.end() if (match := pattern.match(data)) else 0


def _cells(rows: memoryview, first: FirstLine, columns: pa.Schema) -> tuple[pa.RecordBatch, list[Ragged]]:
    ragged = []

    def set_aside(row: Any) -> str:
        ragged.append(Ragged(row.number - 2, row.actual_columns, row.text))
        return "skip"

    # Arrow reads ahead on a thread, which aborts the process if it frees Python's bytes during the exit.
    # The line that it skips keeps it from taking the first character of a row for a byte order mark.
    own = pa.allocate_buffer(len(rows) + 1)
    view = memoryview(own).cast("B")
    view[:1], view[1:] = b"\n", rows
    try:
        table = pyarrow.csv.read_csv(
            pa.BufferReader(own),
            pyarrow.csv.ReadOptions(
                use_threads=False, block_size=own.size + 1, skip_rows=1, column_names=columns.names
            ),
            pyarrow.csv.ParseOptions(
                delimiter=first.delimiter,
                quote_char=first.has_quotes and '"',
                newlines_in_values=True,
                ignore_empty_lines=not first.has_empty_rows,
                invalid_row_handler=set_aside,
            ),
            pyarrow.csv.ConvertOptions(column_types=columns),
        )
    except pa.ArrowInvalid as error:
        if "invalid UTF8" in str(error):
            raise UnicodeError from None
        raise
    return pa.record_batch([column.combine_chunks() for column in table.columns], schema=columns), ragged
