"""Edges as columns beside their offers, in about three bytes each. All of them pass through one machine.

An edge is the step from the last edge's row, and a gain to within 3%. Each is sent as a narrow number or, if
it does not fit, as a mark, with the wide number in a column of its own. Any prefix of the offers can be read.
"""

from collections.abc import Sequence

import numpy as np
import pyarrow as pa

from medoid.kernels.threads import map_in_threads
from medoid.tree.wire import blobs, unblob

_DROPPED_BITS = 19  # of a float32, which leaves sixteen levels for each power of two
_LEVELS_BELOW = 160  # the median gain, of the 255 that a byte holds


def columns(counts: np.ndarray, rows: np.ndarray, gains: np.ndarray) -> dict[str, pa.Array]:
    """Offer i has the next counts[i] of the rows, which are uint32, and of the gains, which are float32."""
    levels = (gains.view(np.uint32) + np.uint32(1 << _DROPPED_BITS - 1)) >> _DROPPED_BITS
    median = int(np.bincount(levels, minlength=1).cumsum().searchsorted(len(levels) // 2))
    base = np.uint32(max(median - _LEVELS_BELOW, 0))
    return {
        **_narrowed("steps", np.diff(rows, prepend=np.uint32(0)), np.uint16, counts),
        **_narrowed("levels", levels - base, np.uint8, counts),
        "base": pa.array(np.full(len(counts), base)),
    }


def edges_in(tables: Sequence[pa.Table], threads: int) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """The counts, the rows, and minus the gains, of all the tables' offers."""
    counts = [unblob(table["levels"], "u1")[1] for table in tables]
    ends = np.cumsum([0, *(each.sum() for each in counts)])
    rows, losses = np.empty((2, ends[-1]), np.uint32)

    def read(place: int) -> None:
        table, part = tables[place], slice(ends[place], ends[place + 1])
        # In place, NumPy would copy them first, and it holds the interpreter's lock meanwhile.
        np.cumsum(_widened(table, "steps", np.uint16, losses[part]), out=rows[part])
        levels = _widened(table, "levels", np.uint8, losses[part])
        levels += np.uint32(table["base"][0].as_py() + (1 << 31 - _DROPPED_BITS))
        levels <<= _DROPPED_BITS

    map_in_threads(read, range(len(tables)), threads)
    return np.concatenate(counts), rows, losses.view(np.float32)


def _narrowed(name: str, values: np.ndarray, narrow: type, counts: np.ndarray) -> dict[str, pa.Array]:
    mark = np.iinfo(narrow).max
    wide = np.flatnonzero(values >= mark)
    return {
        name: blobs(np.minimum(values, mark).astype(narrow), counts),
        f"wide {name}": blobs(values[wide], np.diff(wide.searchsorted(counts.cumsum()), prepend=0)),
    }


def _widened(table: pa.Table, name: str, narrow: type, out: np.ndarray) -> np.ndarray:
    out[:] = values = unblob(table[name], np.dtype(narrow))[0]
    out[np.flatnonzero(values == np.iinfo(narrow).max)] = unblob(table[f"wide {name}"], "<u4")[0]
    return out
