"""Serving a request that may also arrive elsewhere, again, or after its sender has gone on."""

import re
import time
from collections.abc import Awaitable, Callable

from aiohttp import web
from xxhash import xxh3_128

from medoid.api import headers
from medoid.catalog.answers import Answer, Copy
from medoid.catalog.clock import Clock
from medoid.catalog.etcd import Fence, Fenced
from medoid.coordinator.context import Context
from medoid.errors import BadRequest, Busy, Stale, from_status

_LARGEST_KEPT = 4096  # bytes of one answer
_RECORD_BYTES = 200  # that an answer costs etcd beside its text
_TEAM_BYTES = 32 << 20  # of answers that one coordinator records for a team in a request window
_STALE = (
    "what this request means has changed since it was sent, so it was not carried out: "
    f"if it is still wanted, send it with a new {headers.REQUEST}"
)

Handle = Callable[[Fence], Awaitable[web.StreamResponse]]


class Once:
    def __init__(self, context: Context, clock: Clock) -> None:
        self._etcd = context.etcd
        self._window = context.config.request_ttl
        self._clock = clock
        self._paid_until: dict[str, float] = {}

    @property
    def now(self) -> str:
        return f"{int(self._clock.time.now)}.{self._etcd.revision}"

    async def serve(
        self, request: web.Request, team: str, body: memoryview | None, handle: Handle
    ) -> web.StreamResponse:
        """Every copy of the request gets the first one's answer, and changes nothing after it."""
        if not (match := re.match(headers.REQUEST_PATTERN, request.headers[headers.REQUEST])):
            raise BadRequest(f"{headers.REQUEST} must be a reply's {headers.NOW}, a dot and an ID")
        ticket, revision = int(match[1]), int(match[2])
        newest = await self._clock.now() + max(self._window, 60)
        if not self._clock.time.horizon <= ticket <= newest:
            raise Stale(f"{headers.REQUEST} must start with a recent reply's {headers.NOW}")
        if self._paid_until.get(team, 0) > time.monotonic() + self._window:
            raise Busy(f"team {team!r} is asking for changes too fast: try again shortly")
        # An ID that is used for another request by mistake must not get this one's answer.
        meant = match[0], team, request.method, request.raw_path, request.headers.get(headers.COLLECTION)
        digest = xxh3_128(repr(meant).encode())
        digest.update(body or b"")
        standing = None
        while standing is None:
            copy, reply = Copy(self._etcd, ticket, revision, digest.hexdigest()), None
            try:
                with copy.fence:
                    reply = await handle(copy.fence)
                answer = Answer(200, _text(reply))
            except Fenced:
                answer = Answer(Stale.status, _STALE)
            except BadRequest as refusal:
                answer = Answer(refusal.status, str(refusal)[:_LARGEST_KEPT])
            self._charge(team, answer)
            standing = await copy.settle(answer)
        if standing.status != 200:
            raise from_status(standing.status, standing.text or "")
        if standing.text is not None:
            return web.Response(body=standing.text.encode(), content_type="application/json")
        if reply is None:
            raise Stale(f"the answer to this request was too large to keep: use a new {headers.REQUEST}")
        return reply

    def _charge(self, team: str, answer: Answer) -> None:
        seconds = self._window * (_RECORD_BYTES + len(answer.text or "")) / _TEAM_BYTES
        self._paid_until[team] = max(self._paid_until.get(team, 0), time.monotonic()) + seconds


def _text(reply: web.StreamResponse) -> str | None:
    body = getattr(reply, "body", None)
    return body.decode() if isinstance(body, bytes) and len(body) <= _LARGEST_KEPT else None
