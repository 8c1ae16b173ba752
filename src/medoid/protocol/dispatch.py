"""The sending end of the lines to nodes. Drivers use it, and so does a node that passes tasks on."""

import asyncio
import itertools
import logging
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from typing import Any

import aiohttp

from medoid.errors import Error, Unavailable
from medoid.net.lines import BEAT, Line
from medoid.net.peers import PING_AFTER, Peers
from medoid.protocol.tasks import LINE, Cancel, Copied, Failed, News, Order, Release, Run, Start

log = logging.getLogger(__name__)
_numbers = itertools.count()


@dataclass(eq=False, slots=True)
class Ticket:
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

    def start(self, via: str, tickets: list[Ticket]) -> None:
        """Start tasks of one order and one beat, through a node of their site."""
        link, first = self.connect(via), tickets[0]
        link.add(tickets)
        link.line.send(Run(first.order, {ticket.number: ticket.start for ticket in tickets}, first.beat))

    def cancel(self, ticket: Ticket) -> None:
        if link := ticket.link:
            link.remove(ticket)
            link.expect()
            link.line.send(Cancel(ticket.number))

    def release(self, via: str, job: str, nodes: Iterable[str]) -> None:
        self.connect(via).line.send(Release(job, list(nodes)))

    def connect(self, url: str) -> "_Link":
        if url not in self._links:
            self._links[url] = _Link(self._peers, url, self._broken)
        return self._links[url]

    def _broken(self, link: "_Link", error: Error) -> None:
        """Tasks on other nodes may be running still, and those nodes are now asked themselves."""
        del self._links[link.url]
        for ticket in list(link.tickets.values()):
            link.remove(ticket)
            if ticket.start.node != link.url and self._peers.is_up(ticket.start.node):
                self.start(ticket.start.node, [ticket])
            else:
                ticket.tell(Failed(error.status, str(error)))


class _Link:
    def __init__(self, peers: Peers, url: str, broken: Callable[["_Link", Error], None]) -> None:
        self.url = url
        self.line = Line(tuple[int, News])
        self.tickets: dict[int, Ticket] = {}
        self._peers = peers
        self._broken = broken
        self._deadline: asyncio.Timeout | None = None
        self.task = asyncio.create_task(self._run())

    def add(self, tickets: list[Ticket]) -> None:
        for ticket in tickets:
            ticket.number, ticket.link = next(_numbers), self
            self.tickets[ticket.number] = ticket
        self.expect()

    def remove(self, ticket: Ticket) -> None:
        ticket.link = None
        del self.tickets[ticket.number]

    def expect(self) -> None:
        """Call it when the tickets have changed. An idle line is silent, and that is no sign of trouble."""
        if self._deadline and self.tickets:
            beat = min(ticket.beat for ticket in self.tickets.values())
            self._peers.expect(self.url, self._deadline, beat * PING_AFTER / BEAT)
        elif self._deadline:
            self._peers.stop_expecting(self.url, self._deadline)

    def _take(self, messages: list[tuple[int, News]]) -> None:
        self._peers.heard(self.url)
        for number, news in messages:
            if ticket := self.tickets.get(number):
                if not isinstance(news, Copied):
                    self.remove(ticket)
                ticket.tell(news)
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
                    if self.tickets:
                        raise ConnectionResetError("it hung up")
            except Unavailable as unreachable:
                error = unreachable
            except Exception as fault:  # or its tickets would be awaited for ever
                log.exception("the line to %s failed", self.url)
                error = Error(f"internal error: {fault!r}")
            self._deadline = None
            self._broken(self, error)
        finally:
            if socket is not None:
                await socket.close()
