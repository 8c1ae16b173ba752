"""How a node is set up."""

import contextlib
import socket
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path

from medoid.net.security import Security
from medoid.protocol.nodes import node_url

_BOOT_ID = Path("/proc/sys/kernel/random/boot_id")


@dataclass(frozen=True, kw_only=True)
class NodeConfig:
    name: str
    machine: str
    rack: str = ""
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
    cache: int | None = None
    """Bytes of fetched rows that this node may keep, if it is compute-only."""

    @property
    def url(self) -> str:
        return node_url(self.origin, self.name)

    @cached_property
    def box(self) -> str:
        return f"{socket.gethostname()}{_boot()}:{self.box_dir}"


def _boot() -> str:
    """Machines made from one image may all have one hostname, and the same folders and devices."""
    with contextlib.suppress(OSError):
        return "-" + _BOOT_ID.read_text()[:8]
    return ""
