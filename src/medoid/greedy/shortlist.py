"""Draws up a shortlist: the candidates that greedy is likely to want, without a graph of them all.

A scaffold of rough picks covers the demand about as closely as the real ones will. Few pairs can beat it,
and the candidates that gain most over it are those that would serve well in the end.
"""

import numpy as np

from medoid.greedy.budget import Budget
from medoid.greedy.cells import Cells
from medoid.greedy.demand import Residual
from medoid.greedy.sparse import gain_graph, lazy_greedy
from medoid.greedy.tuning import TUNING
from medoid.kernels import search
from medoid.kernels.codes import Codes, spread
from medoid.kernels.threads import map_in_threads

_BATCH = 4096
_BATCH_ROOM = 1 << 22


def needs_census(candidates: Codes, residual: Residual, budget: Budget, threads: int) -> bool:
    """Whether, under a threshold, candidates differ by so little that a sample's noise would hide it."""
    if residual.objective.smooth or not budget.census_edges:
        return False
    some = candidates[spread(np.arange(len(candidates)), TUNING.census_trial)]
    room = budget.census_edges * len(some) // len(candidates)
    if (pairs := search.pairs(residual.codes, some, residual.limit, room, None, threads)) is None:
        return False
    counts = pairs.end - pairs.begin
    total = int(counts.sum())
    scatter = int((counts * counts).sum()) - total * total / len(some)
    return scatter * min(1, budget.shortlist_rows / residual.urn.count) < TUNING.least_signal * total


def shortlist(
    candidates: Codes, rank: np.ndarray, residual: Residual, budget: Budget, threads: int
) -> np.ndarray:
    """The numbers of the scaffold's picks and of the candidates that gain most over it, in order."""
    if budget.census:
        own = np.full(len(candidates), -1), np.zeros(len(candidates))
        return np.sort(_best(candidates, rank, own, residual, budget, threads))
    paired = budget.is_paired
    scaffold: list[np.ndarray] = []

    def scaffolded(residual: Residual, rows: np.ndarray, share: float) -> Residual:
        """Draws picks where the loss is, as k-means++ does, but many at a time."""
        drawn, _ = residual.urn.draw(int(budget.scaffold * share) + 1, len(scaffold))
        scaffold.append(
            rows[drawn] if paired else search.nearest(residual.codes[drawn], candidates, threads)[0]
        )
        return residual.served(candidates[scaffold[-1]], threads)[0]

    for share in (1 / 32, 1 / 8):
        residual = scaffolded(residual, np.arange(len(residual)), share)
    rows, times = residual.urn.draw(budget.shortlist_rows, 0)
    if residual.edges(candidates, rows) < TUNING.scarce_edges * len(candidates):
        # A sample would show most candidates nothing at all, and small clusters would go unseen.
        rows, times = residual.urn.draw(len(residual))
    sample = scaffolded(residual.take(rows, times), rows, 7 / 8)
    kept, more_times = sample.draw_within(candidates, len(sample), budget.shortlist_edges, 0)
    sample, rows, times = sample.take(kept, more_times), rows[kept], times[kept] * more_times

    own_row, bonus = np.full(len(candidates), -1), np.zeros(len(candidates))
    if paired and budget.settles:
        # Outliers would fill the list for the sake of their own rows, and no more than k can be picked.
        own_row[rows] = np.arange(len(rows))
        scaffold.append(rows[np.argsort(-sample.at_stake / times, kind="stable")[: budget.k]])
    elif paired and (times > 1).any():
        # A sampled edge to a candidate's own row would dwarf its others, so its true gain stands in.
        own_loss = residual.objective.loss(search.row_distances(candidates, residual.codes))
        bonus += residual.weight * np.maximum(residual.loss - own_loss, 0)
        own_row[rows] = np.arange(len(rows))
    best = _best(candidates, rank, (own_row, bonus), sample, budget, threads) if len(sample) else rows
    return np.unique(np.concatenate([best, *scaffold]))


def _best(
    candidates: Codes,
    rank: np.ndarray,
    own: tuple[np.ndarray, np.ndarray],
    sample: Residual,
    budget: Budget,
    threads: int,
) -> np.ndarray:
    count = budget.shortlist
    # Each row visits a whole cell at least, so many rows need small cells.
    most = max(budget.shortlist_cells, 4 * len(sample) * len(candidates) // budget.shortlist_pairs)
    most = min(most, len(candidates) // TUNING.shortlist_sites_per_cell + 1)
    cells = Cells.of(candidates, most, threads, budget.shortlist_pairs * budget.census)
    order = cells.order()
    leeway = TUNING.census_leeway if budget.census else TUNING.shortlist_leeway
    probes = cells.probes(
        sample, budget.shortlist_pairs / (len(candidates) * len(sample)), leeway, threads, budget.care
    )

    size, room, batch_threads = _BATCH, _BATCH_ROOM, 1
    if budget.settles:
        # A smaller sample's graph can be taken whole, so that no two batches list rivals for one place.
        size, room, batch_threads = len(order) + 1, 2 * budget.shortlist_edges, threads

    def marginal_gains(batch: np.ndarray) -> list[tuple[np.ndarray, np.ndarray]]:
        # The highest gains alone would all lie in a few dense places. So each batch of neighbours runs a
        # damped greedy of its own, on a graph that fits in cache.
        cell = cells.cell[batch]
        near = search.Probes(cell - cell[0], probes.visits[cell[0] : cell[-1] + 1])
        graph = gain_graph(candidates[batch], sample, max(room, len(sample)), near, batch_threads)
        if graph is None:
            return [part for half in np.array_split(batch, 2) for part in marginal_gains(half)]
        quota = min(
            len(batch),
            count if budget.settles else len(batch),
            TUNING.batch_slack * count * len(batch) // len(order) + 32,
        )
        picks = lazy_greedy(
            graph,
            sample,
            quota,
            rank[batch],
            step=TUNING.damping,
            own=(own[0][batch], own[1][batch]),
            consume=True,
            hasty=budget.settles,
            owners=False,
            threads=batch_threads,
        )
        return [(batch[picks.index], picks.gain)]

    batches = map_in_threads(marginal_gains, np.array_split(order, len(order) // size + 1), threads)
    index, gain = map(np.concatenate, zip(*(part for parts in batches for part in parts), strict=True))
    return index[np.lexsort((rank[index], -gain))[:count]]
