"""Picking for demand that the candidates' own shares say nothing about: a target, or a few heavy rows.

So every leaf runs greedy for one shared sample of that demand.
"""

import threading
from dataclasses import dataclass, replace
from functools import reduce

import numpy as np

from medoid.greedy.cells import near
from medoid.greedy.demand import Demand
from medoid.greedy.evidence import Evidence
from medoid.greedy.greedy import barred_draws, earned, greedy, is_small
from medoid.greedy.shortlist import possible_hubs
from medoid.greedy.urn import Urn
from medoid.kernels import search
from medoid.kernels.codes import Space, spread, total
from medoid.kernels.exact import cover
from medoid.kernels.objectives import FAINT, Rbf
from medoid.kernels.resolution import TRIAL_ROWS
from medoid.tree import leaf, root
from medoid.tree.coreset import Candidates, distinct, joined
from medoid.tree.finalists import finalists
from medoid.tree.problem import Problem
from medoid.tree.tuning import TUNING

_FLOAT_WORK = 1 << 31  # pairs times dimensions
_STAND_IN_PAIRS = 4096  # for each row
_STRAY_ROWS, _FAR, _MOST_STRAYS, _FURTHER = 4096, np.float32(1.5), 0.025, 1.04
_LOG_2 = 0.693
_SCALE_BITS, _MOST_SCALES = 11, 4  # one search tells apart scores down to so many halvings of its best
_TOO_LIGHT = 1 / 64  # of what the best single row gives


@dataclass(frozen=True)
class Target:
    """Rows of the demand, or a sample whose weighted sums estimate theirs without bias."""

    vectors: np.ndarray
    weight: np.ndarray

    def __len__(self) -> int:
        return len(self.vectors)

    def opening(self, problem: Problem, sites: int) -> tuple[Demand, Space]:
        """For a search of so many sites. Centred on the target, since only candidates near it matter."""
        space = Space(problem.objective.unit, None)
        if self.is_dear(problem, sites):
            space = Space.around(spread(self.vectors, TRIAL_ROWS), space.unit)
        return problem.fitted_opening(self.vectors, self.weight, space)

    def is_dear(self, problem: Problem, sites: int) -> bool:
        return (
            self.vectors.size * (sites + (0 if problem.given is None else len(problem.given))) > _FLOAT_WORK
        )

    def draw(self, problem: Problem, count: int, purpose: int) -> tuple[np.ndarray, np.ndarray]:
        """About `count` rows, or all, and how many rows each stands for."""
        if len(self) <= count:
            return np.arange(len(self)), np.ones(len(self))
        opening, _ = self.opening(problem, len(self))
        urn = opening.fair_urn(problem.k, problem.threads) if opening.urn.count > count else opening.urn
        return urn.draw(count, problem.salt(purpose))

    def take(self, rows: np.ndarray, times: np.ndarray) -> "Target":
        return Target(self.vectors.take(rows, axis=0), self.weight[rows] * times)

    def gains(self, problem: Problem, picks: Candidates) -> np.ndarray:
        """Exactly: of each pick, after the given points and the picks before it."""
        centres = picks.vectors if problem.given is None else np.concatenate([problem.given, picks.vectors])
        gains = cover(problem.objective, self.vectors, centres, self.weight, problem.threads).gains
        return gains[len(centres) - len(picks) :]


def trial(
    problem: Problem, target: Target, picks: np.ndarray, is_own: np.ndarray
) -> tuple[float, float, float, float]:
    """Of other rows than the picks' own: what is left to gain, and that times `Evidence`'s three shares."""
    some = target.take(*Urn(target.weight * ~is_own).draw(TUNING.trial_rows, problem.salt(4)))
    if not len(some):
        return 0.0, 0.0, 0.0, 0.0
    opening, space = some.opening(problem, len(picks))
    left, codes = opening.left * opening.unit, problem.encode(space, picks)
    rows = target.take(*Urn(target.weight).draw(barred_draws(problem.k), problem.salt(12)))
    barred = problem.by_barred(problem.opening(rows.vectors, rows.weight, space), codes, opening)
    return left, left * earned(codes, opening, problem.threads), left * opening.mean_score, left * barred


def lies_among(problem: Problem, vectors: np.ndarray, weight: np.ndarray, candidates: np.ndarray) -> bool:
    """Whether the demand has candidates about as near as its own rows, so that regions bring them together.

    A few rows may have none. So the first candidates must also earn too much for those rows to hide hubs.
    Whether the others hide any is left to the leaves.
    """
    rows, threads = Target(vectors, weight).opening(problem, len(vectors))[0], problem.threads
    tried, times = rows.urn.draw(min(_STRAY_ROWS, rows.urn.count // 4 + 1), problem.salt(4))
    others = np.setdiff1d(rows.urn.draw(2 * _STRAY_ROWS, problem.salt(5))[0], tried)
    trial, candidates = rows.take(tried, times), np.setdiff1d(candidates, tried)
    if not (count := min(len(others), len(candidates), problem.k)):
        return False
    own, other = (
        search.nearest(trial.codes, rows.codes[each[:count]], threads)[1] for each in (others, candidates)
    )
    stake, share = trial.at_stake, earned(rows.codes[candidates[: problem.k]], trial, threads)
    return (
        total(stake[other > _FAR * own]) - total(stake[own > _FAR * other]) <= _MOST_STRAYS * trial.left
        and total(stake * other) <= _FURTHER * total(stake * own)
        and problem.evidence(share, rows.mean_score, 0.0).is_safe
    )


class Unserved:
    """What some stand-ins leave of a target. Leaves share it, as finding it takes longer than their greedy.

    The stand-ins are of all leaves, and the root has them.
    """

    def __init__(self, target: Target, stand_ins: np.ndarray) -> None:
        self.target, self._stand_ins, self._lock = target, stand_ins, threading.Lock()
        self._last: dict[object, tuple[Demand, Demand, Space]] = {}

    def demand(self, problem: Problem, sites: int, is_served: bool) -> tuple[Demand, Demand, Space]:
        """Before and after them. Callers' problems may differ only in their objectives and threads."""
        with self._lock:
            if (key := (problem.objective, self.target.is_dear(problem, sites), is_served)) not in self._last:
                opening, space = self.target.opening(problem, sites)
                left, pairs = opening, len(opening) * _STAND_IN_PAIRS
                if is_served and len(self._stand_ins):
                    codes = space.encode(self._stand_ins, problem.threads)
                    left = opening.capped(near(opening.codes, codes, pairs, problem.threads)[1])
                self._last = {key: (opening, left, space)}
            return self._last[key]


def leaf_picks(
    problem: Problem,
    vectors: np.ndarray,
    rows: Unserved,
    count: int,
    leaves: int,
    evidence: Evidence,
    least_pairs: float = 0,
) -> np.ndarray:
    """`count` of the vectors by greedy, and any hubs."""
    if len(vectors) <= count or not len(rows.target):
        return np.arange(min(count, len(vectors)))
    scales = magnified(problem, vectors, rows.target) if evidence.earned < FAINT else [problem]
    each = -(-count // len(scales))

    def at_scale(scaled: Problem) -> np.ndarray:
        # Without stand-ins, every leaf would spend its few picks on the rows that all can serve.
        opening, demand, space = rows.demand(scaled, len(vectors), each < scaled.k)
        codes = scaled.encode(space, vectors)
        picks, finalist, _ = leaf.leaf_picks(scaled, codes, demand, each, min(leaves, 8), least_pairs)
        if evidence.is_safe or not opening.left:
            return picks
        effort = scaled.effort(len(codes) * TUNING.leaf_pairs[1])
        # With no threshold, unserved rows have so many edges that too few would be kept to show a hub.
        served_by = finalist if demand is opening and scaled.objective.smooth else finalist[:0]
        found = possible_hubs(codes, demand, served_by, evidence.hubs(opening.left, leaves), effort)
        return np.union1d(picks, found[: max(each, 2 * evidence.places)])

    picks = reduce(np.union1d, map(at_scale, scales))
    return np.append(picks, np.setdiff1d(np.arange(count), picks)[: max(count - len(picks), 0)])


def magnified(problem: Problem, vectors: np.ndarray, target: Target) -> list[Problem]:
    """For candidates that earn next to nothing: problems whose losses show their scores, the richest first.

    Under rbf, light rows with near candidates and heavy rows with far ones each need a scale of their own.
    """
    objective = problem.objective
    if not isinstance(objective, Rbf):
        return [problem]
    opening, space = target.opening(problem, len(vectors))
    rows, sites = opening.take(np.flatnonzero(opening.at_stake)), space.encode(vectors, problem.threads)
    distance = near(rows.codes, sites, len(rows) * _STAND_IN_PAIRS, problem.threads)[1].astype(np.float64)
    gains = distance * objective.rate < 750  # past that a score is 0 in float64
    if problem.given is not None and len(problem.given):
        given = space.encode(problem.given, problem.threads)
        gains &= distance < near(rows.codes, given, len(rows) * _STAND_IN_PAIRS, problem.threads)[1]
    if not gains.any():
        return [problem]
    # Powers of two, as those have the same bits on any CPU.
    halvings = ((distance := distance[gains]) * (objective.rate / _LOG_2)).astype(np.int32)
    powers, scale = np.frexp(rows.weight[gains])[1] - halvings, (halvings - halvings.min()) // _SCALE_BITS
    worth = np.bincount(scale, np.ldexp(1.0, powers - powers.max()))
    best = np.argsort(-worth, kind="stable")[:_MOST_SCALES]
    offsets = (float(distance[scale == each].min()) for each in best[worth[best] >= _TOO_LIGHT])
    return [replace(problem, objective=Rbf(objective.gamma, max(each, 0.0))) for each in offsets]


def choose(
    problem: Problem, candidates: Candidates, target: Target
) -> tuple[dict[str, Candidates], Evidence]:
    """The finalists, ranked, and what greedy's set earns."""
    if not len(candidates) or not len(target):
        return {"root": candidates[np.arange(min(problem.k, len(candidates)))]}, problem.evidence(1.0, 0.0)
    sets, evidence = _choose(problem, candidates, target)
    if is_faint(problem, evidence.earned):
        picks, evidence = faint_picks(problem, candidates, target)
        return {"root": picks}, evidence
    return sets, evidence


def is_faint(problem: Problem, earned: float) -> bool:
    """Whether picks that earn this share of what is left may be arbitrary."""
    return earned < FAINT and isinstance(problem.objective, Rbf)


def faint_picks(problem: Problem, candidates: Candidates, target: Target) -> tuple[Candidates, Evidence]:
    """Those with the best exact gains, from a search at each scale; and what the first scale's earn."""
    scales = magnified(problem, candidates.vectors, target)
    found = [_choose(each, candidates, target) for each in scales]
    lists = [picks for sets, _ in found for picks in sets.values()]
    lists.sort(key=lambda each: -total(target.gains(problem, each)))
    picks = distinct(joined(*lists))
    return picks[np.argsort(-target.gains(problem, picks), kind="stable")[: problem.k]], found[0][1]


def told_apart(problem: Problem, picks: Candidates, candidates: Candidates, target: Target) -> Candidates:
    """The picks of any search among the candidates, or `faint_picks` if it may have seen no score."""
    if not isinstance(problem.objective, Rbf) or not len(picks) or not len(target):
        return picks
    opening, space = target.opening(problem, len(picks))
    share = earned(problem.encode(space, picks.vectors), opening.drawn(TRIAL_ROWS), problem.threads)
    return faint_picks(problem, candidates, target)[0] if is_faint(problem, share) else picks


def _choose(
    problem: Problem, candidates: Candidates, target: Target
) -> tuple[dict[str, Candidates], Evidence]:
    opening, space = target.opening(problem, len(candidates))
    sets, threads = {"root": root.of_demand(problem, candidates, opening, space)}, problem.threads
    share = earned(problem.encode(space, sets["root"].vectors), opening.drawn(TRIAL_ROWS), threads)
    if is_small(opening.codes, opening):
        # Plain greedy can lose to the candidates that are nearest to its picks inside the target.
        inside = opening.codes[greedy(opening.codes, opening, problem.k, threads)]
        nearest = search.nearest(inside, space.encode(candidates.vectors, threads), threads)[0]
        sets["nearest"] = candidates[nearest[np.sort(np.unique(nearest, return_index=True)[1])]]
    judges = root.Judges(opening.drawn(2 * TUNING.judge_rows, problem.salt(6)), space)
    return finalists(problem, sets, judges), problem.evidence(share, opening.mean_score)
