"""Picking from one set of rows, the candidates, to represent another, the target.

A share of the candidates says nothing about the demand. So every leaf runs greedy for one shared sample of
the target. *Anchors* are greedy's picks inside the target: their nearest candidates are a finalist.
"""

from dataclasses import dataclass, replace

import numpy as np
import pyarrow as pa

from medoid.greedy.demand import Demand, Residual, Urn
from medoid.greedy.greedy import Picks, greedy
from medoid.kernels import search
from medoid.kernels.codes import Codes, Space, spread, total
from medoid.kernels.objectives import Objective
from medoid.tree import finalists, root
from medoid.tree.coreset import ROW, Candidates, Sample, demand_urn
from medoid.tree.evidence import Evidence
from medoid.tree.problem import Problem
from medoid.tree.solve import solve
from medoid.tree.tuning import TUNING

_FLOAT_WORK = 1 << 31  # pairs times dimensions
_SEEDS = 256
_NEIGHBOURS = 8


@dataclass(frozen=True)
class Target:
    """Rows of the target, or a sample whose weighted sums estimate theirs without bias."""

    vectors: np.ndarray
    weight: np.ndarray

    def __len__(self) -> int:
        return len(self.vectors)

    def opening(self, problem: Problem, sites: int) -> tuple[Residual, float, Space]:
        """For a search of so many sites. Centred on the target, since only candidates near it matter."""
        space = Space(problem.objective.unit, None)
        if self.vectors.size * sites > _FLOAT_WORK:
            space = Space.around(spread(self.vectors, TUNING.space_rows), space.unit)
        return problem.fitted_opening(self.vectors, self.weight, space)

    def drawn(self, problem: Problem, count: int, purpose: int) -> "Target":
        """About `count` rows, or all."""
        if len(self) <= count:
            return self
        opening, _, _ = self.opening(problem, len(self))
        urn = opening.urn
        if urn.count > count:
            seeds = opening.codes[urn.draw(min(problem.k, _SEEDS), problem.salt(1))[0]]
            urn = demand_urn(opening, opening.served(seeds, problem.threads)[0])
        rows, times = urn.draw(count, problem.salt(purpose))
        return Target(self.vectors.take(rows, axis=0), self.weight[rows] * times)


def trial(problem: Problem, target: Target, picks: np.ndarray, is_own: np.ndarray) -> tuple[float, float]:
    """The weight that is left to gain, and how much of it the picks earn on other rows than their own."""
    rows, times = Urn(target.weight * ~is_own).draw(TUNING.trial_rows, problem.salt(4))
    some = Target(target.vectors[rows], target.weight[rows] * times)
    if not len(some):
        return 0.0, 0.0
    sites = len(picks) + (0 if problem.given is None else len(problem.given))
    opening, unit, space = some.opening(problem, sites)
    after = (
        opening.served(space.encode(picks, problem.threads), problem.threads)[0] if len(picks) else opening
    )
    return total(opening.at_stake) * unit, total(opening.at_stake - after.at_stake) * unit


def anchors(problem: Problem, target: Target) -> np.ndarray:
    """The vectors of up to k rows."""
    if not len(target):
        return target.vectors
    sample, _ = _sample(problem, target, len(target))
    rows = Candidates(pa.nulls(len(target)), target.vectors)
    return target.vectors[root.choose(problem, rows, sample, is_paired=True)[0].index]


def leaf_picks(
    problem: Problem, vectors: np.ndarray, target: Target, anchors: np.ndarray, count: int, evidence: Evidence
) -> np.ndarray:
    """`count` rows by greedy, and up to as many that are nearest to an anchor."""
    everything, threads = np.arange(len(vectors)), problem.threads
    if len(vectors) <= 2 * count or not len(target):
        return everything[: 2 * count]
    sample, space = _sample(problem, target, len(vectors))
    found, distance = search.top(
        space.encode(anchors, threads), space.encode(vectors, threads), _NEIGHBOURS, threads
    )
    nearest = found[:, 0]
    if count < problem.k:
        # One that is far nearer than the next is the likeliest to be the nearest of all.
        lead = (distance[:, 0] + 1e-30) / (distance[:, min(_NEIGHBOURS, len(vectors)) - 1] + 1e-30)
        nearest = nearest[np.argsort(lead, kind="stable")[:count]]

    def run(codes: Codes, demand: Demand, objective: Objective) -> Picks:
        rows, _ = Residual.of(demand, objective)
        if count < problem.k:
            # All leaves would pick near the same few centres. So these stand in for the other leaves' picks.
            rows, _ = rows.served(codes[np.unique(found[:, 0])], threads)
        demand, effort = Demand(rows.codes, rows.weight, rows.loss), TUNING.merger_effort
        return greedy(codes, demand, objective, count, effort=effort, care=evidence.care(), threads=threads)

    candidates = Candidates(pa.nulls(len(vectors)), vectors)
    return np.union1d(solve(problem, candidates, sample, problem.k, run).picks.index, nearest)


def choose(
    problem: Problem, candidates: Candidates, target: Target, known_anchors: np.ndarray | None = None
) -> tuple[dict[str, Candidates], Evidence]:
    """The finalists, ranked, and what greedy's set earns."""
    if not len(candidates) or not len(target):
        first = np.arange(min(problem.k, len(candidates)))
        return {"root": candidates[first]}, Evidence(problem.objective, problem.k, 1.0)
    sample, space = _sample(problem, target, len(candidates))
    picks, judges = root.choose(problem, candidates, sample)
    places = anchors(problem, target) if known_anchors is None else known_anchors
    nearest = _nearest(space.encode(places, problem.threads), candidates, space, problem.threads)
    sets = finalists.contenders(
        problem, {"root": candidates[picks.index], "nearest": candidates[nearest]}, judges
    )
    for name in sets.keys() - ({"root"} if picks.is_exact else set()):
        sets[name] = finalists.ranked(problem, sets[name], judges)
    opening, _ = Residual.of(sample.demand(), problem.objective)
    left, before = total(replace(opening, loss=picks.loss).at_stake), total(opening.at_stake)
    return sets, Evidence(problem.objective, problem.k, 1 - left / before if before else 1.0)


def _nearest(places: Codes, candidates: Candidates, space: Space, threads: int) -> np.ndarray:
    rows = search.nearest(places, space.encode(candidates.vectors, threads), threads)[0]
    return rows[np.sort(np.unique(rows, return_index=True)[1])]


def _sample(problem: Problem, target: Target, sites: int) -> tuple[Sample, Space]:
    """The target as demand, and the space that suits it."""
    opening, _, space = target.opening(problem, sites)
    rows = np.zeros(len(target), ROW)
    rows["weight"], rows["opening"] = target.weight, opening.loss
    return root.unrounded(problem, target.vectors, Sample(opening.codes, space, rows)), space
