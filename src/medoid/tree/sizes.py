"""How much each level of the tree may take and send. All of it follows from the snapshot and the request."""

import bisect
from dataclasses import dataclass, replace

import numpy as np

from medoid.errors import BadRequest
from medoid.tree.costs import pick_memory
from medoid.tree.frame import cell_count
from medoid.tree.leaf import Quota
from medoid.tree.tuning import TUNING

_MAX_MEMORY = 8 << 30  # for one task's picks, whatever the request allows
_MAX_MERGERS = 8192
_FILL = 0.8  # mergers take whole buckets, so they are not full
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
        return max(1, min(_MAX_MERGERS, self.capacity // (4 if self.by_region else self.k)))

    @property
    def room(self) -> int:
        """The picks that the leaves can send in all."""
        return max(self.capacity, int(_FILL * self.most_mergers * self.capacity))

    @property
    def whole(self) -> int:
        return min(TUNING.whole_rows, TUNING.whole_numbers // self.dim, self.capacity)

    @property
    def rows(self) -> int:
        """The sampled demand, unless hubs call for more."""
        small = min(TUNING.small_rows_per_pick[self.k > TUNING.quick_picks] * self.k, TUNING.small_rows)
        half = max(int(self.shares.sum()) // 2, TUNING.least_rows_per_pick * self.k)
        if self.k <= TUNING.root_picks:
            small = min(small, half)
        return max(min(TUNING.rows_per_pick * self.k, TUNING.most_rows, half), small, TUNING.least_rows)

    @property
    def pool(self) -> int:
        """By region: the offers that the root takes."""
        most = min(max(self.rows // TUNING.rows_per_offer, TUNING.quick_pool), TUNING.small_pool)
        small = max(min(TUNING.small_pool_per_pick * self.k, most), TUNING.least_pool)
        return min(self.capacity, max(int(TUNING.pool_per_pick * self.k), small))

    @property
    def edges(self) -> int:
        """By region: the edges that come with the pool."""
        return max(int(TUNING.edges_per_row * min(self.rows, int(self.shares.sum()))), TUNING.least_edges)

    def sent(self, limit: int) -> int:
        """The most picks that leave the leaves if each sends up to `limit`."""
        return int(np.minimum(self.shares, limit).sum())

    def quota(self, leaves: int) -> Quota:
        """For each of so many leaves that hold the eligible rows."""
        k, largest = self.k, int(self.shares.max())
        most = k + bisect.bisect(range(k + 1, largest + 1), self.room, key=self.sent)
        small = min(TUNING.small_candidates_per_pick * k, TUNING.small_candidates)
        wanted = max(TUNING.candidates_per_pick * k, small, TUNING.least_candidates)
        few = max(TUNING.shortlist_per_pick * k, min(TUNING.long_shortlist * k, int(self.shares.sum()) // 4))
        enough = max(leaves * k, few + TUNING.shortlist_extra, TUNING.least_candidates)
        picks = min(most, -(-min(wanted, enough) // leaves))
        whole = largest if self.shares.sum() <= self.whole else min(most, self.whole // leaves)
        rows, judges, edges = (-(-count // leaves) for count in (self.rows, TUNING.judge_rows, self.edges))
        visits = TUNING.visits[self.needs_edges(self.rows + TUNING.judge_rows)]
        return Quota(leaves, whole, picks, rows, judges, visits, self.pool, edges)

    def buckets(self, quota: Quota) -> int:
        """What a leaf sorts its picks into. Zero if the root will surely take every row itself."""
        if self.shares.sum() <= self.whole:
            return 0
        if not self.by_region:
            return _HASH_BUCKETS * min(self.most_mergers, TUNING.regions[1])
        most = TUNING.regions[1]
        picks, rows = self.sent(quota.picks), int(self.shares.sum())
        wanted = min(max(picks // TUNING.merger_picks, rows // TUNING.region_rows, self._least_mergers), most)
        return min(max(wanted, 2 * picks // self.capacity), cell_count(rows, self.dim))

    def is_flat(self, eligible: int, picks: int, rows: int) -> bool:
        """Whether the root takes the leaves' picks itself. `rows` is their sampled demand."""
        return picks <= self.capacity and (
            eligible <= self.whole
            or picks + rows <= TUNING.flat_rows
            or self.most_mergers < 2
            or not self.by_region
        )

    def needs_edges(self, rows: int) -> bool:
        """Whether the sample is too large for the root, so that the mergers must list the edges."""
        is_large = min(rows, int(self.shares.sum())) > TUNING.root_rows or self.k > TUNING.root_picks
        return self.by_region and is_large

    def merger_picks(self, picks: int, buckets: int) -> int:
        """What a merger should take, of `picks` in all. Each part of a bucket takes all its demand."""
        most = TUNING.regions[1]
        wanted = min(
            max(picks // TUNING.merger_picks, self._least_mergers), most, self.most_mergers // 2, buckets
        )
        return min(self.capacity, -(-picks // max(wanted, 2)))

    def most_merger_picks(self, buckets: int) -> int:
        """What one task may have to take if the leaves send every row."""
        rows = int(self.shares.sum())
        return min(rows, self.capacity, 2 * self.merger_picks(rows, buckets) if self.by_region else rows)

    @property
    def _least_mergers(self) -> int:
        """Listing the edges is much work, and all cores should share it."""
        most = cell_count(int(self.shares.sum()), self.dim) // TUNING.cells_per_region
        most = min(most, max(TUNING.regions_per_leaf * len(self.shares), TUNING.few_regions))
        return max(
            TUNING.regions[0], min(self.k // TUNING.picks_per_region, most) * self.needs_edges(self.rows)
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
