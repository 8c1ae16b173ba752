"""What a value is worth: a proven share of the optimum, and an estimate of a random subset's value."""

import math
from dataclasses import dataclass

import numpy as np
import pyarrow as pa

from medoid.rows.schema import HASH, VECTOR, to_matrix
from medoid.selection.cover import cover, gains_over
from medoid.selection.parts import Parts
from medoid.selection.request import Request

PROBES = 4096
"""Points on which random subsets are tried."""

ALL_PAIRS_WORK = 2**30
"""The most candidates squared times dimensions for which the certificate compares all pairs."""

_MOST_DRAWS = 32
_SHUFFLE = np.uint64(0x9E3779B97F4A7C15)


def sample_size(picks: int) -> int:
    return picks + PROBES


def survey(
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
class Survey:
    """Every share's `survey`, put together."""

    points: int
    candidates: int
    given_weight: float
    """The weight of the eligible rows that are given."""
    open_weight: float
    """The weight of the candidates."""
    sample: np.ndarray
    """In random order."""
    sample_weights: np.ndarray

    @classmethod
    def of(cls, parts: Parts) -> "Survey":
        totals, sample = parts["totals"], parts["sample"]
        order = np.argsort(sample[HASH].to_numpy() * _SHUFFLE, kind="stable")
        return cls(
            points=sum(totals["points"].to_pylist()),
            candidates=sum(totals["candidates"].to_pylist()),
            given_weight=_total(totals["given_weight"].to_numpy()),
            open_weight=_total(totals["open_weight"].to_numpy()),
            sample=to_matrix(sample[VECTOR])[order],
            sample_weights=sample["weight"].to_numpy()[order],
        )


def random_value(request: Request, survey: Survey, given: np.ndarray, picks: int, threads: int) -> float:
    """Draws random subsets, and scales up their scores on some of the other points."""
    size = len(survey.sample)
    if size == 0:
        return survey.given_weight
    # Small subsets differ a lot from one another, so several share the probes.
    draws = min(max(PROBES // (8 * max(picks + len(given), 1)), 1), _MOST_DRAWS)
    drawn_weight = probe_weight = probe_value = 0.0
    for draw in range(draws):
        rows = (np.arange(min(size, picks + PROBES // draws)) + draw * size // draws) % size
        subset, probes = rows[:picks], rows[picks:]
        centres, weights = np.concatenate([given, survey.sample[subset]]), survey.sample_weights[probes]
        drawn_weight += _total(survey.sample_weights[subset]) / draws  # these points cover themselves
        probe_weight += _total(weights)
        probe_value += _total(cover(request, survey.sample[probes], centres, weights, threads).gains)
    others = max(survey.open_weight - drawn_weight, 0) * (probe_value / probe_weight if probe_weight else 0)
    return survey.given_weight + drawn_weight + others


def certified_share(
    request: Request, survey: Survey, value: float, given: np.ndarray, picks: np.ndarray, threads: int
) -> float:
    """The value over a proven upper bound on the best value of as many picks."""
    bound = survey.given_weight + survey.open_weight  # no point scores more than 1
    points, weights = survey.sample, survey.sample_weights
    if value < bound and len(points) == survey.candidates and len(points) * points.size <= ALL_PAIRS_WORK:
        # By submodularity, other picks add no more to these than the sum of what each would add alone.
        base = cover(request, points, np.concatenate([given, picks]), weights, threads)
        gains = np.sort(gains_over(request, base, points, points, weights, threads))[::-1]
        bound = min(bound, value + _total(gains[: len(picks)]))
    return 1.0 if value >= bound else value / bound


def _total(values: np.ndarray) -> float:
    return float(len(values)) if (values == 1).all() else math.fsum(values.tolist())
