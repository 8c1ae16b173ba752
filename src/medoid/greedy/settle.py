"""All k picks from one graph.

Plain greedy's early picks need dense graphs, and swaps then move most of them. So this starts near the end:
each row has a *ceiling*, a loss that the picks will nearly always beat, and few pairs lie below it. A ceiling
is only a promise, and a tight cluster may seem served with no pick at all. So the picks are checked.
"""

from dataclasses import replace

import numpy as np

from medoid.greedy.cells import Search, near
from medoid.greedy.demand import Demand
from medoid.greedy.evidence import Hubs
from medoid.greedy.graph import ROUGH, Graph, Picks
from medoid.greedy.shortlist import Effort, nearest_candidates, sampled_graph
from medoid.greedy.tuning import TUNING
from medoid.kernels.codes import Codes, scramble, spread

_CHECKS = 3
_LLOYD_ROUNDS = 2
_MOST_EDGES = 1 << 26


def by_greedy(
    candidates: Codes, pool: np.ndarray, demand: Demand, k: int, effort: Effort
) -> tuple[np.ndarray, np.ndarray]:
    """Up to k of the pool, and some two rivals for the place of each."""
    rows, graph = _below_ceilings(candidates, pool, demand, spread(pool, k), effort, Hubs())
    assert rows.floor is not None
    rivals = graph.copy().greedy(rows.weight, rows.floor, 2 * k, effort.threads, ROUGH, 1 / 2).index
    picks = graph.greedy(rows.weight, rows.floor, k, effort.threads)
    return checked(candidates, replace(picks, index=pool[picks.index]), k, missed(rows, picks), effort), pool[
        rivals
    ]


def by_swaps(
    candidates: Codes,
    pool: np.ndarray,
    demand: Demand,
    start: np.ndarray,
    k: int,
    effort: Effort,
    hubs: Hubs,
) -> np.ndarray:
    """Up to k of the pool, which is in order, and no worse than `start`."""
    rows, graph = _below_ceilings(candidates, pool, demand, start, effort, hubs)
    assert rows.floor is not None
    picks = swapped(graph, rows.weight, rows.floor, pool.searchsorted(start), k, effort.threads)
    return checked(candidates, replace(picks, index=pool[picks.index]), k, missed(rows, picks), effort)


def _below_ceilings(
    candidates: Codes, pool: np.ndarray, demand: Demand, rough: np.ndarray, effort: Effort, hubs: Hubs
) -> tuple[Demand, Graph]:
    """The rows, with their ceilings among the `rough` picks as floors, and the pool's edges up to those."""
    search = Search.of(demand.codes, candidates[pool], effort.pairs, effort.threads, hubs.radius)
    capped = demand.capped(search.top(candidates[rough], TUNING.depth)[1][:, -1])
    room = min(4 * TUNING.depth * (len(pool) // len(rough) + 1) * len(demand), _MOST_EDGES) + len(pool)
    capped, graph = edges_within(candidates, pool, capped, np.arange(len(demand)), room, search, hubs)
    return replace(demand, weight=capped.weight, floor=capped.loss), graph


def edges_within(
    candidates: Codes,
    sites: np.ndarray,
    demand: Demand,
    numbers: np.ndarray,
    room: int,
    search: Search,
    hubs: Hubs,
) -> tuple[Demand, Graph]:
    """The sites' edges, and the rows with the weights that go with them.

    If there are too many, the rows are thinned by their numbers, and so alike in every region. But hubs
    must keep enough rows to stand out, and before that the edges beyond their radius go.
    """
    times, radius = np.uint64(1), np.float32(np.inf)
    while True:
        limit = np.minimum(demand.limit, radius)
        if graph := Graph.of(candidates, sites, demand, limit, room, search, is_sharp=True):
            return demand, graph
        is_scarce = hubs.gain * demand.urn.count < 4 * TUNING.rows_per_hub * demand.left
        if is_scarce and radius == np.inf and demand.objective.smooth:
            radius = np.float32(hubs.radius)
        else:
            times *= np.uint64(2)
            demand = replace(demand, weight=np.where(scramble(numbers) % times == 0, 2 * demand.weight, 0))


def missed(rows: Demand, picks: Picks) -> Demand:
    """Those of the rows that are still at their floors."""
    return rows.take(np.flatnonzero((picks.loss >= rows.floor) & (rows.at_stake > 0)))


def swapped(
    graph: Graph, weight: np.ndarray, loss: np.ndarray, start: np.ndarray, k: int, threads: int
) -> Picks:
    """The picks after swaps, in greedy's order. One that is left with no gain is dropped."""
    start = np.append(start, np.delete(np.arange(len(graph.begin)), start)[: k - len(start)])
    index = graph.swapped(weight, loss, start, TUNING.swap_passes, threads)
    picks = graph.only(index).greedy(weight, loss, len(index), threads)
    return replace(picks, index=index[picks.index])


def rescuers(candidates: Codes, rows: Demand, picks: np.ndarray, count: int, effort: Effort) -> Picks:
    """Up to `count` more picks, for what the picks leave the rows above their floors."""
    if len(picks):
        rows = rows.capped(near(rows.codes, candidates[picks], effort.pairs / 8, effort.threads)[1])
    drawn = rows.urn.draw(count, effort.salt)[0]
    sites = np.setdiff1d(nearest_candidates(candidates, rows, drawn, effort.times(1 / 8)), picks)
    if not len(sites):
        return Picks(sites, np.empty(0), rows.loss)
    rows, graph = sampled_graph(candidates, sites, rows, effort.times(1 / 4))
    found = graph.greedy(rows.weight, rows.loss, count, effort.threads)
    return replace(found, index=sites[found.index])


def checked(candidates: Codes, picks: Picks, k: int, rows: Demand, effort: Effort) -> np.ndarray:
    """Up to k picks. The last make way for any that gain more by serving `rows` down to their floors."""
    rescued, gains = picks.index[:0], np.append(picks.gain, np.zeros(k))
    for _ in range(_CHECKS):
        if not (room := k - len(rescued)):
            break
        more = rescuers(candidates, rows, np.append(rescued, picks.index[:room]), room, effort)
        is_better = np.logical_and.accumulate(more.gain > gains[:room][::-1][: len(more.gain)])
        rescued = np.append(rescued, more.index[is_better])
        # Only a pick that has made way can have left more rows unserved.
        if not is_better.any() or len(picks.index) + len(rescued) <= k:
            break
    return np.append(rescued, picks.index[~np.isin(picks.index, rescued)])[:k]


def central(candidates: Codes, picks: np.ndarray, demand: Demand, effort: Effort) -> np.ndarray:
    """The candidates nearest to where k-means takes the picks. A mean draws on all of a cluster's rows."""
    centres = candidates[picks]
    search = Search.of(demand.codes, centres, effort.pairs / 8, effort.threads)
    for _ in range(_LLOYD_ROUNDS):
        owner = search.top(centres, 1)[0][:, 0]
        centres = demand.codes.means(
            np.maximum(owner, 0), len(centres), demand.weight * (owner >= 0), effort.threads
        )
    found = Search.of(centres, candidates, effort.pairs / 4, effort.threads).top(candidates, TUNING.central)[
        0
    ]
    return found[found >= 0]
