"""From one shard to checked batches, by what was decided for the whole input."""

from collections.abc import Callable, Iterator
from functools import partial
from typing import NamedTuple

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import xxhash

from medoid.errors import BadRequest
from medoid.readers.files import reading
from medoid.readers.shard import Shard
from medoid.rows.checks import BadRow, refusal, split_rows, with_attributes
from medoid.rows.ids import usable_ids
from medoid.rows.origins import labelled
from medoid.rows.schema import ID, VECTOR, AttributeType, Schema, to_matrix
from medoid.rows.vector_columns import FAULT
from medoid.rows.vector_shapes import doubts


class Batch(NamedTuple):
    rows: pa.Table  # checked, with all the source's attributes; empty if every row was skipped
    skipped: list[BadRow]


class Recipe(msgspec.Struct, frozen=True, kw_only=True):
    """A shard gives the same batches by it on any machine."""

    schema: Schema
    id_column: str | None
    id_from_path: str | None
    skip_bad_rows: bool
    names_vectors: bool  # the user or the file has said which the vectors are
    rows: int  # in all the shards
    batch_bytes: int

    @property
    def vector_bytes(self) -> int:
        return self.schema.dim * np.dtype(self.schema.vector_type).itemsize

    @property
    def batch_rows(self) -> int:
        """Unless long text makes them fewer."""
        return self.batch_bytes // (self.vector_bytes + 64)

    def batches(
        self, shard: Shard, first_row: int = 0, doubt: Callable[[str], object] | None = None
    ) -> Iterator[Batch]:
        """Only the first shard with rows is given a `doubt`, which hears what they may rather be."""
        for check in self.checks(shard, first_row, doubt):
            yield check()

    def checks(
        self, shard: Shard, first_row: int, doubt: Callable[[str], object] | None
    ) -> Iterator[Callable[[], Batch]]:
        """Each batch as it is read, for any thread to check."""
        columns: dict[str, AttributeType] = {
            name: kind
            for name, kind in self.schema.attributes.items()
            if (reader := shard.columns.get(name)) and (name in reader.kinds or name in reader.untyped)
        }
        if self.id_column is not None:
            columns[self.id_column] = "string"

        left_out = shard.left_out.mask(shard.rows) if shard.left_out else None

        def check(start: int, piece: pa.Table) -> Batch:
            batch = self._check(shard, first_row, start, piece)
            if doubt and self.schema.dim and not start:
                with reading(shard.name):
                    bare_rows = None if columns else self.rows
                    first = to_matrix(batch.rows[VECTOR])
                    for text in doubts(first, bare_rows, self.names_vectors, shard.rows):
                        doubt(f"{shard.name}: {text}")
            return batch if left_out is None else _without(batch, start, left_out[start : start + len(piece)])

        start = shard.start
        for table in shard.tables(columns, self.batch_rows, self.id_column):
            for piece in self._within_size(table):
                yield partial(check, start, piece)
                start += piece.num_rows

    def ids_of(self, shard: Shard) -> Iterator[pa.Table]:
        """Those that are sound, read without the vectors."""
        return (table.drop_null() for table in self.every_id_of(shard))

    def every_id_of(self, shard: Shard) -> Iterator[pa.Table]:
        """With a null for each that is not sound."""
        reader = shard.columns[name := self.id_column or ID]
        with reading(reader.file.name):
            for table in reader.tables({name: "string"}, 1 << 18, alone=True):
                yield pa.table({ID: usable_ids(shard.vectors.as_ids(table[name]), self.schema.id_type)})

    def _check(self, shard: Shard, first_row: int, start: int, table: pa.Table) -> Batch:
        faults = table[FAULT] if FAULT in table.column_names else pa.nulls(table.num_rows)
        kept = {VECTOR, *self.schema.attributes}
        if self.id_column is not None:
            ids = shard.vectors.as_ids(table[self.id_column])
        elif self.id_from_path is None:
            ids = pa.array(np.arange(len(table)) + start + first_row)
        else:
            ids = ids_from_path(self.id_from_path, shard.stem, np.arange(len(table)) + start)
        batch = pa.table({ID: ids} | {name: table[name] for name in table.column_names if name in kept})
        with reading(shard.name):
            rows, bad = split_rows(labelled(batch, shard.vectors.origins), self.schema)
        skipped = (
            BadRow(start + row.row, row.id, faults[row.row].as_py() or row.reason, shard.name) for row in bad
        )
        if len(rows) < len(table) and not self.skip_bad_rows:
            advice = ". To leave such rows out, use --on-bad-row skip" if rows or len(table) < 10 else ""
            raise BadRequest(f"{refusal(next(skipped), len(table) - len(rows))}{advice}")
        return Batch(with_attributes(rows, self.schema), list(skipped))

    def _within_size(self, table: pa.Table) -> Iterator[pa.Table]:
        """Batches are sized by their vectors, so long text can make one too large."""
        size = sum(table[name].nbytes for name in table.column_names if name != VECTOR)
        if table.num_rows == 1 or size <= self.batch_bytes:
            yield table
        else:
            yield from self._within_size(table.slice(0, table.num_rows // 2))
            yield from self._within_size(table.slice(table.num_rows // 2))


def _without(batch: Batch, start: int, is_left_out: np.ndarray) -> Batch:
    """`is_left_out` is for the batch's sound and bad rows together, of which the first is row `start`."""
    rows = batch.rows.filter(np.delete(~is_left_out, [bad.row - start for bad in batch.skipped]))
    return Batch(rows, [bad for bad in batch.skipped if not is_left_out[bad.row - start]])


def ids_from_path(prefix: str, stem: str, rows: np.ndarray) -> pa.Array:
    return pc.binary_join_element_wise(prefix, stem, pa.array(rows).cast("string"), "/")


def name_of_rows(rows: pa.Table) -> str:
    """Unlike the bytes that are sent, it does not depend on how a library has laid the rows out."""
    digest = xxhash.xxh3_64()
    for column in rows.columns:
        is_text = column.type == pa.large_string()
        digest.update((pc.binary_length(column).fill_null(-1) if is_text else column.is_valid()).to_numpy())
        for chunk in filter(len, column.drop_null().chunks):
            if is_text:
                offsets = np.frombuffer(chunk.buffers()[1], np.int64)[chunk.offset :]
                digest.update(chunk.buffers()[2][offsets[0] : offsets[len(chunk)]])
            else:
                values = chunk.flatten() if pa.types.is_nested(chunk.type) else chunk
                digest.update(values.to_numpy(zero_copy_only=False).view(np.uint8))
    return digest.hexdigest()
