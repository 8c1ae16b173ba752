"""Files whose columns have types: Parquet, and Arrow's own (Feather, and Hugging Face's saved data sets)."""

import copy
import re
from abc import abstractmethod
from bisect import bisect_right
from collections.abc import Iterable, Iterator, Sequence
from itertools import accumulate, pairwise
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from medoid.api.export import attributes_in, stamp_in
from medoid.errors import BadRequest
from medoid.readers.files import File, reading
from medoid.readers.joined_files import refuse_joined_arrow, refuse_joined_parquet
from medoid.readers.reader import Columns, Reader
from medoid.rows.attributes import Column, attribute_type, decoded, is_text
from medoid.rows.class_labels import class_names, named_classes
from medoid.rows.columns import check_distinct, flattened, has_lost_its_rows, index_names, named_ranges
from medoid.rows.flat_tensors import shape_columns
from medoid.rows.ids import as_id_column
from medoid.rows.origins import origins_in
from medoid.rows.schema import AttributeType
from medoid.rows.vector_columns import SAMPLE_ROWS, VectorColumns
from medoid.rows.vectors import usual_length, vector_type_of

NO_END, OF_ICEBERG = "$end", "$iceberg"  # topics of notes

_SCAN_ROWS = 1 << 16
_TEXT_ROWS = 256  # read at a time, since nothing says beforehand how far their texts unfold
_PIECE_BYTES = 1 << 26
_ICEBERGS_NAME = re.compile(r"[0-9]{5}-[0-9]+-[0-9a-f-]{36}.*")
_LONE_BATCH = "its stream has one batch and no end mark, so it may be cut short after that batch"


class TypedReader(Reader):
    _first = 0  # the row at which `_batches` begins

    def __init__(self, file: File, vector_column: str | None, has_vectors: bool) -> None:
        super().__init__(file)
        self._vectors: VectorColumns | None = None
        self._schema = self._infer_schema()
        if not (has_vectors or self.rows) and has_lost_its_rows(self._schema):
            raise BadRequest(
                "it is a frame's index alone, whose rows were not saved; use reset_index() first"
            )
        empty = pa.Table.from_batches([], self._schema)
        self.stamp, self.origins = stamp_in(self._schema), origins_in(empty)
        self.exported = attributes_in(self._schema)
        self.index = index_names(self._schema)
        self._ranges = named_ranges(self._schema, self.rows)
        empty = self._whole(empty, 0)
        check_distinct(empty.column_names)
        self._classes = class_names(empty.schema.with_metadata(self._schema.metadata or {}))
        self.class_labels = set(self._classes)
        if has_vectors and (self.rows or self.stamp):
            self._find_vectors(empty, vector_column or self._exported_vectors(empty.schema))
        for field in empty.schema:
            if self._vectors is None or field.name not in self._vectors.columns:
                self.names.append(field.name)
                if kind := self._kind(field):
                    self.kinds[field.name] = kind
                elif not pa.types.is_null(field.type):
                    self.unusable[field.name] = str(field.type)
                else:
                    self.all_null.add(field.name)

    @abstractmethod
    def _infer_schema(self) -> pa.Schema:
        """Count the rows."""

    @abstractmethod
    def _batches(self, columns: list[str], rows: int) -> Iterator[pa.RecordBatch]:
        """At least these columns, of which "a.b" may be a field of the struct "a"."""

    def is_empty(self, name: str) -> bool:
        # Parquet's statistics would tell, but Arrow ends the process on a footer that is damaged there.
        with reading(self.file.name):
            return all(table[name].null_count == len(table) for table in self._read([name], _SCAN_ROWS))

    def tables(self, columns: Columns, rows: int, alone: bool = False) -> Iterator[pa.Table]:
        vectors = None if alone else self._vectors
        for table in self._read([*columns, *(vectors.columns if vectors else ())], rows):
            own = {
                name: self._as_text(name, table[name]) if kind == "string" else table[name]
                for name, kind in columns.items()
            }
            yield pa.table(own | (vectors.read(table) if vectors else {}))

    def whole(self) -> pa.Table:
        """Every column, as it is stored."""
        return pa.Table.from_batches(self._batches(self._schema.names, _SCAN_ROWS), self._schema)

    def _as_text(self, name: str, column: Column) -> Column:
        if name in self._classes:
            return named_classes(name, column, self._classes[name])
        return as_id_column(column, as_text=self.kinds.get(name) == "string")

    def _read(self, columns: list[str], rows: int) -> Iterator[pa.Table]:
        start = self._first
        for batch in self._batches([name for name in columns if name not in self._ranges], rows):
            batch.validate(full=True)  # Arrow trusts a file's offsets, and that its text is UTF-8
            yield from _by_unfolded_size(self._whole(pa.Table.from_batches([batch]), start).select(columns))
            start += len(batch)

    def _whole(self, table: pa.Table, start: int) -> pa.Table:
        parts = {name: each[start : start + len(table)] for name, each in self._ranges.items()}
        table = flattened(table)
        for name, part in parts.items():
            numbers = pa.array(np.arange(part.start, part.stop, part.step))
            table = table.append_column(name, numbers) if table.num_columns else pa.table({name: numbers})
        return table

    def _exported_vectors(self, columns: pa.Schema) -> str | None:
        """Arrow hands an export's record on to a table with more columns, which may hold newer vectors."""
        if self.stamp is None or self.stamp.vector_column == self.stamp.id_column:
            return None
        had = (
            [each.name for each in columns if attribute_type(each.type)]
            if self.exported is None
            else self.exported
        )
        is_same = {self.stamp.id_column, self.stamp.vector_column, *had}.issuperset(columns.names)
        return self.stamp.vector_column if is_same else None

    def _find_vectors(self, empty: pa.Table, named: str | None) -> None:
        # Columns of bytes may be whole images, and their values decide nothing.
        names = empty.column_names
        if named and named in names:
            names = [name for name in names if name in (named, *shape_columns(named))]
        names = [name for name in names if "binary" not in str(empty[name].type)]
        sample = next((table for table in self._read(names, SAMPLE_ROWS) if len(table)), empty)
        self._vectors = VectorColumns(
            {name: (sample if name in names else empty)[name][:SAMPLE_ROWS] for name in empty.column_names},
            named,
        )
        self.vector = self._vectors.name
        for table in self._read(self._vectors.columns, SAMPLE_ROWS) if self.rows else [empty]:
            vectors = self._vectors.lists(table)
            self.vector_type, self.dim = vector_type_of(vectors.type), usual_length(vectors)
            if self.dim is not None:
                break

    def _kind(self, field: pa.Field) -> AttributeType | None:
        if field.type == pa.uuid() or field.name in self._classes:
            return "string"
        # Only the values tell whether int64 holds these. Snowflake and Oracle write integers as decimals.
        if field.type == pa.uint64() or (pa.types.is_decimal(field.type) and not field.type.scale):
            parts = (as_id_column(table[field.name]) for table in self._read([field.name], _SCAN_ROWS))
            if any(part.type != pa.int64() for part in parts):
                return "string"
        return attribute_type(field.type)


class ParquetReader(TypedReader):
    def _infer_schema(self) -> pa.Schema:
        with self.file.open(in_order=False) as source:
            parquet = _open(source)
            refuse_joined_parquet(source, parquet.metadata)
        # Some writers leave the footer's total as it was when they append, so the row groups are counted.
        footer = parquet.metadata
        self.rows = sum(footer.row_group(number).num_rows for number in range(footer.num_row_groups))
        if self.rows < footer.num_rows:
            raise BadRequest("its footer counts more rows than its row groups have; it is damaged")
        # A table's files may lie anywhere, far from its metadata.
        schema = parquet.schema_arrow
        are_numbered = all(b"PARQUET:field_id" in (each.metadata or {}) for each in schema)
        if are_numbered and _ICEBERGS_NAME.fullmatch(self.file.stem):
            self.notes[OF_ICEBERG] = "it was written for a table of Iceberg, which may have deleted its rows"
        self.can_skip = self.file.has_version
        return schema

    def from_row(self, first: int) -> Reader:
        rest = copy.copy(self)
        rest._first, rest.rows = first, self.rows - first
        return rest

    def _batches(self, columns: list[str], rows: int) -> Iterator[pa.RecordBatch]:
        return self._stored_batches(columns, rows, columns)

    def _stored_batches(self, columns: list[str], rows: int, known_as: list[str]) -> Iterator[pa.RecordBatch]:
        with self.file.open(in_order=False) as source:
            has_text = any(self.kinds.get(name) == "string" for name in known_as)
            step = min(rows, _TEXT_ROWS) if has_text else rows
            yield from _joined(_batches_from(_open(source), self._first, step, columns), rows)


class ArrowReader(TypedReader):
    def _infer_schema(self) -> pa.Schema:
        with self.file.open() as source:
            schema = (reader := self._opened(source)).schema
            if not isinstance(reader, pa.RecordBatchReader):
                refuse_joined_arrow(source)
        self.rows = sum(map(len, self._batches([], 0)))
        return schema

    def _batches(self, columns: list[str], rows: int) -> Iterator[pa.RecordBatch]:
        with self.file.open() as source:
            reader = self._opened(source)
            if not isinstance(reader, pa.RecordBatchReader):
                yield from map(reader.get_batch, range(reader.num_record_batches))
                return
            end, count = source.tell(), 0
            for batch in reader:
                end, count = source.tell(), count + 1
                yield batch
            if source.tell() == end:
                self.notes[NO_END] = (
                    _LONE_BATCH if count == 1 else "its stream has no end mark, so it may be cut short"
                )
            if source.read(1):
                raise BadRequest("more follows the end of its stream; save each table in a file of its own")

    def _opened(self, source: Any) -> Any:
        return (pa.ipc.open_file if self.file.head.startswith(b"ARROW1") else pa.ipc.open_stream)(source)


def refuse_cut_streams(readers: Sequence[Reader], advice: str) -> None:
    """The end mark is optional, but Arrow's writers leave it. A lone batch is often saved without them."""
    marked = {each.file.suffix for each in readers if NO_END not in each.notes}
    for reader in (each for each in readers if NO_END in each.notes):
        if reader.notes[NO_END] != _LONE_BATCH or reader.file.suffix in marked:
            raise BadRequest(f"{reader.file.name}: {reader.notes[NO_END]}; fetch it again, or {advice}")


def _batches_from(
    parquet: pq.ParquetFile, first: int, rows: int, columns: list[str]
) -> Iterator[pa.RecordBatch]:
    groups, spare = None, 0
    if first:
        footer, count = parquet.metadata, parquet.num_row_groups
        starts = [0, *accumulate(footer.row_group(number).num_rows for number in range(count))]
        groups = range(bisect_right(starts, first) - 1, count)
        spare = first - starts[groups.start]
    for batch in parquet.iter_batches(rows, groups, columns, use_threads=False):
        if not spare or spare < len(batch):
            yield batch[spare:]
        spare = max(spare - len(batch), 0)


def _joined(batches: Iterable[pa.RecordBatch], rows: int) -> Iterator[pa.RecordBatch]:
    """Into pieces of about `rows`, or fewer if they are long."""
    waiting, count, size = [], 0, 0
    for batch in batches:
        waiting.append(batch)
        count, size = count + len(batch), size + batch.get_total_buffer_size()
        if count >= rows or size >= _PIECE_BYTES:
            piece = pa.concat_batches(waiting) if waiting[1:] else batch
            waiting, count, size = [], 0, 0
            yield piece
    if waiting:
        yield pa.concat_batches(waiting)


def _by_unfolded_size(table: pa.Table) -> Iterator[pa.Table]:
    """In pieces that stay small when their dictionaries of text are spelt out."""
    columns = (each for each in table.columns if pa.types.is_dictionary(each.type))
    folded = (each.combine_chunks() for each in columns if is_text(each.type.value_type))
    sizes = sum(
        pc.binary_length(decoded(each.dictionary)).take(each.indices).fill_null(0).to_numpy()
        for each in folded
    )
    starts = np.flatnonzero(np.diff(np.cumsum(sizes) // _PIECE_BYTES)) + 1
    return (table[start:end] for start, end in pairwise([0, *starts.tolist(), len(table)]))


def _open(source: Any) -> pq.ParquetFile:
    return pq.ParquetFile(
        source,
        pre_buffer=False,
        buffer_size=1 << 20,  # or Arrow holds a whole column chunk, which may be the whole file
        page_checksum_verification=True,
        coerce_int96_timestamp_unit="us",  # as nanoseconds, Spark's 9999-12-31 wraps round to 1816
    )
