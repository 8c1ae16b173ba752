"""Edges as columns beside their offers, in about three bytes each. All of them pass through one machine.

An edge is the step from the row of its offer's last edge, and a gain to within 3%. Each is sent as a narrow
number or, if it does not fit, as a mark, with the wide number in a column of its own. An offer's first step
is always wide. Greedy runs on that form, and any of the offers can be read without the others.
"""

from typing import NamedTuple

import numpy as np
import pyarrow as pa

from medoid.greedy.graph import CLOSE, Graph, Picks
from medoid.kernels import reference_search
from medoid.kernels._native import loops
from medoid.kernels.reference_search import DROPPED_BITS
from medoid.tree.wire import blobs, unblob

_LEVELS_BELOW = 160  # the median gain, of the 255 that a byte holds


def columns(counts: np.ndarray, rows: np.ndarray, gains: np.ndarray) -> dict[str, pa.Array]:
    """Offer i has the next counts[i] of the rows, which are uint32, and of the gains, which are float32."""
    levels = (gains.view(np.uint32) + np.uint32(1 << DROPPED_BITS - 1)) >> DROPPED_BITS
    median = int(np.bincount(levels, minlength=1).cumsum().searchsorted(len(levels) // 2))
    base = np.uint32(max(median - _LEVELS_BELOW, 0))
    steps, firsts = np.diff(rows, prepend=np.uint32(0)), (counts.cumsum() - counts)[counts > 0]
    steps[firsts] = rows[firsts]
    return {
        **_narrowed("steps", steps, np.uint16, counts, firsts),
        **_narrowed("levels", levels - base, np.uint8, counts, firsts[:0]),
        "base": pa.array(np.full(len(counts), base)),
    }


class Edges(NamedTuple):
    starts: np.ndarray
    """For each offer and one more: where its edges start, its wide steps and its wide levels."""
    steps: np.ndarray
    wide_steps: np.ndarray
    levels: np.ndarray
    wide_levels: np.ndarray
    bases: np.ndarray

    @staticmethod
    def of(offers: pa.Table) -> "Edges":
        kinds = {"steps": "<u2", "wide steps": "<u4", "levels": "u1", "wide levels": "<u4"}
        values, counts = zip(*(unblob(offers[name], kind) for name, kind in kinds.items()), strict=True)
        starts = np.stack([np.append(0, counts[each]).cumsum() for each in (0, 1, 3)], axis=1)
        return Edges._make((starts, *values, offers["base"].to_numpy()))

    def graph(self) -> Graph:
        """Its losses are minus the gains."""
        return Graph(*reference_search.widened(*self))

    def greedy(self, rows: int, k: int, threads: int) -> Picks:
        """As that graph's, if all rows are numbered below `rows`. It gives no losses."""
        best, index, gain = np.zeros(rows, np.uint16), np.empty(k, np.int32), np.empty(k)
        count = loops(reference_search).packed_greedy(*self, CLOSE, best, index, gain, threads)
        return Picks(index[:count], gain[:count], np.empty(0, np.float32))


def _narrowed(
    name: str, values: np.ndarray, narrow: type, counts: np.ndarray, always_wide: np.ndarray
) -> dict[str, pa.Array]:
    mark = np.iinfo(narrow).max
    short = np.minimum(values, mark).astype(narrow)
    short[always_wide] = mark
    wide = np.flatnonzero(short == mark)
    return {
        name: blobs(short, counts),
        f"wide {name}": blobs(values[wide], np.diff(wide.searchsorted(counts.cumsum()), prepend=0)),
    }
