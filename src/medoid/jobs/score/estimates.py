"""What a value is worth: a proven share of the optimum, and an estimate of a random subset's value."""

import math
from dataclasses import dataclass, replace

import numpy as np
import pyarrow as pa

from medoid.jobs.parts import Parts
from medoid.jobs.request import Request, allotted_by, has_target, objective_of
from medoid.jobs.score import totals
from medoid.jobs.score.projection import MAP_SAMPLE
from medoid.jobs.shares import group_objectives, strata
from medoid.jobs.shares.group_objectives import scores_under
from medoid.kernels.codes import scramble, spread
from medoid.kernels.exact import cover, gains_over, sums_of
from medoid.rows.schema import HASH, VECTOR, to_matrix

PROBES = 4096
"""Points on which random subsets are tried at a time."""

ALL_PAIRS_WORK = 2**30
"""The most candidates squared times dimensions for which the certificate compares all pairs."""

_SHUFFLE = np.uint64(0x9E3779B97F4A7C15)


def sample_size(picks: int) -> int:
    return picks + 2 * PROBES


def fits_one_share(request: Request, picks: int, candidates: int, partitions: int) -> bool:
    """Whether any share is nearly sure to hold a whole sample, which then need not travel."""
    return is_plain(request) and not request.min_gain and candidates >= 1.25 * partitions * sample_size(picks)


def sample_share(
    points: pa.Table, owners: np.ndarray, weights: np.ndarray | None, given: np.ndarray, rates: np.ndarray
) -> Parts:
    """Some shares' totals, and their part of a uniform sample of the candidates.

    `owners` numbers the shares, and `rates` has the part of its candidates that each gives.
    """
    rows = np.flatnonzero(~given)
    starts = np.flatnonzero(np.diff(owners[rows], prepend=-1))
    sizes = np.diff(starts, append=len(rows))
    # A share is sorted by a keyed hash, so its first rows are as good as any random ones.
    each = np.minimum(np.ceil(sizes * rates[owners[rows[starts]]]).astype(np.int64), sizes)
    sampled = rows[np.arange(each.sum()) + np.repeat(starts + each - each.cumsum(), each)]

    def weight(marks: np.ndarray) -> pa.Array:
        terms = np.array([np.count_nonzero(marks)]) if weights is None else weights[marks]
        return totals.column(totals.of_all(sums_of(terms)))

    sums = {
        "points": [len(points)],
        "candidates": [len(rows)],
        "given": weight(given),
        "open": weight(~given),
    }
    drawn = pa.array(np.ones(len(sampled)) if weights is None else weights[sampled])
    sample = strata.columns(points, HASH, VECTOR).take(sampled).append_column("weight", drawn)
    return {"sums.$points": pa.table(sums), "sample": sample}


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
        sums, sample = parts["sums.$points"], parts["sample"]
        order = _shuffled(sample)
        return cls(
            points=sums["points"][0].as_py(),
            candidates=sums["candidates"][0].as_py(),
            given_weight=totals.values(sums["given"]).item(),
            open_weight=totals.values(sums["open"]).item(),
            vectors=to_matrix(sample[VECTOR])[order],
            weights=sample["weight"].to_numpy()[order],
        )


def tried_in_place(
    request: Request, own: Parts, given: pa.Table, picks: int, candidates: int, threads: int
) -> Parts:
    """From a `sample_share` with the whole sample or none: what random subsets earn, and a few rows."""
    earned, at_stake = 0.0, 0.0
    if len(own["sample"]):
        drawn = replace(Sample.of(own), candidates=candidates)
        earned, at_stake = _earned(request, drawn, to_matrix(given[VECTOR]), picks, threads)
    tried = pa.table({"earned": [earned], "at_stake": [at_stake]})
    few = np.arange(min(len(own["sample"]), MAP_SAMPLE))  # a slice would keep all in memory
    return {"sample": own["sample"].take(few), "tried": tried[: len(own["sample"])]}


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
    if "tried" in parts:
        earned, at_stake = (sum(column.to_pylist()) for column in parts["tried"].columns)
    elif is_plain(request):
        earned, at_stake = _earned(request, drawn, to_matrix(given[VECTOR]), picks, threads)
    else:
        earned, at_stake = _earned_apart(request, parts, given, picks, threads)
    return given_value + left * min(earned / at_stake, 1) if at_stake > 0 else given_value


def _earned(
    request: Request, drawn: Sample, given: np.ndarray, picks: int, threads: int
) -> tuple[float, float]:
    """What random subsets add, and what the given points leave, scaled up from the probes."""
    objective, size = objective_of(request), len(drawn.vectors)
    picks, earned, at_stake = min(picks, size), 0.0, 0.0
    each = min(size - picks, PROBES // _draws(picks))
    before = scores_under(objective, cover(objective, drawn.vectors, given, None, threads))
    for turn in range(_turns(picks) if size else 0):
        subsets, probes = np.split(_subsets(size, picks + each, _draws(picks), turn), [picks], axis=1)
        groups = np.arange(len(probes)).repeat(each), np.arange(len(probes)).repeat(picks)
        subsets, probes = subsets.ravel(), probes.ravel()
        found = cover(objective, drawn.vectors[probes], drawn.vectors[subsets], None, threads, groups)
        weights, times = drawn.weights[probes], (drawn.candidates - picks) / max(each, 1)
        own = _total(drawn.weights[subsets] * (1 - before[subsets]))  # the picks cover themselves
        earned += own + times * _total(
            weights * np.maximum(scores_under(objective, found) - before[probes], 0)
        )
        at_stake += own + times * _total(weights * (1 - before[probes]))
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
    if not len(probes := probes[: 2 * PROBES]):
        return 0.0, 0.0
    objective, picks, weights = objective_of(request), min(picks, len(pool)), probes["weight"].to_numpy()
    before = group_objectives.scores(request, probes, strata.cover(objective, probes, given, None, threads))
    of_probes, of_pool, count = np.zeros(len(probes), int), np.zeros(len(pool), int), 1
    if strata.GROUP in probes.column_names:
        values = pa.chunked_array([pool[strata.GROUP].unique()])
        of_probes, of_pool, count = (
            strata.numbers(probes, values),
            strata.numbers(pool, values),
            len(values) + 1,
        )
    draws, earned, at_stake = _draws(picks), 0.0, 0.0
    for turn in range(_turns(picks)):
        # In the probes' order, the sizes would decide how many probes meet themselves.
        order = np.argsort(scramble(pool[HASH].to_numpy(), turn), kind="stable")
        subsets, place = order[_subsets(len(pool), picks, draws, turn).ravel()], np.arange(PROBES)
        rows = (place + turn * PROBES) % len(probes)
        groups = (
            place * draws // PROBES * count + of_probes[rows],
            np.arange(draws).repeat(picks) * count + of_pool[subsets],
        )
        numbers = np.unique(np.concatenate(groups), return_inverse=True)[1]
        vectors = to_matrix(probes[VECTOR])[rows], to_matrix(pool[VECTOR])[subsets]
        found = cover(objective, *vectors, None, threads, (numbers[:PROBES], numbers[PROBES:]))
        after = group_objectives.scores(request, probes, found, rows)
        earned += _total(weights[rows] * np.maximum(after - before[rows], 0))
        at_stake += _total(weights[rows] * (1 - before[rows]))
    return earned, at_stake


def _subsets(size: int, length: int, count: int, turn: int) -> np.ndarray:
    """So many rows of distinct numbers below `size`, each with a start and a stride of its own."""
    start, stride = (scramble(np.arange(2 * count), turn) % max(size, 1)).astype(np.int64).reshape(2, -1, 1)
    return (start + np.where(np.gcd(stride, size) == 1, stride, 1) * np.arange(length)) % max(size, 1)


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


def _draws(picks: int) -> int:
    """Small subsets differ a lot from one another, so the probes are shared out among many."""
    return max(PROBES // max(picks, 1), 1)


def _turns(picks: int) -> int:
    return 4 if picks < PROBES else 2


def _total(values: np.ndarray) -> float:
    return float(len(values)) if (values == 1).all() else math.fsum(values.tolist())
