"""The one rule on what may be dropped, unsampled or unsearched.

A set in hand has some value. If no set could have twice that, half of greedy is safe, and only quality limits
the cuts. Otherwise greedy may have *hubs*: picks that gain about twice what ours do. Then every level looks
closely enough to see one, or sends on what it cannot judge.
"""

import math
from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np

from medoid.kernels.objectives import Objective

_SAFE_SHARE = 0.56  # half, and a margin for a trial's noise
_LEAST_SCORE = 0.02  # pairs that score less are not searched for beyond the usual
_PARTS_AS_ONE = 3  # a part that misses its hubs loses only those, so its trial may be so many times smaller


class Hubs(NamedTuple):
    """What a search must see. By default, nothing."""

    gain: float = math.inf
    """Of a hub, in the unit of the demand's weights."""
    radius: float = 0.0
    """The squared distance within which its rows lie."""
    places: int = 0
    """There may be so many, and a search takes whatever effort will show them."""
    is_beside_given: bool = False
    """As in `Evidence`. Made-up spokes would then reach every cell, so only real ones raise the effort."""

    @property
    def par(self) -> float:
        """What an average pick in hand gains. If no candidate would add more, those are half of the best."""
        return _SAFE_SHARE * self.gain


@dataclass(frozen=True)
class Evidence:
    objective: Objective
    k: int
    earned: float
    """The share of what is left to gain that k picks are known to earn."""
    given: float = 0.0
    """The mean score that the given points give the rows, each counted by what it has left to gain."""
    barred: float = 0.0
    """What k rows that count but may not be picked would add to the picks, in the same way as `earned`.

    The bound on all sets comes from what a hub's own rows earn as picks. Ours speak only for the candidates.
    """

    @property
    def is_served(self) -> bool:
        """Whether the rows that are left score so well that hubs lie close to them, as ordinary picks do."""
        return self.score > _SAFE_SHARE * self.objective.best_possible(self.score)

    @property
    def is_safe(self) -> bool:
        """Only what the picks add counts, since that is what was asked for."""
        best = self.objective.best_possible(min(self.score + (1 - self.given) * self.barred, 1))
        return self.earned > _SAFE_SHARE * (best - self.given) / max(1 - self.given, 1e-12)

    @property
    def is_near_search(self) -> bool:
        """Whether hubs are searched for, but among served rows. That takes given points or barred rows."""
        return self.is_served and not self.is_safe

    @property
    def is_beside_given(self) -> bool:
        """Whether the given points alone do. A hub then gains little from each row, and may lie anywhere."""
        return replace(self, barred=0.0).is_near_search

    @property
    def score(self) -> float:
        """The rows' mean, with the given points and the picks."""
        return self.given + (1 - self.given) * self.earned

    @property
    def hub(self) -> float:
        """What a hub gains at least, as a share of what is left to gain."""
        return max(self.earned / _SAFE_SHARE, 1e-12) / self.k

    @property
    def radius(self) -> float:
        """The squared distance within which a hub's rows lie, or zero if none is searched for."""
        score = min(max(self.hub * self.k, _LEAST_SCORE), 0.99)
        return 0.0 if self.is_safe else float(self.objective.distance_at(np.array([1 - score]))[0])

    @property
    def places(self) -> int:
        return 0 if self.is_safe else self.k

    def hubs(self, left: float, parts: float = 1) -> Hubs:
        """If so much is left to gain, for a search of one in so many parts of the candidates."""
        places = math.ceil(self.places / max(parts / _PARTS_AS_ONE, 1))
        return Hubs() if self.is_safe else Hubs(self.hub * left, self.radius, places, self.is_beside_given)

    def rows(self, per_hub: float) -> int:
        """The sample in which a hub has so many rows. No row gains more than its weight."""
        return 0 if self.is_safe else math.ceil(per_hub / self.hub)

    def __str__(self) -> str:
        known = f"a set in hand earns {self.earned:.2g} of what is left to gain"
        return f"{known}, so " + ("half of greedy is safe" if self.is_safe else "hubs are searched for")
