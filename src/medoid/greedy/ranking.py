"""Orders a set so that the head of the list is a good short list."""

import math
from dataclasses import replace

import numpy as np

from medoid.greedy.cells import near
from medoid.greedy.demand import Demand
from medoid.greedy.graph import EXACT
from medoid.greedy.shortlist import Effort, sampled_graph, shortlist, stand_ins
from medoid.kernels.codes import Codes
from medoid.kernels.sketches import sketched

_LENGTHS = (10, 100, 1000, 3000)
_ROWS_PER_PICK, _LEAST_ROWS = 64, 4096
_BEST = 8000  # picks that gained most. A long head is better if it comes from those, and a short one is not
_PAIRS, _PAIRS_PER_PICK = 20_000_000, 10_000


def ranked(picks: Codes, judges: Demand, threads: int) -> np.ndarray:
    """The picks were chosen as a set, so the first ones are not the best few. Each length that users take is
    chosen anew, among those that are left. Past the last, the order of picking is good.
    """
    if judges.objective.smooth:
        pairs = max(4 * _PAIRS_PER_PICK * min(len(picks), _BEST), min(len(picks), 1000) * len(judges))
        rows, picks = sketched(judges.codes, picks, pairs, threads)
        judges = replace(judges, codes=rows)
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
        effort, codes = (
            Effort(_PAIRS + _PAIRS_PER_PICK * length, 0, threads),
            picks[rest[: _BEST if count > 100 else None]],
        )
        sample = judges.drawn(_ROWS_PER_PICK * length + _LEAST_ROWS)
        sample = sample.capped(near(sample.codes, picks[head], math.inf, threads)[1]) if len(head) else sample
        if not sample.urn.count:
            break
        if count < 100:
            chosen = _few(codes, sample, count, effort)
        else:
            # A few stand-ins keep the graph sparse, and leave greedy nearly plain.
            sample = stand_ins(codes, sample, count // 16, len(sample), effort)[1]
            chosen = shortlist(codes, sample, count, count, effort.times(2))
        head, rest = np.append(head, rest[chosen]), np.delete(rest, chosen)
    return np.append(head, rest)


def _few(codes: Codes, sample: Demand, count: int, effort: Effort) -> np.ndarray:
    """So few differ by little, and are worth exact greedy."""
    pool = np.arange(len(codes))
    if len(codes) > (wanted := 4 * count + 64):
        stand, left = stand_ins(codes, sample, count, len(sample), effort)
        pool = np.union1d(stand, shortlist(codes, left, count, wanted, effort))
    sample, graph = sampled_graph(codes, pool, sample, effort.times(4))
    return pool[graph.greedy(sample.weight, sample.loss, count, effort.threads, EXACT).index]
