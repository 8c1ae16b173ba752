"""Sizes for a tree with no middle level, because the job spent that round on learning what to pick for."""

from dataclasses import dataclass

import msgspec
import numpy as np

from medoid.tree.leaf import LeafBudget
from medoid.tree.sizes import Sizes
from medoid.tree.tuning import TUNING

_POOL_PER_PICK = 32
_SHARED_ROWS_PER_PICK = 128


@dataclass(frozen=True)
class Flat:
    k: int
    dim: int
    capacity: int
    rows: int
    largest: int
    """The most of those rows in one share."""

    @property
    def leaves(self) -> int:
        """As if all had the most. So they send enough even if a filter leaves the rows in few of them."""
        return max(self.rows // max(self.largest, 1), 1)

    @property
    def pool(self) -> int:
        """The candidates that the root takes. No capacity keeps a leaf from sending its own k picks."""
        usual = max(TUNING.whole_rows, _POOL_PER_PICK * self.k)
        wanted = max(self.capacity, min(usual, 2 * self.leaves * self.k))
        return max(min(wanted, self.room // 2), 2 * self.k)

    @property
    def sampled(self) -> int:
        """The demand that the root takes, unless hubs call for more."""
        return min(self._sizes.rows, self.room)

    @property
    def most_sampled(self) -> int:
        return TUNING.whole_numbers // max(self.dim, 64)

    def shared(self, for_hubs: int) -> int:
        """The rows of a target that every leaf receives."""
        return min(max(_SHARED_ROWS_PER_PICK * self.k, TUNING.judge_rows, for_hubs), self.most_sampled)

    @property
    def target_picks(self) -> int:
        """For each leaf's greedy."""
        wanted = min(max(self.leaves, _POOL_PER_PICK) * self.k + TUNING.least_candidates // 4, self.pool)
        # Two leaves may count as one, and must not send twice what the root has room for.
        return min(
            self._each(wanted), max(self.room // 2, 2 * self.k) * self.largest // max(self.rows, 1) + 1
        )

    def budget(self) -> LeafBudget | None:
        """For each leaf's core-set of a group. None if the root takes the group whole."""
        return None if self.rows <= self.pool else self.coreset_budget()

    def coreset_budget(self) -> LeafBudget:
        usual = self._sizes.budget(self.leaves)
        picks, rows = min(usual.picks, self._each(self.pool)), self._each(self.sampled)
        return msgspec.structs.replace(usual, picks=picks, rows=rows)

    @property
    def room(self) -> int:
        """The rows that a root can hold in 3 GB, beside half as many candidates."""
        return TUNING.whole_numbers // (self.dim + 48)

    @property
    def _sizes(self) -> Sizes:
        return Sizes(self.k, True, TUNING.whole_rows, np.full(self.leaves, self.largest), self.dim)

    def _each(self, count: int) -> int:
        return -(-count // self.leaves)
