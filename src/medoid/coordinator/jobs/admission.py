"""How many jobs one coordinator drives at a time."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Hashable
from weakref import WeakValueDictionary

BUDGET = 240_000
"""The partitions that all jobs together may read."""
_SMALLEST_JOB = 500
_BIG_BUDGET, _BIG_FOR_A_CORE = 6_000, 16  # their outputs fill the nodes' memory
_SMALLEST_BIG_JOB = 100


class _Room:
    """First come, first served, so that small jobs cannot keep a large one out for ever."""

    def __init__(self) -> None:
        self._used = 0
        self._door = asyncio.Lock()
        self._freed = asyncio.Event()

    @contextlib.asynccontextmanager
    async def place(self, weight: int, limit: int) -> AsyncIterator[None]:
        """What is over the limit by itself gets the room alone."""
        async with self._door:
            while self._used and self._used + weight > limit:
                self._freed.clear()
                await self._freed.wait()
            self._used += weight
        try:
            yield
        finally:
            self._used -= weight
            self._freed.set()


class Admission:
    """No team takes over a third of a budget, and big jobs leave most of it to small ones."""

    def __init__(self) -> None:
        self._rooms = WeakValueDictionary[Hashable, _Room]()

    @contextlib.asynccontextmanager
    async def place(self, team: str, partitions: int, big: bool, cores: int) -> AsyncIterator[None]:
        """`cores` are the cluster's."""
        budgets = [
            ("big", _SMALLEST_BIG_JOB, min(max(_BIG_BUDGET, _BIG_FOR_A_CORE * cores), BUDGET // 4))
        ] * big
        async with contextlib.AsyncExitStack() as stack:
            for name, smallest, budget in *budgets, ("all", _SMALLEST_JOB, BUDGET):
                for key, limit in ((name, team), budget // 3), (name, budget):
                    room = self._rooms.setdefault(key, _Room())
                    await stack.enter_async_context(room.place(max(partitions, smallest), limit))
            yield
