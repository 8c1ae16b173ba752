"""Greedy facility location on one machine, for any k.

Small inputs get exact greedy. For large ones a few candidates for each pick are shortlisted, greedy runs
on those, in phases or on one graph, and swaps improve its answer.
"""

from dataclasses import replace

import numpy as np
import numpy.ma  # np.unique would load it at first use, in each of a thousand forked nodes

from medoid.greedy.budget import Budget, Care
from medoid.greedy.demand import Demand, Residual
from medoid.greedy.phases import Phases
from medoid.greedy.polish import polish
from medoid.greedy.settle import settle
from medoid.greedy.shortlist import needs_census, shortlist
from medoid.greedy.sparse import Picks
from medoid.greedy.tuning import TUNING
from medoid.kernels.codes import Codes
from medoid.kernels.objectives import Objective

__all__ = ["Demand", "Picks", "greedy"]


def greedy(
    candidates: Codes,
    demand: Demand,
    objective: Objective,
    k: int,
    *,
    is_paired: bool = False,
    improve: bool = False,
    care: Care | None = None,
    effort: float = 1.0,
    threads: int = 1,
) -> Picks:
    """min(k, candidates) distinct picks, best first. Those that gain nothing come last.

    If `is_paired`, the candidates are the demand's rows, and a tie goes to the heavier one. Other ties go to
    the earlier candidate. `effort` scales time and memory. To `improve` the whole set, by swaps, costs its
    prefixes.

    The gains of picks that each cover thousands of rows are estimates from a sample.
    """
    k = min(k, len(candidates))
    residual, weight_unit = Residual.of(demand, objective)
    by_rank: np.ndarray
    by_rank = rank = np.arange(len(candidates), dtype=np.int32)
    if is_paired and demand.weight is not None and (demand.weight != demand.weight[:1]).any():
        by_rank, rank = np.argsort(-demand.weight, kind="stable"), np.empty_like(rank)
        rank[by_rank] = np.arange(len(rank))
    whole = Budget(k, len(candidates), len(demand), effort, candidates.pair_cost, is_paired, improve, care)
    whole = replace(whole, is_smooth=objective.smooth)

    picks = Picks.none(residual)
    if _has_faint_edges(candidates, residual, whole):
        picks = _near_hubs(candidates, rank, residual, whole, threads)
        residual = replace(residual, loss=picks.loss)
    picks = _continued(picks, candidates, rank, residual, whole, threads)

    spare = by_rank[~np.isin(by_rank, picks.index, kind="table")][: k - len(picks.index)]
    gain = np.append(picks.gain * weight_unit, np.zeros(len(spare)))
    return replace(picks, index=np.append(picks.index, spare), gain=gain, is_exact=whole.exact)


def _continued(
    picks: Picks, candidates: Codes, rank: np.ndarray, residual: Residual, whole: Budget, threads: int
) -> Picks:
    """The picks, and more while any gain. `residual` is what they have left."""
    # A shortlist can run dry while other candidates still gain, and then another is drawn up.
    for _ in range(TUNING.attempts):
        if len(picks.index) == whole.k or not residual.urn.count:
            break
        budget = replace(whole, k=whole.k - len(picks.index))
        sites = np.arange(len(candidates))
        if _needs_shortlist(candidates, residual, budget):
            budget = replace(budget, census=needs_census(candidates, residual, budget, threads))
            sites = shortlist(candidates, rank, residual, budget, threads)
        sites = sites[~np.isin(sites, picks.index, kind="table")]
        more = _best_of(sites, candidates, rank, residual, budget, threads)
        picks, residual = picks.then(more), replace(residual, loss=more.loss)
        if budget.exact or not len(more.index):
            break
    return picks


def _has_faint_edges(candidates: Codes, residual: Residual, budget: Budget) -> bool:
    """Whether pairs that score next to nothing would take the room of the rows that care asks for."""
    if budget.care is None or budget.exact or not residual.objective.smooth or not budget.k:
        return False
    rows, _ = residual.urn.draw(budget.care.rows)
    affordable = TUNING.edges_per_row * TUNING.scaffold_per_pick * budget.k  # rows, if every pair is an edge
    is_starved = len(rows) > affordable and budget.care.rows > TUNING.most_thinning * affordable
    return is_starved and residual.edges(candidates, rows) > budget.shortlist_edges


def _near_hubs(
    candidates: Codes, rank: np.ndarray, residual: Residual, budget: Budget, threads: int
) -> Picks:
    """Greedy's picks if only pairs within care's radius count, while they beat an average pick in hand."""
    assert budget.care is not None
    far = residual.objective.loss(np.array([budget.care.radius], np.float32))
    near = replace(residual, loss=np.minimum(residual.loss, far))
    found = _continued(Picks.none(near), candidates, rank, near, budget, threads)
    bar = budget.care.average * residual.at_stake.cumsum(dtype=np.float64)[-1]
    is_hub = found.gain > bar
    if not is_hub.any():
        return Picks.none(residual)
    after, owner = residual.served(candidates[found.index[is_hub]], threads)
    return Picks(found.index[is_hub], found.gain[is_hub], owner, after.loss)


def _needs_shortlist(candidates: Codes, residual: Residual, budget: Budget) -> bool:
    if budget.exact or 2 * budget.shortlist >= len(candidates):
        return False
    # Where picks reach only a little way, one graph may hold every candidate from the start.
    rows, _ = residual.urn.draw(len(residual))
    searchable = budget.care is not None or TUNING.least_share * len(candidates) * len(rows) <= budget.pairs(
        budget.k
    )
    return not (searchable and residual.edges(candidates, rows) <= budget.whole_edges)


def _best_of(
    sites: np.ndarray, candidates: Codes, rank: np.ndarray, residual: Residual, budget: Budget, threads: int
) -> Picks:
    def run(sites: np.ndarray) -> tuple[Picks, np.ndarray]:
        own_rows = sites if budget.is_paired else None
        task = candidates[sites], rank[sites], own_rows, residual, budget, threads
        if budget.settles and (picks := settle(*task)):
            return replace(picks, index=sites[picks.index]), sites[:0]
        phases = Phases(*task)
        picks = phases.run(budget.k)
        return replace(picks, index=sites[picks.index]), sites[phases.swap_candidates]

    picks, swap_candidates = run(sites)
    if not (budget.polish_rows and len(picks.index) == budget.k < len(sites)):
        return picks
    return run(np.sort(polish(candidates, picks.index, swap_candidates, residual, budget, threads)))[0]
