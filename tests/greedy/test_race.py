"""The race for a small k keeps the candidates that greedy wants, and stands back where it would not."""

import numpy as np
import pytest

import medoid
from medoid.greedy.demand import Demand
from medoid.greedy.race import raced
from medoid.greedy.shortlist import Effort
from medoid.kernels import search
from medoid.kernels.codes import Space
from medoid.kernels.objectives import Cosine, Coverage, Rbf


@pytest.mark.parametrize("objective", [Cosine(), Rbf(0.02), Coverage(0.5)])
def test_a_race_keeps_the_candidates_that_gain_most(objective):
    vectors = np.random.default_rng(0).standard_normal((6000, 24), np.float32) + np.float32(0.2)
    codes = Space.around(vectors, objective.unit).encode(vectors)
    left = Demand.of(objective, codes).paired().served(codes[:5], 1)
    gains = np.maximum(left.loss - objective.loss(search.distances(codes, codes)), 0).sum(1)
    kept = raced(codes, left, 5, 100, Effort(6000 * 6000 / 8, 0, 1))
    assert len(set(kept)) == len(kept) <= 140
    assert np.isin(np.argsort(-gains)[:5], kept).all()


def test_the_few_clusters_that_given_points_miss_all_get_a_pick():
    rng, cluster = np.random.default_rng(1), np.arange(150_000) % 1500
    vectors = rng.standard_normal((1500, 64))[cluster] + 0.5 * rng.standard_normal((len(cluster), 64))
    picks = medoid.select(vectors.astype(np.float32), 100, given=list(range(100, 1500))).ids
    assert sorted(cluster[picks]) == list(range(100))
