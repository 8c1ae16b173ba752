"""Picking for demand that the candidates' own shares say nothing about: a target, or a few heavy rows.

So every leaf runs greedy for one shared sample of that demand.
"""

import threading
from dataclasses import dataclass, replace

import numpy as np

from medoid.greedy.cells import near
from medoid.greedy.demand import Demand
from medoid.greedy.evidence import Evidence
from medoid.greedy.greedy import earned, greedy, is_small
from medoid.greedy.shortlist import possible_hubs
from medoid.greedy.urn import Urn
from medoid.kernels import search
from medoid.kernels.codes import Space, spread, total
from medoid.kernels.objectives import FAINT, Rbf
from medoid.kernels.resolution import TRIAL_ROWS
from medoid.tree import leaf, root
from medoid.tree.coreset import Candidates
from medoid.tree.finalists import finalists
from medoid.tree.problem import Problem
from medoid.tree.screen import Screen
from medoid.tree.tuning import TUNING

_FLOAT_WORK = 1 << 31  # pairs times dimensions
_STAND_IN_PAIRS = 4096  # for each row
_STRAY_ROWS, _FAR, _MOST_STRAYS, _FURTHER = 4096, np.float32(1.5), 0.025, 1.04
_LOG_2, _TOO_LIGHT = 0.693, 4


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


def trial(
    problem: Problem, target: Target, picks: np.ndarray, is_own: np.ndarray
) -> tuple[float, float, float]:
    """Of other rows than the picks' own: what is left to gain, and that times `Evidence`'s two shares."""
    some = target.take(*Urn(target.weight * ~is_own).draw(TUNING.trial_rows, problem.salt(4)))
    if not len(some):
        return 0.0, 0.0, 0.0
    opening, space = some.opening(problem, len(picks))
    left = opening.left * opening.unit
    share = earned(problem.encode(space, picks), opening, problem.threads)
    return left, left * share, left * opening.mean_score


def lies_among(problem: Problem, vectors: np.ndarray, weight: np.ndarray, candidates: np.ndarray) -> bool:
    """Whether the demand has candidates about as near as its own rows, so that regions bring them together.

    A few rows may have none. So the first candidates must also earn too much for those rows to hide hubs.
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
        and problem.evidence(share, rows.mean_score).is_safe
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
    screen: Screen,
    least_pairs: float = 0,
) -> np.ndarray:
    """`count` of the vectors by greedy, and any hubs."""
    if len(vectors) <= count or not len(rows.target):
        return screen.filled(np.arange(0), count)
    problem = _magnified(problem, vectors, rows.target) if evidence.earned < FAINT else problem
    # Without stand-ins, every leaf would spend its few picks on the rows that all can serve.
    opening, demand, space = rows.demand(problem, len(vectors), count < problem.k)
    codes = problem.encode(space, vectors)
    picks, finalist, _ = leaf.leaf_picks(problem, codes, demand, count, min(leaves, 8), least_pairs)
    if not evidence.is_safe and opening.left:
        effort = problem.effort(len(codes) * TUNING.leaf_pairs[1])
        found = possible_hubs(codes, demand, finalist[:0], evidence.hubs(opening.left), effort)
        picks = np.union1d(picks, found[: max(count, 2 * evidence.places)])
    return screen.mended(codes, problem.threads, picks)[0]


def _magnified(problem: Problem, vectors: np.ndarray, target: Target) -> Problem:
    """Under rbf, if all the candidates' scores are faint: with the best of them as 1. Else the same."""
    objective = problem.objective
    if not isinstance(objective, Rbf) or objective.offset:
        return problem
    opening, space = target.opening(problem, len(vectors))
    rows = opening.take(np.flatnonzero(opening.at_stake * (opening.loss > 1 - FAINT)))
    sites = space.encode(vectors, problem.threads)
    distance = near(rows.codes, sites, len(rows) * _STAND_IN_PAIRS, problem.threads)[1]
    # A row that is too light to matter sets no scale, however near its candidate. This is about log(gain).
    gain = np.frexp(rows.weight)[1] * _LOG_2 - distance.astype(np.float64) * objective.rate
    least = float(distance[gain > gain.max(initial=-np.inf) - _TOO_LIGHT].min(initial=np.inf))
    return (
        replace(problem, objective=Rbf(objective.gamma, least))
        if 4 < least * objective.rate < 750
        else problem
    )


def choose(
    problem: Problem, candidates: Candidates, target: Target
) -> tuple[dict[str, Candidates], Evidence]:
    """The finalists, ranked, and what greedy's set earns."""
    if not len(candidates) or not len(target):
        return {"root": candidates[np.arange(min(problem.k, len(candidates)))]}, problem.evidence(1.0, 0.0)
    opening, space = target.opening(problem, len(candidates))
    sets, threads = {"root": root.of_demand(problem, candidates, opening, space)}, problem.threads
    share = earned(problem.encode(space, sets["root"].vectors), opening.drawn(TRIAL_ROWS), threads)
    if share < FAINT and (magnified := _magnified(problem, candidates.vectors, target)) is not problem:
        return choose(magnified, candidates, target)
    if is_small(opening.codes, opening):
        # Plain greedy can lose to the candidates that are nearest to its picks inside the target.
        inside = opening.codes[greedy(opening.codes, opening, problem.k, threads)]
        nearest = search.nearest(inside, space.encode(candidates.vectors, threads), threads)[0]
        sets["nearest"] = candidates[nearest[np.sort(np.unique(nearest, return_index=True)[1])]]
    judges = root.Judges(opening.drawn(2 * TUNING.judge_rows, problem.salt(6)), space)
    return finalists(problem, sets, judges), problem.evidence(share, opening.mean_score)
