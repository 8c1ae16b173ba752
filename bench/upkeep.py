"""What many machines cost the coordinators: as they all join at once, and then while nothing happens.

python -m bench.upkeep [--machines 800] [--nodes 8] [--files 24000] [--tls]

etcd and the coordinators are real. The nodes join, store and answer with the real code, but hundreds share
a process, and they run no task. Each machine has a loopback address and a certificate of its own.
A fiftieth of the machines are killed, and later a rack falls silent.
"""

import argparse
import asyncio
import contextlib
import itertools
import logging
import multiprocessing
import re
import socket
import threading
import time
from pathlib import Path

import numpy as np
import psutil
import urllib3
import uvloop
from aiohttp import web

import medoid
from bench.cluster import local_cluster
from medoid.catalog.data import File
from medoid.catalog.layout import Layout, Segment, Tablet
from medoid.catalog.lease import Lease
from medoid.catalog.segment_names import segment_kind
from medoid.cli.launcher import box
from medoid.cli.launcher.certificates import issue
from medoid.client.discovery import connect
from medoid.client.layout import Home
from medoid.coordinator.context import Context, CoordinatorConfig
from medoid.coordinator.data.plane import Data
from medoid.coordinator.members import Members
from medoid.keeper.originals import open_catalog
from medoid.net.addresses import Address
from medoid.net.hangups import worth_logging
from medoid.net.peers import Peers
from medoid.net.security import AUTHORITY, load_security
from medoid.net.server import make_app, serve_line
from medoid.node import joining
from medoid.node.box.board import Board
from medoid.node.config import NodeConfig
from medoid.node.crew import Crew
from medoid.node.files import Files
from medoid.node.generations import Fence
from medoid.protocol.files import Inventory
from medoid.protocol.tasks import LINE
from medoid.rows.placement import Span
from medoid.storage.container import pack
from medoid.storage.location import Location

RACK = 40
FIRST_PORT = 9400


class QuickInventory:
    """Looks at the disk only after a change, since one box cannot do that for thousands of nodes."""

    def __init__(self, files: Files, folder: Path) -> None:
        self._files, self._folder, self._changed = files, folder, dict[str, int]()

    async def take(self, since: str) -> Inventory:
        if self._changed.get(since) == (changed := self._folder.stat().st_mtime_ns):
            return Inventory(version=since, whole=False, added=[], removed=[], damaged=[], full=False)
        self._files.shelf.disk.rescan()
        inventory = await self._files.inventory(since)
        self._changed[inventory.version] = changed
        return inventory


async def listen(line: web.WebSocketResponse) -> None:
    async for _ in line:
        pass


async def run_store(config: NodeConfig, listener: socket.socket, board: Board) -> None:
    await joining.await_admission(config)
    async with Peers(config.security, 300) as peers:
        app, files = make_app(config.security, config.name), Files(config, peers, board)
        Fence(config.name, config.data_dir, config.security, config.coordinators).guard(app)
        files.add_routes(app)
        crew = Crew(config.url, peers, QuickInventory(files, config.data_dir / "files").take)
        crew.add_routes(app)
        serve_line(app, LINE, listen)
        await (runner := web.AppRunner(app, access_log=None)).setup()
        await web.SockSite(runner, listener, ssl_context=config.security.server_tls).start()
        await joining.stay_joined(config, peers, config.name, crew.unasked_for, asyncio.Event())


def host_of(number: int) -> str:
    return f"127.40.{number // 250}.{number % 250 + 1}"


def run_machines(numbers: list[int], nodes: int) -> None:
    home = Home()
    layout = home.read()
    logging.getLogger("asyncio").addFilter(worth_logging)

    async def run_machine(machine: int) -> None:
        folder = home.folder / "many" / (label := f"host{machine}")
        security = load_security(home.credentials.with_name(host_of(machine)), layout.tls)
        listeners = [socket.socket() for _ in range(nodes)]
        for port, listener in enumerate(listeners, FIRST_PORT):
            listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            listener.bind((host_of(machine), port))
        configs = [
            NodeConfig(
                name=f"{label}-{number}",
                machine=label,
                rack=f"rack{machine // RACK}",
                origin=Address(*listener.getsockname()).url(layout.tls),
                data_dir=folder.with_name(f"{label}-{number}"),
                box_dir=folder,
                coordinators=tuple(map(layout.url, layout.of("coordinator"))),
                security=security,
                cores=nodes,
                memory=8 << 30,
            )
            for number, listener in enumerate(listeners)
        ]
        for config in configs:
            config.data_dir.mkdir(parents=True)
            (config.data_dir / "disk-id").write_text(config.name)
        board = Board(folder, nodes, 8 << 30)
        await joining.reserve(configs[0], label, label)
        await asyncio.gather(*map(run_store, configs, listeners, [board] * nodes))

    async def run() -> None:
        await asyncio.gather(*map(run_machine, numbers))

    uvloop.run(run())


async def plant(names: list[str]) -> None:
    """Give each tablet of these collections a segment on its homes, without the work of sealing any rows."""
    layout, content = (home := Home()).read(), pack([b"no rows"])
    security = load_security(home.credentials, layout.tls)
    urls = [layout.url(slot) for slot in layout.of("etcd")]
    recovery = Location.at(str(home.recovery))
    config = CoordinatorConfig(
        name="bench", machine="bench", url="", etcd=(), security=security, recovery=recovery
    )
    async with open_catalog(urls, security) as store, Peers(security) as peers:
        members = Members(store, peers)
        data = Data(Context(config=config, etcd=store, lease=Lease(store), peers=peers, members=members))
        for name in names:
            collection, tablets, stamp = (await data.collections.get(name)).record, [], await data.clock.now()
            dealt, placed_on = await data.replicas.homes(collection.uid, [()] * collection.partitions)
            for homes, run in itertools.groupby(range(len(dealt)), dealt.__getitem__):
                zeros, file = (0,) * len(run := list(run)), data.clock.new_name(segment_kind(collection.uid))
                for node in homes:
                    folder = home.folder / ("many" if node.startswith("host") else "data") / node / "files"
                    (folder / f"{file}.{stamp}").write_bytes(content.data)
                segment = Segment(File(file, len(content.data), content.digest, homes), 0, 0)
                tablets.append(Tablet(Span(run[0], run[-1] + 1, len(dealt)), zeros, zeros, homes, (segment,)))
            planted = Layout(tuple(tablets), placed_on)
            await data.layouts.update(
                collection, lambda head, _, new=planted: (head, new), await data.clock.now()
            )


class Meter:
    def __init__(self) -> None:
        home = Home()
        self._processes = [psutil.Process(home.pids_of(slot)[-1]) for slot in home.read().of("coordinator")]
        self._began, self._used = time.monotonic(), self._cpu()
        self._stalls = np.zeros(len(self._processes))
        for at, slot in enumerate(home.read().of("coordinator")):
            threading.Thread(target=self._ping, args=(at, home.read().url(slot)), daemon=True).start()

    def _ping(self, at: int, url: str) -> None:
        """A stall is counted in the coordinator's CPU time, of which a busy box adds none."""
        pool = urllib3.PoolManager(ca_certs=Home().credentials / AUTHORITY, retries=False)
        with contextlib.suppress(urllib3.exceptions.HTTPError, psutil.Error):
            while True:
                before = self._cpu()[at]
                pool.request("GET", f"{url}/ping")
                self._stalls[at] = max(self._stalls[at], self._cpu()[at] - before)
                time.sleep(0.1)

    def _cpu(self) -> np.ndarray:
        return np.array([sum(each.cpu_times()[:2]) for each in self._processes])

    def lap(self, what: str) -> None:
        seconds, used = time.monotonic() - self._began, self._cpu()
        print(
            f"{what}: {seconds:.2f} s; cores {((used - self._used) / seconds).round(3)}; "
            f"longest stalls {self._stalls.round(2)}; "
            f"descriptors {[each.num_fds() for each in self._processes]}; "
            f"MB {[each.memory_info().rss >> 20 for each in self._processes]}",
            flush=True,
        )
        self._began, self._used = time.monotonic(), used
        self._stalls[:] = 0


def measure(args: argparse.Namespace, hosts: list[multiprocessing.Process]) -> None:
    meter, client, http = Meter(), medoid.Client(), connect()

    def nodes_up() -> int:
        return int(re.search(rb'processes_up{role="node"} (\d+)', http.request("GET", "/metrics").data)[1])

    def status() -> None:
        found = client.status()
        files = [each.value for each in found.gauges if each.name == "files"]
        meter.lap(f"status (files: {files}, safe: {found.safe}, {found.problems})")

    while (up := nodes_up()) < 3 + args.machines * args.nodes:
        meter.lap(f"{up} nodes have joined and answered a survey")
        time.sleep(10)
    client.status(wait=True)
    meter.lap("healthy")
    names = [f"c{number}" for number in range(-(-args.files // (args.machines * args.nodes)))]
    for name in names:
        client.create_collection(name, dim=64, partitions=10_000)
    uvloop.run(plant(names))
    time.sleep(15)
    meter.lap("files planted")
    time.sleep(30)
    meter.lap("idle")
    status()
    for what, fail in ("killed", hosts[0].kill), ("a rack silent", psutil.Process(hosts[1].pid).suspend):
        fail()
        status()
        time.sleep(85)
        meter.lap(f"{what}, and repaired")
        status()
    time.sleep(30)
    meter.lap("idle")
    nodes_up()
    meter.lap("metrics")
    status()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--machines", type=int, default=800)
    parser.add_argument("--nodes", type=int, default=8, help="on each machine")
    parser.add_argument("--files", type=int, default=24_000)
    parser.add_argument("--processes", type=int, default=24, help="that play the machines")
    parser.add_argument("--tls", action="store_true")
    args = parser.parse_args()
    box.prepare_process()
    doomed, rack = list(range(RACK, args.machines, 47)), list(range(RACK))
    others = [number for number in range(RACK, args.machines) if number not in doomed]
    parts = [doomed, rack, *(others[first :: args.processes] for first in range(args.processes))]
    with local_cluster(3, *["--tls"] * args.tls):
        issue(Home().credentials.parent, [host_of(number) for number in range(args.machines)])
        hosts = [multiprocessing.Process(target=run_machines, args=(part, args.nodes)) for part in parts]
        try:
            for host in hosts:
                host.start()
            measure(args, hosts)
        finally:
            for host in filter(multiprocessing.Process.is_alive, hosts):
                host.kill()
                host.join()


if __name__ == "__main__":
    main()
