"""What the plan tells the tasks of the tree, and what they report."""

import msgspec
import numpy as np

_LEAVES_WITH_NEEDS = 64  # each is a random sample, so a few are enough


class Quota(msgspec.Struct, frozen=True, array_like=True):
    whole: int
    """A share of up to this many rows goes on whole."""
    picks: int
    """How many picks stand for a larger one."""
    most: int
    """Up to this many rows, a share also goes on whole if its picks turn out to be guesses."""
    searched: int
    """Greedy runs on this many rows. The others count as demand, and can replace a pick in their group."""


class LeafOrder(msgspec.Struct, frozen=True, array_like=True):
    quota: Quota
    effort: float
    buckets: int
    """The picks are sorted into this many. Then come a bucket for the sample and one for the finalist."""
    sample: int


class LeafReport(msgspec.Struct, frozen=True, array_like=True):
    partition: int
    scanned: int
    candidates: int
    width: int
    packed_counts: bytes
    packed_needs: bytes

    @staticmethod
    def of(
        partition: int, scanned: int, candidates: int, counts: np.ndarray, needs: np.ndarray
    ) -> "LeafReport":
        counts = counts.astype(np.min_scalar_type(counts.max()))
        packed_needs = needs.astype("<f8").tobytes() if partition < _LEAVES_WITH_NEEDS else b""
        return LeafReport(partition, scanned, candidates, counts.itemsize, counts.tobytes(), packed_needs)

    @property
    def needs(self) -> np.ndarray:
        """The loss that each cell would have with one pick at its centre. Most leaves leave it empty."""
        return np.frombuffer(self.packed_needs, "<f8")

    @property
    def counts(self) -> np.ndarray:
        """The picks in each bucket."""
        return np.frombuffer(self.packed_counts, f"<u{self.width}")


class MergeOrder(msgspec.Struct, frozen=True, array_like=True):
    rows: int
    """What the pulls must add up to."""
    picks: int
    effort: float
    groups: int | None
    """How many groups to send, all with the first pick. None sends each pick with its own."""
    first: int = 0
    """How many of the picks get a search of their own."""


class MergeReport(msgspec.Struct, frozen=True, array_like=True):
    """Each bucket holds one pick, best first."""

    groups: int
    packed_gains: bytes

    @property
    def gains(self) -> np.ndarray:
        """The gain of each pick. They never rise."""
        return np.frombuffer(self.packed_gains, "<f8")


class RootOrder(msgspec.Struct, frozen=True, array_like=True):
    rows: int
    """What the first `sources` pulls must add up to."""
    sources: int
    rivals: tuple[str, ...]
    """The finalists besides the root's own. The next pulls bring each of them, and then the sample."""
    candidates: int
