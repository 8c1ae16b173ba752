"""The records of purges. Each is written with its delete, and then carried on by the steward."""

from collections import defaultdict
from collections.abc import Iterable, Mapping

import msgspec

from medoid.api.purges import PurgeInfo
from medoid.catalog.tables import InBackup, Table

Moment = tuple[float, int]
"""The cluster's clock, which a restore puts forward, and the catalog's revision."""

EVERY_TABLE = "*"
EVERY_EPOCH = 1 << 32
RECORD_KEY = b"medoid.purge"
"""The file of a purge's IDs has its first record under this key, for a restore."""
LISTS = "$lists"
"""In a purge whose lists are unchecked, that file's column with the numbers of those that have each ID."""
_ANYONES = "*"  # after a shared key: its last value by release 0.3.0
_BY_NAME, _BUT = "@", "!"


class Remade(msgspec.Struct, frozen=True):
    """Of a purge that release 0.4.0 made in place of finished ones which a restore had missed."""

    through: int
    """An epoch from before those, and since which none of its IDs has been written here."""
    spared: list[str]
    """Backups that the restore missed too. They were mended, and may have rows that were written later."""


class Scope(msgspec.Struct, frozen=True):
    """Of a purge by release 0.7.0 or before, which listed the IDs of the entries that had certain values."""

    live: bool
    backups: list[str]
    """If `live`, those that it spares. Else the only ones that it reaches."""


class Watched(msgspec.Struct, frozen=True):
    """The replaced files that a purge waits for, so that a new steward does not take later ones for them."""

    basis: str
    """A digest of its `at`, the abandoned catalogs and the disks. If that has changed, this says nothing."""
    files: bytes
    """A short digest of each one's name."""
    away: list[str]
    """The nodes that may have others."""


class Purge(msgspec.Struct, frozen=True, kw_only=True):
    info: PurgeInfo
    uid: str
    owner: str
    through: int
    """The last epoch before the delete. Versions written later stay, so a late pass does no harm."""
    at: int
    """The cluster's clock when it last replaced a file, or finished erasing."""
    bounded: bool = False
    """The seal that starts an epoch with the delete has set `through`. Until then that may be too low."""
    erased: int = 0
    """A revision at which the catalog listed nothing with the rows, so later backups have none."""
    cleared: list[str] = []
    """Earlier backups that were found to hold none of the rows, or none any more."""
    ids_file: str = ""
    """The file of its IDs, once that is no longer needed or listed."""
    remade: Remade | None = None
    formers: list[str] = []
    """Dropped collections of this name and owner that backups hold, by uid. Each has a purge with this ID."""
    part_of: str = ""
    """In the purge of such a one, or of an annotation's entries, the key of the purge that was asked for."""
    followed: list[str] = []
    """The annotations, by uid, whose entries for these rows have purges of their own, or need none."""
    asked: Moment | None = None
    """When it began. Release 0.3.0 did not say."""
    scope: Scope | None = None
    withdraws: bool = False
    """It is of an annotation's entries, and has no batch: their withdrawal stands for its delete."""
    columns: list[str] = []
    """If given, its IDs are values in these, and the versions that have one become tombstones."""
    successor: str = ""
    """In a purge of dropped collections alone, the uid of the present one of that name, which it spares."""
    watched: Watched | None = None
    held_up_by: list[str] = []
    """Backups whose lists are out of reach, once it has erased all else. It stays "erasing" for those."""
    staged_in: list[str] = []
    """The annotations, by uid, whose unfinished imports may have staged entries that name the rows."""

    @property
    def least_format(self) -> int:
        return 8 if self.withdraws else 1

    @property
    def key(self) -> str:
        return f"{self.uid}/{self.info.purge}"

    @property
    def is_uncounted(self) -> bool:
        return self.info.state == "erasing" and self.info.matched is None

    @property
    def reaches_live(self) -> bool:
        return self.scope is None or self.scope.live

    def spares(self, backup: str) -> bool:
        if self.scope:
            return (backup in self.scope.backups) == self.scope.live
        return self.remade is not None and backup in self.remade.spared

    def is_sealed_by(self, epoch: int) -> bool:
        return self.bounded and self.through < epoch


class Aim(msgspec.Struct, frozen=True):
    """The collections whose IDs a purge erases: all of the team's with that name, but for some."""

    name: str
    owner: str
    spared: frozenset[str]

    def takes(self, name: str, uid: str, owner: str | None) -> bool:
        """Also if the uid or the owner is not known."""
        return name == self.name and owner in (self.owner, None) and uid not in self.spared


class Bar(msgspec.Struct, frozen=True):
    """Of a purge beside unfinished imports or followed tables, which may not write its IDs."""

    last_import: int
    ids: int
    columns: tuple[str, ...] = ()
    """If given, it is these columns of an annotation that may not name the IDs."""
    if_linked_to: Aim | msgspec.UnsetType = msgspec.UNSET
    """If given, it holds only once `nearest` is linked to one of these."""
    spared: tuple[int, ...] = ()
    """Imports that began after the purge, but before that of an earlier job."""
    table: str = ""
    """If given, it binds only the imports of the table with this key, or of EVERY_TABLE."""
    reserved_for: str = ""
    """If given, the collection had yet to be created, and it holds only if this team has done that."""

    @property
    def least_format(self) -> int:
        return 8 if self.table else 7 if self.columns else 6

    def binds_table(self, key: str, cleared: int) -> bool:
        return not self.columns and self.table in ("", EVERY_TABLE, key) and cleared <= self.last_import

    def binds(self, import_number: int) -> bool:
        return not self.table and import_number <= self.last_import and import_number not in self.spared


# uid/purge, until those imports have ended, and each followed table has had a later one
BARS = Table("bars/", Bar, InBackup.SAVED, by_uid=True)
BAR_KIND = "bar"
BAR_FILES = "bars/"  # blobs with the digests of the IDs, followed by the same key
PURGES = Table("purges/", Purge, InBackup.SAVED_APART)  # uid/purge, while it is unfinished
# uid/purge; leased for the request window
FINISHED_PURGES = Table("finished-purges/", Purge, InBackup.DROPPED)
# backup/uid: a purge by release 0.2.0 gave up that part of the backup
UNHELD = Table("unheld/", bool, InBackup.DROPPED)
# uid: the clock by which its purges without a list had erased
ERASED_BY = Table("erased-by/", int, InBackup.REBUILT)
# owner/digest: a team's latest lists, by which a repeat is told from a list that misses
PURGED_LISTS = Table("purged-lists/", bool, InBackup.REBUILT)


def mark_of(uid: str) -> str:
    """Release 0.3.0 writes and reads only this key, which stands for several collections."""
    return uid[:3]


def name_mark(name: str, owner: str, spared: Iterable[str] = ()) -> str:
    """The key of the mark for a team's collections of that name, but for those with the `spared` uids."""
    return _BUT.join([f"{_BY_NAME}{owner}/{name}", *sorted(spared)])


class NameMarks:
    """They also cover the collections that a purge did not know of, such as those of a released backup."""

    def __init__(self, marks: Mapping[str, int]) -> None:
        self._marks = defaultdict[str, list[tuple[list[str], int]]](list)
        for key, at in marks.items():
            named, *spared = key.split(_BUT)
            self._marks[named].append((spared, at))

    def of(self, name: str, uid: str, owner: str) -> int:
        """The collection's latest, or -1."""
        marks = self._marks.get(name_mark(name, owner), ())
        return max((at for spared, at in marks if uid not in spared), default=-1)


def erased_by(marks: Mapping[str, int], uid: str) -> int:
    """The collection's mark, or -1. A shared one counts unless it is known to be another's."""
    shared = marks.get(short := mark_of(uid), -1)
    if shared >= 0 and any(at == shared and key != short == mark_of(key) for key, at in marks.items()):
        shared = -1
    return max(marks.get(uid, -1), marks.get(short + _ANYONES, -1), shared)


def marked(marks: Mapping[str, int], uid: str, at: int) -> dict[str, int]:
    """What to write for a purge of this collection, given the marks that begin like its own."""
    short = mark_of(uid)
    new = {key: max(at, marks.get(key, at)) for key in (uid, short)}
    if (anyones := erased_by(marks, short + _ANYONES)) >= 0:
        new[short + _ANYONES] = anyones
    return new


def ids_name(key: str) -> str:
    """The blob with a purge's IDs and their hashes, sorted by hash."""
    return f"purges/{key}"
