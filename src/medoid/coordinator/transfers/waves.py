"""Keeping an import's unsealed batches to a part of its size, since each takes room until it is sealed."""

import asyncio
import contextlib
import math
import time
from collections.abc import AsyncIterator, Awaitable, Callable

from medoid.coordinator.data.writes.backlog import MOST_UNSEALED, stored_twice
from medoid.errors import Unavailable
from medoid.net.dealing import GivenUp
from medoid.storage.disk import is_for_room

_LEAST = 128 << 20
_LEAST_PARTS = 4
_RETRIED_FOR = 30.0  # seconds from a seal's first failure


class Waves:
    def __init__(
        self,
        seal: Callable[[Callable[[int], None]], Awaitable[object]],
        total_bytes: int,
        part_bytes: int,
        nodes: int,
    ) -> None:
        """`seal` is as `Sealer.seal`, and tells how many batches are left."""
        self._seal = seal
        parts = int(stored_twice(total_bytes, nodes, _LEAST) / part_bytes)
        parts = min(max(parts, _LEAST_PARTS), MOST_UNSEALED)
        self._room = asyncio.Semaphore(parts)
        self._wave = parts // 2  # so that one is read while the last is sealed
        self._written = self._sealing = 0
        self._is_due = asyncio.Event()

    @contextlib.asynccontextmanager
    async def part(self) -> AsyncIterator[None]:
        await self._room.acquire()
        try:
            yield
        finally:  # one that failed may have been committed too
            self._written += 1
            if self._written >= self._wave:
                self._is_due.set()

    async def run(self) -> None:
        while await self._is_due.wait():
            self._sealing, self._written = self._written, 0
            self._is_due.clear()
            await self._seal_patiently()
            self._give_back(0)

    def _give_back(self, left: int) -> None:
        """A wave may fill several epochs, and each frees its room as it ends."""
        while self._sealing > left:
            self._sealing -= 1
            self._room.release()

    async def _seal_patiently(self) -> None:
        """A failure makes every node start its files again."""
        give_up = math.inf
        while True:
            try:
                await self._seal(self._give_back)
                return
            except Unavailable as error:
                if time.monotonic() > (give_up := min(give_up, time.monotonic() + _RETRIED_FOR)):
                    raise (GivenUp(error) if is_for_room(error) else error) from None
            await asyncio.sleep(1)
