"""Greedy for a small group that `few` does not suit. A root's least effort on each would dwarf the job."""

import numpy as np

from medoid.greedy.demand import Demand
from medoid.greedy.greedy import greedy
from medoid.kernels.codes import total
from medoid.tree.evidence import Evidence
from medoid.tree.problem import Problem
from medoid.tree.tuning import TUNING

_FULL_EFFORT_ROWS = 40_000  # with effort in step with the rows, a search still samples two fifths of them
_LEAST_EFFORT = 1 / 8


def picks(problem: Problem, vectors: np.ndarray, weight: np.ndarray) -> np.ndarray | None:
    """k of the rows, for all of them. None if they need a root's full search."""
    objective, k, threads = problem.objective, problem.k, problem.threads
    if len(vectors) >= _FULL_EFFORT_ROWS or not objective.smooth:
        return None
    order = problem.shuffled(len(vectors))
    rows, _, _ = problem.fitted_opening(vectors[order], weight[order], None)
    effort = max(len(vectors) / _FULL_EFFORT_ROWS, _LEAST_EFFORT)
    demand = Demand(rows.codes, rows.weight, rows.loss)
    others = rows.take(np.arange(k, len(rows))[: TUNING.space_rows])
    before, after = (total(each.at_stake) for each in (others, others.served(rows.codes[:k], threads)[0]))
    # By what random picks earn. A hurried search would miss some hubs.
    if not Evidence(objective, k, 1 - after / before if before else 1).is_safe:
        return None
    found = greedy(
        rows.codes, demand, objective, k, is_paired=True, improve=True, effort=effort, threads=threads
    )
    return order[found.index]
