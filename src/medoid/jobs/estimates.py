"""What a value is worth: a proven share of the optimum, and an estimate of a random subset's value."""

import math
from dataclasses import dataclass

import numpy as np
import pyarrow as pa

from medoid.jobs.parts import Parts
from medoid.jobs.request import Request, objective_of
from medoid.kernels.exact import cover, gains_over
from medoid.rows.schema import HASH, VECTOR, to_matrix

PROBES = 4096
"""Points on which random subsets are tried."""

ALL_PAIRS_WORK = 2**30
"""The most candidates squared times dimensions for which the certificate compares all pairs."""

_MOST_DRAWS = 32
_SHUFFLE = np.uint64(0x9E3779B97F4A7C15)


def sample_size(picks: int) -> int:
    return picks + PROBES


def sample_share(
    points: pa.Table, weights: np.ndarray | None, given: np.ndarray, picks: int, candidates: int
) -> Parts:
    """One share's totals, and its part of a uniform sample of the candidates."""
    weights = np.ones(len(points)) if weights is None else weights
    rows = np.flatnonzero(~given)
    # A share is sorted by a keyed hash, so its first rows are as good as any random ones.
    sampled = rows[: -(-len(rows) * sample_size(picks) // max(candidates, 1))]
    totals = {
        "points": [len(points)],
        "candidates": [len(rows)],
        "given_weight": [_total(weights[given])],
        "open_weight": [_total(weights[rows])],
    }
    sample = points.select([HASH, VECTOR]).take(sampled).append_column("weight", pa.array(weights[sampled]))
    return {"totals": pa.table(totals), "sample": sample}


@dataclass(frozen=True)
class Sample:
    """Every share's `sample_share`, put together."""

    points: int
    candidates: int
    given_weight: float
    """The weight of the eligible rows that are given."""
    open_weight: float
    """The weight of the candidates."""
    vectors: np.ndarray
    """In random order."""
    weights: np.ndarray

    @classmethod
    def of(cls, parts: Parts) -> "Sample":
        totals, sample = parts["totals"], parts["sample"]
        order = np.argsort(sample[HASH].to_numpy() * _SHUFFLE, kind="stable")
        return cls(
            points=sum(totals["points"].to_pylist()),
            candidates=sum(totals["candidates"].to_pylist()),
            given_weight=_total(totals["given_weight"].to_numpy()),
            open_weight=_total(totals["open_weight"].to_numpy()),
            vectors=to_matrix(sample[VECTOR])[order],
            weights=sample["weight"].to_numpy()[order],
        )


def random_value(request: Request, drawn: Sample, given: np.ndarray, picks: int, threads: int) -> float:
    """Draws random subsets, and scales up their scores on some of the other points."""
    size = len(drawn.vectors)
    if size == 0:
        return drawn.given_weight
    # Small subsets differ a lot from one another, so several share the probes.
    draws = min(max(PROBES // (8 * max(picks + len(given), 1)), 1), _MOST_DRAWS)
    drawn_weight = probe_weight = probe_value = 0.0
    for draw in range(draws):
        rows = (np.arange(min(size, picks + PROBES // draws)) + draw * size // draws) % size
        subset, probes = rows[:picks], rows[picks:]
        centres, weights = np.concatenate([given, drawn.vectors[subset]]), drawn.weights[probes]
        drawn_weight += _total(drawn.weights[subset]) / draws  # these points cover themselves
        probe_weight += _total(weights)
        probe_value += _total(
            cover(objective_of(request), drawn.vectors[probes], centres, weights, threads).gains
        )
    others = max(drawn.open_weight - drawn_weight, 0) * (probe_value / probe_weight if probe_weight else 0)
    return drawn.given_weight + drawn_weight + others


def certified_share(
    request: Request, drawn: Sample, value: float, given: np.ndarray, picks: np.ndarray, threads: int
) -> float:
    """The value over a proven upper bound on the best value of as many picks."""
    bound = drawn.given_weight + drawn.open_weight  # no point scores more than 1
    points, weights = drawn.vectors, drawn.weights
    if value < bound and len(points) == drawn.candidates and len(points) * points.size <= ALL_PAIRS_WORK:
        # By submodularity, other picks add no more to these than the sum of what each would add alone.
        base = cover(objective_of(request), points, np.concatenate([given, picks]), weights, threads)
        gains = np.sort(gains_over(objective_of(request), base, points, points, weights, threads))[::-1]
        bound = min(bound, value + _total(gains[: len(picks)]))
    return 1.0 if value >= bound else value / bound


def _total(values: np.ndarray) -> float:
    return float(len(values)) if (values == 1).all() else math.fsum(values.tolist())
