"""Degenerate rows and requests, on every route: each gets a right answer or a sound refusal."""

import random
from contextlib import ExitStack

import numpy as np
import pytest

import medoid
from medoid.errors import BadRequest
from medoid.greedy.tuning import TUNING as GREEDY
from medoid.tree.tuning import TUNING
from tests.support.tuning import tuned

ROUNDING = 1e-12  # a cosine so near to the threshold may count either way

SHAPES = {
    "equal": lambda rows, rng: rows[:1].repeat(len(rows), 0),
    "few distinct": lambda rows, rng: rows[rng.integers(0, min(5, len(rows)), len(rows))],
    "one apart": lambda rows, rng: np.r_[rows[:1], rows[-1:].repeat(len(rows) - 1, 0)],
    "nearly equal": lambda rows, rng: rows[0] + 1e-6 * rows,
    "half equal": lambda rows, rng: np.where(rng.random((len(rows), 1)) < 0.5, rows[0], rows),
    "a line": lambda rows, rng: rows[0] * rng.choice([-3, -1, 0.5, 1, 2], (len(rows), 1)),
    "axes": lambda rows, rng: np.sign(rows) * (np.abs(rows) == np.abs(rows).max(1, keepdims=True)),
    "signs": lambda rows, rng: np.sign(rows),
    "far off": lambda rows, rng: rows + 1e4,
    "one huge": lambda rows, rng: np.r_[1e6 * rows[:1], rows[1:]],
    "all lengths": lambda rows, rng: rows * 10 ** rng.uniform(-6, 6, (len(rows), 1)),
    "noise": lambda rows, rng: rows,
}
WEIGHTS = {
    "zero": lambda n, rng: np.zeros(n),
    "one row": lambda n, rng: 1.0 * (np.arange(n) == n // 2),
    "few rows": lambda n, rng: 1.0 * (rng.random(n) < 0.01),
    "one huge": lambda n, rng: np.where(np.arange(n) == 0, 1e100, 1.0),
    "huge": lambda n, rng: np.full(n, 1e100),
    "tiny": lambda n, rng: np.full(n, 1e-300),
    "all sizes": lambda n, rng: 10 ** rng.uniform(-100, 100, n),
}


def draw(seed, sizes):
    """Everything about one job, as plain values."""
    pick = random.Random(seed).choice
    n = pick(sizes)
    k = max(pick([1, 2, 9, 70, n // 10, n // 2, n - 1, n, n + 1]), 1)
    objectives = (
        {},
        {"objective": "rbf", "gamma": pick([1e-300, 1e-40, 1e-9, 1.0, 1e9, 1e40, 1e300])},
        {"objective": "coverage", "threshold": pick([-1.0, -0.5, 0.0, 1e-9, 0.5, 0.9, 1 - 1e-9, 1.0])},
    )
    return {
        "n": n,
        "k": k,
        "dim": pick([1, 2, 3, 9, 16, 130]),
        "shape": pick(list(SHAPES)),
        "scale": pick([1, 1, 1, 1e-8, 1e8]),
        "weights": pick([None] * 5 + list(WEIGHTS)),
        "given": pick([0] * 6 + [1, 9, n // 2, n - 1, n]),
        "kept": pick([n] * 6 + [1, 2, n // 2 + 1]),
        "filter": pick(["where"] * 6 + ["candidates", "represent"]),
        "partitions": pick([1, 2, 7, 40]),
        "is_searched": pick([True, False]),
        "options": pick(objectives)
        | {"routing": pick(["region", "region", "hash"])}
        | {"merge_capacity": pick([None, k, 3 * k, *(max(most, k) for most in (n // 8, n // 3, n - 1))])},
    }


def scores(rows, objective="cosine", gamma=None, threshold=None, **_):
    """For each pair, the least and the most that it may score."""
    rows = rows.astype(float)
    if objective == "rbf":
        with np.errstate(over="ignore"):
            return [np.exp(-gamma * np.array([np.square(rows - row).sum(1) for row in rows]))] * 2
    rows /= np.linalg.norm(rows, axis=1, keepdims=True)
    cosines = rows @ rows.T
    bounds = cosines - ROUNDING, cosines + ROUNDING
    return [each.clip(0) if objective == "cosine" else 1.0 * (each >= threshold) for each in bounds]


def greedy_value(score, weight, given, allowed, k):
    best, score = score[given].max(0, initial=0), score[allowed]
    for _ in range(min(k, len(allowed), 10)):
        best = np.maximum(best, score[((score - best).clip(0) @ weight).argmax()])
    return weight @ best


def check(n, k, dim, shape, scale, weights, given, kept, filter, partitions, is_searched, options):
    """Returns the result, or None if the job is refused."""
    rng, row = np.random.default_rng(0), np.arange(n)
    vectors = (scale * SHAPES[shape](rng.standard_normal((n, dim)), rng)).astype(np.float32)
    weight = WEIGHTS[weights](n, rng) if weights else np.ones(n)
    given, is_kept = row[n - min(given, n) :], row < kept
    request = options | {
        filter: f"row < {kept}",
        "weight": weights and "w",
        "given": given if len(given) else None,
    }
    if filter == "represent":
        request["candidates"] = "true"
    counted = is_kept | (filter == "candidates")
    allowed = np.setdiff1d(row[is_kept | (filter == "represent")], given)

    (least, most), counting = scores(vectors, **options), weight * counted
    floor = greedy_value(least, counting, given, allowed, k) / 2

    with ExitStack() as stack:
        if is_searched:  # as a large job is
            stack.enter_context(tuned(GREEDY, exact_pairs=64))
            stack.enter_context(tuned(TUNING, whole_rows=n // 4 + 1, least_candidates=n // 8))
        try:
            result = medoid.select(
                vectors, k, attributes={"row": row, "w": weight}, partitions=partitions, threads=1, **request
            )
        except BadRequest as refusal:
            assert "would do" in str(refusal) or ("score 0" in str(refusal) and not floor), refusal
            return None
    ids = np.array(result.ids, int)
    assert len(ids) == len(set(ids)) == min(k, len(allowed))
    assert np.isin(ids, allowed).all()
    least, most = (counting @ each[np.append(ids, given)].max(0, initial=0) for each in (least, most))
    assert least * (1 - 1e-9) <= result.value <= most * (1 + 1e-9), (least, result.value, most)
    assert result.value >= floor, (result.value, floor)
    return result


@pytest.mark.parametrize("seed", range(100))
def test_a_degenerate_job_keeps_its_promises(seed):
    check(**draw(seed, sizes=(1, 2, 3, 40, 300, 1200)))
