"""A share's core-set: its greedy picks, and a sample of its demand. Every route sends the same one.

The greedy is stochastic. Its first picks are drawn by loss, and stand in for what other leaves will pick,
without which all leaves would pick near the same coarse centres. The rest are the best of all the rows.
"""

import math
from dataclasses import dataclass, replace

import msgspec
import numpy as np

from medoid.greedy.cells import sketched_if_safe
from medoid.greedy.demand import Demand
from medoid.greedy.evidence import Evidence
from medoid.greedy.greedy import earned
from medoid.greedy.race import raced_shortlist
from medoid.greedy.shortlist import first_cut, possible_hubs, shortlist, stand_ins
from medoid.greedy.tuning import TUNING as GREEDY
from medoid.kernels import coarse, search
from medoid.kernels.axes import REGRET, Trial, main_axes, narrowed, rescaled
from medoid.kernels.codes import Codes, Space, spread, total
from medoid.tree.ceilings import ceilings
from medoid.tree.coreset import NO_TWIN, ROW, Role, Sample
from medoid.tree.frame import Frame
from medoid.tree.problem import Problem
from medoid.tree.tuning import TUNING

_STAND_IN_COPIES = 32  # stand-ins hide their own clusters, so the leaves send this many leaves' worth of them
_LEAST_CUT = 50_000  # rows
_NEARLY = 0.9  # of the rows: to send so many, no search need tell which are the very worst
_DENSE = 4.5  # rows for each that is sent. So mild a cut loses 0.001 of the gain if it sees only a few axes
_FEW_AXES, _LOOSE_REGRET = 128, 0.35
_GAUGE_CARE = 1 / 3  # of the usual pairs, on those axes. It loses 0.002 of the gain


class LeafBudget(msgspec.Struct, frozen=True, array_like=True):
    """One leaf's part of what all may send."""

    leaves: int
    """Those that hold the rows."""
    picks: int
    rows: int
    judges: int
    depth: float
    """Of the sampled rows' ceilings."""


@dataclass(frozen=True)
class Coreset:
    picks: np.ndarray
    """Rows of the share."""
    finalist: np.ndarray
    """The leaf's own answer: k rows, or all."""
    sample: Sample
    sampled: np.ndarray
    """Its rows of the share."""
    twins: np.ndarray
    """For each row of the share, its number in the sample if it stands for others there."""
    bits: int
    """For each number of a sampled row."""
    evidence: Evidence
    opening: Demand
    placed: Codes | None
    """Every row as the frame's centres are, if that is at hand."""
    is_unsearched: bool
    """Whether the root has to look for hubs among the other rows."""


def coreset(
    problem: Problem,
    vectors: np.ndarray,
    weight: np.ndarray | None,
    budget: LeafBudget,
    frame: Frame,
    leaf: int,
    leaves: int,
    allowed: np.ndarray | None = None,
    room: int = 0,
    can_take_all: bool = True,
    is_tried: bool = False,
) -> Coreset:
    """Of that one of so many leaves. `allowed` marks the rows that may be picked.

    A root that can read all the rows in pieces has `room` for so many sampled ones. The search for hubs is
    left to it where given points serve the rows well, or if it could not take all but that sample will do.
    That `is_tried` if another leaf has shown it for all.
    """
    threads, size = problem.threads, len(vectors)
    opening, space = problem.fitted_opening(vectors, weight, frame.space)
    held_out, times = opening.urn.draw(min(TUNING.trial_rows, size // 4 + 1), problem.salt(4))
    codes, trial, rest = opening.codes, opening.take(held_out, times), opening.weight.copy()
    rest[held_out] = 0
    demand = replace(opening, weight=rest).paired(1 / budget.leaves)
    placed, rough = _searched(problem, frame, demand, budget) if space is frame.space else (None, codes)

    # A share that is sent whole still needs a good set, to tell what one is worth.
    is_gauge = budget.picks >= _NEARLY * size and size >= _LEAST_CUT
    is_gauge = is_gauge and problem.objective.smooth and space is frame.space
    count = size // 4 + 1 if is_gauge or budget.picks >= size else budget.picks
    is_dense = rough.sketch is not None and count * _DENSE >= size
    among = _rougher(demand, rough, threads) if is_gauge or is_dense else rough
    care = _GAUGE_CARE if is_gauge and among is not rough else 1
    own = np.arange(size) if allowed is None else np.flatnonzero(allowed)
    searched = replace(demand, codes=among)
    if 0 < len(own) < size:
        lists = leaf_picks(problem, among[own], searched.among(own, size), count, budget.leaves, care=care)
        picks, finalist, sites = (own[each] for each in lists)
    else:
        picks, finalist, sites = leaf_picks(problem, among, searched, count, budget.leaves, care=care)
    tried = finalist
    if is_gauge:
        picks = _distinct([picks, own], budget.picks)
    if not len(own):  # such a share hides no hub, and its set only shows how well rows can be served
        picks = finalist = sites = own
    twin = rough if rough.values is codes.values else codes
    tried = np.sort(tried[~np.isin(tried, held_out)])
    share = earned(twin[tried], replace(trial, codes=twin[held_out]), threads)
    barred = problem.by_barred(demand.among(own, size), codes[tried], trial) if 0 < len(own) < size else 0.0
    evidence = problem.evidence(share, opening.mean_score, barred)
    cannot_judge = evidence.rows(TUNING.evidence) > opening.effective_rows
    is_seen = is_tried or evidence.rows(GREEDY.rows_per_hub) <= room * budget.leaves
    is_unsearched = room > 0 and budget.picks < size and not evidence.is_safe
    is_unsearched = is_unsearched and (evidence.is_served or (cannot_judge and is_seen and not can_take_all))
    if budget.picks >= len(own) or (cannot_judge and not is_unsearched):
        picks = own
    elif evidence.radius and not is_unsearched:
        effort = problem.effort(_pairs(problem.k, size, budget.leaves))
        # Made-up spokes lie as usual neighbours do, which tells nothing of served or barred rows' hubs.
        products = evidence.rows(GREEDY.rows_per_hub) * size * budget.leaves * vectors.shape[1]
        needs_real = evidence.is_near_search and products <= TUNING.most_products
        hubs = evidence.hubs(opening.left, budget.leaves if needs_real else 1)
        candidates = codes if len(own) == size else codes[own]
        found = possible_hubs(candidates, demand.among(own, size), own.searchsorted(finalist), hubs, effort)
        picks = _distinct([picks, own[found], finalist], size)

    urn = opening.fair_urn(problem.k, threads, rough)
    wanted = evidence.rows(4 * GREEDY.rows_per_hub)
    if evidence.is_near_search and problem.given is not None:
        # A few picks beside many given ones may earn nothing in the trial, which would call for every row.
        wanted = min(wanted, max(TUNING.rows[1], TUNING.rows_per_pick[0] * (problem.k + len(problem.given))))
    count = -(-wanted // budget.leaves)
    count = max(budget.rows, min(count, room) if is_unsearched else count)
    if not problem.objective.smooth:  # a row that is not covered tells nothing
        count = max(count, min(2 * budget.rows, TUNING.small_rows // budget.leaves))
    draws = urn.draw(count, problem.salt(5)), urn.draw(budget.judges, problem.salt(6))
    sampled, times = map(np.concatenate, zip(*draws, strict=True))
    rows, home = np.zeros(len(sampled), ROW), slice(len(draws[0][0]))
    rows["number"], rows["role"][home.stop :] = np.arange(len(rows)) * leaves + leaf, Role.JUDGE
    rows["weight"], rows["opening"] = opening.weight[sampled] * times * opening.unit, opening.loss[sampled]
    rows["ceiling"][home] = ceilings(opening, rough, sampled[home], sites, problem.k, budget.depth, threads)
    twins = np.full(size, NO_TWIN, np.uint32)
    twins[sampled[home]] = np.where(times[home] > 1, rows["number"][home], NO_TWIN)

    # Under a threshold, rounding can make or break a hub, so a search for hubs needs the rows as they are.
    is_finest = problem.objective.is_finer_than_floats
    if is_finest or space is not frame.space or not (evidence.is_safe or problem.objective.smooth):
        problem.before_copying(4 * len(sampled) * vectors.shape[1])
        floats = Space(space.unit and not is_finest, None).encode(vectors[sampled], threads)
        sample, bits = Sample(floats, Space(space.unit, None), rows), 8
    else:
        problem.before_copying(len(sampled) * vectors.shape[1])
        sample, tried_sites = Sample(codes[sampled], space, rows), codes[spread(sites, 4096)]
        radius = evidence.radius or np.inf
        bits = fewest_bits(trial.codes, tried_sites, radius) if problem.objective.smooth else 8
    return Coreset(picks, finalist, sample, sampled, twins, bits, evidence, opening, placed, is_unsearched)


def _searched(
    problem: Problem, frame: Frame, demand: Demand, budget: LeafBudget
) -> tuple[Codes | None, Codes]:
    """The rows as the frame places them, if that is at hand; and the codes to search."""
    codes, threads, size = demand.codes, problem.threads, len(demand)
    may_sketch = problem.objective.smooth and problem.k >= GREEDY.least_sketched
    pairs = _pairs(problem.k, size, budget.leaves) * may_sketch
    axes = frame.axes
    regret, ratio = Trial(demand.drawn(512).codes, codes, threads).of(axes)
    if regret < REGRET:
        placed = frame.placed(codes, threads)
        rough = rescaled(placed, ratio)
        return placed, sketched_if_safe(rough, rough, 2 * pairs, threads)[0]
    rough = sketched_if_safe(codes, codes, 2 * pairs, threads, axes if regret < _LOOSE_REGRET else None)[0]
    if not len(axes):
        return codes, rough
    return rough.sketch.codes if rough.sketch and rough.sketch.axes is axes else None, rough


def _is_cut(k: int, size: int, count: int) -> bool:
    """Whether a leaf that picks `count` first cuts its rows by a rough search."""
    return k >= GREEDY.least_cut_picks and size >= max(GREEDY.rows_per_sent * count, _LEAST_CUT)


def _rougher(demand: Demand, rough: Codes, threads: int) -> Codes:
    """For picks that are a large part of the share, or only show how well the rows can be served."""
    codes, most = demand.codes, min(rough.values.shape[1] // 2, 2 * _FEW_AXES)
    if most < _FEW_AXES:
        return rough
    trial = Trial(demand.drawn(512).codes, codes, threads)
    is_twin = rough.values is codes.values
    if is_twin and rough.sketch and (found := trial.of(rough.sketch.axes))[0] < _LOOSE_REGRET:
        return rescaled(rough.sketch.codes, found[1])
    axes = trial.enough(main_axes(codes, threads, most), _LOOSE_REGRET, _FEW_AXES)
    return rescaled(narrowed(codes, axes, threads), trial.of(axes)[1]) if len(axes) else rough


def leaf_picks(
    problem: Problem,
    candidates: Codes,
    demand: Demand,
    count: int,
    leaves: int,
    least_pairs: float = 0,
    care: float = 1,
) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """`count` picks or all; the best k; and those that greedy chose on merit, best first."""
    k, everything = problem.k, np.arange(len(candidates))
    effort = problem.effort(_pairs(k, len(candidates), leaves) * care).at_least(least_pairs)
    stand_in_count = min(k // TUNING.picks_per_stand_in, len(candidates) // GREEDY.rows_per_stand_in)
    size = len(candidates)
    if _is_cut(k, size, count) and demand.codes is candidates:
        first, second = (problem.effort(size * pairs) for pairs in GREEDY.cut_pairs)
        stand, left = stand_ins(
            candidates, demand, stand_in_count, int(GREEDY.cut_demand * size), first.times(2)
        )
        kept = first_cut(candidates, left, k, size // GREEDY.first_cut, first)
        chosen = kept[shortlist(candidates[kept], left.among(kept, size), k, count, second)]
    else:
        stand, left = stand_ins(candidates, demand, stand_in_count, 2 * GREEDY.rows_per_entry * count, effort)
        chosen = raced_shortlist(candidates, left, k, count, effort)
    best = chosen
    if len(chosen) > 2 * k:
        # Rivals for one place serve the same rows.
        best = chosen[
            shortlist(candidates[chosen], left.among(chosen, len(candidates)), k, k, effort.times(1 / 4))
        ]
    sent = spread(stand, min(-(-_STAND_IN_COPIES * len(stand) // leaves), count // 4))
    picks = _distinct([sent, chosen, stand, everything[:count]], count)
    return picks, _distinct([stand, best, chosen, everything[:k]], k), best if len(best) > 8 else picks


def _pairs(k: int, rows: int, leaves: int) -> int:
    """The best of many rough searches is good, but the best of a few is not."""
    least, most = TUNING.leaf_pairs
    return rows * min(math.isqrt(least * max(k, 500) * min(64 // leaves + 1, 5)), most)


def _distinct(lists: list[np.ndarray], count: int) -> np.ndarray:
    """The first `count` different rows."""
    rows = np.concatenate(lists)
    places, first = np.arange(len(rows)), np.full(rows.max(initial=0) + 1, len(rows))
    np.minimum.at(first, rows, places)
    return rows[first[rows] == places][:count]


def fewest_bits(trial: Codes, picks: Codes, radius: float) -> int:
    """That hardly move a row's distance to its nearest picks, or one of `radius` if that is less."""
    if len(picks) < 2 or not len(trial):
        return 8
    found, distance = search.top(trial, picks, 2)
    sites, true = picks[found[:, 1]], distance[:, 1].astype(np.float64)
    for bits in (2, 4):
        error = (search.row_distances(coarse.rounded(trial, bits), sites) - true) / true.clip(1e-30, radius)
        if total(np.minimum(error * error, 1)) <= TUNING.coarse_error**2 * len(trial):
            return bits
    return 8
