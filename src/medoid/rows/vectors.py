"""Users' vectors as a collection's vector type, and what can be wrong with one."""

from enum import IntEnum

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from medoid.errors import BadRequest, TooLarge
from medoid.rows.schema import Schema, VectorType

MAX_DIM = 4096

_CHECKED_VALUES = 1 << 21  # at once. With fewer, many threads mostly wait for the interpreter's lock
LIST_TYPES = (pa.ListType, pa.LargeListType, pa.FixedSizeListType, pa.ListViewType, pa.LargeListViewType)


class Fault(IntEnum):
    NONE = 0
    MISSING = 1
    LENGTH = 2
    NOT_FINITE = 3
    ZEROS = 4


def is_vector_type(arrow_type: pa.DataType) -> bool:
    arrow_type = getattr(arrow_type, "storage_type", arrow_type)
    if not isinstance(arrow_type, LIST_TYPES):
        return False
    return pa.types.is_floating(arrow_type.value_type) or pa.types.is_integer(arrow_type.value_type)


def vector_type_of(arrow_type: pa.DataType) -> VectorType:
    if not is_vector_type(arrow_type):
        raise BadRequest(f"vectors must be lists of numbers, not {arrow_type}")
    values = getattr(arrow_type, "storage_type", arrow_type).value_type
    return "float16" if values == pa.float16() else "float32"


def check_dim(dim: int) -> int:
    if dim < 1:
        raise BadRequest("a vector needs at least one value")
    if dim > MAX_DIM:
        raise TooLarge(f"vectors of {dim:,} values are longer than the limit of {MAX_DIM:,}")
    return dim


def usual_length(vectors: pa.ChunkedArray) -> int | None:
    """The most common length, so that one bad row does not decide it. None if no vector has a value."""
    arrow_type = getattr(vectors.type, "storage_type", vectors.type)
    if pa.types.is_fixed_size_list(arrow_type):
        return arrow_type.list_size
    lengths = pc.list_value_length(vectors.cast(arrow_type))
    modes = pc.mode(lengths.filter(pc.greater(lengths, 0)))
    return modes[0]["mode"].as_py() if len(modes) else None


def read_vectors(vectors: pa.Array, schema: Schema) -> tuple[np.ndarray, np.ndarray]:
    """The sound vectors as a matrix of the schema's type, and a Fault for every row.

    Nothing is copied if all are sound and already of that type.
    """
    vectors = getattr(vectors, "storage", vectors)
    faults = np.zeros(len(vectors), np.uint8)
    if vectors.null_count == len(vectors):
        return np.empty((0, schema.dim), schema.vector_type), faults + Fault.MISSING
    lengths = pc.list_value_length(vectors).cast(pa.int64()).fill_null(-1).to_numpy()
    faults[lengths != schema.dim] = Fault.LENGTH
    faults[lengths < 0] = Fault.MISSING
    if faults.any():
        vectors = vectors.filter(faults == Fault.NONE)
    matrix = vectors.flatten().to_numpy(zero_copy_only=False).reshape(-1, schema.dim)  # nulls become NaN
    if matrix.dtype != np.float16:
        with np.errstate(over="ignore", invalid="ignore"):
            matrix = matrix.astype(np.float32, copy=False)
    value_faults = _value_faults(matrix)
    if value_faults.any():
        faults[faults == Fault.NONE] = value_faults
        matrix = matrix[value_faults == Fault.NONE]
    return _without_loss(matrix, schema.vector_type), faults


def explain_fault(fault: int, vector: pa.Scalar, dim: int) -> str:
    if fault == Fault.MISSING:
        return "the vector is missing"
    if fault == Fault.ZEROS:
        return "the vector is all zeros"
    values = (vector.value if isinstance(vector, pa.ExtensionScalar) else vector).values
    if fault == Fault.LENGTH:
        return f"the vector has {len(values):,} values, not {dim:,}"
    if values.null_count:
        return "the vector holds a null"
    numbers = values.to_numpy()
    if np.isnan(numbers).any():
        return "the vector holds NaN"
    return f"the vector holds {'an infinity' if np.isinf(numbers).any() else 'a value too large for float32'}"


def _value_faults(matrix: np.ndarray) -> np.ndarray:
    # Without their sign, floats sort as their bits do, with infinity and NaN on top. So one integer maximum
    # for each row finds every fault, and avoids NumPy's slow float16 arithmetic.
    word = np.dtype(f"u{matrix.itemsize}")
    bits = matrix.view(word)
    magnitude = word.type(np.iinfo(word).max >> 1)
    infinity = np.array(np.inf, matrix.dtype).view(word)
    largest = np.empty(len(matrix), word)
    step = _CHECKED_VALUES // matrix.shape[1]
    for start in range(0, len(matrix), step):
        block = bits[start : start + step]
        # The largest without a sign bit, and the largest with one. That needs no copy, and suits short rows.
        is_finite = block.view(f"i{word.itemsize}").max() < infinity and block.max() <= infinity + magnitude
        if is_finite and (block[:, 0] & magnitude).all():
            largest[start : start + step] = 1
        else:
            (block & magnitude).max(axis=1, out=largest[start : start + step])
    faults = np.zeros(len(matrix), np.uint8)
    faults[largest == 0] = Fault.ZEROS
    faults[largest >= infinity] = Fault.NOT_FINITE
    return faults


def _without_loss(matrix: np.ndarray, vector_type: VectorType) -> np.ndarray:
    with np.errstate(over="ignore"):
        stored = matrix.astype(vector_type, copy=False)
    if stored.itemsize < matrix.itemsize and not np.array_equal(stored, matrix):
        raise BadRequest(
            "the collection stores float16, which cannot hold these vectors exactly; "
            "round them to float16 first, or use a float32 collection"
        )
    return stored
