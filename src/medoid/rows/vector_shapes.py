"""The shapes in which writers wrap a vector, and signs that an array is not one of vectors."""

from collections.abc import Iterator

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from medoid.errors import BadRequest
from medoid.rows.attributes import Column
from medoid.rows.vectors import LIST_TYPES, MAX_DIM, check_dim, is_vector_type

SPARK_FIELDS = ["type", "size", "indices", "values"]
_ONE_A_ROW = "each row must be one vector"
_SMALL_WIDTHS = (50, 64, 100, 128, 200, 256, 300)
_MODEL_WIDTHS = (384, 512, 768, 1024, 1152, 1280, 1536, 2048, 2560, 3072, 3584, 4096)


def all_whole(values: np.ndarray) -> bool:
    return not (np.isfinite(values) & (np.floor(values) != values)).any()


def odd_end(matrix: np.ndarray) -> str | None:
    """Which end of the vectors, if among fractions it has only integers, as IDs or labels would."""
    ends = (
        {"first": matrix[:, 0], "last": matrix[:, -1]}
        if len(matrix) > 4 and not all_whole(matrix[:, 1:-1])
        else {}
    )
    return next(
        (end for end, values in ends.items() if all_whole(values) and values.max() > values.min()), None
    )


def doubts(
    first: np.ndarray, bare_rows: int | None, is_named: bool = True, height: int | None = None
) -> Iterator[str]:
    """About an input's first vectors. `bare_rows` counts them all, unless a column vouches for its rows.

    `height` counts those of the first file, if there are several.
    Unless a name or an argument says that these are the vectors, signs of another reading are refused.
    """
    way_out = "take the rows as they are with --vector-column '*'"
    if all_whole(first[:256]) and np.abs(first[:256]).max(initial=0) > 1:
        yield "its vectors are integers, read as numbers and not as bits or bytes"
    if end := odd_end(first[:256]):
        doubt = f"the {end} value of each vector is an integer, as an ID or a label would be"
        # Large floats are all integers, and those that have had 16 bits soon are. Two values may be a flag.
        values, is_half = first[:256, -(end == "last")], not (first.astype("f4").view("u4") & 0x1FFF).any()
        is_rounded = np.abs(first[:, 1:-1]).max() > 256 or (is_half and np.abs(values).min() >= 128)
        if not (is_named or is_rounded) and len(np.unique(values)) > 2:
            raise BadRequest(f"{doubt}; leave it out, or {way_out}")
        yield doubt
    dim = first.shape[1]
    if bare_rows is None:
        return
    has_sign = 1 < bare_rows <= MAX_DIM and _has_transposed_values(first, bare_rows)
    # Scaled features show both signs by nature, so the shape must say the same.
    has_shape = bare_rows in _MODEL_WIDTHS and dim not in _MODEL_WIDTHS
    if has_sign and has_shape and not is_named and _are_alike_points(first.T):
        raise BadRequest(f"its shape and its values say that it is transposed; {_ONE_A_ROW}, or {way_out}")
    height = height or bare_rows
    is_wide = _is_a_width(height) and height < dim and dim not in (*_SMALL_WIDTHS, *_MODEL_WIDTHS)
    if has_sign or is_wide or (has_shape and dim % 16):
        yield f"{height:,} vectors of {dim:,} values may be transposed; {_ONE_A_ROW}"


def _is_a_width(count: int) -> bool:
    return count % 32 == 0 or count in _SMALL_WIDTHS


def _has_transposed_values(first: np.ndarray, rows: int) -> bool:
    dim = first.shape[1]
    has_unit_columns = len(first) == rows and _are_unit(first.T) and not _are_unit(first)
    if has_unit_columns and rows < dim:
        raise BadRequest(f"its columns have length 1 and its rows do not, so it is transposed; {_ONE_A_ROW}")
    if has_unit_columns and not _are_orthogonal(first.T[:32]):  # as eigenvectors would be
        return True
    if not (len(first) and (_is_a_width(rows) or rows < dim)):
        return False
    # Each dimension of real embeddings has a mean of its own, and each point has about the same.
    # Centred vectors have none, so the rows' means must also differ by more than chance.
    usual = max(first.mean(0, np.float64).var(), first.var(dtype=np.float64) / dim)
    return bool(first.mean(1, np.float64).var() > 10 * usual)


def _are_alike_points(rows: np.ndarray) -> bool:
    """Embeddings have both signs, and lengths of one order. Features that have those too were centred."""
    lengths, spread = np.linalg.norm(rows.astype(np.float64), axis=1), rows.std(dtype=np.float64)
    are_centred = np.abs(rows.mean(1, np.float64)).max(initial=0) < 1e-3 * spread
    return bool(rows.size and rows.min() < 0 and lengths.max() < 2 * lengths.min() and not are_centred)


def _are_orthogonal(rows: np.ndarray) -> bool:
    rows = rows.astype(np.float64)
    return np.allclose(np.einsum("ik,jk", rows, rows), np.eye(len(rows)), atol=0.005)


def _are_unit(rows: np.ndarray) -> bool:
    return np.allclose(np.linalg.norm(rows.astype(np.float64), axis=1), 1, atol=0.005)


def is_spark_vector(arrow_type: pa.DataType) -> bool:
    return pa.types.is_struct(arrow_type) and sorted(arrow_type.names) == sorted(SPARK_FIELDS)


def unwrapped(column: Column) -> Column:
    """Flat lists in place of tensors, Spark's vectors, and lists with an axis of length 1."""
    if isinstance(column, pa.ChunkedArray):
        return pa.chunked_array([unwrapped(chunk) for chunk in column.chunks or [column.combine_chunks()]])
    if len(axes := [length for length in getattr(column.type, "shape", ()) if length != 1]) > 1:
        raise _several(axes[0])
    column = getattr(column, "storage", column)
    if is_spark_vector(column.type):
        return _from_spark(column)
    if not isinstance(column.type, LIST_TYPES) or is_vector_type(column.type):
        return column
    values, lengths = column.flatten(), _lengths(column)
    if isinstance(values.type, LIST_TYPES):
        totals = np.diff(_offsets(_lengths(values))[_offsets(lengths)])
        if len(several := lengths[(lengths > 1) & (totals != lengths)]):
            raise _several(several[0])
        values, lengths = values.flatten(), totals
    elif pa.types.is_struct(values.type) and values.type.num_fields == 1:  # as BigQuery exports an array
        values = values.flatten()[0]
    elif pa.types.is_decimal(values.type):
        values = values.cast(pa.float64())
    else:
        return column
    return unwrapped(pa.LargeListArray.from_arrays(_offsets(lengths), values, mask=column.is_null()))


def token_length(column: Column) -> int:
    """How long the vectors are, if each row holds several. Else 0."""
    if axes := [length for length in getattr(column.type, "shape", ()) if length != 1]:
        return axes[-1] if len(axes) > 1 else 0
    lists = column.cast(column.type.storage_type) if hasattr(column.type, "storage_type") else column
    while isinstance(lists.type, LIST_TYPES) and isinstance(lists.type.value_type, LIST_TYPES):
        lists = pc.list_flatten(lists)
        if is_vector_type(lists.type):
            return int(_lengths(lists).max(initial=0))
    return 0


def _several(count: int) -> BadRequest:
    return BadRequest(f"a row holds {count:,} vectors, as for tokens or patches; pool them into one")


def _from_spark(column: pa.StructArray) -> pa.Array:
    """Spark ML stores each vector in whichever is smaller: type 1 has every value, type 0 those not zero."""
    kinds, sizes, indices, values = (pc.struct_field(column, name) for name in SPARK_FIELDS)
    sparse = pc.equal(kinds.cast(pa.int8()), 0).fill_null(False).to_numpy(zero_copy_only=False)
    if not is_vector_type(values.type):
        return column
    counts = _lengths(values)
    lengths = np.where(sparse, sizes.cast(pa.int64()).fill_null(0).to_numpy(), counts)
    rows = np.repeat(np.arange(len(column)), counts)
    places = np.arange(len(rows)) - _offsets(counts)[rows]
    if sparse.any():
        indices = indices.cast(pa.large_list(pa.int64())).filter(sparse)
        check_dim(int(lengths[sparse].max()))
        if np.array_equal(_lengths(indices), counts[sparse]):
            places[sparse[rows]] = indices.flatten().fill_null(-1).to_numpy()
        else:
            places[:] = -1
        if ((places < 0) | (places >= lengths[rows])).any() or lengths.min() < 0:
            raise BadRequest("a sparse vector's indices do not match its size and values")
    dense = np.zeros(lengths.sum())
    dense[_offsets(lengths)[rows] + places] = values.flatten().to_numpy(zero_copy_only=False)
    return pa.LargeListArray.from_arrays(_offsets(lengths), dense, mask=values.is_null())


def _lengths(lists: pa.Array) -> np.ndarray:
    return pc.list_value_length(lists).cast(pa.int64()).fill_null(0).to_numpy()


def _offsets(lengths: np.ndarray) -> np.ndarray:
    return np.concatenate([[0], np.cumsum(lengths)])
