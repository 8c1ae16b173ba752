"""Records of one type under one prefix."""

import asyncio
import time
from typing import Generic, NamedTuple, TypeVar

from medoid.catalog import etcd, records
from medoid.catalog.etcd import Compare, Entry, Etcd, Op
from medoid.net.loops import breathing

T = TypeVar("T")
_SCAN_REST = 20  # times as long as the last whole scan took


class Stored(NamedTuple, Generic[T]):
    key: str
    """Within its table."""
    record: T
    revision: int
    created: int
    size: int = 0
    """Bytes in its key and value."""


class Table(Generic[T]):
    def __init__(self, prefix: str, kind: type[T]) -> None:
        self.prefix = prefix
        self._kind = kind

    async def get(self, store: Etcd, key: str) -> Stored[T] | None:
        return self.one((await store.txn((), [self.read(key)])).reads[0])

    async def scan(self, store: Etcd, under: str = "") -> list[Stored[T]]:
        return [self.decode(entry) async for entry in breathing(await store.scan(self.prefix + under))]

    def decode(self, entry: Entry) -> Stored[T]:
        record = records.decode(entry.value, self._kind)
        size = len(entry.key) + len(entry.value)
        return Stored(entry.key.removeprefix(self.prefix), record, entry.revision, entry.created, size)

    def one(self, entries: list[Entry]) -> Stored[T] | None:
        return self.decode(entries[0]) if entries else None

    def read(self, key: str) -> Op:
        return etcd.read(self.prefix + key)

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
    """A large table, kept in memory. After `refresh` it has every record, and maybe some recently deleted."""

    def __init__(self, store: Etcd, table: Table[T]) -> None:
        self._etcd = store
        self._table = table
        self._revision = 0
        self._next_scan = 0.0
        self._lock = asyncio.Lock()
        self.records: dict[str, Stored[T]] = {}

    async def refresh(self, exactly: bool = False) -> list[Stored[T]]:
        async with self._lock:
            if self.records:
                entries, count, revision = await self._etcd.changes(self._table.prefix, self._revision)
                self.records.update((stored.key, stored) for stored in map(self._table.decode, entries))
                self._revision, deleted = revision, len(self.records) - count
                if not deleted or not (exactly or time.monotonic() > self._next_scan):
                    return list(self.records.values())
            revision, start = self._etcd.revision, time.monotonic()
            self.records = {stored.key: stored for stored in await self._table.scan(self._etcd)}
            self._next_scan = time.monotonic() + _SCAN_REST * (time.monotonic() - start)
            self._revision = revision
            return list(self.records.values())
