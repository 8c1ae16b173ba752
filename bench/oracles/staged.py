"""Greedy for a large k on millions of points, in a few passes over all pairs. It shares no code with medoid.

Once there are some picks, a candidate beats them on few points. So one pass lists those points for each
candidate, and lazy greedy goes on from the lists alone. The last nine tenths of the picks are made that way.
The first tenth, which would take many more passes, is made in the same way on a third of the points,
and so on down to a few hundred picks, which screened greedy makes.
"""

import heapq
from collections.abc import Iterator
from functools import cached_property
from itertools import islice

import numpy as np

from bench.oracles import greedy
from bench.oracles.pairs import Pairs
from bench.oracles.screened import ScreenedCover

EDGE = np.dtype([("point", np.int32), ("score", np.float32)])
CANDIDATES_AT_ONCE, POINTS_AT_ONCE = 384, 512
SCREENED_PICKS = 300  # up to here lists are too long to pay
FEWER_PICKS, FEWER_POINTS = 10, 3  # in each earlier stage
LEAST_ROWS = 200_000


class ListedCover(ScreenedCover):
    @cached_property
    def pairs(self) -> Pairs:
        return Pairs(self.points, self.objective == "rbf")

    def add_all(self, rows: np.ndarray) -> None:
        for first in range(0, len(rows), CANDIDATES_AT_ONCE):
            candidates = self._candidates(rows[first : first + CANDIDATES_AT_ONCE])
            for i in range(0, len(self.points), POINTS_AT_ONCE):
                some = slice(i, i + POINTS_AT_ONCE)
                self.cover[some] += self._rises(candidates, some).max(0)

    def _bars(self) -> np.ndarray:
        """For each point, the product above which a candidate would raise its cover."""
        if self.objective == "rbf":
            return np.log(np.maximum(self.cover, 1e-30)) / np.float32(2 * self.gamma)
        if self.objective == "coverage":
            return np.where(self.cover > 0, np.float32(np.inf), np.float32(self.threshold))
        return self.cover

    def _block_of_lists(self, rows: np.ndarray, bars: np.ndarray) -> list[np.ndarray]:
        owners, points, products = self.pairs.above(self._candidates(rows), bars)
        edges = np.empty(len(points), EDGE)
        edges["point"], edges["score"] = points, self._scores(products)
        edges = edges.take(np.argsort(owners, kind="stable"))
        return np.split(edges, np.cumsum(np.bincount(owners, minlength=len(rows)))[:-1])

    def lists(self, rows: np.ndarray) -> Iterator[np.ndarray]:
        """For each candidate, the points whose cover it would raise, and to what."""
        bars, blocks = self._bars(), np.array_split(rows, -(-len(rows) // CANDIDATES_AT_ONCE))
        for lists in self.pool.map(lambda block: self._block_of_lists(block, bars), blocks):
            yield from lists

    def gain(self, edges: np.ndarray) -> tuple[float, np.ndarray]:
        """What a list gains now, and a copy of its part that does."""
        rises = edges["score"] - self.cover.take(edges["point"])
        live = np.flatnonzero(rises > 0)
        edges = edges.take(live)
        return float(rises.take(live) @ self.weights.take(edges["point"])), edges


def onward(cover: ListedCover, taken: np.ndarray, memory: float) -> Iterator[int]:
    """Exact greedy's next picks. The lists that do not fit are dropped, and made again if they are needed."""
    bounds = np.full(len(cover.candidates), np.inf)  # of the gains of candidates that have no list
    bounds[taken] = -np.inf
    heap: list[tuple[float, int, np.ndarray]] = []
    held, outside = 0, bounds.max()
    while heap or outside > -np.inf:
        if heap and -heap[0][0] >= outside:
            _, row, stale = heapq.heappop(heap)
            gain, edges = cover.gain(stale)
            held -= stale.nbytes
            if gain < outside or (heap and gain < -heap[0][0]):
                heapq.heappush(heap, (-gain, row, edges))
                held += edges.nbytes
            else:
                cover.cover[edges["point"]] = edges["score"]
                yield row
            continue
        rows = greedy.highest(bounds, 2 * cover.threads * CANDIDATES_AT_ONCE)
        rows = rows[bounds[rows] > -np.inf]
        for row, (gain, edges) in zip(rows.tolist(), map(cover.gain, cover.lists(rows)), strict=True):
            heapq.heappush(heap, (-gain, row, edges))
            held += edges.nbytes
        bounds[rows] = -np.inf
        if held > memory:
            heap.sort()
            while held > 0.7 * memory and len(heap) > 1:
                loss, row, edges = heap.pop()
                bounds[row], held = -loss, held - edges.nbytes
        outside = bounds.max()


def staged_greedy(
    vectors: np.ndarray,
    k: int,
    candidates: np.ndarray,
    points: np.ndarray,
    weights: np.ndarray,
    given: np.ndarray,
    threads: int = 1,
    memory: float = 2e9,
    **objective,
) -> np.ndarray:
    """k of the `candidates`, which like `points` and `given` are row numbers. Each point has a weight."""
    random = np.random.default_rng(0)
    candidates, order = random.permutation(candidates), random.permutation(len(points))
    stages = [(k, len(candidates), len(points))]
    while stages[-1][0] > SCREENED_PICKS and len(given) < stages[-1][0] // FEWER_PICKS:
        stop, offered, judging = stages[-1]
        if len(stages) > 1:
            offered = max(offered // FEWER_POINTS, min(offered, LEAST_ROWS))
        judging = max(judging // FEWER_POINTS, min(judging, LEAST_ROWS))
        stages.append((stop // FEWER_PICKS, offered, judging))

    picked: list[int] = []  # places among the given points and the candidates, laid end to end
    rows = np.append(given, candidates)
    for stop, offered, judging in reversed(stages):
        sample, taken = order[:judging], np.array([*range(len(given)), *picked], np.int64)
        offers, judges = vectors[rows[: len(given) + offered]], vectors[points[sample]]
        cover = ListedCover(offers, judges, threads, weights=weights[sample], **objective)
        cover.add_all(taken)
        more = onward(cover, taken, memory) if stop > SCREENED_PICKS else greedy.picks(cover, taken)
        picked += islice(more, stop - len(picked))
        del cover, more
    return rows[picked]
