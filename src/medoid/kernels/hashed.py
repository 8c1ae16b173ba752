"""Finding a near site for each of many long vectors, without making their codes.

Feature hashing gives a row a few numbers, on which distances are roughly kept. The search runs on those, and
only what it finds is measured on the whole row. journal/cheaper-passes.md has the trials.
"""

from functools import cache

import numpy as np

from medoid.kernels import reference
from medoid.kernels._native import loops
from medoid.kernels.codes import Codes, Space, on_lines, scramble, stored


class HashedSites:
    def __init__(self, space: Space, sites: Codes, width: int) -> None:
        """The space is of int8 codes, and the width a multiple of 64."""
        assert space.centre is not None
        dim, self._unit = len(space.centre), space.unit
        self._signs, floats = _signs(dim, width), space.decode(sites)
        self._floats = on_lines(len(sites), dim + -dim % reference.SUMS, np.float32)
        self._floats[:, :dim], self._floats[:, dim:] = floats, 0
        self._space = Space(False, self._hashed(space.centre[None], False)[0])
        self.codes = self._space.encode(self._hashed(floats, False))

    def encode(self, vectors: np.ndarray) -> Codes:
        """Narrow codes of stored vectors, which can be compared with `codes`."""
        return self._space.encode(self._hashed(vectors, self._unit))

    def distances(self, vectors: np.ndarray, listed: np.ndarray) -> np.ndarray:
        """The true squared distance from each stored vector to the sites in its row of `listed`."""
        out, listed = np.empty(listed.shape, np.float32), np.ascontiguousarray(listed, np.int32)
        loops(reference).stored_distances(stored(vectors), self._unit, self._floats, listed, out)
        return out

    def _hashed(self, vectors: np.ndarray, unit: bool) -> np.ndarray:
        out = np.empty((len(vectors), 2 * self._signs.shape[2]), np.float32)
        loops(reference).hash_rows(stored(vectors), unit, self._signs, out)
        return out


@cache
def _signs(dim: int, width: int) -> np.ndarray:
    """Each coordinate goes to two numbers, by periods that differ, so that sparse rows stay apart."""
    half = width // 2
    steps = -(-dim // (half - 1))
    signs = 1 - 2 * (scramble(np.arange(steps * width)) >> 63).astype(np.float32).reshape(2, steps, half)
    signs[1, :, -1] = 0
    signs.flags.writeable = False
    return signs
