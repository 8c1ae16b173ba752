"""SplitMix64. Stored data and subsets depend on it, so it never changes."""

import numpy as np

GOLDEN = 0x9E3779B97F4A7C15


def finish(words: np.ndarray) -> None:
    """Its output function, in place."""
    words ^= words >> np.uint64(30)
    words *= np.uint64(0xBF58476D1CE4E5B9)
    words ^= words >> np.uint64(27)
    words *= np.uint64(0x94D049BB133111EB)
    words ^= words >> np.uint64(31)


def undo_finish(words: np.ndarray) -> None:
    for shift, factor in (31, 0x94D049BB133111EB), (27, 0xBF58476D1CE4E5B9), (30, 1):
        words ^= (words >> np.uint64(shift)) ^ (words >> np.uint64(2 * shift))
        words *= np.uint64(pow(factor, -1, 1 << 64))
