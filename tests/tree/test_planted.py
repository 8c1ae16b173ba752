"""On instances with a known optimum, spread over 1,000 partitions, the subset reaches at least half of it."""

import pytest

import medoid
from bench.planted import plant
from tests.support.planted import share_of_optimum


@pytest.mark.parametrize("family", ["hub-13", "hollow-400", "topics-1"])
def test_the_flat_merge_reaches_half(family):
    assert share_of_optimum(family, k=25) >= 0.5


@pytest.mark.parametrize("capacity", [None, 200])
def test_cosine_finds_the_shared_axes(capacity):
    assert share_of_optimum("axes-8", k=4, partitions=31, capacity=capacity) >= 0.95


def test_the_shared_axes_are_found_whatever_the_seed():
    data = plant("axes-8", k=4, partitions=31)
    points = medoid.Points(data[:], partitions=31, threads=2)
    assert (
        min(points.select(4, merge_capacity=200, seed=seed).value for seed in range(12))
        >= 0.95 * data.optimum
    )


def test_leaves_with_many_points_for_each_pick_keep_what_they_cannot_judge():
    # 100 points for each pick in a leaf, and one point of a star at most.
    data = plant("hub-20", k=25, partitions=1000)
    result = medoid.Points(data[:], partitions=40, threads=2).select(
        25, merge_capacity=20_000, **data.objective
    )
    assert result.value >= 0.5 * data.optimum
