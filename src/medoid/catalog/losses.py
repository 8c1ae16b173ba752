"""The records of losses: what stops a collection from sealing, and what has been given up."""

from typing import ClassVar

import msgspec

from medoid.api.losses import AcceptedLoss
from medoid.catalog.data import File
from medoid.catalog.tables import InBackup, Table

PRINTS_KIND = "prints"
BEFORE_A_LOSS = "before a loss"
"""The body that a backup gives a receipt older than `RowsGone`, since a restore keeps no revision."""


class Contents(msgspec.Struct, frozen=True, kw_only=True):
    """What must be known of a batch if its file is lost."""

    least_format: ClassVar[int] = 5

    rows: int
    deletes: bool
    fingerprints: bytes | None
    """Of its IDs, unless there are too many."""
    kept_in: File | None = None
    """Then they are here. It is not repaired, since it is needed only until the next seal."""


class Blocked(msgspec.Struct, frozen=True):
    """The collection cannot seal, so it takes no writes."""

    least_format: ClassVar[int] = 5

    why: str


class Accepted(msgspec.Struct, frozen=True, kw_only=True):
    least_format: ClassVar[int] = 5

    last: AcceptedLoss
    finished: bool = False
    """Otherwise the next request carries on, and adds to `last`."""
    undone: int = 0
    """How many writes were ever given up without their IDs, so that what they deleted or replaced stayed."""


class RowsGone(msgspec.Struct, frozen=True):
    """A receipt that is older than this record no longer proves that its write is there."""

    least_format: ClassVar[int] = 5


CONTENTS = Table("batch-contents/", Contents, InBackup.DROPPED, by_uid=True)  # as its batch
BLOCKED = Table("blocked/", Blocked, InBackup.REBUILT, by_uid=True)  # uid/
ACCEPTED = Table("accepted-losses/", Accepted, InBackup.SAVED, by_uid=True)  # uid/
ROWS_GONE = Table("rows-gone/", RowsGone, InBackup.DROPPED, by_uid=True)  # uid/
