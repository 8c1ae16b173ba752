"""A coordinator's CPU time for driving the main job, against stand-ins for 1,000 nodes on 125 machines.

python -m bench.dispatch

The lines, TLS, heartbeats and the driver are real. The stand-ins only sleep for about as long as a task would
run, so this fits any box. The plan's own time and the catalog's calls are left out.
"""

import asyncio
import multiprocessing
import random
import socket
import tempfile
import time
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import uvloop

from medoid.cli.launcher.certificates import issue
from medoid.coordinator.jobs import execution
from medoid.coordinator.jobs.sites import Sites
from medoid.jobs.plan import ALGORITHM_VERSION
from medoid.jobs.request import Request
from medoid.jobs.tasks import Job, Pull, Stage, Task
from medoid.net.loops import running
from medoid.net.peers import Peers
from medoid.net.security import load_security
from medoid.net.server import make_app, run_until_signalled, serve_line
from medoid.node.tasks.desk import Desk
from medoid.protocol.files import FileRef, PartitionRef, Piece
from medoid.protocol.nodes import NodeInfo
from medoid.protocol.tasks import LINE, Done
from medoid.rows.placement import Span
from medoid.rows.schema import Schema

NODES, PER_MACHINE, MERGERS, SUMS = 1_000, 8, 256, 32
SCHEMA = Schema(dim=64, vector_type="float32", id_type="int64")


def stages() -> list[Stage]:
    each, root = range(NODES), Pull("root", (0, 1))
    tasks = {
        "leaf": [Task(index=p, partition=p, seconds=0.5) for p in each],
        "merge": [
            Task(index=m, pulls=(Pull("leaf", (0, NODES), (m, m + 1)),), seconds=1) for m in range(MERGERS)
        ],
        "root": [
            Task(index=0, pulls=tuple(Pull("merge", (m, m + 1), (0, 9)) for m in range(MERGERS)), seconds=1.5)
        ],
        "score": [Task(index=p, partition=p, pulls=(root,), seconds=1.7) for p in each],
        "sum": [
            Task(index=s, pulls=(Pull("score", (s * SUMS, min(NODES, (s + 1) * SUMS))),), seconds=0.1)
            for s in range(SUMS)
        ],
        "end": [Task(index=0, pulls=(root, Pull("sum", (0, SUMS))), seconds=0.1)],
    }
    return [Stage(name=name, round=1, tasks=tuple(of_stage)) for name, of_stage in tasks.items()]


def stand_in(listener: socket.socket, credentials: Path) -> None:
    def start(_: str, tickets: list) -> None:
        for ticket in tickets:
            seconds = ticket.start.task.seconds * random.uniform(0.9, 1.1)
            asyncio.get_running_loop().call_later(seconds, ticket.tell, Done(report=bytes(1_000)))

    app = make_app(load_security(credentials, True))
    neighbours = SimpleNamespace(start=start, cancel=lambda _: None, release=lambda *_: None)
    serve_line(app, LINE, lambda line: Desk("", None, neighbours).serve(line))
    uvloop.run(run_until_signalled(app, listener))


async def drive(port: int, credentials: Path) -> None:
    nodes = {}
    for n in range(NODES):  # one listener plays them all: a path that cancels out tells their URLs apart
        box, url = f"m{n // PER_MACHINE}", f"https://127.0.0.1:{port}/n{n}/.."
        nodes[f"n{n}"] = NodeInfo(
            name=f"n{n}", machine=box, box=box, cores=8, url=url, algorithm=ALGORITHM_VERSION
        )
    holders = [tuple(f"n{(p + 333 * copy) % NODES}" for copy in range(3)) for p in range(NODES)]
    refs = [
        PartitionRef(
            index=p,
            rows=1,
            size=1,
            holders=names,
            epoch=1,
            schema=SCHEMA,
            pieces=(
                Piece(
                    (FileRef("f" * 36, 1, "d" * 32, tuple(nodes[name].url for name in names)),),
                    Span(p, p + 1, NODES),
                ),
            ),
        )
        for p, names in enumerate(holders)
    ]
    data = SimpleNamespace(snapshots=SimpleNamespace(partitions=mock.AsyncMock(return_value=refs)))
    job, plan = (
        Job(kind="select", request=Request(k=50_000), schema=SCHEMA, rows=(200_000,) * NODES),
        [*stages(), None],
    )
    execution.next_stage = lambda _, reports: plan[len(reports)]
    async with Peers(load_security(credentials, True)) as peers:
        context = SimpleNamespace(
            peers=peers, members=SimpleNamespace(nodes=nodes), config=SimpleNamespace(url="")
        )
        async with running((sites := Sites(context)).run()):
            await asyncio.sleep(2)
            for run in map(str, range(3)):
                work = execution.Work(id=run, team="", digest=run, job=job, snapshot=None, attachments={})
                began, cpu = time.monotonic(), time.process_time()
                async with execution.Execution(context, data, sites, work) as driven:
                    await driven._drive()
                seconds, trace = time.monotonic() - began, driven.driver.trace
                await asyncio.sleep(0.2)  # for the release of its outputs
                retries = sum(stage.retries for stage in trace)
                print(
                    f"{time.process_time() - cpu:.3f} CPU s in {seconds:.2f} s, {retries} retries", flush=True
                )


def main() -> None:
    with (
        tempfile.TemporaryDirectory() as folder,
        socket.create_server(("127.0.0.1", 0), backlog=1024) as listener,
    ):
        issue(Path(folder), ["127.0.0.1"], ())
        credentials = Path(folder) / "127.0.0.1"
        nodes = multiprocessing.get_context("fork").Process(
            target=stand_in, args=(listener, credentials), daemon=True
        )
        nodes.start()
        uvloop.run(drive(listener.getsockname()[1], credentials))


if __name__ == "__main__":
    main()
