"""What `medoid up` needs of a machine. The launcher itself is the real one, and so are the servers."""

import contextlib
import functools
import os

from medoid.cli.launcher import lifecycle, pids, planning, spawn
from medoid.cli.launcher.logs import start_logging
from medoid.cli.launcher.ports import span
from medoid.client.layout import Home
from medoid.net.addresses import Address
from tests.simulator import processes
from tests.simulator.network import PORTS

_TO_START = {"etcd": 0.1, "coordinator": 0.4, "node": 2.0}  # seconds; so `up` ends with a steward elected


def install(patches, scheduler, network, catalogs):
    started = {}  # by pid file
    ports, logs = _Ports(), []

    @patches.callback
    def close_logs():
        for log in logs:
            with contextlib.suppress(OSError):
                log.close()

    def serve(home, slot):
        scheduler.sleep(_TO_START[slot.role] * scheduler.random.uniform(0.8, 1.2))
        start_logging(slot.name)
        home.data_dir(slot).mkdir(parents=True, exist_ok=True)
        if slot.role == "etcd":
            catalogs.run_member(home, home.read(), slot)
        else:
            {"coordinator": spawn._coordinators, "node": spawn._nodes}[slot.role](home, home.read())(
                slot, None
            )

    def start(home, slots, lock=None):
        for slot in slots:
            log = home.log_file(slot.name).open("a", buffering=1)
            logs.append(log)
            process = processes.start(
                slot.name, functools.partial(serve, Home(home.folder), slot), os.environ, log, log
            )
            started[home.pid_file(slot)], process.port = process, slot.port

    def pids_of(home, slot):
        process = started.get(home.pid_file(slot))
        return [process.pid] if process and process.is_alive else []

    def listen(address):
        """A server that was started as a command shows only now where it is."""
        if scheduler.process is not scheduler.test:
            scheduler.process.port = scheduler.process.port or address.port
        return real_listen(address)

    patches.function(lifecycle, "start", start)
    patches.function(lifecycle, "find_etcd", lambda: None)
    patches.function(lifecycle, "is_free", network.is_free)
    patches.function(planning, "choosing_ports", lambda _: contextlib.nullcontext(ports))
    patches.function(Home, "pids_of", pids_of)
    patches.function(pids, "is_paused", lambda pid: scheduler.processes[pid].is_paused)
    real_listen = patches.function(Address, "listen", listen)


class _Ports:
    def __init__(self):
        self._next = PORTS.start

    def take(self, role):
        self._next += span(role)
        return self._next - span(role)
