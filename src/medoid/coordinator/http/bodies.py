"""Receiving request bodies, within limits that keep one team from exhausting a coordinator's memory."""

import asyncio
import contextlib
from collections.abc import AsyncIterator

from aiohttp import web

from medoid.coordinator.http.allowance import Allowance
from medoid.coordinator.http.metrics import RECEIVED
from medoid.errors import BadRequest, TooLarge
from medoid.net.wire import read_exactly

MAX_BODY = 256 << 20
MAX_HELD_FOR_TEAM = 1 << 30
MAX_HELD = 3 << 30
_SLOWEST = 64 << 10  # bytes a second, after the first minute


class Bodies:
    def __init__(self) -> None:
        self._allowance = Allowance("large requests", MAX_HELD_FOR_TEAM, MAX_HELD)

    @contextlib.asynccontextmanager
    async def receive(self, request: web.Request, team: str) -> AsyncIterator[memoryview]:
        """The body, which counts against the team until the block ends."""
        size = request.content_length
        if size is None or "Content-Encoding" in request.headers:
            raise BadRequest("the request needs an uncompressed body with a Content-Length")
        if size > MAX_BODY:
            raise TooLarge(f"the body has {size:,} bytes; the limit is {MAX_BODY:,}")
        with self._allowance.hold(team, size):
            try:
                body = await asyncio.wait_for(read_exactly(request.content, size), 60 + size / _SLOWEST)
            except (TimeoutError, ConnectionError):
                raise BadRequest("the body did not arrive in full") from None
            RECEIVED.labels(team).inc(size)
            yield body
