"""Greedy facility location on one machine, for any k.

Small inputs get exact greedy. For large ones a survey shortlists a few candidates for each pick, greedy runs
on those in phases, and swaps improve its answer.
"""

from dataclasses import replace

import numpy as np
import numpy.ma  # np.unique would load it at first use, in each of a thousand forked nodes

from medoid.greedy.budget import Budget
from medoid.greedy.demand import Demand, Residual
from medoid.greedy.phases import Phases
from medoid.greedy.polish import polish
from medoid.greedy.shortlist import needs_census, shortlist
from medoid.greedy.sparse import Picks
from medoid.kernels.codes import Codes
from medoid.kernels.objectives import Objective

__all__ = ["Demand", "Picks", "greedy"]

_ATTEMPTS = 4
_LEAST_SHARE = 0.1


def greedy(
    candidates: Codes,
    demand: Demand,
    objective: Objective,
    k: int,
    *,
    given: Codes | None = None,
    stands_for: np.ndarray | None = None,
    effort: float = 1.0,
    threads: int = 1,
) -> Picks:
    """min(k, candidates) distinct picks, best first. Those that gain nothing come last.

    `given` points cover from the start. A tie goes to the candidate that stands for more (by default its own
    row's weight, if there is a demand row for each candidate), and then to the earlier one. `effort` scales
    time and memory, and below 1 there are no swaps.

    The gains of picks that each cover thousands of rows are estimates from a sample.
    """
    k = min(k, len(candidates))
    paired = len(candidates) == len(demand)
    residual, weight_unit = _residual(demand, objective)
    if given is not None:
        residual, _ = residual.served(given, threads)
    by_rank, rank = _ranks(len(candidates), demand.weight if stands_for is None and paired else stands_for)

    picks = Picks.none(residual)
    # A shortlist can run dry while other candidates still gain, and then another is drawn up.
    for _ in range(_ATTEMPTS):
        if len(picks.index) == k or not residual.urn.count:
            break
        budget = Budget(k - len(picks.index), len(candidates), len(demand), effort, candidates.pair_cost)
        sites = np.arange(len(candidates))
        if _needs_shortlist(candidates, residual, budget):
            budget = replace(budget, census=needs_census(candidates, residual, budget, threads))
            sites = shortlist(candidates, rank, residual, budget, threads)
        sites = sites[~np.isin(sites, picks.index, kind="table")]
        more = _best_of(sites, candidates, rank, residual, budget, threads)
        picks, residual = picks.then(more), replace(residual, loss=more.loss)
        if budget.exact or not len(more.index):
            break

    spare = by_rank[~np.isin(by_rank, picks.index, kind="table")][: k - len(picks.index)]
    gain = np.append(picks.gain * weight_unit, np.zeros(len(spare)))
    return replace(picks, index=np.append(picks.index, spare), gain=gain)


def _needs_shortlist(candidates: Codes, residual: Residual, budget: Budget) -> bool:
    if budget.exact or 2 * budget.shortlist >= len(candidates):
        return False
    # Where picks reach only a little way, one graph may hold every candidate from the start.
    rows, _ = residual.urn.draw(len(residual))
    searchable = _LEAST_SHARE * len(candidates) * len(rows) <= budget.pairs(budget.k)
    return not (searchable and residual.edges(candidates, rows) <= budget.whole_edges)


def _best_of(
    sites: np.ndarray, candidates: Codes, rank: np.ndarray, residual: Residual, budget: Budget, threads: int
) -> Picks:
    def run(sites: np.ndarray) -> tuple[Picks, np.ndarray]:
        own_rows = sites if len(candidates) == len(residual) else None
        phases = Phases(candidates[sites], rank[sites], own_rows, residual, budget, threads)
        picks = phases.run(budget.k)
        return replace(picks, index=sites[picks.index]), sites[phases.swap_candidates]

    picks, swap_candidates = run(sites)
    if not len(swap_candidates) or len(picks.index) < budget.k:
        return picks
    return run(np.sort(polish(candidates, picks.index, swap_candidates, residual, budget, threads)))[0]


def _residual(demand: Demand, objective: Objective) -> tuple[Residual, float]:
    """The demand before any pick, and the power of two that brought its weights into float32's range."""
    weight = np.ones(len(demand)) if demand.weight is None else demand.weight.astype(np.float64)
    unit = float(np.ldexp(1.0, np.frexp(weight.max(initial=0))[1] - 1))
    offset = None if demand.offset is None else np.maximum(demand.offset, 0).astype(np.float32)
    loss = np.ones(len(demand), np.float32)
    return Residual(objective, demand.codes, (weight / unit).astype(np.float32), offset, loss), unit


def _ranks(count: int, stands_for: np.ndarray | None) -> tuple[np.ndarray, np.ndarray]:
    """The candidates in the order in which they win ties, and each one's place in it."""
    by_rank = np.arange(count)
    if stands_for is not None:
        by_rank = np.argsort(-stands_for.astype(np.float64), kind="stable")
    rank = np.empty(count, np.int32)
    rank[by_rank] = np.arange(count)
    return by_rank, rank
