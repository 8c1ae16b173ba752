"""Routing by hash, as in the literature: each pick goes to a random merger, and all share one sample."""

import numpy as np

from medoid.rows.placement import mix, partition_of


def route(hashes: np.ndarray, seed: int, buckets: int) -> np.ndarray:
    """Another key than the placement's, or a leaf's picks would stay together."""
    return partition_of(mix(hashes, ~seed), buckets)
