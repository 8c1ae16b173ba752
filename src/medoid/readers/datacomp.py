"""DataComp's subset files: IDs of 32 hex digits as sorted pairs of 64-bit numbers."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from medoid.errors import BadRequest
from medoid.rows.ids import show_id

SUBSET = np.dtype("u8,u8")


def to_subset(ids: pa.ChunkedArray) -> np.ndarray:
    if len(others := ids.filter(pc.invert(pc.match_substring_regex(ids, "^[0-9a-f]{32}$")))):
        raise BadRequest(
            f".npy holds IDs that are integers or 32 hex digits, not {show_id(others[0].as_py())}; "
            "use another format"
        )
    digits = "".join(sorted(ids.to_pylist()))
    return np.frombuffer(bytes.fromhex(digits), ">u8,>u8").astype(SUBSET)


def from_subset(pairs: np.ndarray) -> pa.Array:
    return pa.array([f"{high:016x}{low:016x}" for high, low in pairs.ravel().tolist()], pa.large_string())
