"""How a node is set up, and how it introduces itself."""

from dataclasses import dataclass
from pathlib import Path

import msgspec

from medoid.net.security import Security
from medoid.net.wire import Rpc


@dataclass(frozen=True, kw_only=True)
class NodeConfig:
    name: str
    machine: str
    url: str
    """Where the other processes reach this node."""
    data_dir: Path
    box_dir: Path
    """The same folder for all nodes that share a box's cores and memory."""
    coordinators: tuple[str, ...]
    security: Security
    cores: int
    """Cores for tasks, for the whole box."""
    memory: int
    """Bytes for tasks and their outputs, for the whole box."""


class NodeInfo(msgspec.Struct, frozen=True, kw_only=True):
    name: str
    machine: str
    """The unit of failure: copies go on different machines."""
    box: str
    """The unit of cores and memory. It differs from `machine` only where one box plays several machines."""
    cores: int
    url: str
    algorithm: int
    draining: bool = False
    """Set by an operator: the node gets no new files, and its copies move away."""


JOIN = Rpc("join", NodeInfo, type(None))
