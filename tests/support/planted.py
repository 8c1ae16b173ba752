"""Runs the planted families. They are slow, so four test files share them, and with that four workers."""

import statistics

import medoid
from bench.planted import FAMILIES, plant


def share_of_optimum(family, k, partitions=1000, capacity=None):
    data = plant(family, k, partitions)
    points = medoid.Points(data[:], partitions=partitions, threads=2)
    result = points.select(k, merge_capacity=capacity, **data.objective)
    assert result.rounds == (2 if capacity is None else 3)
    return result.value / data.optimum


def check_families(quarter):
    """Every family reaches half, and most in each quarter reach nearly all."""
    # With 32 k picks for each merger, the tree has the full size's proportions.
    shares = {family: share_of_optimum(family, k=25, capacity=32 * 25) for family in FAMILIES[quarter::4]}
    assert min(shares.values()) >= 0.5, shares
    assert statistics.median_low(shares.values()) >= 0.95, shares
