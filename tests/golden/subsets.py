"""The jobs whose answers are recorded."""

import contextlib
import functools
import itertools
from pathlib import Path

import numpy as np

import medoid
from medoid.jobs.plan import ALGORITHM_VERSION
from tests.golden.inputs import draw, vectors
from tests.support.tuning import with_small_pools

RECORD = Path(__file__).with_name(f"algorithm-{ALGORITHM_VERSION}.jsonl")

_SHAPES = {  # rows, dimensions, type, partitions
    "usual": (24_000, 24, "float32", 12),
    "named": (6_000, 100, "float16", 3),
    "flat": (9_000, 3, "float32", 4),
    "large": (300_000, 32, "float32", 6),
    "main": (4_500_000, 16, "float16", 48),
    "long": (460_000, 300, "float16", 5),
    "sloped": (60_000, 384, "float16", 2),
    "wide": (400_000, 64, "float32", 25),
}
_OBJECTIVES = {"cosine": {}, "rbf": {"gamma": 0.5}, "coverage": {"threshold": 0.85}}
_TREES = {
    "all-rows": {},
    "by-region": {"merge_capacity": 1_000},
    "by-hash": {"merge_capacity": 1_000, "routing": "hash"},
}
_TARGET = {"candidates": "shelf != 0", "represent": "shelf = 0"}

ROUTES = {  # words that only that route's trace has
    "all-rows": "eligible rows",
    "core-sets": "one task can take the picks",
    "by-region": "judged by their edges",
    "challengers": "challengers from all",
    "by-hash": "all the mergers' offers",
    "little-demand": "most of the demand lies in a few rows",
    "target-at-once": "no leaf needs to see the target",
    "target-at-leaves": "every leaf receives the same",
    "quotas": "groups get picks",
}
LATER_ROUTES = {"pools": "pools take all", "refresh": "contest.end"}
"""The fault tests' usual workload takes neither."""

CASES = {
    f"{objective}-{tree}": (
        "usual",
        {"k": 100, "objective": objective} | _OBJECTIVES[objective] | _TREES[tree],
    )
    for objective, tree in itertools.product(_OBJECTIVES, _TREES)
} | {
    "another-seed": ("usual", {"k": 100, "seed": 2**62 + 1}),
    "given": ("usual", {"k": 60, "given": range(0, 24_000, 600)}),
    "exclude": ("usual", {"k": 60, "exclude": range(0, 24_000, 2)}),
    "weights": ("usual", {"k": 60, "weight": "weight"}),
    "filter": ("usual", {"k": 60, "where": "shelf < 3"}),
    "all-options": (
        "usual",
        {"k": 60, "given": range(1, 24_000, 600), "weight": "weight", "where": "shelf != 0", "seed": 3},
    ),
    "many-picks": ("usual", {"k": 500, "given": range(1, 24_000, 600), "weight": "weight"}),
    "string-ids-float16": ("named", {"k": 60, "seed": 4}),
    "three-dimensions": ("flat", {"k": 60, "objective": "rbf", "gamma": 20.0, "seed": 5}),
    "large-small-k": ("large", {"k": 20, "seed": 6, "merge_capacity": 100_000}),
    "large-large-k": ("large", {"k": 2_000, "seed": 7, "merge_capacity": 100_000}),
    # As in the main job: leaves drop most rows and send coarse codes.
    "core-sets-and-edges-by-region": ("main", {"k": 20_000}),
    "wide-by-region": ("wide", {"k": 400, "merge_capacity": 20_000}),
    "wide-by-hash": ("wide", {"k": 400, "merge_capacity": 40_000, "routing": "hash"}),
    "wide-core-sets": ("wide", {"k": 100, "merge_capacity": 200_000}),
    "sketched-all-rows": ("sloped", {"k": 100, "where": "shelf < 2"}),
    "sketched-by-region": ("sloped", {"k": 3_000, "merge_capacity": 30_000}),
    "long-challengers": ("long", {"k": 30}),
    "given-and-weights-challengers": ("main", {"k": 50, "given": range(100), "weight": "weight"}),
    "hubs-by-region": (
        "wide",
        {"k": 30, "merge_capacity": 20_000, "objective": "coverage", "threshold": 0.8},
    ),
    "rare-weights-little-demand": ("large", {"k": 20, "weight": "rare", "merge_capacity": 100_000}),
    "a-target-at-once": ("usual", {"k": 60} | _TARGET),
    "a-target-at-leaves": ("usual", {"k": 60, "merge_capacity": 1_000} | _TARGET),
    "sampled-quotas": ("usual", {"k": 100, "balance": "shelf", "merge_capacity": 1_000}),
    "small-leaves-in-pools": ("usual", {"k": 30}),
    "a-refresh": ("named", {"k": 300, "exclude": [f"row-{number}" for number in range(0, 6_000, 40)]}),
}


@functools.cache
def _points(shape):
    count, dim, dtype, partitions = _SHAPES[shape]
    ids = [f"row-{number}" for number in range(count)] if shape == "named" else np.arange(count)
    attributes = {"weight": (1 + draw(1000, count, 16) ** 2) / 8, "shelf": np.arange(count) % 10}
    attributes["rare"] = 1.0 * (np.arange(count) % 500 == 0)
    rows = vectors(dim, count, dim, dtype, shape == "sloped")
    return medoid.Points(rows, ids, attributes, partitions=partitions, threads=2)


def is_large(case):
    return _SHAPES[CASES[case][0]][0] > 100_000


def answer(case):
    shape, options = CASES[case]
    if case.endswith("refresh"):
        options = options | {"refresh": _points(shape).select(options["k"])}
    with with_small_pools() if case.endswith("pools") else contextlib.nullcontext():
        result = _points(shape).select(**options)
    reasons = " ".join(f"{stage.name}: {stage.reason}" for stage in result.trace)
    return {
        "case": case,
        "rows": result.snapshot_digest,
        "route": next(route for route, words in (LATER_ROUTES | ROUTES).items() if words in reasons),
        "rounds": result.rounds,
        "value": result.value,
        "ids": result.ids,
    }
