"""Cuts the candidates for a small k, with no graph. journal/small-k.md has the trials.

With few picks so many pairs are edges that listing them costs many times as much as summing their gains. So
the candidates of each cell race on ever more rows, and each heat drops most of them. Cells keep them varied.
"""

from dataclasses import replace

import numpy as np

from medoid.greedy.cells import k_means
from medoid.greedy.demand import Demand
from medoid.greedy.shortlist import Effort, shortlist
from medoid.greedy.tuning import TUNING
from medoid.kernels import search
from medoid.kernels.codes import Codes, spread, total
from medoid.kernels.sketches import alone

_CUT = 4
_LEAST_EDGES = 8  # of a candidate, in the first heat
_DENSE = 1 / 4  # edges of a row to k candidates. With fewer the gain is in small clusters, which share cells


def raced_shortlist(candidates: Codes, demand: Demand, k: int, count: int, effort: Effort) -> np.ndarray:
    """The `shortlist` for all k places. After a race, a part of its effort is enough."""
    kept = max(3 * count, 16 * k + 512)
    may_race = k <= TUNING.few_picks and not demand.objective.is_finer_than_floats  # a race measures no pair
    if not may_race or len(candidates) <= kept or k * _edge_share(candidates, demand) < _DENSE:
        return shortlist(candidates, demand, k, count, effort)
    sites = raced(candidates, demand, k, kept, effort := effort.times(1 / _CUT))
    return sites[shortlist(candidates[sites], demand.among(sites, len(candidates)), k, count, effort)]


def raced(candidates: Codes, demand: Demand, k: int, count: int, effort: Effort) -> np.ndarray:
    """About `count` candidates, in order. Each heat takes the effort."""
    if candidates.sketch and demand.codes.sketch:
        # A sketch misjudges a candidate alike on all rows, so the last heat is true.
        sites = raced(alone(candidates), replace(demand, codes=alone(demand.codes)), k, _CUT * count, effort)
        if not len(sites):
            return sites
        candidates, demand = replace(candidates[sites], sketch=None), demand.among(sites, len(candidates))
        return sites[raced(candidates, demand, k, count, effort.times(1 / 3))]
    if not (share := _edge_share(candidates, demand)):
        return np.empty(0, np.int64)
    cells = k + 32
    centres = k_means(demand.drawn(32 * cells, effort.salt).codes, cells, effort.threads)
    cell, distance = search.nearest(candidates, centres, effort.threads)
    # Those that the first heat has no room for are the furthest from their centres.
    sites = _least(cell, distance, max(int(effort.pairs * share / _LEAST_EDGES), count))
    while len(sites) > count + cells:
        rows = demand.drawn(int(effort.pairs / len(sites)) + 1, effort.salt + len(sites))
        gain = rows.among(sites, len(candidates)).rough_gains(candidates[sites], effort.threads)
        is_last = len(sites) < 2 * _CUT * count or len(rows) >= demand.urn.count
        sites = sites[_least(cell[sites], gain.max() - gain, count if is_last else len(sites) // _CUT)]
    return sites


def _edge_share(candidates: Codes, demand: Demand) -> float:
    """Of all pairs, if every edge gained as much."""
    trial, some = demand.drawn(512), spread(np.arange(len(candidates)), 251)
    loss = demand.objective.loss(search.distances(candidates[some], trial.codes))
    gain = (np.maximum(trial.loss - loss, 0) * trial.weight * (trial.own != some[:, None])).ravel()
    return total(gain) ** 2 / (total(np.square(gain, dtype=np.float64)) * len(gain) or 1)


def _least(cell: np.ndarray, cost: np.ndarray, count: int) -> np.ndarray:
    """The least costly of each cell, by the root of its size: about `count` in all, or fewer."""
    if len(cell) <= count:
        return np.arange(len(cell))
    # The bits of a cost sort as it does, and keys sort far faster than their order is found.
    keys = (cell.astype(np.int64) << 22 | cost.view(np.int32) >> 9) << 31 | np.arange(len(cell))
    sizes = np.bincount(cell)
    starts, due = sizes.cumsum() - sizes, np.ceil(np.sqrt(sizes) * count / total(np.sqrt(sizes)))
    kept = search.places_of_runs(starts, starts + np.minimum(due.astype(np.int64), sizes))
    return np.sort(np.sort(keys)[kept] & (1 << 31) - 1)
