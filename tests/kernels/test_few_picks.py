"""Up to eight picks are scored by a loop of their own, which `make sanitize` must meet on several threads."""

import numpy as np

from medoid.kernels.exact import cover
from medoid.kernels.objectives import Cosine


def test_threads_change_no_bit():
    points = np.random.default_rng(0).normal(size=(20_000, 16)).astype(np.float32)
    one, many = (cover(Cosine(), points, points[:5], None, threads) for threads in (1, 4))
    assert np.array_equal(one.similarity, many.similarity) and np.array_equal(one.gains, many.gains)
