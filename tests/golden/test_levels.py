"""Every route gives the same bits on every kind of CPU, also at widths that fill no register or span.

The tree's numbers are lowered, so that a few thousand rows take the routes of millions.
"""

import contextlib
import functools

import numpy as np
import pytest

import medoid
from tests.faults.routes import routes_of
from tests.faults.shrunk import shrunk
from tests.golden.inputs import draw, vectors
from tests.support.levels import LEVELS, at_level
from tests.support.tuning import with_small_challenges, with_small_pools

_ROWS, _CHANGED = 6_000, 120
_WIDTHS = 33, 130, 300, 384
_TREE, _TARGET = {"k": 60, "merge_capacity": 300}, {"candidates": "shelf != 0", "represent": "shelf = 0"}

CASES = {  # the route that each must take, its numbers, and its request
    "all-rows": ("all-rows", contextlib.nullcontext, {"k": 80}),
    "core-sets": ("core-sets", shrunk, {"k": 20, "objective": "rbf", "gamma": "auto", "routing": "hash"}),
    "by-region": ("by-region", shrunk, _TREE),
    "given-by-region": ("by-region", shrunk, _TREE | {"given": range(0, _ROWS, 20), "weight": "weight"}),
    "hubs": ("by-region", shrunk, _TREE | {"objective": "coverage", "threshold": 0.8}),
    "by-hash": ("by-hash", shrunk, _TREE | {"routing": "hash"}),
    "folded": ("folded", shrunk, _TREE | {"min_gain": 10}),
    "challengers": ("challengers", with_small_challenges, {"k": 20}),
    "pools": ("pools", with_small_pools, {"k": 30}),
    "little-demand": ("little-demand", shrunk, {"k": 20, "weight": "rare"}),
    "target": ("target-at-leaves", shrunk, _TREE | _TARGET),
    "quotas": ("quotas", shrunk, _TREE | {"balance": "shelf"}),
}


@functools.cache
def _points(dim, first=0):
    row = np.arange(first, first + _ROWS)
    attributes = {
        "shelf": row % 10,
        "weight": (1 + draw(1000, _ROWS, 16) ** 2) / 8,
        "rare": 1.0 * (row % 90 == 0),
    }
    matrix = vectors(dim, _ROWS + _CHANGED, dim, "float16" if dim % 2 else "float32")[row]
    return medoid.Points(matrix, row, attributes, partitions=12, threads=1)


def _same_everywhere(run):
    def bits(result):
        return result.ids, result.gains, result.represents, result.value

    with at_level(LEVELS[0]):
        first = run()
    for level in LEVELS[1:]:
        with at_level(level):
            assert bits(run()) == bits(first), f"{level} against {LEVELS[0]}"
    return first


@pytest.mark.parametrize("dim", _WIDTHS)
@pytest.mark.parametrize("case", CASES)
def test_a_select(case, dim):
    route, numbers, request = CASES[case]
    with numbers():
        assert route in routes_of(_same_everywhere(lambda: _points(dim).select(**request)).trace)


@pytest.mark.parametrize("dim", _WIDTHS)
def test_a_refresh(dim):
    earlier = _points(dim).select(200)
    result = _same_everywhere(lambda: _points(dim, _CHANGED).select(refresh=earlier))
    assert result.ran_cold is None and result.unchanged < 200
