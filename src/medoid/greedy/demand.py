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
    codes: Codes
    weight: np.ndarray | None = None
    """None counts each row once."""
    loss: np.ndarray | None = None
    """Each row's loss before the first pick. None is 1."""

    def __len__(self) -> int:
        return len(self.codes)


@dataclass(frozen=True)
class Residual:
    """Demand rows, and the loss that each has after the picks so far. All arrays are float32."""

    objective: Objective
    codes: Codes
    weight: np.ndarray
    loss: np.ndarray

    def __len__(self) -> int:
        return len(self.codes)

    @staticmethod
    def of(demand: Demand, objective: Objective) -> tuple["Residual", float]:
        """The demand before any pick, and the power of two that brought its weights into float32's range."""
        loss = np.ones(len(demand), np.float32) if demand.loss is None else np.ascontiguousarray(demand.loss)
        if demand.weight is None:
            return Residual(objective, demand.codes, np.ones(len(demand), np.float32), loss), 1.0
        weight = np.where(loss > 0, demand.weight.astype(np.float64), 0)
        unit = float(np.ldexp(1.0, np.frexp(weight.max(initial=0))[1] - 1))
        return Residual(objective, demand.codes, (weight / unit).astype(np.float32), loss), unit

    def take(self, rows: np.ndarray, times: np.ndarray | float = 1.0) -> "Residual":
        """Some of the rows, each counted `times` over."""
        weight = (self.weight[rows] * times).astype(np.float32)
        is_all = len(rows) == len(self) and np.array_equal(rows, np.arange(len(rows)))
        return Residual(self.objective, self.codes if is_all else self.codes[rows], weight, self.loss[rows])

    @cached_property
    def limit(self) -> np.ndarray:
        """The squared distance within which a pick would lower each loss."""
        return self.objective.distance_at(self.loss)

    @cached_property
    def at_stake(self) -> np.ndarray:
        """The most that each row could still gain."""
        return self.weight * self.loss

    @cached_property
    def urn(self) -> "Urn":
        return Urn(self.at_stake)

    def served(self, sites: Codes, threads: int) -> tuple["Residual", np.ndarray]:
        """The residual once the sites are picked; and each row's best site, or -1 if its loss stays."""
        nearest, distance = search.nearest(self.codes, sites, threads)
        loss = self.objective.loss(distance)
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


def with_certain(rows: np.ndarray, times: np.ndarray, own: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """Adds the sites' own rows to a sample: a site gains most from that row, so luck must not decide it."""
    if (times == 1).all():
        return rows, times
    others = ~np.isin(rows, own, kind="table")
    return np.append(rows[others], own), np.append(times[others], np.ones(len(own)))
