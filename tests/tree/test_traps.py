"""Each kind of instance that has misled the tree, small enough for a test and forced through three rounds."""

from dataclasses import replace

import pytest

from bench.generators.traps import Recipe, Trap
from medoid.tree import finalists
from medoid.tree.tuning import TUNING
from tests.support.tuning import tuned

NEXT_TO_NOTHING = {"objective": "cosine", "cosine": 0.5, "huddle": 0.999997, "taken": 1, "noise_weight": 0.0}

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
    "next to nothing left to gain": NEXT_TO_NOTHING | {"star": 200},
    "stars far from a crowd": {"rows": 100_000, "cosine": 0.9, "star": 100, "crowd": 0.999},
}


@pytest.mark.parametrize("kind", KINDS)
def test_the_tree_reaches_most_of_greedy(kind):
    recipe = Recipe(**{"rows": 200_000, "k": 20, "partitions": 10, "merge_capacity": 40_000} | KINDS[kind])
    share, result = Trap(recipe).run(threads=2)
    assert result.rounds == 3
    assert share >= 0.7


@pytest.mark.parametrize("options", [{}, {"filter": "represent"}, {"balance": 1}], ids=str)
@pytest.mark.parametrize(
    "kind",
    [NEXT_TO_NOTHING, {"objective": "rbf", "cosine": 0.99, "reach": 0.1, "crowd": 0.999}],
    ids=["next to nothing left to gain", "stars far from a crowd"],
)
def test_every_route_sees_when_int8_is_too_coarse(kind, options):
    assert Trap(Recipe(rows=30_000, k=10, star=60, **kind, **options)).run(threads=2)[0] >= 0.9


ONE_TASK_KINDS = {
    "clumps with cells of their own": Recipe(2, 240_000, k=5, cosine=0.6, star=2000, clump=333, hollow=10),
    "every pair scores a little": Recipe(rows=120_000, k=20, objective="rbf", cosine=0.9, reach=0.3, star=8),
}


@pytest.mark.parametrize("kind", ONE_TASK_KINDS)
def test_one_task_finds_the_hubs(kind):
    share, result = Trap(replace(ONE_TASK_KINDS[kind], dim=128)).run(threads=2)
    assert result.rounds == 2
    assert share >= 0.95


LARGE_K_KINDS = {
    "wide decoys that every region offers": {
        **{"star": 20, "cosine": 0.55, "partitions": 100},
        **{"decoys": 120, "decoy_size": 50, "decoy_width": 0.52},
    },
    "spokes just over the threshold": {"star": 50, "margin": 0.001, "decoys": 300, "decoy_size": 28},
    "near misses before many fair offers": {
        **{"star": 10, "margin": 0.002},
        **{"misses": 90, "decoys": 6000, "decoy_size": 7},
    },
}


@pytest.mark.parametrize("kind", LARGE_K_KINDS)
def test_the_root_of_edges_reaches_most_of_greedy(kind, monkeypatch):
    """With the pool and the regions of a large k, and no other finalist to save it."""
    monkeypatch.setattr(finalists, "contenders", lambda problem, sets, judges: {"root": sets["root"]})
    recipe = Recipe(rows=80_000, k=300, partitions=16, cosine=0.6, merge_capacity=40_000)
    with tuned(TUNING, whole_rows=1000, flat_rows=0, least_pool=0, picks_per_region=8):
        share, result = Trap(replace(recipe, **LARGE_K_KINDS[kind])).run(threads=2)
    assert any("by their edges" in stage.reason for stage in result.trace)
    assert share >= 0.87


NARROW_RBF_KINDS = {
    "faint edges outnumber the hubs' own": {
        "k": 1,
        "star": 65,
        "hollow": 4,
        "decoys": 10_000,
        "decoy_size": 5,
    },
    "stars far smaller than coarse codes can show": {"k": 100, "huddle": 0.99, "noise_weight": 0.01},
}


@pytest.mark.parametrize("kind", NARROW_RBF_KINDS)
def test_a_narrow_rbf_finds_its_hubs(kind):
    recipe = Recipe(rows=120_000, dim=32, partitions=6, merge_capacity=100_000, objective="rbf", cosine=0.9)
    share, result = Trap(replace(recipe, **NARROW_RBF_KINDS[kind])).run(threads=2)
    assert result.rounds == 3
    assert share >= 0.9
