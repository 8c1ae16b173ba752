"""Spreads a task's work over its threads."""

import contextvars
from collections.abc import Callable, Iterable
from typing import TypeVar

from medoid.pool import Pool

Item = TypeVar("Item")
Result = TypeVar("Result")


def map_in_threads(work: Callable[[Item], Result], items: Iterable[Item], threads: int) -> list[Result]:
    """With one thread it stays in the caller's: a pool would pass the GIL back and forth for each item."""
    if threads == 1:
        return list(map(work, items))
    context = contextvars.copy_context()  # so that they are stopped with their task
    with Pool(threads) as pool:
        return list(pool.map(lambda item: context.copy().run(work, item), items))
