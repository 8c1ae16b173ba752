"""A pool of threads for code that users call. Python's own takes no work once the main thread has ended."""

import threading
from collections import deque
from collections.abc import Callable
from concurrent.futures import Executor, Future
from functools import partial
from typing import Any, TypeVar

T = TypeVar("T")


class Pool(Executor):
    """A thread ends as soon as it finds no work, so an idle pool never holds up the exit."""

    def __init__(self, threads: int) -> None:
        self._most, self._running = threads, 0
        self._waiting: deque[tuple[Future[Any], Callable[[], Any]]] = deque()
        self._changed = threading.Condition()

    def submit(self, work: Callable[..., T], /, *arguments: Any, **named: Any) -> Future[T]:
        future: Future[T] = Future()
        with self._changed:
            self._waiting.append((future, partial(work, *arguments, **named)))
        self._add_thread()
        return future

    def shutdown(self, wait: bool = True, *, cancel_futures: bool = False) -> None:
        with self._changed:
            while cancel_futures and self._waiting:
                self._waiting.popleft()[0].cancel()
        if wait:
            self._add_thread()  # Ctrl-C may have come before `submit` could
            with self._changed:
                self._changed.wait_for(lambda: not (self._waiting or self._running))

    def _add_thread(self) -> None:
        if self._waiting and self._running < self._most:
            try:
                threading.Thread(target=self._work).start()
            except RuntimeError:  # early releases of Python 3.12 start no thread by then either
                self._work()

    def _work(self) -> None:
        with self._changed:
            if self._running >= self._most:
                return
            self._running += 1
        while self._do_one():
            pass

    def _do_one(self) -> bool:
        with self._changed:
            if not self._waiting:
                self._running -= 1
                self._changed.notify_all()
                return False
            future, work = self._waiting.popleft()
        if future.set_running_or_notify_cancel():
            try:
                future.set_result(work())
            except BaseException as error:
                future.set_exception(error)
        return True
