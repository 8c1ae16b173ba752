"""Draws up a shortlist: the candidates that greedy is likely to want, without a graph of them all.

The demand is first served about as well as it will be in the end, by *stand-ins* for the final picks. Few
pairs can beat those, and the candidates that gain most over them are those that would serve well in the end.
"""

from dataclasses import dataclass, replace

import numpy as np

from medoid.greedy.cells import Search, near
from medoid.greedy.demand import Demand
from medoid.greedy.evidence import Hubs
from medoid.greedy.graph import ROUGH, Graph
from medoid.greedy.tuning import TUNING
from medoid.kernels import search
from medoid.kernels.codes import Codes, spread

_NO_HUBS = Hubs()


@dataclass(frozen=True)
class Effort:
    pairs: float
    """The distances that one search takes."""
    salt: int
    threads: int

    @property
    def edges(self) -> float:
        return self.pairs / TUNING.pairs_per_edge

    def at_least(self, pairs: float) -> "Effort":
        return replace(self, pairs=max(self.pairs, pairs))

    def times(self, factor: float) -> "Effort":
        return replace(self, pairs=self.pairs * factor)


@dataclass(frozen=True)
class Rivals:
    sites: np.ndarray
    """Best first."""
    has_seen_all: bool
    """Whether every candidate was tried on all of the demand."""
    graph: Graph
    rows: np.ndarray
    """Those of the demand on which that graph judged the sites."""

    def edges(self) -> Graph:
        """To the demand's rows, for the sites in order of number."""
        graph = self.graph.only(np.argsort(self.sites))
        return replace(graph, row=self.rows.astype(np.int32)[graph.row])


def stand_ins(
    candidates: Codes, demand: Demand, count: int, rows: int, effort: Effort
) -> tuple[np.ndarray, Demand]:
    """Candidates drawn by loss, as k-means++ does but many at a time, and the demand that they leave.

    That demand may be a sample of `rows` rows or more.
    """
    found, pairs = [np.empty(0, np.int32)], effort.pairs / 8
    for size in np.diff([0, count // 256, count // 32, count // 4, count]).tolist():
        if size and demand.urn.count:
            demand = demand.drawn(max(rows, int(pairs / size / 2)), effort.salt + len(found))
            drawn = demand.urn.draw(size, effort.salt + len(found))[0]
            found.append(np.unique(nearest_candidates(candidates, demand, drawn, effort.times(1 / 8))))
            distance = near(demand.codes, candidates[found[-1]], pairs, effort.threads)[1]
            demand = demand.capped(distance)
    return np.concatenate(found), demand


def nearest_candidates(candidates: Codes, demand: Demand, rows: np.ndarray, effort: Effort) -> np.ndarray:
    sites = demand.own[rows]
    if (lacking := sites < 0).any():
        sites[lacking] = near(demand.codes[rows[lacking]], candidates, effort.pairs, effort.threads)[0]
    return sites


def shortlist(candidates: Codes, demand: Demand, places: int, count: int, effort: Effort) -> np.ndarray:
    """Up to `count` rivals for so many places, best first.

    Greedy runs on as large a sample as its edges allow. If that is too small to rank so many, it only cuts
    the candidates, and runs again. Under a threshold a few piles can fill the sample, so that a few rivals
    leave nothing to gain on it. The list then goes on, on the rows that those leave.
    """
    last = rivals(candidates, demand, places, count, effort)
    found = more = last.sites
    while len(more) and len(found) < count and not last.has_seen_all and not demand.objective.smooth:
        distance = near(demand.codes, candidates[more], effort.pairs / 4, effort.threads)[1]
        demand = demand.capped(distance)
        last = rivals(candidates, demand, places, count - len(found), effort)
        found = np.append(found, more := last.sites[~np.isin(last.sites, found)])
    return found


def rivals(candidates: Codes, demand: Demand, places: int, count: int, effort: Effort) -> Rivals:
    """Under a smooth objective, the whole shortlist."""
    sites, has_seen_all = np.arange(len(candidates), dtype=np.int32), True
    while len(sites) and demand.urn.count:
        rows, sample, graph = _sampled_graph(candidates, sites, demand, effort, _NO_HUBS)
        has_seen_all &= len(sample) >= demand.urn.count
        kept = len(sites) // TUNING.cut
        if kept < 2 * count or len(sample) >= min(demand.urn.count, TUNING.rows_per_entry * count):
            kept = count
        index = _best(graph, sample, places, kept, effort.threads)
        if kept == count or len(index) <= count:
            graph = replace(graph, begin=graph.begin[index], end=graph.end[index])
            return Rivals(sites[index], has_seen_all, graph, rows)
        sites = np.sort(sites[index])
    none = np.empty(0, np.int64)
    return Rivals(sites[:0], has_seen_all, Graph(none, none, sites[:0], np.empty(0, np.float32)), none)


def first_cut(candidates: Codes, demand: Demand, places: int, count: int, effort: Effort) -> np.ndarray:
    """Up to `count` rivals, in order of number, from one rough look at all the candidates."""
    if not demand.urn.count:
        return np.empty(0, np.int32)
    sample, graph = sampled_graph(candidates, np.arange(len(candidates)), demand, effort)
    return np.sort(_best(graph, sample, places, count, effort.threads))


def _best(graph: Graph, sample: Demand, places: int, count: int, threads: int) -> np.ndarray:
    step = min(max(places / count, TUNING.least_step), len(sample) / (4 * count), 1)
    return graph.greedy(sample.weight, sample.loss, count, threads, ROUGH, step).index


def possible_hubs(
    candidates: Codes, demand: Demand, picks: np.ndarray, hubs: Hubs, effort: Effort, least: int = 0
) -> np.ndarray:
    """The candidates that may add as much to the picks as a hub would, as far as a sample shows.

    If they are fewer than the `least`, the next best follow.
    """
    sample, sites = demand.drawn(hub_rows(demand, hubs), effort.salt), np.arange(len(candidates))
    if len(picks):
        sample = sample.capped(near(sample.codes, candidates[picks], effort.pairs / 8, effort.threads)[1])
    # Every candidate has a row of its own, so that is no sign of a hub.
    sample = replace(sample, own_weight=np.zeros(len(sample), np.float32))
    sample, graph = sampled_graph(candidates, sites, sample, effort, hubs)
    # A hub must not lose its few rows to one lucky neighbour, so each place gets two rivals.
    state, price = (sample.weight, sample.loss), TUNING.price * hubs.gain
    found = graph.greedy(*state, len(sites), effort.threads, ROUGH, 1 / 2, price).index
    return found if len(found) >= least else graph.greedy(*state, least, effort.threads, ROUGH, 1 / 2).index


def hub_rows(demand: Demand, hubs: Hubs) -> int:
    """The sample that shows them."""
    return int(min(TUNING.rows_per_hub * demand.left / hubs.gain + 1, len(demand)))


def sampled_graph(
    candidates: Codes, sites: np.ndarray, demand: Demand, effort: Effort, hubs: Hubs = _NO_HUBS
) -> tuple[Demand, Graph]:
    """The graph of as many rows as the effort has edges for. For hubs, only those within their radius."""
    return _sampled_graph(candidates, sites, demand, effort, hubs)[1:]


def _sampled_graph(
    candidates: Codes, sites: np.ndarray, demand: Demand, effort: Effort, hubs: Hubs
) -> tuple[np.ndarray, Demand, Graph]:
    """First come the sample's places in the demand."""
    codes = candidates if len(sites) == len(candidates) else candidates[sites]
    some, room = codes[spread(np.arange(len(sites)), min(max(len(sites) // 64, 251), 4093))], effort.edges
    room, within = max(room, len(sites)), np.float32(hubs.radius or np.inf)
    rows, times = demand.urn.draw(len(demand))
    while True:
        trial = demand.take(spread(rows, 509))
        is_edge = search.distances(some, trial.codes) < np.minimum(trial.limit, within)
        excess = np.count_nonzero(is_edge) / max(is_edge.size, 1) * len(sites) * len(rows) / room
        if excess <= 1.25 or len(rows) == 1:
            sample = demand.drawn(len(demand)) if len(rows) == demand.urn.count else demand.take(rows, times)
            limit = np.minimum(sample.limit, within)
            near = Search.within(sample, limit, codes, effort.pairs, effort.threads, hubs)
            if graph := Graph.of(candidates, sites, sample, limit, int(4 * room), near, hubs.radius > 0):
                return np.arange(len(demand)) if sample is demand else rows, sample, graph
            excess = 2
        # Edges need not grow in step with rows: a crowd of near copies has little at stake, and enters late.
        rows, times = demand.urn.draw(max(int(len(rows) / min(excess, 8)), 1), effort.salt + len(sites))
