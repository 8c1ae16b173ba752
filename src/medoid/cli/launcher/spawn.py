"""The parent of a local cluster's processes of one role: `python -m ...spawn FOLDER ROLE NAME...`.

Its standard output closes once every child has its pid file.
"""

import asyncio
import functools
import os
import sys
from collections.abc import Callable

import uvloop

from medoid.cli.launcher import box
from medoid.cli.launcher.forks import fork, reap_all
from medoid.cli.launcher.logs import start_logging
from medoid.cli.launcher.pids import Claim, pid_file
from medoid.cli.no_pandas import keep_pandas_out
from medoid.client.layout import Home, Layout, Slot
from medoid.net.security import load_security

Runner = Callable[[Slot, Claim], None]


def main(folder: str, role: str, *names: str) -> None:
    box.prepare_process()
    keep_pandas_out()
    home = Home(folder)
    layout = home.read()
    assert layout
    run = {"etcd": _members, "coordinator": _coordinators, "node": _nodes}[role](home, layout)

    def child(slot: Slot) -> None:
        claim = Claim(pid_file(home, slot))
        start_logging(slot.name, home.log_file(slot.name))
        home.data_dir(slot).mkdir(parents=True, exist_ok=True)
        run(slot, claim)

    if role != "etcd":
        box.preload()
    for slot in layout.slots:
        if slot.name in names:
            fork(functools.partial(child, slot))
    os.close(1)
    reap_all()


# Each role imports its own code, before the forks and after `prepare_process`.


def _members(home: Home, layout: Layout) -> Runner:
    from medoid.catalog.member.config import MemberConfig
    from medoid.catalog.member.keeper import run_member

    def run(slot: Slot, claim: Claim) -> None:
        config = MemberConfig(
            address=slot.address,
            bind=slot.address,
            members=tuple(member.address for member in layout.of("etcd")),
            data_dir=home.data_dir(slot),
            credentials=home.credentials,
        )
        asyncio.run(run_member(config, claim.set_child))

    return run


def _coordinators(home: Home, layout: Layout) -> Runner:
    from medoid.coordinator.context import CoordinatorConfig
    from medoid.coordinator.server import run_coordinator

    def run(slot: Slot, _: Claim) -> None:
        config = CoordinatorConfig(
            name=slot.name,
            machine=slot.machine,
            url=layout.url(slot),
            etcd=tuple(map(layout.url, layout.of("etcd"))),
            security=load_security(home.credentials, layout.tls),
            **layout.retention,
        )
        uvloop.run(run_coordinator(config, slot.address.listen()))

    return run


def _nodes(home: Home, layout: Layout) -> Runner:
    from medoid.node.config import NodeConfig
    from medoid.node.server import run_node

    security = load_security(home.credentials, layout.tls)
    coordinators = tuple(map(layout.url, layout.of("coordinator")))
    cores, memory = layout.cores or box.default_cores(), layout.memory or box.default_memory()

    def run(slot: Slot, _: Claim) -> None:
        config = NodeConfig(
            name=slot.name,
            machine=slot.machine,
            origin=layout.url(slot),
            data_dir=home.data_dir(slot),
            box_dir=home.folder / "box",
            coordinators=coordinators,
            security=security,
            cores=cores,
            memory=memory,
        )
        uvloop.run(run_node(config, slot.address.listen()))

    return run


if __name__ == "__main__":
    main(*sys.argv[1:])
