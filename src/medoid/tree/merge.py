"""The middle level: greedy on the leaves' picks of one region, or on a random part of them.

Each offer comes with its *edges*: the sampled rows that it would take below their ceilings, and by how much.
A row has the same number in every region, so the root sees where offers overlap across borders.
"""

from dataclasses import dataclass, replace

import msgspec
import numpy as np

from medoid.greedy.cells import Search, near
from medoid.greedy.demand import Demand
from medoid.greedy.evidence import Hubs
from medoid.greedy.graph import Graph
from medoid.greedy.settle import edges_within, rescuers
from medoid.greedy.shortlist import Effort, hub_rows, possible_hubs, rivals, shortlist
from medoid.greedy.tuning import TUNING as GREEDY
from medoid.kernels.codes import Codes
from medoid.kernels.search import row_distances
from medoid.kernels.sketches import sketched
from medoid.tree.coreset import Candidates, Role, Sample
from medoid.tree.problem import Problem
from medoid.tree.tuning import TUNING

OFFER = np.dtype(
    [
        ("worth", "<f8"),  # what it adds to the offers before it
        ("weight", "<f8"),  # of the region's own rows that are nearest to it
        ("opening", "<f4"),  # their mean loss before any pick
        ("ceiling", "<f4"),
    ]
)

_HOME_ROWS_PER_OFFER, _HOME_PAIRS, _GROWTH = 4, 1200, 16
_LEAST_HOME_ROWS = 4096  # or with few offers it is luck which topics seem to have any weight
_FEW_OFFERS = 512  # a search among so few costs little
_LEAST_ROWS_PER_PLACE = 64  # with fewer, single pairs decide, and the search must find more of them
_MOST_EDGES = 1 << 24
_FAINT = 0.7  # of the mean gain of an offer's edges


class Wanted(msgspec.Struct, frozen=True, array_like=True):
    unit: float
    """Of all weights and gains here and in the offers: a power of two that no row's weight exceeds."""
    hub: float
    radius: float
    """What a hub gains, from rows within that squared distance. Zero if none is searched for."""
    is_thorough: bool
    """Whether that search takes more than the usual effort."""
    places: int = 0
    """About so many of the offers will be picked."""
    count: int = 0
    most: int = 0
    """The usual number of offers, and the most if they are hubs."""
    is_beside_given: bool = False

    def hubs(self, gain: float) -> Hubs:
        return Hubs(gain, self.radius, self.places * self.is_thorough, self.is_beside_given)


@dataclass(frozen=True)
class Offers:
    """Best first."""

    index: np.ndarray
    facts: np.ndarray
    """Of type OFFER."""
    counts: np.ndarray
    """Offer i has the next counts[i] edges."""
    rows: np.ndarray
    gains: np.ndarray


def offers(
    problem: Problem, candidates: Candidates, twins: np.ndarray, sample: Sample, wanted: Wanted
) -> Offers:
    opening, space = sample.demand(problem, twins)
    codes, threads, count = problem.encode(space, candidates.vectors), problem.threads, wanted.count
    sampled, codes = sketched(opening.codes, codes, 3 * len(codes) * TUNING.merger_pairs, threads)
    opening = replace(opening, codes=sampled)
    demand = replace(opening, loss=np.minimum(sample.rows["ceiling"], opening.loss))
    scale = opening.unit / wanted.unit
    hubs = wanted.hubs(wanted.hub / scale)
    is_home, least_rows = sample.rows["role"] == Role.HOME, _LEAST_ROWS_PER_PLACE * wanted.places

    sites, seen = np.arange(len(codes)), None
    homes = int(np.count_nonzero(is_home))
    is_screened = codes.sketch is not None and not hubs.radius
    pairs_each = TUNING.screened_pairs if is_screened else (TUNING.merger_pairs, 2 * TUNING.merger_pairs)
    if (listed := int(count * TUNING.listed_per_offer)) < len(codes):
        # Every row needs some pairs, and where visitors are many their cells alone would take them all.
        for_rows = min(len(demand) // 8, 3 * len(codes))
        effort = problem.effort(max(len(codes), least_rows // 2, for_rows) * pairs_each[0])
        # Under a threshold a search for hubs on all rows lists every edge, and leaves a shortlist none.
        is_all = not problem.objective.smooth and hubs.radius and hub_rows(demand, hubs) == len(demand)
        if is_screened and problem.objective.smooth:
            best = rivals(codes, demand, wanted.places, listed, effort)
            sites, seen = np.sort(best.sites), best.edges()
            del best
        else:
            sites = sites[:0] if is_all else np.sort(shortlist(codes, demand, wanted.places, listed, effort))
        if hubs.radius:
            found = possible_hubs(codes, demand, sites[:0], hubs, effort, listed if is_all else 0)
            sites = np.union1d(sites, found)
    pairs = max(homes, least_rows) * pairs_each[1]
    effort = problem.effort(max(pairs, GREEDY.least_pairs / 4))

    def edges(
        sites: np.ndarray, demand: Demand, pairs: float, rows: np.ndarray | slice = slice(None)
    ) -> tuple[Demand, Graph]:
        search = Search.within(demand, demand.limit, codes[sites], pairs, threads, hubs)
        return edges_within(codes, sites, demand, sample.rows["number"][rows], _MOST_EDGES, search, hubs)

    thinned, graph = edges(sites, demand, effort.pairs)
    # Each search misses a tenth of the edges. But their cells differ, so few are missed by both.
    graph = graph.united(seen) if seen else graph
    picks = graph.greedy(thinned.weight, demand.loss, wanted.most if wanted.radius else count, threads)
    kept = max(count, int(np.count_nonzero(picks.gain * scale > GREEDY.price * wanted.hub)))
    index, gain = sites[picks.index[:kept]], picks.gain[:kept]

    # The ceilings are only promises. What the region's own rows lose above them counts too.
    home = replace(opening, floor=demand.loss).take(own := np.flatnonzero(is_home))
    drawn, times = home.fair_urn(count, threads).draw(max(_HOME_ROWS_PER_OFFER * count, _LEAST_HOME_ROWS))
    known = _nearest_listed(graph.only(picks.index[:kept]), own[drawn], len(demand))
    index, facts = _with_facts(codes, index, home.take(drawn, times), known, count, effort)
    facts["worth"][: len(gain)] += gain
    facts["worth"], facts["weight"] = facts["worth"] * scale, facts["weight"] * scale
    order = np.argsort(-facts["worth"], kind="stable")[:kept]
    index, facts = index[order], facts[order]

    lacking = np.setdiff1d(index, sites)
    if is_screened and len(lacking):  # they serve the region's own rows, and are too few for cells
        more = edges(lacking, thinned.take(own), effort.pairs / 4, own)[1]
        more = replace(more, row=own.astype(np.int32)[more.row])
    else:
        more = edges(lacking, thinned, effort.pairs / 4)[1]
    place = np.empty(len(codes), np.int64)
    place[np.append(sites, lacking)] = np.arange(len(sites) + len(lacking))
    graph = graph.joined(more).only(place[index])
    gains, counts = np.maximum(demand.loss[graph.row] - graph.loss, 0), graph.end - graph.begin
    rows, weighted = graph.row, gains * (thinned.weight * np.float64(scale)).astype(np.float32)[graph.row]
    # With fewer rows an offer's own outweighs the others, and those would all seem faint.
    if homes >= 2 * least_rows:
        sent = np.flatnonzero(~(_is_faint(gains, counts) & _is_faint(weighted, counts)))
        counts, rows, weighted = np.diff(sent.searchsorted(graph.end), prepend=0), rows[sent], weighted[sent]
    return Offers(index, facts, counts, sample.rows["number"].copy().take(rows), weighted)


def _is_faint(gains: np.ndarray, counts: np.ndarray) -> np.ndarray:
    """About half of an offer's edges, whose rows nearly always go to other picks."""
    sums = np.diff(np.append(0, gains.cumsum(dtype=np.float64))[counts.cumsum()], prepend=0)
    return gains < (sums * _FAINT / np.maximum(counts, 1)).astype(np.float32).repeat(counts)


def _nearest_listed(graph: Graph, rows: np.ndarray, size: int) -> np.ndarray:
    """For those of so many rows, the candidate with the best edge to each, or -1."""
    place, keys = np.full(size, -1, np.int32), np.full(len(rows), np.iinfo(np.int64).max)
    place[rows] = np.arange(len(rows))
    edges = np.flatnonzero((place := place.take(graph.row)) >= 0)
    site = np.arange(len(graph.end)).repeat(np.diff(edges.searchsorted(graph.end), prepend=0))
    # The bits of a loss sort as it does.
    np.minimum.at(keys, place[edges], graph.loss[edges].view(np.int32).astype(np.int64) << 32 | site)
    return keys.astype(np.int32)


def _with_facts(
    codes: Codes, index: np.ndarray, home: Demand, known: np.ndarray, count: int, effort: Effort
) -> tuple[np.ndarray, np.ndarray]:
    """At least `count` offers: those, any that the rows still need, and then the first. And their facts.

    The worth is what each offer, after those before it, gains the rows above their floors.
    A row whose nearest offer is `known` is searched for only among the first.
    """
    assert home.floor is not None
    facts, rows = np.zeros(max(count, len(index)) + count, OFFER), home
    owner, least = np.zeros(len(home), np.int32), np.full(len(home), np.inf, np.float32)

    def serve(start: int) -> None:
        while start < len(index):
            some = codes[index[start : _GROWTH * start + 1]]
            met = np.flatnonzero((known < 0) | (len(some) <= _FEW_OFFERS))
            nearest, distance = near(home.codes[met], some, len(met) * _HOME_PAIRS, effort.threads)
            take(met, nearest + start, distance)
            start = _GROWTH * start + 1

    def take(met: np.ndarray, offer: np.ndarray, distance: np.ndarray) -> None:
        nonlocal rows
        is_nearer = distance < least[met]
        owner[met[is_nearer]], least[met[is_nearer]] = offer[is_nearer], distance[is_nearer]
        before, rows = rows, rows.capped(least)
        facts["worth"] += np.bincount(offer, (before.at_stake - rows.at_stake)[met], len(facts))

    serve(0)
    met = np.flatnonzero(known >= 0)
    take(met, known[met], row_distances(home.codes[met], codes[index[known[met]]]))
    picked, index = len(index), np.append(index, rescuers(codes, rows, index, count, effort).index)
    index = np.append(index, np.delete(np.arange(len(codes)), index)[: max(count - len(index), 0)])
    serve(picked)
    facts = facts[: len(index)]
    facts["weight"] = weight = np.bincount(owner, home.weight, len(index))
    # An offer promises a row no more than it gives it, or the root would take it for a cluster of them.
    for name, loss in (("opening", home.loss), ("ceiling", np.maximum(home.floor, rows.loss))):
        facts[name] = np.bincount(owner, home.weight * loss, len(index)) / np.maximum(weight, 1e-300)
    return index, facts
