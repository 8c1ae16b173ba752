"""Hundreds of machines in a few processes, which to a coordinator look as if they had full partitions.

Lines, TLS, pings and heartbeats are real. A task pulls nothing, and only holds a core for its time.
"""

import asyncio
import contextlib
import gc
import multiprocessing
import random
import socket
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import uvloop

from medoid.cli.launcher.box import prepare_process
from medoid.jobs.tasks import Task
from medoid.net.security import load_security
from medoid.net.server import make_app, run_until_signalled, serve_line
from medoid.node.tasks.desk import Desk
from medoid.protocol.tasks import LINE, Copied, Done, Order, Source, Start

Play = Callable[[str, Task], tuple[float, bytes]]
"""A task's CPU seconds and report."""
_CALL, _SLICE = 1e-3, 2e-4  # CPU seconds
_PROCESSES = 3


class StandIn:
    """For a node's Runner."""

    def __init__(self, play: Play, cores: int, pace: float) -> None:
        self._play, self._cores, self._pace = play, asyncio.Semaphore(cores), pace
        self.move = self.drop = self.release = self.greet = lambda *_: None

    async def run(self, order: Order, start: Start, tell: Callable[[Copied], None]) -> Done:
        began, (seconds, report) = time.monotonic(), self._play(order.stage, start.task)
        for pull, source in zip(start.task.pulls, map(Source.unpacked, start.sources), strict=True):
            seconds += _CALL * len(set(source.crews)) + _SLICE * len(source.crews)
            if source.shared:
                tell(Copied((pull.stage, pull.tasks[0], start.node)))
        seconds *= self._pace * random.uniform(0.95, 1.05)
        async with self._cores:
            wait = time.monotonic() - began
            await asyncio.sleep(seconds)
        return Done(report=report, cpu_seconds=seconds, wait=wait, run=seconds)


def _serve(machines: list[tuple[str, socket.socket, float]], play: Play, cores: int, certs: Path) -> None:
    security = load_security(certs, True)

    def machine(name: str, listener: socket.socket, pace: float):
        app, runner, url = make_app(security, name), StandIn(play, cores, pace), _url(name, listener)
        serve_line(app, LINE, lambda line: Desk(url, runner, None).serve(line))
        return run_until_signalled(app, listener)

    async def all_machines() -> None:
        await asyncio.gather(*(machine(*each) for each in machines))

    gc.disable()  # its pauses would look like silent machines
    uvloop.run(all_machines())


def _url(name: str, listener: socket.socket) -> str:
    return f"https://127.0.0.1:{listener.getsockname()[1]}/{name}"


@contextlib.contextmanager
def crowd(paces: dict[str, float], play: Play, cores: int, certs: Path) -> Iterator[dict[str, str]]:
    """Gives each machine's URL."""
    prepare_process()
    machines = [(name, socket.create_server(("127.0.0.1", 0)), pace) for name, pace in paces.items()]
    processes = [
        multiprocessing.get_context("fork").Process(
            target=_serve, args=(machines[first::_PROCESSES], play, cores, certs)
        )
        for first in range(_PROCESSES)
    ]
    for process in processes:
        process.start()
    try:
        yield {name: _url(name, listener) for name, listener, _ in machines}
    finally:
        for process in processes:
            process.kill()
