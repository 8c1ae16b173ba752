"""Greedy facility location on one machine, for any k.

After t picks only about one pair in 3t can still gain, so greedy runs in phases that each quadruple t:

1. Survey: on a small sample of the demand, a damped greedy over all candidates draws up a shortlist.
2. Decide: on a large sample, or all of the demand, exact greedy picks from the shortlist.

Small inputs skip both and get exact greedy. So do the last phases of large ones, if all the pairs fit.
"""

from functools import cached_property

import numpy as np

from medoid.selection import kernels
from medoid.selection.cells import Cells
from medoid.selection.codes import Codes, spread
from medoid.selection.demand import Demand, draw
from medoid.selection.objectives import Objective
from medoid.selection.sparse import Graph, Picks, gain_graph, lazy_greedy, limits

__all__ = ["Demand", "Picks", "greedy"]

_GROWTH = 4
_SURVEY_ROWS_PER_PICK = 24
_DECIDE_ROWS_PER_PICK = 512
_SHORTLIST_PER_PICK = 4
_SHORTLIST_EXTRA = 64
_DAMPING = 0.4
_POOL_PER_PICK = 8
_POOL_POWER = 0.5
_SURVEY_PAIRS_PER_ROW = 6_000
_DECIDE_PAIRS_PER_ROW = 12_000
_LEAST_PAIRS = 1 << 28
_EDGES_PER_ROW = 48
_LEAST_EDGES = 1 << 22


def greedy(
    candidates: Codes,
    demand: Demand,
    objective: Objective,
    k: int,
    *,
    given: Codes | None = None,
    stands_for: np.ndarray | None = None,
    effort: float = 1.0,
    threads: int = 1,
) -> Picks:
    """min(k, candidates) distinct picks, best first. Those that gain nothing come last.

    `given` points cover from the start. A tie goes to the candidate that stands for more (by default its own
    row's weight, if there is a demand row for each candidate), and then to the earlier one. `effort` scales
    time and memory. The gains of picks that each cover thousands of rows are estimates from a sample.
    """
    search = _Search(candidates, demand, objective, stands_for, effort, threads)
    if given is not None:
        search.cover(given)
        search.owner[:] = -1
    return search.run(min(k, len(candidates)))


class _Search:
    def __init__(
        self,
        candidates: Codes,
        demand: Demand,
        objective: Objective,
        stands_for: np.ndarray | None,
        effort: float,
        threads: int,
    ) -> None:
        self.candidates, self.codes, self.objective = candidates, demand.codes, objective
        self.effort, self.threads = effort, threads
        self.paired = len(candidates) == len(demand)
        weight = np.ones(len(demand)) if demand.weight is None else demand.weight.astype(np.float64)
        # The loops hold weights in float32. A power of two brings them into range without rounding.
        self.weight_unit = float(np.ldexp(1.0, np.frexp(weight.max(initial=0))[1] - 1))
        self.weight = weight / self.weight_unit
        self.offset = None if demand.offset is None else np.maximum(demand.offset, 0).astype(np.float32)
        self.least_loss = self.loss_at(np.zeros(len(demand), np.float32))

        if stands_for is None and self.paired:
            stands_for = demand.weight
        self.by_rank = np.arange(len(candidates))
        if stands_for is not None:
            self.by_rank = np.argsort(-stands_for.astype(np.float64), kind="stable")
        self.rank = np.empty(len(candidates), np.int32)
        self.rank[self.by_rank] = np.arange(len(candidates))

        self.size = max(len(demand), len(candidates))
        self.room = int(max(_LEAST_EDGES, _EDGES_PER_ROW * self.size) * effort)
        self.loss, self.owner = np.ones(len(demand), np.float32), np.full(len(demand), -1, np.int32)
        self.index, self.gain = np.empty(0, np.int64), np.empty(0)

    def run(self, k: int) -> Picks:
        phase = 0
        while len(self.index) < k and self.phase(k, phase):
            phase += 1
        spare = self.by_rank[~np.isin(self.by_rank, self.index, kind="table")][: k - len(self.index)]
        gain = np.append(self.gain * self.weight_unit, np.zeros(len(spare)))
        return Picks(np.append(self.index, spare), gain, self.owner, self.loss)

    def phase(self, k: int, number: int) -> bool:
        """Adds some picks. False once nothing is left to gain."""
        done = len(self.index)
        at_stake = self.weight * (self.loss - self.least_loss)
        live = np.flatnonzero(at_stake > 0)
        if not len(live):
            return False
        everyone = np.arange(len(self.candidates))
        goal = k
        while goal > _GROWTH * max(done, 1) + _GROWTH:
            goal //= _GROWTH
        fits = self.edges(everyone, live) <= 0.8 * self.room
        if fits:
            goal = k
        wanted = _SHORTLIST_PER_PICK * (goal - done) + _SHORTLIST_EXTRA
        budget = self.budget(_SURVEY_PAIRS_PER_ROW + _DECIDE_PAIRS_PER_ROW, 1)
        if fits and (len(live) * len(everyone) <= budget or 2 * wanted > len(everyone)):
            graph = self.graph(everyone, live, budget)
            if graph is not None:
                self.decide(graph, everyone, live, np.ones(len(live)), k - done, complete=True)
                return False

        count = len(live) if fits else int(self.effort * _SURVEY_ROWS_PER_PICK * goal)
        budget = self.budget(_SURVEY_PAIRS_PER_ROW, goal / k)
        pool = spread(everyone, max(_POOL_PER_PICK * wanted, int(len(everyone) * (goal / k) ** _POOL_POWER)))
        graph, rows, times = self.sample_graph(pool, at_stake, count, budget, 2 * number, False)
        survey = lazy_greedy(
            graph,
            self.weight[rows] * times,
            self.loss[rows],
            wanted,
            self.rank[pool],
            step=_DAMPING,
            own=self.own(pool, rows, times) if self.paired and len(rows) < len(live) else None,
            threads=self.threads,
        )
        shortlist = np.setdiff1d(pool[survey.index], self.index)
        count = int(self.effort * _DECIDE_ROWS_PER_PICK * goal)
        budget = self.budget(_DECIDE_PAIRS_PER_ROW, goal / k)
        graph, rows, times = self.sample_graph(shortlist, at_stake, count, budget, 2 * number + 1, True)
        self.decide(graph, shortlist, rows, times, goal - done, complete=len(rows) == len(live))
        return len(self.index) > done

    def budget(self, pairs_per_row: int, progress: float) -> float:
        return max(_LEAST_PAIRS, pairs_per_row * self.size) * self.effort * float(np.sqrt(progress))

    def sample_graph(
        self, sites: np.ndarray, at_stake: np.ndarray, count: int, budget: float, salt: int, with_own: bool
    ) -> tuple[Graph, np.ndarray, np.ndarray]:
        """The graph on a sample of `count` rows, or of as many as leave it in its room."""
        while True:
            rows, times = draw(at_stake, max(count, 1), salt)
            if self.paired and with_own:
                # A candidate gains most from its own row: the luck of the draw must not decide that.
                own = sites[at_stake[sites] > 0]
                others = ~np.isin(rows, own, kind="table")
                rows, times = np.append(rows[others], own), np.append(times[others], np.ones(len(own)))
            edges = self.edges(sites, rows)
            graph = self.graph(sites, rows, budget) if edges < 1.5 * self.room else None
            if graph is not None:
                return graph, rows, times
            count = int(min(count, len(rows)) * min(0.7, 0.8 * self.room / max(edges, 1)))

    def edges(self, sites: np.ndarray, rows: np.ndarray) -> float:
        """An estimate of how many pairs of these can still gain."""
        some_sites, some_rows = spread(sites, 2039), spread(rows, 509)
        distance = kernels.distances(self.codes[some_rows], self.candidates[some_sites])
        near = distance < limits(self.objective, self.loss[some_rows], self.offset_of(some_rows))[:, None]
        return np.count_nonzero(near) / max(near.size, 1) * len(sites) * len(rows)

    def graph(self, sites: np.ndarray, rows: np.ndarray, budget: float) -> Graph | None:
        """Looks at about `budget` pairs, the likeliest to be near."""
        everyone = len(sites) == len(self.candidates)
        site_codes = self.candidates if everyone else self.candidates[sites]
        row_codes = self.codes[rows]
        share = budget / max(1, len(sites) * len(rows))
        probes = None
        if share < 0.6:
            cells = self.cells if everyone else Cells.of(site_codes, self.threads)
            probes = cells.probes(row_codes, share, self.threads)
        offset, loss = self.offset_of(rows), self.loss[rows]
        return gain_graph(
            site_codes, row_codes, offset, loss, self.objective, self.room, probes, self.threads
        )

    @cached_property
    def cells(self) -> Cells:
        return Cells.of(self.candidates, self.threads)

    def own(self, sites: np.ndarray, rows: np.ndarray, times: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """True gains from own rows, as a sampled edge to it would dwarf the rest."""
        own_row = np.full(len(self.candidates), -1)
        own_row[rows] = np.arange(len(rows))
        bonus = self.weight * np.maximum(self.loss - self.own_loss, 0)
        certain = rows[times == 1]
        own_row[certain], bonus[certain] = -1, 0
        return own_row[sites], bonus[sites]

    @cached_property
    def own_loss(self) -> np.ndarray:
        return self.loss_at(kernels.row_distances(self.candidates, self.codes))

    def decide(
        self, graph: Graph, sites: np.ndarray, rows: np.ndarray, times: np.ndarray, count: int, complete: bool
    ) -> None:
        weight = self.weight[rows] * times
        picks = lazy_greedy(graph, weight, self.loss[rows], count, self.rank[sites], threads=self.threads)
        gain = picks.gain
        if complete:
            won = picks.owner >= 0
            self.loss[rows], self.owner[rows[won]] = picks.loss, picks.owner[won] + len(self.index)
        else:
            before = self.loss
            self.cover(self.candidates[sites[picks.index]])
            if len(gain):
                # The sample flatters the picks that it chose; their total is now known.
                gain = gain * ((self.weight * (before - self.loss)).cumsum()[-1] / gain.cumsum()[-1])
        self.index, self.gain = np.append(self.index, sites[picks.index]), np.append(self.gain, gain)

    def cover(self, sites: Codes) -> None:
        """Lowers every row's loss to what the sites offer. They are the next picks."""
        nearest, distance = kernels.nearest(self.codes, sites, self.threads)
        loss = self.loss_at(distance)
        self.owner = np.where(loss < self.loss, nearest + np.int32(len(self.index)), self.owner)
        self.loss = np.minimum(loss, self.loss)

    def loss_at(self, distance: np.ndarray) -> np.ndarray:
        return self.objective.loss(distance if self.offset is None else distance + self.offset)

    def offset_of(self, rows: np.ndarray) -> np.ndarray | None:
        return None if self.offset is None else self.offset[rows]
