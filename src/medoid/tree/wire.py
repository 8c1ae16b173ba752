"""A batch as a table: a row for each pick, which also holds any number of groups as packed records."""

from collections.abc import Sequence

import numpy as np
import pyarrow as pa

from medoid.kernels.codes import Space
from medoid.rows.schema import HASH, ID, VECTOR, to_matrix
from medoid.tree.batch import Batch, Groups
from medoid.tree.vectors import Rounded, Vectors

_WEIGHT, _GROUPS = "$weight", "$groups"
_CENTRE = b"centre"  # in the schema's metadata, if the means are rounded
_TOLERANCE = 0.02  # rounding error, against the groups' own variance


def pack(batch: Batch, paired: bool = True) -> pa.Table:
    """Each pick holds its own group or, if not `paired`, the first holds them all."""
    records, centre = _records(batch.groups)
    ends = np.arange(len(batch) + 1) * (1 if paired else len(records))
    offsets = np.minimum(ends, len(records)) * records.itemsize
    groups = pa.Array.from_buffers(
        pa.large_binary(), len(batch), [None, pa.py_buffer(offsets), pa.py_buffer(records.view(np.uint8))]
    )
    table = batch.to_rows().append_column(_WEIGHT, pa.array(batch.weight)).append_column(_GROUPS, groups)
    return table if centre is None else table.replace_schema_metadata({_CENTRE: centre.tobytes()})


def unpack(tables: Sequence[pa.Table], dim: int) -> Batch:
    tables = [table for table in tables if len(table)] or tables[:1]
    small = pa.concat_tables(tables).select([ID, HASH, _WEIGHT])
    groups = [_groups(table, dim) for table in tables]
    return Batch(
        small[ID].combine_chunks(),
        small[HASH].to_numpy(),
        Vectors([to_matrix(table[VECTOR]) for table in tables]),
        small[_WEIGHT].to_numpy(),
        Groups(
            np.concatenate([records["weight"] for records, _ in groups]),
            Vectors([means for _, means in groups]),
            np.concatenate([records["variance"] for records, _ in groups]),
        ),
    )


def _record_type(dim: int, rounded: bool) -> np.dtype:
    mean = ("mean", "i1" if rounded else "<f4", (dim,))
    return np.dtype([("weight", "<f8"), ("variance", "<f4"), ("scale", "<f4"), mean])


def _records(groups: Groups) -> tuple[np.ndarray, np.ndarray | None]:
    """The groups' records, and the centre of their means if these can be rounded without harm."""
    means, rounded = groups.mean.read(), None
    if len(groups):
        centre = Space.around(means, unit=False).centre
        assert centre is not None
        rounded = Rounded.of(means, centre)
        error = rounded.scale.astype(np.float64) ** 2 * (groups.mean.dim / 12)
        if (groups.weight * (error - _TOLERANCE * groups.variance)).cumsum()[-1] > 0:
            rounded = None
    records = np.zeros(len(groups), _record_type(groups.mean.dim, rounded is not None))
    records["weight"], records["variance"] = groups.weight, groups.variance
    if rounded is None:
        records["mean"] = means
        return records, None
    records["scale"], records["mean"] = rounded.scale, rounded.steps
    return records, rounded.centre


def _groups(table: pa.Table, dim: int) -> tuple[np.ndarray, np.ndarray | Rounded]:
    """The records in a table, and their means, without a copy."""
    centre = (table.schema.metadata or {}).get(_CENTRE)
    record_type, data = _record_type(dim, centre is not None), b""
    if len(table):
        column = table[_GROUPS]
        blobs = column.chunk(0) if column.num_chunks == 1 else column.combine_chunks()
        _, offsets, values = blobs.buffers()
        start, stop = np.frombuffer(offsets, np.int64)[[blobs.offset, blobs.offset + len(blobs)]]
        data = values[start:stop] if stop > start else b""
    records = np.frombuffer(data, record_type)
    if centre is None:
        return records, records["mean"]
    return records, Rounded(records["mean"], records["scale"], np.frombuffer(centre, np.float32))
