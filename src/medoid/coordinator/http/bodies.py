"""Receiving request bodies, within limits that keep one team from exhausting a coordinator's memory."""

import asyncio
import contextlib
import time
from collections import defaultdict
from collections.abc import AsyncIterator

from aiohttp import web

from medoid.api.collections import MAX_BODY
from medoid.coordinator.data.writes.write_leader import SLOWEST_UPLOAD
from medoid.coordinator.http.allowance import Allowance
from medoid.coordinator.http.metrics import RECEIVED
from medoid.errors import BadRequest, TooLarge
from medoid.net.wire import read_exactly

UPLOAD_SECONDS = web.RequestKey("upload seconds", float)
MAX_HELD_FOR_TEAM = 1 << 30
MAX_HELD = 3 << 30
_MOST_READ_AHEAD = 1 << 30  # of all the parts that wait
_READ_AHEAD = 8 << 20  # what aiohttp buffers of a body that nobody reads
_LONGEST_WAIT = 20.0  # seconds; a client gives up a connection that takes nothing for 30
_LOOK_EVERY = 0.02


class Bodies:
    def __init__(self) -> None:
        self._allowance = Allowance("large requests", MAX_HELD_FOR_TEAM, MAX_HELD)
        self._waiting = Allowance("parts of imports", _MOST_READ_AHEAD, _MOST_READ_AHEAD)
        self._lines = defaultdict[str, asyncio.Lock](asyncio.Lock)

    @contextlib.asynccontextmanager
    async def receive(
        self, request: web.Request, team: str, most: int | None = None
    ) -> AsyncIterator[memoryview]:
        """The body, which counts against the team until the block ends."""
        size = request.content_length
        if size is None or "Content-Encoding" in request.headers:
            raise BadRequest("the request needs an uncompressed body with a Content-Length")
        if size > (most := most or MAX_BODY):
            raise TooLarge(f"the body has {size:,} bytes; the limit is {most:,}")
        if "part" in request.query:
            await self._wait_for_room(team, size)
        with self._allowance.hold(team, size):
            began = time.monotonic()
            try:
                body = await asyncio.wait_for(read_exactly(request.content, size), 60 + size / SLOWEST_UPLOAD)
            except (TimeoutError, ConnectionError):
                raise BadRequest("the body did not arrive in full") from None
            request[UPLOAD_SECONDS] = time.monotonic() - began
            RECEIVED.labels(team).inc(size)
            yield body

    async def _wait_for_room(self, team: str, size: int) -> None:
        """A body that is refused still arrives, and then again. One that waits is held back by TCP."""
        if self._lines[team].locked() or not self._allowance.has_room(team, size):
            with self._waiting.hold(team, min(size, _READ_AHEAD)), contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_LONGEST_WAIT), self._lines[team]:
                    while not self._allowance.has_room(team, size):
                        await asyncio.sleep(_LOOK_EVERY)
