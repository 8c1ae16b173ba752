"""Kinds of data on which one leaf's view misleads. Release 0.2.0 fails each of these tests."""

import numpy as np
import pytest

import medoid
from bench.generators.stream import unit
from bench.generators.topics import LongTail
from medoid.tree.tuning import TUNING
from tests.support.tuning import tuned

COVERAGE = {"objective": "coverage", "threshold": 0.7}


def directions(rng, count, dim):
    return unit(rng.standard_normal((count, dim), np.float32))


def spokes(rng, hubs, each, cosine):
    hubs = hubs.repeat(each, axis=0)
    aside = directions(rng, *hubs.shape)
    aside = unit(aside - hubs * np.einsum("ij,ij->i", aside, hubs)[:, None])
    return (cosine * hubs + (1 - cosine**2) ** 0.5 * aside).astype(np.float32)


def stars(rows, dim, k, each, cosine):
    """k hubs, then their spokes, then noise."""
    rng = np.random.default_rng(k)
    vectors = directions(rng, rows, dim)
    vectors[k : k + k * each] = spokes(rng, vectors[:k], each, cosine)
    return vectors


def share_of_best(vectors, k, partitions, capacity, attributes=None, **request):
    """The first k rows are the best picks."""
    points = medoid.Points(vectors, attributes=attributes, partitions=partitions, threads=2)
    result = points.select(k, merge_capacity=capacity, **request)
    assert result.rounds == 3
    return sum(result.gains) / sum(points.score(range(k), **request).gains)


@pytest.mark.parametrize(
    ("objective", "each", "cosine"),
    [(COVERAGE, 12, 0.71), ({"objective": "rbf", "gamma": 10}, 20, 0.9)],
    ids=["coverage", "rbf"],
)
def test_weight_in_fewer_rows_than_there_are_leaves(objective, each, cosine):
    k, weight = 3, np.zeros(150_000)
    weight[k : k + k * each] = 1
    vectors = stars(len(weight), 64, k, each, cosine)
    assert share_of_best(vectors, k, 100, 2000, {"w": weight}, weight="w", **objective) >= 0.95


def test_given_points_that_leave_fewer_rows_than_there_are_leaves():
    rng, k, vectors = np.random.default_rng(1), 3, stars(39, 64, 3, 12, 0.71)
    given = spokes(rng, vectors[:k], 1, 0.72)
    vectors = np.r_[vectors, given, spokes(rng, given, 66_666, 0.9)]
    assert share_of_best(vectors, k, 100, 2000, given=[39, 40, 41], **COVERAGE) >= 0.95


def test_a_target_whose_popular_rows_outnumber_a_leafs_picks():
    """Every leaf has close candidates for the popular rows. Each other row has one far candidate in all."""
    rng, k, popular = np.random.default_rng(0), 600, 120
    target = directions(rng, k, 64)
    best = spokes(rng, target[:popular], 1, 0.99), spokes(rng, target[popular:], 1, 0.75)
    vectors = np.concatenate([*best, spokes(rng, target[:popular], 400, 0.97), target])
    marks = {"t": np.arange(len(vectors)) >= len(vectors) - k}
    with tuned(TUNING, whole_rows=1000):
        share = share_of_best(
            vectors, k, 100, 4000, marks, candidates="t = false", represent="t = true", **COVERAGE
        )
    assert share >= 0.95


def test_small_stars_in_two_narrow_domains():
    """The gap between the domains says nothing of how far a hub's spokes lie."""
    rows, k, each = 30_000, 600, 5
    domain = np.arange(rows) % 5 // 4
    domain[k : k + k * each] = domain[:k].repeat(each)
    vectors = np.c_[0.2 * stars(rows, 126, k, each, 0.5), 0.96**0.5 * np.eye(2)[domain]].astype(np.float32)
    assert share_of_best(vectors, k, 5, 5000, objective="coverage", threshold=1 - 0.04 * 0.51) >= 0.95


def test_a_long_tail_keeps_its_small_topics_through_three_rounds():
    """The root has room for three offers a pick, as in a large job."""
    rows, k = 80_000, 3100
    data = LongTail(rows, 256, 1, topics=2000)
    points = medoid.Points(data[:], partitions=2, threads=2)
    whole, through = (points.select(k, merge_capacity=capacity) for capacity in (None, 3 * k))
    random = points.score(np.random.default_rng(0).choice(rows, k, replace=False)).value
    assert through.rounds == 3
    assert through.value - random >= 0.97 * (whole.value - random)
    topic = data.topic(np.arange(rows))
    sizable = np.flatnonzero(np.bincount(topic) >= 10)
    assert np.isin(sizable, topic[through.ids]).mean() >= 0.99
