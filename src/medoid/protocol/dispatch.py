"""The sending end of the lines to nodes. Drivers use it, and so does a node that passes tasks on."""

import asyncio
import itertools
import logging
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from typing import Any

import aiohttp
from msgspec.structs import replace

from medoid.errors import Error, Unavailable
from medoid.net.lines import BEAT, Line
from medoid.net.loops import in_background
from medoid.net.peers import PING_AFTER, Peers
from medoid.protocol.files import PartitionRef
from medoid.protocol.tasks import LINE, LONG, Cancel, Copied, Failed, Move, News, Order, Release, Run, Start

log = logging.getLogger(__name__)
_numbers = itertools.count()
_PLACES = 32  # for long fields, at the other end of each line


@dataclass(eq=False, slots=True)
class Slip:
    """One attempt. `tell` hears of its end once, unless it is cancelled first."""

    order: Order
    start: Start
    tell: Callable[[News], None]
    beat: float = BEAT
    number: int = 0
    link: "_Link | None" = None


class Dispatcher:
    def __init__(self, peers: Peers) -> None:
        self._peers = peers
        self._links: dict[str, _Link] = {}

    async def run(self) -> None:
        """Close the lines when this is cancelled."""
        try:
            await asyncio.Event().wait()
        finally:
            links = [link.task for link in self._links.values()]
            for link in links:
                link.cancel()
            await asyncio.gather(*links, return_exceptions=True)

    def start(self, via: str, slips: list[Slip]) -> None:
        """Start tasks of one order and one beat, through a node of their crew."""
        link, first = self.connect(via), slips[0]
        link.add(slips)
        long = {name: link.shortened(getattr(first.order, name)) for name in LONG}
        order = replace(first.order, **dict.fromkeys(LONG, b""))
        link.line.send(Run(order, {slip.number: slip.start for slip in slips}, first.beat, long))

    def cancel(self, slip: Slip, is_needless: bool = False) -> None:
        if link := slip.link:
            link.remove(slip)
            link.expect()
            link.line.send(Cancel(slip.number, is_needless))

    def move(self, slip: Slip, partition: PartitionRef) -> None:
        slip.start = replace(slip.start, partition=partition)
        if slip.link:
            slip.link.line.send(Move(slip.number, partition))

    def release(self, via: str, job: str, nodes: Iterable[str]) -> None:
        self.connect(via).line.send(Release(job, list(nodes)))

    def connect(self, url: str) -> "_Link":
        if url not in self._links:
            self._links[url] = _Link(self._peers, url, self._broken)
        return self._links[url]

    def _broken(self, link: "_Link", error: Error) -> None:
        """Tasks on other nodes may be running still, and those nodes are now asked themselves."""
        del self._links[link.url]
        for slip in list(link.slips.values()):
            link.remove(slip)
            if slip.start.node != link.url and self._peers.is_up(slip.start.node):
                self.start(slip.start.node, [slip])
            else:
                slip.tell(Failed(error.status, str(error)))


class _Link:
    def __init__(self, peers: Peers, url: str, broken: Callable[["_Link", Error], None]) -> None:
        self.url = url
        self.line = Line(tuple[int, News])
        self.slips: dict[int, Slip] = {}
        self._peers = peers
        self._broken = broken
        self._deadline: asyncio.Timeout | None = None
        self._places: dict[bytes, int] = {}
        """The last used last."""
        self.task = in_background(self._run())

    def shortened(self, long: bytes) -> tuple[int, bytes | None]:
        if (place := self._places.pop(long, None)) is not None:
            self._places[long] = place
            return place, None
        is_full = len(self._places) == _PLACES
        place = self._places[long] = (
            self._places.pop(next(iter(self._places))) if is_full else len(self._places)
        )
        return place, long

    def add(self, slips: list[Slip]) -> None:
        for slip in slips:
            slip.number, slip.link = next(_numbers), self
            self.slips[slip.number] = slip
        self.expect()

    def remove(self, slip: Slip) -> None:
        slip.link = None
        del self.slips[slip.number]

    def expect(self) -> None:
        """Call it when the slips have changed. An idle line is silent, and that is no sign of trouble."""
        if self._deadline and self.slips:
            beat = min(slip.beat for slip in self.slips.values())
            self._peers.expect(self.url, self._deadline, beat * PING_AFTER / BEAT)
        elif self._deadline:
            self._peers.stop_expecting(self.url, self._deadline)

    def _take(self, messages: list[tuple[int, News]]) -> None:
        self._peers.heard(self.url)
        for number, news in messages:
            if slip := self.slips.get(number):
                if not isinstance(news, Copied):
                    self.remove(slip)
                slip.tell(news)
        if messages:
            self.expect()

    async def _run(self) -> None:
        socket: aiohttp.ClientWebSocketResponse[Any] | None = None
        error: Error = Unavailable(f"{self.url} hung up")
        try:
            try:
                async with self._peers.watching(self.url, None) as deadline:
                    socket = await self._peers.open_line(self.url, LINE)
                    self._deadline = deadline
                    self.expect()
                    await self.line.carry(socket, self._take)
                    if self.slips:
                        raise ConnectionResetError("it hung up")
            except Unavailable as unreachable:
                error = unreachable
            except Exception as fault:  # or its slips would be awaited for ever
                log.exception("the line to %s failed", self.url)
                error = Error(f"internal error: {fault!r}")
            finally:  # also when cancelled, for tasks may still be started or cancelled on it
                self._deadline = None
            self._broken(self, error)
        finally:
            if socket is not None:
                await socket.close()
