"""From a user's batch to checked rows: ID, VECTOR and attributes, in the types that are stored."""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from medoid.errors import BadRequest
from medoid.rows.attributes import attributes_of, cast_attribute, merge_attributes
from medoid.rows.columns import check_distinct
from medoid.rows.ids import id_fault, id_type_of, show_id, usable_ids
from medoid.rows.origins import labelled, origin_of, origins_in
from medoid.rows.placement import Map
from medoid.rows.schema import ARROW_TYPES, HAVE_ORIGINS, ID, VECTOR, IdType, Schema, from_matrix
from medoid.rows.vectors import (
    Fault,
    check_dim,
    explain_fault,
    read_vectors,
    usual_length,
    vector_type_of,
)


class BadRow(NamedTuple):
    row: int  # counted from 0
    id: object
    reason: str
    file: str | None = None

    def __str__(self) -> str:
        place = f"row {self.row}" if self.file is None else f"{self.file}, row {self.row}"
        return f"{place}{'' if self.id is None else f', ID {show_id(self.id)}'}: {self.reason}"


def ids_of_bad(rows: Sequence[BadRow], id_type: IdType) -> pa.Array:
    """Those of their IDs that are usable."""
    texts = pa.array([str(bad.id) for bad in rows if bad.id is not None], pa.large_string())
    return usable_ids(texts, id_type).drop_null()


def check_schema(schema: Schema) -> Schema:
    """Refuse a schema that is past the limits."""
    check_dim(schema.dim)
    merge_attributes({}, schema.attributes)
    return schema


def infer_schema(batch: pa.Table) -> Schema:
    """The schema that holds this batch as it is."""
    _check_names(batch)
    vector_type = vector_type_of(batch[VECTOR].type)
    dim = usual_length(batch[VECTOR])
    if dim is None:
        raise BadRequest("there are no vectors")
    return Schema(
        dim=check_dim(dim),
        id_type=id_type_of(batch[ID].type),
        vector_type=vector_type,
        attributes=attributes_of(batch.schema),
    )


def check_rows(batch: pa.Table, schema: Schema, each: Map = map) -> pa.Table:
    """The batch as checked rows. One bad row refuses them all.

    Attributes of the schema take its types. New ones are kept: `attributes_of` the result lists them all.
    """
    rows, bad = split_rows(batch, schema, each)
    first = next(bad, None)
    if first is not None:
        raise refusal(first, batch.num_rows - rows.num_rows)
    return rows


def refusal(first: BadRow, count: int) -> BadRequest:
    return BadRequest(f"{first}" + (f" (the first of {count:,} bad rows in its batch)" if count > 1 else ""))


def split_rows(batch: pa.Table, schema: Schema, each: Map = map) -> tuple[pa.Table, Iterator[BadRow]]:
    """The sound rows, checked as by `check_rows`, and the bad ones."""
    _check_names(batch, bool(schema.dim))
    vectors, faults = _sound_vectors(batch, schema, each)
    ids = usable_ids(batch[ID], schema.id_type)
    kinds = {**attributes_of(batch.schema), **schema.attributes}
    names = sorted(kinds.keys() & set(batch.column_names))
    rows = pa.table({ID: ids} | {name: cast_attribute(name, batch[name], kinds[name]) for name in names})
    origins = {
        name: origin_of(batch.field(name), batch[name], rows[name], kinds[name])
        for name in names
        if kinds[name] in HAVE_ORIGINS
    }
    rows = labelled(rows, origins)
    sound = faults == Fault.NONE
    if ids.null_count:
        has_id = ids.is_valid().to_numpy(zero_copy_only=False)
        vectors = vectors.filter(has_id[sound])
        sound &= has_id
    if not sound.all():
        rows = rows.filter(sound)

    def bad_rows() -> Iterator[BadRow]:
        for row in map(int, np.flatnonzero(~sound)):
            sent_id = batch[ID][row].as_py()
            if faults[row]:
                yield BadRow(row, sent_id, explain_fault(faults[row], batch[VECTOR][row], schema.dim))
            else:
                yield BadRow(row, sent_id, id_fault(sent_id, schema.id_type))

    return rows.add_column(1, VECTOR, vectors) if schema.dim else rows, bad_rows()


def _sound_vectors(batch: pa.Table, schema: Schema, each: Map) -> tuple[pa.ChunkedArray, np.ndarray]:
    """And each row's Fault."""
    if not schema.dim:
        return pa.chunked_array([pa.nulls(len(batch))]), np.zeros(len(batch), np.uint8)
    if batch[VECTOR].null_count < batch.num_rows:
        vector_type_of(batch[VECTOR].type)
    parts = list(each(lambda chunk: read_vectors(chunk, schema), batch[VECTOR].chunks))
    faults = np.concatenate([np.zeros(0, np.uint8), *(faults for _, faults in parts)])
    kind = pa.list_(ARROW_TYPES[schema.vector_type], schema.dim)
    return pa.chunked_array([from_matrix(matrix) for matrix, _ in parts], kind), faults


def with_attributes(rows: pa.Table, schema: Schema) -> pa.Table:
    """Checked rows with their "$" columns, then exactly the schema's attributes; null where they had none."""
    present = set(rows.column_names)
    columns = {name: rows[name] for name in rows.column_names if name.startswith("$")}
    for name, kind in sorted(schema.attributes.items()):
        columns[name] = rows[name] if name in present else pa.nulls(rows.num_rows, ARROW_TYPES[kind])
    return labelled(pa.table(columns), origins_in(rows))


def _check_names(batch: pa.Table, has_vectors: bool = True) -> None:
    names = batch.column_names
    check_distinct(names)
    if VECTOR in names and not has_vectors:
        raise BadRequest("an annotation takes only IDs and columns, and no vectors")
    if ID not in names or (VECTOR not in names and has_vectors):
        raise BadRequest(f"a batch needs the columns {ID!r} and {VECTOR!r}")
    for name in names:
        if name.startswith("$") and name not in (ID, VECTOR):
            raise BadRequest(
                f"{name[:50]!r} cannot name an attribute: names that start with '$' are reserved"
            )
