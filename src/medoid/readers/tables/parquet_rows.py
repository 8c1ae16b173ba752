"""A Parquet file of a Delta or Iceberg table, as its library says that it is to be read.

Their own scans hold a whole file in memory or mix the files' order, and open whatever the metadata names.
"""

import zlib
from collections.abc import Iterable, Iterator, Mapping
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from medoid.errors import BadRequest
from medoid.readers.reader import Reader
from medoid.readers.tables.table import Piece, Rows, top_level
from medoid.readers.typed_tables import ParquetReader

FIELD_ID = b"PARQUET:field_id"
STORED_AS = b"medoid:stored_as"
"""The names that a field may have in a file without field IDs, a line each. By default its own."""
INSIDE = "\x1f"
"""Joins a struct's name and its field's, as the name of a constant."""


class ParquetRows(Rows, frozen=True):
    schema: bytes
    """The table's."""
    constants: bytes
    """One row, with the values of the columns that the file may lack."""
    deleted: bytes = b""
    """A bit for each row, up to the last one that is deleted."""
    has_file: bool = True

    @classmethod
    def of(
        cls, schema: pa.Schema, constants: Mapping[str, pa.Array], deleted: np.ndarray | None = None
    ) -> "ParquetRows":
        bits = b"" if deleted is None or not deleted.any() else np.packbits(deleted).tobytes().rstrip(b"\0")
        row, empty = pa.table(constants), pa.Table.from_batches([], schema)
        return cls(_packed(empty), _packed(row) if constants else b"", bits and zlib.compress(bits))

    @classmethod
    def none(cls, schema: pa.Schema) -> "ParquetRows":
        return cls(_packed(pa.Table.from_batches([], schema)), b"", has_file=False)

    def reader(self, piece: Piece, vector_column: str | None, has_vectors: bool) -> Reader:
        return _Reader(piece, self, vector_column, has_vectors)


class _Reader(ParquetReader):
    def __init__(self, piece: Piece, rows: ParquetRows, vector_column: str | None, has_vectors: bool) -> None:
        self._own, self._constants = rows, _unpacked(rows.constants) if rows.constants else pa.table({})
        bits = np.frombuffer(rows.deleted and zlib.decompress(rows.deleted), np.uint8)
        self._deleted = np.flatnonzero(np.unpackbits(bits))
        super().__init__(piece, vector_column, has_vectors)

    def _infer_schema(self) -> pa.Schema:
        stored = super()._infer_schema() if self._own.has_file else pa.schema([])
        self.notes.clear()  # they are for a file that is read without its table
        self.can_skip = False  # its rows are not at their stored places
        if len(self._deleted) and self._deleted[-1] >= self.rows:
            raise BadRequest("its table has deleted a row that it does not have; one of them is damaged")
        self.rows -= len(self._deleted)
        wanted = _unpacked(self._own.schema).schema
        self._wanted, self._sources = wanted, {each.name: _source(each, stored) for each in wanted}
        if self._own.has_file and not any(self._sources.values()):
            raise BadRequest("it has none of its table's columns")
        empty = pa.record_batch([pa.nulls(0, each.type) for each in stored], schema=stored)
        return self._as_in_table(empty, wanted.names).schema

    def _batches(self, columns: list[str], rows: int) -> Iterator[pa.RecordBatch]:
        names, start = top_level(self._wanted, columns), 0
        stored = [source for name in names if (source := self._sources[name])]
        for batch in self._stored_batches(stored, rows, columns) if self._own.has_file else ():
            first, last = self._deleted.searchsorted([start, end := start + len(batch)])
            batch = self._as_in_table(batch, names)
            if last > first:
                is_kept = np.ones(end - start, bool)
                is_kept[self._deleted[first:last] - start] = False
                batch = batch.filter(is_kept)
            start = end
            yield batch

    def _as_in_table(self, batch: pa.RecordBatch, names: list[str]) -> pa.RecordBatch:
        def column(name: str) -> pa.Array:
            values = batch[source] if (source := self._sources[name]) else None
            return self._converted(values, self._wanted.field(name).type, name, len(batch))

        return pa.record_batch({name: column(name) for name in names}) if names else batch

    def _converted(self, values: pa.Array | None, kind: pa.DataType, path: str, rows: int) -> pa.Array:
        """A type may have been widened since the file was written. Lists stay, as vectors may be of any."""
        if values is None:
            is_given = path in self._constants.column_names
            return pa.repeat(self._constants[path][0], rows) if is_given else pa.nulls(rows, kind)
        if _are(pa.types.is_struct, kind, values.type) and kind.num_fields:
            sources = [(each, _source(each, values.type)) for each in kind]
            fields = [
                self._converted(values.field(it) if it else None, each.type, path + INSIDE + each.name, rows)
                for each, it in sources
            ]
            return pa.StructArray.from_arrays(fields, [each.name for each in kind], mask=values.is_null())
        is_as_good = pa.types.is_nested(kind) or _are(pa.types.is_timestamp, kind, values.type)
        return values if is_as_good or values.type == kind else values.cast(kind)


def in_common_types(parts: list[pa.Table], rows: ParquetRows) -> list[pa.Table]:
    """A column takes its table's type where the files differ, as when only some have Spark's INT96 times."""
    for at, wanted in enumerate(_unpacked(rows.schema).schema):
        if len({part.field(at).type for part in parts}) > 1:
            cast = pc.CastOptions(wanted.type, allow_time_truncate=True)
            parts = [part.set_column(at, wanted.name, part[at].cast(options=cast)) for part in parts]
    return parts


def _source(wanted: pa.Field, stored: Iterable[pa.Field]) -> str | None:
    """A column that was dropped and added again has its old name, and a new ID."""
    marks = wanted.metadata or {}
    by_id = {each.metadata[FIELD_ID]: each.name for each in stored if FIELD_ID in (each.metadata or {})}
    if by_id and FIELD_ID in marks:
        return by_id.get(marks[FIELD_ID])
    names = marks[STORED_AS].decode().split("\n") if STORED_AS in marks else [wanted.name]
    alike = [each.name for each in stored if each.name.lower() in map(str.lower, names)]  # as Spark does
    return next((name for name in alike if name in names), alike[0] if alike else None)


def _are(test: Any, *kinds: pa.DataType) -> bool:
    return all(map(test, kinds))


def _packed(table: pa.Table) -> bytes:
    with pa.ipc.new_stream(sink := pa.BufferOutputStream(), table.schema) as writer:
        writer.write_table(table)
    return zlib.compress(sink.getvalue())


def _unpacked(packed: bytes) -> pa.Table:
    return pa.ipc.open_stream(zlib.decompress(packed)).read_all()
