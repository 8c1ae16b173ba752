"""A graph of the pairs that can still gain, and lazy greedy on it."""

from dataclasses import dataclass, replace

import numpy as np

from medoid.greedy.demand import Residual
from medoid.kernels import reference_search, search
from medoid.kernels._native import loops
from medoid.kernels.codes import Codes
from medoid.kernels.threads import map_in_threads

_CHUNK = 1 << 16  # so that an objective's passes over the edges stay in cache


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
    is_exact: bool = False
    """Whether these are the picks of plain greedy on every pair."""

    @staticmethod
    def none(residual: Residual) -> "Picks":
        return Picks(np.empty(0, np.int64), np.empty(0), np.full(len(residual), -1, np.int32), residual.loss)

    def then(self, more: "Picks") -> "Picks":
        owner = np.where(more.owner < 0, self.owner, more.owner + len(self.index))
        return Picks(np.append(self.index, more.index), np.append(self.gain, more.gain), owner, more.loss)


@dataclass(frozen=True)
class Graph:
    """Candidate c offers loss[e] to the demand row row[e], for e from begin[c] up to end[c]."""

    begin: np.ndarray
    end: np.ndarray
    row: np.ndarray
    loss: np.ndarray

    def places(self) -> np.ndarray:
        """Of all edges, by candidate. Where each candidate's run lies depends on the threads."""
        return search.places_of_runs(self.begin, self.end)


def gain_graph(
    candidates: Codes,
    residual: Residual,
    room: int,
    probes: search.Probes | None = None,
    threads: int = 1,
    limit: np.ndarray | None = None,
) -> Graph | None:
    """The edges that would lower a row's loss, or else those within `limit`. None if they exceed `room`."""
    limit = residual.limit if limit is None else limit
    pairs = search.pairs(residual.codes, candidates, limit, room, probes, threads)
    if pairs is None:
        return None

    def to_loss(distances: np.ndarray) -> None:
        for start in range(0, len(distances), _CHUNK):
            distances[start : start + _CHUNK] = residual.objective.loss(distances[start : start + _CHUNK])

    map_in_threads(to_loss, np.array_split(pairs.distance, threads), threads)
    return Graph(pairs.begin, pairs.end, pairs.point, pairs.distance)


def lazy_greedy(
    graph: Graph,
    residual: Residual,
    k: int,
    rank: np.ndarray,
    *,
    step: float = 1.0,
    own: tuple[np.ndarray, np.ndarray] | None = None,
    consume: bool = False,
    hasty: bool = False,
    owners: bool = True,
    threads: int = 1,
) -> Picks:
    """Exact greedy on the graph: k picks, or fewer if nothing gains. The lowest rank wins ties.

    With `step` below 1 a pick gives only that share of its gain, so each place draws several rival picks.
    `own` is a row and a gain for each candidate: the gain is counted in place of its edge to that row.
    `consume` is faster, but leaves the graph unfit for further use. So is `hasty`, whose picks may gain a
    sixteenth less than the best would. Without `owners` the picks' `owner` is empty.
    """
    own_row, bonus = own or (np.full(len(rank), -1), np.zeros(len(rank)))
    state = np.stack([residual.loss, residual.weight], axis=1)
    owner = np.full(len(residual) * owners, -1, np.int32)
    index, gain = np.empty(k, np.int32), np.empty(k)
    count = loops(reference_search).lazy_greedy(
        *(graph.begin, graph.end, graph.row, graph.loss),
        *(residual.loss, own_row.astype(np.int32), bonus, rank.astype(np.int32), step, consume, hasty),
        *(state, owner, index, gain, threads),
    )
    return Picks(index[:count], gain[:count], owner, state[:, 0].copy())


def swapped(graph: Graph, residual: Residual, picks: np.ndarray, passes: int, threads: int = 1) -> np.ndarray:
    """The picks after local search: a candidate takes a pick's place whenever that lowers the total loss."""
    total = residual.weight.cumsum(dtype=np.float64)[-1]
    weight = np.ldexp(residual.weight, 61 - np.frexp(total)[1])
    picks = picks.astype(np.int32)
    loops(reference_search).swap_picks(
        graph.begin, graph.end, graph.row, graph.loss, weight, residual.loss, picks, passes, threads
    )
    return picks


def ranked(graph: Graph, residual: Residual, picks: np.ndarray, rank: np.ndarray, threads: int = 1) -> Picks:
    """The picks in greedy order. One that is left with no gain is dropped."""
    chosen = Graph(graph.begin[picks], graph.end[picks], graph.row, graph.loss)
    order = lazy_greedy(chosen, residual, len(picks), rank[picks], threads=threads)
    return replace(order, index=picks[order.index])
