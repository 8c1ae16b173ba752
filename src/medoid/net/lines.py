"""A standing connection that carries small messages both ways, for a fifth of what calls would cost.

Messages are never sent again: when a line breaks, both ends give up whatever they had asked over it.
"""

import asyncio
from collections.abc import Callable
from typing import Any

import aiohttp
import msgspec
from aiohttp import web

from medoid.net.loops import first_of

Socket = aiohttp.ClientWebSocketResponse | web.WebSocketResponse

BEAT = 0.25
"""The longest silence of an end that owes an answer, unless the other has allowed more."""


class Line:
    """One end. Messages that are sent at about the same time travel together, as one WebSocket frame."""

    def __init__(self, incoming: Any, beat: Callable[[], float | None] = lambda: None) -> None:
        """`beat` says for how long this end may now be silent; None is for ever."""
        self._decoder = msgspec.msgpack.Decoder(list[incoming])
        self._beat = beat
        self._outbox: list[object] = []
        self._due = asyncio.Event()
        self._timer: asyncio.TimerHandle | None = None

    def send(self, message: object, within: float = 0) -> None:
        self._outbox.append(message)
        self._flush(within)

    async def carry(self, socket: Socket, take: Callable[[list], None]) -> None:
        """Until the connection ends. `take` gets each frame's messages; a frame with none is a heartbeat."""

        async def read() -> None:
            while (frame := await socket.receive()).type is aiohttp.WSMsgType.BINARY:
                take(self._decoder.decode(frame.data))
                self._keep_beating()

        async def write() -> None:
            while True:
                await self._due.wait()
                self._due.clear()
                self._stop_timer()
                messages, self._outbox = self._outbox, []
                await socket.send_bytes(msgspec.msgpack.encode(messages))
                self._keep_beating()

        try:
            await first_of(read(), write())
        finally:
            self._stop_timer()

    def _keep_beating(self) -> None:
        if beat := self._beat():
            self._flush(beat)

    def _flush(self, within: float) -> None:
        loop = asyncio.get_running_loop()
        if not within:
            self._due.set()
        elif self._timer is None or self._timer.when() > loop.time() + within:
            self._stop_timer()
            self._timer = loop.call_later(within, self._due.set)

    def _stop_timer(self) -> None:
        if self._timer:
            self._timer.cancel()
            self._timer = None
