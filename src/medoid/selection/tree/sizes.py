"""How much each level of the tree may take and send. All of it follows from the snapshot and the request."""

import bisect
from dataclasses import dataclass

import numpy as np

from medoid.errors import BadRequest
from medoid.selection.graph import Job
from medoid.selection.tree.messages import Quota

_MAX_MERGERS = 8192
_MAX_MEMORY = 12 << 30  # for one task's picks, whatever the request allows
_WHOLE_SHARE = 64  # points for each of the k picks, up to which a leaf drops nothing
_FILL = 0.8  # mergers take whole buckets, so they are not full


def row_memory(dim: int, picking: bool) -> int:
    """The most bytes that a task needs for each row that it takes, if it picks or if it only routes."""
    return 18 * dim + (2176 if picking else 128)


def _most_rows(job: Job) -> int:
    return max(_MAX_MEMORY // row_memory(job.schema.dim, picking=True), job.request.k)


@dataclass(frozen=True)
class Sizes:
    k: int
    capacity: int
    by_region: bool
    shares: np.ndarray

    @staticmethod
    def of(job: Job) -> "Sizes":
        request = job.request
        assert request.merge_capacity is not None
        capacity = min(request.merge_capacity, _most_rows(job))
        return Sizes(request.k, capacity, request.routing == "region", np.array(job.rows, np.int64))

    @property
    def mergers(self) -> int:
        """The most mergers that the root can hear. By hash each sends k picks; by region a part of them."""
        if self.capacity < self.k:
            return 1
        return max(1, min(_MAX_MERGERS, self.capacity // (4 if self.by_region else self.k)))

    @property
    def room(self) -> int:
        """The picks that the leaves can send in all."""
        return max(self.capacity, int(_FILL * self.mergers * self.capacity))

    @property
    def pool(self) -> int:
        """By region: the picks that the root takes from the mergers."""
        return min(self.capacity, max(4 * self.k, min(8 * self.k, 200_000), 1 << 14))

    @property
    def groups(self) -> int:
        """By region: the groups that the root takes. Quality hangs on these far more than on the pool."""
        return min(self.capacity, max(64 * self.k, 1 << 17))

    def sent(self, limit: int) -> int:
        """The most picks that leave the leaves if each sends up to `limit`."""
        return int(np.minimum(self.shares, limit).sum())

    def leaf_quota(self) -> Quota:
        picks = max(2 * self.k, min(max(32 * self.k, 1 << 14), 1 << 16) // len(self.shares))
        most = self.k + bisect.bisect(range(self.k + 1, self.capacity + 1), self.room, key=self.sent)
        if not self.by_region:
            picks = min(most, max(self.k, min(picks, self.capacity // len(self.shares))))
            return Quota(picks, picks, picks)
        if self.shares.sum() <= self.capacity:
            return Quota(self.capacity, self.capacity, self.capacity)
        return Quota(min(max(_WHOLE_SHARE * self.k, picks), most), min(picks, most), most)

    def fits(self) -> bool:
        return self.sent(self.k) <= self.room

    def refusal(self, job: Job) -> BadRequest:
        def fits(capacity: int) -> bool:
            return Sizes(self.k, capacity, self.by_region, self.shares).fits()

        enough = bisect.bisect(range(self.sent(self.k) + 1), False, key=fits)
        enough = max(enough, self.capacity) * 5 // 4 + 1
        advice = f"a merge capacity of {enough} would do"
        if enough > _most_rows(job):
            advice = f"the {enough:,} that they need would not fit in memory; route by region or lower k"
        return BadRequest(
            f"two levels of mergers that take {self.capacity:,} picks each cannot merge the "
            f"{self.sent(self.k):,} picks of {len(self.shares):,} partitions into {self.k:,}: {advice}"
        )


def check_capacity(job: Job) -> None:
    """Refuses a request that two levels cannot meet. One that drops rows waits for the leaves' counts."""
    sizes = Sizes.of(job)
    if not sizes.fits() and job.request.where is None and not job.attachments.get("exclude"):
        raise sizes.refusal(job)
