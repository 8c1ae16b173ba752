"""What a task leaves for later tasks on the same rows. It may be lost, and may never change an output."""

import threading
import time
from collections.abc import Sequence
from typing import Protocol

import msgspec

Tops = tuple[int, int]
"""A range of rows, as `Span.tops` gives it."""


class Memo(msgspec.Struct, frozen=True, array_like=True):
    tops: Tops
    label: str
    """Up to 200 of the characters 0-9, a-z and -. Two with the same range and label are as good."""
    written: float = 0.0
    url: str = ""

    def overlap(self, tops: Tops) -> int:
        return max(min(self.tops[1], tops[1]) - max(self.tops[0], tops[0]), 0)


class Memos(Protocol):
    def find(self, tops: Tops, worth: float) -> list[Memo]:
        """Those that overlap the range. One would save about `worth` seconds."""

    def read(self, memo: Memo) -> Sequence[memoryview] | None:
        """The sections that were kept, or None. They are never damaged."""

    def keep(self, memo: Memo, sections: Sequence[memoryview], is_wanted: bool, replaced: list[Memo]) -> None:
        """One that `is_wanted` lasts longer than one that is kept just in case."""


class InMemory:
    """For jobs in this process. None makes way for another: the shares are read in a cycle."""

    def __init__(self, most_bytes: float) -> None:
        self._room = most_bytes
        self._kept: dict[tuple[Tops, str], tuple[Memo, Sequence[memoryview]]] = {}
        self._lock = threading.Lock()

    def find(self, tops: Tops, worth: float) -> list[Memo]:
        with self._lock:
            return [memo for memo, _ in self._kept.values() if memo.overlap(tops)]

    def read(self, memo: Memo) -> Sequence[memoryview] | None:
        return self._kept.get((memo.tops, memo.label), (memo, None))[1]

    def keep(self, memo: Memo, sections: Sequence[memoryview], is_wanted: bool, replaced: list[Memo]) -> None:
        size = sum(each.nbytes for each in sections)
        with self._lock:
            for old in (memo, *replaced):
                self._room += sum(map(len, self._kept.pop((old.tops, old.label), (old, ()))[1]))
            if size <= self._room:
                self._room -= size
                own = [memoryview(bytes(each)) for each in sections]  # they may point into a share
                self._kept[memo.tops, memo.label] = msgspec.structs.replace(memo, written=time.time()), own
