"""The questions that a node answers about the segments which survive a loss."""

import msgspec

from medoid.net.wire import Rpc
from medoid.protocol.files import FileRef, Piece


class Recount(msgspec.Struct, frozen=True):
    piece: Piece
    epochs: list[int]
    """Sorted."""


class Totals(msgspec.Struct, frozen=True):
    """Of the live rows, at each epoch."""

    rows: list[int]
    checksums: list[int]
    widths: list[int]


class LiveIds(msgspec.Struct, frozen=True):
    """The live rows that were written before an epoch. The reply's bulk has their IDs and hashes."""

    piece: Piece
    before: int
    fingerprints: bytes | None
    """Only rows with one of these."""


class Extent(msgspec.Struct, frozen=True):
    """The least and the greatest of a segment's hashes and epochs."""

    hashes: tuple[int, int]
    epochs: tuple[int, int]
    versions: int
    tombstones: int


RECOUNT = Rpc("recount", Recount, Totals)
LIVE_IDS = Rpc("live-ids", LiveIds, type(None))
EXTENT = Rpc("extent", FileRef, Extent)
