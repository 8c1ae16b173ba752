"""Jobs whose gain lies in a small part of the rows. Each fails without the one mechanism that it names."""

import numpy as np

import medoid
from bench.generators.stream import unit
from medoid.tree.tuning import TUNING
from tests.support.tuning import tuned


def directions(rng, count):
    return unit(rng.standard_normal((count, 16), np.float32))


def share_of_one_task(points, k, result, **request):
    """Of the gain over a random subset."""
    random = points.score(np.random.default_rng(0).choice(len(points), k, replace=False), **request).value
    return (result.value - random) / (points.select(k, **request).value - random)


def test_a_small_region_of_great_weight_offers_by_its_need():
    rng, k, domain = np.random.default_rng(0), 1000, np.arange(40_000) % 16
    vectors = unit(directions(rng, 16)[domain] + 0.3 * directions(rng, len(domain)))
    points = medoid.Points(vectors, attributes={"w": np.where(domain, 1.0, 1000)}, partitions=4, threads=2)
    result = points.select(k, weight="w", merge_capacity=8000)
    assert result.rounds == 3
    assert share_of_one_task(points, k, result, weight="w") >= 0.9


def test_copies_of_one_row_do_not_use_up_the_sample():
    rng, k, rows, others = np.random.default_rng(0), 50, 100_000, 600
    vectors = directions(rng, 1).repeat(rows, axis=0)
    vectors[:others] = unit(
        directions(rng, 200)[rng.integers(0, 200, others)] + 0.3 * directions(rng, others)
    )
    points = medoid.Points(vectors, partitions=4, threads=2)
    with tuned(TUNING, whole_rows=1000, rows=(2000, 2000)):
        result = points.select(k)
    assert share_of_one_task(points, k, result) >= 0.88
