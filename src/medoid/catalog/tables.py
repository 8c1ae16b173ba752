"""Records of one type under one prefix."""

import enum
import itertools
from collections.abc import Sequence
from typing import Generic, TypeVar

import msgspec

from medoid.catalog import etcd, records
from medoid.catalog.etcd import Compare, Entry, Etcd, Op
from medoid.catalog.turns import Turns
from medoid.errors import Unavailable
from medoid.net.loops import breathing

T = TypeVar("T")
_READ_WHOLE = 500  # records; fewer are read in less time than etcd takes to start a watch
_COUNTED_AT_ONCE = 10_000  # keys; a member applies no write while it counts


class Stored(msgspec.Struct, Generic[T], frozen=True, gc=False):
    key: str
    """Within its table."""
    record: T
    revision: int
    created: int
    size: int = 0
    """Bytes in its key and value."""


class InBackup(enum.Enum):
    """What a backup does with a table."""

    SAVED = enum.auto()
    """It has every record, and a restore writes them back. That takes no code but this declaration.

    A record with readings of the cluster's clock has a method `leapt(seconds)`, since a restore moves the
    clock on. It names a file only through `BLOBS`, or nothing would keep the file.
    """
    SAVED_APART = enum.auto()
    """Code of its own, in `catalog.backups` or the restore, picks its records or writes them back."""
    REBUILT = enum.auto()
    """It has none. They are made again, from the saved records or by the running processes."""
    DROPPED = enum.auto()
    """It has none, and they are gone after a restore."""


TABLES: list["Table"] = []
"""Every table of the modules that are loaded. A restore writes them in this order."""


class Table(Generic[T]):
    def __init__(
        self, prefix: str, kind: type[T], in_backup: InBackup, *, by_uid: bool = False, field: str = ""
    ) -> None:
        """With `by_uid` its keys start with a collection's uid and a slash, and go with that collection.

        `field` is where backups have had it since 0.4.0 or earlier. A new table needs none.
        """
        self.prefix = prefix
        self.kind = kind
        self.in_backup = in_backup
        self.by_uid = by_uid
        self.field = field
        TABLES.append(self)

    async def get(self, store: Etcd, key: str) -> Stored[T] | None:
        return self.one((await store.txn((), [self.read(key)])).reads[0])

    async def get_many(self, store: Etcd, keys: Sequence[str], revision: int = 0) -> list[Stored[T]]:
        entries = await store.get_many([self.prefix + key for key in keys], revision)
        return [self.decode(entry) async for entry in breathing(entries)]

    async def scan(self, store: Etcd, under: str = "", revision: int = 0) -> list[Stored[T]]:
        entries = await store.scan(self.prefix + under, revision)
        return [self.decode(entry) async for entry in breathing(entries)]

    def decode(self, entry: Entry) -> Stored[T]:
        record = records.decode(entry.value, self.kind)
        size = len(entry.key) + len(entry.value)
        return Stored(entry.key.removeprefix(self.prefix), record, entry.revision, entry.created, size)

    def one(self, entries: list[Entry]) -> Stored[T] | None:
        return self.decode(entries[0]) if entries else None

    def read(self, key: str) -> Op:
        return etcd.read(self.prefix + key)

    def read_newer(self, revision: int, limit: int = 0) -> Op:
        """The records that have been written since. It does not tell of deleted ones."""
        (span,) = self.read_under("", limit).values()
        return {"request_range": {**span, "min_mod_revision": revision + 1}}

    def read_under(self, under: str, limit: int = 0) -> Op:
        return etcd.read(self.prefix + under, prefix=True, limit=limit)

    def put(self, key: str, record: T, lease: int = 0) -> Op:
        return etcd.put(self.prefix + key, records.encode(record), lease)

    def delete(self, key: str) -> Op:
        return etcd.delete(self.prefix + key)

    def delete_under(self, under: str) -> Op:
        return etcd.delete(self.prefix + under, prefix=True)

    def absent(self, key: str) -> Compare:
        return etcd.at_revision(self.prefix + key, 0)

    def exists(self, key: str) -> Compare:
        return etcd.exists(self.prefix + key)

    def unchanged(self, stored: Stored[T]) -> Compare:
        return etcd.at_revision(self.prefix + stored.key, stored.revision)

    def not_written_after(self, key: str, revision: int) -> Compare:
        return etcd.none_written_after(self.prefix + key, revision, prefix=False)

    def none_under(self, under: str, written_after: int = 0) -> Compare:
        return etcd.none_written_after(self.prefix + under, written_after)


class Mirror(Generic[T]):
    """A large table, kept in memory."""

    def __init__(self, store: Etcd, table: Table[T]) -> None:
        self._etcd = store
        self._table = table
        self._revision = 0
        self._lock = Turns()
        self._records: dict[str, Stored[T]] = {}

    async def refresh(self) -> list[Stored[T]]:
        """The records as they were at some moment during the call."""
        async with self._lock:
            if len(self._records) < _READ_WHOLE or not await self._catch_up():
                entries, revision = await self._etcd.dated_scan(self._table.prefix)
                self._records = {entry.key: self._table.decode(entry) async for entry in breathing(entries)}
                self._revision = revision
            return list(self._records.values())

    async def _catch_up(self) -> bool:
        cuts = sorted(itertools.islice(self._records, _COUNTED_AT_ONCE, None, _COUNTED_AT_ONCE))
        try:
            changed, count, revision = await self._etcd.changes(self._table.prefix, self._revision, cuts)
        except etcd.Unreachable:
            raise
        except Unavailable:
            return False
        async for key, entry in breathing(changed.items()):
            if entry:
                self._records[key] = self._table.decode(entry)
            else:
                self._records.pop(key, None)
        if len(self._records) != count:  # files are deleted on a mirror's word, so the history is checked
            self._records = {}
            return False
        self._revision = revision
        return True
