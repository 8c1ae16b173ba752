"""Greedy in phases, each on a graph of the pairs that can still gain.

After t picks about one pair in t can still gain. So the first phases, which each quadruple t, use a sample of
the demand in proportion to t. The last starts as soon as its graph fits, and makes all the remaining picks.
"""

from dataclasses import replace
from functools import cached_property

import numpy as np

from medoid.greedy.budget import Budget
from medoid.greedy.cells import Cells
from medoid.greedy.demand import Residual, with_certain
from medoid.greedy.sparse import Graph, Picks, gain_graph, lazy_greedy, ranked, swapped
from medoid.greedy.tuning import TUNING
from medoid.kernels.codes import Codes


class Phases:
    def __init__(
        self,
        sites: Codes,
        rank: np.ndarray,
        own_rows: np.ndarray | None,
        residual: Residual,
        budget: Budget,
        threads: int,
    ) -> None:
        self.sites, self.rank, self.own_rows = sites, rank, own_rows
        self.residual, self.budget, self.threads = residual, budget, threads
        self.picks = Picks.none(residual)
        self.swap_candidates = np.empty(0, np.int32)

    def run(self, stop: int) -> Picks:
        """The first `stop` of the budget's k picks, or fewer if the sites have no more to give."""
        while len(self.picks.index) < stop and self.residual.urn.count and self._phase(stop):
            pass
        return self.picks

    def _phase(self, stop: int) -> bool:
        """Adds some picks. False if there are no more to be had."""
        budget, done, live = self.budget, len(self.picks.index), self.residual.urn.count
        goal, count = self._next_phase(done, live)
        opening = budget.k // TUNING.opening
        if not done and goal < opening < stop and TUNING.growth * budget.sample(opening) < live:
            # Phases this small would spend their time keeping every row up to date. They share one sample.
            sample = self.residual.take(*self.residual.urn.draw(budget.sample(opening)))
            return self._add(
                Phases(self.sites, self.rank, None, sample, budget, self.threads).run(opening), None
            )
        goal = min(goal, stop)
        rows, sample, graph = self._graph(goal, count)
        reused = goal == budget.k < len(self.sites) and bool(budget.polish_rows or budget.swap_passes)
        picks = lazy_greedy(graph, sample, goal - done, self.rank, consume=not reused, threads=self.threads)
        if reused and len(picks.index):
            if budget.polish_rows:
                step = min(1, TUNING.rivalry * len(picks.index) / budget.swap_candidates)
                swap_candidates = lazy_greedy(
                    graph, sample, budget.swap_candidates, self.rank, step=step, threads=self.threads
                )
                self.swap_candidates = swap_candidates.index
            if budget.swap_passes:
                index = swapped(graph, sample, picks.index, budget.swap_passes, self.threads)
                picks = ranked(graph, sample, index, self.rank, self.threads)
        if len(rows) < live:
            return self._add(picks, None)
        return self._add(picks, rows) and len(self.picks.index) == goal

    def _add(self, picks: Picks, rows: np.ndarray | None) -> bool:
        """Takes picks made on a sample, or on `rows`: all that had anything to gain."""
        if len(picks.index):
            self.picks = self.picks.then(self._checked(picks) if rows is None else self._widened(picks, rows))
            self.residual = replace(self.residual, loss=self.picks.loss)
        return len(picks.index) > 0

    def _next_phase(self, done: int, live: int) -> tuple[int, int]:
        """How many picks there will be after it, and how many demand rows it should use."""
        k = self.budget.k
        rows, _ = self.residual.urn.draw(self.budget.sample(k))
        excess = self.residual.edges(self.sites, rows) / self.budget.edges(k)
        most = 1 if done else self.budget.whole_edges / self.budget.edges(k)
        if excess * live <= most * len(rows):
            return k, live
        if excess <= 1.25 or k < TUNING.growth * (done + 1):
            return k, self.budget.sample(k)
        goal = min(k // TUNING.growth, max(int(excess * max(done, 1)), 2 * done) + 1)
        while goal > (TUNING.growth + 1) * (done + 1) * (TUNING.growth if goal * TUNING.opening < k else 1):
            goal //= TUNING.growth
        return goal, self.budget.sample(goal)

    def _graph(self, goal: int, count: int) -> tuple[np.ndarray, Residual, Graph]:
        """The graph for a sample of `count` rows, or of as many as memory allows."""
        residual, budget = self.residual, self.budget
        while True:
            rows, times = residual.draw_within(
                self.sites, count, 2 * budget.edges(goal), len(self.picks.index)
            )
            count = max(1, len(rows) // 2)
            if self.own_rows is not None and 2 * len(self.sites) < len(rows):
                rows, times = with_certain(rows, times, self.own_rows[residual.at_stake[self.own_rows] > 0])
            if len(rows) == residual.urn.count > TUNING.nearly_all * len(residual):
                rows, sample = np.arange(len(residual)), residual
            else:
                sample = residual.take(rows, times)
            share = budget.pairs(goal) / max(1, len(self.sites) * len(rows))
            probes = None
            if share < TUNING.dense_share:
                probes = self._cells.probes(sample, share, TUNING.leeway, self.threads, budget.care)
            if graph := gain_graph(self.sites, sample, budget.room + len(self.sites), probes, self.threads):
                return rows, sample, graph

    @cached_property
    def _cells(self) -> Cells:
        count = len(self.sites) // TUNING.sites_per_cell + 1
        return Cells.of(self.sites, count, self.threads, self.budget.pairs(self.budget.k))

    def _widened(self, picks: Picks, rows: np.ndarray) -> Picks:
        """Picks made on all the rows that had anything to gain, with the other rows put back."""
        loss, owner = self.residual.loss.copy(), np.full(len(self.residual), -1, np.int32)
        loss[rows], owner[rows] = picks.loss, picks.owner
        return Picks(picks.index, picks.gain, owner, loss)

    def _checked(self, picks: Picks) -> Picks:
        """Picks made on a sample, which flatters them, with their gains scaled to their true total."""
        after, owner = self.residual.served(self.sites[picks.index], self.threads)
        total = (after.weight * (self.residual.loss - after.loss)).cumsum(dtype=np.float64)[-1]
        return Picks(picks.index, picks.gain * (total / picks.gain.cumsum()[-1]), owner, after.loss)
