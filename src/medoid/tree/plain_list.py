"""Plain greedy's list for a least gain under a threshold, where all its edges are few enough to list.

Gains tie often there. In a short list, the way that one tie is broken can leave a later pick just short.
"""

import numpy as np

from medoid.greedy.cells import Search
from medoid.greedy.graph import EXACT, Graph
from medoid.greedy.tuning import TUNING
from medoid.kernels.codes import scramble, total
from medoid.tree.coreset import Candidates
from medoid.tree.problem import Problem
from medoid.tree.target import Target

_ORDERS = 16
_ROUNDING = 1e-6  # of a gain, from weights in float32


def plain_list(problem: Problem, candidates: Candidates, rows: Target) -> Candidates:
    """The best from several orders of breaking ties. It is empty for any other input."""
    sites, best, value = np.arange(len(candidates)), np.arange(0), 0.0
    if problem.objective.smooth or len(sites) * len(rows) > TUNING.least_pairs:
        return candidates[best]
    demand, space = rows.opening(problem, len(sites))
    codes, search = problem.encode(space, candidates.vectors), Search(demand.codes, problem.threads)
    graph = Graph.of(codes, sites, demand, demand.limit, 2 * TUNING.exact_pairs, search, is_sharp=True)
    if not graph:
        return candidates[best]
    price = problem.least_gain / demand.unit * (1 - _ROUNDING)
    for turn in range(_ORDERS):
        order = np.argsort(scramble(sites, problem.salt(11) + turn))
        shuffled = Graph(graph.begin[order], graph.end[order], graph.row, graph.loss)
        picks = shuffled.greedy(demand.weight, demand.loss, problem.k, problem.threads, EXACT, price=price)
        if total(picks.gain) > value:
            best, value = order[picks.index], total(picks.gain)
    return candidates[best]
