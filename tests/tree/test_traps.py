"""Each kind of instance that has misled the tree, small enough for a test and forced through three rounds."""

import pytest

from bench.generators.traps import Recipe, Trap

KINDS = {
    "decoys that every leaf sees": {"star": 1000, "decoys": 600, "decoy_size": 120},
    "decoys under rbf": {
        "objective": "rbf",
        "cosine": 0.9,
        "reach": 0.05,
        "star": 4000,
        "decoys": 600,
        "decoy_size": 100,
    },
    "weightless noise": {"star": 20, "noise_weight": 0.0},
    "a given blob": {"star": 20, "blobs": 1, "blob_role": "given"},
    "small stars": {"star": 3, "k": 300, "rows": 120_000},
    "stars just under the threshold": {"star": 200, "misses": 100, "margin": 0.002},
    "the same, with a leaf's own set among the finalists": {"star": 100, "misses": 300, "margin": 0.0005},
    "stars that share one region": {
        "dim": 32,
        "k": 3000,
        "cosine": 0.8,
        "star": 5,
        "huddle": 0.95,
        "rows": 120_000,
    },
    "next to nothing left to gain": {
        **{"objective": "cosine", "cosine": 0.5, "star": 200},
        **{"huddle": 0.999997, "taken": 1, "noise_weight": 0.0},
    },
}


@pytest.mark.parametrize("kind", KINDS)
def test_the_tree_reaches_most_of_greedy(kind):
    recipe = Recipe(**{"rows": 200_000, "k": 20, "partitions": 10, "merge_capacity": 40_000} | KINDS[kind])
    share, result = Trap(recipe).run(threads=2)
    assert result.rounds == 3
    assert share >= 0.7
