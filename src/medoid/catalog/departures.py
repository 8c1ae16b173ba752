"""The disks that have left the cluster with nobody's word, and may hold rows that have been purged since.

A record stays until its disk is back and has been seen without those rows, or until a person clears it.
"""

from collections.abc import Iterable

import msgspec

from medoid.catalog.etcd import Etcd, Op
from medoid.catalog.tables import InBackup, Stored, Table
from medoid.protocol.nodes import NodeInfo


class Departure(msgspec.Struct, frozen=True):
    node: NodeInfo
    at: int = 1 << 62
    """Release 0.7.0 forgets the record a week after this reading of the cluster's clock."""


# By `disk_name`, or in release 0.7.0 by the node's name. The roll has them.
DEPARTED = Table("departed-nodes/", Departure, InBackup.SAVED_APART)


def disk_name(node: NodeInfo) -> str:
    """For a disk whose node's name another may have taken."""
    return f"{node.name}@{node.disk[:8]}"


def departing(node: NodeInfo) -> Op:
    return DEPARTED.put(disk_name(node), Departure(node))


def reading(name: str) -> list[Op]:
    """The disks that a node of that name has had."""
    return [DEPARTED.read(name), DEPARTED.read_under(f"{name}@")]


class Heirs:
    """Finds the member that has a departed disk, or has its folder and so shows that it has been emptied."""

    def __init__(self, members: Iterable[NodeInfo]) -> None:
        self._by_name = {node.name: node for node in members}
        self._by_disk = {node.disk: node for node in self._by_name.values() if node.disk}

    def of(self, departed: NodeInfo) -> NodeInfo | None:
        namesake = self._by_name.get(departed.name)
        return self._by_disk.get(departed.disk) or (
            namesake if namesake and namesake.succeeds(departed) else None
        )

    def name_for(self, departed: NodeInfo) -> str:
        """What a person calls it."""
        is_taken = departed.name in self._by_name and not self.of(departed)
        return disk_name(departed) if is_taken else departed.name


async def latest_first(store: Etcd) -> list[Stored[Departure]]:
    return sorted(await DEPARTED.scan(store), key=lambda each: -each.revision)
