"""Decide which processes a local cluster has, on which machine labels and ports."""

import itertools
from dataclasses import dataclass, field
from typing import Literal

import msgspec

from medoid.catalog.member.config import MEMBERS
from medoid.cli.launcher.files import write_private
from medoid.cli.launcher.ports import choosing_ports
from medoid.client.layout import Home, Layout, Slot
from medoid.errors import BadRequest, Conflict

DEFAULT_NODES = 4  # the fewest that can get back to three copies after losing one
DEFAULT_COORDINATORS = 3
_FEWEST_MACHINES = 3


@dataclass(frozen=True, kw_only=True)
class Wishes:
    """The options of `up`. What is not given stays as it was."""

    nodes: int | None = None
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
    counts: dict[Literal["node", "coordinator", "etcd"], int] = {
        "etcd": MEMBERS,
        "coordinator": wishes.coordinators or len(layout.of("coordinator")) or DEFAULT_COORDINATORS,
        "node": wishes.nodes or len(layout.of("node")) or max(DEFAULT_NODES, layout.machines or 0),
    }
    machines = layout.machines or counts["node"] + len(layout.retired)
    with choosing_ports(home) as ports:
        for role, count in counts.items():
            if (missing := count - len(layout.of(role))) < 0:
                raise Conflict(
                    f"the cluster in {home.folder} has {len(layout.of(role))} {role}s, and `up` only adds: "
                    "see `medoid nodes --help`"
                )
            used = {*layout.retired, *(slot.name for slot in layout.slots)}
            numbers = (number for number in itertools.count() if f"{role}-{number}" not in used)
            for number in itertools.islice(numbers, missing):
                layout.slots.append(Slot(f"{role}-{number}", role, f"m{number % machines}", ports.take(role)))
        record(home, layout)
    return layout


def record(home: Home, layout: Layout) -> None:
    write_private(home.record, msgspec.json.format(msgspec.json.encode(layout)))
