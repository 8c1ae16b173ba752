"""CSV and TSV files. Every cell is read as text, and a first pass over the whole file decides the types."""

import queue
import re
import weakref
from collections import deque
from collections.abc import Iterator, Mapping
from contextlib import ExitStack, suppress
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv

from medoid.client.readers import cells, csv_header
from medoid.client.readers.files import File
from medoid.client.readers.reader import Reader, widest
from medoid.errors import BadRequest
from medoid.rows.ids import WHOLE_FLOAT, integers_in_text
from medoid.rows.schema import AttributeType
from medoid.rows.vector_columns import FAULT, SAMPLE_ROWS, NoVectors, VectorColumns
from medoid.rows.vector_text import NUMBER, texts_at
from medoid.rows.vectors import usual_length

_BLOCK_BYTES = 1 << 22  # also the longest row
_ROUNDED = r"^[1-9]([.,][0-9]+)?E\+[0-9]+$"
_TOTAL = re.compile(r"(?i)\s*(grand )?(totals?|sum|mean|average):?\s*")
_ADVICE = (
    'The first line must name the columns, with each vector in one quoted cell such as "[0.5, 1]", '
    "or in columns numbered like e0, e1, e2"
)


class CsvReader(Reader):
    is_text = True

    def __init__(self, file: File, vector_column: str | None, has_vectors: bool) -> None:
        super().__init__(file)
        self._first = first = csv_header.read_first_line(file)
        self._skip = first.lines
        self._vectors: VectorColumns | None = None
        ragged: deque[Any] = deque()
        sample = self._sample(ragged)
        self._decimal_comma = csv_header.has_decimal_comma(first, sample)
        made = (
            csv_header.made_names(first, sample, self._decimal_comma) if first.cells and has_vectors else None
        )
        self._columns = made or csv_header.header_names(first)
        if made:
            self._skip = first.skipped
            sample = self._sample(ragged)
            self.notes["$header"] = "it has no header, so its first line is read as a row"
        if has_vectors and sample and len(sample[0]):
            self._find_vectors(dict(zip(self._columns, sample, strict=True)), vector_column)
        elif has_vectors and ragged:
            raise BadRequest(f"row 0: {self._fault(ragged[0])}. {_ADVICE}")
        taken: set[str] = set(self._vectors.columns) if self._vectors else set()
        self.names = [name for name in self._columns if name not in taken]
        self._not_plain: set[str] = set()
        self._not_whole_floats: set[str] = set()
        self._infer_schema(has_vectors)

    def tables(self, columns: Mapping[str, AttributeType], rows: int) -> Iterator[pa.Table]:
        for block in self._blocks():
            table = {
                name: cells.convert(name, block[name], kind, self._decimal_comma)
                for name, kind in columns.items()
            }
            if self._vectors:
                table |= self._vectors.read(block)
                table[FAULT] = pc.coalesce(block[FAULT], table[FAULT])
            yield pa.table(table)

    def _sample(self, ragged: deque[Any]) -> list[pa.Array]:
        """The first rows, by column."""
        return [pc.ascii_trim_whitespace(column) for column in next(self._parse(ragged))[:SAMPLE_ROWS]]

    def _find_vectors(self, sample: dict[str, pa.Array], named: str | None) -> None:
        try:
            self._vectors = VectorColumns(sample, named, self._decimal_comma)
        except NoVectors as error:
            raise NoVectors(f"{error}. {_ADVICE}") from None
        self.vector = self._vectors.name

    def _infer_schema(self, has_vectors: bool) -> None:
        last = {}
        for block in self._blocks():
            if not has_vectors and block[FAULT].null_count < len(block):
                row = pc.index(block[FAULT].is_valid(), True).as_py()
                raise BadRequest(f"row {self.rows + row}: {block[FAULT][row].as_py()}")
            self.rows += len(block)
            if self._vectors and self.dim is None:
                self.dim = usual_length(self._vectors.lists(block))
            for name in self.names:
                self._refuse_swallowed_rows(block[name])
                self._infer_kind(name, block[name])
            last = {name: block[name][-1].as_py() or "" for name in self.names}
        for name, cell in last.items() if self.dim and self.rows > 1 else ():
            if _TOTAL.fullmatch(cell):
                self.not_ids[name] = f"the last row, {cell!r}, is likely no point; delete it, or move it up"
        self.all_null = set(self.names) - self.kinds.keys()
        self.not_integers = self._not_plain & self._not_whole_floats

    def _refuse_swallowed_rows(self, column: pa.Array) -> None:
        """A writer that quotes nothing lets a caption's quote run on to the next one, over whole rows."""
        spanning = column.filter(pc.match_substring(column, "\n"))
        if self.dim and len(spanning):
            delimiters = pc.count_substring(spanning, self._first.delimiter)
            enough = pc.multiply(pc.count_substring(spanning, "\n"), len(self._columns) - 1)
            vector = rf"(?:{NUMBER}[\s,;|]+){{{min(self.dim, 16) - 1}}}{NUMBER}"
            spanning = spanning.filter(pc.greater_equal(delimiters, enough))
            if len(rows := spanning.filter(pc.match_substring_regex(spanning, vector))):
                raise _open_quote(rows[0].as_py())

    def _fault(self, row: Any) -> str:
        found, expected = row.actual_columns, row.expected_columns
        return f"it has {found:,} cells, and the header has {expected:,}: {row.text[:40]!r}"

    def _infer_kind(self, name: str, column: pa.Array) -> None:
        if self.kinds.get(name) != "string" and (kind := cells.kind_of(column, self._decimal_comma)):
            self.kinds[name] = widest([kind, self.kinds.get(name, kind)])
            if kind == "string":
                self.notes |= cells.why_text(name, column, self._decimal_comma)
        present = column.filter(pc.not_equal(column, ""))
        if name not in self._not_plain and integers_in_text(present).null_count:
            self._not_plain.add(name)
        if name not in self._not_whole_floats and pc.match_substring_regex(present, WHOLE_FLOAT).false_count:
            self._not_whole_floats.add(name)
        if name in self._not_plain and len(
            rounded := column.filter(pc.match_substring_regex(column, _ROUNDED))
        ):
            self.not_ids[name] = (
                f"a spreadsheet has rounded IDs, such as {rounded[0]}, so that different ones may now be "
                f"equal; save column {name!r} as text"
            )

    def _blocks(self) -> Iterator[pa.RecordBatch]:
        """Rows of text, and FAULT. A row with the wrong number of cells keeps its place, with none."""
        ragged: deque[Any] = deque()
        done = self._skip  # Arrow numbers rows from 1, counting skipped lines but not empty ones
        for block in self._parse(ragged):
            places: list[int] = []
            faults: dict[int, str] = {}
            while ragged and (place := ragged[0].number - done - 1) <= len(block) + len(places):
                row = ragged.popleft()
                places.append(place)
                if row.text.strip(self._first.delimiter + " \t\x1a"):
                    self._refuse_swallowed_rows(pa.array([row.text]))
                    faults[place] = self._fault(row)
            count = len(block) + len(places)
            done += count
            if places:
                is_ragged = np.isin(np.arange(count), places)
                block = block.take(pa.array(np.cumsum(~is_ragged) - 1, mask=is_ragged))
            if self._first.padded:
                block = pa.record_batch([pc.ascii_trim(column, " ") for column in block], schema=block.schema)
            block = block.rename_columns(self._columns).append_column(FAULT, texts_at(faults, count))
            block = self._without_filler(block)
            if len(block):
                yield block

    def _parse(self, ragged: deque[Any]) -> Iterator[pa.RecordBatch]:
        columns = pa.schema([(str(n), pa.string()) for n in range(len(self._first.cells))])
        if self._first.is_last and self._skip == self._first.lines:
            yield pa.RecordBatch.from_pylist([], columns)
            return
        last = ""
        try:
            for block in _parsed(self.file, self._first.delimiter, columns, self._skip, ragged):
                last = block[-1][-1].as_py() if len(block) else last
                yield block
        except pa.ArrowInvalid as error:
            if "invalid UTF8" in str(error):
                raise UnicodeError from None
            if "straddl" in str(error):
                raise BadRequest(
                    f"a row is over {_BLOCK_BYTES >> 20} MiB, or a quote is never closed"
                ) from None
            raise
        # Arrow lets a quote that is never closed swallow the rest of the file.
        if "\n" in last and not self._ends_in_a_quote():
            raise _open_quote(last)
        yield pa.RecordBatch.from_pylist([], columns)  # so that ragged rows at the very end get their place

    def _ends_in_a_quote(self) -> bool:
        with self.file.stream() as source:
            end = b"".join(deque(iter(lambda: source.read(_BLOCK_BYTES), b""), 2))
        return end.rstrip(b" \r\n\x1a").endswith(b'"')

    def _without_filler(self, block: pa.RecordBatch) -> pa.RecordBatch:
        """Drop rows of empty cells, and the header's repeats in files that were joined."""
        names = [cell.strip() for cell in self._first.cells]
        has_header = self._vectors and self._skip == self._first.lines
        for filler in ([""] * len(names), names) if has_header else ([""] * len(names),):
            is_filler = block[FAULT].is_null()
            for column, text in zip(block, filler, strict=False):
                if not pc.any(is_filler).as_py():
                    break
                is_filler = pc.and_(is_filler, pc.equal(pc.utf8_trim(column, " \ufeff").fill_null(""), text))
            else:
                block = block.filter(pc.invert(is_filler))
        return block


def _parsed(file: File, delimiter: str, columns: pa.Schema, skip: int, ragged: deque[Any]) -> Iterator[Any]:
    """Arrow reads ahead on a thread of its own, which aborts the process if it touches a Python object during
    the exit. So Arrow is made to let go of `set_aside` before this ends, or else before the exit begins."""

    def set_aside(row: Any) -> str:
        ragged.append(row)
        return "skip"

    def let_go() -> None:
        held.clear()
        with suppress(queue.Empty):
            released.get(timeout=5 if watch() else 0)

    released = queue.SimpleQueue[object]()
    watch = weakref.ref(set_aside, released.put)  # not Python code, which could be stopped midway
    held = [
        pyarrow.csv.ParseOptions(delimiter=delimiter, newlines_in_values=True, invalid_row_handler=set_aside)
    ]
    del set_aside
    reading = pyarrow.csv.ReadOptions(
        use_threads=False, block_size=_BLOCK_BYTES, skip_rows=skip, column_names=columns.names
    )
    with file.stream() as source, ExitStack() as stack:
        stack.callback(weakref.finalize(file, let_go))
        held.append(
            pyarrow.csv.open_csv(source, reading, held[0], pyarrow.csv.ConvertOptions(column_types=columns))
        )
        while (block := next(held[1], None)) is not None:
            yield block


def _open_quote(text: str) -> BadRequest:
    return BadRequest(
        f"a quote is never closed in its row, so that later rows are taken as text, at {text[:40]!r}; "
        "save the file with its text quoted"
    )
