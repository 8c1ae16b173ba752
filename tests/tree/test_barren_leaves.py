"""Leaves that have rows but no demand, on vectors long enough to be narrowed."""

import numpy as np
import pytest

import medoid
from bench.generators.stream import unit

ROWS, K = 12_000, 4
FEW = np.arange(ROWS) < K
BARREN = {
    "weights": {"weight": "w"},
    "target": {"represent": "w > 0", "candidates": "true"},
    "given": {"given": range(K, ROWS)},
    "copies": {"given": [K]},
}


@pytest.mark.parametrize("routing", ["region", "hash"])
@pytest.mark.parametrize(
    "objective", [{}, {"gamma": 10}, {"threshold": 0.9}], ids=["cosine", "rbf", "coverage"]
)
@pytest.mark.parametrize("kind", BARREN)
def test_the_few_rows_that_are_left_to_serve_are_picked(kind, objective, routing):
    rng = np.random.default_rng(5)
    vectors = unit(rng.standard_normal((ROWS, 12), np.float32) @ rng.standard_normal((12, 256), np.float32))
    vectors[:K] = unit(rng.standard_normal((K, 256), np.float32))
    if kind == "copies":
        vectors[K:] = vectors[K]
    name = "rbf" if "gamma" in objective else "coverage" if objective else "cosine"
    points = medoid.Points(vectors, attributes={"w": FEW.astype(float)}, partitions=10, threads=2)
    result = points.select(
        K, objective=name, routing=routing, merge_capacity=2000, **objective, **BARREN[kind]
    )
    assert sorted(result.ids) == list(range(K))
