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
from medoid.selection.demand import Demand, Sample, draw
from medoid.selection.objectives import Objective
from medoid.selection.sparse import Picks, gain_graph, lazy_greedy
from medoid.selection.survey import shortlist

__all__ = ["Demand", "Picks", "greedy"]

_GROWTH = 4
_ONE = 0
_SURVEY_ROWS_PER_PICK = 128
_DECIDE_ROWS_PER_PICK = 512
_SHORTLIST_PER_PICK = 6
_SHORTLIST_EXTRA = 2000
_POOL_POWER = 0.5
_SURVEY_PAIRS_PER_ROW = 6_000
_DECIDE_PAIRS_PER_ROW = 6_000
_LEAST_PAIRS = 1 << 28
_SURVEY_EDGES_PER_ROW = 160
_EDGES_PER_ROW = 32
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
    k = min(k, len(candidates))
    if _ONE and 2 * (_SHORTLIST_PER_PICK * k + _SHORTLIST_EXTRA) < len(candidates):
        start = search.loss, search.owner
        scaffold = []
        for r, part in enumerate((1/16, 3/16, 3/4)):
            rows, _ = draw(search.weight * (search.loss - search.least_loss), max(1, int(k * _ONE * part)), 100 + r)
            search.cover(candidates[rows])
            scaffold.append(rows)
        at_stake = search.weight * (search.loss - search.least_loss)
        sites = search.survey(at_stake, int(_SURVEY_ROWS_PER_PICK * k * effort), _SHORTLIST_PER_PICK * k + _SHORTLIST_EXTRA, 1, 99)
        search.fixed = np.union1d(sites, np.concatenate(scaffold))
        search.loss, search.owner = start
    return search.run(k)


class _Search:
    fixed = None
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
        everyone = np.arange(len(self.candidates)) if self.fixed is None else self.fixed
        goal = k
        while goal > _GROWTH * max(done, 1) + _GROWTH:
            goal //= _GROWTH
        fits = self.edges(everyone, live) <= 0.8 * self.room
        if fits:
            goal = k
        progress = goal / k
        wanted = _SHORTLIST_PER_PICK * (goal - done) + int(_SHORTLIST_EXTRA * np.sqrt(progress) * self.effort)
        budget = self.budget(_SURVEY_PAIRS_PER_ROW + _DECIDE_PAIRS_PER_ROW, progress)
        sites = everyone
        if self.fixed is not None:
            budget = self.budget(_DECIDE_PAIRS_PER_ROW, progress**2)
            self.room = int(_EDGES_PER_ROW * self.size * progress**0.5)
        elif 2 * wanted < len(everyone) and not (fits and len(live) * len(everyone) <= budget):
            count = len(live) if fits else int(self.effort * _SURVEY_ROWS_PER_PICK * goal)
            sites = self.survey(at_stake, count, wanted, progress, 2 * number)
            budget = self.budget(_DECIDE_PAIRS_PER_ROW, progress)
        count = len(live) if fits else int(self.effort * _DECIDE_ROWS_PER_PICK * goal)
        complete = self.decide(sites, at_stake, count, goal - done, budget, 2 * number + 1)
        return len(self.index) > done and not (complete and sites is everyone and len(self.index) < goal)

    def budget(self, pairs_per_row: int, progress: float) -> float:
        return max(_LEAST_PAIRS, pairs_per_row * self.size) * self.effort * float(np.sqrt(progress))

    def survey(self, at_stake: np.ndarray, count: int, wanted: int, progress: float, salt: int) -> np.ndarray:
        cells = self.cells
        pool = spread(self.by_cell, max(8 * wanted, int(len(self.by_cell) * min(1, self.effort * progress**_POOL_POWER))))
        rows, times = draw(at_stake, count, salt)
        most = max(_LEAST_EDGES, _SURVEY_EDGES_PER_ROW * len(pool)) * self.effort
        if (edges := self.edges(pool, rows)) > most:
            rows, times = draw(at_stake, int(len(rows) * most / edges) + 1, salt)
        sample = self.sample(rows, times)
        share = self.budget(_SURVEY_PAIRS_PER_ROW, progress) / (len(pool) * len(rows))
        probes = None
        if share < 0.6:
            probes = Cells(cells.centres, cells.cell[pool]).probes(sample.codes, share, self.threads)
        own = self.own(pool, rows, times)
        found = shortlist(self.candidates[pool], self.rank[pool], own, sample, self.objective, probes, wanted, self.threads)
        return np.setdiff1d(pool[found], self.index)

    @cached_property
    def by_cell(self) -> np.ndarray:
        cells = len(self.cells.centres)
        return kernels.sort_by_cell(self.cells.cell, cells)[: np.count_nonzero(self.cells.cell < cells)]

    def sample(self, rows: np.ndarray, times: np.ndarray) -> Sample:
        weight = (self.weight[rows] * times).astype(np.float32)
        return Sample(self.codes[rows], weight, self.offset_of(rows), self.loss[rows], self.limits(rows))

    def limits(self, rows: np.ndarray) -> np.ndarray:
        limit = self.objective.distance_at(self.loss[rows])
        return limit if self.offset is None else limit - self.offset[rows]

    def edges(self, sites: np.ndarray, rows: np.ndarray) -> float:
        """An estimate of how many pairs of these can still gain."""
        some_sites, some_rows = spread(sites, 2039), spread(rows, 509)
        near = kernels.distances(self.codes[some_rows], self.candidates[some_sites]) < self.limits(some_rows)[:, None]
        return np.count_nonzero(near) / max(near.size, 1) * len(sites) * len(rows)

    def decide(self, sites: np.ndarray, at_stake: np.ndarray, count: int, wanted: int, budget: float, salt: int) -> bool:
        site_codes = self.candidates[sites]
        while True:
            rows, times = draw(at_stake, max(count, 1), salt)
            complete = bool((times == 1).all())
            if self.paired and not complete and 4 * len(sites) < count:
                # A candidate gains most from its own row: the luck of the draw must not decide that.
                own = sites[at_stake[sites] > 0]
                others = ~np.isin(rows, own, kind="table")
                rows, times = np.append(rows[others], own), np.append(times[others], np.ones(len(own)))
            edges = self.edges(sites, rows)
            if edges < self.room:
                sample = self.sample(rows, times)
                share = budget / max(1, len(sites) * len(rows))
                probes = None
                if share < 0.6:
                    cells = self.cells if len(sites) == len(self.candidates) else Cells.of(site_codes, self.threads)
                    probes = cells.probes(sample.codes, share, self.threads)
                graph = gain_graph(site_codes, sample, self.objective, 2 * self.room, probes, self.threads)
                if graph is not None:
                    break
            count = int(min(count, len(rows)) * min(0.9, 0.8 * self.room / max(edges, 1)) * (0.5 if edges < self.room else 1))
        picks = lazy_greedy(graph, sample, wanted, self.rank[sites], threads=self.threads)
        self.accept(picks, sites, rows, complete)
        return complete

    @cached_property
    def cells(self) -> Cells:
        return Cells.of(self.candidates, self.threads)

    def own(self, sites: np.ndarray, rows: np.ndarray, times: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """True gains from own rows, as a sampled edge to it would dwarf the rest."""
        if not self.paired or (times == 1).all():
            return np.full(len(sites), -1), np.zeros(len(sites))
        own_row = np.full(len(self.candidates), -1)
        own_row[rows] = np.arange(len(rows))
        bonus = self.weight * np.maximum(self.loss - self.own_loss, 0)
        certain = rows[times == 1]
        own_row[certain], bonus[certain] = -1, 0
        return own_row[sites], bonus[sites]

    @cached_property
    def own_loss(self) -> np.ndarray:
        return self.loss_at(kernels.row_distances(self.candidates, self.codes))

    def accept(self, picks: Picks, sites: np.ndarray, rows: np.ndarray, complete: bool) -> None:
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
