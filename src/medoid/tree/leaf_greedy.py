"""Greedy on one share, which is a random part of the data: it picks what would serve all shares well.

It is stochastic greedy. The first picks, the *seeds*, are drawn by loss. They stand in for what other leaves
will pick, without which all leaves would pick near the same coarse centres. The rest are the best of all
rows, judged on a sample. A row's gain from itself counts as what it is among all the shares.
"""

import math
from dataclasses import dataclass, replace
from functools import cached_property

import numpy as np

from medoid.greedy.budget import Care
from medoid.greedy.cells import Cells
from medoid.greedy.demand import Residual
from medoid.greedy.sparse import Graph, gain_graph, lazy_greedy
from medoid.greedy.tuning import TUNING as GREEDY
from medoid.kernels import search
from medoid.tree.evidence import Evidence
from medoid.tree.problem import Problem
from medoid.tree.tuning import TUNING

_FIRST_SEEDS = 512  # are compared with every row; the others only with rows in the cells nearby
_SITES_PER_CELL = 384
_TRAINING = 4  # times the usual: the cells decide which candidates are seen at their worth
_LEAST_STEP = 1 / 8
_PICKS_PER_ROW = 64  # past this, greedy on the sample is slow, and no better than a sum of gains
_HUB_STEP = 1 / 2  # a hub must not lose its few rows to one lucky neighbour


@dataclass(frozen=True)
class _View:
    """Some of the share's rows as candidates, and their edges to a sample of it."""

    sites: np.ndarray
    sample: Residual
    graph: Graph
    own: tuple[np.ndarray, np.ndarray]
    threads: int

    def greedy(self, count: int, step: float, is_last: bool = True) -> np.ndarray:
        picks = lazy_greedy(
            self.graph,
            self.sample,
            count,
            self.sites,
            step=step,
            own=self.own,
            consume=is_last,
            hasty=True,
            owners=False,
            threads=self.threads,
        )
        return self.sites[picks.index]

    def most_promising(self, count: int) -> np.ndarray:
        """The sites that gain most. A row counts for less if many would serve it, or all would lie in the
        densest place.
        """
        graph, sample, (own_row, bonus) = self.graph, self.sample, self.own
        site, row, loss = search.Pairs(graph.begin, graph.end, graph.row, graph.loss).triples()
        suitors = np.bincount(row, minlength=len(sample)) + 1
        weight = (sample.weight * np.sqrt(suitors.sum() / (len(suitors) * suitors))).astype(np.float32)
        gains = (sample.loss[row] - loss) * weight[row] * (row != own_row[site])
        total = np.bincount(site, gains, len(self.sites)) + bonus
        bar = np.partition(total, -count)[-count]
        above = np.flatnonzero(total > bar)
        return self.sites[np.union1d(above, np.flatnonzero(total == bar)[: count - len(above)])]


class LeafGreedy:
    def __init__(self, problem: Problem, opening: Residual, leaves: int, seeds: int) -> None:
        """`opening` has a row for each candidate."""
        self._problem, self._leaves, self._codes = problem, leaves, opening.codes
        least, most = TUNING.leaf_pairs
        few, many = TUNING.few_leaves
        extra = least * least * (many - min(leaves, many)) // max(leaves, few)
        pairs = math.isqrt(max(problem.k * TUNING.leaf_pairs_squared, least * least) + extra)
        self._pairs = len(opening) * min(pairs, most)
        self.seeds = np.empty(0, np.int64)
        self._seed_distance = np.full(len(opening), np.inf, np.float32)
        self.seeded = opening
        first = min(seeds, _FIRST_SEEDS)
        for count in (first // 8, first - first // 8, seeds - first):
            if count and self.seeded.urn.count:
                self._add_seeds(self.seeded.urn.draw(count, problem.salt(1) + len(self.seeds))[0])

    def picks(self, count: int, held_out: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """Up to `count` picks after the seeds, best first, and the picks that would fill a set of k best.

        The held-out rows do not count as demand.
        """
        weight = self.seeded.weight.copy()
        weight[held_out] = 0
        demand, sites = replace(self.seeded, weight=weight), np.arange(len(weight))
        if not demand.urn.count:
            return sites[:0], sites[:0]
        edges = max(self._pairs // TUNING.pairs_per_edge, 1 << 18)
        enough = min(TUNING.leaf_rows_per_pick * count, demand.urn.count)
        k = self._problem.k
        step = min(max(k / count, _LEAST_STEP), 1)
        while True:
            codes = self._codes if len(sites) == len(weight) else self._codes[sites]
            rows, times = demand.draw_within(codes, 2 * enough, edges, self._problem.salt(2) + len(sites))
            kept = len(sites) // TUNING.leaf_cut
            if (view := self._view(sites, demand, rows, times, 4 * edges, None)) is None:
                edges //= 2
            elif 2 * len(rows) >= enough or kept < 2 * count:
                break
            elif _PICKS_PER_ROW * len(rows) < kept:
                sites = view.most_promising(kept)
            elif len(sites := view.greedy(kept, min(len(rows) / (4 * kept), step))) <= count:
                return sites, sites
            else:
                sites = np.sort(sites)
        best = view.greedy(k, 1, is_last=False) if count >= 4 * k else None
        picks = view.greedy(count, step)
        return picks, picks if best is None else best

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
        if (view := self._view(sites, demand, rows, times, room, evidence.care())) is None:
            return None
        # Greedy stops when no site gains more than its price.
        own_row, bonus = view.own
        return replace(view, own=(own_row, bonus - hub * 1.5 / TUNING.evidence)).greedy(len(sites), _HUB_STEP)

    def _view(
        self,
        sites: np.ndarray,
        demand: Residual,
        rows: np.ndarray,
        times: np.ndarray,
        room: int,
        care: Care | None,
    ) -> _View | None:
        """None if its edges exceed `room`."""
        threads, is_all = self._problem.threads, len(sites) == len(demand)
        sample = demand if len(rows) == len(demand) else demand.take(rows, times)
        codes = self._codes if is_all else self._codes[sites]
        share, probes = self._pairs / (len(sites) * len(rows)), None
        if share < GREEDY.dense_share:
            cells = self._cells if is_all else Cells(self._cells.centres, self._cells.cell[sites], codes)
            probes = cells.probes(sample, share, GREEDY.leeway, threads, care)
        if (graph := gain_graph(codes, sample, room + len(sites), probes, threads)) is None:
            return None
        own_row = np.full(len(demand), -1)
        own_row[rows] = np.arange(len(rows))
        own = own_row[sites], self.seeded.at_stake[sites].astype(np.float64) / self._leaves
        return _View(sites, sample, graph, own, threads)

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
