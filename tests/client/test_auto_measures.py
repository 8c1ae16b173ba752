"""`auto` where a small sample's trend, or a pile's furthest row, would mislead."""

import numpy as np
import pytest

import medoid
from bench.generators.stream import unit

AUTO = {"objective": "coverage", "threshold": "auto"}


def topics(rows, count, spread):
    rng = np.random.default_rng(0)
    centres = rng.normal(size=(count, 64))[rng.integers(count, size=rows)]
    return unit((centres + spread * rng.normal(size=(rows, 64))).astype(np.float32))


@pytest.mark.parametrize("given", [0, 25_000])
def test_random_picks_cover_half_at_a_large_k(given):
    vectors, options = topics(60_000, 3000, 0.6), {"given": range(given)} if given else {}
    points = medoid.Points(vectors, partitions=4, threads=2)
    result = points.score(range(given, 30_000), **AUTO, **options)
    assert 0.4 < result.value / 30_000 - 1 < 0.6


def test_half_of_a_small_target_stays_in_reach():
    points = medoid.Points(topics(10_000, 100, 0.6), partitions=2, threads=2)
    assert points.select(1000, represent="id < 300", candidates="@rest", **AUTO).value >= 0.45 * 300


def loose_piles():
    rng, label = np.random.default_rng(1), np.repeat(np.arange(20), [1000] * 10 + [4] * 10)
    return unit(rng.normal(size=(20, 64)))[label] + 0.3 / 8 * rng.normal(size=(len(label), 64)), label


def test_small_topics_get_picks_beside_loose_piles():
    vectors, label = loose_piles()
    assert len(set(label[medoid.select(vectors, 20, threads=2, **AUTO).ids])) == 20


def test_two_picks_in_each_loose_pile_are_crowded():
    assert medoid.select(loose_piles()[0], 20, threads=2).crowded
