"""How much each level of the tree may take and send. All of it follows from the snapshot and the request."""

import bisect
import math
from dataclasses import dataclass, replace
from functools import cached_property

import numpy as np

from medoid.errors import BadRequest
from medoid.kernels.sketches import sketch_bytes
from medoid.tree.costs import USUAL_MEMORY, judge_rows, pick_memory
from medoid.tree.frame import cell_count
from medoid.tree.leaf import LeafBudget
from medoid.tree.tuning import TUNING

_MAX_MEMORY = 8 << 30  # for one task's picks, whatever the request allows
MAX_MERGERS = 8192
_FILL = 0.8  # mergers take whole buckets, so they are not full
_SURE = 2  # four standard deviations of the root of a count
_HASH_BUCKETS = 16  # for each merger


@dataclass(frozen=True)
class Sizes:
    k: int
    by_region: bool
    asked_capacity: int
    shares: np.ndarray
    dim: int

    @property
    def most_capacity(self) -> int:
        return max(_MAX_MEMORY // pick_memory(self.dim), self.k)

    @property
    def capacity(self) -> int:
        """The request's, unless memory allows less."""
        return min(self.asked_capacity, self.most_capacity)

    @property
    def most_mergers(self) -> int:
        """As many as the root can hear. By hash each sends k picks; by region only a part of them."""
        if self.capacity < self.k:
            return 1
        return max(1, min(MAX_MERGERS, self.capacity // (4 if self.by_region else self.k)))

    @property
    def room(self) -> int:
        """The picks that the leaves can send in all."""
        return max(self.capacity, int(_FILL * self.most_mergers * self.capacity))

    @property
    def whole(self) -> int:
        return min(TUNING.whole_rows, TUNING.whole_numbers // self.dim, self.capacity)

    @property
    def bare(self) -> int:
        """A leaf with fewer eligible rows makes no core-set, as the root is nearly sure to take all.

        Among thousands of leaves, each has too few rows to tell, and errs in jobs that are just too large.
        """
        leaves = len(self.shares)
        mean = self.whole / leaves
        return int(max(math.sqrt(mean + min(mean, leaves / 300)) - _SURE, 0) ** 2)

    @cached_property
    def total(self) -> int:
        return int(self.shares.sum())

    @property
    def rows(self) -> int:
        """The sampled demand, unless hubs call for more."""
        (few, many), (least, most) = TUNING.rows_per_pick, TUNING.rows
        wanted = max(few * self.k, min(many * self.k, TUNING.small_rows))
        return max(min(wanted, most, max(self.total // 2, 64 * self.k, TUNING.small_rows)), least)

    @property
    def pool(self) -> int:
        """By region: the offers that the root takes."""
        return min(self.capacity, int(TUNING.pool_per_pick * self.k) + TUNING.least_pool)

    def sent(self, limit: int) -> int:
        """The most picks that leave the leaves if each sends up to `limit`."""
        return int(np.minimum(self.shares, limit).sum())

    def budget(self, leaves: int) -> LeafBudget:
        """For each of so many leaves that hold the eligible rows."""
        k, (few, many) = self.k, TUNING.candidates_per_pick
        most = k + bisect.bisect(range(k + 1, int(self.shares.max()) + 1), self.room, key=self.sent)
        wanted = max(min(leaves, many) * k, few * k, TUNING.least_candidates)
        picks, rows, judges = (-(-count // leaves) for count in (wanted, self.rows, judge_rows(self.dim)))
        depths = TUNING.long_ceiling_depth if sketch_bytes(self.dim) else TUNING.ceiling_depth
        depth = depths[min(self.rows, self.total) > TUNING.small_rows]
        return LeafBudget(leaves, min(picks, most), rows, judges, depth)

    def buckets(self, budget: LeafBudget) -> int:
        """What a leaf sorts its picks into. Zero if the root will surely take every row itself."""
        if self.total <= self.whole:
            return 0
        if not self.by_region:
            return _HASH_BUCKETS * min(self.most_mergers, TUNING.regions[1])
        picks = self.sent(budget.picks)
        # Regions are fixed before the leaves run, and must do even if these send every row.
        # Those may fill half of a merger's memory.
        for_all_rows = min(2 * self.total * pick_memory(self.dim) // USUAL_MEMORY, TUNING.regions[1])
        wanted = max(self._mergers(picks), for_all_rows)
        return min(max(wanted, 2 * picks // self.capacity), cell_count(self.total, self.dim))

    def merger_picks(self, picks: int, buckets: int) -> int:
        """What a merger should take, of `picks` in all. Each part of a bucket takes all its demand."""
        return min(self.capacity, self.merger_share(picks, buckets))

    def merger_share(self, picks: int, buckets: int) -> int:
        """The same, if it had room for any number."""
        wanted = min(self._mergers(picks), self.most_mergers // 2, buckets)
        return -(-picks // max(wanted, 2))

    def _mergers(self, picks: int) -> int:
        """Listing the edges is much work, and all cores should share it. But few leaves mean few cores."""
        leaves, cells, (least, usual) = len(self.shares), cell_count(self.total, self.dim), TUNING.regions
        most = min(max(leaves, 16), cells // 16)
        for_edges = min(self.k // TUNING.picks_per_region, most) * self.by_region
        widest = max(min(int(leaves / TUNING.leaves_per_region), TUNING.most_regions, cells * 3 // 8), usual)
        return (
            min(max(picks // TUNING.merger_picks, for_edges, least), usual)
            * (widest if self.by_region else usual)
            // usual
        )

    def fits(self, picks: int) -> bool:
        return picks <= self.room

    def refusal(self, picks: int) -> BadRequest:
        least = bisect.bisect(
            range(picks + 1), False, key=lambda size: replace(self, asked_capacity=size).fits(picks)
        )
        enough = max(least, self.capacity) * 5 // 4 + 1
        advice = f"a merge capacity of {enough} would do"
        if enough > self.most_capacity:
            advice = f"the {enough:,} that they need would not fit in memory; route by region or lower k"
        return BadRequest(
            f"two levels of mergers that take {self.capacity:,} picks each cannot merge the "
            f"{picks:,} picks of {len(self.shares):,} partitions into {self.k:,}: {advice}"
        )
