"""Draws up a shortlist: the candidates that greedy is likely to want next, without a graph of them all."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np

from medoid.selection.codes import Codes
from medoid.selection.demand import Sample
from medoid.selection.kernels import Probes
from medoid.selection.objectives import Objective
from medoid.selection.sparse import gain_graph, lazy_greedy

_BATCH = 4096
_ROOM = 1 << 22
_DAMPING = 0.4
_SLACK = 3


def shortlist(
    candidates: Codes,
    rank: np.ndarray,
    own: tuple[np.ndarray, np.ndarray],
    sample: Sample,
    objective: Objective,
    probes: Probes | None,
    count: int,
    threads: int,
) -> np.ndarray:
    """At most `count` of the candidates, which come sorted by cell.

    The highest gains alone would all lie in the same few dense places. So each batch of candidates runs a
    damped greedy of its own, whose graph fits in cache, and the highest marginal gains are kept.
    """

    def marginal_gains(start: int, stop: int) -> list[tuple[np.ndarray, np.ndarray]]:
        batch = slice(start, stop)
        narrowed = None
        if probes is not None:
            cell = probes.cell[batch]
            narrowed = Probes(cell - cell[0], probes.visits[cell[0] : cell[-1] + 1])
        graph = gain_graph(candidates[batch], sample, objective, max(_ROOM, len(sample)), narrowed)
        if graph is None:
            middle = (start + stop) // 2
            return marginal_gains(start, middle) + marginal_gains(middle, stop)
        most = min(stop - start, _SLACK * count * (stop - start) // len(candidates) + 32)
        mine = own[0][batch], own[1][batch]
        picks = lazy_greedy(graph, sample, most, rank[batch], step=_DAMPING, own=mine)
        return [(picks.index + start, picks.gain)]

    starts = range(0, len(candidates), _BATCH)
    with ThreadPoolExecutor(threads) as pool:
        batches = pool.map(marginal_gains, starts, [*starts[1:], len(candidates)])
        index, gain = map(np.concatenate, zip(*(part for parts in batches for part in parts), strict=True))
    return index[np.lexsort((rank[index], -gain))[:count]]
