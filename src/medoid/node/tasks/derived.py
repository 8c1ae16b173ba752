"""What a node makes of its own files, and keeps in memory for later jobs.

An entry goes with the first of its files to be deleted, so a purge reaches it. None makes way for another:
jobs read the shares in a cycle, and would then never find one.
"""

import threading
import time
from collections.abc import Callable, Hashable, Sequence
from dataclasses import dataclass
from itertools import takewhile
from typing import Generic, TypeVar

from medoid.protocol.files import FileRef
from medoid.storage.disk import Disk

T = TypeVar("T")
_IDLE_FOR = 600.0  # seconds
_SMALL = 64  # the last files, up to one part in so many, are left out: inserts soon replace them
_MOST = 4096  # entries


@dataclass(eq=False)
class Entry(Generic[T]):
    files: set[str]
    used: float
    made: T | None = None
    size: int = 0


class Derived(Generic[T]):
    """Any thread may call these."""

    def __init__(self, has_room: Callable[[int], bool], declare: Callable[[int], None]) -> None:
        """The one is asked about more bytes, and the other is told how many there are."""
        self._has_room, self._declare = has_room, declare
        self._entries: dict[Hashable, Entry[T]] = {}
        self._lock = threading.Lock()

    async def expire(self) -> None:
        self._drop(lambda entry: entry.used < time.monotonic() - _IDLE_FOR)

    def _lose(self, name: str) -> None:
        self._drop(lambda entry: name in entry.files)

    def _drop(self, is_due: Callable[[Entry[T]], bool] = lambda entry: entry.size > 0) -> None:
        with self._lock:
            self._entries = {key: entry for key, entry in self._entries.items() if not is_due(entry)}
            self._declare(sum(entry.size for entry in self._entries.values()))

    def _find(self, key: Hashable) -> Entry[T] | None:
        if entry := self._entries.get(key):
            entry.used = time.monotonic()
        return entry

    def _add(self, key: Hashable, files: Sequence[FileRef], disk: Disk) -> Entry[T] | None:
        """None if another thread was first."""
        with self._lock:
            if key in self._entries or len(self._entries) >= _MOST:
                return None
            entry = self._entries[key] = Entry({file.name for file in files}, time.monotonic())
        for file in files:
            disk.when_gone(file.name, self._lose)
        return entry

    def _take_room(self, entry: Entry[T], size: int) -> bool:
        with self._lock:
            if fits := self._has_room(size - entry.size):
                entry.size = size
                self._declare(sum(each.size for each in self._entries.values()))
        return fits


def own_files(files: tuple[FileRef, ...], disk: Disk) -> tuple[FileRef, ...]:
    """The first ones that are on this disk."""
    return tuple(takewhile(lambda file: disk.has(file.name) and not file.is_tail, files))


def lasting(files: tuple[FileRef, ...]) -> tuple[FileRef, ...]:
    """The first ones, which change seldom."""
    left, spare = list(files), sum(file.size for file in files) // _SMALL
    while left and (spare := spare - left[-1].size) > 0:
        left.pop()
    return tuple(left)
