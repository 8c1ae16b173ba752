"""Keeping upkeep out of the way of jobs and inserts."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable, Iterator, Mapping

from medoid.net.loops import all_of

Step = Callable[[], Awaitable[object]]

WAVE = 5.0  # seconds after which what is done is committed, and the rest planned afresh
_BOXES_AT_ONCE = 256
_YIELDING = (
    0.25  # seconds between the steps of work that gives way. Small ones cost mostly the steward's time
)


async def pace(start: float, size: int, rate: float, lanes: int) -> None:
    """Rest until one of a box's lanes has had the time for `size` bytes."""
    await asyncio.sleep(start + size * lanes / rate - time.monotonic())


async def in_waves(
    work: Iterable[tuple[str, int, Step]],
    rate: float,
    lanes: int,
    cores: Mapping[str, int] = {},
    gives_way: Callable[[], bool] = lambda: False,
) -> None:
    """Do a few seconds of `work`, each item a box, a size and a step, at `rate` bytes a second a box.

    A box with fewer `cores` than lanes uses only so many, and their share of the rate. While the work
    `gives_way`, each box uses one lane, and all together start only a few steps a second.
    """
    queues = defaultdict(list)
    for box, size, step in work:
        queues[box].append((size, step))
    stop, turns, gate = time.monotonic() + WAVE, asyncio.Semaphore(_BOXES_AT_ONCE), asyncio.Lock()

    async def lane(queue: Iterator[tuple[int, Step]], is_first: bool) -> None:
        async with turns:
            while (is_first or not gives_way()) and (item := next(queue, None)):
                async with gate:
                    if time.monotonic() > stop:
                        return
                    if gives_way():
                        await asyncio.sleep(_YIELDING)
                (size, step), start = item, time.monotonic()
                await step()
                await pace(start, size, rate, lanes)

    shared = {box: iter(queue) for box, queue in queues.items()}
    await all_of(
        lane(shared[box], is_first=not at)
        for box in shared
        for at in range(min(lanes, cores.get(box) or lanes))
    )
