"""A least gain's list is about greedy's, however much larger k is."""

from functools import cache

import numpy as np
import pytest

import medoid
from bench.generators.stream import unit
from bench.oracles.greedy import greedy

VECTORS = unit(np.random.default_rng(0).normal(size=(8000, 16)).astype(np.float32))
OBJECTIVE, LEAST = {"objective": "coverage", "threshold": 0.68}, 16


@cache
def points():
    return medoid.Points(VECTORS, attributes={"all": True}, partitions=8, threads=2)


@cache
def greedys_gains():
    gains = np.array(points().score(greedy(VECTORS, VECTORS, 300, **OBJECTIVE), **OBJECTIVE).gains)
    return gains[gains >= LEAST]


@pytest.mark.parametrize(
    "options",
    [
        {},
        {"merge_capacity": 6000},
        pytest.param(
            {"merge_capacity": 7000, "routing": "hash"},
            marks=pytest.mark.xfail(strict=True, reason="the mergers drop rows that only a short list needs"),
        ),
        {"balance": "all"},
        {"candidates": "all"},
        {"candidates": "all", "balance": "all"},
    ],
    ids=str,
)
def test_a_short_list_is_as_good_as_greedys(options):
    result, gains = points().select(1200, min_gain=LEAST, **OBJECTIVE, **options), greedys_gains()
    assert 50 < len(gains) < 300
    assert min(result.gains) >= LEAST and result.rounds == 3
    assert len(result.ids) == pytest.approx(len(gains), rel=0.07)
    assert result.value >= 0.96 * gains.sum()
