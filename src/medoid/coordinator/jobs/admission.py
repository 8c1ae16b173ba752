"""How many jobs one coordinator drives at a time."""

import asyncio
import contextlib
from collections import Counter
from collections.abc import AsyncIterator

BUDGET = 12_000
"""Calls that all jobs together may have open; each holds a connection."""
_SMALLEST_JOB = 100
_BIG_PAIRS = 10**12  # points times picks


class Admission:
    """No team takes over a third of the budget, and big jobs leave half of it to small ones."""

    def __init__(self) -> None:
        self._used = Counter[object]()
        self._freed = asyncio.Event()

    @contextlib.asynccontextmanager
    async def place(self, team: str, calls: int, pairs: int) -> AsyncIterator[None]:
        limits: dict[object, int] = {"all": BUDGET, ("team", team): BUDGET // 3}
        if pairs > _BIG_PAIRS:
            limits |= {"big": BUDGET // 2, ("big", team): BUDGET // 6}
        weight = min(max(calls, _SMALLEST_JOB), BUDGET // 6)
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
