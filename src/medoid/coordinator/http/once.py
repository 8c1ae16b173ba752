"""Serving a request that may also arrive elsewhere, again, or after its sender has gone on."""

import asyncio
import contextlib
import re
import time
from collections.abc import Awaitable, Callable
from functools import partial

from aiohttp import web
from xxhash import xxh3_128

from medoid.api import headers
from medoid.catalog.answers import LONGEST_TEXT, Answer, Copy
from medoid.catalog.clock import Clock
from medoid.catalog.etcd import Fence, Fenced
from medoid.coordinator.context import Context
from medoid.errors import BadRequest, Busy, Conflict, Error, Stale, TooLarge, from_status

_RECORD_BYTES = 200  # that an answer costs etcd beside its text
_TEAM_BYTES = 32 << 20  # of answers that one coordinator records for a team in a request window
_STALE = (
    "what this request means has changed since it was sent, so it was not carried out: "
    f"if it is still wanted, send it with a new {headers.REQUEST}"
)
_MALFORMED = Answer(
    BadRequest.status, f"an earlier copy of this request was refused: send it with a new {headers.REQUEST}"
)
"""On record in place of a reason that may quote a row, since no purge reaches etcd's log."""

Handle = Callable[[str, Fence], Awaitable[web.StreamResponse]]
"""It is first given a name that all copies of the request share."""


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
        self, request: web.Request, team: str, body: memoryview | None, handle: Handle, own_receipt: bool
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
        name = digest.hexdigest()
        arrive = partial(Copy, self._etcd, ticket, revision, name)
        if own_receipt:
            return await self._unless_refused(arrive(marks=False), team, name, handle)
        copy, standing = arrive(), None
        while standing is None:
            reply, refused = None, None
            try:
                with copy.fence:
                    reply = await handle(name, copy.fence)
                answer = await _success(reply)
            except (Fenced, BadRequest) as error:
                answer, refused = _refusal(error), error
            standing = await self._settle(copy, team, answer)
        if refused and standing == answer == _MALFORMED:
            raise refused
        if standing.status != 200:
            raise from_status(standing.status, standing.text or "")
        if standing is answer and reply is not None:
            return reply
        if (first := standing.reply()) is not None:
            return web.Response(body=first, content_type="application/json")
        if reply is None:
            raise Conflict(
                "an earlier copy of this request was carried out, and its long answer is no longer kept: "
                f"to do it once more, use a new {headers.REQUEST}"
            )
        return reply

    async def _unless_refused(self, copy: Copy, team: str, name: str, handle: Handle) -> web.StreamResponse:
        """Where a success leaves a receipt, only one answer needs a record: a full quota, which may pass."""
        try:
            with copy.fence:
                return await handle(name, copy.fence)
        except (Fenced, TooLarge) as error:
            standing = await self._settle(copy, team, _refusal(error)) or _refusal(error)
        with contextlib.suppress(Fenced, TooLarge), copy.fence:  # another copy may have landed just before
            return await handle(name, copy.fence)
        raise from_status(standing.status, standing.text or "")

    async def _settle(self, copy: Copy, team: str, answer: Answer) -> Answer | None:
        size = _RECORD_BYTES + len(answer.text or "") + len(answer.packed) * 4 // 3  # as base64
        seconds = self._window * size / _TEAM_BYTES
        self._paid_until[team] = max(self._paid_until.get(team, 0), time.monotonic()) + seconds
        return await copy.settle(answer)


def _refusal(error: Error) -> Answer:
    if isinstance(error, Fenced):
        return Answer(Stale.status, _STALE)
    return (
        _MALFORMED if error.status == _MALFORMED.status else Answer(error.status, str(error)[:LONGEST_TEXT])
    )


async def _success(reply: web.StreamResponse) -> Answer:
    if not isinstance(body := getattr(reply, "body", None), bytes):
        return Answer(200, None)
    if len(body) <= LONGEST_TEXT:
        return Answer.of_reply(body)
    return await asyncio.to_thread(Answer.of_reply, body)
