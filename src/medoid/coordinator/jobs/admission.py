"""Which jobs one coordinator drives at a time.

Each size class has a room of its own, so a job waits only for others of about its own size. A job fills its
room by its partitions or by its outputs, whichever is the greater part (journal/admitting-jobs.md).
"""

import asyncio
import contextlib
import math
from collections import defaultdict
from collections.abc import AsyncIterator, Hashable
from typing import NamedTuple
from weakref import WeakValueDictionary

from medoid.jobs.load import Load
from medoid.protocol.memory import KEPT_SHARE

_SMALL_BUDGET, _BUDGET = 240_000, 30_000  # partitions: of the first class, and of each other
_SMALLEST_JOB = 500
_CLASS_WIDTH = 8  # times
_SMALL_OUTPUTS = 1 / 32  # of a room
_SMALL_PRODUCTS = 10**12  # for each core, which takes a few seconds
_LEAST_ROOM = 2 << 30  # bytes. What does not fit in memory goes to disk


class Claim(NamedTuple):
    size_class: int
    weight: int
    """In partitions."""
    time_class: int = 0
    """By its work alone. A short job may have outputs as large as a long one's, and must not wait for it."""

    @staticmethod
    def of(load: Load, cores: int, memory: int) -> "Claim":
        """`cores` and `memory` are the cluster's."""
        room = max(memory * KEPT_SHARE / 2, _LEAST_ROOM)
        time_class = _class_of(load.products / cores / _SMALL_PRODUCTS)
        size_class = max(_class_of(load.outputs / room / _SMALL_OUTPUTS), time_class)
        by_outputs = int(_budget(size_class) * load.outputs / room)
        return Claim(size_class, max(load.partitions, by_outputs, _SMALLEST_JOB), time_class)


def _class_of(size: float) -> int:
    return math.ceil(math.log(max(size, 1), _CLASS_WIDTH))


def _budget(size_class: int) -> int:
    return _BUDGET if size_class else _SMALL_BUDGET


class _Room:
    """First come, first served, so that small jobs cannot keep a large one out for ever. A team's own
    room lets those of a higher priority in first."""

    def __init__(self) -> None:
        self._used = 0
        self._doors = defaultdict[int, asyncio.Lock](asyncio.Lock)
        self._freed = asyncio.Event()

    def is_open(self, weight: int, limit: int, priority: int) -> bool:
        return not self._doors[priority].locked() and self._may_enter(weight, limit, priority)

    def _may_enter(self, weight: int, limit: int, priority: int) -> bool:
        """What is over the limit by itself gets the room alone."""
        is_first = not any(door.locked() for other, door in self._doors.items() if other > priority)
        return is_first and (not self._used or self._used + weight <= limit)

    @contextlib.asynccontextmanager
    async def place(self, weight: int, limit: int, priority: int) -> AsyncIterator[None]:
        async with self._doors[priority]:
            try:
                while not self._may_enter(weight, limit, priority):
                    self._freed.clear()
                    await self._freed.wait()
            finally:
                self._freed.set()  # for those at the other doors
            self._used += weight
        try:
            yield
        finally:
            self._used -= weight
            self._freed.set()


class Admission:
    """No team takes over a third of a class's room."""

    def __init__(self) -> None:
        self._rooms = WeakValueDictionary[Hashable, _Room]()

    def must_wait(self, team: str, claim: Claim, priority: int = 0) -> bool:
        return not all(
            room.is_open(claim.weight, *rest) for room, *rest in self._rooms_for(team, claim, priority)
        )

    @contextlib.asynccontextmanager
    async def place(self, team: str, claim: Claim, priority: int = 0) -> AsyncIterator[None]:
        async with contextlib.AsyncExitStack() as stack:
            for room, *rest in self._rooms_for(team, claim, priority):
                await stack.enter_async_context(room.place(claim.weight, *rest))
            yield

    def _rooms_for(self, team: str, claim: Claim, priority: int) -> list[tuple[_Room, int, int]]:
        budget, classes = _budget(claim.size_class), (claim.size_class, claim.time_class)
        limits = ((classes, team), budget // 3, priority), (classes, budget, 0)
        return [(self._rooms.setdefault(key, _Room()), limit, door) for key, limit, door in limits]
