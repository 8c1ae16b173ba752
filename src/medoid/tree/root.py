"""The root's choice, from whatever it has been sent: every row, core-sets, or offers with their edges."""

import math
from dataclasses import dataclass, replace

import numpy as np

from medoid.greedy.demand import Demand
from medoid.greedy.graph import Picks
from medoid.greedy.greedy import greedy, is_small
from medoid.greedy.settle import GUESSES, checked, swapped
from medoid.kernels.codes import Space
from medoid.tree.coreset import Candidates, Role, Sample
from medoid.tree.edge_wire import Edges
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
    picks = order[greedy(codes, demand, problem.k, problem.threads, is_hurried, problem.bars_rows)]
    judges = Judges(opening.drawn(2 * TUNING.judge_rows, problem.salt(6)), space)
    return rows[picks], None if is_small(codes, demand) else judges


def of_demand(problem: Problem, candidates: Candidates, demand: Demand, space: Space) -> Candidates:
    order = problem.shuffled(len(candidates))
    codes = problem.encode(space, candidates.vectors)[order]
    demand = demand.among(order, len(order))
    return candidates[order[greedy(codes, demand, problem.k, problem.threads, bars_rows=problem.bars_rows)]]


def of_coresets(
    problem: Problem, candidates: Candidates, twins: np.ndarray | None, sample: Sample
) -> Candidates:
    sample = sample.where(sample.rows["role"] == Role.HOME)
    demand, space = sample.demand(problem, twins)
    return of_demand(problem, candidates, demand, space)


def of_edges(
    problem: Problem, offers: Candidates, facts: np.ndarray, edges: Edges, rows: int, space: Space
) -> Candidates:
    """The edges' gains are in the unit of the facts, and their rows are numbered below `rows`."""
    k, threads = problem.k, problem.threads
    picks = _by_edges(edges, rows, k, threads)

    # The rows that an offer stands for are served about as well as the offer itself is.
    codes = space.encode(offers.vectors, threads)
    around = Demand.of(problem.objective, codes, facts["weight"], facts["opening"].copy()).paired()
    around, picks = (
        replace(around, floor=facts["ceiling"].copy()),
        replace(picks, gain=picks.gain / around.unit),
    )
    can_guess = len(picks.index) and not _is_sparse(edges, rows)
    guesses = edges.rivals(picks.index, rows, GUESSES) if can_guess else None
    effort = problem.effort(len(codes) * _CHECK_PAIRS)
    index = checked(codes, picks, k, around, np.ones(len(codes), bool), effort, guesses)
    by_worth = np.argsort(-facts["worth"], kind="stable")
    return offers[np.append(index, by_worth[~np.isin(by_worth, index, kind="table")])[:k]]


def may_swap(rows: int) -> bool:
    """With more sampled rows swaps take as long as all the rest, and gain 0.002 of the gap."""
    return rows <= 1.25 * TUNING.small_rows


def _is_sparse(edges: Edges, rows: int) -> bool:
    return rows > _SPARSE * len(edges.words)


def _by_edges(edges: Edges, rows: int, k: int, threads: int) -> Picks:
    if not ((is_sparse := _is_sparse(edges, rows)) or may_swap(rows)):
        return edges.greedy(rows, k)
    graph = edges.graph()
    if is_sparse:
        numbers, places = np.unique(graph.row.view(np.uint32), return_inverse=True)
        graph, rows = replace(graph, row=places.astype(np.int32)), len(numbers)
    # Swaps need gains of at most 2, and a row of a sifted sample may stand for many.
    heaviest = -float(graph.loss.min(initial=0))
    if (scale := math.ldexp(1.0, -math.frexp(heaviest)[1] * (heaviest > 2))) < 1:
        graph = replace(graph, loss=graph.loss * np.float32(scale))
    state = np.ones(rows, np.float32), np.zeros(rows, np.float32)
    picks = graph.greedy(*state, k, threads)
    picks = swapped(graph, *state, picks.index, k, threads) if may_swap(rows) else picks
    return replace(picks, gain=picks.gain / scale)
