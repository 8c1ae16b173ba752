"""Exact single-machine greedy: the yardstick for quality. It shares no code with medoid.

Every gain is summed over every point, in float32. Laziness only skips candidates whose last gain, which can
only have fallen since, is already beaten.
"""

from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from itertools import islice, pairwise

import numpy as np

PAIRS_AT_ONCE, CANDIDATES_AT_ONCE = 1 << 18, 512
PAIRS_A_THREAD, POINTS_A_THREAD = 1 << 18, 1 << 14


def _split(start: int, stop: int, parts: int) -> list[slice]:
    return [slice(*ends) for ends in pairwise(start + (stop - start) * i // parts for i in range(parts + 1))]


class Cover:
    """How well the picks so far cover each point."""

    def __init__(
        self, candidates, points, threads=1, objective="cosine", gamma=None, threshold=None, weights=None
    ) -> None:
        self.objective, self.gamma, self.threshold = objective, gamma, threshold
        self.weights = np.ones(len(points), np.float32) if weights is None else weights.astype(np.float32)
        centre = points.mean(0, np.float64).astype(np.float32)
        self.points = self._prepared(points, centre)
        self.candidates = self.points if candidates is points else self._prepared(candidates, centre)
        self.cover = np.zeros(len(points), np.float32)
        self.threads, self.pool = threads, ThreadPoolExecutor(threads)
        self.least_batch = 4 if threads == 1 else 16

    def _prepared(self, vectors: np.ndarray, centre: np.ndarray) -> np.ndarray:
        """In place where it can be, since millions of long vectors fill much of the memory."""
        if self.objective != "rbf":
            rows = vectors.astype(np.float32)
            rows /= np.sqrt(np.einsum("ij,ij->i", rows, rows))[:, None]
            return rows
        # With a candidate's last two columns swapped, the dot product is minus half the squared distance.
        rows = np.ones((len(vectors), vectors.shape[1] + 2), np.float32)
        centred = np.subtract(vectors, centre, out=rows[:, :-2])
        rows[:, -1] = -np.einsum("ij,ij->i", centred, centred) / 2
        return rows

    def _candidates(self, rows: np.ndarray | list[int]) -> np.ndarray:
        candidates = self.candidates[rows]
        if self.objective == "rbf":
            candidates[:, [-2, -1]] = candidates[:, [-1, -2]]
        return candidates

    def _map(self, function, parts: list[slice]) -> list:
        return list((self.pool.map if len(parts) > 1 else map)(function, parts))

    def _scores(self, products: np.ndarray) -> np.ndarray:
        """In place."""
        if self.objective == "rbf":
            products *= 2 * self.gamma
            np.exp(products, out=products)
        elif self.objective == "coverage":
            np.greater_equal(products, self.threshold, out=products, casting="unsafe")
        return products

    def _rises(self, candidates: np.ndarray, points: slice) -> np.ndarray:
        """How much each candidate would raise each point's cover."""
        products = self._scores(candidates @ self.points[points].T)
        np.maximum(products, self.cover[points], out=products)
        products -= self.cover[points]
        return products

    def _sums(self, rows: np.ndarray, points: slice) -> np.ndarray:
        sums = np.zeros(len(rows))
        for first in range(0, len(rows), CANDIDATES_AT_ONCE):
            candidates = self._candidates(rows[first : first + CANDIDATES_AT_ONCE])
            step = PAIRS_AT_ONCE // len(candidates)
            for i in range(points.start, points.stop, step):
                some = slice(i, min(i + step, points.stop))
                sums[first : first + len(candidates)] += self._rises(candidates, some) @ self.weights[some]
        return sums

    def gains(self, rows: np.ndarray, start: int, stop: int) -> np.ndarray:
        """The candidates' gains on the points start:stop."""
        threads = min(self.threads, 1 + max(len(rows), 16) * (stop - start) // PAIRS_A_THREAD)
        if len(rows) > stop - start:
            parts = _split(0, len(rows), threads)
            return np.concatenate(self._map(lambda some: self._sums(rows[some], slice(start, stop)), parts))
        return sum(self._map(lambda points: self._sums(rows, points), _split(start, stop, threads)))

    def tighten(self, rows: np.ndarray, bounds: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """New upper bounds on the candidates' gains, and which of them are the gains themselves."""
        return self.gains(rows, 0, len(self.points)), np.ones(len(rows), bool)

    def add(self, row: int) -> np.ndarray:
        """Picks a candidate, and returns how much each point's weighted cover rose."""
        parts = _split(0, len(self.points), min(self.threads, 1 + len(self.points) // POINTS_A_THREAD))
        (candidate,) = self._candidates([row])
        rises = np.concatenate(self._map(lambda points: self._rises(candidate, points), parts))
        self.cover += rises
        return rises * self.weights


def highest(values: np.ndarray, count: int) -> np.ndarray:
    return np.argpartition(-values, min(count, len(values) - 1))[:count]


def picks(cover: Cover, taken: Sequence[int] = ()) -> Iterator[int]:
    """The candidates' rows, in the order in which greedy picks them."""
    left = len(cover.candidates) - len(taken)
    bounds = np.full(len(cover.candidates), np.inf)  # of each candidate's gain; -inf once it is picked
    bounds[list(taken)] = -np.inf
    pool_size = max(2048, left // 64)
    best, best_gain, batch = -1, -1.0, cover.least_batch
    while left:
        # Searching all the bounds at each step would be slow, so work in a pool of the highest.
        pool = highest(bounds, pool_size)
        outside = np.delete(bounds, pool).max(initial=-np.inf)
        while left:
            in_pool = bounds[pool]
            if best_gain >= max(in_pool.max(), outside):
                yield best
                cover.add(best)
                bounds[best], best_gain, batch, left = -np.inf, -1.0, cover.least_batch, left - 1
                continue
            rows = pool[highest(in_pool, batch)]
            rows = rows[bounds[rows] > best_gain]
            if len(rows) == 0 or in_pool.max() < outside:
                break
            bounds[rows], exact = cover.tighten(rows, bounds[rows])
            gains = np.where(exact, bounds[rows], -1)
            if gains.max() > best_gain:
                best, best_gain = int(rows[gains.argmax()]), gains.max()
            batch = min(4 * batch, pool_size)


def greedy(candidates: np.ndarray, points: np.ndarray, k: int, threads: int = 1, **objective) -> np.ndarray:
    """The rows of k candidates, in the order picked, that greedily cover `points`."""
    return np.array(list(islice(picks(Cover(candidates, points, threads, **objective)), k)))
