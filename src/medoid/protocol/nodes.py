"""How a node introduces itself."""

import zlib
from functools import cached_property
from pathlib import PurePath
from urllib.parse import urlsplit

from medoid.net.wire import Rpc
from medoid.protocol.release import StatesRelease


def crew_of(box: str, machine: str) -> int:
    """A *crew* is the nodes that share both memory and fate. On real hardware that is a machine's."""
    return zlib.crc32(f"{box} {machine}".encode())


def node_url(origin: str, name: str) -> str:
    """Every call thus names the node that it is meant for, whichever release makes it."""
    return f"{origin}/{name}"


def is_same_node(url: str, other: str) -> bool:
    """Its name decides, as an address that it had before may still reach it."""
    return url.rpartition("/")[2] == other.rpartition("/")[2]


class NodeInfo(StatesRelease, frozen=True, kw_only=True, dict=True):
    name: str
    machine: str
    """The unit of failure: copies go on different machines."""
    rack: str = ""
    box: str
    """The unit of cores and memory. It differs from `machine` only where one box plays several machines."""
    cores: int
    memory: int = 0
    """The box's `--memory`; 0 in a record from release 0.1."""
    url: str
    """Empty if a restore has entered the node, and it has not joined since; or if it was turned away."""
    disk: str = ""
    """Tells its folder from an empty one that takes its place. Empty in a record from before release 0.3."""
    mount: str = ""
    """Where the file system of its folder is mounted."""
    folder: str = ""
    place: str = ""
    """A digest of its host, that file system's ID and its folder's path. Release 0.7.0 did not say."""
    draining: bool = False
    """Set by an operator: the node gets no new files, and its copies move away."""
    draining_since: int | None = None
    """The cluster's clock when that was recorded, or later. No file with a later stamp is given to it."""

    @property
    def origin(self) -> str:
        """The URL of its port."""
        return self.url.removesuffix(node_url("", self.name))

    def has_address_of(self, other: "NodeInfo") -> bool:
        return urlsplit(self.url).netloc == urlsplit(other.url).netloc

    def lies_under_mount_of(self, known: "NodeInfo") -> bool:
        """Whether its folder is where that disk was mounted, and nothing is now."""
        was = PurePath(known.mount)
        is_bare = PurePath(self.mount) in was.parents and PurePath(self.folder).is_relative_to(was)
        return is_bare and self.disk != known.disk

    def succeeds(self, earlier: "NodeInfo") -> bool:
        """Whether its folder is the one that an earlier node of its name had, even if emptied since."""
        if self.disk == earlier.disk or not earlier.disk:
            return True
        if self.place and earlier.place:
            return self.place == earlier.place
        return self.mount == earlier.mount and self.has_address_of(earlier)

    @cached_property
    def crew(self) -> int:
        return crew_of(self.box, self.machine)


class Join(NodeInfo, frozen=True, kw_only=True):
    as_of: int
    """A revision of the catalog that this process has been told."""
    process: str = ""
    """What it answers to WHO."""
    has_other_name: bool = False
    """So a refusal needs no operator."""
    has_memos: bool = False


JOIN: Rpc[Join, int | None] = Rpc("join", Join, int | None, is_rare=True)  # type: ignore[arg-type]
"""The reply is None once the node is recorded, or else a newer `as_of` with which to ask again."""
FORGET_FIRST = -1
"""That reply to a node with memos that is no member, and so may have missed a purge."""
FORMER_NAME = Rpc("former-name", NodeInfo, str)
"""How the names start that a machine's nodes had at this address, before its disk was emptied; or ""."""
IS_DISPLACED = Rpc("is-displaced", Join, bool, is_rare=True)
"""Whether its name is on record with another address, or its disk as departed. It then joins again."""
WHO = Rpc("who", type(None), str)
"""Tells a node's process from another with the same name and disk ID, such as one on a copy of its folder."""
DISK = Rpc("disk", type(None), str)
"""Its disk's ID."""
