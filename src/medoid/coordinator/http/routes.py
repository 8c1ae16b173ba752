"""One table of routes serves the API and describes it."""

import asyncio
import contextlib
import functools
import time
from collections.abc import Awaitable, Callable, Iterable
from dataclasses import dataclass
from typing import Any

import msgspec
from aiohttp import web

from medoid.api import headers
from medoid.api.operations import Role
from medoid.catalog.answers import conclude_on, concluding
from medoid.catalog.etcd import Entry, Fence, Op, permitted_by
from medoid.catalog.tables import Table
from medoid.catalog.tokens import TOKENS
from medoid.coordinator.http.admission import RETRY_AFTER, Admission, Overloaded
from medoid.coordinator.http.allowance import UNFOLDING
from medoid.coordinator.http.bodies import Bodies
from medoid.coordinator.http.long_lists import list_body
from medoid.coordinator.http.messages import read_json, read_query, refuse_body
from medoid.coordinator.http.metrics import REQUESTS, SECONDS
from medoid.coordinator.http.once import Once
from medoid.coordinator.http.standing import CONFIRM
from medoid.coordinator.http.teams import COLLECTION, note_request
from medoid.errors import BadRequest, Error, Unauthorized
from medoid.net.wire import UNREADABLE

_HUNG_UP = 499
_SHED = web.RequestKey("shed", bool)
_LONGEST_CAUSE = 500
_DECODED_INLINE = 64 << 10
STILL_ALLOWED = web.RequestKey[Callable[[], Awaitable[object]]]("still allowed")
"""It raises once the request's token has been revoked or has expired."""
_JSON_GROWTH = 12  # a list of IDs, as it is decoded, sorted and stored


@dataclass(frozen=True)
class Caller:
    team: str
    role: Role
    token: Entry | None = None
    """Its record in the catalog. The cluster's secret has none."""

    @property
    def digest(self) -> str:
        """Of its token, for the record of work that outlives the request."""
        return self.token.key.removeprefix(TOKENS.prefix) if self.token else ""


@dataclass(frozen=True)
class Call:
    request: web.Request
    caller: Caller
    path: dict[str, str]
    query: Any
    body: Any
    """The route's message, or the raw bytes if the route takes bulk bodies."""
    fence: Fence | None = None
    request_id: str | None = None
    """The same in every copy of a request that has the header which names it."""

    @property
    def uid(self) -> str | None:
        """Of the collection that the caller means, if it says."""
        return self.request.headers.get(headers.COLLECTION)

    def header(self, name: str, kind: Any, what: str) -> Any:
        """One that holds JSON, or None."""
        try:
            return msgspec.json.decode(self.request.headers.get(name, "null"), type=kind | None)
        except (msgspec.DecodeError, UnicodeError):
            raise BadRequest(f"{name} must be a JSON {what}") from None

    async def confirm(self) -> None:
        """Before a read says that work is stored, or that it has every write. A lost catalog must not."""
        if confirm := self.request.get(CONFIRM):
            await confirm()

    async def confirm_if_fresh(self, snapshot: str | None, annotations: Iterable[str]) -> None:
        if snapshot is None or not all("@" in each for each in annotations):
            await self.confirm()

    def means(self, prefix: str) -> None:
        """Change nothing if a record under `prefix` is newer than the request, which may then be late."""
        if self.fence:
            self.fence.meant.append(prefix)

    def concludes_on(
        self, table: Table[Any], key: str, reply: Callable[[Any], Awaitable[object]] | None = None
    ) -> None:
        """Commit the answer with the change of that record, so a repeat gets it whatever has followed."""
        if self.fence:
            conclude_on(self.fence, table, key, reply)

    def concluding(self, reply: object) -> list[Op]:
        """The same, for the last transaction of a change that no one record stands for."""
        return concluding(self.fence, reply)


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
    own_receipt: bool = False
    """The handler itself makes a request take effect once, so its replies are not kept."""
    most_bytes: int | None = None
    """In its body, in place of the general limit."""
    completes: Callable[[bytes], Awaitable[bytes]] | None = None
    """Adds to its reply what must not be recorded in etcd."""

    @property
    def fenced(self) -> bool:
        return self.method != "GET"


Authorize = Callable[[web.Request, Role], Awaitable[Caller]]


class Router:
    """Every route goes through here: the token first, then the limits, then the checks of its messages."""

    def __init__(
        self,
        app: web.Application,
        authorize: Authorize,
        once: Once,
        charge: Callable[..., None] = lambda *_, **__: None,
    ) -> None:
        self.routes: list[Route] = []
        self._app = app
        self._authorize = authorize
        self._once = once
        self._charge = charge
        self._added: set[web.AbstractRoute] = set()
        self._bodies = Bodies()
        self._admission = Admission()
        app.on_response_prepare.append(self._tell_time)

    def add(self, *routes: Route) -> None:
        self.routes += routes
        for route in routes:
            handler = functools.partial(self._count, route)
            self._added.add(self._app.router.add_route(route.method, route.path, handler))

    async def _tell_time(self, request: web.Request, response: web.StreamResponse) -> None:
        if request.match_info.route in self._added and response.status != Unauthorized.status:
            response.headers[headers.NOW] = self._once.now
        if request.get(_SHED):
            response.headers["Retry-After"] = str(RETRY_AFTER)

    async def _count(self, route: Route, request: web.Request) -> web.StreamResponse:
        status, began, caller = _HUNG_UP, time.monotonic(), None
        try:
            caller = await self._authorize(request, route.role)
            lingers = "wait" in request.query or "part" in request.query
            # A team's writes have a line of their own, so that they do not hold up its jobs.
            async with self._admission.place((caller.team, route.own_receipt), lingers):
                response = await self._serve(route, request, caller)
            status = response.status
            if request.content_length:
                self._charge(caller.team, bytes_received=request.content_length)
            return response
        except Exception as error:
            status = error.status if isinstance(error, Error) else Error.status
            request[_SHED] = isinstance(error, Overloaded)
            raise
        finally:
            REQUESTS.labels(route.method, route.path, status).inc()
            SECONDS.labels(route.method, route.path).observe(seconds := time.monotonic() - began)
            if caller:
                note_request(caller.team, request, status, seconds)

    async def _serve(self, route: Route, request: web.Request, caller: Caller) -> web.StreamResponse:
        if not request.raw_path.isascii():
            raise BadRequest("the URL must be ASCII: percent-encode the rest")
        if not request.headers.get(headers.COLLECTION, "").isascii():
            raise BadRequest(f"{headers.COLLECTION} must be a collection's uid")
        if not route.body:
            await refuse_body(request)
        receiving = route.body and self._bodies.receive(request, caller.team, route.most_bytes)
        async with receiving or contextlib.nullcontext() as raw, contextlib.AsyncExitStack() as stack:
            request[STILL_ALLOWED] = lambda: self._authorize(request, route.role)
            await request[STILL_ALLOWED]()  # the body may have taken long
            body: Any = raw
            try:
                query = read_query(request, route.query)
                if raw is not None and not route.bulk and len(raw) <= _DECODED_INLINE:
                    body = read_json(raw, route.body)
                elif raw is not None and not route.bulk:
                    await stack.enter_async_context(UNFOLDING.turn(caller.team, _JSON_GROWTH * len(raw)))
                    body = await asyncio.to_thread(read_json, raw, route.body)
                request[COLLECTION] = getattr(
                    body, "name" if route.path == "/v1/collections" else "collection", None
                )
            except UNREADABLE as error:
                raise BadRequest(f"the request is not valid: {str(error)[:_LONGEST_CAUSE]}") from None

            async def handle(request_id: str | None, fence: Fence | None) -> web.StreamResponse:
                with permitted_by(caller.token):
                    reply = await route.handler(
                        Call(request, caller, dict(request.match_info), query, body, fence, request_id)
                    )
                # A change is fenced by its token, and a stream asks before each slice.
                if not (route.fenced or getattr(reply, "prepared", False)):
                    await request[STILL_ALLOWED]()
                if isinstance(reply, web.StreamResponse):
                    return reply
                encode = list_body if isinstance(reply, list) and not route.fenced else msgspec.json.encode
                return web.Response(body=encode(reply), content_type="application/json")

            if route.fenced and headers.REQUEST in request.headers:
                response = await self._once.serve(request, caller.team, raw, handle, route.own_receipt)
            else:
                response = await handle(None, None)
            if route.completes and isinstance(response, web.Response) and isinstance(response.body, bytes):
                response.body = await route.completes(response.body)
            return response
