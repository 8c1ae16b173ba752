"""What a job on 2 billion rows costs a coordinator, on 800 machines that one box plays: see `bench.crowd`.

    python -m bench.dispatch --spread 2 --down 16
    python -m bench.dispatch -k 100 --passing 400000 --at-once 12

The plan, the driver, the triples and the lines are real. One real leaf runs, and its report stands for all.
"""

import argparse
import asyncio
import random
import socket
import tempfile
import time
from collections import Counter
from pathlib import Path
from types import SimpleNamespace

import msgspec
import numpy as np
import pyarrow as pa
import uvloop
from msgspec.structs import replace

from bench.cluster import command
from bench.corpus import Corpus
from bench.crowd import Play, crowd
from bench.scale import brief
from medoid.coordinator.data.replicas.triples import Machine, mend
from medoid.coordinator.jobs.crews import Crews
from medoid.coordinator.jobs.execution import Execution, Work
from medoid.coordinator.memory import collect_seldom
from medoid.jobs.kinds import resolve
from medoid.jobs.plan import ALGORITHM_VERSION
from medoid.jobs.request import Request
from medoid.jobs.score.scoring import Round
from medoid.jobs.select import leaves, mergers
from medoid.jobs.tasks import Inputs, Job, Task
from medoid.net.loops import running
from medoid.net.peers import Peers
from medoid.net.security import load_security
from medoid.protocol.files import FileRef, PartitionRef, Piece
from medoid.protocol.nodes import NodeInfo
from medoid.rows.placement import Span, mix
from medoid.rows.schema import HASH, ID, VECTOR, Schema, from_matrix
from medoid.tree import frame

# CPU seconds of a task at 64 dimensions. The others take what the plan says.
SECONDS = {"leaf": 0.8, "root": 2.0, "score": 1.1, "score.end": 0.4}
FILTERED_SECONDS = {"leaf": 0.005, "root": 1.0, "score": 0.005, "score.end": 0.05}
_EDGES = 200  # of an offer
encode = msgspec.msgpack.encode


def play_of(job: Job, passing: int) -> Play:
    total, dim, count = sum(job.rows), job.schema.dim, len(job.rows)
    data, draw = Corpus(total, dim, dtype="float16"), np.random.default_rng(0)
    some = draw.choice(total, frame.sample_size(total, dim), replace=False)
    fitted = {} if passing else {"frame": frame.fit_frame(data[some], frame.cell_count(total, dim), 4)}
    ids = np.arange(0, passing or total, count)
    ids = ids[np.argsort(mix(ids, 1))]
    share = pa.table({ID: ids, HASH: mix(ids, 1), VECTOR: from_matrix(data[ids])})
    inputs = Inputs(share, {}, fitted, 4, left_out=job.rows[0] - len(ids), all_pass=True)
    first = leaves.run_task(job, leaves.stage(job).tasks[0], inputs).report
    leaf = msgspec.msgpack.decode(first, type=leaves.LeafReport)

    def report(stage: str, task: Task) -> bytes:
        if stage == "leaf":
            own = [
                replace(leaf, partition=p, packed_needs=leaf.packed_needs * (p < 64)) for p in task.partitions
            ]
            return encode(list(map(encode, own)) if task.count > 1 else own[0])
        if stage == "merge":
            offers = msgspec.msgpack.decode(task.params, type=mergers.MergeOrder).wanted.count
            worth = np.sort(draw.random(offers, np.float32))[::-1]
            return encode(mergers.MergeReport(worth.tobytes(), np.full(offers, _EDGES, "<u4").tobytes()))
        return encode(Round(passing or total, job.request.k)) if stage == "root" else b""

    known = FILTERED_SECONDS if passing else SECONDS
    return lambda stage, task: (known.get(stage, 0) * task.count or task.seconds, report(stage, task))


def partitions_of(job: Job, urls: dict[str, str]) -> list[PartitionRef]:
    triples, count = mend((), {name: Machine("", 1) for name in urls}), len(job.rows)
    files = [
        FileRef(f"{at:064}", 1 << 28, f"{at:032}", tuple(map(urls.get, of))) for at, of in enumerate(triples)
    ]
    usual = {"rows": job.rows[0], "size": 1 << 25, "epoch": 1, "schema": job.schema}
    return [
        PartitionRef(
            index=p, holders=triples[at], pieces=(Piece((files[at],), Span(p, p + 1, count)),), **usual
        )
        for p, at in enumerate(np.arange(count) * len(triples) // count)
    ]


def giving(value: object):
    return lambda *_: asyncio.sleep(0, value)


async def measure(job: Job, urls: dict[str, str], certs: Path, options: argparse.Namespace) -> None:
    usual = {"cores": options.cores, "algorithm": ALGORITHM_VERSION}
    nodes = {n: NodeInfo(name=n, machine=n, box=n, url=url, **usual) for n, url in urls.items()}
    partitions, by_url = partitions_of(job, urls), {node.url: node for node in nodes.values()}
    data = SimpleNamespace(
        snapshots=SimpleNamespace(partitions=giving(partitions)),
        blobs=SimpleNamespace(find=giving(partitions[0].pieces[0].segments[0])),
    )
    cpu, stalls, current = Counter(), Counter(), []

    async def watch() -> None:
        while True:
            before = time.monotonic(), time.process_time()
            await asyncio.sleep(0.01)
            if current and (trace := current[0].driver.trace):
                stalls[trace[-1].name] = max(stalls[trace[-1].name], time.monotonic() - before[0] - 0.01)
                cpu[trace[-1].name] += time.process_time() - before[1]

    async def run(name: str) -> list:
        ours = {"team": "t", "snapshot": None, "attachments": {"frame": ""}, "paces": crews.paces}
        async with Execution(context, data, crews, Work(id=name, digest=name, job=job, **ours)) as execution:
            current.append(execution)
            await execution.hand_over(giving(True))
        return execution.driver.trace

    async with Peers(load_security(certs, True)) as peers:
        members = SimpleNamespace(
            nodes=nodes,
            workers=nodes,
            refresh=lambda: asyncio.sleep(0),
            is_rush=False,
            down=lambda: [by_url[url] for url in peers.down()],
        )
        crews = Crews(
            context := SimpleNamespace(peers=peers, members=members, config=SimpleNamespace(url=""))
        )
        async with running(crews.run(), watch(), collect_seldom()):
            await asyncio.sleep(6)  # for the lines
            for repeat in range(options.repeats):
                began, _ = time.monotonic(), [each.clear() for each in (cpu, stalls, current)]
                traces = await asyncio.gather(*(run(f"{repeat}-{each}") for each in range(options.at_once)))
                seconds, cores = time.monotonic() - began, options.cores * (options.machines - options.down)
                filled = sum(stage.cpu_seconds for trace in traces for stage in trace) / cores
                print(f"{seconds:.2f} s, or {seconds / filled:.2f} times what its CPU time fills")
                print("   ", brief(SimpleNamespace(trace=traces[0])))
                spent = ", ".join(f"{name} {cpu[name]:.2f}/{stalls[name]:.2f}" for name in cpu)
                print(
                    f"    the coordinator: {cpu.total():.2f} CPU s; with its longest stalls: {spent}",
                    flush=True,
                )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    sizes = {"machines": 800, "cores": 1, "down": 0, "partitions": 10_000, "at-once": 1, "repeats": 2}
    for name, default in sizes.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("-k", type=int, default=50_000)
    parser.add_argument("--passing", type=int, default=0, help="the rows that a filter keeps")
    parser.add_argument("--spread", type=float, default=1.0, help="the slowest machine over the fastest")
    options, draw = parser.parse_args(), random.Random(0)
    schema = Schema(dim=64, vector_type="float16")
    request = Request(k=options.k, where=f"id < {options.passing}" if options.passing else None)
    rows = (200_000,) * options.partitions
    job = Job(kind="select", request=resolve(request, "select", schema), schema=schema, rows=rows)
    paces = {f"m{number}": options.spread ** draw.uniform(-0.5, 0.5) for number in range(options.machines)}
    with tempfile.TemporaryDirectory() as folder, socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        command("certs", folder, "127.0.0.1")
        with crowd(
            paces, play_of(job, options.passing), options.cores, certs := Path(folder, "127.0.0.1")
        ) as urls:
            urls |= {
                name: f"https://127.0.0.1:{closed.getsockname()[1]}/{name}"
                for name in draw.sample(list(urls), options.down)
            }
            uvloop.run(measure(job, urls, certs, options))


if __name__ == "__main__":
    main()
