"""Data made by integer arithmetic alone, so that it is the same on every machine and with every NumPy."""

import numpy as np

_CLUSTERS = 300


def draw(stream, shape, below):
    """Integers from 0 to `below` - 1, by SplitMix64."""
    state = np.arange(np.prod(shape), dtype=np.uint64) + np.uint64((stream << 32) + 1)
    state *= np.uint64(0x9E3779B97F4A7C15)
    for shift, factor in (30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB):
        state = (state ^ state >> np.uint64(shift)) * np.uint64(factor)
    return ((state ^ state >> np.uint64(31)) % np.uint64(below)).astype(np.int64).reshape(shape)


def vectors(seed, count, dim, dtype, is_sloped=False):
    """Overlapping clusters of very unequal sizes. Every coordinate is exact in float16.

    If it `is_sloped`, the first coordinates vary most.
    """
    centres = draw(3 * seed, (_CLUSTERS, dim), 1001) - 500
    cluster = draw(3 * seed + 1, count, _CLUSTERS) ** 3 // _CLUSTERS**2
    noise = draw(3 * seed + 2, (count, dim), 601) - 300
    return ((centres[cluster] + noise) / (1024 << np.arange(dim) // 96 * is_sloped)).astype(dtype)
