"""An *edge* says that one row, its *site*, could represent another at some loss. Each is packed into
an int64, so that one plain sort orders them.

A *level* stands for a gain, to within an eighth. Counts by level let the plan cut all picks at one gain.
"""

from collections.abc import Sequence

import numpy as np

from medoid.greedy.graph import Graph

LOSS_BITS, PLACE_BITS, LEVEL_BITS = 17, 23, 8
SURE = (1 << LEVEL_BITS) - 1
"""The level of a row that is kept whatever it gains."""
_DROPPED_BITS = 30 - LOSS_BITS  # of a float32 up to 1
_AT_ONCE = 1 << 16
_LEAST_GAIN = np.float32(2**-23)


def low(packed: np.ndarray, bits: int) -> np.ndarray:
    return packed & (1 << bits) - 1


def loss_code(distance: np.ndarray) -> np.ndarray:
    """From squared distances between vectors of length 1. Codes are in the order of the losses."""
    return (distance.clip(0, 2) * np.float32(0.5) + np.float32(0)).view(np.int32) >> _DROPPED_BITS


def loss_of(packed: np.ndarray) -> np.ndarray:
    codes = low(packed.astype(np.int32), LOSS_BITS)
    codes <<= _DROPPED_BITS
    return codes.view(np.float32)


def packed(first: np.ndarray, second: np.ndarray, code: np.ndarray | int) -> np.ndarray:
    return (first.astype(np.int64) << PLACE_BITS | second) << LOSS_BITS | code


def as_graph(edges: np.ndarray, firsts: int) -> Graph:
    """Each first place with its seconds, once each. It overwrites `edges`."""
    edges.sort()
    row, loss, count = np.empty(len(edges), np.int32), np.empty(len(edges), np.float32), 0
    for start in range(0, len(edges), _AT_ONCE):
        some, last = edges[start : start + _AT_ONCE], edges[count - 1] >> LOSS_BITS if count else -1
        some = some[np.diff(some >> LOSS_BITS, prepend=last) > 0]
        new = slice(count, count := count + len(some))
        edges[new], row[new], loss[new] = some, low(some >> LOSS_BITS, PLACE_BITS), loss_of(some)
    starts = edges[:count].searchsorted(np.arange(firsts + 1) << PLACE_BITS + LOSS_BITS)
    return Graph(starts[:-1], starts[1:], row[:count], loss[:count])


def level_of(gain: np.ndarray) -> np.ndarray:
    return ((gain.astype(np.float32).view(np.int32) - _LEAST_GAIN.view(np.int32)) >> 20).clip(0, SURE - 1)


def counted(levels: np.ndarray) -> list[int]:
    return np.bincount(levels, minlength=SURE + 1).tolist()


def cut(levels: Sequence[list[int]], keep: int) -> tuple[int, list[int]]:
    """From each task's `counted`: the level of the last row that is kept, and how many each task keeps."""
    counts = np.array(levels)
    level = SURE - int(counts.sum(0)[::-1].cumsum().searchsorted(keep))
    above, tied = counts[:, level + 1 :].sum(1), counts[:, level].cumsum().tolist()
    left = keep - int(above.sum())
    return level, (above + np.diff([0, *(each * left // max(tied[-1], 1) for each in tied)])).tolist()
