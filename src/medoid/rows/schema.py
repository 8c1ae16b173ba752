"""The columns of a table of rows.

A *share* is one partition's live rows at one snapshot: the columns ID, HASH and VECTOR, then every attribute
of the snapshot, in one chunk, sorted by (HASH, ID). Its order is thus the same however the rows arrived.
"""

from typing import Literal

import msgspec
import numpy as np
import pyarrow as pa

# No attribute's name starts with "$", so these never clash with a user's column.
ID = "$id"
HASH = "$hash"
VECTOR = "$vector"

IdType = Literal["int64", "string"]
VectorType = Literal["float16", "float32"]
AttributeType = Literal["bool", "int64", "float64", "string", "date", "timestamp"]
Origin = Literal["float32", "float64", "decimal", "zoned", "rounded", "unknown", "unwritten"]
"""What a column's values were when they were written. `zoned`: timestamps with a zone. `rounded`: some lost
digits. `unknown`: timestamps without a zone, a mixture, or written by a release that kept no origins."""
HAVE_ORIGINS = ("float64", "timestamp")

ARROW_TYPES: dict[str, pa.DataType] = {
    "bool": pa.bool_(),
    "int64": pa.int64(),
    "float16": pa.float16(),
    "float32": pa.float32(),
    "float64": pa.float64(),
    "string": pa.large_string(),
    "date": pa.date32(),
    "timestamp": pa.timestamp("us"),
}


class Schema(msgspec.Struct, frozen=True, kw_only=True):
    """What the rows of a collection or snapshot look like."""

    dim: int
    """0 for an annotation, whose rows have no VECTOR."""
    id_type: IdType = "int64"
    vector_type: VectorType = "float32"
    attributes: dict[str, AttributeType] = {}
    origins: dict[str, Origin] = {}
    """For filters: what the values of float64 and timestamp attributes were written as, where it is known."""

    def origin(self, name: str) -> Origin | None:
        """None for a column whose type has no origins."""
        if self.attributes.get(name) not in HAVE_ORIGINS:
            return None
        origin = self.origins.get(name, "unknown")
        return "unknown" if origin == "unwritten" else origin  # an earlier release may have written since

    def arrow(self) -> pa.Schema:
        """The schema of a share."""
        fields = [(ID, ARROW_TYPES[self.id_type]), (HASH, pa.uint64())]
        fields += [(VECTOR, pa.list_(ARROW_TYPES[self.vector_type], self.dim))] if self.dim else []
        return pa.schema(
            fields + [(name, ARROW_TYPES[kind]) for name, kind in sorted(self.attributes.items())]
        )


def to_matrix(column: pa.Array | pa.ChunkedArray) -> np.ndarray:
    """A fixed-size list column as a 2-D array, without a copy if it is one chunk."""
    if isinstance(column, pa.ChunkedArray):
        column = column.chunk(0) if column.num_chunks == 1 else column.combine_chunks()
    return column.flatten().to_numpy(zero_copy_only=False).reshape(len(column), column.type.list_size)


def from_matrix(matrix: np.ndarray) -> pa.FixedSizeListArray:
    """A 2-D array as a fixed-size list column, without a copy if it is contiguous."""
    return pa.FixedSizeListArray.from_arrays(pa.array(matrix.reshape(-1)), matrix.shape[1])
