"""The jobs with quotas, targets, rows to avoid, a least gain or `auto` whose answers are recorded.

python -m tests.golden.curated     writes the record of this version of the algorithm
"""

import functools
import json
from pathlib import Path
from unittest import mock

import numpy as np

import medoid
from medoid.jobs.options import avoid
from medoid.jobs.plan import ALGORITHM_VERSION
from tests.golden.inputs import draw, vectors

RECORD = Path(__file__).with_name(f"curated-{ALGORITHM_VERSION}.jsonl")

_ROWS = 40_000
_GIVEN = range(0, _ROWS, 970)
_RBF, _COVERAGE = {"objective": "rbf", "gamma": 0.5}, {"objective": "coverage", "threshold": 0.85}
_TARGET = {"represent_ids": range(0, _ROWS, 20), "candidates": "@rest"}
_AVOID = {"avoid": "many = 7", "avoid_threshold": 0.85}

CASES = {
    "tiny-groups": {"k": 150, "balance": "many", "where": "many < 50"},
    "groups-by-lot": {"k": 30, "balance": "many", "seed": 1},
    "searched-groups": {"k": 50, "balance": "shelf"},
    "a-sampled-group": {"k": 20, "stratify": "uneven", "seed": 2**62 + 1},
    "groups-rbf-weights": {"k": 40, "stratify": "shelf", "weight": "weight"} | _RBF,
    "groups-coverage": {"k": 100, "balance": "many", "where": "many < 50"} | _COVERAGE,
    "groups-topped-up": {"k": 60, "balance": "shelf", "given": _GIVEN},
    "groups-and-a-target": {"k": 20, "balance": "uneven"} | _TARGET,
    "groups-least-gain": {"k": 100, "balance": "shelf", "min_gain": 60},
    "lists": {"k": 30, "candidates_ids": range(1, _ROWS, 7), "represent_ids": range(0, _ROWS, 20)},
    "least-gain": {"k": 60, "where": "shelf < 2", "min_gain": 25},
    "least-gain-in-a-tree": {"k": 100, "merge_capacity": 2000, "min_gain": 40},
    "large-groups-and-a-target": {"k": 20, "balance": "uneven", "merge_capacity": 500, "min_gain": 8}
    | _TARGET,
    "auto-gamma": {"k": 30, "where": "shelf = 0", "objective": "rbf", "gamma": "auto", "given": _GIVEN},
    "auto-threshold": {"k": 400, "balance": "many", "objective": "coverage", "threshold": "auto"},
    "auto-for-a-target": {"k": 20, "where": "shelf < 2", "objective": "rbf", "gamma": "auto"} | _TARGET,
    "avoid": {"k": 40, "where": "shelf < 3"} | _AVOID,
    "avoid-in-a-tree": {"k": 100, "merge_capacity": 2000} | _AVOID,
    "avoid-in-groups": {"k": 40, "balance": "shelf", "given": _GIVEN} | _AVOID,
    "avoid-many-in-groups": {"k": 40, "balance": "shelf"} | _AVOID,
    "avoid-a-target": {"k": 30, "represent": "many = 7", "candidates": "@rest", "merge_capacity": 200}
    | _AVOID,
}


@functools.cache
def _points(threads):
    row = np.arange(_ROWS)
    attributes = {"shelf": row % 10, "many": row % 200, "uneven": (row % 7 == 0) + (row % 49 == 0) * 1}
    attributes["weight"] = (1 + draw(1000, _ROWS, 16) ** 2) / 8
    return medoid.Points(vectors(24, _ROWS, 24, "float32"), row, attributes, partitions=5, threads=threads)


def answer(case, threads):
    with mock.patch.object(avoid, "is_dear", lambda *_: "-many-" in case):
        result = _points(threads).select(**CASES[case])
    number = result.request.gamma or result.request.threshold
    return {"case": case, "number": number, "value": result.value, "ids": result.ids}


if __name__ == "__main__":
    RECORD.write_text("".join(json.dumps(answer(case, 2), separators=(",", ":")) + "\n" for case in CASES))
