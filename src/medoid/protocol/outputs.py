"""The calls by which tasks' outputs, and other tables, pass between nodes."""

import logging
from collections.abc import Hashable

import msgspec

from medoid.errors import Unavailable
from medoid.jobs.slicing import Members
from medoid.net.peers import Peers
from medoid.net.wire import Rpc
from medoid.protocol.fetching import cut
from medoid.protocol.files import FileRef
from medoid.protocol.tasks import Bytes

log = logging.getLogger(__name__)


class Slice(msgspec.Struct, frozen=True, array_like=True, gc=False):
    key: str
    holder: str
    buckets: tuple[int, int] | None = None
    members: Members | None = None

    @property
    def content(self) -> Hashable:
        """The same whoever holds it."""
        return self.key, self.buckets, self.members


class Slices(msgspec.Struct, frozen=True):
    """From the node that is asked, and from others on its crew."""

    job: str
    wanted: list[Slice]


class Loan(msgspec.Struct, frozen=True):
    """How a node on the same box reads a table from its holder's memory."""

    descriptor: tuple[int, int, str] | None
    """A process, its file descriptor, and that file's name. Without one the table is in the bulk bytes."""
    offsets: bytes | None
    members: int
    """The outputs that it has joined. Each has a row of the offsets."""


class Shared(msgspec.Struct, frozen=True, kw_only=True):
    """A table that many nodes need: an output with its `holder`, or a job's attachment in a `file`."""

    job: str
    key: str
    holder: str | None = None
    encoded: Bytes | None = None
    file: FileRef | None = None
    origin: int = 0
    """The holder's place in the grid."""


class Piece(msgspec.Struct, frozen=True):
    table: Shared
    span: tuple[int, int] | None
    """Of its encoded bytes; None is all."""
    via: str = ""
    """The relay that gets it from the origin, unless that is the one asked."""


PULL = Rpc("tasks.pull", Slices, list[int], many_at_once=True)
"""The reply has the size of each slice in the bulk bytes, or 0 for one that is not to be had."""
LEND: Rpc[tuple[str, str], Loan | None] = Rpc("tasks.lend", tuple[str, str], Loan | None)  # type: ignore[arg-type]
"""For a job and a key. The reply is None if the table is not in memory."""
PICKED = Rpc("tasks.picked", Slices, bool)
"""Whether the one output was there. The bulk is then the IDs of its picks, and what orders them."""
KEEP = Rpc("tasks.keep", tuple[Shared, list[str]], Loan)
"""Fetch the table for this box, by way of these relays, and lend it."""
PIECE = Rpc("tasks.piece", Piece, type(None), many_at_once=True)
RELEASE_JOBS = Rpc("tasks.release", list[str], list[str])
"""Drop what only these jobs need. The reply has the jobs for which it still keeps something."""


async def pull_slices(peers: Peers, url: str, slices: Slices) -> dict[Slice, memoryview]:
    """The encoded slices that a node could give."""
    try:
        sizes, bulk = await peers.fetch(url, PULL, slices, timeout=600)
    except Unavailable as error:
        log.info("a pull failed: %s", error, extra={"job": slices.job})
        return {}
    return {each: part for each, part in zip(slices.wanted, cut(bulk, sizes), strict=True) if len(part)}
