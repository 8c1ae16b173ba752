"""The records of losses: what stops a collection from sealing, and what has been given up."""

from collections import defaultdict
from collections.abc import Iterable
from typing import ClassVar, NamedTuple

import msgspec

from medoid.api.losses import AcceptedLoss
from medoid.catalog.data import File
from medoid.catalog.tables import InBackup, Stored, Table
from medoid.rows.placement import Span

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


class Spare(msgspec.Struct, frozen=True):
    """A collection's layout once more."""

    digest: str
    """Of the layout's file."""
    packed: bytes = b""
    """Its content, by zlib. A large one is in the blob `spare_name` instead."""


SPARES = Table("spare-layouts/", Spare, InBackup.REBUILT, by_uid=True)  # uid/
CONTENTS = Table("batch-contents/", Contents, InBackup.DROPPED, by_uid=True)  # as its batch
BLOCKED = Table("blocked/", Blocked, InBackup.REBUILT, by_uid=True)  # uid/
ACCEPTED = Table("accepted-losses/", Accepted, InBackup.SAVED, by_uid=True)  # uid/
# name; what has been given up of the dropped collections with that name, and has yet to be reported
UNREPORTED = Table("unreported-losses/", AcceptedLoss, InBackup.DROPPED)
ROWS_GONE = Table("rows-gone/", RowsGone, InBackup.DROPPED, by_uid=True)  # uid/

SPARE_FILES, LISTS = "spare-layouts/", "outdated/"  # among the blobs


def spare_name(uid: str) -> str:
    return SPARE_FILES + uid


class ListName(NamedTuple):
    """Of the fingerprints, from `low` and below `high`, of the rows that a segment's file has outdated."""

    uid: str
    file: str
    low: int
    high: int
    stamp: int


def lists_under(*uid_and_file: str) -> str:
    return LISTS + "/".join(uid_and_file) + "/"


def list_name(uid: str, file: str, span: Span, stamp: int) -> str:
    return lists_under(uid, file) + "/".join(map(str, (*span.tops, stamp)))


def parse_list_name(key: str) -> ListName:
    uid, file, *numbers = key.removeprefix(LISTS).split("/")
    return ListName(uid, file, *map(int, numbers))


class ListsByFile:
    def __init__(self, blobs: Iterable[Stored[File]]) -> None:
        self._lists = defaultdict[str, list[tuple[ListName, File]]](list)
        for blob in blobs:
            name = parse_list_name(blob.key)
            self._lists[name.file].append((name, blob.record))

    def covering(self, segment: str, span: Span) -> list[File]:
        """A tablet's list also serves the parts that it is cut into."""
        low, high = span.tops
        return [file for name, file in self._lists.get(segment, ()) if name.low <= low and high <= name.high]
