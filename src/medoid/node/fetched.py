"""The rows that a compute-only node has fetched from their holders.

They are in anonymous memory, so they cannot rot, and nothing is left of them once the process has ended.
Like a storage node's page cache, they are outside the box's `--memory`.
"""

import contextlib
import time
from collections.abc import Collection, Mapping
from dataclasses import dataclass

from medoid.jobs.tasks import Output
from medoid.net.loops import all_of
from medoid.net.peers import Peers
from medoid.node.computing import compute
from medoid.node.tasks.encoded import Encoded
from medoid.protocol.compute import MOST_CACHED
from medoid.protocol.fetching import fetch_slices
from medoid.protocol.files import FileRef
from medoid.rows.placement import Span
from medoid.rows.ragged import Ragged
from medoid.storage.sorted_rows import SortedRows

_IN_USE_FOR = 60.0
"""Seconds for which an entry makes way for no other. Jobs read their rows in a cycle, so if those do not all
fit, evicting the oldest would leave no hit at all."""
_IDLE_FOR = 3_600.0


@dataclass(eq=False)
class _Entry:
    name: str
    digest: str
    tops: list[tuple[int, int]]
    columns: frozenset[str] | None
    rows: SortedRows | None = None
    """None while they are on their way."""
    size: int = 0

    def covers(self, other: "_Entry") -> bool:
        has_columns = self.columns is None or (other.columns is not None and other.columns <= self.columns)
        inside = (any(low <= first and stop <= high for low, high in self.tops) for first, stop in other.tops)
        return self.digest == other.digest and has_columns and all(inside)


class Fetched:
    def __init__(self, peers: Peers, limit: int) -> None:
        self._peers = peers
        self._limit = limit
        self._by_file: dict[str, list[_Entry]] = {}
        self._used: dict[_Entry, float] = {}
        """When each that has room was last read, the earliest first."""

    async def slices(
        self, wanted: Mapping[FileRef, tuple[Span, ...]], columns: list[str] | None
    ) -> list[SortedRows]:
        """As `fetch_slices`."""
        return await all_of(self._slice(file, spans, columns) for file, spans in wanted.items())

    async def evict(self, names: Collection[str], _: object = None) -> dict[str, int]:
        for entry in [entry for name in names for entry in self._by_file.get(name, ())]:
            self._drop(entry)
        return {name: sum(each.size for each in entries) for name, entries in self._by_file.items()}

    async def clear(self) -> None:
        await self.evict(self._by_file)

    async def expire(self) -> None:
        for entry in self._unused_for(_IDLE_FOR):
            self._drop(entry)

    async def _slice(self, file: FileRef, spans: tuple[Span, ...], columns: list[str] | None) -> SortedRows:
        names = None if columns is None else frozenset(columns)
        new = _Entry(file.name, file.digest, [span.tops for span in spans], names)
        for entry in (entries := self._by_file.setdefault(file.name, [])):
            if entry.rows and entry.covers(new):
                del self._used[entry]
                self._used[entry] = time.monotonic()
                return entry.rows
        entries.append(new)  # before the call, so that a purge also evicts what is on its way
        try:
            (rows,) = await fetch_slices(self._peers, {file: spans}, columns, file.size)
            if new in entries and self._make_room(new, rows.nbytes):
                with contextlib.suppress(OSError):
                    new.rows = await compute(_in_own_memory, rows)
            return new.rows or rows
        finally:
            if not new.rows:
                self._drop(new)

    def _make_room(self, new: _Entry, size: int) -> bool:
        size = max(size, self._limit // MOST_CACHED)
        covered = [each for each in self._by_file[new.name] if each.rows and new.covers(each)]
        free = self._limit - sum(each.size for each in self._used if each not in covered)
        evicted = list(covered)
        for entry in self._unused_for(_IN_USE_FOR):
            if free < size and entry not in covered:
                evicted.append(entry)
                free += entry.size
        if free < size:
            return False
        for entry in evicted:
            self._drop(entry)
        new.size, self._used[new] = size, time.monotonic()
        return True

    def _unused_for(self, seconds: float) -> list[_Entry]:
        return [entry for entry, when in self._used.items() if when < time.monotonic() - seconds]

    def _drop(self, entry: _Entry) -> None:
        self._used.pop(entry, None)
        if entry in (entries := self._by_file.get(entry.name, [])):
            entries.remove(entry)
            if not entries:
                del self._by_file[entry.name]


def _in_own_memory(rows: SortedRows) -> SortedRows:
    return SortedRows(Ragged.unfolded(Encoded.of(Output(rows.lent(slice(None)).folded())).table))
