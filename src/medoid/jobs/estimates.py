"""What a value is worth: a proven share of the optimum, and an estimate of a random subset's value."""

import math
from dataclasses import dataclass

import numpy as np
import pyarrow as pa

from medoid.jobs import strata
from medoid.jobs.parts import Parts
from medoid.jobs.request import Request, allotted_by, has_target, objective_of
from medoid.kernels.codes import spread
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
    sample = (
        strata.columns(points, HASH, VECTOR).take(sampled).append_column("weight", pa.array(weights[sampled]))
    )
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
        order = _shuffled(sample)
        return cls(
            points=sum(totals["points"].to_pylist()),
            candidates=sum(totals["candidates"].to_pylist()),
            given_weight=_total(totals["given_weight"].to_numpy()),
            open_weight=_total(totals["open_weight"].to_numpy()),
            vectors=to_matrix(sample[VECTOR])[order],
            weights=sample["weight"].to_numpy()[order],
        )


def random_value(
    request: Request,
    drawn: Sample,
    parts: Parts,
    given: pa.Table,
    given_value: float,
    picks: int,
    threads: int,
) -> float:
    """The given points' exact value, and the part of the rest that random picks earn on a sample."""
    left = max(drawn.given_weight + drawn.open_weight - given_value, 0)
    if is_plain(request):
        earned, at_stake = _earned(request, drawn, to_matrix(given[VECTOR]), picks, threads)
    else:
        earned, at_stake = _earned_apart(request, parts, given, picks, threads)
    return given_value + left * min(earned / at_stake, 1) if at_stake > 0 else given_value


def _earned(
    request: Request, drawn: Sample, given: np.ndarray, picks: int, threads: int
) -> tuple[float, float]:
    """What random subsets add, and what the given points leave, scaled up from the probes."""
    objective, size, draws = objective_of(request), len(drawn.vectors), _draws(picks + len(given))
    earned = at_stake = 0.0
    for draw in range(draws if size else 0):
        rows = (np.arange(min(size, picks + PROBES // draws)) + draw * size // draws) % size
        subset, probes = rows[:picks], rows[picks:]
        centres, weights = np.concatenate([given, drawn.vectors[subset]]), drawn.weights[probes]
        gains = cover(objective, drawn.vectors[probes], centres, weights, threads).gains
        stake = _total(weights) - _total(gains[: len(given)])
        # The picks cover themselves. The probes tell how much of them the given points had left.
        own = _total(drawn.weights[subset]) * (stake / _total(weights) if weights.any() else 1)
        times = (drawn.candidates - len(subset)) / max(len(probes), 1)
        earned += own + times * _total(gains[len(given) :])
        at_stake += own + times * stake
    return earned, at_stake


def is_plain(request: Request) -> bool:
    """Whether any point could be picked, and would then serve any other."""
    return not (has_target(request) or allotted_by(request))


def random_picks(share: pa.Table, candidates: np.ndarray, picks: int, in_all: int) -> pa.Table:
    """If not `is_plain`: a share's part of some random subsets. `candidates` marks its part of `in_all`."""
    rows = np.flatnonzero(candidates)
    # Evenly spaced, so that the probes, which are the first rows, hold their fair part of them.
    rows = spread(rows, max(-(-len(rows) * picks * _draws(picks) // max(in_all, 1)), 1))
    return strata.columns(share, HASH, VECTOR).take(rows)


def _earned_apart(
    request: Request, parts: Parts, given: pa.Table, picks: int, threads: int
) -> tuple[float, float]:
    """As `_earned`, from the `random_picks` of every share."""
    probes, pool = (parts[name].take(_shuffled(parts[name])) for name in ("sample", "random"))
    probes, picks, draws = probes[:PROBES], min(picks, len(pool)), _draws(picks + len(given))
    weights, earned, at_stake = probes["weight"].to_numpy(), 0.0, 0.0
    for draw in range(draws):
        subset = pool.take((np.arange(picks) + draw * len(pool) // draws) % max(len(pool), 1))
        centres = pa.concat_tables(strata.columns(each, VECTOR) for each in (given, subset))
        gains = strata.cover(objective_of(request), probes, centres, weights, threads).gains
        earned += _total(gains[len(given) :])
        at_stake += _total(weights) - _total(gains[: len(given)])
    return earned, at_stake


def certified_share(
    request: Request, drawn: Sample, value: float, given: np.ndarray, picks: np.ndarray, threads: int
) -> float:
    """The value over a proven upper bound on the best value of as many picks."""
    bound = drawn.given_weight + drawn.open_weight  # no point scores more than 1
    points, weights = drawn.vectors, drawn.weights
    is_whole = is_plain(request) and len(points) == drawn.candidates
    if value < bound and is_whole and len(points) * points.size <= ALL_PAIRS_WORK:
        # By submodularity, other picks add no more to these than the sum of what each would add alone.
        base = cover(objective_of(request), points, np.concatenate([given, picks]), weights, threads)
        gains = np.sort(gains_over(objective_of(request), base, points, points, weights, threads))[::-1]
        bound = min(bound, value + _total(gains[: len(picks)]))
    return 1.0 if value >= bound else value / bound


def _shuffled(table: pa.Table) -> np.ndarray:
    return np.argsort(table[HASH].to_numpy() * _SHUFFLE, kind="stable")


def _draws(centres: int) -> int:
    """Small subsets differ a lot from one another, so several are tried."""
    return min(max(PROBES // (8 * max(centres, 1)), 1), _MOST_DRAWS)


def _total(values: np.ndarray) -> float:
    return float(len(values)) if (values == 1).all() else math.fsum(values.tolist())
