"""How many jobs one coordinator drives at a time."""

import asyncio
import contextlib
from collections import Counter
from collections.abc import AsyncIterator

BUDGET = 48_000
"""The partitions that all jobs together may read."""
_BIG_BUDGET = 6_000  # their outputs fill the nodes' memory
_SMALLEST_JOB = 100


class Admission:
    """No team takes over a third of a budget, and big jobs leave most of it to small ones."""

    def __init__(self) -> None:
        self._used = Counter[object]()
        self._freed = asyncio.Event()

    @contextlib.asynccontextmanager
    async def place(self, team: str, partitions: int, big: bool) -> AsyncIterator[None]:
        limits: dict[object, int] = {"all": BUDGET, ("team", team): BUDGET // 3}
        if big:
            limits |= {"big": _BIG_BUDGET, ("big", team): _BIG_BUDGET // 3}
        weight = min(max(partitions, _SMALLEST_JOB), _BIG_BUDGET // 3)
        while any(self._used[name] + weight > limit for name, limit in limits.items()):
            await self._freed.wait()
        taken = Counter(dict.fromkeys(limits, weight))
        self._used += taken
        try:
            yield
        finally:
            self._used -= taken
            self._freed.set()  # wakes the waiters oldest first
            self._freed = asyncio.Event()
