"""Asking another peer when one fails or is slow."""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable, Iterable
from typing import TypeVar

from medoid.errors import Unavailable
from medoid.net.loops import for_callers

T = TypeVar("T")

_LOOK_AGAIN = 0.1  # whether another race has given its spare back


class Hedges:
    """How many spare attempts some races may have under way, all together.

    When one peer is slow a few are enough. When all are, a timer alone would multiply the load.
    """

    def __init__(self, at_once: int) -> None:
        self.free = at_once

    async def first_answer(self, attempts: Iterable[Callable[[], Awaitable[T]]], wait: float, what: str) -> T:
        """Start each attempt when the last has failed or has run for `wait` seconds, until one succeeds."""
        unused, running, failures = iter(attempts), set[asyncio.Future[T]](), list[str]()
        spares, last_start = 0, 0.0

        def add() -> bool:
            nonlocal last_start
            if (start := next(unused, None)) is None:
                last_start = math.inf
                return False
            running.add(for_callers(start()))
            last_start = time.monotonic()
            return True

        try:
            while True:
                while len(running) <= spares and add():
                    pass
                if not running:
                    raise Unavailable(f"{what}: {'; '.join(failures[:3]) or 'no node is up'}"[:1000])
                if self.free and time.monotonic() >= last_start + wait and add():
                    self.free -= 1
                    spares += 1
                # A thousand races may be waiting for a spare, so each looks ever more seldom.
                due = last_start + wait - time.monotonic()
                rest = min(max(due, min(-due / 4, 10 * _LOOK_AGAIN), _LOOK_AGAIN), 60)
                done, _ = await asyncio.wait(running, timeout=rest, return_when=asyncio.FIRST_COMPLETED)
                for attempt in done:
                    running.remove(attempt)
                    try:
                        return attempt.result()
                    except Unavailable as error:
                        failures.append(str(error))
                        # Its frames and the task form a cycle, which would keep all that was sent.
                        error.__traceback__ = error.__context__ = error.__cause__ = None
        finally:
            self.free += spares
            for attempt in running:
                attempt.cancel()
