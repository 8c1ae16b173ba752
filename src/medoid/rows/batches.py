"""What a user hands over, as a *batch*: an Arrow table with the columns ID, VECTOR and any attributes.

A batch keeps the user's types and is not checked yet; `checks` does that.
"""

import re
import struct
from collections import Counter
from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np
import pyarrow as pa

from medoid.errors import BadRequest, TooLarge
from medoid.rows.attributes import MAX_ATTRIBUTES
from medoid.rows.foreign import is_dataset, native
from medoid.rows.ids import as_id_column, id_array
from medoid.rows.ipc_limits import check_unfolded_size, refuse_compression
from medoid.rows.origins import labelled, origins_in
from medoid.rows.schema import ID, VECTOR, from_matrix
from medoid.rows.vector_shapes import VECTOR_WORD, Likeness, likeness, unwrapped
from medoid.rows.vectors import check_dim

SAMPLE_ROWS = 256  # from which the column of vectors is chosen
_VECTOR_NAME = re.compile(r"(?i)(emb|embed|embedding|vec|vector|feat|feature)s?\*?$")
ID_NAMES = {"id", "ids", "_id", "uid", "uuid", "_curator_dedup_id", "filenames"}
_CONVERSION_ERRORS = (pa.ArrowException, OverflowError, TypeError, ValueError)


class NoVectors(BadRequest):
    """No column of a table clearly holds vectors."""


def from_table(
    table: Any, id_column: str | None = None, vector_column: str | None = None, for_collection: bool = True
) -> pa.Table:
    """An Arrow table, a data frame or set, or a dict of columns. A column not named is found if it is clear.

    Rows that go into no collection may be numbered.
    """
    if isinstance(table, Mapping) and is_dataset(table):
        raise BadRequest(f"the data set has the splits {listed(list(table))}; give one of them")
    try:
        table = native(table)
        if isinstance(table, Mapping):
            table = {name: _column(values) for name, values in table.items()}
        table = table if isinstance(table, pa.Table) else pa.table(table)
    except _CONVERSION_ERRORS as error:
        raise BadRequest(f"the rows cannot be read as an Arrow table: {error}") from None
    check_distinct(table.column_names)
    if VECTOR in table.column_names:  # checked before, perhaps by a release that kept no origins
        known = origins_in(table)
        table = labelled(table, {name: known.get(name, "unknown") for name in table.column_names})
    else:
        named = (id_column, vector_column)
        table = table.drop_columns([n for n in table.column_names if is_frame_index(n) and n not in named])
    ranks = {name: likeness(name, table[name][:SAMPLE_ROWS], for_collection) for name in table.column_names}
    vector_column = choose_vectors(ranks, vector_column)
    id_column = find_id_column(table.column_names, id_column)
    if id_column is None and not for_collection:
        id_column, table = ID, table.append_column(ID, pa.array(np.arange(len(table))))
    if id_column is None:
        raise BadRequest(f"no column is named 'id'; name the ID column, one of {listed(table.column_names)}")
    if id_column == vector_column:
        raise BadRequest(f"column {id_column!r} cannot be both the ID and the vector")
    table = table.rename_columns({id_column: ID, vector_column: VECTOR})
    for name, plain in (ID, as_id_column), (VECTOR, unwrapped):
        table = table.set_column(table.column_names.index(name), name, plain(table[name]))
    return table


def from_arrays(ids: Any, vectors: Any, attributes: Mapping[str, Any] | None = None) -> pa.Table:
    """Parallel arrays. Without `ids` the rows are numbered from 0."""
    vectors = vector_array(vectors)
    columns = {ID: as_id_column(id_array(np.arange(len(vectors)) if ids is None else ids)), VECTOR: vectors}
    for name, values in (attributes or {}).items():
        if name in columns:
            raise BadRequest(f"{name!r} cannot name an attribute")
        try:
            columns[name] = pa.repeat(values, len(vectors)) if np.isscalar(values) else _column(values)
        except _CONVERSION_ERRORS as error:
            raise BadRequest(f"attribute {name!r} must hold values of one type: {error}") from None
    for name, column in columns.items():
        if len(column) != len(vectors):
            what = "IDs" if name == ID else f"values of {name!r}"
            raise BadRequest(f"there are {len(vectors):,} vectors but {len(column):,} {what}")
    return pa.table(columns)


def from_json_rows(rows: Sequence[Mapping[str, Any]]) -> pa.Table:
    """Objects such as {"id": 7, "vector": [0.5, 1], "source": "web"}. A key that is left out is null."""
    names = dict.fromkeys(name for row in rows for name in row if name not in ("id", "vector"))
    if len(names) > MAX_ATTRIBUTES:
        raise TooLarge(f"{len(names):,} attributes is more than the limit of {MAX_ATTRIBUTES}")
    attributes = {name: [row.get(name) for row in rows] for name in names}
    return from_arrays([row.get("id") for row in rows], [row.get("vector") for row in rows], attributes)


def from_ipc(data: bytes | memoryview | pa.Buffer) -> pa.Table:
    """The table in Arrow IPC stream bytes that come from outside, validated in full."""
    buffer = pa.py_buffer(data)
    try:
        refuse_compression(buffer)
        table = pa.ipc.open_stream(buffer).read_all()
        check_unfolded_size(table, buffer.size)
        check_distinct(table.column_names)
    except (pa.ArrowException, OSError, ValueError, struct.error) as error:
        raise BadRequest(f"the body is not a valid Arrow IPC stream: {error}") from None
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
            half = bool(vectors) and all(getattr(row, "dtype", None) == np.float16 for row in vectors)
            return pa.array(vectors, pa.large_list(pa.float16() if half else pa.float64()))
        matrix = np.asarray(vectors)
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
    except _CONVERSION_ERRORS as error:
        raise BadRequest(f"vectors must be lists of numbers: {error}") from None


def find_id_column(names: Sequence[str], named: str | None) -> str | None:
    """The named column, else the only one with a usual name for IDs. None if there is no such column."""
    if named is not None:
        return _existing(named, names)
    for usual in ({ID}, {"id"}, ID_NAMES):
        choices = [name for name in names if name.lower() in usual]
        if len(choices) > 1:
            raise BadRequest(f"the IDs could be in {listed(choices)}; name the ID column (--id-column)")
        if choices:
            return choices[0]
    return None


def choose_vectors(columns: Mapping[str, Likeness | None], named: str | None) -> str:
    """The named column, else the only one that looks most like vectors, unless another is named like them."""
    if named is not None:
        return _existing(named, list(columns))
    if VECTOR in columns:
        return VECTOR
    ranked = {name: like for name, like in columns.items() if like is not None}
    best = min([*ranked.values(), Likeness.POSSIBLE])
    choices = [name for name, like in ranked.items() if like == best]
    if not any(VECTOR_WORD.search(name) for name in choices):
        choices += [name for name in ranked if _VECTOR_NAME.search(name) and name not in choices]
    if len(choices) > 1:
        raise BadRequest(f"the vectors could be in {listed(choices)}; name one of these with --vector-column")
    if not choices or ranked[choices[0]] == Likeness.DOUBTFUL:
        doubtful = [name for name, like in ranked.items() if like == Likeness.DOUBTFUL]
        raise NoVectors(
            f"{listed(doubtful)} may hold token IDs, boxes, logits or bytes (uint8), and is taken as vectors "
            "only if --vector-column names it"
            if doubtful
            else f"no column holds lists of numbers; the columns are {listed(list(columns))}"
        )
    return choices[0]


def is_frame_index(name: str) -> bool:
    """pandas saves an unnamed index as a column, which the user never made."""
    return re.fullmatch(r"__index_level_[0-9]+__|Unnamed: [0-9.]+|", name) is not None


def check_distinct(names: Sequence[str]) -> None:
    repeated = [name for name, count in Counter(names).items() if count > 1]
    if repeated:
        raise BadRequest(f"more than one column is named {listed(repeated)}")


def listed(names: Sequence[str], most: int = 20) -> str:
    """Names for a message."""
    shown = ", ".join(repr(name[:200]) for name in names[:most]) or "none"
    return shown if len(names) <= most else f"{shown} and {len(names) - most:,} more"


def _existing(name: str, names: Sequence[str]) -> str:
    if name not in names:
        raise BadRequest(f"there is no column {name!r}; the columns are {listed(names)}")
    return name


def _column(values: Any) -> pa.Array | pa.ChunkedArray:
    values = native(values)
    if isinstance(values, np.ndarray) and values.ndim > 1:
        return vector_array(values)
    if isinstance(values, pa.Array | pa.ChunkedArray):
        return values
    return pa.chunked_array(values) if hasattr(values, "__arrow_c_stream__") else pa.array(values)
