"""One table of routes serves the API and describes it."""

from collections.abc import Awaitable, Callable, Iterable
from dataclasses import dataclass
from typing import Any

import msgspec
from aiohttp import web

from medoid.api.operations import Role
from medoid.errors import BadRequest, TooLarge
from medoid.net.wire import read_exactly

MAX_BODY = 256 << 20


@dataclass(frozen=True)
class Caller:
    team: str
    role: Role


@dataclass(frozen=True)
class Call:
    request: web.Request
    caller: Caller
    path: dict[str, str]
    query: Any
    body: Any
    """The route's message, or the raw bytes if the route takes bulk bodies."""


@dataclass(frozen=True, kw_only=True)
class Route:
    method: str
    path: str
    handler: Callable[[Call], Awaitable[Any]]
    """Returns a response, or a message to send as JSON. Its docstring describes the route."""
    role: Role
    reply: Any = None
    query: Any = None
    body: Any = None
    bulk: bool = False
    """The body may be Arrow as well as JSON, so the handler decodes it."""


Authorize = Callable[[web.Request, Role], Awaitable[Caller]]


def add_routes(app: web.Application, routes: Iterable[Route], authorize: Authorize) -> None:
    for route in routes:
        app.router.add_route(route.method, route.path, _handler(route, authorize))


def _handler(route: Route, authorize: Authorize) -> Callable[[web.Request], Awaitable[web.StreamResponse]]:
    async def handle(request: web.Request) -> web.StreamResponse:
        caller = await authorize(request, route.role)
        body: Any = await _read(request) if route.body else None
        try:
            query = route.query and msgspec.convert(dict(request.query), route.query, strict=False)
            if route.body and not route.bulk:
                body = msgspec.json.decode(body, type=route.body)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            raise BadRequest(f"the request is not valid: {error}") from None
        reply = await route.handler(Call(request, caller, dict(request.match_info), query, body))
        if isinstance(reply, web.StreamResponse):
            return reply
        return web.Response(body=msgspec.json.encode(reply), content_type="application/json")

    return handle


async def _read(request: web.Request) -> memoryview:
    if request.content_length is None or "Content-Encoding" in request.headers:
        raise BadRequest("the request needs a plain body with a Content-Length")
    if request.content_length > MAX_BODY:
        raise TooLarge(f"the body has {request.content_length:,} bytes; the limit is {MAX_BODY:,}")
    return await read_exactly(request.content, request.content_length)
