"""Calls and their bodies: a length, a msgpack message, padding, then any bulk bytes."""

import asyncio
from collections.abc import AsyncIterator, Callable, Sequence
from dataclasses import dataclass
from typing import Any, Generic, Protocol, TypeAlias, TypeVar

import msgspec
import numpy as np
import pyarrow as pa
from aiohttp import StreamReader

from medoid.errors import Unavailable

M = TypeVar("M")
R = TypeVar("R")
Bytes: TypeAlias = bytes | bytearray | memoryview | pa.Buffer

SLICE = 1 << 20  # larger writes are copied whole into the transport's buffer
UNREADABLE = msgspec.DecodeError, UnicodeDecodeError, RecursionError
"""What msgspec raises for bytes that are not the message."""
_ALIGN = 8  # Arrow reads bulk bytes in place only if they are aligned


@dataclass(frozen=True)
class Rpc(Generic[M, R]):
    """One call between processes. It may run twice, or long after its caller gave up."""

    name: str
    message: type[M]
    reply: type[R]
    many_at_once: bool = False
    """Large answers come from many machines together, so each may have only a little under way."""
    is_rare: bool = False
    """Every node makes it, but seldom. So its connection is not kept for long."""

    @property
    def path(self) -> str:
        return f"/rpc/{self.name}"


@dataclass(frozen=True)
class WithBulk(Generic[R]):
    """What a handler returns to send bytes after its reply. The caller receives them joined."""

    reply: R
    bulk: Sequence[Bytes]


class OnDisk(Protocol):
    """Bulk bytes that are read as they are sent. There are more than a slice of them."""

    def __len__(self) -> int: ...
    def read(self, offset: int, size: int) -> memoryview: ...


Bulk: TypeAlias = Sequence[Bytes | OnDisk]


class Body:
    """An outgoing body."""

    def __init__(self, message: Any, bulk: Bulk) -> None:
        head = msgspec.msgpack.encode(message)
        self._parts: list[Any] = [
            memoryview(len(head).to_bytes(8, "little") + head + bytes(-len(head) % _ALIGN))
        ]
        self._parts += [_sendable(part) for part in bulk if len(part)]
        self.size = sum(map(len, self._parts))

    def joined(self) -> bytes:
        return b"".join(self._parts)

    async def slices(self) -> AsyncIterator[memoryview]:
        for part in self._parts:
            for start in range(0, len(part), SLICE):
                if isinstance(part, memoryview):
                    yield part[start : start + SLICE]
                else:
                    yield await asyncio.to_thread(part.read, start, SLICE)


def _sendable(part: Bytes | OnDisk) -> memoryview | OnDisk:
    return memoryview(part).cast("B") if isinstance(part, Bytes) else part


async def read_exactly(
    stream: StreamReader, size: int, heard: Callable[[], None] | None = None
) -> memoryview:
    """Receive into one buffer, which is several times faster than joining the chunks afterwards.

    `heard` is called whenever some bytes arrive.
    """
    buffer = np.empty(size, np.uint8).data
    filled = 0
    while filled < size:
        chunk = await _next_chunk(stream)
        buffer[filled : filled + len(chunk)] = chunk
        filled += len(chunk)
        if heard:
            heard()
    return buffer


async def _next_chunk(stream: StreamReader) -> bytes:
    chunk, _ = await stream.readchunk()
    if not chunk and stream.at_eof():
        raise ConnectionResetError("the body ended early")
    return chunk


class Arriving:
    """Bulk bytes that are still to be received."""

    def __init__(self, stream: StreamReader, size: int) -> None:
        self._stream = stream
        self.size = size

    async def slices(self, size: int, seconds: float) -> AsyncIterator[list[bytes]]:
        """Of about `size` bytes. Each must come in time, since a paused sender cannot end the call."""
        left = self.size
        while left > 0:
            chunks, enough = [], max(left - size, 0)
            try:
                async with asyncio.timeout(seconds):
                    while left > enough:
                        chunks.append(chunk := await _next_chunk(self._stream))
                        left -= len(chunk)
            except TimeoutError:
                raise Unavailable("the sender has stalled") from None
            yield chunks


async def read_head(stream: StreamReader, size: int, kind: type[M]) -> tuple[M, Arriving]:
    length = int.from_bytes(await _take(stream, 8), "little")
    if length > SLICE:
        raise msgspec.DecodeError("its message is too long")
    head = await _take(stream, length + -length % _ALIGN)
    return msgspec.msgpack.decode(head[:length], type=kind), Arriving(stream, size - 8 - len(head))


async def _take(stream: StreamReader, size: int) -> bytes:
    try:
        return await stream.readexactly(size)
    except asyncio.IncompleteReadError:
        raise ConnectionResetError("the body ended early") from None


async def read_body(
    stream: StreamReader, size: int | None, kind: type[M], heard: Callable[[], None] | None = None
) -> tuple[M, memoryview]:
    body = await read_exactly(stream, size or 0, heard)
    end = 8 + int.from_bytes(body[:8], "little")
    return msgspec.msgpack.decode(body[8:end], type=kind), body[end + -end % _ALIGN :]
