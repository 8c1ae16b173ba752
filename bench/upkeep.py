"""What many machines cost the coordinators: as they all join at once, and then while nothing happens.

python -m bench.upkeep [--machines 800] [--nodes 8] [--partitions 10000] [--tls]

etcd and the coordinators are real. The nodes join, store and answer with the real code, but hundreds share
a process, and they run no task. A fiftieth of the machines are killed before the second idle spell.
"""

import argparse
import asyncio
import multiprocessing
import re
import socket
import time

import numpy as np
import psutil
import uvloop
from aiohttp import web

import medoid
from bench.cluster import local_cluster
from medoid.cli.launcher import box
from medoid.client.discovery import connect
from medoid.client.layout import Home
from medoid.net.addresses import Address
from medoid.net.peers import Peers
from medoid.net.security import load_security
from medoid.net.server import make_app, serve, serve_line
from medoid.node import joining
from medoid.node.box.board import Board
from medoid.node.config import NodeConfig
from medoid.node.crew import Crew
from medoid.node.files import Files
from medoid.node.generations import Fence
from medoid.protocol.crews import ASK_CREW
from medoid.protocol.files import Inventory
from medoid.protocol.tasks import LINE


class QuickInventory:
    """Looks at the disk only after a change, since one box cannot do that for thousands of nodes."""

    def __init__(self, files: Files) -> None:
        self._files, self._last = files, ("-", {})

    async def take(self, since: str) -> Inventory:
        if self._last == (since, sizes := self._files.shelf.disk.sizes()):
            return Inventory(version=since, whole=False, added=[], removed=[], damaged=[], full=False)
        inventory = await self._files.inventory(since)
        self._last = inventory.version, sizes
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
        serve(app, ASK_CREW, (crew := Crew(config.url, peers, QuickInventory(files).take)).answer)
        serve_line(app, LINE, listen)
        await (runner := web.AppRunner(app, access_log=None)).setup()
        await web.SockSite(runner, listener, ssl_context=config.security.server_tls).start()
        await joining.stay_joined(config, peers, config.name, crew.unasked_for)


def run_machines(numbers: range, nodes: int) -> None:
    home = Home()
    layout = home.read()
    security = load_security(home.credentials, layout.tls)

    async def run_machine(label: str) -> None:
        folder = home.folder / "many" / label
        listeners = [socket.socket() for _ in range(nodes)]
        for listener in listeners:
            listener.bind(("127.0.0.1", 0))
        configs = [
            NodeConfig(
                name=f"{label}-{number}",
                machine=label,
                origin=Address(*listener.getsockname()).url(layout.tls),
                data_dir=folder / str(number),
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
        await asyncio.gather(*(run_machine(f"host{number}") for number in numbers))

    uvloop.run(run())


class Meter:
    def __init__(self) -> None:
        home = Home()
        self._processes = [psutil.Process(home.pids_of(slot)[-1]) for slot in home.read().of("coordinator")]
        self._began, self._used = time.monotonic(), self._cpu()

    def _cpu(self) -> np.ndarray:
        return np.array([sum(each.cpu_times()[:2]) for each in self._processes])

    def lap(self, what: str) -> None:
        seconds, used = time.monotonic() - self._began, self._cpu()
        print(
            f"{what}: {seconds:.2f} s; cores {((used - self._used) / seconds).round(3)}; "
            f"descriptors {[each.num_fds() for each in self._processes]}; "
            f"MB {[each.memory_info().rss >> 20 for each in self._processes]}",
            flush=True,
        )
        self._began, self._used = time.monotonic(), used


def measure(args: argparse.Namespace, hosts: list[multiprocessing.Process]) -> None:
    meter, client, http = Meter(), medoid.Client(), connect()

    def nodes_up() -> int:
        return int(re.search(rb'processes_up{role="node"} (\d+)', http.request("GET", "/metrics").data)[1])

    while (up := nodes_up()) < 3 + args.machines * args.nodes:
        meter.lap(f"{up} nodes have joined and answered a survey")
        time.sleep(15)
    client.status(wait=True)
    meter.lap("healthy")
    if rows := 20 * args.partitions:
        points = client.create_collection("many", dim=64, partitions=args.partitions)
        points.insert(np.arange(rows), np.random.default_rng(0).normal(size=(rows, 64)).astype("f4"))
        points.snapshot("v1")
        meter.lap("loaded")
    time.sleep(20)
    meter.lap("idle")
    hosts[0].kill()
    time.sleep(85)
    meter.lap("killed and repaired")
    time.sleep(30)
    meter.lap("idle")
    nodes_up()
    meter.lap("metrics")
    found = client.status()
    files = [each.value for each in found.gauges if each.name == "files"]
    meter.lap(f"status (files: {files}, safe: {found.safe}, {found.problems})")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--machines", type=int, default=800)
    parser.add_argument("--nodes", type=int, default=8, help="on each machine")
    parser.add_argument("--partitions", type=int, default=10_000)
    parser.add_argument("--tls", action="store_true")
    args = parser.parse_args()
    box.prepare_process()
    doomed = args.machines // 50
    parts = [range(doomed), *(range(doomed + first, args.machines, 12) for first in range(12))]
    with local_cluster(3, *["--tls"] * args.tls):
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
