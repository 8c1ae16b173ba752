"""A list as a reply. It may be far longer as JSON than in memory, where its items share a wide schema."""

import asyncio
import itertools
from collections.abc import AsyncIterator, Iterator
from typing import Any

import msgspec

_PIECE_BYTES = 256 << 10


def list_body(items: list[Any]) -> bytes | AsyncIterator[bytes]:
    """A long one is encoded only as fast as its reader takes it."""
    pieces = _pieces(items)
    first, second = next(pieces), next(pieces, None)
    return first if second is None else _in_turns(itertools.chain([first, second], pieces))


def _pieces(items: list[Any]) -> Iterator[bytes]:
    piece = bytearray(b"[")
    for at, item in enumerate(items):
        if len(piece) >= _PIECE_BYTES:
            yield bytes(piece)
            piece.clear()
        piece += (b"," if at else b"") + msgspec.json.encode(item)
    yield bytes(piece + b"]")


async def _in_turns(pieces: Iterator[bytes]) -> AsyncIterator[bytes]:
    for piece in pieces:
        yield piece
        await asyncio.sleep(0)
