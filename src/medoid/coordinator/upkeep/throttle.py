"""Keeping upkeep out of the way of jobs and inserts."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable, Iterator, Mapping

from medoid.net.loops import all_of

Step = Callable[[], Awaitable[object]]

WAVE = 5.0  # seconds after which what is done is committed, and the rest planned afresh
_BOXES_AT_ONCE = 256


async def pace(start: float, size: int, rate: float, lanes: int) -> None:
    """Rest until one of a box's lanes has had the time for `size` bytes."""
    await asyncio.sleep(start + size * lanes / rate - time.monotonic())


async def in_waves(
    work: Iterable[tuple[str, int, Step]], rate: float, lanes: int, cores: Mapping[str, int] = {}
) -> None:
    """Do a few seconds of `work`, each item a box, a size and a step, at `rate` bytes a second a box.

    A box with fewer `cores` than lanes uses only so many, and their share of the rate.
    """
    queues = defaultdict(list)
    for box, size, step in work:
        queues[box].append((size, step))
    stop, turns = time.monotonic() + WAVE, asyncio.Semaphore(_BOXES_AT_ONCE)

    async def lane(queue: Iterator[tuple[int, Step]]) -> None:
        async with turns:
            for size, step in queue:
                if (start := time.monotonic()) > stop:
                    return
                await step()
                await pace(start, size, rate, lanes)

    shared = {box: iter(queue) for box, queue in queues.items()}
    await all_of(lane(shared[box]) for box in shared for _ in range(min(lanes, cores.get(box) or lanes)))
