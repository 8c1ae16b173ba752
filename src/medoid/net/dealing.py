"""Dealing pieces of work that any node can do, and dealing them again when a node fails."""

import asyncio
import random
import time
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Coroutine, Mapping, Sequence
from functools import lru_cache
from typing import Any, NoReturn, TypeVar
from urllib.parse import urlsplit

from medoid.errors import Busy, Unavailable
from medoid.net.loops import first_of
from medoid.net.peers import Peers, Unreachable

T = TypeVar("T")

_PATIENCE = 600.0  # seconds without progress, for which nobody may be there to run it again
_RETRIED_FOR = 30.0  # seconds, if nodes that answer say that it cannot be done
_LEAST_TRIES = 3
_MOST_DEATHS = 3
_REST = 1.0

_Waiter = asyncio.Future[str]


class GivenUp(Unavailable):
    """It has been tried for long enough."""


class Dealer:
    def __init__(self, peers: Peers, places: Callable[[], Mapping[str, int]]) -> None:
        """`places` gives the nodes' URLs, each with how many pieces it takes at once."""
        self._peers = peers
        self._places = places
        self._busy = Counter[str]()
        self._resting: dict[str, float] = {}
        self._queue = deque[_Waiter]()
        self._near = defaultdict[str | None, deque[_Waiter]](deque)
        self._next_deal: asyncio.Handle | None = None
        self.progressed()

    def progressed(self) -> None:
        self._give_up = time.monotonic() + _PATIENCE

    async def run(
        self,
        work: Callable[[str], Coroutine[Any, Any, T]],
        what: str,
        near: str = "",
        got_to: Callable[[], object] = tuple,
        holders: Sequence[str] = (),
    ) -> T:
        """`work(url)`, in the order of the calls, but first for the nodes on the host of the URL `near`.

        The nodes with the URLs `holders`, which have its rows, come before even those.
        Failures are counted anew whenever `got_to` shows that the work has moved on.
        """
        failures, deaths, cause = list[float](), 0, ""
        while True:
            url = await self._take(_host(near), *holders)
            began, was_up, position = time.monotonic(), False, got_to()
            try:
                was_up = not deaths or await self._peers.probe(url)
                result = await (first_of(work(url), self._deadline(cause)) if failures else work(url))
                self.progressed()
                return result
            except Unavailable as error:
                now = time.monotonic()
                self._resting[url] = now + _REST
                if isinstance(error, Unreachable):
                    # A file that ends the process which reads it must not end them all, one by one.
                    deaths += was_up and await self._peers.is_gone(url)
                    if deaths > _MOST_DEATHS:
                        raise GivenUp(f"{deaths} nodes have ended while they worked on {what}") from None
                elif not isinstance(error, Busy):
                    is_recent = failures and began - failures[-1] < _PATIENCE and position == got_to()
                    failures, cause = [*failures, now] if is_recent else [now], str(error)
                is_hopeless = len(failures) >= _LEAST_TRIES and failures[-1] - failures[0] > _RETRIED_FOR
                if is_hopeless or now > self._give_up:
                    raise GivenUp(error) from None
            finally:
                self._give_back(url)
            await asyncio.sleep(_REST * min(len(failures), 4))

    async def _deadline(self, cause: str) -> NoReturn:
        """A first try may be long, as it fails by itself on a silent store. Later ones share the rest."""
        while (left := self._give_up - time.monotonic()) > 0:
            await asyncio.sleep(left)
        raise GivenUp(cause)

    async def _take(self, *near: str | None) -> str:
        waiter = asyncio.get_running_loop().create_future()
        self._queue.append(waiter)
        for host_or_url in near:
            self._near[host_or_url].append(waiter)
        self._deal_after(0)
        try:
            return await waiter
        except asyncio.CancelledError:
            if not waiter.cancelled() and not waiter.exception():
                self._give_back(waiter.result())
            raise

    def _give_back(self, url: str) -> None:
        self._busy[url] -= 1
        self._deal_after(0)

    def _deal_after(self, seconds: float) -> None:
        if self._next_deal:
            self._next_deal.cancel()
        self._next_deal = asyncio.get_running_loop().call_later(seconds, self._deal)

    def _deal(self) -> None:
        if not _first(self._queue):
            return
        now = time.monotonic()
        free = sorted(
            (place, random.random(), url)
            for url, places in self._places().items()
            for place in range(self._busy[url], places)
            if self._resting.get(url, 0) < now and self._peers.answers(url)
        )
        left = [url for *_, url in free if not self._give(url, self._near[url])]
        left = [url for url in left if not self._give(url, self._near[_host(url)])]
        for url in left:
            self._give(url, self._queue)
        if waiter := _first(self._queue):
            if now > self._give_up and not self._busy.total():
                waiter.set_exception(GivenUp("no node is up"))
            self._deal_after(_REST / 4)

    def _give(self, url: str, queue: deque[_Waiter]) -> bool:
        if waiter := _first(queue):
            self._busy[url] += 1
            waiter.set_result(url)
        return waiter is not None


def _first(queue: deque[_Waiter]) -> _Waiter | None:
    while queue and queue[0].done():
        queue.popleft()
    return queue[0] if queue else None


@lru_cache(1 << 14)
def _host(url: str) -> str | None:
    return urlsplit(url).hostname
