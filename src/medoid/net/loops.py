"""Background work on the event loop."""

import asyncio
import contextlib
import logging
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Hashable
from typing import Any, Generic, TypeVar

from medoid.errors import Unavailable

log = logging.getLogger(__name__)
T = TypeVar("T")


async def every(seconds: float, step: Callable[[], Awaitable[object]]) -> None:
    """Run `step` for ever, resting between runs. A failed run is logged, and the next one tries again."""
    while True:
        try:
            await step()
        except Unavailable as error:
            log.warning("%s must wait: %s", step.__qualname__, error)
        except Exception:
            log.exception("%s failed", step.__qualname__)
        await asyncio.sleep(seconds)


@contextlib.asynccontextmanager
async def running(*work: Coroutine[Any, Any, object]) -> AsyncIterator[None]:
    """Keep coroutines running for the length of a block."""
    tasks = [asyncio.create_task(coroutine) for coroutine in work]
    try:
        yield
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)


class SingleFlight(Generic[T]):
    """Callers that ask for one key at the same time share one run, which is cancelled when all have left."""

    def __init__(self) -> None:
        self._flights: dict[Hashable, tuple[asyncio.Future[T], set[object]]] = {}

    async def run(self, key: Hashable, work: Callable[[], Awaitable[T]]) -> T:
        flight = self._flights.get(key)
        if flight is None or flight[0].done():
            flight = self._flights[key] = asyncio.ensure_future(work()), set()
        task, callers = flight
        callers.add(caller := object())
        try:
            return await asyncio.shield(task)
        finally:
            callers.remove(caller)
            if not callers:
                task.cancel()
                if self._flights.get(key) is flight:
                    del self._flights[key]
