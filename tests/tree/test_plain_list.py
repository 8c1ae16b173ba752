"""A short list for a least gain under a threshold is worth greedy's, though one row less would show."""

import numpy as np
import pytest

import medoid
from tests.support.copies import unit

THRESHOLD = 0.8


@pytest.mark.parametrize("options", [{}, {"merge_capacity": 500}], ids=str)
def test_lists_of_a_few_picks_have_greedys_value(options):
    shares = []
    for seed in range(12):
        random = np.random.default_rng(seed)
        centres = random.normal(size=(20, 16)) + random.normal(size=16)
        vectors = (centres.repeat(150, axis=0) + 0.6 * random.normal(size=(3000, 16))).astype(np.float32)
        near, gains = unit(vectors) @ unit(vectors).T >= THRESHOLD, []
        while len(gains) < 3 or gains[-1] >= 0.83 * gains[1]:
            covered = near[near.sum(axis=1).argmax()]
            near, gains = near[:, ~covered], [*gains, int(covered.sum())]
        request = {"objective": "coverage", "threshold": THRESHOLD, "min_gain": 0.83 * gains[1]}
        result = medoid.select(vectors, 50, partitions=4, threads=1, **request, **options)
        shares.append(result.value / sum(gains[:-1]))
    assert min(shares) >= 0.96
