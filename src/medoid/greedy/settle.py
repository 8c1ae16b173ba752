"""All k picks from one graph, for a caller that wants the best whole set.

Greedy's early picks need dense graphs, and swaps then move most of them. So this starts near the end: each
row gets a *ceiling*, the loss at its third nearest of k arbitrary sites, which the picks will nearly always
beat. Few pairs lie below it. Greedy and swaps run on those, as if every row were already served so well.
"""

from dataclasses import replace

import numpy as np

from medoid.greedy.budget import Budget
from medoid.greedy.cells import Cells
from medoid.greedy.demand import Residual, with_certain
from medoid.greedy.sparse import Graph, Picks, gain_graph, lazy_greedy, ranked, swapped
from medoid.greedy.tuning import TUNING
from medoid.kernels import search
from medoid.kernels.codes import Codes, spread

_LEAST_LOSS = 1e-20  # a row with none would visit no cell, and have no edges when its ceiling is raised


def settle(
    sites: Codes,
    rank: np.ndarray,
    own_rows: np.ndarray | None,
    residual: Residual,
    budget: Budget,
    threads: int,
) -> Picks | None:
    """Up to k picks. None if the ceilings mislead, or too many pairs lie below them."""
    rows, times = residual.urn.draw(budget.sample(budget.k))
    if own_rows is not None:
        rows, times = with_certain(rows, times, own_rows[residual.at_stake[own_rows] > 0])
    is_whole = len(rows) == residual.urn.count > TUNING.nearly_all * len(residual)
    sample = residual if is_whole else residual.take(rows, times)
    capped, graph = _below_ceilings(sites, sample, budget, threads)
    if graph is None:
        return None
    index = lazy_greedy(graph, capped, budget.k, rank, hasty=True, owners=False, threads=threads).index
    index = np.append(index, np.setdiff1d(np.arange(len(sites)), index, True)[: budget.k - len(index)])
    for _ in range(TUNING.settling_rounds):
        index = swapped(graph, capped, index, TUNING.settled_passes, threads)
        picks = ranked(graph, capped, index, rank, threads)
        if not len(picks.index):
            return None
        # A row that no pick reaches was promised its ceiling. Next time it starts from what it really gets.
        missed = np.flatnonzero(picks.owner < 0)
        true, picks.owner[missed] = sample.take(missed).served(sites[picks.index], threads)
        picks.loss[missed] = true.loss
        unpaid = _total(true.weight * np.maximum(true.loss - capped.loss[missed], 0))
        if unpaid <= TUNING.unpaid_share * min(_total(picks.gain), _total(sample.weight * picks.loss)):
            break
        capped = replace(capped, loss=np.maximum(capped.loss, picks.loss))
    else:
        return None
    if not is_whole:
        after, owner = residual.served(sites[picks.index], threads)
        picks = replace(picks, owner=owner, loss=after.loss)
    gained = _total(residual.weight * (residual.loss - picks.loss))
    return replace(picks, gain=picks.gain * (gained / _total(picks.gain)))


def _below_ceilings(
    sites: Codes, sample: Residual, budget: Budget, threads: int
) -> tuple[Residual, Graph | None]:
    """The rows at their ceilings, and the edges. Those at a ceiling count too, for when it is raised."""
    rough = sites[spread(np.arange(len(sites)), budget.k)]
    distance = search.top(sample.codes, rough, TUNING.ceiling_depth, threads)[1][:, -1]
    capped = replace(sample, loss=np.minimum(sample.loss, sample.objective.loss(distance).clip(_LEAST_LOSS)))
    limit = np.minimum(np.nextafter(distance, np.inf), sample.limit)
    probes, pairs = None, budget.settled_pairs_per_row
    if pairs < TUNING.dense_share * len(sites):
        cells = Cells.of(sites, len(sites) // TUNING.settled_sites_per_cell + 1, threads, pairs * len(sample))
        probes = cells.probes(capped, pairs / len(sites), TUNING.leeway, threads)
    room = TUNING.settled_room * TUNING.ceiling_depth * (len(sites) // budget.k + 1) * len(sample)
    return capped, gain_graph(sites, capped, room, probes, threads, limit)


def _total(values: np.ndarray) -> float:
    """Added in order, which gives the same bits on any CPU."""
    return float(values.cumsum(dtype=np.float64)[-1:].sum())
