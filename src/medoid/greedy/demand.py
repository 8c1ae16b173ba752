"""The rows that picks are to cover, how well they are covered so far, and weighted samples of them."""

import math
from dataclasses import dataclass, replace
from functools import cached_property

import numpy as np

from medoid.kernels import search
from medoid.kernels.codes import Codes, scramble, spread
from medoid.kernels.objectives import Objective

_LARGEST = 1 << 31


@dataclass(frozen=True)
class Demand:
    """Points, or groups of points. A group is its mean, its total weight and its variance.

    The mean squared distance from a group's points to a pick is the distance from its mean plus its variance.
    """

    codes: Codes
    weight: np.ndarray | None = None
    """None counts each row once."""
    offset: np.ndarray | None = None
    """Added to every squared distance from the row."""

    def __len__(self) -> int:
        return len(self.codes)


@dataclass(frozen=True)
class Residual:
    """Demand rows, and the loss that each has after the picks so far. All arrays are float32."""

    objective: Objective
    codes: Codes
    weight: np.ndarray
    offset: np.ndarray | None
    loss: np.ndarray

    def __len__(self) -> int:
        return len(self.codes)

    def take(self, rows: np.ndarray, times: np.ndarray | float = 1.0) -> "Residual":
        """Some of the rows, each counted `times` over."""
        weight = (self.weight[rows] * times).astype(np.float32)
        offset = None if self.offset is None else self.offset[rows]
        return Residual(self.objective, self.codes[rows], weight, offset, self.loss[rows])

    def loss_at(self, distance: np.ndarray) -> np.ndarray:
        """Each row's loss with a pick at the given squared distance."""
        return self.objective.loss(distance if self.offset is None else distance + self.offset)

    @cached_property
    def limit(self) -> np.ndarray:
        """The squared distance within which a pick would lower each loss."""
        limit = self.objective.distance_at(self.loss)
        return limit if self.offset is None else limit - self.offset

    @cached_property
    def at_stake(self) -> np.ndarray:
        """The most that each row could still gain."""
        least = 0 if self.offset is None else self.objective.loss(self.offset)
        return self.weight * np.maximum(self.loss - least, 0)

    @cached_property
    def urn(self) -> "Urn":
        return Urn(self.at_stake)

    def served(self, sites: Codes, threads: int) -> tuple["Residual", np.ndarray]:
        """The need once the sites are picked; and each row's best site, or -1 if its loss stays."""
        nearest, distance = search.nearest(self.codes, sites, threads)
        loss = self.loss_at(distance)
        return replace(self, loss=np.minimum(loss, self.loss)), np.where(loss < self.loss, nearest, -1)

    def edges(self, sites: Codes, rows: np.ndarray) -> float:
        """An estimate of how many pairs of a site and one of the rows can still gain."""
        some = self.take(spread(rows, 509))
        # The more sites, the rarer the edges that must still be counted.
        count = min(max(len(sites) // 64, 251), 4093)
        distance = search.distances(sites[spread(np.arange(len(sites)), count)], some.codes)
        return np.count_nonzero(distance < some.limit) / max(distance.size, 1) * len(sites) * len(rows)

    def draw_within(self, sites: Codes, count: int, edges: float, salt: int) -> tuple[np.ndarray, np.ndarray]:
        """A draw of `count` rows by what is at stake, or of as many as have about that many edges."""
        best = self.urn.draw(count, salt)
        low, high, found = 1, len(best[0]), self.edges(sites, best[0])
        if found <= edges:
            return best
        # Edges need not grow in step with rows: a crowd of near-copies has little at stake, and enters late.
        count, best = max(1, int(0.9 * high * edges / found)), self.urn.draw(1, salt)
        while low < count:
            drawn = self.urn.draw(count, salt)
            found = self.edges(sites, drawn[0])
            if found > edges:
                high = count
            else:
                low, best = count, drawn
            if 0.6 * edges < found <= edges or high < 1.05 * low:
                break
            count = math.isqrt(low * high)
        return best


class Urn:
    """Draws rows in proportion to their importance, in integers.

    A draw is systematic: it takes evenly spaced places in the running total, so no stretch of rows is missed.
    """

    def __init__(self, importance: np.ndarray) -> None:
        self.importance = importance
        self.count = int(np.count_nonzero(importance > 0))
        """The rows that can be drawn."""

    @cached_property
    def _sizes(self) -> tuple[np.ndarray, np.ndarray]:
        size = np.ceil(self.importance * (np.float64(_LARGEST) / self.importance.max())).astype(np.int64)
        return size, size.cumsum()

    def draw(self, count: int, salt: int = 0) -> tuple[np.ndarray, np.ndarray]:
        """About `count` rows, in order, and how many rows each stands for."""
        if self.count <= count:
            return np.flatnonzero(self.importance > 0), np.ones(self.count)
        size, ends = self._sizes
        gap = int(ends[-1]) // count
        if gap <= _LARGEST:
            # A row as large as the gap is certain, and leaves more draws for the rest.
            for _ in range(8):
                certain = size[size >= gap]
                narrower = max(1, int(ends[-1] - certain.sum()) // max(1, count - len(certain)))
                if narrower > 0.97 * gap:
                    break
                gap = narrower
            size = np.minimum(size, gap)
            ends = size.cumsum()
        start = int(scramble(np.array([salt]))[0]) % gap
        rows = np.searchsorted(ends, np.arange(start, ends[-1], gap), side="right")
        return rows, gap / size[rows]
