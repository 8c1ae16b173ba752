"""The objectives. Each is a loss, from 0 to 1, that rises with the squared distance to the nearest pick.

A point's score is 1 - loss. Losses keep their precision in float32 when scores crowd near 1. Every function
takes float32 or float64 and returns the same, by + - * / alone, so that it gives the same bits on any CPU.
"""

import math
from abc import ABC, abstractmethod
from dataclasses import dataclass
from typing import ClassVar

import numpy as np

FAINT = 1e-5
"""Of what is left to gain: so little may be a guess, as a loss in float32 shows no score under 6e-8."""
FLOAT_ERROR = 1e-12
"""More than float32 adds to the squared distance between unit vectors that point the same way."""


class Objective(ABC):
    unit: ClassVar[bool]
    """Whether vectors are scaled to length 1 before distances are taken."""
    smooth: ClassVar[bool] = True
    """Whether the score is an inner product in some space, and so changes gently with distance."""

    @property
    @abstractmethod
    def reach(self) -> float:
        """The squared distance from which a pick is worth nothing."""

    @property
    def is_finer_than_floats(self) -> bool:
        """Whether float32's rounding of a unit vector can carry a pair across its threshold."""
        return not self.smooth and self.reach < FLOAT_ERROR

    @abstractmethod
    def loss(self, distance: np.ndarray) -> np.ndarray:
        """The loss at each squared distance, which may be infinite."""

    def score(self, distance: np.ndarray) -> np.ndarray:
        return 1 - self.loss(distance)

    def best_possible(self, earned: float) -> float:
        """The most that any picks earn, as a share of the weight, if good ordinary points earn so much.

        A score that is an inner product gives a cluster's average member the square of what any hub gets.
        """
        return math.sqrt(earned) if self.smooth else 1.0

    @abstractmethod
    def distance_at(self, loss: np.ndarray) -> np.ndarray:
        """The squared distance below which a pick gives less than each loss."""


@dataclass(frozen=True)
class Cosine(Objective):
    unit = True

    @property
    def reach(self) -> float:
        return 2.0

    def loss(self, distance: np.ndarray) -> np.ndarray:
        loss = distance * 0.5
        return np.minimum(loss, 1, out=loss)

    def distance_at(self, loss: np.ndarray) -> np.ndarray:
        return 2 * loss


@dataclass(frozen=True)
class Coverage(Objective):
    threshold: float
    unit = True
    smooth = False

    @property
    def reach(self) -> float:
        # A point exactly at the threshold is covered, and float64 takes a cosine this near to 1 for 1.
        return max(2 - 2 * self.threshold, 2**-52) * (1 + 2**-20)

    def loss(self, distance: np.ndarray) -> np.ndarray:
        return (distance >= self.reach).astype(distance.dtype)

    def distance_at(self, loss: np.ndarray) -> np.ndarray:
        return (loss > 0).astype(loss.dtype) * self.reach


@dataclass(frozen=True)
class Rbf(Objective):
    gamma: float
    offset: float = 0.0
    """Taken off every squared distance, which magnifies all scores alike. Only a search uses it."""
    unit = False

    @property
    def reach(self) -> float:
        # From here on the loss rounds to 1 in float32.
        return min(17.5 / self.rate + self.offset, 3e38)

    @property
    def rate(self) -> float:
        """Gamma, as far as float32 has room for it and for its inverse."""
        return min(max(self.gamma, 1e-37), 1e38)

    def loss(self, distance: np.ndarray) -> np.ndarray:
        # With g(x) = 1 - exp(-x), g(2x) = g(x) * (2 - g(x)): halve x until a short series is enough.
        halvings, terms, far = (6, 6, 17.5) if distance.dtype == np.float32 else (8, 11, 40)
        distance = np.maximum(distance - self.offset, 0) if self.offset else distance
        with np.errstate(over="ignore"):
            small = np.minimum(distance * self.rate, far) * 0.5**halvings
        loss = small / terms
        for term in range(terms - 1, 0, -1):
            loss = (1 - loss) * small * (1 / term)
        for _ in range(halvings):
            loss *= 2 - loss
        return np.where(small < far * 0.5**halvings, loss, 1)

    def distance_at(self, loss: np.ndarray) -> np.ndarray:
        # The same rule backwards, then a series for -log(1 - loss).
        small = loss.astype(np.float64)
        for _ in range(10):
            small /= 1 + np.sqrt(1 - small)
        distance = small * (1 + small * (1 / 2 + small * (1 / 3 + small / 4))) * (1024 / self.rate)
        return np.minimum(distance + self.offset, self.reach).astype(loss.dtype)
