"""The calls by which nodes pick out an export's rows, and write its files."""

import msgspec

from medoid.api.export import Contents, Count, User
from medoid.api.landmarks import Landmarks
from medoid.net.wire import Rpc
from medoid.protocol.files import PartitionRef
from medoid.protocol.transfers import Reach
from medoid.rows.selection import Selection


class Selected(msgspec.Struct, frozen=True):
    partitions: PartitionRef
    """Neighbours, as one, with only the columns that are needed."""
    selection: Selection


class Target(msgspec.Struct, frozen=True):
    reach: Reach
    folder: str
    contents: Contents
    transfer: str = ""
    ended: str | None = None
    """The only run whose claim it may take over, however late it comes. None stands for any."""
    user: User | None = None


class WriteParts(msgspec.Struct, frozen=True, kw_only=True):
    target: Target
    selected: Selected
    rows: tuple[int, ...]
    """Of each of those partitions, before any filter."""
    found: frozenset[int]
    trusted: frozenset[int]
    """Those of the found files that this very transfer wrote."""


SELECTED = Rpc("export.selected", Selected, type(None))
"""The reply's bulk is their table."""
HOLDER = Rpc("export.holder", Target, str)
BEGIN = Rpc("export.begin", Target, set[int])
WRITE_PARTS = Rpc("export.write", WriteParts, Count)
PUBLISH = Rpc("export.publish", Target, type(None))
WITHDRAW = Rpc("export.withdraw", Target, type(None))
DISCARD = Rpc("export.discard", Target, type(None))
LANDMARKS = Rpc("export.landmarks", Target, Landmarks)


def table_bytes(partitions: PartitionRef) -> int:
    """About those of their rows, with a cell for every attribute."""
    return partitions.size + 8 * partitions.rows * len(partitions.schema.attributes)
