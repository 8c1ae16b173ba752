"""Greedy on one share, which is a random part of the data: it picks what would serve all shares well.

It is stochastic greedy. The first picks, the *seeds*, are drawn by loss. They stand in for what other leaves
will pick, without which all leaves would pick near the same coarse centres. The rest are the best of all
rows, judged on a sample. A row's gain from itself counts as what it is among all the shares.
"""

import math
from dataclasses import replace
from functools import cached_property

import numpy as np

from medoid.greedy.budget import Care
from medoid.greedy.cells import Cells
from medoid.greedy.demand import Residual
from medoid.greedy.sparse import Picks, gain_graph, lazy_greedy
from medoid.greedy.tuning import TUNING as GREEDY
from medoid.kernels import search
from medoid.tree.evidence import Evidence
from medoid.tree.problem import Problem
from medoid.tree.tuning import TUNING

_FIRST_SEEDS = 512  # are compared with every row; the others only with rows in the cells nearby
_SITES_PER_CELL = 384
_TRAINING = 4  # times the usual: the cells decide which candidates are seen at their worth
_LEAST_STEP = 1 / 8
_HUB_STEP = 1 / 2  # a hub must not lose its few rows to one lucky neighbour


class LeafGreedy:
    def __init__(self, problem: Problem, opening: Residual, leaves: int, seeds: int) -> None:
        """`opening` has a row for each candidate."""
        self._problem, self._leaves, self._codes = problem, leaves, opening.codes
        least, most = TUNING.leaf_pairs
        self._pairs = len(opening) * min(max(math.isqrt(problem.k * TUNING.leaf_pairs_squared), least), most)
        self.seeds = np.empty(0, np.int64)
        self._seed_distance = np.full(len(opening), np.inf, np.float32)
        self.seeded = opening
        first = min(seeds, _FIRST_SEEDS)
        for count in (first // 8, first - first // 8, seeds - first):
            if count and self.seeded.urn.count:
                self._add_seeds(self.seeded.urn.draw(count, problem.salt(1) + len(self.seeds))[0])

    def picks(self, count: int, held_out: np.ndarray) -> np.ndarray:
        """Up to `count` picks after the seeds, best first. The held-out rows do not count as demand."""
        weight = self.seeded.weight.copy()
        weight[held_out] = 0
        demand, sites = replace(self.seeded, weight=weight), np.arange(len(weight))
        if not demand.urn.count:
            return sites[:0]
        edges = max(self._pairs // TUNING.pairs_per_edge, 1 << 18)
        enough = min(TUNING.leaf_rows_per_pick * count, demand.urn.count)
        step = min(max(self._problem.k / count, _LEAST_STEP), 1)
        while True:
            codes = self._codes if len(sites) == len(weight) else self._codes[sites]
            rows, times = demand.draw_within(codes, 2 * enough, edges, self._problem.salt(2) + len(sites))
            kept = len(sites) // TUNING.leaf_cut
            is_last = 2 * len(rows) >= enough or kept < 2 * count
            wanted, damping = (count, step) if is_last else (kept, min(len(rows) / (4 * kept), step))
            found = self._greedy(sites, demand, rows, times, wanted, damping, 4 * edges, None)
            if found is None:
                edges //= 2
            elif is_last or len(found.index) <= count:
                return sites[found.index]
            else:
                sites = np.sort(sites[found.index])

    def possible_hubs(self, evidence: Evidence, left: float) -> np.ndarray | None:
        """The picks that this share's counts do not show to fall short. None if it has too few to tell.

        `left` is the weight that was left to gain before the seeds.
        """
        objective, stake = self.seeded.objective, self.seeded.at_stake.astype(np.float64)
        demand = replace(self.seeded, objective=objective.lenient(self._codes.error(objective.reach)))
        hub = evidence.hub * left * TUNING.recall
        total, squares = stake.cumsum()[-1], (stake * stake).cumsum()[-1]
        # How much one row weighs, as the weight sees it. Zero weights and served rows are no evidence.
        if not total or hub < TUNING.evidence * squares / total:
            return None if total else np.empty(0, np.int64)
        needed = min(math.ceil(TUNING.evidence * total / hub), demand.urn.count)
        rows, times = demand.urn.draw(2 * needed, self._problem.salt(3))
        if demand.edges(self._codes, rows) > TUNING.evidence_edges:
            return None
        sites, room = np.arange(len(demand)), 2 * TUNING.evidence_edges
        found = self._greedy(sites, demand, rows, times, len(sites), _HUB_STEP, room, evidence.care())
        return None if found is None else found.index[found.gain >= hub * 1.5 / TUNING.evidence]

    def _greedy(
        self,
        sites: np.ndarray,
        demand: Residual,
        rows: np.ndarray,
        times: np.ndarray,
        count: int,
        step: float,
        room: int,
        care: Care | None,
    ) -> Picks | None:
        threads, is_all = self._problem.threads, len(sites) == len(demand)
        sample = demand if len(rows) == len(demand) else demand.take(rows, times)
        share, probes = self._pairs / (len(sites) * len(rows)), None
        if share < GREEDY.dense_share:
            cells = (
                self._cells
                if is_all
                else Cells(self._cells.centres, self._cells.cell[sites], self._codes[sites])
            )
            probes = cells.probes(sample, share, GREEDY.leeway, threads, care)
        graph = gain_graph(
            self._codes if is_all else self._codes[sites], sample, room + len(sites), probes, threads
        )
        if graph is None:
            return None
        own_row = np.full(len(demand), -1)
        own_row[rows] = np.arange(len(rows))
        own = own_row[sites], self.seeded.at_stake[sites].astype(np.float64) / self._leaves
        return lazy_greedy(graph, sample, count, sites, step=step, own=own, consume=True, threads=threads)

    @cached_property
    def _cells(self) -> Cells:
        count = min(len(self._codes) // _SITES_PER_CELL, self._pairs // (4 * len(self._codes))) + 1
        return Cells.of(self._codes, count, self._problem.threads, _TRAINING * self._pairs)

    def _add_seeds(self, rows: np.ndarray) -> None:
        sites, threads = self._codes[rows], self._problem.threads
        share = self._pairs / 3 / (len(rows) * len(self._codes))
        pairs = None
        if len(self.seeds) and len(rows) > _FIRST_SEEDS and share < GREEDY.dense_share:
            near = Cells.of(sites, len(rows) // 96 + 1, threads).probes(
                self.seeded, share, GREEDY.leeway, threads
            )
            room = 4 * len(self._codes) * (len(rows) // len(self.seeds) + 1)
            pairs = search.pairs(self._codes, sites, self._seed_distance, room, near, threads)
        if pairs is None:
            np.minimum(
                self._seed_distance, search.nearest(self._codes, sites, threads)[1], out=self._seed_distance
            )
        else:
            np.minimum.at(self._seed_distance, pairs.point, pairs.distance)
        self.seeds = np.append(self.seeds, rows)
        loss = np.minimum(self.seeded.loss, self.seeded.objective.loss(self._seed_distance))
        loss[rows] = 0
        self.seeded = replace(self.seeded, loss=loss)
