"""Exact single-machine greedy: the yardstick for quality. It shares no code with medoid.

Every gain is summed over every point, in float32. Laziness only skips candidates whose last gain, which can
only have fallen since, is already beaten.
"""

from concurrent.futures import ThreadPoolExecutor

import numpy as np

PAIRS_AT_ONCE, CANDIDATES_AT_ONCE, POINTS_A_THREAD = 1 << 18, 512, 8192


class Cover:
    """How well the picks so far cover each point."""

    def __init__(self, candidates, points, threads, objective="cosine", gamma=None, threshold=None) -> None:
        self.objective, self.gamma, self.threshold = objective, gamma, threshold
        self.candidates, self.points = candidates.astype(np.float32), points.astype(np.float32)
        if objective == "rbf":
            # The last two columns turn the dot product into minus half the squared distance.
            centre = self.points.mean(0)
            c, p = self.candidates - centre, self.points - centre
            self.candidates = np.column_stack([c, -(c * c).sum(1) / 2, np.ones(len(c), np.float32)])
            self.points = np.column_stack([p, np.ones(len(p), np.float32), -(p * p).sum(1) / 2])
        else:
            self.candidates /= np.linalg.norm(self.candidates, axis=1, keepdims=True)
            self.points /= np.linalg.norm(self.points, axis=1, keepdims=True)
        self.cover = np.zeros(len(points), np.float32)
        threads = min(threads, 1 + len(points) // POINTS_A_THREAD)
        self.shares = list(zip(*(np.array_split(a, threads) for a in (self.points, self.cover)), strict=True))
        self.map = ThreadPoolExecutor(threads).map if threads > 1 else map
        self.least_batch = 4 if threads == 1 else 16

    def similarity(self, candidates: np.ndarray, points: np.ndarray) -> np.ndarray:
        products = candidates @ points.T
        if self.objective == "rbf":
            products *= 2 * self.gamma
            np.exp(products, out=products)
        elif self.objective == "coverage":
            np.greater_equal(products, self.threshold, out=products, casting="unsafe")
        return products

    def _gains(self, candidates: np.ndarray, points: np.ndarray, cover: np.ndarray) -> np.ndarray:
        gains = np.zeros(len(candidates))
        step = PAIRS_AT_ONCE // min(len(candidates), CANDIDATES_AT_ONCE)
        for j in range(0, len(candidates), CANDIDATES_AT_ONCE):
            some = slice(j, j + CANDIDATES_AT_ONCE)
            for i in range(0, len(points), step):
                rise = self.similarity(candidates[some], points[i : i + step])
                covered = cover[i : i + step]
                np.maximum(rise, covered, out=rise)
                rise -= covered
                gains[some] += rise @ np.ones_like(covered)
        return gains

    def gains(self, rows: np.ndarray) -> np.ndarray:
        candidates = self.candidates[rows]
        return sum(self.map(lambda share: self._gains(candidates, *share), self.shares))

    def add(self, row: int) -> None:
        def raise_cover(share: tuple[np.ndarray, np.ndarray]) -> None:
            points, cover = share
            np.maximum(cover, self.similarity(self.candidates[row], points), out=cover)

        list(self.map(raise_cover, self.shares))


def _highest(values: np.ndarray, count: int) -> np.ndarray:
    return np.argpartition(-values, min(count, len(values) - 1))[:count]


def greedy(
    candidates: np.ndarray, points: np.ndarray, k: int, *, threads: int = 1, gpu: bool = False, **objective
) -> np.ndarray:
    """The rows of k candidates, in the order picked, that greedily cover `points`."""
    if gpu:
        from bench.greedy_gpu import GpuCover
    cover = (
        GpuCover(candidates, points, **objective) if gpu else Cover(candidates, points, threads, **objective)
    )
    bounds = np.full(len(candidates), np.inf)  # of each candidate's gain; -inf once it is picked
    pool_size = max(2048, len(candidates) // 128)
    picks: list[int] = []
    best, best_gain, batch = -1, -1.0, cover.least_batch
    k = min(k, len(candidates))
    while len(picks) < k:
        # Searching all the bounds at each step would be slow, so work in a pool of the highest.
        pool = _highest(bounds, pool_size)
        outside = np.delete(bounds, pool).max(initial=-np.inf)
        while len(picks) < k:
            in_pool = bounds[pool]
            if best_gain >= max(in_pool.max(), outside):
                picks.append(best)
                cover.add(best)
                bounds[best], best_gain, batch = -np.inf, -1.0, cover.least_batch
                continue
            rows = pool[_highest(in_pool, batch)]
            rows = rows[bounds[rows] > best_gain]
            if len(rows) == 0 or in_pool.max() < outside:
                break
            bounds[rows] = gains = cover.gains(rows)
            if gains.max() > best_gain:
                best, best_gain = int(rows[gains.argmax()]), gains.max()
            batch = min(4 * batch, pool_size)
    return np.array(picks)
