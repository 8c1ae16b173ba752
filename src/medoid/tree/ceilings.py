"""A leaf's guess at a loss that the final picks will nearly always beat, for each sampled row.

It starts from the row's two nearest of the leaf's picks, so a cluster with only one does not pass for well
served. The final picks are more, so that distance is shrunk as distances shrink from rank to rank.
"""

import math

import numpy as np

from medoid.greedy.cells import Search
from medoid.greedy.demand import Demand
from medoid.greedy.tuning import TUNING as GREEDY
from medoid.kernels import search
from medoid.kernels.codes import Codes, spread
from medoid.kernels.threads import map_in_threads
from medoid.tree.tuning import TUNING

_PAIRS = 1000  # for each row. Half as many lose 0.013 of the gap
_MOST_PICKS = 12_500  # past them the root has more edges and no better picks
_FAR = 20  # times as many final picks as the leaf's. journal/routes.md has the trials
_LONE, _MOST_LONE = 2, 1 / 16  # times the median spacing; of the rows
_RANKS = 8
_BLOCK = 2048
_TINY = 1e-30


def ceilings(
    opening: Demand, rough: Codes, rows: np.ndarray, picks: np.ndarray, k: int, depth: float, threads: int
) -> np.ndarray:
    """`picks` are rows of `opening`, best first, and `rough` has codes of all that are cheaper to search."""
    # Past a sixth of the share, picks begin to be copies of each other.
    usual = min(k + 64, _MOST_PICKS)
    picks, codes = picks[: min(len(opening) // 6 + 64, usual)], opening.codes
    if len(picks) <= _RANKS or not len(rows) or not opening.objective.smooth:
        return opening.loss[rows]

    def nearest(among: Codes, rows: np.ndarray, count: int, pairs: float) -> np.ndarray:
        """Other than the row itself. A row that meets too few is given the last pick."""
        spare = 0
        if among.sketch and len(rows) * len(picks) > GREEDY.least_pairs / 8:
            spare, among = 1, among.sketch.codes
        sites = among[picks]
        found = picks[Search.of(among[rows], sites, pairs, threads).top(sites, count + 1 + spare)[0]]

        def measured(start: int) -> np.ndarray:
            own, others = rows[start : start + _BLOCK], found[start : start + _BLOCK]
            distance = search.listed_distances(codes[own], codes, others)
            return np.sort(np.where(others == own[:, None], np.float32(np.inf), distance))[:, :count]

        return np.concatenate(map_in_threads(measured, range(0, len(rows), _BLOCK), threads)) + _TINY

    spacing = np.add(*nearest(rough, rows, 2, max(len(rows) * _PAIRS, GREEDY.least_pairs / 8)).T)
    if (rough.sketch or rough.values.shape[1] < codes.values.shape[1]) and len(lone := _lone(spacing)):
        spacing[lone] = np.add(*nearest(codes, rows[lone], 2, math.inf).T)
    trial, stretch = nearest(codes, spread(rows, TUNING.trial_rows), _RANKS, math.inf), 0.5
    # A gap between clusters spoils one step of a row, and a median does not see it.
    steps = (trial[:, 1:] / trial[:, :-1].astype(np.float64) - 1) * np.arange(1, _RANKS)
    step = 1 + min(float(np.sort(steps, axis=None)[steps.size // 2]), 2) / 2  # for a rank of √2 times as much
    # A small share guesses from further away, and a low ceiling costs more than a high one.
    rank, wanted = 1.5, depth * len(picks) / k * min(math.sqrt(usual / len(picks)), 1.5)
    # In round clouds distances shrink ever more slowly, and a far guess would lie below all that picks reach.
    wanted *= math.sqrt(max(k / len(picks) / _FAR, 1))
    while rank > 1.19 * wanted:
        rank, stretch = rank / math.sqrt(2), stretch / step
    while rank < wanted / 1.19:
        rank, stretch = rank * math.sqrt(2), stretch * step
    return np.minimum(opening.loss[rows], opening.objective.loss(spacing * np.float32(stretch)))


def _lone(spacing: np.ndarray) -> np.ndarray:
    """Rows of rare topics, whose picks the main axes hide. Their ceilings would admit edges from all over."""
    ordered = np.sort(spacing)
    usual, high = ordered[len(ordered) // 2], ordered[int(len(ordered) * (1 - _MOST_LONE))]
    return np.flatnonzero(spacing > max(_LONE * usual, high))
