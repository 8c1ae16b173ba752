"""What a collection's files can be made again from, while they have fewer copies than its rows once had."""

from itertools import pairwise

import msgspec

from medoid.catalog import etcd
from medoid.catalog.data import Batch, File
from medoid.catalog.etcd import Op
from medoid.catalog.layout import Segment, Tablet
from medoid.catalog.tables import InBackup, Table
from medoid.rows.placement import Span


class Former(msgspec.Struct, frozen=True, array_like=True):
    """A segment as a tablet once listed it. It stood for the epochs from `start`, and before `stop`."""

    span: Span
    segment: Segment
    start: int
    stop: int


def formers_of(tablet: Tablet, epoch: int) -> list[Former]:
    """The oldest reaches back to the start, since a merge may have dropped segments before it."""
    edges = pairwise([0, *(each.first_epoch for each in tablet.segments[1:]), epoch + 1])
    return [Former(tablet.span, each, *own) for each, own in zip(tablet.segments, edges, strict=False)]


class Base(msgspec.Struct, frozen=True, kw_only=True):
    """The last head from before only the `takers` got the new files."""

    takers: tuple[str, ...]
    """Machines. It is needed only if they lose those files, so they keep nothing for it."""
    epoch: int
    layout: File | None
    weak_from: int | None = None
    """The first later epoch with a write that had too few copies itself."""
    later: tuple[Former, ...] = ()
    """Oldest first, the segments that other machines had when later heads let go of them."""


class Fallback(msgspec.Struct, frozen=True, kw_only=True):
    bases: tuple[Base, ...] = ()
    """Oldest first."""
    through: int
    """The last epoch that is accounted for. Release 0.5.0 seals without doing that."""
    weakened: int = 0
    """The revision of the last head that gave way to files with too few copies."""
    weak_through: int = 0
    """The last epoch with a write that had too few copies."""
    noted: int = 0
    """About the bytes that such writes take in STEPS."""
    unknown: int = 0
    """The last epoch with such a write whose IDs are not noted."""
    purges: tuple[str, ...] = ()
    """The keys of those whose rows it may have."""
    erased: int = 0
    """They may have taken tombstones out of the segments that begin by this epoch."""
    imports: tuple[int, ...] = ()
    """The numbers of those with a write in STEPS, which must find their ranks if it is sealed again."""


class Write(msgspec.Struct, frozen=True, array_like=True):
    """A sealed batch that had all its copies, or else the fingerprints of the IDs in one or more others."""

    created: int
    batch: Batch | None
    prints: bytes = b""
    origin: int = 0


FALLBACKS = Table("fallbacks/", Fallback, InBackup.DROPPED, by_uid=True)  # uid/
# uid/epoch; in the order of their commits. An epoch that only added rows with too few copies has none.
STEPS = Table("fallback-steps/", list[Write], InBackup.DROPPED, by_uid=True)


def epoch_of(step: str) -> int:
    return int(step.partition("/")[2])


def without_other_steps(key: str) -> list[Op]:
    """The same transaction may put that one, and etcd refuses a delete that covers a put."""
    own, under = STEPS.prefix + key, STEPS.prefix + key.partition("/")[0]
    return [etcd.delete_between(under + "/", own), etcd.delete_between(own + "0", under + "0")]


def releasing(uid: str) -> list[Op]:
    return [FALLBACKS.delete(uid + "/"), STEPS.delete_under(uid + "/")]
