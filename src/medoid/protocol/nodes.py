"""How a node introduces itself."""

import zlib
from functools import cached_property

import msgspec

from medoid.net.wire import Rpc


def crew_of(box: str, machine: str) -> int:
    """A *crew* is the nodes that share both memory and fate. On real hardware that is a machine's."""
    return zlib.crc32(f"{box} {machine}".encode())


class NodeInfo(msgspec.Struct, frozen=True, kw_only=True, dict=True):
    name: str
    machine: str
    """The unit of failure: copies go on different machines."""
    box: str
    """The unit of cores and memory. It differs from `machine` only where one box plays several machines."""
    cores: int
    memory: int = 0
    """The box's `--memory`; 0 in a record from release 0.1."""
    url: str
    """Empty if a restore has entered the node, and it has not joined since."""
    algorithm: int
    disk: str = ""
    """Tells its folder from an empty one that takes its place. Empty in a record from before release 0.3."""
    draining: bool = False
    """Set by an operator: the node gets no new files, and its copies move away."""

    @cached_property
    def crew(self) -> int:
        return crew_of(self.box, self.machine)


class Join(NodeInfo, frozen=True, kw_only=True):
    as_of: int
    """A revision of the catalog that this process has been told."""


JOIN: Rpc[Join, int | None] = Rpc("join", Join, int | None)  # type: ignore[arg-type]
"""The reply is None once the node is recorded, or else a newer `as_of` with which to ask again."""
