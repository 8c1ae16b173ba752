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
