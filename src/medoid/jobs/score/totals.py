"""Tables of counts and exact sums, which add up row by row to the same bits in any order."""

from collections.abc import Sequence

import numpy as np
import pyarrow as pa

from medoid.kernels import exact


def column(sums: np.ndarray) -> pa.Array:
    """From the form of `exact.sums_of`."""
    return pa.FixedSizeListArray.from_arrays(pa.array(sums.ravel()), sums.shape[1])


def values(sums: pa.ChunkedArray) -> np.ndarray:
    return exact.values(_matrix(sums))


def of_all(sums: np.ndarray) -> np.ndarray:
    """Any number of rows in that form, as one."""
    places = sums[:, 0]
    parts = [np.zeros((1, sums.shape[1]), np.uint64)]
    for place in np.unique(places):  # the digits of one place add up as they are
        parts.append(np.array([[place, *sums[places == place, 1:].sum(axis=0)]], np.uint64))
    return exact.add_sums(parts)


def added(tables: Sequence[pa.Table]) -> pa.Table:
    def total(field: pa.Field) -> object:
        if pa.types.is_integer(field.type):
            return sum(table[field.name].to_numpy() for table in tables)
        return column(exact.add_sums([_matrix(table[field.name]) for table in tables]))

    return pa.table({field.name: total(field) for field in tables[0].schema})


def _matrix(sums: pa.ChunkedArray) -> np.ndarray:
    (chunk,) = sums.chunks
    return chunk.flatten().to_numpy().reshape(-1, sums.type.list_size)
