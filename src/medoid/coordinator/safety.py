"""Which failures a file, and the cluster, would survive.

`status` reports it, repair restores it, and a fallback makes up for files that lack it.
"""

from collections.abc import Iterable, Mapping, Sequence

from medoid.api.operations import Health, Process
from medoid.catalog.data import File
from medoid.catalog.member.config import MEMBERS
from medoid.protocol.copies import COPIES
from medoid.protocol.nodes import NodeInfo

_LEAST_RACKS = 3  # labels, from which the loss of a rack is to be survived
_MOST_DOWN = 0.25  # of the machines


class Domains:
    """The nodes that fail together: those of a machine, and those of a rack."""

    def __init__(self, nodes: Mapping[str, NodeInfo]) -> None:
        staying = {node.rack for node in nodes.values() if node.rack and not node.draining}
        labels = {node.rack for node in nodes.values() if node.rack}
        self.has_racks = len(labels) >= _LEAST_RACKS and len(staying) > 1
        disks = {node.url or name: node.machine for name, node in nodes.items()}  # one URL is one disk
        self._machines = {name: disks[node.url or name] for name, node in nodes.items()}
        self._racks = dict(sorted((node.machine, node.rack) for node in nodes.values()))

    def machines(self, holders: Iterable[str]) -> set[str]:
        return {self._machines[name] for name in holders if name in self._machines}

    def has_others(self, machines: set[str]) -> bool:
        return not machines.issuperset(self._machines.values())

    def copies(self, holders: Iterable[str]) -> int:
        """How many the copies on these nodes count for. Three survive any two machines, or any rack."""
        machines = self.machines(holders)
        if self.has_racks and len(racks := {self._racks[each] for each in machines}) == 1 and all(racks):
            return min(len(machines), COPIES - 1)
        return len(machines)

    def safety(self, holders: Iterable[str]) -> int:
        """The same, up to the three that are promised."""
        return min(self.copies(holders), COPIES)

    def is_safe(self, file: File) -> bool:
        return self.copies(file.holders) >= COPIES


def margins(processes: Sequence[Process]) -> Health:
    """The outages that the cluster cannot make up for, or after which one more would stop it."""
    health, up = Health(), [each for each in processes if each.up]
    machines, heard = ({each.machine for each in some if each.role == "node"} for some in (processes, up))
    staying = {each.machine for each in up if each.role == "node" and not each.draining}
    if len(heard) < max(min(COPIES, len(machines)), (1 - _MOST_DOWN) * len(machines)):
        health.problems.append(f"nodes answer on only {len(heard):,} of {len(machines):,} machines")
    elif len(staying) < COPIES <= len(heard):
        health.problems.append(
            f"a drain cannot end, since only {len(staying)} other machines answer: start or add one, or run "
            "`medoid nodes undrain`"
        )
    seats = [each.up for each in processes if each.role == "etcd" and not each.spare]
    if not all(seats) and sum(seats) < MEMBERS:
        if sum(seats) == MEMBERS - 1 and any(each.spare for each in up):
            health.passing.append("etcd has only two votes, until a member is back or a spare has its seat")
            health.problems += health.passing
        else:
            health.problems.append("an etcd member is down, and no spare can take its seat")
    coordinators = [each.up for each in processes if each.role == "coordinator"]
    if not all(coordinators) and sum(coordinators) < 2:
        health.problems.append("only one coordinator is left")
    return health
