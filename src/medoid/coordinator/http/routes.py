"""One table of routes serves the API and describes it."""

import contextlib
import functools
import time
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import Any

import msgspec
from aiohttp import web

from medoid.api.operations import Role
from medoid.coordinator.http.bodies import Bodies
from medoid.coordinator.http.metrics import REQUESTS, SECONDS
from medoid.errors import BadRequest, Error

_HUNG_UP = 499
_LONGEST_CAUSE = 500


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


@dataclass(frozen=True)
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


class Router:
    """Every route goes through here: the token first, then the limits, then the checks of its messages."""

    def __init__(self, app: web.Application, authorize: Authorize) -> None:
        self.routes: list[Route] = []
        self._app = app
        self._authorize = authorize
        self._bodies = Bodies()

    def add(self, *routes: Route) -> None:
        self.routes += routes
        for route in routes:
            self._app.router.add_route(route.method, route.path, functools.partial(self._count, route))

    async def _count(self, route: Route, request: web.Request) -> web.StreamResponse:
        status, began = _HUNG_UP, time.monotonic()
        try:
            response = await self._serve(route, request)
            status = response.status
            return response
        except Exception as error:
            status = error.status if isinstance(error, Error) else Error.status
            raise
        finally:
            REQUESTS.labels(route.method, route.path, status).inc()
            SECONDS.labels(route.method, route.path).observe(time.monotonic() - began)

    async def _serve(self, route: Route, request: web.Request) -> web.StreamResponse:
        caller = await self._authorize(request, route.role)
        if not request.raw_path.isascii():
            raise BadRequest("the URL must be ASCII: percent-encode the rest")
        receiving = self._bodies.receive(request, caller.team) if route.body else contextlib.nullcontext()
        async with receiving as body:
            try:
                query = route.query and msgspec.convert(dict(request.query), route.query, strict=False)
                if body is not None and not route.bulk:
                    body = msgspec.json.decode(body, type=route.body)
            except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
                raise BadRequest(f"the request is not valid: {str(error)[:_LONGEST_CAUSE]}") from None
            reply = await route.handler(Call(request, caller, dict(request.match_info), query, body))
        if isinstance(reply, web.StreamResponse):
            return reply
        return web.Response(body=msgspec.json.encode(reply), content_type="application/json")
