"""CSV and TSV files. Every cell is read as text, and a first pass over the whole file decides the types."""

import re
from collections.abc import Iterator

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from medoid.errors import BadRequest
from medoid.readers import cells, csv_header
from medoid.readers.cells import SPELLINGS
from medoid.readers.csv_blocks import BadQuotes, Ragged, parsed, quoting
from medoid.readers.csv_quotes import RunawayQuotes
from medoid.readers.files import File
from medoid.readers.reader import Columns, Reader, as_floats, widest
from medoid.readers.spreadsheet import unescape_text
from medoid.rows.attributes import Column
from medoid.rows.columns import is_result
from medoid.rows.schema import AttributeType
from medoid.rows.vector_columns import FAULT, SAMPLE_ROWS, NoVectors, VectorColumns
from medoid.rows.vector_text import NUMBER, texts_at
from medoid.rows.vectors import usual_length

_TOTAL = re.compile(r"(?i)\s*(grand )?(totals?|sum|mean|average):?\s*")
_EMPTY = "its cells are all empty, so the vector is missing; if it is only a blank line, delete it"
_ADVICE = (
    'The first line must name the columns, with each vector in one quoted cell such as "[0.5, 1]", '
    "or in columns numbered like e0, e1, e2"
)


class CsvReader(Reader):
    is_text = True

    def __init__(self, file: File, vector_column: str | None, has_vectors: bool, is_metadata: bool) -> None:
        self._is_metadata = is_metadata
        try:
            self._open(file, vector_column, has_vectors, has_quotes=True)
        except BadQuotes as error:
            if self._first.delimiter != "\t" or '\\"' in str(error):  # an escape shows that quoting was meant
                raise
            self._open(file, vector_column, has_vectors, has_quotes=False)  # as TSV is defined

    def _open(self, file: File, vector_column: str | None, has_vectors: bool, has_quotes: bool) -> None:
        super().__init__(file)
        self._first = first = csv_header.read_first_line(file, has_quotes)
        self._skip, self._has_vectors = first.lines, has_vectors
        self._vectors: VectorColumns | None = None
        self._kept: int | None = None  # how many rows there are, if the empty ones count
        sample, ragged = self._sample()
        self._decimal_comma = csv_header.has_decimal_comma(first, sample)
        made = (
            csv_header.made_names(first, sample, self._decimal_comma) if first.cells and has_vectors else None
        )
        self._columns = made or csv_header.header_names(first)
        self._is_result = is_result(self._columns)
        if self._is_result:
            self._columns = unescape_text(pa.array(self._columns)).to_pylist()
        if made:
            self._skip = first.skipped - first.gaps
            sample, ragged = self._sample()
            self.notes["$header"] = "it has no header, so its first line is read as a row"
        if has_vectors and sample and len(sample[0]):
            self._find_vectors(dict(zip(self._columns, sample, strict=True)), vector_column)
        elif has_vectors and ragged:
            raise BadRequest(f"row 0: {self._fault(ragged[0])}. {_ADVICE}")
        taken: set[str] = set(self._vectors.columns) if self._vectors else set()
        self.names = [name for name in self._columns if name not in taken]
        self._spellings = {name: set(SPELLINGS) for name in self.names}
        self.versions = {name: set() for name in self.names}
        self._infer_schema()

    def keep_empty_rows(self, at_the_end: bool) -> None:
        self.rows = self._kept = self._all_rows if at_the_end else self._up_to_the_last
        if self.rows and self._has_vectors and not self._vectors:
            raise BadRequest(f"{self.file.name} has only empty rows, which would take numbers; leave it out")

    def tables(self, columns: Columns, rows: int, alone: bool = False) -> Iterator[pa.Table]:
        done = 0
        for block, _ in self._blocks():
            block = _without(block, _are_empty(block)) if self._kept is None else block[: self._kept - done]
            if not len(block):
                continue
            done += len(block)
            table = {name: self._convert(name, block[name], kind) for name, kind in columns.items()}
            if self._vectors and not alone:
                table |= self._vectors.read(block)
                table[FAULT] = pc.if_else(_are_empty(block), _EMPTY, pc.coalesce(block[FAULT], table[FAULT]))
            elif not (alone or self._is_metadata):
                table[FAULT] = block[FAULT]
            yield pa.table(table)

    def as_ids(self, column: Column) -> Column:
        """A list or a table of entries may have been cut out of a result, and still have its escapes."""
        return column if self._has_vectors or self._is_result else unescape_text(column)

    def _convert(self, name: str, column: pa.Array, kind: AttributeType) -> pa.Array:
        column = unescape_text(column) if self._is_result else column
        if self._spellings[name] == {"savetxt"}:
            column = cells.convert(name, column, "float64").cast(pa.int64()).cast(pa.string())
        return cells.convert(name, column, kind, self._decimal_comma)

    def _sample(self) -> tuple[list[pa.Array], list[Ragged]]:
        """The first rows that have values, by column, and the ragged ones beside them."""
        seen: list[Ragged] = []
        for block, ragged, _ in parsed(self.file, self._first, self._skip):
            seen = seen or ragged
            if len(block := _without(block, _are_all(block, [""] * block.num_columns))):
                break
        return [pc.ascii_trim_whitespace(column) for column in block[:SAMPLE_ROWS]], seen

    def _find_vectors(self, sample: dict[str, pa.Array], named: str | None) -> None:
        try:
            self._vectors = VectorColumns(sample, named, self._decimal_comma)
        except NoVectors as error:
            raise NoVectors(f"{error}. {_ADVICE}") from None
        self.vector = self._vectors.name

    def _infer_schema(self) -> None:
        last, quotes = {}, set[tuple[int, bool]]()
        runaways = RunawayQuotes(self._first)
        self._all_rows, self._up_to_the_last = 0 if self._first.cells else self._first.gaps, 0
        for whole, text in self._blocks():
            are_empty = _are_empty(whole)
            block, self._all_rows = _without(whole, are_empty), self._all_rows + len(whole)
            if not len(block):
                continue
            self._up_to_the_last = self._all_rows - int(are_empty[::-1].argmin())
            if self._is_metadata and block[FAULT].null_count < len(block):
                row = pc.index(block[FAULT].is_valid(), True).as_py()
                raise BadRequest(f"row {self.rows + row}: {block[FAULT][row].as_py()}")
            self.rows += len(block)
            if self._vectors and self.dim is None:
                self.dim = usual_length(self._vectors.lists(block))
            if not (self._has_vectors or self._is_metadata or self._is_result):
                runaways.weigh(block.columns[:-1], text)
            known = len(self.kinds)
            for name in self.names:
                self._refuse_swallowed_rows(block[name])
                self._infer_kind(name, block[name])
            if len(self.kinds) > known:  # the first values of some column
                quotes |= quoting(text, self._first)
            last = {name: block[name][-1].as_py() or "" for name in self.names}
        runaways.refuse()
        may_add_up = self.rows > 1 and len(self._columns) > 1 and not self._is_metadata
        for name, cell in last.items() if may_add_up else ():
            if _TOTAL.fullmatch(cell):
                self.not_ids[name] = f"the last row, {cell!r}, is likely no point; delete it, or move it up"
        self._heed_quotes(quotes)
        self.all_null = set(self.names) - self.kinds.keys()
        self.untyped = dict.fromkeys(self.all_null, "string")  # NA is text, if other files have text there
        self.not_integers = {name for name, spellings in self._spellings.items() if not spellings}
        doubted = () if self._is_result and quotes else self.not_integers
        self.not_ids = {name: why for name, why in self.not_ids.items() if name in doubted}
        self.versions = {
            name: each for name, each in self.versions.items() if self.kinds.get(name) == "float64"
        }
        self.has_gaps = self._up_to_the_last > self.rows

    def _heed_quotes(self, quotes: set[tuple[int, bool]]) -> None:
        """A file that does not quote everything says what is text. In medoid's own, even "7" is."""
        quoted = {name for at, name in enumerate(self._columns) if (at, True) in quotes}
        for name in quoted.intersection(self.names):
            is_code = self.kinds.get(name) in ("int64", "float64") and "plain" not in self._spellings[name]
            if not all(is_quoted for _, is_quoted in quotes) and (is_code or self._is_result):
                self.kinds[name], self._spellings[name] = "string", set()
                self.notes.pop(name, None)
            elif is_code:
                self.notes[name] = f"column {name!r} is read as numbers, since every cell has quotes"

    def _refuse_swallowed_rows(self, column: pa.Array, is_ragged: bool = False) -> None:
        """A writer that quotes nothing lets a caption's quote run on to the next one, over whole rows."""
        spanning, is_tsv = column.filter(pc.match_substring(column, "\n")), self._first.delimiter == "\t"
        if (
            len(spanning)
            and (self.dim or is_tsv or (is_ragged and not self._has_vectors))
            and not self._is_result
        ):
            delimiters = pc.count_substring(spanning, self._first.delimiter)
            enough = pc.multiply(pc.count_substring(spanning, "\n"), len(self._columns) - 1)
            vector = rf"(?:{NUMBER}[\s,;|]+){{{min(self.dim, 16) - 1}}}{NUMBER}" if self.dim else ""
            spanning = spanning.filter(pc.greater_equal(delimiters, enough))
            if len(rows := spanning.filter(pc.match_substring_regex(spanning, vector))):
                raise BadQuotes.at(rows[0].as_py())

    def _fault(self, row: Ragged) -> str:
        return f"it has {row.cells:,} cells, and the header has {len(self._columns):,}: {row.text[:40]!r}"

    def _infer_kind(self, name: str, column: pa.Array) -> None:
        if self.kinds.get(name) != "string" and (kind := cells.kind_of(column, self._decimal_comma)):
            self.kinds[name] = widest([kind, self.kinds.get(name, kind)])
            if kind == "string":
                self.notes |= cells.why_text(name, column, self._decimal_comma)
        if self.kinds.get(name) in ("int64", "float64") and len(cells.long_integers(column)):
            self.long_integers.add(name)
        is_open = self.kinds.get(name) == "float64" and as_floats(name) not in self.notes
        if is_open and (padded := cells.padded_number(column, self._decimal_comma)):
            self.notes[as_floats(name)] = (
                f"column {name!r} is read as numbers, so {padded!r} is {float(padded)}; "
                f"if it holds versions, add --types {name}=string"
            )
        known = self.versions.pop(name, None)
        if known is not None and (texts := cells.versions(column, known, self._decimal_comma)) is not None:
            self.versions[name] = texts
        if len(present := column.filter(pc.not_equal(column, ""))):
            self._spellings[name] = {how for how in self._spellings[name] if SPELLINGS[how](present)}
        if "plain" not in self._spellings[name] and name not in self.not_ids:
            self.note_rounded(name, cells.rounded(column))

    def _blocks(self) -> Iterator[tuple[pa.RecordBatch, memoryview]]:
        """Rows of text, and FAULT. A row with the wrong number of cells keeps its place, with none."""
        header = [cell.strip() for cell in self._first.cells]
        for block, ragged, text in parsed(self.file, self._first, self._skip):
            count = len(block) + len(ragged)
            faults: dict[int, str] = {}
            for row in ragged:
                if row.text.strip(self._first.delimiter + " \t\x1a"):
                    self._refuse_swallowed_rows(pa.array([row.text]), is_ragged=True)
                    faults[row.place] = self._fault(row)
            is_ragged = np.isin(np.arange(count), [row.place for row in ragged])
            if ragged:
                block = block.take(pa.array(np.cumsum(~is_ragged) - 1, mask=is_ragged))
            if self._first.padded:
                block = pa.record_batch([pc.ascii_trim(column, " ") for column in block], schema=block.schema)
            block = block.rename_columns(self._columns).append_column(FAULT, texts_at(faults, count))
            block = _without(block, is_ragged & ~np.isin(np.arange(count), list(faults)))
            # Files that were joined repeat the header. In a lone column of words, it may be one of them.
            if (self._vectors or len(header) > 1) and self._skip == self._first.lines:
                block = _without(block, _are_all(block, header))
            if len(block):
                yield block, text


def _are_all(block: pa.RecordBatch, texts: list[str]) -> np.ndarray:
    """Which rows have just these cells."""
    are_same = np.ones(len(block), bool)
    for column, text in zip(block, texts, strict=False):
        if not are_same.any():
            break
        same = pc.equal(pc.utf8_trim(column, " \ufeff"), text)
        are_same &= same.fill_null(False).to_numpy(zero_copy_only=False)
    return are_same


def _are_empty(block: pa.RecordBatch) -> np.ndarray:
    return _are_all(block, [""] * (block.num_columns - 1))


def _without(block: pa.RecordBatch, unwanted: np.ndarray) -> pa.RecordBatch:
    return block.filter(~unwanted) if unwanted.any() else block
