"""Swaps in which every pick may move, on more of the demand than greedy saw.

This matters where the data has little structure: there a sample's noise is as large as the differences
between candidates, and the first picks lie in the way of the later ones.
"""

import numpy as np

from medoid.selection import kernels
from medoid.selection.budget import Budget
from medoid.selection.codes import Codes
from medoid.selection.demand import Need
from medoid.selection.sparse import gain_graph, swapped

_DEPTH = 3
_PASSES = 8


def polish(sites: Codes, picks: np.ndarray, need: Need, budget: Budget, threads: int) -> np.ndarray:
    """As many of the sites as `picks` names, and no worse. `need` is the demand before any of them."""
    sample = need.take(*need.urn.draw(budget.polish_rows, 1))
    # A row's edges reach just past its third pick, so it has somewhere to go when one or two are swapped out.
    _, distance = kernels.top(sample.codes, sites[picks], _DEPTH, threads)
    limit = np.minimum(np.nextafter(distance[:, -1], np.inf), sample.limit)
    graph = gain_graph(sites, sample, budget.polish_room, None, threads, limit)
    return picks if graph is None else swapped(graph, sample, picks, _PASSES, threads)
