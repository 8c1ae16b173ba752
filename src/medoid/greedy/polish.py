"""Swaps in which every pick may move, on more of the demand than greedy saw.

This matters where the data has little structure: there a sample's noise is as large as the differences
between candidates, and the first picks lie in the way of the later ones.
"""

import numpy as np

from medoid.greedy.budget import Budget
from medoid.greedy.cells import k_means
from medoid.greedy.demand import Residual
from medoid.greedy.sparse import gain_graph, swapped
from medoid.greedy.tuning import TUNING
from medoid.kernels import search
from medoid.kernels.codes import Codes


def polish(
    candidates: Codes,
    picks: np.ndarray,
    swap_candidates: np.ndarray,
    residual: Residual,
    budget: Budget,
    threads: int,
) -> np.ndarray:
    """As many candidates as `picks` names, and no worse. `need` is the demand before any of them."""
    sample = residual.take(*residual.urn.draw(budget.polish_rows, 1))
    few = residual.take(*residual.urn.draw(budget.sample(budget.k), 2))
    for _ in range(TUNING.polish_rounds):
        # The candidates nearest to where k-means would take the picks are swap_candidates too.
        centres = k_means(few.codes, candidates[picks], TUNING.lloyd_rounds, few.weight, threads)
        central, _ = search.top(centres, candidates, TUNING.near_centres, threads)
        sites = np.unique(np.concatenate([picks, swap_candidates, central[central >= 0]]))
        picks = sites[_swapped(candidates[sites], np.searchsorted(sites, picks), sample, budget, threads)]
        swap_candidates = swap_candidates[:0]
    return picks


def _swapped(sites: Codes, picks: np.ndarray, sample: Residual, budget: Budget, threads: int) -> np.ndarray:
    # A row's edges reach just past its third pick, so it has somewhere to go when two are swapped out.
    _, distance = search.top(sample.codes, sites[picks], TUNING.polish_depth, threads)
    limit = np.minimum(np.nextafter(distance[:, -1], np.inf), sample.limit)
    graph = gain_graph(sites, sample, budget.polish_room, None, threads, limit)
    return picks if graph is None else swapped(graph, sample, picks, TUNING.polish_passes, threads)
