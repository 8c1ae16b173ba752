"""How much each level of the tree may take and send. All of it follows from the snapshot and the request."""

import bisect
from dataclasses import dataclass, replace

import numpy as np

from medoid.errors import BadRequest
from medoid.jobs.request import Request, objective_of
from medoid.jobs.tasks import Job
from medoid.tree.costs import row_memory
from medoid.tree.messages import Quota

_MAX_MEMORY = 15 << 30  # for one task's picks, whatever the request allows
_MAX_MERGERS = 8192
_FILL = 0.8  # mergers take whole buckets, so they are not full
_WHOLE_SHARE = 64  # points for each of the k picks, up to which routing costs less than summing up
_SEARCHED, _LEAST_SEARCHED = 16_384, 1 << 23  # by all leaves together: for each of the k picks, and in all
_MANY_LEAVES = 64
_MERGERS, _MERGER_ROWS = 256, 1 << 16  # more or smaller mergers cost more in requests than they save
_PICKS_PER_REGION = 32
_OFFERED = 20
_SHARP_MERGERS, _SHARP_ROWS = 1024, 1 << 17


@dataclass(frozen=True)
class Sizes:
    request: Request
    capacity: int
    """The request's, unless memory allows less."""
    most_capacity: int
    shares: np.ndarray
    centres: int
    """The picks and the given points together. They set how finely the demand must be told."""

    @staticmethod
    def of(job: Job) -> "Sizes":
        assert job.request.merge_capacity is not None
        most = max(_MAX_MEMORY // row_memory(job.schema.dim), job.request.k)
        capacity, centres = (
            min(job.request.merge_capacity, most),
            job.request.k + job.attachments.get("given", 0),
        )
        return Sizes(job.request, capacity, most, np.array(job.rows, np.int64), centres)

    @property
    def k(self) -> int:
        return self.request.k

    @property
    def by_region(self) -> bool:
        return self.request.routing == "region"

    @property
    def is_sharp(self) -> bool:
        """Under a threshold the best pick may show in just two or three pairs, so the search is closer."""
        return not objective_of(self.request).smooth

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
    def hash_buckets(self) -> int:
        return 16 * min(self.most_mergers, _MERGERS)

    @property
    def pool(self) -> int:
        """By region: the picks that the root takes from the mergers."""
        return min(self.capacity, max(4 * self.k, min(8 * self.k, 400_000), 1 << 14))

    @property
    def offered(self) -> int:
        """By region: the picks that all mergers make. A region may deserve far more than its due."""
        return max(3 * self.pool // 2, min(_OFFERED * self.k, 2 * self.capacity))

    @property
    def groups(self) -> int:
        """By region: the groups that the root takes. Quality hangs on these more than on the pool."""
        return min(self.capacity, max(64 * self.centres, 1 << 16))

    def sent(self, limit: int) -> int:
        """The most picks that leave the leaves if each sends up to `limit`."""
        return int(np.minimum(self.shares, limit).sum())

    def leaf_quota(self) -> Quota:
        k, leaves, everything = self.k, len(self.shares), int(self.shares.sum())
        most = k + bisect.bisect(range(k + 1, self.capacity + 1), self.room, key=self.sent)
        picks = min(most, max(2 * k, min(max(32 * k, 1 << 14), 1 << 16) // leaves))
        if not self.by_region:
            picks = max(k, min(picks, self.capacity // leaves))
            return Quota(picks, picks, picks, everything)
        if everything <= self.capacity:
            return Quota(everything, everything, everything, everything)
        whole = min(most, max(_WHOLE_SHARE * self.centres, picks))
        if self.is_sharp or self.request.weight is not None:
            # A uniform sample would miss the few points that decide.
            return Quota(whole, picks, most, everything)
        picks = min(picks, max(k, 256)) if leaves >= _MANY_LEAVES else picks
        return Quota(whole, picks, most, max(max(_SEARCHED * k, _LEAST_SEARCHED) // leaves, 16 * picks))

    def is_flat(self, rows: int, summarised: bool) -> bool:
        """Whether the root takes the leaves' picks itself. Those that bring groups take it far longer."""
        assert self.request.merge_capacity is not None
        if self.by_region and summarised and rows > max(self.pool, self.request.merge_capacity // 4, 1 << 17):
            return False
        return rows <= self.capacity

    def merger_rows(self, rows: int) -> int:
        """What a merger should take, of `rows` in all."""
        wanted = min(_MERGERS, max(rows // _MERGER_ROWS, 8), self.most_mergers // 2)
        if self.by_region:
            wanted = min(wanted, max(8, self.k // _PICKS_PER_REGION))
            if self.is_sharp:
                wanted = max(wanted, min(rows // _SHARP_ROWS, _SHARP_MERGERS))
        return min(self.capacity, -(-rows // max(wanted, 2)))

    def fits(self) -> bool:
        return self.sent(self.k) <= self.room

    def refusal(self) -> BadRequest:
        picks = self.sent(self.k)
        least = bisect.bisect(range(picks + 1), False, key=lambda size: replace(self, capacity=size).fits())
        enough = max(least, self.capacity) * 5 // 4 + 1
        advice = f"a merge capacity of {enough} would do"
        if enough > self.most_capacity:
            advice = f"the {enough:,} that they need would not fit in memory; route by region or lower k"
        return BadRequest(
            f"two levels of mergers that take {self.capacity:,} picks each cannot merge the "
            f"{picks:,} picks of {len(self.shares):,} partitions into {self.k:,}: {advice}"
        )


def check_capacity(job: Job) -> None:
    """Refuses a request that two levels cannot meet. One that drops rows waits for the leaves' counts."""
    sizes = Sizes.of(job)
    if not sizes.fits() and job.request.where is None and not job.attachments.get("exclude"):
        raise sizes.refusal()
