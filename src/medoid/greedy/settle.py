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
from medoid.greedy.urn import Urn
from medoid.kernels.codes import Codes, scramble, spread
from medoid.kernels.search import listed_distances

_SERVED_ROWS_PER_PICK = 8
_SPARE_DRAWS = 64  # or a small k leaves it to luck which clusters are seen
_MOST_EDGES = 1 << 26
_NEAREST = 8
GUESSES, _GUESSES_IN_TURN = 12, (2, 6)


def by_greedy(
    candidates: Codes, pool: np.ndarray, demand: Demand, k: int, effort: Effort
) -> tuple[np.ndarray, np.ndarray]:
    """Up to k of the pool, and some two rivals for the place of each."""
    rows, graph = _below_ceilings(candidates, pool, demand, spread(pool, k), effort, Hubs())
    assert rows.floor is not None
    rivals = graph.greedy(rows.weight, rows.floor, 2 * k, effort.threads, ROUGH, 1 / 2).index
    picks = graph.greedy(rows.weight, rows.floor, k, effort.threads)
    return checked(
        candidates, replace(picks, index=pool[picks.index]), k, *_doubtful(rows, picks), effort
    ), pool[rivals]


def by_swaps(
    candidates: Codes,
    pool: np.ndarray,
    demand: Demand,
    start: np.ndarray,
    k: int,
    effort: Effort,
    hubs: Hubs,
) -> np.ndarray:
    """Up to k of the pool, which is in order. They beat `start` on the edges that are listed."""
    rows, graph = _below_ceilings(candidates, pool, demand, start, effort, hubs)
    assert rows.floor is not None
    picks = swapped(graph, rows.weight, rows.floor, pool.searchsorted(start), k, effort.threads)
    return checked(candidates, replace(picks, index=pool[picks.index]), k, *_doubtful(rows, picks), effort)


def _below_ceilings(
    candidates: Codes, pool: np.ndarray, demand: Demand, rough: np.ndarray, effort: Effort, hubs: Hubs
) -> tuple[Demand, Graph]:
    """The rows, with their ceilings among the `rough` picks as floors, and the pool's edges up to those."""
    sites = candidates[rough]
    search = Search.of(demand.codes, sites, effort.pairs / 4, effort.threads)
    nearest, distance = search.top(sites, TUNING.depth)
    capped = demand.capped(distance[:, -1])
    # A pick whose edges are missed looks worthless, and would be swapped away.
    search = Search.within(
        capped, capped.limit, candidates[pool], effort.pairs, effort.threads, hubs
    ).meeting(sites, nearest[:, 0])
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
    must keep enough rows to stand out, and before that the edges beyond their radius go, but for
    each row's nearest few, which may be all that an ordinary pick has.
    """
    times, radius, is_cut = np.ones(len(demand), np.uint64), np.full(1, np.inf, np.float32), False
    while True:
        limit = np.minimum(demand.limit, radius)
        if graph := Graph.of(candidates, sites, demand, limit, room, search, is_sharp=True):
            return demand, graph
        is_scarce = hubs.gain * demand.urn.count < 4 * TUNING.rows_per_hub * demand.left
        if is_scarce and not is_cut and demand.objective.smooth:
            count = min(max(room // (2 * demand.urn.count), 1), _NEAREST)
            beyond = search.top(candidates[sites], count + 1)[1][:, -1]
            radius, is_cut = np.maximum(beyond, np.float32(hubs.radius)), True
        else:
            halved = demand.objective.smooth or _crowded(candidates, sites, demand, room, search)
            times <<= np.uint64(halved)
            weight = np.where(halved, 2 * demand.weight, demand.weight)
            demand = replace(demand, weight=np.where(scramble(numbers) % times == 0, weight, 0))


def _crowded(candidates: Codes, sites: np.ndarray, demand: Demand, room: int, search: Search) -> np.ndarray:
    """The rows with most edges. Under a threshold a lone row may be all that its pick has, so it stays."""
    while not (graph := Graph.of(candidates, sites := sites[::8], demand, demand.limit, room, search)):
        pass
    edges = np.bincount(graph.row, minlength=len(demand)) + (demand.at_stake > 0)
    return 4 * edges * edges.sum() >= edges @ edges


def _doubtful(rows: Demand, picks: Picks) -> tuple[Demand, np.ndarray]:
    """The rows that are still at their floors, and a sample of the others; and which are the former."""
    is_missed = (picks.loss >= rows.floor) & (rows.at_stake > 0)
    served, times = Urn(rows.at_stake * ~is_missed).draw(_SERVED_ROWS_PER_PICK * len(picks.index) + 1)
    some = np.append(np.flatnonzero(is_missed), served)
    return rows.take(some, np.append(np.ones(len(some) - len(served)), times)), is_missed[some]


def swapped(
    graph: Graph, weight: np.ndarray, loss: np.ndarray, start: np.ndarray, k: int, threads: int
) -> Picks:
    """The picks after swaps, in greedy's order. One that is left with no gain is dropped."""
    start = np.append(start, np.delete(np.arange(len(graph.begin)), start)[: k - len(start)])
    index = graph.swapped(weight, loss, start, TUNING.swap_passes, threads)
    picks = graph.only(index).greedy(weight, loss, len(index), threads)
    return replace(picks, index=index[picks.index])


def rescuers(candidates: Codes, rows: Demand, picks: np.ndarray, count: int, effort: Effort) -> Picks:
    """Up to `count` more picks, for what the `picks` have left the rows above their floors."""
    drawn = rows.fair_urn(count, effort.threads).draw(count + _SPARE_DRAWS, effort.salt)[0]
    sites = np.setdiff1d(nearest_candidates(candidates, rows, drawn, effort.times(1 / 32)), picks)
    if not len(sites):
        return Picks(sites, np.empty(0), rows.loss)
    rows, graph = sampled_graph(candidates, sites, rows, effort.times(1 / 4))
    found = graph.greedy(rows.weight, rows.loss, count, effort.threads)
    return replace(found, index=sites[found.index])


def checked(
    candidates: Codes,
    picks: Picks,
    k: int,
    rows: Demand,
    is_missed: np.ndarray,
    effort: Effort,
    guesses: np.ndarray | None = None,
) -> np.ndarray:
    """Up to k picks. The last make way for any that gain more by serving missed rows down to their floors.

    One that makes way may have been all that its own rows had, so they are checked next.
    `guesses` lists, for each row, some of the picks that may well serve it. They spare the rough search.
    """
    index, rescued, gains = picks.index, picks.index[:0], np.append(picks.gain, np.zeros(k))
    owner, distance = np.full(len(rows), -1), np.full(len(rows), np.inf, np.float32)

    def still_unsure(met: np.ndarray, found: np.ndarray, to_found: np.ndarray) -> np.ndarray:
        nearer = to_found <= distance[met]
        owner[met[nearer]], distance[met[nearer]] = found[nearer], to_found[nearer]
        return met[rows.capped(distance).at_stake[met] > 0]

    some = unsure = np.arange(len(rows))
    for listed in () if guesses is None else np.split(guesses, _GUESSES_IN_TURN, axis=1):
        codes, listed = rows.codes if unsure is some else rows.codes[unsure], listed[unsure]
        to_listed = listed_distances(codes, candidates, listed, effort.threads)
        best = np.arange(len(listed)), to_listed.argmin(axis=1)
        unsure = still_unsure(unsure, listed[best], to_listed[best])
    while len(some) and (room := k - len(rescued)):
        sites, part = candidates[index], effort.times(max(len(unsure) / len(rows), 1 / 16))
        # A rough search settles most rows. The rest get a closer look, as a false alarm costs a good pick.
        for share in (1 / 64, 1 / 24) if unsure is some else (1 / 8,):
            if len(unsure) and len(index):
                found, to_found = near(rows.codes[unsure], sites, part.pairs * share, part.threads)
                unsure = still_unsure(unsure, index[found], to_found)
        some = some if len(rescued) else np.flatnonzero(is_missed)
        left = rows.take(some).capped(distance[some])
        more = rescuers(candidates, left, index, room, part)
        is_better = np.logical_and.accumulate(more.gain > gains[:room][::-1][: len(more.gain)])
        if not is_better.any():
            break
        rescued = np.append(rescued, more.index[is_better])
        index = np.append(rescued, picks.index[~np.isin(picks.index, rescued)])[:k]
        some = unsure = np.flatnonzero(~np.isin(owner, index))
        distance[some] = np.inf
    return index


def promising(
    candidates: Codes, picks: np.ndarray, demand: Demand, effort: Effort, steps: int = 1
) -> np.ndarray:
    """For swaps. Some lie near where so many steps of k-means take a pick, which draws on all of its rows.

    Others are drawn by the loss that the picks leave, which the shortlist may have seen too little of.
    """
    centres, threads = candidates[picks], effort.threads
    owner, distance = near(demand.codes, centres, effort.pairs / 8, threads)
    drawn = demand.capped(distance).urn.draw(len(picks) // 2 + _SPARE_DRAWS, effort.salt)[0]
    centres = demand.codes.means(owner, len(centres), demand.weight, threads)
    for _ in range(steps - 1):
        owner = near(demand.codes, centres, effort.pairs / 8, threads)[0]
        centres = demand.codes.means(owner, len(centres), demand.weight, threads)
    count = TUNING.central[candidates.sketch is not None and len(picks) < TUNING.least_sketched]
    found = Search.of(centres, candidates, effort.pairs / 4, threads).top(candidates, count)[0]
    return np.append(found[found >= 0], nearest_candidates(candidates, demand, drawn, effort.times(1 / 8)))
