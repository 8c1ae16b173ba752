"""A pool of rows, and sets from outside it."""

import numpy as np

import medoid

ROWS, DIM = 6000, 16


def blobs(count, seed, centres=slice(None), dtype="f4"):
    rng, means = np.random.default_rng(seed), np.random.default_rng(0).standard_normal((60, DIM))[centres]
    return (means[rng.integers(len(means), size=count)] + 0.4 * rng.standard_normal((count, DIM))).astype(
        dtype
    )


POOL = blobs(ROWS, 1, dtype="f2")
TARGET, GIVEN, AVOIDED = blobs(700, 2, slice(20)), blobs(30, 3, slice(8)), blobs(200, 4, slice(5, 12))
COLUMNS = {"half": np.arange(ROWS) % 2, "w": 1.0 + np.arange(ROWS) % 3}


def points(ids=None, partitions=5):
    return medoid.Points(POOL, ids, COLUMNS, partitions=partitions)
