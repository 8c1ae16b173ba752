"""What a collection's files can be made again from, while they have fewer copies than its rows once had."""

import msgspec

from medoid.catalog.data import Batch, File
from medoid.catalog.etcd import Op
from medoid.catalog.tables import InBackup, Table


class Base(msgspec.Struct, frozen=True, kw_only=True):
    """The last head from before only the `takers` got the new files."""

    takers: tuple[str, ...]
    """Machines. It is needed only if they lose those files, so they keep nothing for it."""
    epoch: int
    layout: File | None
    weak_from: int | None = None
    """The first later epoch with a write that had too few copies itself."""


class Fallback(msgspec.Struct, frozen=True, kw_only=True):
    bases: tuple[Base, ...] = ()
    """Oldest first."""
    through: int
    """The last epoch that is accounted for. Release 0.5.0 seals without doing that."""
    weakened: int = 0
    """The revision of the last head that gave way to files with too few copies."""
    noted: int = 0
    """About the bytes that such writes take in STEPS."""
    unknown: int = 0
    """The last epoch with such a write whose IDs are not noted."""
    purges: tuple[str, ...] = ()
    """The keys of those whose rows it may have."""


class Write(msgspec.Struct, frozen=True, array_like=True):
    """A sealed batch that had all its copies, or else the fingerprints of the IDs in one or more others."""

    created: int
    batch: Batch | None
    prints: bytes = b""


FALLBACKS = Table("fallbacks/", Fallback, InBackup.DROPPED, by_uid=True)  # uid/
# uid/epoch; in the order of their commits. An epoch that only added rows with too few copies has none.
STEPS = Table("fallback-steps/", list[Write], InBackup.DROPPED, by_uid=True)


def epoch_of(step: str) -> int:
    return int(step.partition("/")[2])


def releasing(uid: str) -> list[Op]:
    return [FALLBACKS.delete(uid + "/"), STEPS.delete_under(uid + "/")]
