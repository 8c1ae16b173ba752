"""An import of the brief's size by real coordinators and etcd, with stand-ins for the nodes.

    python -m bench.importing_wide --nodes 800 --dim 64

No row exists. A stand-in rests for as long as one core would work, and notes whom it would have called. So
this shows what the coordinators cost and whether they keep the nodes busy, and nothing about the network.
"""

import argparse
import asyncio
import os
import socket
import tempfile
import time
from collections import Counter
from itertools import chain
from pathlib import Path

import numpy as np
import psutil
import pyarrow as pa
import uvloop
from msgspec.structs import replace

import medoid
from bench.cluster import command, local_cluster
from bench.corpus import Corpus
from bench.importing import cpu_seconds
from bench.scale import write_file
from medoid.cli.status import look
from medoid.net.loops import all_of, running
from medoid.net.peers import Peers
from medoid.net.security import load_security
from medoid.net.server import make_app, run_until_signalled, serve, serve_line
from medoid.net.wire import WithBulk
from medoid.node.box.board import Board
from medoid.node.config import NodeConfig
from medoid.node.crew import Crew
from medoid.node.joining import _join
from medoid.node.transfers.examining import Examiner
from medoid.node.transfers.readers import Readers
from medoid.node.transfers.worker import Worker
from medoid.protocol import files as calls
from medoid.protocol.copies import copies_of
from medoid.protocol.crews import ASK_CREW
from medoid.protocol.fetching import lay_out
from medoid.protocol.release import WHICH_RELEASE, tell_release
from medoid.protocol.tasks import LINE
from medoid.protocol.transfers import RESOLVE
from medoid.readers import orders
from medoid.readers.confinement import real_paths
from medoid.rows.digest import Tally
from medoid.rows.ipc import encode_table
from medoid.rows.schema import HASH
from medoid.storage.container import Container
from medoid.storage.preparing import Prepared
from medoid.storage.recounting import fingerprints

ROWS_A_FILE = 1_250_000
IN_BATCH, IN_SEGMENT = 40, 65  # bytes of a row beside its vector
PART, GATHER, SEAL, MERGE = 20e-9, 6e-9, 25e-9, 20e-9  # CPU seconds a byte, with the work of those it calls
SLICE = 0.002
HASHES = np.arange(ROWS_A_FILE, dtype=np.uint64) << np.uint64(43)

totals = Counter[str]()
fleet: dict[str, "StandIn"] = {}


class StandIn:
    def __init__(self, config: NodeConfig, options: argparse.Namespace) -> None:
        self.config, self.options, self.vector = config, options, 2 * options.dim
        self.core = asyncio.Semaphore(config.cores)
        self.files: dict[str, memoryview | range] = {}
        self.sources, self.most_stored = set[str](), 0

    async def run(self, peers: Peers, listener: socket.socket) -> None:
        app, crew = (
            make_app(self.config.security, self.config.name),
            Crew(self.config.url, peers, self.inventory),
        )
        handlers = {ASK_CREW: crew.answer, WHICH_RELEASE: tell_release, calls.INVENTORY: self.inventory}
        handlers |= {calls.PUT: self.put, calls.SPREAD: self.spread, calls.READ: self.read}
        handlers |= {calls.REMOVE: self.remove, calls.SEAL: self.seal, calls.COMPACT: self.merge}
        handlers |= {orders.EXAMINE: self.examine, orders.READ_PART: self.read_part}
        handlers |= {calls.GATHER: self.gather, calls.DROP_LOT: self.drop}
        handlers |= {calls.SLICES: self.slices, calls.COPY: self.copy, RESOLVE: self.resolve}
        if self.config.name == "m0":
            board = Board(self.config.box_dir, self.config.cores, self.config.memory)
            worker = Worker(self.config, board)
            StandIn.examiner = Examiner(peers, worker, Readers(worker, board, self.config.memory))
            handlers[orders.ASK] = self.examiner.answer
        for rpc, handler in handlers.items():
            serve(app, rpc, handler)
        serve_line(app, LINE, self.listen)
        app.on_response_prepare.append(self.count)
        await run_until_signalled(app, listener)

    async def listen(self, line) -> None:
        async for _ in line:
            pass

    async def count(self, request, _) -> None:
        totals[f"calls of {request.path.rpartition('/')[2]}"] += 1
        totals["MB of orders"] += (request.content_length or 0) / 1e6

    async def work(self, seconds: float) -> None:
        seconds *= self.options.slower if self.config.name == "m1" else 1
        async with self.core:
            await asyncio.sleep(seconds / self.options.speed)
        totals["seconds of work"] += seconds / self.options.speed

    async def inventory(self, *_) -> calls.Inventory:
        space = calls.Space(0, int(self.options.disk * 1e9) - sum(map(len, self.files.values())))
        nothing = {"removed": [], "damaged": [], "full": False}
        return calls.Inventory(version="", whole=True, added=list(self.files), space=space, **nothing)

    async def put(self, put: calls.Put, data: memoryview | range) -> None:
        self.files[put.name] = data
        self.most_stored = max(self.most_stored, sum(map(len, self.files.values())))
        totals[f"copies of a {put.name.split('-')[1][:7]}"] += 1

    async def spread(self, order: calls.Spread, data: memoryview | range) -> tuple[str, ...]:
        holders = tuple(each.name for each in order.targets[: copies_of(order.put.name)])
        for name in holders:
            await fleet[name].put(order.put, data)
        return holders

    async def write(self, order, size: int) -> tuple[str, ...]:
        return await self.spread(calls.Spread(calls.Put(order.name, "", 0), order.targets), range(size))

    async def read(self, asked: calls.Read, _) -> WithBulk:
        if asked.sections == ():  # whether it has them
            return WithBulk([[] for _ in asked.files], [])
        files = [Container.over(self.files[name], it).sections(asked.sections) for name, it in asked.files]
        return WithBulk([[*map(len, each)] for each in files], lay_out(chain(*files)))

    async def slices(self, asked: calls.Slices, _) -> WithBulk:
        """Only a part's hashes are asked for."""
        ((name, *_),) = asked.files
        await asyncio.sleep(self.options.lag)
        table = encode_table(pa.table({HASH: HASHES[: len(self.files[name]) // (self.vector + IN_BATCH)]}))
        return WithBulk([len(table)], lay_out([table]))

    async def copy(self, order: calls.Copy, _) -> None:
        name = order.file.name
        self.files[name] = next(each.files[name] for each in fleet.values() if name in each.files)

    async def remove(self, order: calls.Remove, _) -> None:
        for name in order.names:
            self.files.pop(name, None)

    async def resolve(self, urls: list[str], _) -> list[str]:
        return real_paths(urls)

    async def examine(self, order: orders.Examine, _) -> orders.Examined:
        files = (await self.examiner.examine(replace(order, helpers={fleet["m0"].config.url: 1}), _)).new
        files.shards[0].vectors.facts.rows = ROWS_A_FILE
        shards = files.shards * (self.options.points // ROWS_A_FILE)
        recipe = replace(files.recipe, rows=len(shards) * ROWS_A_FILE)
        return orders.Examined(0, replace(files, shards=shards, recipe=recipe))

    async def read_part(self, order: orders.ReadPart, _) -> orders.Part:
        most = order.part_bytes // (self.vector + IN_BATCH)
        rows = min(left := ROWS_A_FILE - most * order.number, most)
        await self.work(PART * (size := rows * (self.vector + IN_BATCH)))
        part = orders.Part(rows=rows, name="", skipped_rows=0, skipped=[], doubts=[], is_last=rows == left)
        if not (batch := order.batch):
            return part
        attributes = order.recipe.schema.attributes
        made = Prepared(rows=rows, attributes=attributes, bulk=True, adds_rows=True, kind="rows")
        if not getattr(batch.shape, "leaves_ids", False):  # as before release 0.7.0
            made = replace(made, id_set=HASHES[:rows].tobytes(), fingerprints=fingerprints(HASHES[:rows]))
        return replace(
            part, taken=calls.Taken(made, batch.name, size, "0" * 32, await self.write(batch, size))
        )

    def pull(self, batches: list[calls.BulkBatch]) -> float:
        self.sources.update(each.file.urls[0] for each in batches)
        totals["slices"] += len(batches)
        return SLICE * len(batches)

    async def gather(self, order, _) -> None:
        await self.work(GATHER * order.size + self.pull(order.batches))

    async def drop(self, *_) -> None:
        pass

    async def seal(self, order: calls.Seal, _) -> calls.Built:
        self.sources.update(lot.url for lot in order.lots)
        await self.work(SEAL * order.size + self.pull(order.batches))
        totals["epochs"] = max(totals["epochs"], order.epoch)
        each, width = order.size // (self.vector + IN_BATCH) // order.span.width, order.span.width
        built = await self.segment(order, each * width)
        return replace(built, born_bytes=built.size, by_partition=Tally((each,) * width, (0,) * width))

    async def merge(self, order: calls.Compact, _) -> calls.Built:
        await self.work(MERGE * order.size)
        return await self.segment(order, order.size // (self.vector + IN_SEGMENT))

    async def segment(self, order, rows: int) -> calls.Built:
        size = rows * (self.vector + IN_SEGMENT)
        return calls.Built(versions=rows, size=size, digest="0" * 32, holders=await self.write(order, size))


def peak_memory(process: psutil.Process) -> int:
    status = Path(f"/proc/{process.pid}/status").read_text()
    return 1024 * int(status.partition("VmHWM:")[2].split()[0])


def import_all(own: list, folder: str, options: argparse.Namespace) -> None:
    real = {each.name: each.pid for each in own if each.role == "node"}
    for pid in real.values():
        psutil.Process(pid).kill()
    command("nodes", "remove", *real)
    medoid.Client().allow_location(folder, team="admin")
    processes = {psutil.Process(each.pid): each.name for each in own if each.role != "node"}
    totals.clear()
    before, began = cpu_seconds(processes), time.monotonic()
    command("import", "big", folder, "--partitions", options.partitions)
    seconds, used = time.monotonic() - began, cpu_seconds(processes) - before
    busy = totals.pop("seconds of work") / seconds / options.nodes / options.cores
    print(f"{seconds:.1f} s, with the stand-ins' cores {busy:.0%} busy")
    for process, name in processes.items():
        print(f"{name}: {used[name]:.1f} CPU s, at most {peak_memory(process) / 1e6:.0f} MB")
    print(", ".join(f"{count:,.0f} {what}" for what, count in sorted(totals.items())))
    print(f"a node pulled from up to {max(len(each.sources) for each in fleet.values())} others")
    print(f"and stored up to {max(each.most_stored for each in fleet.values()) / 1e9:.1f} GB")


async def simulate(folder: str, options: argparse.Namespace) -> None:
    home = Path(os.environ["MEDOID_DIR"])
    security = load_security(
        next(home.glob("credentials/**/key.pem")).parent, tls=False
    )  # one process could not shake hands for all
    real = look().processes
    urls = tuple(each.url for each in real if each.role == "coordinator")
    async with Peers(security) as peers:
        work = []
        for name in map("m{}".format, range(options.nodes)):
            listener = socket.create_server(("127.0.0.1", 0))
            (own := home / name).mkdir()
            config = NodeConfig(
                **dict.fromkeys(("name", "machine"), name) | dict.fromkeys(("data_dir", "box_dir"), own),
                origin=f"http://127.0.0.1:{listener.getsockname()[1]}",
                coordinators=urls,
                security=security,
                cores=options.cores,
                memory=options.cores * 2 * 10**9,
            )
            fleet[name] = StandIn(config, options)
            work.append(fleet[name].run(peers, listener))
        async with running(*work):
            for some in np.array_split(list(fleet), 16):
                await all_of(_join(fleet[name].config, "stand-in") for name in some)
            await asyncio.to_thread(import_all, real, folder, options)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    sizes = {"nodes": 800, "cores": 1, "points": 2 * 10**9, "dim": 64, "partitions": 10_000}
    for name, default in sizes.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--disk", type=float, default=7, help="free GB on each node")
    parser.add_argument("--speed", type=float, default=1, help="of a stand-in's core")
    parser.add_argument("--slower", type=float, default=1, help="times, which one of them is")
    parser.add_argument("--lag", type=float, default=0, help="seconds until one sends a part's IDs")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, local_cluster(3, "--tls", "--coordinators", "3"):
        write_file(Path(folder), Corpus(1000, options.dim, dtype="float16"), 0, 1000)
        uvloop.run(simulate(folder, options))


if __name__ == "__main__":
    main()
