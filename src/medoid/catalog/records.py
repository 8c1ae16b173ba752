"""How a record is stored: JSON that carries its format's version."""

from typing import TypeVar

import msgspec

from medoid.errors import Error

FORMAT = 1
T = TypeVar("T")


class _Stored(msgspec.Struct):
    format: int
    record: msgspec.Raw


def encode(record: object) -> bytes:
    return msgspec.json.encode({"format": FORMAT, "record": record})


def decode(value: bytes, kind: type[T]) -> T:
    stored = msgspec.json.decode(value, type=_Stored)
    if stored.format > FORMAT:
        raise Error(
            f"the catalog holds a record of format {stored.format}; this release reads up to {FORMAT}"
        )
    return msgspec.json.decode(stored.record, type=kind)
