"""Decide which processes a local cluster has, on which machine labels and ports."""

import itertools
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Literal

import msgspec

from medoid.catalog.member.config import MEMBERS
from medoid.cli.launcher.ports import Ports, choosing_ports
from medoid.client.layout import Home, Layout, Slot
from medoid.errors import BadRequest, Conflict
from medoid.storage.private import write_private

DEFAULT_NODES = 4  # the fewest that can get back to three copies after losing one
DEFAULT_COORDINATORS = 3
_FEWEST_MACHINES = 3
_COMPUTE = "compute"
_SPARES = 3  # enough to outlive every member


@dataclass(frozen=True, kw_only=True)
class Wishes:
    """The options of `up`. What is not given stays as it was."""

    nodes: int | None = None
    compute_nodes: int | None = None
    machines: int | None = None
    coordinators: int | None = None
    tls: bool | None = None
    cores: int | None = None
    memory: int | None = None
    retention: dict[str, float] = field(default_factory=dict)

    def check(self) -> None:
        if any(count is not None and count < _FEWEST_MACHINES for count in (self.nodes, self.machines)):
            raise BadRequest(
                f"a cluster needs nodes on at least {_FEWEST_MACHINES} machines, or it could not survive the "
                "loss of one"
            )


def plan(home: Home, wishes: Wishes) -> Layout:
    """Extend the recorded layout to meet the wishes, and record it."""
    layout = home.read() or Layout()
    layout.machines = wishes.machines or layout.machines
    layout.tls = layout.tls if wishes.tls is None else wishes.tls
    layout.cores, layout.memory = wishes.cores or layout.cores, wishes.memory or layout.memory
    layout.retention |= wishes.retention
    has = {role: len(layout.of(role)) for role in ("etcd", "coordinator")} | {
        "node": len(layout.nodes(False))
    }
    counts: dict[Literal["node", "coordinator", "etcd"], int] = {
        "etcd": has["etcd"] or MEMBERS,
        "coordinator": wishes.coordinators or has["coordinator"] or DEFAULT_COORDINATORS,
        "node": wishes.nodes or has["node"] or max(DEFAULT_NODES, layout.machines or 0),
    }
    machines = layout.machines or counts["node"] + sum(
        not name.startswith(("etcd", _COMPUTE)) for name in layout.retired
    )
    with choosing_ports(home) as ports:
        for role, count in counts.items():
            for number in _new_numbers(home, layout, role, has[role], count):
                label = _emptiest(layout) if role == "node" and layout.machines else f"m{number % machines}"
                layout.slots.append(Slot(f"{role}-{number}", role, label, ports.take(role)))
        if wishes.compute_nodes is not None:
            for number in _new_numbers(home, layout, _COMPUTE, len(layout.nodes(True)), wishes.compute_nodes):
                layout.slots.append(
                    Slot(f"{_COMPUTE}-{number}", "node", f"c{number}", ports.take("node"), True)
                )
        _offer_spares(layout, ports)
        record(home, layout)
    return layout


def _new_numbers(home: Home, layout: Layout, kind: str, has: int, wanted: int) -> Iterator[int]:
    if wanted < has:
        plural = "compute-only nodes" if kind == _COMPUTE else f"{kind}s"
        raise Conflict(
            f"the cluster in {home.folder} has {has} {plural}, and `up` only adds: see `medoid nodes --help`"
        )
    return itertools.islice(_unused_numbers(layout, kind), wanted - has)


def _emptiest(layout: Layout) -> str:
    """The label with the fewest nodes. A node's number would not do, as removed ones are skipped."""
    nodes = Counter(slot.machine for slot in layout.of("node"))
    return min((f"m{number}" for number in range(layout.machines or 0)), key=nodes.__getitem__)


def _offer_spares(layout: Layout, ports: Ports) -> None:
    """On machines that have nodes and no etcd."""
    taken = {slot.machine for slot in layout.of("etcd")}
    free = dict.fromkeys(slot.machine for slot in layout.nodes(False) if slot.machine not in taken)
    missing = max(0, MEMBERS + _SPARES - len(layout.of("etcd")))
    for machine, number in zip(list(free)[:missing], _unused_numbers(layout, "etcd"), strict=False):
        layout.slots.append(Slot(f"etcd-{number}", "etcd", machine, ports.take("etcd")))


def _unused_numbers(layout: Layout, role: str) -> Iterator[int]:
    used = {*layout.retired, *(slot.name for slot in layout.slots)}
    return (number for number in itertools.count() if f"{role}-{number}" not in used)


def record(home: Home, layout: Layout) -> None:
    write_private(home.record, msgspec.json.format(msgspec.json.encode(layout)))
