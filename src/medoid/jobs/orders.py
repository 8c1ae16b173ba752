"""What the plan tells the tasks of the tree, and what they report."""

import math
from dataclasses import dataclass

import msgspec
import numpy as np

from medoid.tree.copies import MARKS
from medoid.tree.leaf import Quota
from medoid.tree.tuning import TUNING

_LEAVES_WITH_NEEDS = 64  # each is a random sample, so a few are enough


@dataclass(frozen=True)
class LeafBuckets:
    """A leaf's output. Each routed bucket is two: its picks, then its demand. Four more follow."""

    count: int

    def routed(self, first: int, stop: int) -> tuple[int, int]:
        return 2 * first, 2 * stop

    def picks(self, bucket: int) -> tuple[int, int]:
        return 2 * bucket, 2 * bucket + 1

    def demand(self, bucket: int) -> tuple[int, int]:
        return 2 * bucket + 1, 2 * bucket + 2

    @property
    def coreset(self) -> tuple[int, int]:
        """All the picks, if a root might take them, and the sample, unless the picks are their own demand."""
        return 2 * self.count, 2 * self.count + 2

    @property
    def sample(self) -> tuple[int, int]:
        return 2 * self.count + 1, 2 * self.count + 3

    @property
    def finalist(self) -> tuple[int, int]:
        return 2 * self.count + 3, 2 * self.count + 4


class LeafOrder(msgspec.Struct, frozen=True, array_like=True):
    quota: Quota
    buckets: int
    room: tuple[int, int]
    """This leaf's part of the sampled rows that one task has the memory for: rounded, and unrounded."""


class LeafReport(msgspec.Struct, frozen=True, kw_only=True, array_like=True):
    partition: int
    scanned: int
    candidates: int
    picks: int
    rows: int
    """In its sample. Zero if the root was sure to take every row."""
    is_whole: bool = False
    """Whether a root would take its picks as their own demand."""
    suits_root: bool = True
    is_unrounded: bool = False
    earned: float = 1.0
    left: float = 0.0
    """The weight that is left to gain, of which its own answer earns the share `earned`."""
    heaviest: float = 0.0
    """The largest weight in its sample."""
    recall: float = TUNING.recall
    """The share of a hub's spokes that will meet it. It is less than that only for want of memory."""
    width: int = 1
    packed_counts: bytes = b""
    packed_needs: bytes = b""

    def with_counts(self, counts: np.ndarray, needs: np.ndarray) -> "LeafReport":
        counts = counts.astype(np.min_scalar_type(counts.max(initial=0)))
        packed_needs = needs.astype("<f8").tobytes() if self.partition < _LEAVES_WITH_NEEDS else b""
        return msgspec.structs.replace(
            self, width=counts.itemsize, packed_counts=counts.tobytes(), packed_needs=packed_needs
        )

    @property
    def counts(self) -> np.ndarray:
        """For each bucket, its picks and its rows of demand."""
        return np.frombuffer(self.packed_counts, f"<u{self.width}").reshape(-1, 2)

    @property
    def needs(self) -> np.ndarray:
        """The loss that each region's rows would have with the usual picks. Most leaves leave it empty."""
        return np.frombuffer(self.packed_needs, "<f8")


class Intake(msgspec.Struct, frozen=True, array_like=True):
    """What a task's first pulls must add up to."""

    pulls: int
    picks: int
    rows: int


class MergeOrder(msgspec.Struct, frozen=True, array_like=True):
    intake: Intake
    offers: int
    earned: float
    part: float = 1.0
    """Its rows, against the sample's."""
    room: int = 0
    """For edges. Zero if the root has the sample itself."""
    unit: float = 1.0
    """Of the gains that it reports."""
    bar: float = math.inf
    """An offer that gains more is worth making, whatever the merger's due."""
    first: int = 0
    """A generous guess at how many of its offers the root will pick."""
    is_home: bool = True
    """False if another merger answers for the same region's rows."""


class MergeReport(msgspec.Struct, frozen=True, array_like=True):
    """Each bucket holds one offer, best first."""

    packed_worth: bytes
    packed_edges: bytes = b""
    packed_marks: bytes = b""
    """Only in a search for hubs."""

    @property
    def worth(self) -> np.ndarray:
        return np.frombuffer(self.packed_worth, "<f4")

    @property
    def edges(self) -> np.ndarray:
        return np.frombuffer(self.packed_edges, "<u4")

    @property
    def marks(self) -> np.ndarray:
        return np.frombuffer(self.packed_marks, "<u4").reshape(-1, MARKS)


class RootOrder(msgspec.Struct, frozen=True, array_like=True):
    """The intake's pulls bring the mergers' offers, then what the leaves send. The next may be a finalist."""

    intake: Intake
    mergers: int
    has_finalist: bool
    candidates: int
