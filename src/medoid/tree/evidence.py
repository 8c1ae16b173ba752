"""The one rule on what may be dropped, unsampled or unsearched.

A set in hand earns some share of the weight that is left to gain. If no set could earn twice that, half of
greedy is safe, and only quality limits the cuts. Otherwise greedy may have *hubs*: picks that gain about
twice what ours do. Then every level looks closely enough to see one, or sends on what it cannot judge.
"""

import math
from dataclasses import dataclass, replace

import numpy as np

from medoid.greedy.budget import Care
from medoid.greedy.demand import Residual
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
    opening: float = 1.0
    """A loss that hardly any row exceeds before the picks. Given points lower it."""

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
        return float(self.objective.distance_at(np.array([(1 - score) * self.opening]))[0])

    @property
    def rows(self) -> int:
        """The sample in which a hub has some dozens of rows. No row gains more than its weight."""
        return 0 if self.is_safe else math.ceil(TUNING.rows_per_hub / self.hub)

    def among(self, rows: Residual) -> "Evidence":
        """With the opening loss of these rows. Those above it could add a sixteenth to what is earned."""
        if rows.loss.min(initial=1) >= 1:
            return self
        order = np.argsort(-rows.loss, kind="stable")
        stake = rows.at_stake[order].cumsum(dtype=np.float64)
        place = min(int(stake.searchsorted(stake[-1] * self.earned / 16)), len(order) - 1)
        return replace(self, opening=float(rows.loss[order[place]]))

    def care(self, part: float = 1.0) -> Care | None:
        """For a greedy that has this part of the sample."""
        if self.is_safe:
            return None
        average = self.earned / self.k / part if part else math.inf
        return Care(self.radius, self.recall, math.ceil(self.rows * part), self.earned, average)

    def __str__(self) -> str:
        known = f"a set in hand earns {self.earned:.2g} of what is left to gain"
        return f"{known}, so half of greedy is safe" if self.is_safe else f"{known}, so hubs are searched for"
