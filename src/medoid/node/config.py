"""How a node is set up."""

import socket
from dataclasses import dataclass
from pathlib import Path

from medoid.net.security import Security
from medoid.protocol.nodes import node_url


@dataclass(frozen=True, kw_only=True)
class NodeConfig:
    name: str
    machine: str
    origin: str
    """The URL of the port on which the other processes reach this node."""
    data_dir: Path
    box_dir: Path
    """The same folder for all nodes that share a box's cores and memory."""
    coordinators: tuple[str, ...]
    security: Security
    cores: int
    """Cores for tasks, for the whole box."""
    memory: int
    """Bytes for tasks and their outputs, for the whole box."""

    @property
    def url(self) -> str:
        return node_url(self.origin, self.name)

    @property
    def box(self) -> str:
        return f"{socket.gethostname()}:{self.box_dir}"
