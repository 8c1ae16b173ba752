"""How a record is stored: JSON that carries its format's version."""

from typing import TypeVar

import msgspec

from medoid.errors import NEWER_RECORD, Error

FORMAT = 8
"""The latest that this release reads."""
T = TypeVar("T")


class _Stored(msgspec.Struct):
    format: int
    record: msgspec.Raw


def encode(record: object, least_format: int = 1) -> bytes:
    """In format 1, which every release in a rolling upgrade reads, unless it has a `least_format`."""
    return msgspec.json.encode({"format": getattr(record, "least_format", least_format), "record": record})


def decode(value: bytes, kind: type[T]) -> T:
    stored = msgspec.json.decode(value, type=_Stored)
    if stored.format > FORMAT:
        raise Error(f"{NEWER_RECORD} {stored.format}; this release reads up to {FORMAT}")
    return msgspec.json.decode(stored.record, type=kind)
