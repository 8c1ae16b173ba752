"""Ways to run work on the event loop: repeated, side by side, in turns or shared."""

import asyncio
import contextlib
import logging
import os
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Hashable, Iterable
from typing import Any, Generic, TypeVar

from medoid.errors import Unavailable

log = logging.getLogger(__name__)
T = TypeVar("T")
_BETWEEN_BREATHS = 250
_NAP, _NAP_EVERY = 0.0001, 0.002  # seconds
_started: set[asyncio.Future] = set()  # the event loop holds tasks only weakly


def in_background(work: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
    """Start work whose end nobody need await. If it fails, the log says so at once."""

    def report(task: asyncio.Task[T]) -> None:
        if not task.cancelled() and (error := task.exception()):
            _log_failure(getattr(work, "__qualname__", "a task"), error)

    (task := for_callers(work)).add_done_callback(report)
    return task


def for_callers(work: Awaitable[T]) -> asyncio.Task[T]:
    """Start work whose outcome matters only to those who await it. They may all have left when it fails."""
    _started.add(task := asyncio.ensure_future(work))
    task.add_done_callback(_forget)
    return task


def _forget(task: asyncio.Future) -> None:
    _started.discard(task)
    if not task.cancelled():
        task.exception()


def _log_failure(name: str, error: BaseException) -> None:
    if isinstance(error, Unavailable):
        log.warning("%s must wait: %s", name, error)
    elif isinstance(error, OSError):  # such as no file descriptors
        log.warning("%s must wait: %r", name, error)
    else:
        log.error("%s failed", name, exc_info=error)


async def every(seconds: float, step: Callable[[], Awaitable[object]]) -> None:
    """Run `step` for ever, resting between runs. A failed run is logged, and the next one tries again."""
    while True:
        try:
            await step()
        except Exception as error:
            _log_failure(step.__qualname__, error)
        except asyncio.CancelledError:
            if (task := asyncio.current_task()) is None or task.cancelling():
                raise
            log.warning("%s awaited work that was cancelled", step.__qualname__)
        await until_beat(seconds)


async def until_beat(seconds: float) -> None:
    """About so long. A process's loops wake together, so that their reads of the catalog share a trip."""
    now, beat = asyncio.get_running_loop().time(), min(seconds, 1.0)
    offset = os.getpid() * 0.618 % 1  # or all the processes of a box would wake together
    late = (now + offset + seconds + beat / 2) % beat - beat / 2 if beat else 0
    await asyncio.sleep(seconds - late)


@contextlib.asynccontextmanager
async def running(*work: Coroutine[Any, Any, object]) -> AsyncIterator[None]:
    """Keep coroutines running for the length of a block. If one fails, the block ends with its error."""
    failures: list[BaseException] = []

    def ended(task: asyncio.Task[object]) -> None:
        if is_open and not failures and (failure := _failure(task)):
            failures.append(failure)
            stop.reschedule(0)

    tasks, is_open = [asyncio.create_task(coroutine) for coroutine in work], True
    try:
        async with asyncio.timeout(None) as stop:
            for task in tasks:
                task.add_done_callback(ended)
            yield
    except TimeoutError:
        if not stop.expired():
            raise
    finally:
        is_open = False
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
    if stop.expired():
        raise failures[0]


def _failure(task: asyncio.Task[object]) -> BaseException | None:
    if not task.cancelled():
        return task.exception()
    return None if task.cancelling() else RuntimeError(f"{task.get_coro()} awaited what was cancelled")


async def all_of(work: Iterable[Awaitable[T]]) -> list[T]:
    """Like `asyncio.gather`, but one failure cancels the rest."""
    tasks = [for_callers(item) for item in work]
    try:
        return await asyncio.gather(*tasks)
    finally:
        for task in tasks:
            task.cancel()


async def first_of(*work: Coroutine[Any, Any, T]) -> T:
    """The outcome of whichever ends first. The others are cancelled."""
    tasks = [asyncio.create_task(coroutine) for coroutine in work]
    try:
        done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        return next(task for task in tasks if task in done).result()
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)


async def breathing(items: Iterable[T], parts: Callable[[T], int] | None = None) -> AsyncIterator[T]:
    """The items, with pauses in which the event loop answers heartbeats and inserts.

    Each of an item's `parts` counts as one more.
    """
    napped, count = time.monotonic(), 0
    for item in items:
        yield item
        count += 1 + parts(item) if parts else 1
        if count >= _BETWEEN_BREATHS:
            count = 0
            if time.monotonic() - napped > _NAP_EVERY:
                # A loop that never idles takes the GIL back before a waiting thread has woken, for seconds.
                time.sleep(_NAP)
                napped = time.monotonic()
            await asyncio.sleep(0)


class SingleFlight(Generic[T]):
    """Callers that ask for one key at the same time share one run, which is cancelled when all have left."""

    def __init__(self) -> None:
        self._flights: dict[Hashable, tuple[asyncio.Future[T], set[object]]] = {}

    async def run(self, key: Hashable, work: Callable[[], Awaitable[T]]) -> T:
        flight = self._flights.get(key)
        if flight is None or flight[0].done():
            flight = self._flights[key] = for_callers(work()), set()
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


class Lingering(Generic[T]):
    """One run for each key, which no caller can cancel. A success also answers for some seconds more."""

    def __init__(self, seconds: float) -> None:
        self._seconds = seconds
        self._runs: dict[Hashable, asyncio.Future[T]] = {}

    def start(self, key: Hashable, work: Callable[[], Awaitable[T]]) -> asyncio.Future[T]:
        """Await it under `asyncio.shield`."""

        def ended(run: asyncio.Future[T]) -> None:
            if run.cancelled() or run.exception():
                del self._runs[key]
            else:
                run.get_loop().call_later(self._seconds, self._runs.pop, key)

        if key not in self._runs:
            self._runs[key] = for_callers(work())
            self._runs[key].add_done_callback(ended)
        return self._runs[key]
