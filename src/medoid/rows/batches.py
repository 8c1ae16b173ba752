"""What a user hands over, as a *batch*: an Arrow table with the columns ID, VECTOR and any attributes.

A batch keeps the user's types and is not checked yet; `checks` does that.
"""

import datetime
from collections import defaultdict
from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from medoid.errors import BadRequest, TooLarge
from medoid.rows.attributes import MAX_ATTRIBUTES
from medoid.rows.class_labels import with_class_names
from medoid.rows.columns import (
    check_distinct,
    find_id_column,
    flattened,
    is_frame_index,
    is_result,
    listed,
    named_ranges,
    refuse_guess,
)
from medoid.rows.foreign import is_dataset, native
from medoid.rows.ids import as_id_column, id_array
from medoid.rows.ipc import decode_table
from medoid.rows.ipc_limits import unfolded_size
from medoid.rows.origins import labelled, origins_in
from medoid.rows.ragged import positions_among
from medoid.rows.schema import ID, VECTOR, AttributeType, from_matrix
from medoid.rows.values import CONVERSION_ERRORS, check_ordered, column_of, table_of
from medoid.rows.vector_columns import FAULT, SAMPLE_ROWS, VectorColumns
from medoid.rows.vector_shapes import unwrapped
from medoid.rows.vectors import check_dim


def from_table(
    table: Any,
    id_column: str | None = None,
    vector_column: str | None = None,
    for_collection: bool = True,
    has_vectors: bool = True,
    stored: Mapping[str, AttributeType] | None = None,
    imported: Sequence[str] = (),
) -> pa.Table:
    """An Arrow table, a data frame or set, or a dict of columns. A column not named is found if it is clear.

    Rows that go into no collection may be numbered. `stored` are the attributes that a collection has.
    Beside a column from which its IDs were `imported`, another gives them only if it is named.
    """
    if isinstance(table, Mapping) and is_dataset(table):
        raise BadRequest(f"the data set has the splits {listed(list(table))}; give one of them")
    given = table
    try:
        table = native(table)
        if isinstance(table, Mapping):
            table = {name: _column(values) for name, values in table.items()}
        table = table if isinstance(table, pa.Table) else table_of(table)
        for name, numbers in named_ranges(table.schema, len(table)).items():
            table = table.append_column(name, pa.array(numbers, pa.int64()))
    except CONVERSION_ERRORS as error:
        raise BadRequest(f"the rows cannot be read as an Arrow table: {error}") from None
    check_distinct(table.column_names)
    if (
        VECTOR if has_vectors else ID
    ) in table.column_names:  # checked before, perhaps by a release that kept no origins
        known = origins_in(table)
        table = labelled(table, {name: known.get(name, "unknown") for name in table.column_names})
    else:
        named, metadata = (id_column, vector_column), table.schema.metadata
        table = table.drop_columns([n for n in table.column_names if is_frame_index(n) and n not in named])
        numbered = [name for name, kind in (stored or {}).items() if kind == "int64"]
        check_distinct((table := flattened(table)).column_names)
        table = with_class_names(table, metadata, numbered)
        table = _with_vectors(table, id_column, vector_column, for_collection) if has_vectors else table
        if isinstance(given, Mapping) and table.num_columns == 1 < len(given):
            raise BadRequest(
                "the dict may lead from IDs to vectors, or from numbered columns to values; "
                "pass list(rows.values()) with ids=list(rows), or a data frame"
            )
    is_named, id_column = id_column is not None, find_id_column(table.column_names, id_column)
    if not (is_named or is_result(table.column_names)):
        refuse_guess(id_column, table.column_names, imported)
    if id_column is None and not for_collection:
        id_column, table = ID, table.append_column(ID, [id_array(_row_labels(given, len(table)))])
    if id_column is None:
        raise BadRequest(f"no column is named 'id'; name the ID column, one of {listed(table.column_names)}")
    table = table.rename_columns({id_column: ID})
    for name, plain in (ID, as_id_column), (VECTOR, unwrapped):
        if name in table.column_names:
            table = table.set_column(table.column_names.index(name), name, plain(table[name]))
    return table


def _with_vectors(
    table: pa.Table, id_column: str | None, named: str | None, length_is_known: bool
) -> pa.Table:
    """VECTOR in place of the columns that hold the vectors, found as in a file."""
    sample = {name: table[name][:SAMPLE_ROWS] for name in table.column_names}
    vectors = VectorColumns(sample, named, length_is_known=length_is_known)
    if id_column in vectors.columns:
        raise BadRequest(f"column {id_column!r} cannot be both the ID and the vector")
    if len(vectors.columns) == 1 and not vectors.in_text:
        return table.rename_columns({vectors.name: VECTOR})
    read = vectors.read(table)
    if (row := pc.index(read[FAULT].is_valid(), True).as_py()) >= 0:
        raise BadRequest(f"row {row}: {read[FAULT][row]}")
    return table.drop_columns(vectors.columns).append_column(VECTOR, read[VECTOR])


def _row_labels(rows: Any, count: int) -> Any:
    """The IDs of rows that have none. With pandas, neither `loc` nor `iloc` may then find other rows."""
    numbers = np.arange(count)
    if not hasattr(type(rows), "loc") or np.array_equal(rows.index, numbers):
        return numbers
    if rows.index.inferred_type == "string" and rows.index.is_unique:
        return rows.index.to_list()
    raise BadRequest(
        "pandas' index is not the row numbers, so the IDs could be either. For use with `loc`, pass "
        "frame.reset_index(names='id'), or a series with ids=series.index; for `iloc`, reset_index(drop=True)"
    )


def from_arrays(ids: Any, vectors: Any, attributes: Mapping[str, Any] | None = None) -> pa.Table:
    """Parallel arrays. Without `ids` the rows are numbered from 0."""
    given, vectors = vectors, vector_array(vectors)
    ids = _row_labels(given, len(vectors)) if ids is None else ids
    return _with_attributes({ID: as_id_column(id_array(ids)), VECTOR: vectors}, attributes)


def entries_from_arrays(ids: Any, attributes: Mapping[str, Any]) -> pa.Table:
    """The same for an annotation."""
    return _with_attributes({ID: as_id_column(id_array(ids))}, attributes)


def _with_attributes(columns: dict[str, Any], attributes: Mapping[str, Any] | None) -> pa.Table:
    count, counted = (len(columns[VECTOR]), "vectors") if VECTOR in columns else (len(columns[ID]), "IDs")
    for name, values in _by_name(attributes).items():
        if not isinstance(name, str) or name in columns:
            raise BadRequest(f"{name!r} cannot name an attribute")
        try:
            if isinstance(values, datetime.date | np.datetime64):
                columns[name] = _column([values]).take(np.zeros(count, int))
            else:
                columns[name] = pa.repeat(values, count) if np.isscalar(values) else _column(values)
        except CONVERSION_ERRORS as error:
            raise BadRequest(f"attribute {name!r} must hold values of one type: {error}") from None
    for name, column in columns.items():
        if len(column) != count:
            what = "IDs" if name == ID else f"values of {name!r}"
            raise BadRequest(f"there are {count:,} {counted} but {len(column):,} {what}")
    return pa.table(columns)


def _by_name(attributes: Any) -> Mapping[str, Any]:
    if attributes is None or hasattr(attributes, "items"):
        return {} if attributes is None else attributes
    try:
        table = table_of(attributes)
    except CONVERSION_ERRORS:
        raise BadRequest("attributes must be a table, or a dict with a column for each name") from None
    return dict(zip(table.column_names, table.columns, strict=True))


def from_json_rows(rows: Sequence[Mapping[str, Any]], has_vectors: bool = True) -> pa.Table:
    """Objects such as {"id": 7, "vector": [0.5, 1], "source": "web"}. A key that is left out is null."""
    having = defaultdict[str, list[int]](list)
    for number, row in enumerate(rows):
        for name in row:
            if name not in ("id", "vector"):
                having[name].append(number)
    if len(having) > MAX_ATTRIBUTES:
        raise TooLarge(f"{len(having):,} attributes is more than the limit of {MAX_ATTRIBUTES}")
    attributes = {}
    for name, places in having.items():
        try:
            values = column_of([rows[number][name] for number in places])
        except CONVERSION_ERRORS as error:
            raise BadRequest(f"attribute {name!r} must hold values of one type: {error}") from None
        attributes[name] = values.take(positions_among(np.array(places), len(rows)))
    if not (has_vectors or any("vector" in row for row in rows)):
        return entries_from_arrays([row.get("id") for row in rows], attributes)
    return from_arrays([row.get("id") for row in rows], [row.get("vector") for row in rows], attributes)


def from_ipc(data: bytes | memoryview | pa.Buffer) -> pa.Table:
    """The table in Arrow IPC stream bytes that come from outside, validated in full."""
    unfolded_size(data)
    table = decode_table(data)
    check_distinct(table.column_names)
    return table


def vector_array(vectors: Any) -> pa.Array | pa.ChunkedArray:
    """A 2-D array, a list of lists or a column of lists, as an Arrow column."""
    try:
        vectors = native(vectors)
        if isinstance(vectors, pa.Array | pa.ChunkedArray):
            return unwrapped(vectors)
        if isinstance(vectors, list | tuple):
            if vectors and np.ndim(vectors[0]) > 1:
                vectors = [row if row is None else np.squeeze(row) for row in vectors]
            kinds = set(map(type, vectors))
            for kind in kinds:
                check_ordered(kind)
            if any(issubclass(kind, np.ma.MaskedArray) for kind in kinds):
                vectors = list(map(_unmasked, vectors))
            half = bool(vectors) and all(getattr(row, "dtype", None) == np.float16 for row in vectors)
            return pa.array(vectors, pa.large_list(pa.float16() if half else pa.float64()))
        matrix = np.asarray(_unmasked(vectors))
        if matrix.dtype == object and not matrix.ndim:
            raise BadRequest(f"vectors must be a 2-D array or a table, not {type(vectors).__name__}")
        if matrix.dtype == object and matrix.ndim == 1:
            return vector_array(list(matrix))
        if matrix.ndim > 2 and matrix[:1].size == max(matrix.shape[1:]):  # a batch axis, or pooled ones
            matrix = matrix.reshape(len(matrix), -1)
        if matrix.ndim != 2 or matrix.dtype.kind not in "fiu":
            raise BadRequest(
                f"vectors must be a 2-D array of numbers, not {matrix.dtype} of shape {matrix.shape}"
            )
        check_dim(matrix.shape[1])
        return from_matrix(np.ascontiguousarray(matrix, matrix.dtype.newbyteorder("=")))
    except CONVERSION_ERRORS as error:
        raise BadRequest(f"vectors must be lists of numbers: {error}") from None


def _unmasked(values: Any) -> Any:
    """A hidden value is no part of a vector, so its row is bad."""
    return np.where(values.mask, np.nan, values.data) if np.ma.is_masked(values) else values


def _column(values: Any) -> pa.Array | pa.ChunkedArray:
    values = native(values)
    return vector_array(values) if isinstance(values, np.ndarray) and values.ndim > 1 else column_of(values)
