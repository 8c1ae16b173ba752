"""Giving an import's last feeds a second reader. Whichever makes the next part first goes on alone."""

import asyncio
import heapq
import math
import secrets
from collections.abc import Callable, Container, Coroutine, Sequence
from typing import Any

from msgspec.structs import replace

from medoid.errors import Error, Unavailable
from medoid.net.dealing import Dealer
from medoid.net.loops import all_of, for_callers, running
from medoid.readers.orders import Part, ReadPart

_LOOK_EVERY = 10.0  # seconds
_SHARE = 0.1  # of all feeds, which have a second reader at once
_RACED = 3  # parts, within which it must win

Make = Callable[[str, ReadPart], Coroutine[Any, Any, Part]]
"""Has the node at that URL write a part, or compare it if it has been written."""


class Feed:
    def __init__(
        self, dealer: Dealer, first: ReadPart, make: Make, count: Callable[[ReadPart, Part], None]
    ) -> None:
        """`count` hears of each part once, in order."""
        self._dealer, self._make, self._count = dealer, make, count
        self._last, self._parts = first, 0
        self.rows_left = sum(shard.rows_kept for shard in first.shards)
        self.has_ended = False
        self._readers: dict[str, asyncio.Task[None]] = {}
        self.leader = first.feed
        self._looks = self._parts_then = 0
        self._waited = self._most_waited = 0  # looks, for this part and for an earlier one

    async def read(self) -> None:
        self._start(self._last, self._last.shards[0].files[0].origin)
        try:
            while not self.has_ended:
                await asyncio.wait([reading := self._readers[leader := self.leader]])
                if leader == self.leader:
                    reading.result()
        finally:
            self.has_ended = True
            self._keep_only(None)

    def race(self) -> None:
        """Ever more seldom, since the files' server may be slow. A stall starts the count again."""
        self._looks, self._waited = self._looks + 1, self._waited + 1
        is_stuck = self._waited > 2 * self._most_waited + 1
        if (self._waited if is_stuck else self._looks).bit_count() > 1:
            return
        self._parts_then = self._parts
        if self._last.can_skip or is_stuck:  # or the second would first have to read all the earlier parts
            self._keep_only(self.leader)
            # From the last part that was made, which shows that it reads the same rows.
            self._start(replace(self._last, feed=secrets.token_hex(8), skips=self._last.can_skip))

    def _start(self, first: ReadPart, near: str = "") -> None:
        order, name = first, first.feed

        async def read_on(url: str) -> None:
            nonlocal order
            while not self.has_ended:
                try:
                    # In a task of its own, with whose end its claim on the quota ends.
                    part = await asyncio.create_task(self._make(url, order))
                except Unavailable as error:
                    raise error if name == self.leader else Error("only the leader is dealt again") from None
                if order.number == self._parts and name in self._readers:
                    self._take(order, part)
                order = order.after(part)

        what = first.shards[0].files[0].name
        self._readers[name] = for_callers(self._dealer.run(read_on, what, near, lambda: order.number))

    def _take(self, order: ReadPart, part: Part) -> None:
        self._count(order, part)
        self._last, self._parts, self.has_ended = order, self._parts + 1, part.is_last
        self._waited, self._most_waited = 0, max(self._most_waited, self._waited)
        self.rows_left -= part.rows + part.skipped_rows
        if order.feed != self.leader or self._parts >= self._parts_then + _RACED:
            self.leader = order.feed
            self._keep_only(order.feed)

    def _keep_only(self, kept: str | None) -> None:
        for name in self._readers.keys() - {kept}:
            self._readers.pop(name).cancel()


async def read_all(feeds: Sequence[Feed], at_nodes: Container[str]) -> None:
    """`at_nodes` names the readers that wait for their nodes. A second would only add to any other wait."""

    async def race_the_last() -> None:
        while True:
            await asyncio.sleep(_LOOK_EVERY)
            left = [feed for feed in feeds if not feed.has_ended]
            if 2 * len(left) <= len(feeds) + 1:  # before that no node is idle
                slow = (feed for feed in left if feed.leader in at_nodes)
                for feed in heapq.nlargest(math.ceil(_SHARE * len(feeds)), slow, lambda it: it.rows_left):
                    feed.race()

    async with running(race_the_last()):
        await all_of(feed.read() for feed in feeds)
