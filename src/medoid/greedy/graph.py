"""A graph of the pairs that can still gain, and greedy and swaps on it."""

from dataclasses import dataclass

import numpy as np

from medoid.greedy.cells import Search
from medoid.greedy.demand import Demand
from medoid.kernels import reference_search, search, sketches
from medoid.kernels._native import loops
from medoid.kernels.codes import Codes, Traced, total
from medoid.kernels.exact import cosines
from medoid.kernels.objectives import FLOAT_ERROR, Coverage, Objective
from medoid.kernels.threads import map_in_threads

_CHUNK = 1 << 16  # so that an objective's passes over the edges stay in cache

EXACT, CLOSE, ROUGH = 52, 4, 2
"""For greedy: each pick gains as much as the best would, or a sixteenth or a quarter less at worst."""


@dataclass(frozen=True)
class Picks:
    index: np.ndarray
    """The picked candidates, in the order of picking."""
    gain: np.ndarray
    """How much each lowered the weighted sum of losses."""
    loss: np.ndarray
    """Each demand row's loss afterwards."""


@dataclass(frozen=True)
class Graph:
    """Candidate c offers loss[e] to the demand row row[e], for e from begin[c] up to end[c]."""

    begin: np.ndarray
    end: np.ndarray
    row: np.ndarray
    loss: np.ndarray

    @staticmethod
    def of(
        candidates: Codes,
        sites: np.ndarray,
        demand: Demand,
        limit: np.ndarray,
        room: int,
        near: Search,
        is_sharp: bool = False,
    ) -> "Graph | None":
        """The pairs of one of the sites and a row within its limit. None if they exceed `room`.

        If `is_sharp`, a pair that rounding may have moved across a threshold is measured again.
        """
        codes = candidates if len(sites) == len(candidates) else candidates[sites]
        objective = demand.objective
        is_sharp |= objective.is_finer_than_floats
        is_sharp &= not objective.smooth and isinstance(codes, Traced) and isinstance(demand.codes, Traced)
        error = np.float32(
            max(each.error(objective.reach) for each in (codes, demand.codes)) if is_sharp else 0
        )
        error += np.float32(FLOAT_ERROR * (is_sharp and objective.is_finer_than_floats))
        limit = np.where(limit > 0, limit + error, 0) if is_sharp else limit
        own_row, owned = np.full(len(candidates), -1, np.int32), np.flatnonzero(demand.own >= 0)
        own_row[demand.own[owned]] = owned
        probes, threads = near.probes(codes, own_row := own_row[sites]), near.threads
        screen = None if near.is_sure else sketches.screen(demand.codes, codes, limit, probes)
        if (
            pairs := search.pairs(demand.codes, codes, limit, room, probes, threads, own_row, screen)
        ) is None:
            return None
        graph, own_edges = Graph(*pairs[:4]), pairs[4]
        if is_sharp:
            order = np.argsort(graph.begin, kind="stable").astype(np.int32)
            site = order.repeat((graph.end - graph.begin)[order])

        def finish(start: int) -> None:
            part = slice(start, start + _CHUNK)
            row, distance = graph.row[part], graph.loss[part]
            if is_sharp:
                assert isinstance(codes, Traced) and isinstance(demand.codes, Traced)
                for some in np.array_split(np.flatnonzero(distance > objective.reach - error), 16):
                    distance[some] = _measured(objective, demand.codes, row[some], codes, site[part][some])
            loss = objective.loss(distance)
            distance[:] = loss if demand.floor is None else np.maximum(loss, demand.floor.take(row))

        map_in_threads(finish, range(0, len(graph.row), _CHUNK), threads)
        # In a sample a row stands for many, but its own candidate gains only from the one.
        own = graph.row[own_edges]
        graph.loss[own_edges] += np.maximum(demand.loss[own] - graph.loss[own_edges], 0) * (
            1 - demand.own_weight[own] / demand.weight[own]
        )
        return graph

    def only(self, candidates: np.ndarray) -> "Graph":
        """A copy with these candidates alone, and their edges in that order."""
        begin, end = self.begin[candidates], self.end[candidates]
        places, ends = search.places_of_runs(begin, end), (end - begin).cumsum()
        return Graph(ends - (end - begin), ends, self.row[places], self.loss[places])

    def joined(self, more: "Graph") -> "Graph":
        later = more.begin + len(self.row), more.end + len(self.row), more.row, more.loss
        return Graph(*map(np.append, (self.begin, self.end, self.row, self.loss), later))

    def united(self, other: "Graph") -> "Graph":
        """With the edges that only the other has, for the same candidates and rows."""
        both = self.joined(other).only(np.arange(2 * (count := len(self.begin))))
        keys = np.tile(np.arange(count) << 32, 2).repeat(both.end - both.begin) | both.row
        keys, first = np.unique(keys, return_index=True)
        starts = keys.searchsorted(np.arange(count + 1) << 32)
        return Graph(starts[:-1], starts[1:], both.row[first], both.loss[first])

    def greedy(
        self,
        weight: np.ndarray,
        loss: np.ndarray,
        k: int,
        threads: int,
        fineness: int = CLOSE,
        step: float = 1.0,
        price: float = 0.0,
    ) -> Picks:
        """k picks, or fewer if no more gain over `price`. The first wins ties.

        With `step` below 1 a pick gives only that share of its gain, so each place draws several rival picks.
        """
        state, index, gain = np.stack([loss, weight], axis=1), np.empty(k, np.int32), np.empty(k)
        count = loops(reference_search).lazy_greedy(
            *(self.begin, self.end, self.row, self.loss, loss),
            *(price, step, fineness, state, index, gain, threads),
        )
        return Picks(index[:count], gain[:count], state[:, 0].copy())

    def swapped(
        self, weight: np.ndarray, loss: np.ndarray, picks: np.ndarray, passes: int, threads: int
    ) -> np.ndarray:
        """The picks after local search: a candidate takes a pick's place whenever that lowers the loss."""
        weight, picks = np.ldexp(weight, 61 - np.frexp(total(weight))[1]), picks.astype(np.int32)
        loops(reference_search).swap_picks(
            self.begin, self.end, self.row, self.loss, weight, loss, picks, passes, threads
        )
        return picks


def _measured(
    objective: Objective, rows: Traced, row: np.ndarray, sites: Traced, site: np.ndarray
) -> np.ndarray:
    """Squared distances that put those pairs on the right side of the threshold."""
    if isinstance(objective, Coverage) and objective.is_finer_than_floats:
        found = cosines(rows.vectors, rows.origin[row], sites.vectors, sites.origin[site])
        return np.where(found >= objective.threshold, 0, np.inf)
    return search.row_distances(rows.exact(row), sites.exact(site))
