"""Keeping upkeep out of the way of jobs and inserts."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable, Iterator

from medoid.net.loops import all_of

Step = Callable[[], Awaitable[object]]

_WAVE = 5.0  # seconds after which what is done is committed, and the rest planned afresh
_BOXES_AT_ONCE = 256


async def pace(start: float, size: int, rate: float, lanes: int) -> None:
    """Rest until one of a box's lanes has had the time for `size` bytes."""
    await asyncio.sleep(start + size * lanes / rate - time.monotonic())


async def in_waves(work: Iterable[tuple[str, int, Step]], rate: float, lanes: int) -> None:
    """Do a few seconds of `work`, each item a box, a size and a step, at `rate` bytes a second a box."""
    queues = defaultdict(list)
    for box, size, step in work:
        queues[box].append((size, step))
    stop, turns = time.monotonic() + _WAVE, asyncio.Semaphore(_BOXES_AT_ONCE)

    async def lane(queue: Iterator[tuple[int, Step]]) -> None:
        async with turns:
            for size, step in queue:
                if (start := time.monotonic()) > stop:
                    return
                await step()
                await pace(start, size, rate, lanes)

    await all_of(lane(queue) for queue in map(iter, queues.values()) for _ in range(lanes))
