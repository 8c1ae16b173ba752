"""The one rule on what may be dropped, unsampled or unsearched.

A set in hand has some value. If no set could have twice that, half of greedy is safe, and only quality limits
the cuts. Otherwise greedy may have *hubs*: picks that gain about twice what ours do. Then every level looks
closely enough to see one, or sends on what it cannot judge.
"""

import math
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from medoid.kernels.objectives import Objective

_SAFE_SHARE = 0.56  # half, and a margin for a trial's noise
_LEAST_SCORE = 0.02  # pairs that score less are not searched for beyond the usual


class Hubs(NamedTuple):
    """What a search must see. By default, nothing."""

    gain: float = math.inf
    """Of a hub, in the unit of the demand's weights."""
    radius: float = 0.0
    """The squared distance within which its rows lie."""


@dataclass(frozen=True)
class Evidence:
    objective: Objective
    k: int
    earned: float
    """The share of what is left to gain that k picks are known to earn."""
    given: float = 0.0
    """The share of all the weight that the given points earn."""

    @staticmethod
    def of(objective: Objective, k: int, weight: float, left: float, earned: float) -> "Evidence":
        """From all the weight, the part of it that is left to gain, and the part of that which is earned."""
        return Evidence(
            objective, k, earned / left if left else 1.0, max(1 - left / weight, 0) if weight else 0.0
        )

    @property
    def in_hand(self) -> float:
        return self.given + (1 - self.given) * self.earned

    @property
    def is_safe(self) -> bool:
        return self.in_hand > _SAFE_SHARE * self.objective.best_possible(self.in_hand)

    @property
    def hub(self) -> float:
        """What a hub gains at least, as a share of what is left to gain."""
        wanted = self.in_hand / _SAFE_SHARE - self.given
        return max(wanted / max(1 - self.given, 1e-12), 1e-12) / self.k

    @property
    def radius(self) -> float:
        """The squared distance within which a hub's rows lie, or zero if none is searched for."""
        score = min(max(self.hub * self.k, _LEAST_SCORE), 0.99)
        return 0.0 if self.is_safe else float(self.objective.distance_at(np.array([1 - score]))[0])

    def hubs(self, left: float) -> Hubs:
        """If so much is left to gain."""
        return Hubs() if self.is_safe else Hubs(self.hub * left, self.radius)

    def rows(self, per_hub: float) -> int:
        """The sample in which a hub has so many rows. No row gains more than its weight."""
        return 0 if self.is_safe else math.ceil(per_hub / self.hub)

    def __str__(self) -> str:
        known = f"a set in hand earns {self.in_hand:.2g} of all that there is"
        return f"{known}, so half of greedy is safe" if self.is_safe else f"{known}, so hubs are searched for"
