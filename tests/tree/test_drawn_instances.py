"""Drawn instances that mix sources, given points, targets and groups, against greedy on the planted rows.

python -m tests.tree.test_drawn_instances ROWS FIRST_SEED STOP     runs more of them, or larger ones
"""

import itertools
import random
import sys

import numpy as np
import pytest

import medoid
from bench.generators.stream import unit
from tests.support import plain

OBJECTIVES = {
    "coverage": {"objective": "coverage", "threshold": 0.7},
    "rbf": {"objective": "rbf", "gamma": 5.0},
    "cosine": {},
}
ROLES = {
    "plain": {},
    "given": {},
    "target": {"represent": "half = 0", "candidates": "@rest"},
    "groups": {"balance": "side"},
}


def drawn(seed, rows):
    """Row r is a content plus its source's offset. The first rows share k contents."""
    objective, role = list(itertools.product(OBJECTIVES, ROLES))[seed % 12]
    chance, rng, row = random.Random(seed), np.random.default_rng(seed), np.arange(rows)
    k, size, dim = chance.choice([10, 30, 80]), chance.choice([8, 20]), chance.choice([64, 128, 256])
    sources, tree = chance.choice([1, 3, 8, 20]), chance.choice([{}, {"merge_capacity": rows // 3}])
    content = unit(rng.standard_normal((rows, dim), np.float32))
    content[: k * size] = content[:k].repeat(size, axis=0)
    offsets = unit(rng.standard_normal((sources, dim), np.float32))[rng.integers(sources, size=rows)]
    vectors, options = unit(0.2**0.5 * offsets + 0.8**0.5 * content), OBJECTIVES[objective] | ROLES[role]
    if role == "given" or chance.random() < 0.3:
        pile = int(rows * chance.choice([0.02, 0.6]))
        vectors[-pile:] = vectors[-2]
        options["given"] = [rows - 1, *range(rows - pile - chance.choice([1, 500]), rows - pile)]
    # Under cosine any picks serve lone rows alike, which would drown the rest.
    weight = np.where(row < k * size, 1, 0.001 if objective == "cosine" else 1)
    options |= {"weight": "w"} if objective == "cosine" else {}
    attributes = {"half": row % 2, "side": row // size % 2, "w": weight}
    points = medoid.Points(vectors, attributes=attributes, partitions=chance.choice([4, 20]), threads=2)
    result = points.select(k, **options, **tree)

    planted = row[: k * size]
    candidates, counted = (planted[1::2], planted[::2]) if role == "target" else (planted, planted)
    scores = plain.scores(result.request, vectors[counted], vectors[candidates])
    best, picks = np.zeros((len(counted), 1)), []
    for _ in range(k):
        picks.append(np.maximum(scores - best, 0).sum(axis=0).argmax())
        best = np.maximum(best, scores[:, picks[-1:]])
    greedy = points.score(np.unique(candidates[picks]), **options)
    told = (
        f"{objective}, {role}, k {k}, size {size}, dim {dim}, {sources} sources, {tree}, {'given' in options}"
    )
    return sum(result.gains) / sum(greedy.gains), told


@pytest.mark.parametrize("seed", range(12))
def test_the_picks_add_most_of_what_greedys_do(seed):
    share, told = drawn(seed, 30_000)
    assert share >= 0.7, told


if __name__ == "__main__":
    count, first, stop = map(int, sys.argv[1:])
    for each in range(first, stop):
        print(each, "{:.3f} {}".format(*drawn(each, count)), flush=True)
