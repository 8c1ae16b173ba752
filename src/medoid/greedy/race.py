"""Cuts the candidates for a small k, with no graph.

With few picks so many pairs are edges that listing them costs ten times as much as summing their gains. So
the candidates of each cell race on ever more rows, and each heat drops most of them. Cells keep them varied.
"""

import numpy as np

from medoid.greedy.cells import k_means
from medoid.greedy.demand import Demand
from medoid.greedy.shortlist import Effort, shortlist
from medoid.greedy.urn import Urn
from medoid.kernels import search
from medoid.kernels.codes import Codes, spread, total

X = dict(edges=8, cut=4, cmin=32, cper=1.0, most=200, plain=0, k=300, mid=2, more=12, heat=0.25, se=0.25, T=2, L=3, race=2, leaf=256, best=16, cov=4, rows=32768, sp=3)


def raced_shortlist(candidates: Codes, demand: Demand, k: int, count: int, effort: Effort) -> np.ndarray:
    """As `shortlist`, for all of the k places."""
    if (sites := raced(candidates, demand, k, X["mid"] * count + X["more"] * (k + 32), effort.times(X["heat"]))) is None:
        return shortlist(candidates, demand, k, count, effort)
    demand = demand.among(sites, len(candidates))
    return sites[shortlist(candidates[sites], demand, k, count, effort.times(X["se"]))]


def raced(candidates: Codes, demand: Demand, k: int, count: int, effort: Effort) -> np.ndarray | None:
    """At most about `count` candidates, in order. None if edges are so few that a graph does better.

    Each heat takes the effort's pairs.
    """
    if k > X["k"] or len(candidates) <= count or not demand.urn.count:
        return None
    trial, some = demand.drawn(512, effort.salt), spread(np.arange(len(candidates)), 251)
    loss = demand.objective.loss(search.distances(candidates[some], trial.codes))
    gain = (np.maximum(trial.loss - loss, 0) * trial.weight * (trial.own != some[:, None])).ravel()
    edges = Urn(gain).count and total(gain) ** 2 / total(np.square(gain, dtype=np.float64)) / len(gain)
    runners = int(effort.pairs * edges / X["edges"])
    if runners * X["most"] < len(candidates):
        return None
    cells = int(X["cper"] * k) + X["cmin"]
    few = demand.drawn(32 * cells, effort.salt).codes
    if X["plain"] == 2:
        centres = few[spread(np.arange(len(few)), cells)]
        for _ in range(3):
            centres = few.means(search.nearest(few, centres)[0], len(centres))
    else:
        centres = k_means(few, cells, effort.threads)
    if X["plain"] == 1:
        centres = few.means(search.nearest(few, centres)[0], len(centres))
    cell, distance = search.nearest(candidates, centres, effort.threads)
    # Those that the first heat has no room for are the furthest from their centres.
    sites = _least(cell, distance, max(runners, count))
    while len(sites) > count + cells:
        rows = demand.drawn(int(effort.pairs / len(sites)) + 1, effort.salt + len(sites))
        gain = _gains(candidates[sites], rows.among(sites, len(candidates)), effort.threads)
        is_last = len(sites) < 2 * X["cut"] * count or len(rows) >= demand.urn.count
        sites = sites[_least(cell[sites], gain.max() - gain, count if is_last else len(sites) // X["cut"])]
    return sites


def _gains(sites: Codes, rows: Demand, threads: int) -> np.ndarray:
    """Roughly: a row's loss is taken to fall in a straight line, or under a threshold, in a steep one."""
    objective, limit = rows.objective, rows.limit.astype(np.float32)
    span = np.inf if objective.smooth else objective.reach / 256
    slope = rows.weight * (rows.loss - objective.loss(limit / 2)) / np.maximum(limit / 2, 1e-30)
    gain = search.gains(sites, rows.codes, limit, slope.astype(np.float32), span, threads)
    # In a sample a row stands for many, but its own candidate gains only from the one.
    own = np.flatnonzero((rows.own >= 0) & (limit > 0))
    gain[rows.own[own]] -= (slope * np.minimum(limit, span))[own] * (1 - rows.own_weight[own] / rows.weight[own])
    return gain


def _least(cell: np.ndarray, cost: np.ndarray, count: int) -> np.ndarray:
    """The least costly of each cell, as many as the root of its size: about `count` in all, or fewer."""
    if len(cell) <= count:
        return np.arange(len(cell))
    # The bits of a cost sort as it does, and whole keys sort far faster than their order is found.
    keys = (cell.astype(np.int64) << 22 | cost.view(np.int32) >> 9) << 31 | np.arange(len(cell))
    sizes = np.bincount(cell)
    starts, due = sizes.cumsum() - sizes, np.ceil(np.sqrt(sizes) * count / total(np.sqrt(sizes)))
    kept = search.places_of_runs(starts, starts + np.minimum(due.astype(np.int64), sizes))
    return np.sort(np.sort(keys)[kept] & (1 << 31) - 1)
