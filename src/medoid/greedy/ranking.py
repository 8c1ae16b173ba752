"""Orders a set so that the head of the list is a good short list."""

import numpy as np

from medoid.greedy.demand import Demand
from medoid.greedy.graph import EXACT
from medoid.greedy.settle import by_greedy, swapped
from medoid.greedy.shortlist import Effort, sampled_graph, shortlist, stand_ins
from medoid.kernels.codes import Codes

_LENGTHS = (10, 100, 1000, 3000)
_ROWS_PER_PICK, _LEAST_ROWS = 64, 4096
_PAIRS = 1 << 25


def ranked(picks: Codes, judges: Demand, threads: int) -> np.ndarray:
    """The picks were chosen as a set, so the first ones are not the best few. Each length that users take is
    chosen anew, among those that are left. Past the last, the order of picking is good.
    """
    head, rest = np.empty(0, np.int64), np.arange(len(picks))
    for length in _LENGTHS:
        count = min(length, len(picks)) - len(head)
        if (
            count < 1
            or len(rest) < 2
            or not judges.urn.count
            or (length > _LENGTHS[0] and 2 * length > len(picks) + length // 2 and len(head) > 100)
        ):
            break
        effort = Effort(_PAIRS + 32_000 * length, 0, threads)
        codes, pool = picks[rest], np.arange(len(rest))
        sample = judges.drawn(_ROWS_PER_PICK * length + _LEAST_ROWS)
        sample = sample.served(picks[head], threads) if len(head) else sample
        if not sample.urn.count:
            break
        if len(rest) > (wanted := 4 * count + 64):
            stand, left = stand_ins(codes, sample, count, len(sample), effort)
            pool = np.union1d(stand, shortlist(codes, left, count, wanted, effort))
        if count < 100:
            sample, graph = sampled_graph(codes, pool, sample, effort.times(4))
            chosen = graph.copy().greedy(sample.weight, sample.loss, count, threads, EXACT).index
            chosen = pool[swapped(graph, sample.weight, sample.loss, chosen, len(chosen), threads).index]
        else:
            chosen = by_greedy(codes, pool, sample, count, effort.times(2))[0]
        head, rest = np.append(head, rest[chosen]), np.delete(rest, chosen)
    return np.append(head, rest)
