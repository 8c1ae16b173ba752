"""A thousand nodes in a few processes, which to a coordinator look like machines with full partitions.

Files, lines, TLS and heartbeats are real. Tasks are not: the first time, one computes on its tiny partition
and passes its output on through a folder. From then on it sleeps for as long as it would run at full size.
"""

import asyncio
import contextlib
import functools
import gc
import multiprocessing
import pickle
import random
import socket
from collections.abc import Callable, Iterator
from pathlib import Path

import pyarrow as pa
import uvloop
import xxhash

from medoid.cli.launcher.box import prepare_process
from medoid.jobs import bundles
from medoid.jobs.plan import run_task
from medoid.jobs.tasks import Inputs, Job, Output, by_name
from medoid.net.peers import Peers
from medoid.net.security import load_security
from medoid.node import server
from medoid.node.box.memory import Heap
from medoid.node.config import NodeConfig
from medoid.node.tasks.runner import Runner, slices_of
from medoid.protocol.tasks import Copied, Done, Order, Source, Start, output_key, task_of_key
from medoid.rows.ipc import decode_table, encode_table

# Seconds that a task takes at full size, for k up to 1,000 and above that.
SECONDS = {"leaf": (0.3, 1.1), "merge": (0.4, 0.6), "root": (0.6, 2.5), "score": (0.15, 1.7)}
OTHER_SECONDS = (0.04, 0.15)
FILTERED_SECONDS = 0.04


class StandIn(Runner):
    async def run(self, order: Order, start: Start, tell: Callable[[Copied], None]) -> Done:
        job = order.unpack_job()
        if job.kind != "select":
            return await super().run(order, start, tell)
        path = self._path(order, order.stage, start.task.index)
        if not path.exists():
            await self._record(job, order, start, path)
        else:
            if order.stage == "score" and order.keeper == self._config.url:
                tell(Copied(("root", 0, order.keeper)))
            seconds = SECONDS.get(order.stage, OTHER_SECONDS)[job.request.k > 1_000]
            seconds = FILTERED_SECONDS if job.request.where and order.stage != "root" else seconds
            await asyncio.sleep(seconds * random.uniform(0.95, 1.05))
        if order.stage == "score.end":
            key = output_key(order.digest, order.stage, 0)
            self._cache.put(key, self._cache.copy(self._output(order, order.stage, 0)), order.job)
        return Done(report=path.read_bytes(), run=0.1)

    async def _record(self, job: Job, order: Order, start: Start, path: Path) -> None:
        task = start.task
        attachments = {name: await self._attachment(order, name) for name in task.attachments}
        pulled = [
            [
                self._output(order, *task_of_key(each.key)).slice(each.buckets, each.members)
                for each in slices_of(order, pull, Source.unpacked(source))
            ]
            for pull, source in zip(task.pulls, start.sources, strict=True)
        ]
        inputs = Inputs(None, by_name(task.pulls, pulled), attachments)

        def compute(read: bundles.Read | None) -> None:
            (output,) = bundles.outputs(
                functools.partial(run_task, job), job, order.stage, task, inputs, read
            )
            files = {".table": encode_table(output.table), ".offsets": pickle.dumps(output.offsets)}
            for suffix, data in (files | {".report": output.report}).items():
                (draft := path.with_suffix(f".{self._config.name}")).write_bytes(data)
                draft.rename(path.with_suffix(suffix))

        async with _ONE_AT_A_TIME:
            work = functools.partial(asyncio.to_thread, compute)
            await (self._loader(start.partition, job.rows).run(work) if start.partition else work(None))

    def _output(self, order: Order, stage: str, index: int) -> Output:
        return _read(self._path(order, stage, index))

    def _path(self, order: Order, stage: str, index: int) -> Path:
        return self._config.data_dir.parent / f"{xxhash.xxh64_hexdigest(order.plan)}-{stage}-{index}.report"


_ONE_AT_A_TIME = asyncio.Lock()


@functools.cache
def _read(path: Path) -> Output:
    with pa.memory_map(str(path.with_suffix(".table"))) as file:
        table = decode_table(file.read_buffer())
    return Output(table, path.read_bytes(), pickle.loads(path.with_suffix(".offsets").read_bytes()))


def _play(
    machines: range, cores: int, folder: Path, coordinators: tuple[str, ...], credentials: Path
) -> None:
    prepare_process()
    server.Runner, security = StandIn, load_security(credentials, True)
    Heap.shrink = lambda _: None  # each node would collect the garbage of all

    def node(machine: int, number: int):
        listener, name = socket.create_server(("127.0.0.1", 0)), f"m{machine}-{number}"
        config = NodeConfig(
            name=name,
            machine=f"crowd{machine}",
            origin=f"https://127.0.0.1:{listener.getsockname()[1]}",
            data_dir=folder / name,
            box_dir=folder / f"box{machine}",
            coordinators=coordinators,
            security=security,
            cores=cores,
            memory=1 << 40,
        )
        return server.run_node(config, listener)

    async def all_nodes() -> None:
        async with Peers(security, 600) as peers:  # a pool of connections for each would fill the memory
            server.Peers = lambda *_: contextlib.nullcontext(peers)
            nodes = [node(machine, number) for machine in machines for number in range(cores)]
            gc.disable()  # its pauses would look like silent machines
            await asyncio.gather(*nodes)

    uvloop.run(all_nodes())


@contextlib.contextmanager
def crowd(
    machines: int, cores: int, folder: Path, coordinators: tuple[str, ...], credentials: Path
) -> Iterator[None]:
    count, context = 5, multiprocessing.get_context("spawn")
    processes = [
        context.Process(
            target=_play, args=(range(first, machines, count), cores, folder, coordinators, credentials)
        )
        for first in range(count)
    ]
    for process in processes:
        process.start()
    try:
        yield
    finally:
        for process in processes:
            process.kill()
