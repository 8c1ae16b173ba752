"""Taking a feed from a node that is alive, but far slower than the others."""

import asyncio
import statistics
import time
from collections import Counter, deque
from collections.abc import Coroutine
from typing import Any, TypeVar

from medoid.errors import Busy
from medoid.net.loops import first_of

T = TypeVar("T")

_LEAST_WAIT = 10.0
_TIMES_SLOWER = 8
_MOST_MOVES = 3  # of one feed. After that its server is more likely slow


class Pace:
    def __init__(self) -> None:
        self._times = deque[float](maxlen=64)
        self._moves = Counter[int]()
        self._open = self._most_open = 0

    async def kept(self, feed: int, number: int, reading: Coroutine[Any, Any, T]) -> T:
        """The outcome of reading that part of the feed, or `Busy`, upon which the feed is dealt again."""
        began = time.monotonic()

        def is_late() -> bool:
            if not self._times or 2 * self._open > self._most_open + 1:  # all may be slow, and none is idle
                return False
            # The next node must first read the earlier parts again.
            return time.monotonic() - began > statistics.median(self._times) * (_TIMES_SLOWER + number)

        async def until_late() -> T:
            await asyncio.sleep(_LEAST_WAIT * 2 ** self._moves[feed])
            while not is_late():
                await asyncio.sleep(_LEAST_WAIT / 4)
            self._moves[feed] += 1
            raise Busy("a node is far slower than the others")

        self._open += 1
        self._most_open = max(self._most_open, self._open)
        try:
            outcome = await (first_of(reading, until_late()) if self._moves[feed] < _MOST_MOVES else reading)
        finally:
            self._open -= 1
        self._times.append(time.monotonic() - began)
        return outcome
