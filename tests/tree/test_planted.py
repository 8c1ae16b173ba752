"""On instances with a known optimum, spread over 1,000 partitions, the subset reaches at least half of it."""

import statistics

import pytest

import medoid
from bench.planted import FAMILIES, plant


def share_of_optimum(family, k, partitions=1000, capacity=None):
    data = plant(family, k, partitions)
    points = medoid.Points(data[:], partitions=partitions, threads=2)
    result = points.select(k, merge_capacity=capacity, **data.objective)
    assert result.rounds == (2 if capacity is None else 3)
    return result.value / data.optimum


def test_every_family_reaches_half_and_most_reach_nearly_all():
    # With 32 k picks for each merger, the tree has the full size's proportions.
    shares = {family: share_of_optimum(family, k=25, capacity=32 * 25) for family in FAMILIES}
    assert min(shares.values()) >= 0.5, shares
    assert statistics.median(shares.values()) >= 0.95, shares


@pytest.mark.parametrize("family", ["hub-13", "hollow-400", "topics-1"])
def test_the_flat_merge_reaches_half(family):
    assert share_of_optimum(family, k=25) >= 0.5


@pytest.mark.parametrize("capacity", [None, 200])
def test_cosine_finds_the_shared_axes(capacity):
    assert share_of_optimum("axes-8", k=4, partitions=31, capacity=capacity) >= 0.95


def test_leaves_with_many_points_for_each_pick_keep_what_they_cannot_judge():
    # 100 points for each pick in a leaf, and one point of a star at most.
    data = plant("hub-20", k=25, partitions=1000)
    result = medoid.Points(data[:], partitions=40, threads=2).select(
        25, merge_capacity=20_000, **data.objective
    )
    assert result.value >= 0.5 * data.optimum
