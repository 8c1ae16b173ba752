"""Asking another peer when one fails or is slow."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Iterable
from typing import Generic, Self, TypeVar

from medoid.errors import Unavailable

T = TypeVar("T")

_LOOK_AGAIN = 0.1  # whether another race has given its spare back
_started: set[asyncio.Future] = set()  # the event loop holds tasks only weakly


class Hedges:
    """How many spare attempts some races may have under way, all together.

    When one peer is slow a few are enough. When all are, a timer alone would multiply the load.
    """

    def __init__(self, at_once: int) -> None:
        self.free = at_once

    async def first_answer(self, attempts: Iterable[Callable[[], Awaitable[T]]], wait: float, what: str) -> T:
        """Start each attempt when the last has failed or has run for `wait` seconds, until one succeeds."""
        started = (attempt() for attempt in attempts)
        with Race(lambda: next(started, None), 1, wait, self, what) as race:
            return await race.answer()


class Race(Generic[T]):
    """Keeps an attempt under way for each answer that is still wanted, and adds a spare after each `wait`
    seconds. `start` gives the next attempt, if there is one now. Leaving the block cancels what still runs.
    """

    def __init__(
        self, start: Callable[[], Awaitable[T] | None], wanted: int, wait: float, hedges: Hedges, what: str
    ) -> None:
        self.wait = wait
        self._start = start
        self._wanted = wanted
        self._hedges = hedges
        self._what = what
        self._running: set[asyncio.Future[T]] = set()
        self._failures: list[str] = []
        self._spares = 0
        self._last_start = 0.0

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._hedges.free += self._spares
        for attempt in self._running:
            attempt.cancel()

    async def answer(self) -> T:
        """The next success. Raises Unavailable once every attempt has failed with that."""
        while True:
            for attempt in [attempt for attempt in self._running if attempt.done()]:
                self._running.remove(attempt)
                try:
                    result = attempt.result()
                except Unavailable as error:
                    self._failures.append(str(error))
                else:
                    self._wanted -= 1
                    return result
            self._fill()
            if not self._running:
                raise Unavailable(f"{self._what}: {'; '.join(self._failures[:3]) or 'no node is up'}"[:1000])
            if self._hedges.free and time.monotonic() >= self._last_start + self.wait and self._add():
                self._hedges.free -= 1
                self._spares += 1
            rest = min(max(self._last_start + self.wait - time.monotonic(), _LOOK_AGAIN), 60)
            await asyncio.wait(self._running, timeout=rest, return_when=asyncio.FIRST_COMPLETED)

    def let_run(self) -> None:
        """Leave the attempts for the remaining answers to end by themselves."""
        self._running = {attempt for attempt in self._running if not (attempt.done() and attempt.exception())}
        self._fill()
        self._running = set()

    def _fill(self) -> None:
        while len(self._running) < self._wanted + self._spares and self._add():
            pass

    def _add(self) -> bool:
        if (work := self._start()) is None:
            return False
        attempt = asyncio.ensure_future(work)
        attempt.add_done_callback(_forget)
        _started.add(attempt)
        self._running.add(attempt)
        self._last_start = time.monotonic()
        return True


def _forget(attempt: asyncio.Future) -> None:
    _started.discard(attempt)
    if not attempt.cancelled():
        attempt.exception()  # or asyncio would log the failure of a loser
