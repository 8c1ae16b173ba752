"""The one rule on what may be dropped, unsampled or unsearched.

A set in hand earns some share of the weight that is left to gain. If no set could earn twice that, half of
greedy is safe, and only quality limits the cuts. Otherwise greedy may have *hubs*: picks that gain about
twice what ours do. Then every level looks closely enough to see one, or sends on what it cannot judge.
"""

import math
from dataclasses import dataclass

import numpy as np

from medoid.greedy.budget import Care
from medoid.kernels.objectives import Objective
from medoid.tree.tuning import TUNING

_LEAST_SHARE = 1e-12


@dataclass(frozen=True)
class Evidence:
    objective: Objective
    k: int
    earned: float
    """The share of the weight left to gain that k picks are known to earn."""
    recall: float = TUNING.recall
    """The share of a hub's spokes that a search must bring to it."""

    @property
    def is_safe(self) -> bool:
        return self.earned > TUNING.safe_share * self.objective.best_possible(self.earned)

    @property
    def hub(self) -> float:
        """What a hub gains at least, as a share of the weight left to gain."""
        return max(self.earned, _LEAST_SHARE) / TUNING.safe_share / self.k

    @property
    def radius(self) -> float:
        """The squared distance within which a hub's points lie. Further out, they would gain too little."""
        score = min(max(self.hub * self.k, TUNING.least_score), 0.99)
        return float(self.objective.distance_at(np.array([1 - score]))[0])

    @property
    def rows(self) -> int:
        """The sample in which a hub has some dozens of rows. No row gains more than its weight."""
        return 0 if self.is_safe else math.ceil(TUNING.rows_per_hub / self.hub)

    def care(self, part: float = 1.0) -> Care | None:
        """For a greedy that has this part of the sample."""
        if self.is_safe:
            return None
        average = self.earned / self.k / part if part else math.inf
        return Care(self.radius, self.recall, math.ceil(self.rows * part), self.earned, average)

    def __str__(self) -> str:
        known = f"a set in hand earns {self.earned:.2g} of what is left to gain"
        return f"{known}, so half of greedy is safe" if self.is_safe else f"{known}, so hubs are searched for"
