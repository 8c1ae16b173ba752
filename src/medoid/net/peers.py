"""The calling side of the transport, which tells a paused peer from a busy one.

A call may rightly take minutes, so its deadline cannot find a dead peer. Instead a peer that has been
silent during a call is pinged, and its calls fail as soon as a ping goes unanswered. Any byte of
any reply counts as an answer.

Giving up a live peer wastes work and so adds to the load that made it slow. So the patience is longer at a
first contact, while answers are slow, and for a call that has run long. journal/busy-or-dead.md says more.
"""

import asyncio
import contextlib
import errno
import heapq
import math
import resource
import socket
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Callable, Iterable, Iterator, Mapping, Sequence
from contextvars import ContextVar
from dataclasses import dataclass, field
from functools import partial
from typing import Any, NamedTuple, Self

import aiohttp
import msgspec

from medoid.errors import Error, Unauthorized, Unavailable, from_status
from medoid.net.addresses import Address
from medoid.net.ailing import Ailing
from medoid.net.hangups import if_open
from medoid.net.loops import for_callers, in_background
from medoid.net.overload import Overload
from medoid.net.security import Security
from medoid.net.server import PING
from medoid.net.wire import SLICE, Body, Bulk, M, R, Rpc, read_body

CALLER = "Medoid-Caller"
PING_AFTER = 0.4
_PING_RARE_AFTER = 5.0  # the pings of thousands of joining nodes would leave no time for their joins
PATIENCE = 1.5
_FIRST_PATIENCE = 4.0  # a handshake comes first, and on some networks a first packet takes seconds
_MOST_PATIENCE = 6.0
_OVERLOAD_PATIENCE, _OVERLOAD_TIMES = 15.0, 4  # seconds; and times a call's own limit
_GRACE, _MOST_GRACE = 0.5, 10.0  # of the time that a call had run when its peer fell silent; seconds
_BULK_GRACE = 20.0  # seconds
_PINGS_A_TICK = 25
_SILENT_AFTER = 0.25  # of the patience
_MARGIN = 3  # times the slowest recent answer to a ping
_TICK = 0.1
_RETRIES = 50  # pings a second to all the peers that are down, while none comes back
_LONGEST_REST = 5.0  # seconds between those to one
_BRIEFLY = 30.0  # seconds for which a connection is kept
_MOST_IDLE = 8192  # connections in a pool
_NARROW = 128 << 10
"""A receive buffer, which the kernel doubles. Left to itself it grows to megabytes, and a few dozen answers
at once then overflow a queue on the way. Each loss of a last packet costs 0.2 s or more."""


class Unreachable(Unavailable):
    """A peer did not answer. The call may still take effect."""


_least_grace = ContextVar("least_grace", default=0.0)


@contextlib.contextmanager
def patiently(is_wanted: bool = True) -> Iterator[None]:
    """For bulk work on many machines, where slowness is far likelier than a failure, and retries add to it.

    The block's calls, and those of the tasks that it starts, outlast a long silence and get more time.
    """
    token = _least_grace.set(_BULK_GRACE * is_wanted)
    try:
        yield
    finally:
        _least_grace.reset(token)


class _Call(NamedTuple):
    ping_after: float
    began: float
    least_grace: float = 0.0

    def is_spared(self, heard_at: float) -> bool:
        return bool(self.least_grace) and time.monotonic() < max(heard_at, self.began) + self.least_grace


@dataclass
class _Peer:
    quiet_since: float = 0.0
    heard_at: float = -math.inf
    answers: int = 0
    calls: dict[asyncio.Timeout, _Call] = field(default_factory=dict)
    doomed: Sequence[asyncio.Timeout] = ()
    """The calls that were under way when it was given up, unless it has been heard since."""
    probe: asyncio.Task[bool] | None = None
    late_ping: asyncio.Task[None] | None = None

    def grace(self, call: _Call) -> float:
        return min(_GRACE * (self.heard_at - call.began), _MOST_GRACE)

    def ping_after(self) -> float:
        return min(max(call.ping_after, self.grace(call) / 2) for call in self.calls.values())

    def end_doomed_calls(self) -> None:
        silence = time.monotonic() - self.heard_at
        for deadline in self.doomed:
            call = None if deadline.expired() else self.calls.get(deadline)
            if call and silence >= self.grace(call) and not call.is_spared(self.heard_at):
                deadline.reschedule(0)


class _Pool(aiohttp.TCPConnector):
    """aiohttp keeps any number of idle connections. This keeps a quarter of the process's descriptors."""

    _room = 0

    def _release(self, key: Any, protocol: Any, *, should_close: bool = False) -> None:
        if should_close and protocol.is_connected() and protocol.transport.get_write_buffer_size():
            protocol.abort()  # closing waits for a paused peer, and one unsent slice keeps its whole body
        super()._release(key, protocol, should_close=should_close)
        self._room -= 1
        if self._room < 0:
            most = min(_MOST_IDLE, resource.getrlimit(resource.RLIMIT_NOFILE)[0] % 2**63 // 4)
            idle = [(since, its) for its in self._conns.values() for _, since in its]
            surplus = max(0, len(idle) - most * 7 // 8)
            for _, its in heapq.nsmallest(surplus, idle, key=lambda pair: pair[0]):
                its.popleft()[0].close()
            self._room = most - len(idle) + surplus


def open_session(security: Security, keep_seconds: float = 30, narrow: bool = False) -> aiohttp.ClientSession:
    connector = _Pool(
        limit=0,
        ssl=security.client_tls or True,
        keepalive_timeout=keep_seconds,
        socket_factory=partial(_socket_for, narrow=narrow),
    )
    return aiohttp.ClientSession(
        connector=connector,
        timeout=aiohttp.ClientTimeout(),
        cookie_jar=aiohttp.DummyCookieJar(),
        read_bufsize=4 * SLICE,
        skip_auto_headers=("Accept", "Accept-Encoding", "User-Agent"),
    )


def _socket_for(address: aiohttp.AddrInfoType, narrow: bool) -> socket.socket:
    # A peer that lost power closes nothing, and answers pings once it is back. Only TCP's own probes
    # show that a call made before the cut will never end.
    connection = socket.socket(*address[:3])
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    if hasattr(socket, "TCP_KEEPIDLE"):
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 4)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 2)
    if narrow and not Address(str(address[4][0]), 0).is_loopback:
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, _NARROW)
    return connection


class Peers:
    """Calls to other processes, by URL. Use it as an async context manager."""

    def __init__(self, security: Security, keep_seconds: float = _BRIEFLY) -> None:
        """An unused connection is kept for `keep_seconds`."""
        self._security = security
        self._keep_seconds = keep_seconds
        self._peers: defaultdict[str, _Peer] = defaultdict(_Peer)
        self._awaited: dict[str, _Peer] = {}
        self._wake = asyncio.Event()
        self._slow_answer = 0.0, 0.0
        self._overload = Overload()
        self._extensions: dict[asyncio.Timeout, float] = {}
        """The seconds that each call would get on top, under overload."""
        self._overdue: set[str] = set()
        self._next_retry = 0.0
        self._down: set[str] = set()
        self._ailing = Ailing(self._time_ping, lambda url: self.kin.get(url, ()))
        self.silent: set[str] = set()
        """Peers whose answer to a ping is long overdue, though they are not yet given up."""
        self.kin: Mapping[str, Sequence[str]] = {}
        """The peers that may fail along with each. They are pinged too when it stops answering."""
        self.caller: Callable[[], str] = lambda: ""
        """For which catalog the calls are made, if for any. Release 0.3.0 sends no such header."""

    async def __aenter__(self) -> Self:
        self._session = open_session(self._security, self._keep_seconds)
        self._narrow = open_session(self._security, self._keep_seconds, narrow=True)
        self._watchdog = in_background(self._watch())
        return self

    async def __aexit__(self, *_: Any) -> None:
        self._watchdog.cancel()
        self._ailing.close()
        for peer in self._peers.values():
            if peer.late_ping:
                peer.late_ping.cancel()
        await asyncio.gather(self._session.close(), self._narrow.close())

    async def call(
        self, url: str, rpc: Rpc[M, R], message: M, bulk: Bulk = (), timeout: float | None = 60
    ) -> R:
        return (await self.fetch(url, rpc, message, bulk, timeout))[0]

    async def fetch(
        self, url: str, rpc: Rpc[M, R], message: M, bulk: Bulk = (), timeout: float | None = 60
    ) -> tuple[R, memoryview]:
        """The reply and its bulk bytes. Raises Unreachable, or the error that the handler raised."""
        began, is_first = time.monotonic(), self._is_first_contact(url)
        timeout = timeout and timeout + 3 * _least_grace.get()
        ping_after = PATIENCE if is_first else PING_AFTER  # or its handshake would queue behind the call's
        async with self.watching(url, timeout, _PING_RARE_AFTER if rpc.is_rare else ping_after):
            reply = await self._exchange(url, rpc, Body(message, bulk))
        if not (rpc.is_rare or _least_grace.get() or (is_first and time.monotonic() - began > _TICK)):
            self._ailing.note(url, rpc.name, time.monotonic() - began)
        return reply

    async def open_line(self, url: str, path: str) -> aiohttp.ClientWebSocketResponse:
        """Call it while `watching`."""
        line = await if_open(self._session).ws_connect(
            url + path,
            headers=self._headers(),
            max_msg_size=0,
            timeout=aiohttp.ClientWSTimeout(ws_close=_TICK),
        )
        self.heard(url)
        # After a cut TCP may not send again for minutes, and all later messages would wait behind that one.
        if (connection := line.get_extra_info("socket")) and hasattr(socket, "TCP_USER_TIMEOUT"):
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, int(1000 * _MOST_PATIENCE))
        return line

    @contextlib.asynccontextmanager
    async def watching(
        self, url: str, timeout: float | None, ping_after: float = PING_AFTER
    ) -> AsyncIterator[asyncio.Timeout]:
        """Ends the block with Unreachable if the peer fails, stays silent, or has other credentials."""
        began = time.monotonic()
        try:
            async with asyncio.timeout(timeout) as deadline:
                self.expect(url, deadline, ping_after, began)
                if timeout:
                    self._extensions[deadline] = (_OVERLOAD_TIMES - 1) * timeout
                try:
                    yield deadline
                finally:
                    self.stop_expecting(url, deadline)
                    self._extensions.pop(deadline, None)
        except (aiohttp.ClientError, OSError, msgspec.DecodeError, Unauthorized) as error:
            is_only_slow = deadline.expired() and self._peers[url].heard_at > began
            if not (is_only_slow or url in self._down):
                self._probe_kin(url)
                self._down.add(url)
            raise Unreachable(f"{url} did not answer ({str(error) or 'timed out'})") from None

    def expect(
        self, url: str, deadline: asyncio.Timeout, ping_after: float = PING_AFTER, began: float = math.inf
    ) -> None:
        """The peer owes an answer. If it is given up, the deadline passes. Long work gets a grace."""
        peer, least_grace = self._peers[url], _least_grace.get()
        ping_after = max(ping_after, least_grace / 2)
        if not peer.calls or ping_after < peer.ping_after():
            peer.quiet_since = time.monotonic()
        peer.calls[deadline] = _Call(ping_after, began, least_grace)
        self._awaited[url] = peer
        self._wake.set()

    def stop_expecting(self, url: str, deadline: asyncio.Timeout) -> None:
        self._peers[url].calls.pop(deadline, None)

    def heard(self, url: str) -> None:
        peer = self._peers[url]
        peer.quiet_since = peer.heard_at = time.monotonic()
        peer.answers, peer.doomed = peer.answers + 1, ()
        self.silent.discard(url)
        self._down.discard(url)

    def is_up(self, url: str) -> bool:
        """False if the last attempt to reach the peer failed; it is then tried again in the background."""
        if url not in self._down:
            return True
        now = time.monotonic()
        if self._next_retry < now and not self._is_probed(url):
            rest = min(max(PING_AFTER, 2 * len(self._down) / _RETRIES), _LONGEST_REST)
            if now - self._peers[url].quiet_since > rest:
                self._next_retry = max(self._next_retry, now - 1) + 1 / _RETRIES
                self._start_probe(url)
        return False

    def down(self) -> list[str]:
        """All that are not up. Those that have waited longest are tried again first."""
        urls = sorted(self._down, key=lambda url: self._peers[url].quiet_since)
        return [url for url in urls if not self.is_up(url)]

    def forget(self, urls: Iterable[str]) -> None:
        """They are no longer members. Or as machines come and go, ever more would count as down or ailing."""
        for url in urls:
            self._down.discard(url)
            self._ailing.forget(url)

    def is_ailing(self, url: str) -> bool:
        """It loses packets or is slow, so any other that can do the work is a better choice."""
        return url in self._ailing

    def rank(self, url: str) -> tuple[bool, bool]:
        """Sorts the better choices first."""
        return not self.is_up(url), self.is_ailing(url)

    def suspect(self, url: str) -> None:
        """It has been slow. Find out whether it is down, or ailing."""
        self.doubt(url)
        self._ailing.suspect(url)

    def answers(self, url: str) -> bool:
        """Like `is_up`, but quicker to say no: for choices that are cheap to get wrong."""
        return self.is_up(url) and url not in self.silent

    def doubt(self, url: str) -> None:
        """Ping the peer unless it was just heard, however long it may stay silent."""
        if time.monotonic() - self._peers[url].quiet_since > PING_AFTER:
            self._start_probe(url)

    def was_just_heard(self, url: str) -> bool:
        return time.monotonic() - self._peers[url].heard_at < _TICK

    async def is_gone(self, url: str) -> bool:
        """Whether nothing listens there. Unlike silence, that is never a sign of load."""
        try:
            async with asyncio.timeout(_TICK):
                await self._exchange(url, PING, Body(None, ()))
        except (aiohttp.ClientError, OSError, Error, msgspec.DecodeError) as error:
            return getattr(error, "errno", None) == errno.ECONNREFUSED
        return False

    async def has_left(self, url: str) -> bool:
        """Whether nothing listens there, or another process does. Silence shows neither."""
        try:
            async with asyncio.timeout(PATIENCE):
                await self._exchange(url, PING, Body(None, ()))
        except (aiohttp.ServerDisconnectedError, aiohttp.ClientConnectorCertificateError, Unauthorized):
            return True
        except (aiohttp.ClientError, OSError, Error, msgspec.DecodeError) as error:
            return getattr(error, "errno", None) in (errno.ECONNREFUSED, errno.ECONNRESET)
        return False

    async def probe(self, url: str) -> bool:
        """Whether the peer answers now."""
        return await asyncio.shield(self._start_probe(url))

    def _headers(self) -> dict[str, str]:
        return {"Authorization": self._security.header, CALLER: self.caller() or "-"}

    async def _exchange(self, url: str, rpc: Rpc[M, R], body: Body) -> tuple[R, memoryview]:
        headers = {**self._headers(), "Content-Length": str(body.size)}
        if rpc.is_rare and self._keep_seconds > _BRIEFLY:
            headers["Connection"] = "close"

        async def post() -> aiohttp.ClientResponse:
            data = body.joined() if body.size <= SLICE else body.slices()
            session = self._narrow if rpc.many_at_once else self._session
            return await if_open(session).post(url + rpc.path, data=data, headers=headers)

        try:
            response = await post()
        except (aiohttp.ServerDisconnectedError, aiohttp.ClientOSError):
            response = await post()  # a pooled connection may have outlived the peer's last process
        async with response:
            # A process of another cluster, or of another kind, may have the peer's address by now.
            if response.status == 200 or (rpc is not PING and response.status != Unauthorized.status):
                self.heard(url)
            if response.status != 200:
                raise from_status(response.status, msgspec.json.decode(await response.read())["error"])
            return await read_body(
                response.content, response.content_length, rpc.reply, lambda: self.heard(url)
            )

    async def _time_ping(self, url: str) -> float:
        """A peer that is down is not ailing, or it would be avoided when it is back."""
        began = time.monotonic()
        try:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(PATIENCE):
                    await self._exchange(url, PING, Body(None, ()))
        except (aiohttp.ClientError, OSError, Error, msgspec.DecodeError):
            return math.inf
        return math.inf if url in self._down else time.monotonic() - began

    async def _watch(self) -> None:
        while True:
            if not self._awaited:
                self._wake.clear()
                await self._wake.wait()
            await asyncio.sleep(_TICK)
            while self._extensions and self._overload.is_on():
                deadline, more = self._extensions.popitem()
                if (when := deadline.when()) and not deadline.expired():
                    deadline.reschedule(when + more)
            now, due = time.monotonic(), []
            for url, peer in list(self._awaited.items()):
                peer.end_doomed_calls()
                if not peer.calls:
                    del self._awaited[url]
                elif (since := peer.quiet_since + peer.ping_after()) < now and not self._is_probed(url):
                    due.append((since, url))
            for _, url in heapq.nsmallest(_PINGS_A_TICK, due):
                self._start_probe(url)

    def _start_probe(self, url: str) -> asyncio.Task[bool]:
        peer = self._peers[url]
        if peer.probe is None or peer.probe.done():
            peer.probe = in_background(self._probe(url, peer))
        return peer.probe

    def _is_probed(self, url: str) -> bool:
        return bool((probe := self._peers[url].probe) and not probe.done())

    def _probe_kin(self, url: str) -> None:
        """Not while pings to others are overdue too: that looks like load, to which pings would add."""
        kin = self.kin.get(url, ())
        if self._overdue.issubset(kin):
            for other in kin:
                self._start_probe(other)

    def _patience(self) -> float:
        """When live peers are slow to answer, the machines are overloaded: retries would make it worse."""
        waited, when = self._slow_answer
        return min(
            max(PATIENCE, waited * _MARGIN * (time.monotonic() - when < _MOST_PATIENCE)), _MOST_PATIENCE
        )

    def _is_first_contact(self, url: str) -> bool:
        """Or the first since its connections have lapsed. Until then TCP's probes keep the way open."""
        return time.monotonic() - self._peers[url].heard_at > self._keep_seconds

    async def _await_late(self, url: str, ping: asyncio.Task[Any], waited: float) -> None:
        """An answer shows that the patience was too short, and saves the next call a handshake."""
        began = time.monotonic()
        with contextlib.suppress(aiohttp.ClientError, OSError, Error, msgspec.DecodeError):
            await asyncio.wait_for(ping, 2 * _OVERLOAD_PATIENCE - waited)
            self._overload.note_late_answer(url)
            waited += time.monotonic() - began
            if self._overdue or waited < 2 * PATIENCE:  # or else it has more likely been paused
                self._slow_answer = waited, time.monotonic()

    async def _probe(self, url: str, peer: _Peer) -> bool:
        answers, was_down = peer.answers, url in self._down
        ping = for_callers(self._exchange(url, PING, Body(None, ())))
        # Count ticks, not seconds: time in which this process was paused is not the peer's silence.
        is_first = self._is_first_contact(url) and not was_down
        waited, tick, patience = 0.0, _TICK, _FIRST_PATIENCE if is_first else PATIENCE
        while waited < patience and not (await asyncio.wait([ping], timeout=tick))[0]:
            patience = max(
                patience, self._patience(), _OVERLOAD_PATIENCE * (self._overload.is_on() and not was_down)
            )
            waited += tick
            tick = max(_TICK, min(waited / 3, patience - waited)) if url in self.silent else _TICK
            if url not in self._down and peer.answers == answers:
                if waited == _TICK:
                    self._overdue.add(url)
                    if not is_first:
                        self._ailing.suspect(url)
                    self._probe_kin(url)
                if waited >= _SILENT_AFTER * self._patience():
                    self.silent.add(url)
        if (
            ping.done()
            and peer.answers > answers
            and url not in self._down
            and waited * _MARGIN >= self._patience()
        ):
            self._slow_answer = waited, time.monotonic()
        if ping.done() and peer.answers > answers and waited > PATIENCE / 2 and not was_down:
            self._overload.note_late_answer(url)
        if not ping.done() and (peer.late_ping is None or peer.late_ping.done()):
            peer.late_ping = in_background(self._await_late(url, ping, waited))
        else:
            ping.cancel()
        peer.quiet_since = time.monotonic()
        self.silent.discard(url)
        self._overdue.discard(url)
        if peer.answers > answers:
            self._down.discard(url)
            if was_down:  # so others may be back too
                self._next_retry = 0.0
                for other in self._down.intersection(self.kin.get(url, ())):
                    self._start_probe(other)
            return True
        self._down.add(url)
        peer.doomed = list(peer.calls)
        peer.end_doomed_calls()
        return False
