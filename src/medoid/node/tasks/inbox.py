"""The slices that one task pulls: one call to each crew, or several if the crews are few."""

import asyncio
import random
import zlib
from collections import defaultdict
from collections.abc import Awaitable, Callable, Hashable, Iterable, Mapping

import pyarrow as pa

from medoid.net.loops import for_callers
from medoid.net.peers import Peers
from medoid.node.tasks.exchange import Exchange
from medoid.protocol.outputs import Slice, Slices

_PULLS_A_CORE = 4  # with many more into one machine, packets are lost
_LOOK_EVERY = 0.05

Watch = Callable[[Iterable[pa.Table]], Awaitable[None]]
"""It is shown all that has come so far, and raises if there is no room for it."""


class Inbox:
    """It outlasts a try that finds some slices lost or late, so that the next pulls only what it lacks."""

    def __init__(self, url: str, crew: int, peers: Peers, exchange: Exchange, cores: int) -> None:
        """`cores` is the task's part of its box."""
        self._url = url
        self._crew = crew
        self._peers = peers
        self._exchange = exchange
        self._at_once = _PULLS_A_CORE * cores
        self._turns = asyncio.Semaphore(self._at_once)
        self._pulls: dict[Slice, tuple[str, asyncio.Task[None]]] = {}
        """The last call for each slice, and whom it asked."""
        self._reported: set[asyncio.Task[None]] = set()
        self._tables: dict[Hashable, pa.Table] = {}

    def __getitem__(self, wanted: Slice) -> pa.Table:
        return self._tables[wanted.content]

    def close(self) -> None:
        for _, pull in self._pulls.values():
            pull.cancel()

    async def fill(self, job: str, crews: Mapping[Slice, int], watch: Watch | None = None) -> list[Slice]:
        """Pull slices from their crews, and return those that did not come.

        The first time that only silent crews are left it returns, with their calls still under way: the
        driver may know better, and if it does not, nothing is lost.
        """
        lacking = self._lacking(list(crews))
        by_crew = defaultdict[int, list[Slice]](list)
        for each in lacking:
            if each not in self._pulls or self._pulls[each][1].done():
                by_crew[crews[each]].append(each)
        step = max(self._at_once // max(len(by_crew), 1), 1)
        calls = [
            (crew, of[first::step]) for crew, of in by_crew.items() for first in range(min(step, len(of)))
        ]
        # If every merger went through the crews in one order, they would all wait on the same few.
        for crew, wanted in random.sample(calls, len(calls)):
            asked = self._url if crew == self._crew else self._gateway(wanted)
            pull = for_callers(self._pull(asked, Slices(job, wanted)))
            self._pulls |= dict.fromkeys(wanted, (asked, pull))

        asked_by = {pull: asked for asked, pull in map(self._pulls.__getitem__, lacking)}
        left = set(asked_by)
        while True:
            if watch:
                await watch(self._tables.values())
            if not left:
                break
            done, left = await asyncio.wait(left, timeout=_LOOK_EVERY)
            for pull in done:
                pull.result()
            if left - self._reported and not any(self._peers.answers(asked_by[pull]) for pull in left):
                self._reported |= left
                break
        return self._lacking(lacking)

    def _lacking(self, wanted: list[Slice]) -> list[Slice]:
        return [each for each in wanted if each.content not in self._tables]

    def _gateway(self, wanted: list[Slice]) -> str:
        """The same one each time, so that its connection is used again, but others for other nodes."""
        holders = sorted({each.holder for each in wanted})
        holders = list(filter(self._peers.answers, holders)) or holders
        return holders[zlib.crc32(self._url.encode()) % len(holders)]

    async def _pull(self, asked: str, slices: Slices) -> None:
        async with self._turns:
            if asked == self._url:
                found = await self._exchange.of_crew(slices)
            else:
                found = await self._exchange.through(asked, slices)
        self._tables.update({each.content: table for each, table in found.items()})
