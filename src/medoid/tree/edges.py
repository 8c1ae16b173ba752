"""A root for a sample that is too large for one task. The mergers do the geometry, and it gets a graph.

Each offer comes with its *edges*: the sampled rows that it would serve, and what it would gain them. A row
has the same number in every region, so the root sees where offers overlap across borders.
"""

from dataclasses import dataclass, replace

import numpy as np

from medoid.greedy.cells import Cells
from medoid.greedy.demand import Demand, Residual
from medoid.greedy.sparse import Graph, gain_graph, lazy_greedy, swapped
from medoid.greedy.tuning import TUNING as GREEDY
from medoid.kernels.codes import Codes, scramble
from medoid.kernels.search import Probes
from medoid.tree.coreset import Role, Sample
from medoid.tree.problem import Problem
from medoid.tree.tuning import TUNING

_GROWTH = 4
_SITES_PER_CELL = 64
_SPARSE = 2  # numbers for each edge, past which the root numbers the rows anew


@dataclass(frozen=True)
class Edges:
    """Offer i has the next counts[i]. Its last goes to a row of its own, which the root numbers."""

    counts: np.ndarray
    rows: np.ndarray
    gains: np.ndarray
    unit: float


def edges_of(problem: Problem, sites: Codes, sample: Sample, room: int, is_careful: bool) -> Edges:
    threads, number = problem.threads, sample.rows["number"]
    near, unit = Residual.of(
        Demand(sample.codes, sample.rows["weight"], sample.rows["ceiling"]), problem.objective
    )
    probes, share = None, TUNING.edge_pairs / len(sites)
    if share < GREEDY.dense_share and problem.objective.smooth and not is_careful and near.urn.count:
        cells = Cells.of(sites, len(sites) // _SITES_PER_CELL + 1, threads, TUNING.edge_pairs * len(near))
        probes = cells.probes(near, share, GREEDY.leeway, threads)
    near, graph = _graph(sites, near, number, room, probes, threads)
    # Whichever offer comes first in a cluster is sure to be taken, so the best ones must come first.
    best = lazy_greedy(graph, near, len(sites) // 4, np.arange(len(sites)), hasty=True, threads=threads).index
    order, private = np.append(best, np.delete(np.arange(len(sites)), best)), np.empty(len(sites))
    private[order] = _far_gains(problem, sites[order], sample) / unit

    places, counts = graph.places(), graph.end - graph.begin
    state = np.stack([near.loss, near.weight, number.view(np.float32)], axis=1)
    ceiling, weight, numbers = state.take(graph.row[places], axis=0).T
    gains, ends = np.maximum(ceiling - graph.loss[places], 0) * weight, counts.cumsum()
    return Edges(
        counts + 1, np.insert(numbers.view(np.uint32), ends, 0), np.insert(gains, ends, private), unit
    )


def _graph(
    sites: Codes, near: Residual, number: np.ndarray, room: int, probes: Probes | None, threads: int
) -> tuple[Residual, Graph]:
    """The edges below the rows' ceilings. If there are too many, the rows are thinned alike in every
    region.
    """
    times = 1
    while (graph := gain_graph(sites, near, room + len(sites), probes, threads)) is None:
        times *= 2
        loss = np.where(scramble(number) % np.uint64(times) == 0, near.loss, 0)
        near = replace(near, weight=2 * near.weight, loss=loss)
    return near, graph


def _far_gains(problem: Problem, sites: Codes, sample: Sample) -> np.ndarray:
    """What each site, after those before it, gains the region's own rows while these are far above their
    ceilings.

    No set gains less there than the sum over its members. So a cluster keeps its worth, on its first pick,
    although its rows have low ceilings and next to nothing to gain below them.
    """
    rows = sample.rows
    floor = np.minimum(2 * rows["ceiling"], (rows["ceiling"] + rows["opening"]) / 2)
    is_far = np.flatnonzero((rows["role"] == Role.HOME) & (floor < rows["opening"]))
    far, floor = sample[is_far], floor[is_far]
    residual, unit = Residual.of(far.demand(), problem.objective)
    gains, start = np.zeros(len(sites)), 0
    while start < len(sites) and len(residual):
        stop = min(_GROWTH * start + _GROWTH, len(sites))
        room = 8 * _GROWTH * len(residual)
        while (graph := gain_graph(sites[start:stop], residual, room, None, problem.threads)) is None:
            stop = (start + stop + 1) // 2
        np.maximum(graph.loss, floor[graph.row], out=graph.loss)
        picks = lazy_greedy(graph, residual, stop - start, np.arange(stop - start), consume=True)
        gains[start + picks.index] = picks.gain * unit
        is_open = np.flatnonzero(picks.loss > floor)
        residual, floor, start = replace(residual, loss=picks.loss).take(is_open), floor[is_open], stop
    return gains


def choose(
    problem: Problem, counts: np.ndarray, rows: np.ndarray, losses: np.ndarray, by_worth: np.ndarray
) -> np.ndarray:
    """The root's picks among the offers, by greedy on their edges. `losses` are minus the gains, at most 1
    a row.
    """
    ends = counts.cumsum()
    if (size := int(rows.max()) + 1) > _SPARSE * len(rows):
        numbers, places = np.unique(rows, return_inverse=True)
        rows, size = places.astype(np.uint32), len(numbers)
    rows[ends - 1] = size + np.arange(len(counts))
    graph, size = Graph(ends - counts, ends, rows.view(np.int32), losses), size + len(counts)
    nowhere = Codes(np.empty((size, 0), np.int8), *np.empty((2, 0), np.float32))
    residual, _ = Residual.of(Demand(nowhere, loss=np.zeros(size, np.float32)), problem.objective)
    swaps = len(rows) <= TUNING.most_swapped_edges and problem.k <= TUNING.most_swapped_picks
    rank = np.argsort(by_worth)
    picks = lazy_greedy(
        graph, residual, problem.k, rank, consume=not swaps, hasty=True, owners=False, threads=problem.threads
    ).index
    if swaps and len(picks) == problem.k:
        picks = swapped(graph, residual, picks, TUNING.swap_passes, problem.threads)
    return np.append(picks, by_worth[~np.isin(by_worth, picks, kind="table")])[: problem.k]
