"""Requests to whichever coordinator answers.

A request that changes anything carries a name, under which it takes effect once. So one that fails is sent
again, and one whose coordinator has gone silent is also sent to the next: the first answer wins.
Overload looks like silence, so copies of large requests are rationed: they would add to it.
"""

import contextlib
import itertools
import math
import os
import queue
import random
import secrets
import socket
import ssl
import threading
import time
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any
from urllib.parse import quote, urlencode

import msgspec
import urllib3
from urllib3 import BaseHTTPResponse
from urllib3.exceptions import HTTPError, LocationValueError, NewConnectionError, ProtocolError

from medoid.api.headers import LONG_AGO, NOW, REQUEST
from medoid.client.hanging_up import POOLS, Attempt
from medoid.errors import NEWER_RECORD, BadRequest, Busy, Cancelled, Error, Stale, Unavailable, from_status

PATIENCE = 60.0  # seconds for which a request is tried again
_FIRST_CONTACT = 2.0  # the same, if no coordinator has ever accepted a connection
_CHECK_EVERY = 0.5  # a coordinator that has not answered by then is asked whether it is alive
_PING_TIMEOUT = 1.0
_PING_SHARED = 0.1  # seconds for which its outcome also answers other threads
_SHUN = 10.0  # seconds for which a coordinator that failed is tried last
_LARGE = 1 << 20  # bytes
_SLICE = 256 << 10  # 4 s at the least speed that a coordinator accepts
_TIMEOUT = urllib3.Timeout(connect=30.0, read=900.0)
_STREAM_TIMEOUT = urllib3.Timeout(connect=30.0, read=None)  # a whole job may run before the first byte
_STREAM_SILENCE = 60.0  # after that, even if its coordinator answers pings
# Seconds for which a connection may go unacknowledged. A coordinator that lost power, or a firewall that has
# forgotten it, closes nothing, and pings on new connections are answered all the same.
_DEAD_AFTER = 10
_UPLOAD_DEAD_AFTER = 30  # as long as a send may take: a body that waits for its turn counts as unacknowledged


def path_of(*parts: str) -> str:
    """The API path with these segments, whatever characters they hold."""
    for part in parts:
        if part in ("", ".", ".."):
            raise BadRequest(f"{part!r} is not a valid name")
    return "/v1/" + "/".join(quote(part, safe="", errors="replace") for part in parts)


@dataclass(frozen=True)
class _Request:
    method: str
    target: str
    body: bytes | memoryview | None
    headers: Mapping[str, str]
    stream: bool
    stays: bool
    in_doubt: set[object]
    attempts: list[Attempt] = field(default_factory=list)


class Transport:
    """Safe to share between threads, and to use after a fork."""

    def __init__(
        self,
        urls: Sequence[str],
        token: str | None,
        tls: ssl.SSLContext | None = None,
        patience: float = PATIENCE,
    ) -> None:
        self.urls = list(dict.fromkeys(_checked(url) for url in urls))
        if not self.urls:
            raise BadRequest("no coordinator's URL is given")
        if token and not (token.isascii() and token.isprintable()):
            raise BadRequest("the token holds characters that no token has")
        self.patience = patience
        self._headers = {"Authorization": f"Bearer {token}"} if token else {}
        self._tls = tls
        self._pools: dict[tuple[int, bool], urllib3.PoolManager] = {}
        self._turn = random.randrange(len(self.urls))
        self._shunned_until = dict.fromkeys(self.urls, 0.0)
        self._contacted = False
        self._last_to_answer = ""
        self._copying: dict[int, object] = {}  # for each process, the one large request that may be copied
        self._now = LONG_AGO
        self._pinging: dict[tuple[int, str], threading.Lock] = {}
        self._pinged: dict[str, tuple[float, BaseHTTPResponse | None]] = {}

    def _pool(self, for_uploads: bool = False) -> urllib3.PoolManager:
        """Each process has its own: a forked child on its parent's connections would get others' answers."""
        if (key := (os.getpid(), for_uploads)) not in self._pools:
            pool = urllib3.PoolManager(
                len(self.urls),
                maxsize=64,
                retries=False,
                ssl_context=self._tls,
                socket_options=_socket_options(_UPLOAD_DEAD_AFTER if for_uploads else _DEAD_AFTER),
            )
            pool.pool_classes_by_scheme = POOLS
            self._pools[key] = pool
        return self._pools[key]

    def close(self) -> None:
        for for_uploads in False, True:
            self._pool(for_uploads).clear()

    def call(self, method: str, path: str, reply: Any = Any, message: Any = None, **options: Any) -> Any:
        """Send `message` as JSON, and return the answer as the type `reply`. For options see `request`."""
        if message is not None:
            headers = {"Content-Type": "application/json", **options.get("headers", {})}
            options |= {"body": _encode(message), "headers": headers}
        data = self.request(method, path, **options).data
        try:
            return msgspec.json.decode(data or b"null", type=reply)
        except msgspec.DecodeError as error:
            raise Error(f"the answer to {method} {path} is not what this client expects: {error}") from None

    def request(
        self,
        method: str,
        path: str,
        *,
        query: Mapping[str, Any] | None = None,
        body: bytes | memoryview | None = None,
        headers: Mapping[str, str] | None = None,
        stream: bool = False,
        patience: float | None = None,
        limit: float = math.inf,
        expect: float = math.inf,
        stays: bool = False,
        in_doubt: set[object] | None = None,
    ) -> BaseHTTPResponse:
        """The first successful answer. A refusal is raised as its own kind of error.

        Failures are retried for `patience` seconds. A live coordinator may work for up to `limit` seconds,
        but after `expect` seconds another one is asked as well. One that `stays` goes first to the
        coordinator that answered last, which is known to be alive. `in_doubt` gains a member for each copy
        that was sent and has not been refused, and so may take effect.
        """
        fields = {name: _text(value) for name, value in (query or {}).items() if value is not None}
        target = f"{path}?{urlencode(fields, errors='replace')}" if fields else path
        patience, began = self.patience if patience is None else patience, time.monotonic()
        for turn in itertools.count():
            only_reads = method == "GET" or stream
            name = {} if only_reads else {REQUEST: f"{self._now}.{secrets.token_hex(12)}"}
            sent = {**self._headers, **name, **(headers or {})}
            request = _Request(
                method, target, body, sent, stream, stays, set() if in_doubt is None else in_doubt
            )
            try:
                return self._race(request, patience, limit, expect)
            except Stale:  # only a sender who is still here can ask anew, so a late copy never does
                if turn > 1 and time.monotonic() - began > patience:
                    break
                time.sleep(min(0.05 * turn, 1.0) * random.random())
            except BaseException:  # with no answer on record, nothing else stops the copies that wait
                for attempt in request.attempts:
                    attempt.hang_up()
                raise
            finally:
                if self._copying.get(os.getpid()) is request:
                    del self._copying[os.getpid()]
        raise Unavailable(f"what {method} {path} would change keeps changing: try again")

    def _race(self, request: _Request, patience: float, limit: float, expect: float) -> BaseHTTPResponse:
        outcomes: queue.SimpleQueue[tuple[str, BaseHTTPResponse | Exception]] = queue.SimpleQueue()
        running: dict[str, float] = {}  # when each unanswered attempt began
        untried = set(self.urls)
        began = working_at = time.monotonic()
        problem: Error | None = None
        failures = 0
        ask_another = True
        while True:
            if ask_another and self._may_send(request, running) and (url := self._next_url(request, running)):
                running[url] = time.monotonic()
                untried.discard(url)
                request.in_doubt.add(copy := object())
                attempt = Attempt(target=self._attempt, args=(url, request, copy, outcomes), daemon=True)
                request.attempts.append(attempt)
                attempt.start()
            try:
                url, outcome = outcomes.get(timeout=_CHECK_EVERY)
            except queue.Empty:
                url, since = next(reversed(running.items()))
                status = reply.status if (reply := self._ping(url)) else None
                alive = status not in (None, Unavailable.status)
                if not outcomes.empty():
                    ask_another = False
                    continue
                ask_another = not alive or time.monotonic() - since > expect
                if ask_another:
                    self._shun(url)
                # One that cannot serve still answers a call with a limit, such as `status`, and says why.
                if (alive or (status and limit < math.inf)) and not failures:
                    working_at = time.monotonic()
            else:
                if isinstance(outcome, BaseHTTPResponse):
                    self._shunned_until[url], self._last_to_answer = 0.0, url
                    outcome.url = url
                    return outcome
                if isinstance(outcome, Cancelled) or not isinstance(outcome, Unavailable | HTTPError):
                    raise outcome
                del running[url]
                problem = outcome if isinstance(outcome, Unavailable) else problem
                failures, ask_another = failures + 1, True
                self._rest(url, outcome, failures)
            now = time.monotonic()
            allowed = patience if self._contacted or running else min(patience, _FIRST_CONTACT)
            if now - began >= limit or (ask_another and now - working_at > allowed):
                raise problem or Unavailable(
                    f"no coordinator answered in {now - began:.0f} s; tried {', '.join(self.urls)}"
                )

    def _may_send(self, request: _Request, running: Mapping[str, float]) -> bool:
        """Only one large request at a time has copies, and each further one waits twice as long."""
        if not running or len(request.body or b"") < _LARGE:
            return True
        first, last = min(running.values()), max(running.values())
        is_due = time.monotonic() - last >= last - first
        return is_due and self._copying.setdefault(os.getpid(), request) is request

    def _next_url(self, request: _Request, busy: Mapping[str, float]) -> str | None:
        """Coordinators take turns. Those that failed lately come last, the longest ago first."""
        if request.stays and self._last_to_answer:
            turn = self.urls.index(self._last_to_answer)
        else:
            self._turn = turn = (self._turn + 1) % len(self.urls)
        now = time.monotonic()
        free = [url for url in self.urls[turn:] + self.urls[:turn] if url not in busy]
        return min(free, key=lambda url: max(self._shunned_until[url], now), default=None)

    def _shun(self, url: str) -> None:
        self._shunned_until[url] = time.monotonic() + _SHUN

    def _rest(self, url: str, failure: Exception, failures: int) -> None:
        """After a failure try each other coordinator at once, then slow down. Busy speaks for them all."""
        pushed_back = isinstance(failure, Busy)
        if not pushed_back:
            self._shun(url)
        if isinstance(failure, Busy) and failure.retry_after:
            time.sleep(failure.retry_after * random.uniform(1.0, 1.5))
        elif pushed_back or failures >= len(self.urls):
            time.sleep(min(0.05 * failures, 1.0) * random.uniform(0.5, 1.0))

    def _attempt(self, url: str, request: _Request, copy: object, outcomes: queue.SimpleQueue) -> None:
        outcome: BaseHTTPResponse | Exception
        is_long = (size := memoryview(request.body or b"").nbytes) > _SLICE
        try:
            outcome = self._pool(is_long).urlopen(
                request.method,
                url + request.target,
                body=_sliced(request.body) if is_long else request.body,
                headers={**request.headers, "Content-Length": str(size)} if is_long else request.headers,
                timeout=_STREAM_TIMEOUT if request.stream else _TIMEOUT,
                redirect=False,
                preload_content=not request.stream,
            )
            _check_framed(outcome)
            self._now = outcome.headers.get(NOW, self._now)
            if outcome.status >= 300:
                outcome = _refusal(url, outcome)
            elif request.stream and (open_socket := getattr(outcome.connection, "sock", None)):
                open_socket.settimeout(_STREAM_SILENCE)
        except Exception as error:
            outcome = error
            if any(isinstance(cause, ssl.SSLCertVerificationError) for cause in error.args):
                outcome = BadRequest(f"the certificate of {url} is not trusted: {error}")
        if not isinstance(outcome, NewConnectionError):
            self._contacted = True
        if isinstance(outcome, NewConnectionError | BadRequest | Busy):
            request.in_doubt.remove(copy)
        outcomes.put((url, outcome))

    @contextlib.contextmanager
    def watching(self, reply: BaseHTTPResponse, misses: int) -> Iterator[None]:
        """Break a streamed reply off once it stands still and its coordinator has missed so many pings."""
        ended, url = threading.Event(), reply.url or ""

        def watch() -> None:
            missed, position = 0, reply.tell()
            while missed < misses:
                if ended.wait(_CHECK_EVERY):
                    return
                is_silent = position == reply.tell() and not self._is_alive(url)
                missed, position = (missed + 1) * (is_silent and position == reply.tell()), reply.tell()
            self._shun(url)
            with contextlib.suppress(OSError, RuntimeError, ValueError):  # it has ended meanwhile
                reply.shutdown()

        if len(self.urls) > 1:
            threading.Thread(target=watch, daemon=True).start()
        try:
            yield
        finally:
            ended.set()

    def is_anyone_there(self) -> bool:
        """Whether a coordinator answers, if only to say that it cannot serve."""
        return any(self._ping(url) is not None for url in self.urls)

    def _is_alive(self, url: str) -> bool:
        """Any answer will do, even "not found", but for the coordinator's own word that it cannot serve."""
        return (reply := self._ping(url)) is not None and reply.status != Unavailable.status

    def _ping(self, url: str) -> BaseHTTPResponse | None:
        """Threads share one, or those of a burst would drown a coordinator in pings, and then in copies."""
        asked = time.monotonic()
        with self._pinging.setdefault((os.getpid(), url), threading.Lock()):
            ended, reply = self._pinged.get(url, (-math.inf, None))
            if ended < asked - _PING_SHARED:
                try:
                    reply = self._pool().urlopen(
                        "GET", f"{url}/ping", timeout=urllib3.Timeout(total=_PING_TIMEOUT)
                    )
                except HTTPError:
                    reply = None
                self._pinged[url] = time.monotonic(), reply
            return reply


def _socket_options(dead_after: int) -> list[tuple[int, int, int]]:
    """Probes also end the idle connections that are dead, so that a retry does not meet those next."""
    idle = max(dead_after // 2, 1)
    tcp = {"NODELAY": 1, "KEEPIDLE": idle, "KEEPINTVL": 1, "KEEPCNT": idle, "USER_TIMEOUT": 1000 * dead_after}
    known = {getattr(socket, f"TCP_{name}", None): value for name, value in tcp.items()}
    options = [(socket.IPPROTO_TCP, name, value) for name, value in known.items() if name is not None]
    return [(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1), *options]


def _sliced(body: Any) -> list[Any]:
    """A socket's time-out bounds a whole send. With many sends, it bounds only silence."""
    whole = memoryview(body).cast("B")
    return [whole[start : start + _SLICE] for start in range(0, len(whole), _SLICE)]


def _check_framed(response: BaseHTTPResponse) -> None:
    """Python ends the headers wherever the connection does, and then nothing says that a body is missing."""
    if response.status == 204 or response.chunked or response.headers.get("Content-Length", "").isdigit():
        return
    if response.status < 300 or not response.data:  # a proxy's own refusal may end with its connection
        response.close()
        raise ProtocolError("the reply does not say where it ends, so it may have been cut")


def _checked(url: str) -> str:
    try:
        parts = urllib3.util.parse_url(url.strip())
    except LocationValueError:
        parts = urllib3.util.Url()
    if parts.scheme not in ("http", "https") or not parts.host:
        raise BadRequest(f"{url!r} is not a coordinator's URL, such as https://host:7400")
    return parts.url.rstrip("/")


def _encode(message: Any) -> bytes:
    try:
        return msgspec.json.encode(message)
    except (TypeError, ValueError) as error:
        raise BadRequest(f"the request cannot be sent: {error}") from None


def _text(value: Any) -> str:
    return str(value).lower() if isinstance(value, bool) else str(value)


def _refusal(url: str, response: BaseHTTPResponse) -> Error:
    try:
        error = from_status(response.status, msgspec.json.decode(response.data)["error"])
        if isinstance(error, Busy) and (seconds := response.headers.get("Retry-After", "")).isdecimal():
            error.retry_after = min(float(seconds), _SHUN)
        return Unavailable(f"{url}: {error}") if str(error).startswith(NEWER_RECORD) else error
    except (msgspec.DecodeError, KeyError, TypeError):
        # Not our own error body, so a proxy's: one in front of a dead coordinator says 502 or 504.
        status = Unavailable.status if response.status > 500 else response.status
        return from_status(status, f"{url} answered {response.status} {response.reason}")
