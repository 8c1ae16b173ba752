"""What every part of a coordinator shares."""

import math
from dataclasses import dataclass

from medoid.catalog.etcd import Etcd
from medoid.catalog.lease import Lease
from medoid.coordinator.members import Members
from medoid.net.peers import Peers
from medoid.net.security import Security
from medoid.storage.location import Location


@dataclass(frozen=True, kw_only=True)
class CoordinatorConfig:
    name: str
    machine: str
    url: str
    """Where the other processes reach this coordinator."""
    etcd: tuple[str, ...]
    security: Security
    recovery: Location
    """Reach it through `data.fencing.location`, which checks that it is the cluster's."""
    snapshot_ttl: float = 7 * 86_400
    """Seconds for which an automatic snapshot is kept."""
    job_ttl: float = 7 * 86_400
    """Seconds for which a finished job and its result are kept."""
    request_ttl: float = 3_600
    """Seconds within which a write may be retried under its request ID."""
    backup_every: float = 3_600
    """Seconds between the automatic backups."""
    remove_after: float = 3_600
    """Seconds of silence after which a node whose files all have their copies again is removed."""
    catalog_room: float = 4 << 30
    """Bytes of records that the teams share: half of etcd's quota, as its file is never tightly packed."""
    disk_room: float = math.inf
    """Bytes that they share on the nodes, if that is less than the disks hold."""


@dataclass(frozen=True, kw_only=True)
class Context:
    config: CoordinatorConfig
    etcd: Etcd
    lease: Lease
    peers: Peers
    members: Members
