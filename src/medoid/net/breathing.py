"""Long loops that share the event loop."""

import asyncio
from collections.abc import AsyncIterator, Iterable
from typing import TypeVar

T = TypeVar("T")
_BETWEEN_BREATHS = 250


async def breathing(items: Iterable[T]) -> AsyncIterator[T]:
    """The items, with pauses in which the event loop answers heartbeats and inserts."""
    for count, item in enumerate(items, 1):
        yield item
        if count % _BETWEEN_BREATHS == 0:
            await asyncio.sleep(0)
