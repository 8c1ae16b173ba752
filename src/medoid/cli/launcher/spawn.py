"""The parent of a local cluster's processes of one role: `python -m ...spawn FOLDER LOCK ROLE NAME...`.

Its standard output closes once every child has its pid file. So does the descriptor LOCK, which may be empty.
"""

import asyncio
import contextlib
import functools
import os
import signal
import sys
from collections.abc import Callable
from pathlib import Path

import uvloop

from medoid.cli.launcher import box
from medoid.cli.launcher.forks import fork, reap_all
from medoid.cli.launcher.logs import start_logging
from medoid.cli.launcher.pids import Claim, pid_file
from medoid.cli.no_pandas import keep_pandas_out
from medoid.client.layout import Home, Layout, Slot
from medoid.net.security import load_security
from medoid.storage.location import Location

Runner = Callable[[Slot, Claim], None]
_LOOK_EVERY = 0.5


def main(folder: str, lock: str, role: str, *names: str) -> None:
    box.prepare_process()
    keep_pandas_out()
    home = Home(folder)
    layout, opened = home.read(), os.open(home.folder, os.O_RDONLY)
    assert layout
    run = {"etcd": _members, "coordinator": _coordinators, "node": _nodes}[role](home, layout)

    def child(slot: Slot) -> None:
        claim = Claim(pid_file(home, slot))
        _let_go(lock)
        start_logging(slot.name, home.log_file(slot.name))
        home.data_dir(slot).mkdir(parents=True, exist_ok=True)
        run(slot, claim)

    if role != "etcd":
        box.preload()
    for slot in layout.slots:
        if slot.name in names:
            fork(functools.partial(child, slot))
    os.close(1)
    _let_go(lock)
    _stop_if_moved(home.folder, opened)
    reap_all()


def _let_go(lock: str) -> None:
    if lock:
        os.close(int(lock))


def _stop_if_moved(folder: Path, opened: int) -> None:
    """Or the children would make it anew at the old path, and what they wrote there would be left behind."""

    def look(*_: object) -> None:
        with contextlib.suppress(OSError):
            if not (folder.exists() and os.path.samestat(folder.stat(), os.fstat(opened))):
                signal.signal(signal.SIGTERM, signal.SIG_IGN)
                signal.setitimer(signal.ITIMER_REAL, 0)
                os.killpg(os.getpid(), signal.SIGTERM)

    signal.signal(signal.SIGALRM, look)
    signal.setitimer(signal.ITIMER_REAL, _LOOK_EVERY, _LOOK_EVERY)


# Each role imports its own code, before the forks and after `prepare_process`.


def _members(home: Home, layout: Layout) -> Runner:
    from medoid.catalog.member.config import MemberConfig
    from medoid.keeper.keeper import run_member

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
            recovery=Location.at(str(home.recovery)),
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
    compute_memory = layout.memory or memory // 4  # the storage nodes have half of this machine's

    def run(slot: Slot, _: Claim) -> None:
        config = NodeConfig(
            name=slot.name,
            machine=slot.machine,
            origin=layout.url(slot),
            data_dir=home.data_dir(slot),
            box_dir=home.folder / "box" / ("compute" if slot.compute_only else ""),
            coordinators=coordinators,
            security=security,
            cores=cores,
            memory=compute_memory if slot.compute_only else memory,
            cache=box.default_cache(compute_memory) // len(layout.nodes(True)) if slot.compute_only else None,
        )
        uvloop.run(run_node(config, slot.address.listen()))

    return run


if __name__ == "__main__":
    main(*sys.argv[1:])
