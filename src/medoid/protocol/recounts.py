"""The questions that a node answers from segments' keys, after a loss or for upkeep."""

import msgspec

from medoid.net.wire import Rpc
from medoid.protocol.files import Piece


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
    since: int = 0
    """Only rows from this epoch on."""


class Extent(msgspec.Struct, frozen=True):
    first_epoch: int
    last_epoch: int
    versions: int
    tombstones: int
    turn: int = 0
    """That of one of the versions. All have the same if an import staged the segment."""


RECOUNT = Rpc("recount", Recount, list[Totals])
"""For each partition of the span."""
HIDDEN = Rpc("hidden", Recount, list[float])
"""For each segment, the share of its bytes in the span that nobody can see at the epochs or afterwards."""
LIVE_IDS = Rpc("live-ids", LiveIds, type(None))
EXTENTS = Rpc("extents", Piece, dict[int, Extent])
"""Of one segment, in each partition that it has versions of."""
OUTDATED = Rpc("outdated", Piece, type(None))
"""The reply's bulk has the fingerprints of the rows that the last segment has replaced or deleted."""
