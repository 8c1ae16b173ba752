"""Greedy for one of many small groups. A root's least effort on each would dwarf the rest of the job."""

import threading
from contextlib import AbstractContextManager, nullcontext

import numpy as np

from medoid.greedy.demand import Demand, Residual
from medoid.greedy.greedy import greedy
from medoid.kernels import search
from medoid.kernels.codes import Space, spread
from medoid.kernels.resolution import fit_space
from medoid.tree.evidence import Evidence
from medoid.tree.problem import Problem

_MATRIX_ROWS, _MATRIX_PICKS = 2048, 64
_FULL_EFFORT_ROWS = 40_000  # with effort in step with the rows, a search still samples two fifths of them
_LEAST_EFFORT = 1 / 8
_TRIAL_ROWS = 8192
_BRIEF_PAIRS = 250_000
_TURN = threading.Lock()


def in_turn(pairs: int) -> AbstractContextManager:
    """Brief work is mostly Python. Threads that do it at once spend their time passing the GIL around."""
    return _TURN if pairs < _BRIEF_PAIRS else nullcontext()


def picks(problem: Problem, vectors: np.ndarray, weight: np.ndarray) -> np.ndarray | None:
    """k of the rows, for all of them. None if they need a root's full search."""
    objective, k, threads = problem.objective, problem.k, problem.threads
    is_tiny = len(vectors) <= _MATRIX_ROWS and k <= _MATRIX_PICKS
    if not is_tiny and (len(vectors) >= _FULL_EFFORT_ROWS or not objective.smooth):
        return None
    order, space = problem.shuffled(len(vectors)), Space(objective.unit, None)
    if not is_tiny:
        space = fit_space(spread(vectors, _TRIAL_ROWS), objective, k, threads)
    rows, _ = problem.opening(vectors[order], weight[order], space)
    if is_tiny:
        return order[_on_matrix(rows, k, threads)]
    effort = max(len(vectors) / _FULL_EFFORT_ROWS, _LEAST_EFFORT)
    demand = Demand(rows.codes, rows.weight, rows.loss)
    others = rows.take(np.arange(k, len(rows))[:_TRIAL_ROWS])
    before, after = (
        np.append(0, each.at_stake).cumsum(dtype=np.float64)[-1]
        for each in (others, others.served(rows.codes[:k], threads)[0])
    )
    care = Evidence(objective, k, 1 - after / before if before else 1).care()  # by what random picks earn
    found = greedy(
        rows.codes,
        demand,
        objective,
        k,
        is_paired=True,
        improve=True,
        care=care,
        effort=effort,
        threads=threads,
    )
    return order[found.index]


def _on_matrix(rows: Residual, k: int, threads: int) -> np.ndarray:
    """Exact greedy with no graph. The earlier row wins a tie."""
    losses = rows.objective.loss(search.distances(rows.codes, rows.codes, threads))
    losses *= rows.weight[:, None]
    stake, chosen, left = rows.at_stake[:, None], np.empty(k, np.int64), np.zeros(len(rows))
    # What each pick would leave. Only the rows that a pick serves change it, and they soon are few.
    served, before = np.arange(len(rows)), None
    for step in range(k):
        some = losses if before is None else losses[served]
        after = np.minimum(some, stake[served])
        if before is not None:
            after -= np.minimum(some, before, out=some)
        # Summing down the columns adds whole rows in turn, so every CPU gives the same bits.
        left += after.sum(axis=0, dtype=np.float64)
        chosen[step] = pick = left.argmin()
        left[pick] = np.inf
        served = np.flatnonzero(losses[:, pick] < stake[:, 0])
        before, stake = stake[served], np.minimum(stake, losses[:, pick, None])
    return chosen
