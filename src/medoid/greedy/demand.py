"""The rows that picks are to serve, and how well they are served so far."""

from dataclasses import dataclass, replace
from functools import cached_property

import numpy as np

from medoid.greedy.urn import Urn
from medoid.kernels import search
from medoid.kernels.codes import Codes, total
from medoid.kernels.objectives import Objective

_FEW = 64


@dataclass(frozen=True)
class Demand:
    objective: Objective
    codes: Codes
    weight: np.ndarray
    """Of all the points that each row stands for. It is float32, in multiples of `unit`."""
    loss: np.ndarray
    own: np.ndarray
    """The candidate that each row is, or -1."""
    own_weight: np.ndarray
    """What the row alone weighs. That is all that it adds to its own candidate's gain."""
    unit: float
    floor: np.ndarray | None = None
    """A loss below which a row gains nothing more."""

    def __len__(self) -> int:
        return len(self.codes)

    @staticmethod
    def of(
        objective: Objective, codes: Codes, weight: np.ndarray | None = None, loss: np.ndarray | None = None
    ) -> "Demand":
        """Rows that are no candidates. The default weight and loss are 1."""
        loss, unit = np.ones(len(codes), np.float32) if loss is None else np.ascontiguousarray(loss), 1.0
        if weight is None:
            weight = np.ones(len(codes), np.float32)
        else:
            weight = np.where(loss > 0, weight.astype(np.float64), 0)
            unit = float(np.ldexp(1.0, np.frexp(weight.max(initial=0))[1] - 1))
            weight = (weight / unit).astype(np.float32)
        return Demand(objective, codes, weight, loss, np.full(len(codes), -1, np.int32), weight, unit)

    def paired(self, share: float = 1.0) -> "Demand":
        """With row i as candidate i. The rows are that share of all the points."""
        return replace(
            self, own=np.arange(len(self), dtype=np.int32), own_weight=self.weight * np.float32(share)
        )

    def among(self, sites: np.ndarray, candidates: int) -> "Demand":
        """For only those sites of so many candidates, numbered anew."""
        place = np.full(candidates + 1, -1, np.int32)
        place[sites] = np.arange(len(sites))
        return replace(self, own=place[self.own])

    def take(self, rows: np.ndarray, times: np.ndarray | float = 1.0) -> "Demand":
        """Some of the rows, each counted `times` over."""
        weight = (self.weight[rows] * times).astype(np.float32)
        own = self.own[rows], self.own_weight[rows]
        floor = None if self.floor is None else self.floor[rows]
        return Demand(self.objective, self.codes[rows], weight, self.loss[rows], *own, self.unit, floor)

    def drawn(self, count: int, salt: int = 0) -> "Demand":
        """About `count` rows by what is at stake, or all. Their sums estimate those of all without bias."""
        is_all = len(self) <= count and 8 * self.urn.count > 7 * len(self)
        return self if is_all else self.take(*self.urn.draw(count, salt))

    def capped(self, distance: np.ndarray) -> "Demand":
        """Once each row has a pick at that squared distance."""
        return replace(self, loss=np.minimum(self.loss, self.objective.loss(distance)))

    def served(self, picks: Codes, threads: int) -> "Demand":
        return self.capped(search.nearest(self.codes, picks, threads)[1])

    def rough_gains(self, sites: Codes, threads: int) -> np.ndarray:
        """A row's loss is taken to fall in a straight line, which under a threshold is short."""
        objective, limit = self.objective, self.limit
        span = np.inf if objective.smooth else objective.reach / 256
        slope = self.weight * (self.loss - objective.loss(limit / 2)) / np.maximum(limit / 2, 1e-30)
        gain = search.gains(sites, self.codes, limit, slope, span, threads)
        # In a sample a row stands for many, but its own candidate gains only from the one.
        own = np.flatnonzero((self.own >= 0) & (limit > 0))
        others = 1 - self.own_weight[own] / self.weight[own]
        gain[self.own[own]] -= slope[own] * np.minimum(limit[own], span) * others
        return gain

    @cached_property
    def limit(self) -> np.ndarray:
        """The squared distance within which a pick would lower each loss."""
        return np.where(self.at_stake > 0, self.objective.distance_at(self.loss), 0)

    @cached_property
    def at_stake(self) -> np.ndarray:
        """The most that each row could still gain."""
        return self.weight * (self.loss if self.floor is None else np.maximum(self.loss - self.floor, 0))

    @cached_property
    def left(self) -> float:
        return total(self.at_stake)

    @property
    def mean_score(self) -> float:
        """Of the rows, each counted by what it has at stake. Under a threshold that is 0."""
        return total(self.at_stake * (1 - self.loss)) / self.left if self.left else 0.0

    @property
    def effective_rows(self) -> float:
        """As many rows of equal stake would tell as much."""
        return self.left**2 / total(np.square(self.at_stake, dtype=np.float64)) if self.left else 0.0

    @cached_property
    def urn(self) -> Urn:
        return Urn(self.at_stake)

    def fair_urn(self, k: int, threads: int, rough: Codes | None = None) -> Urn:
        """Rows that a few of k picks will serve well, as in a huge cluster, get fewer draws, but never none.

        `rough` has codes of the rows that are cheaper to search.
        """
        codes = self.codes if rough is None else rough
        served = self.capped(search.nearest(codes, codes[self.urn.draw(min(k, _FEW))[0]], threads)[1])
        before, after = (each.at_stake.astype(np.float64) for each in (self, served))
        return Urn(after + before * (served.left / self.left if served.left else 1))
