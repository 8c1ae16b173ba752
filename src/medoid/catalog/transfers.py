"""The records of locations, of transfers, and of the files that imports have brought."""

from typing import ClassVar

import msgspec

from medoid.api.locations import LocationInfo, escaped
from medoid.api.transfers import TransferInfo
from medoid.catalog.tables import InBackup, Table


class Grant(msgspec.Struct, frozen=True, array_like=True):
    """What may change of a location. Each roll has all of them."""

    write: bool
    leads_to: tuple[str, ...]


class Location(LocationInfo, frozen=True, kw_only=True, omit_defaults=True):
    least_format: ClassVar[int] = 5

    leads_to: tuple[str, ...] = ()
    """A folder's real paths on the machines, as they were when it was allowed."""

    @property
    def info(self) -> LocationInfo:
        return LocationInfo(url=escaped(self.url), team=self.team, write=self.write)

    @property
    def grant(self) -> Grant:
        return Grant(self.write, self.leads_to)


class Transfer(TransferInfo, kw_only=True):
    """Whatever may be long, or may name a row, is in its report instead."""

    least_format: ClassVar[int] = 5


class Marks(msgspec.Struct, frozen=True):
    least_format: ClassVar[int] = 5

    packed: bytes
    """For each file, 8 bytes that stand for its place and 8 for its version."""

    @property
    def marks(self) -> dict[str, str]:
        words = self.packed.hex(" ", 8).split()
        return dict(zip(words[::2], words[1::2], strict=True))


class PassedMarks(Marks, frozen=True):
    least_format: ClassVar[int] = 8


class Abandoned(Marks, frozen=True):
    """Release 0.5.0 would take the marks beside it for those of a finished import."""

    least_format: ClassVar[int] = 6


class Exporting(msgspec.Struct, frozen=True):
    """What a running export holds."""

    least_format: ClassVar[int] = 5

    transfer: str
    tag: str
    pins: list[str]


LOCATIONS = Table("locations/", Location, InBackup.SAVED)  # team/digest of the URL
# The same keys: those that were revoked, so that a revocation which was cut short can be run again
FORMER = Table("former-locations/", Location, InBackup.DROPPED)
# and those that only a later backup than the restored one has, in case one starts over with that
UNRESTORED = Table("unrestored-locations/", Grant, InBackup.REBUILT)
# team/; written whenever it loses a right. Its revision fences transfers, and stops a late "allow"
REVOCATIONS = Table("revoked-locations/", bool, InBackup.DROPPED)
TRANSFERS = Table("transfers/", Transfer, InBackup.DROPPED)  # transfer; leased once it has ended
# transfer; its team. Each write of its driver requires this record.
RUNNING = Table("running-transfers/", str, InBackup.DROPPED)
# transfer, while it runs: a purge has deleted its report, so the next may quote no row
HUSHED = Table("hushed-transfers/", bool, InBackup.DROPPED)
DRIVERS = Table("transfer-drivers/", str, InBackup.DROPPED)  # transfer; leased to a coordinator
EXPORTING = Table("exporting/", Exporting, InBackup.DROPPED)  # digest of the folder's URL
# uid/import/number. They count once that import is finished. Of an earlier release's, a name may say:
ABANDONED, RUN_AFTER = "abandoned", "run-after-"
KNOWN_FILES = Table("known-files/", Marks, InBackup.SAVED, by_uid=True)
# uid/import/digest; the known files that it passes over, for as long as it or an earlier import is unfinished
PASSED_FILES = Table("passed-files/", PassedMarks, InBackup.SAVED, by_uid=True)


def transfer_blob(transfer: str, what: str = "") -> str:
    return f"transfers/{transfer}/{what}"


def report_blob(collection: str, transfer: str = "") -> str:
    """Bad rows and errors quote rows, so a purge deletes the reports of the transfers that it reaches."""
    return f"transfer-reports/{collection}/{transfer}"
