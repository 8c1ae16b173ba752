"""CSV and TSV files. Every cell is read as text, and a first pass over the whole file decides the types."""

from collections import deque
from collections.abc import Iterator, Mapping
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv

from medoid.client.readers import cells
from medoid.client.readers.csv_header import find_vector_cells, read_header
from medoid.client.readers.files import File
from medoid.client.readers.reader import FAULT, Reader, widest
from medoid.errors import BadRequest
from medoid.rows.ids import WHOLE_FLOAT, integers_in_text
from medoid.rows.schema import VECTOR, AttributeType, IdType, from_matrix
from medoid.rows.vectors import check_dim, usual_length

_BLOCK_BYTES = 1 << 22  # also the longest row


class CsvReader(Reader):
    is_text = True

    def __init__(self, file: File, vector_column: str | None, has_vectors: bool) -> None:
        super().__init__(file)
        self._header = header = read_header(file)
        self._decimal_comma = header.delimiter != "," and header.decimal_comma
        self._vector = find_vector_cells(header, vector_column) if has_vectors and header.has_rows else []
        if len(self._vector) > 1:
            self.dim = check_dim(len(self._vector))
        taken = set(self._vector)
        self._positions = {name: n for n, name in enumerate(header.names) if name and n not in taken}
        self.names = list(self._positions)
        self._not_integers: set[str] = set()
        self._not_whole_floats: set[str] = set()
        self._rounded: dict[str, str] = {}
        self._survey(has_vectors)

    def id_type(self, name: str) -> IdType:
        if name in self._rounded:
            raise BadRequest(
                f"{self.file.name}: a spreadsheet has rounded IDs, such as {self._rounded[name]}, so that "
                f"different ones may now be equal; save column {name!r} as text"
            )
        return "string" if name in self._not_integers & self._not_whole_floats else "int64"

    def tables(self, columns: Mapping[str, AttributeType], rows: int) -> Iterator[pa.Table]:
        for block in self._blocks():
            table = {
                name: cells.convert(name, block[self._positions[name]], kind, self._decimal_comma)
                for name, kind in columns.items()
            }
            if self._vector:
                table[VECTOR], wrong = self._vectors(block)
                table[FAULT] = (
                    pc.coalesce(block[FAULT], _faults(wrong, len(block))) if wrong else block[FAULT]
                )
            yield pa.table(table)

    def _survey(self, has_vectors: bool) -> None:
        for block in self._blocks():
            if not has_vectors and block[FAULT].null_count < len(block):
                row = pc.index(block[FAULT].is_valid(), True).as_py()
                raise BadRequest(f"row {self.rows + row}: {block[FAULT][row].as_py()}")
            self.rows += len(block)
            if len(self._vector) == 1 and self.dim is None:
                self.dim = usual_length(pa.chunked_array([cells.split_vectors(block[self._vector[0]])]))
            for name, position in self._positions.items():
                self._survey_column(name, block[position])
        self.all_null = set(self.names) - self.kinds.keys()

    def _survey_column(self, name: str, column: pa.Array) -> None:
        if self.kinds.get(name) != "string" and (kind := cells.kind_of(column, self._decimal_comma)):
            self.kinds[name] = widest([kind, self.kinds.get(name, kind)])
        present = column.filter(pc.not_equal(column, ""))
        if name not in self._not_integers and integers_in_text(present).null_count:
            self._not_integers.add(name)
        if name not in self._not_whole_floats and pc.match_substring_regex(present, WHOLE_FLOAT).false_count:
            self._not_whole_floats.add(name)
        if name in self._not_integers and name not in self._rounded:
            rounded = column.filter(pc.match_substring_regex(column, r"^[1-9]([.,][0-9]+)?E\+[0-9]+$"))
            if len(rounded):
                self._rounded[name] = rounded[0].as_py()

    def _vectors(self, block: pa.RecordBatch) -> tuple[pa.Array, dict[int, str]]:
        """The vectors, and for each row that has one, a value that is not a number."""
        if len(self._vector) == 1:
            lists = cells.split_vectors(block[self._vector[0]])
            values, wrong = cells.numbers(lists.values)
            rows = np.searchsorted(lists.offsets.to_numpy(), list(wrong), "right") - 1
            vectors = pa.ListArray.from_arrays(lists.offsets, values, mask=lists.is_null())
        else:
            texts = pa.concat_arrays([block[position] for position in self._vector])
            values, wrong = cells.numbers(texts, self._decimal_comma)
            rows = np.array(list(wrong), int) % len(block)
            vectors = from_matrix(np.ascontiguousarray(values.reshape(-1, len(block)).T))
        return vectors, dict(zip(rows.tolist(), wrong.values(), strict=True))

    def _blocks(self) -> Iterator[pa.RecordBatch]:
        """Rows of text, and FAULT. A row with the wrong number of cells keeps its place, with none."""
        if not self._header.has_rows:
            return
        ragged: deque[Any] = deque()
        done = self._header.lines  # Arrow numbers rows from 1, counting skipped lines but not empty ones
        for block in self._parse(ragged):
            places: list[int] = []
            faults: dict[int, str] = {}
            while ragged and (place := ragged[0].number - done - 1) <= len(block) + len(places):
                row = ragged.popleft()
                places.append(place)
                if row.text.strip(self._header.delimiter + " \t\x1a"):
                    faults[place] = (
                        f"it has {row.actual_columns:,} cells, and the header has {row.expected_columns:,}: "
                        f"{row.text[:40]!r}"
                    )
            count = len(block) + len(places)
            done += count
            if places:
                is_ragged = np.isin(np.arange(count), places)
                block = block.take(pa.array(np.cumsum(~is_ragged) - 1, mask=is_ragged))
            if self._header.padded:
                block = pa.record_batch([pc.ascii_trim(column, " ") for column in block], schema=block.schema)
            block = self._without_filler(block.append_column(FAULT, _texts(faults, count)))
            if len(block):
                yield block

    def _parse(self, ragged: deque[Any]) -> Iterator[pa.RecordBatch]:
        def set_aside(row: Any) -> str:
            ragged.append(row)
            return "skip"

        columns = pa.schema([(str(n), pa.string()) for n in range(len(self._header.names))])
        last = ""
        with self.file.stream() as source:
            try:
                for block in pyarrow.csv.open_csv(
                    source,
                    pyarrow.csv.ReadOptions(
                        use_threads=False,
                        block_size=_BLOCK_BYTES,
                        skip_rows=self._header.lines,
                        column_names=columns.names,
                    ),
                    pyarrow.csv.ParseOptions(
                        delimiter=self._header.delimiter,
                        newlines_in_values=True,
                        invalid_row_handler=set_aside,
                    ),
                    pyarrow.csv.ConvertOptions(column_types=columns),
                ):
                    last = block[-1][-1].as_py() if len(block) else last
                    yield block
            except pa.ArrowInvalid as error:
                if "invalid UTF8" in str(error):
                    raise UnicodeError from None
                raise
        # Arrow lets a quote that is never closed swallow the rest of the file.
        if "\n" in last and last.split("\n")[1].count(self._header.delimiter) >= max(len(columns) - 1, 1):
            raise BadRequest(f"a quote is never closed, at {last[:40]!r}")
        yield pa.RecordBatch.from_pylist([], columns)  # so that ragged rows at the very end get their place

    def _without_filler(self, block: pa.RecordBatch) -> pa.RecordBatch:
        """Drop rows of empty cells, and the header's repeats in files that were joined."""
        names = self._header.names
        for filler in ([""] * len(names), names) if self._vector else ([""] * len(names),):
            is_filler = block[FAULT].is_null()
            for column, text in zip(block, filler, strict=False):
                if not pc.any(is_filler).as_py():
                    break
                is_filler = pc.and_(is_filler, pc.equal(pc.utf8_trim(column, " \ufeff").fill_null(""), text))
            else:
                block = block.filter(pc.invert(is_filler))
        return block


def _faults(wrong: dict[int, str], count: int) -> pa.Array:
    return _texts(
        {row: f"the vector holds {text[:40]!r}, not a number" for row, text in wrong.items()}, count
    )


def _texts(by_row: dict[int, str], count: int) -> pa.Array:
    return pa.array(map(by_row.get, range(count)), pa.string()) if by_row else pa.nulls(count, pa.string())
