"""A graph of the pairs that can still gain, and lazy greedy on it."""

from dataclasses import dataclass

import numpy as np

from medoid._native import loops
from medoid.selection import kernels, reference
from medoid.selection.codes import Codes
from medoid.selection.demand import Sample
from medoid.selection.objectives import Objective

_CHUNK = 1 << 16


@dataclass(frozen=True)
class Picks:
    index: np.ndarray
    """The picked candidates, in the order of picking."""
    gain: np.ndarray
    """How much each lowered the weighted sum of losses."""
    owner: np.ndarray
    """For each demand row, the place in `index` of its best pick, or -1 if no pick lowered its loss."""
    loss: np.ndarray
    """Each demand row's loss afterwards."""


@dataclass(frozen=True)
class Graph:
    """Candidate c offers loss[e] to the demand row row[e], for e from begin[c] up to end[c]."""

    begin: np.ndarray
    end: np.ndarray
    row: np.ndarray
    loss: np.ndarray


def gain_graph(
    candidates: Codes,
    sample: Sample,
    objective: Objective,
    room: int,
    probes: kernels.Probes | None = None,
    threads: int = 1,
) -> Graph | None:
    """The edges that would lower a row's loss, or None if there are more than `room`."""
    pairs = kernels.pairs(sample.codes, candidates, sample.limit, room, probes, threads)
    if pairs is None:
        return None
    for start in range(0, len(pairs.point), _CHUNK):
        distance = pairs.distance[start : start + _CHUNK]
        if sample.offset is not None:
            distance += sample.offset.take(pairs.point[start : start + _CHUNK])
        distance[:] = objective.loss(distance)
    return Graph(pairs.begin, pairs.end, pairs.point, pairs.distance)


def lazy_greedy(
    graph: Graph,
    sample: Sample,
    k: int,
    rank: np.ndarray,
    *,
    step: float = 1.0,
    own: tuple[np.ndarray, np.ndarray] | None = None,
    threads: int = 1,
) -> Picks:
    """Exact greedy, which uses the graph up: k picks, or fewer if nothing gains. The lowest rank wins ties.

    With `step` below 1 a pick gives only that share of its gain, so each place draws several rival picks.
    `own` is a row and a gain for each candidate: the gain is counted in place of its edge to that row.
    """
    own_row, bonus = own or (np.full(len(rank), -1), np.zeros(len(rank)))
    loss, owner = sample.loss.copy(), np.full(len(sample), -1, np.int32)
    index, gain = np.empty(k, np.int32), np.empty(k)
    count = loops(reference).lazy_greedy(
        *(graph.begin, graph.end, graph.row, graph.loss),
        *(sample.weight, own_row.astype(np.int32), bonus, rank.astype(np.int32), step),
        *(loss, owner, index, gain, threads),
    )
    return Picks(index[:count], gain[:count], owner, loss)
