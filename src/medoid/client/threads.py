"""Work on several threads, also in a thread that outlives the main one, where Python's pools take none."""

import threading
from collections import deque
from collections.abc import Callable, Iterable
from contextlib import suppress
from typing import TypeVar

T = TypeVar("T")


def each_on_threads(work: Callable[[T], object], items: Iterable[T], threads: int) -> None:
    """Nothing is begun after the first failure, which is raised once all that was begun has ended."""
    waiting, failures = deque(items), list[BaseException]()

    def run() -> None:
        while not failures:
            try:
                item = waiting.popleft()
            except IndexError:
                return
            try:
                work(item)
            except BaseException as error:
                failures.append(error)

    helpers = []
    try:
        with suppress(RuntimeError):  # Python 3.12 starts no thread once the main one has ended
            for _ in range(min(threads, len(waiting)) - 1):
                (helper := threading.Thread(target=run)).start()
                helpers.append(helper)
        run()
    finally:
        waiting.clear()
        for helper in helpers:
            helper.join()
    if failures:
        raise failures[0]
