"""The root's choice, from whatever it has been sent: every row, core-sets, or offers with their edges."""

from dataclasses import dataclass, replace

import numpy as np

from medoid.greedy.demand import Demand
from medoid.greedy.graph import Graph
from medoid.greedy.greedy import greedy, is_small
from medoid.greedy.settle import checked, swapped
from medoid.kernels.codes import Space
from medoid.tree.coreset import Candidates, Role, Sample
from medoid.tree.problem import Problem
from medoid.tree.tuning import TUNING

_SPARSE = 2  # numbers for each edge, past which the rows are numbered anew
_CHECK_PAIRS = 20_000  # for each offer


@dataclass(frozen=True)
class Judges:
    """Rows on which sets are compared and ranked."""

    demand: Demand
    space: Space

    @staticmethod
    def of(problem: Problem, sample: Sample) -> "Judges":
        return Judges(*sample.where(sample.rows["role"] == Role.JUDGE).demand(problem))


def of_rows(
    problem: Problem, rows: Candidates, weight: np.ndarray, allowed: np.ndarray, is_hurried: bool = False
) -> tuple[Candidates, Judges | None]:
    """From the `allowed` of all rows. Plain greedy's picks are in their best order, and need no judges."""
    if not len(rows):
        return rows, None
    order = problem.shuffled(len(rows))
    if (weight != weight[0]).any():
        order = order[np.argsort(-weight[order], kind="stable")]
    opening, space = problem.fitted_opening(rows.vectors, weight, None)
    demand = opening.take(order).paired()
    codes = demand.codes
    if len(sites := np.flatnonzero(allowed[order])) < len(order):
        codes, demand, order = codes[sites], demand.among(sites, len(order)), order[sites]
    picks = order[greedy(codes, demand, problem.k, problem.threads, is_hurried)]
    judges = Judges(opening.drawn(2 * TUNING.judge_rows, problem.salt(6)), space)
    return rows[picks], None if is_small(codes, demand) else judges


def of_demand(problem: Problem, candidates: Candidates, demand: Demand, space: Space) -> Candidates:
    order = problem.shuffled(len(candidates))
    codes = problem.encode(space, candidates.vectors)[order]
    return candidates[order[greedy(codes, demand.among(order, len(order)), problem.k, problem.threads)]]


def of_coresets(
    problem: Problem, candidates: Candidates, twins: np.ndarray | None, sample: Sample
) -> Candidates:
    sample = sample.where(sample.rows["role"] == Role.HOME)
    demand, space = sample.demand(problem, twins)
    return of_demand(problem, candidates, demand, space)


def of_edges(
    problem: Problem,
    offers: Candidates,
    facts: np.ndarray,
    counts: np.ndarray,
    rows: np.ndarray,
    losses: np.ndarray,
    space: Space,
) -> Candidates:
    """`losses` are minus the edges' gains, at most 1 each, in the unit of the facts."""
    k, threads, ends = problem.k, problem.threads, counts.cumsum()
    if (size := int(rows.max(initial=0)) + 1) > _SPARSE * len(rows):
        numbers, places = np.unique(rows, return_inverse=True)
        rows, size = places.astype(np.uint32), len(numbers)
    graph = Graph(ends - counts, ends, rows.view(np.int32), losses)
    state = np.ones(size, np.float32), np.zeros(size, np.float32)
    # With more rows swaps take as long as all the rest, and gain 0.002 of the gap.
    if size <= 1.25 * TUNING.small_rows:
        picks = swapped(graph, *state, graph.greedy(*state, k, threads).index, k, threads)
    else:
        picks = graph.greedy(*state, k, threads)

    # The rows that an offer stands for are served about as well as the offer itself is.
    codes = space.encode(offers.vectors, threads)
    around = Demand.of(problem.objective, codes, facts["weight"], facts["opening"].copy()).paired()
    around, picks = (
        replace(around, floor=facts["ceiling"].copy()),
        replace(picks, gain=picks.gain / around.unit),
    )
    index = checked(
        codes, picks, k, around, np.ones(len(codes), bool), problem.effort(len(codes) * _CHECK_PAIRS)
    )
    by_worth = np.argsort(-facts["worth"], kind="stable")
    return offers[np.append(index, by_worth[~np.isin(by_worth, index, kind="table")])[:k]]
