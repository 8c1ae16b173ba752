"""The serving side of the transport."""

import asyncio
import logging
import signal
import socket
from collections.abc import Awaitable, Callable
from dataclasses import replace
from functools import partial
from typing import Any, NoReturn

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from medoid.errors import BadRequest, Error, TooLarge, Unauthorized, Unavailable, is_shortage
from medoid.net.hangups import is_hangup
from medoid.net.loops import first_of
from medoid.net.security import Security
from medoid.net.wire import SLICE, UNREADABLE, Arriving, Body, M, R, Rpc, WithBulk, read_body, read_head

log = logging.getLogger(__name__)

PING = Rpc("ping", type(None), type(None))
ALIVE = "/alive"
_LONGEST_CALL = 32 << 30  # bytes; twice what a task may hold
HELD_WHOLE = 16 << 20
_FIRST_HEADERS = 60.0  # seconds, at the least
_TO_FINISH = 0.2  # seconds that requests have once the process is told to stop
_SECURITY = web.AppKey("security", Security)
_ROOT = web.AppKey("root", str)
_Serving = dict[web.RequestHandler, asyncio.Task[None]]  # each connection's task


def make_app(security: Security, node: str = "") -> web.Application:
    """A node answers only under its name, since its address may have been another's."""
    app = web.Application(middlewares=[_errors_as_json])
    app[_SECURITY], app[_ROOT] = security, node and f"/{node}"

    async def ping(_: None, __: memoryview) -> None:
        return None

    async def unknown(request: web.Request) -> web.StreamResponse:
        """During an upgrade the caller must turn to another process, and a 404 would end its job."""
        check_secret(request)
        raise Unavailable(f"this process runs a release that has no {request.path}")

    serve(app, PING, ping)
    any_call = replace(PING, name="{any}").path  # aiohttp prefers a path that fits exactly, then a longer one
    app.router.add_post(app[_ROOT] + any_call, unknown)
    app.router.add_route("*", "/{other:.*}" if node else "/{other}" + any_call, _hang_up)
    return app


def serve_probes(app: web.Application, is_ready: Callable[[], bool] | None = None) -> None:
    """For a scheduler, which has no secret. `/alive` answers whenever the event loop runs."""

    def probe(passes: Callable[[], bool]) -> Handler:
        async def answer(_: web.Request) -> web.Response:
            return web.Response(status=200 if passes() else Unavailable.status)

        return answer

    app.router.add_get(ALIVE, probe(lambda: True))
    if is_ready:
        app.router.add_get("/ready", probe(is_ready))


async def _hang_up(request: web.Request) -> web.StreamResponse:
    """On a call that is meant for another node. Any reply would make that one seem to be up."""
    if request.transport:
        request.transport.abort()
    raise asyncio.CancelledError


def serve(
    app: web.Application,
    rpc: Rpc[M, R],
    handler: Callable[[M, memoryview], Awaitable[R | WithBulk[R]]],
    if_large: Callable[[M, Arriving], Awaitable[R]] | None = None,
) -> None:
    """Answer `rpc` with `handler(message, bulk)`, which is cancelled if the caller hangs up.

    `if_large` takes the calls whose bulk should not be held in memory.
    """

    async def handle(request: web.Request) -> web.StreamResponse:
        check_secret(request)
        if (size := request.content_length or 0) > _LONGEST_CALL:
            raise TooLarge(f"a call may have {_LONGEST_CALL:,} bytes")
        try:
            if if_large and size > HELD_WHOLE:
                call: Any = partial(if_large, *await read_head(request.content, size, rpc.message))
            else:
                call = partial(handler, *await read_body(request.content, size, rpc.message))
        except UNREADABLE as error:
            raise BadRequest(f"the body is not a call of {rpc.name}: {error}") from None
        answer = await call()
        body = Body(answer.reply, answer.bulk) if isinstance(answer, WithBulk) else Body(answer, ())
        if body.size <= SLICE:
            return web.Response(body=body.joined())
        response = web.StreamResponse(headers={"Content-Length": str(body.size)})
        await response.prepare(request)
        async for piece in body.slices():
            await response.write(piece)
        return response

    app.router.add_post(app[_ROOT] + rpc.path, handle)


def serve_line(
    app: web.Application, path: str, handler: Callable[[web.WebSocketResponse], Awaitable[None]]
) -> None:
    """Accept WebSockets, each for as long as its `handler` runs."""

    async def handle(request: web.Request) -> web.StreamResponse:
        check_secret(request)
        line = web.WebSocketResponse(max_msg_size=0, compress=False, timeout=0.1)
        if not request.headers.get("Sec-WebSocket-Key", "").isascii():  # aiohttp expects only bad base64
            raise BadRequest("Sec-WebSocket-Key must be base64")
        await line.prepare(request)
        try:
            await handler(line)
        except UNREADABLE as error:
            log.warning(
                "%s sent a frame that is no message, so its line is closed: %s", request.remote, error
            )
        return line

    app.router.add_get(app[_ROOT] + path, handle)


def check_secret(request: web.Request) -> None:
    if not request.app[_SECURITY].admits(request.headers.get("Authorization", "")):
        raise Unauthorized("this call needs the cluster's secret")


def _with_headers_as_text(request: web.BaseRequest) -> web.BaseRequest:
    """aiohttp keeps bytes that are not UTF-8 as lone surrogates, which no reply, key or log can hold."""
    if all(value.isascii() for _, value in request.raw_headers):
        return request
    return request.clone(
        headers=[(name.decode(), raw.decode(errors="replace")) for name, raw in request.raw_headers]
    )


@web.middleware
async def _errors_as_json(request: web.Request, handler: Handler) -> web.StreamResponse:
    try:
        return await handler(request)
    except Exception as error:
        transport = request.transport
        if transport is None or transport.is_closing() or request.writer.output_size:
            # Nobody listens, or part of a reply has left and only a broken connection can say so.
            if isinstance(error, Error | TimeoutError) or is_hangup(error) or is_shortage(error):
                heard = transport is not None and not transport.is_closing()  # then only the log says why
                level = logging.WARNING if heard and isinstance(error, Error) else logging.DEBUG
                log.log(level, "%s %s broke off: %r", request.method, request.path, error)
            else:
                log.exception("%s %s failed", request.method, request.path)
            if transport:
                transport.abort()
            raise asyncio.CancelledError from None  # as when aiohttp itself sees the caller go
        if isinstance(error, Error):
            status, message = error.status, str(error)
        elif isinstance(error, web.HTTPError):
            status, message = error.status, f"{error.reason}: {request.method} {request.path}"
        elif is_shortage(error):
            status, message = Unavailable.status, str(error)
        else:
            log.exception("%s %s failed", request.method, request.path)
            status, message = Error.status, f"internal error: {error!r}"
    body = msgspec.json.encode({"error": message, "status": status})
    return web.Response(status=status, body=body, content_type="application/json")


async def run_until_signalled(app: web.Application, listener: socket.socket) -> None:
    """Serve on a bound socket until SIGTERM or SIGINT."""
    stop = asyncio.Event()
    for number in (signal.SIGTERM, signal.SIGINT):
        asyncio.get_running_loop().add_signal_handler(number, stop.set)
    runner = web.AppRunner(
        app,
        access_log=None,
        auto_decompress=False,
        handler_cancellation=True,
        read_bufsize=4 * SLICE,
    )
    await runner.setup()
    assert runner.server
    # No middleware would do, as aiohttp answers an Expect header before any runs.
    make_request = runner.server.request_factory
    have_asked: _Serving = {}

    def note_request(*parts: Any) -> web.BaseRequest:
        request = make_request(*parts)
        if (connection := request.protocol) not in have_asked:
            have_asked[connection] = request.task
            request.task.add_done_callback(lambda _: have_asked.pop(connection))
        return _with_headers_as_text(request)

    runner.server.request_factory = note_request
    try:
        await web.SockSite(runner, listener, ssl_context=app[_SECURITY].server_tls, backlog=4096).start()
        await first_of(stop.wait(), _close_silent(runner.server, have_asked))
    finally:
        for site in runner.sites:
            await site.stop()
        await _close_all(runner.server, have_asked)


async def _close_all(server: web.Server, have_asked: _Serving) -> None:
    """Not by `runner.cleanup`, which logs an InvalidStateError if a request ends as its time runs out."""
    server.pre_shutdown()
    try:
        if have_asked:
            await asyncio.wait(have_asked.values(), timeout=_TO_FINISH)
    finally:
        for task in have_asked.values():
            task.cancel()
        for connection in server.connections:
            connection.force_close()


async def _close_silent(server: web.Server, have_asked: _Serving) -> NoReturn:
    """aiohttp waits for ever for a connection's first headers, which need no token."""
    while True:
        earlier = set(server.connections)
        await asyncio.sleep(_FIRST_HEADERS)
        for connection in earlier.intersection(server.connections) - have_asked.keys():
            connection.force_close()
