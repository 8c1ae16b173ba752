"""Weighted samples that are the same on any CPU."""

from functools import cached_property

import numpy as np

from medoid.kernels.codes import scramble

_LARGEST = 1 << 31


class Urn:
    """Draws rows in proportion to their importance, in integers.

    A draw is systematic: it takes evenly spaced places in the running total, so no stretch of rows is missed.
    The rows must come in an order that has no period, as they do when sorted by a hash.
    """

    def __init__(self, importance: np.ndarray) -> None:
        self.importance = importance
        self.count = int(np.count_nonzero(importance > 0))
        """The rows that can be drawn."""

    @cached_property
    def _sizes(self) -> tuple[np.ndarray, np.ndarray]:
        size = np.ceil(self.importance / np.float64(self.importance.max()) * _LARGEST).astype(np.int64)
        size = np.maximum(size, self.importance > 0)  # the quotient may have underflowed
        return size, size.cumsum()

    def draw(self, count: int, salt: int = 0) -> tuple[np.ndarray, np.ndarray]:
        """At most `count` rows, and seldom far fewer, in order; and how many each stands for."""
        if self.count <= count:
            return np.flatnonzero(self.importance > 0), np.ones(self.count)
        size, ends = self._sizes
        gap = -(-int(ends[-1]) // count)
        if gap <= _LARGEST:
            # A row as large as the gap is certain, and leaves more draws for the rest.
            for _ in range(8):
                certain = size[size >= gap]
                narrower = -(int(certain.sum() - ends[-1]) // max(1, count - len(certain)))
                if len(certain) >= count or narrower > 0.97 * gap:
                    break
                gap = narrower
            size = np.minimum(size, gap)
            ends = size.cumsum()
        start = int(scramble(np.array([salt]))[0]) % gap
        rows = np.searchsorted(ends, np.arange(start, ends[-1], gap), side="right")
        return rows, gap / size[rows]
