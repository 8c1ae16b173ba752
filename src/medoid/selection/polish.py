"""Swaps in which every pick may move, on more of the demand than greedy saw.

This matters where the data has little structure: there a sample's noise is as large as the differences
between candidates, and the first picks lie in the way of the later ones.
"""

import numpy as np

from medoid.selection import kernels
from medoid.selection.budget import Budget
from medoid.selection.cells import k_means
from medoid.selection.codes import Codes
from medoid.selection.demand import Need
from medoid.selection.sparse import gain_graph, swapped

_DEPTH = 3
_PASSES = 6
_ROUNDS = 2
_NEAR = 6
_LLOYD_ROUNDS = 5


def polish(
    candidates: Codes, picks: np.ndarray, rivals: np.ndarray, need: Need, budget: Budget, threads: int
) -> np.ndarray:
    """As many candidates as `picks` names, and no worse. `need` is the demand before any of them."""
    sample = need.take(*need.urn.draw(budget.polish_rows, 1))
    few = need.take(*need.urn.draw(budget.sample(budget.k), 2))
    for _ in range(_ROUNDS):
        # The candidates nearest to where k-means would take the picks are rivals too.
        centres = k_means(few.codes, candidates[picks], _LLOYD_ROUNDS, few.weight, threads)
        central, _ = kernels.top(centres, candidates, _NEAR, threads)
        sites = np.unique(np.concatenate([picks, rivals, central[central >= 0]]))
        picks = sites[_swapped(candidates[sites], np.searchsorted(sites, picks), sample, budget, threads)]
        rivals = rivals[:0]
    return picks


def _swapped(sites: Codes, picks: np.ndarray, sample: Need, budget: Budget, threads: int) -> np.ndarray:
    # A row's edges reach just past its third pick, so it has somewhere to go when two are swapped out.
    _, distance = kernels.top(sample.codes, sites[picks], _DEPTH, threads)
    limit = np.minimum(np.nextafter(distance[:, -1], np.inf), sample.limit)
    graph = gain_graph(sites, sample, budget.polish_room, None, threads, limit)
    return picks if graph is None else swapped(graph, sample, picks, _PASSES, threads)
