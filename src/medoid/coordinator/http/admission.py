"""Letting requests in at the pace at which they are served, each team in its turn.

Whole requests wait, before they have cost anything. A queue further in, as for etcd, would also hold up the
coordinator's own rounds (journal/overload.md).
"""

import asyncio
import contextlib
import time
from collections import Counter, deque
from collections.abc import AsyncIterator, Hashable

from medoid.errors import Busy

RETRY_AFTER = 1  # seconds
_PLACES = 192
_MOST_OF_ONE, _LEAST_OF_EACH = 128, 4
_HELD_AT_MOST = 3.0  # seconds; a request that takes longer is waiting for something other than this process
_SHED_AFTER = 4.0  # that the first in a line has waited
_LONGEST_WAIT = 20.0
_LONGEST_LINE = 4096
_IN_ONE_TURN = 4  # of the event loop, which must stay short: a read takes dozens of them


class Overloaded(Busy):
    def __init__(self) -> None:
        super().__init__("this team's requests come faster than they can be served: try again shortly")


class Admission:
    def __init__(self) -> None:
        self._held = Counter[Hashable]()
        self._lines: dict[Hashable, deque[tuple[float, asyncio.Future[None]]]] = {}
        self._let_in = 0
        """In this turn of the event loop."""

    @contextlib.asynccontextmanager
    async def place(self, line: Hashable, lingers: bool = False) -> AsyncIterator[None]:
        """One that `lingers`, as a long poll does, waits its turn but keeps no place."""
        await self._enter(line)
        is_held = True

        def leave() -> None:
            nonlocal is_held
            if is_held:
                is_held = False
                self._leave(line)

        timer = asyncio.get_running_loop().call_later(0 if lingers else _HELD_AT_MOST, leave)
        try:
            yield
        finally:
            timer.cancel()
            leave()

    async def _enter(self, line: Hashable) -> None:
        waiting, now = self._lines.setdefault(line, deque()), time.monotonic()
        if waiting and (now - waiting[0][0] > _SHED_AFTER or len(waiting) >= _LONGEST_LINE):
            raise Overloaded
        waiting.append(own := (now, asyncio.get_running_loop().create_future()))
        self._admit()
        if (turn := own[1]).done():
            return
        try:
            await asyncio.wait([turn], timeout=_LONGEST_WAIT)
            if not turn.done():
                raise Overloaded
        except BaseException:
            if turn.done():
                self._leave(line)
            else:
                waiting.remove(own)
                if not waiting:
                    del self._lines[line]
            raise

    def _leave(self, line: Hashable) -> None:
        self._held[line] -= 1
        self._admit()

    def _admit(self) -> None:
        while self._lines and self._let_in < _IN_ONE_TURN:
            line = min(self._lines, key=self._held.__getitem__)
            if self._held[line] >= (_MOST_OF_ONE if self._held.total() < _PLACES else _LEAST_OF_EACH):
                return
            (waiting := self._lines.pop(line)).popleft()[1].set_result(None)
            if waiting:
                self._lines[line] = waiting  # now the last among equals
            self._held[line] += 1
            self._let_in += 1
            if self._let_in == 1:
                asyncio.get_running_loop().call_soon(self._next_turn)

    def _next_turn(self) -> None:
        self._let_in = 0
        self._admit()
