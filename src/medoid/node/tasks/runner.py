"""Runs a task: waits for room on the box, gathers the inputs, computes, and keeps the output."""

import asyncio
import contextlib
import logging
import os
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field, replace
from functools import partial

import msgspec
import psutil
import pyarrow as pa
from aiohttp import web

from medoid.errors import Busy, NotFound, Unavailable
from medoid.jobs.plan import ALGORITHM_VERSION, run_task
from medoid.jobs.tasks import Inputs, Job, Output, Pull
from medoid.net.loops import SingleFlight, every
from medoid.net.peers import Peers
from medoid.net.server import serve
from medoid.node.box.board import Board, Need
from medoid.node.config import NodeConfig
from medoid.node.files import Files
from medoid.node.tasks.cache import Cache
from medoid.node.tasks.exchange import Exchange
from medoid.protocol import tasks as calls
from medoid.protocol.memory import fits, never_fits
from medoid.protocol.tasks import Done, Lost, Relayed, RunTask, Slices, Source, output_key
from medoid.rows.ipc import decode_table, encode_table

log = logging.getLogger(__name__)

# Answering peers comes first. A quick task gets twice a long one's part of a core: any more would starve it.
_QUICK_NICENESS, _LONG_NICENESS = 6, 9


@dataclass
class _Pulled:
    """A task's inputs so far. They outlast a try that finds some lost, so the next pulls only those."""

    tables: dict[tuple[Pull, str], pa.Table] = field(default_factory=dict)
    copies: list[tuple[str, int, str]] = field(default_factory=list)


class Runner:
    def __init__(self, config: NodeConfig, peers: Peers, files: Files, board: Board) -> None:
        self._config = config
        self._files = files
        self._board = board
        self._cache = Cache(self._board, config.data_dir)
        self._exchange = Exchange(config.url, peers, files, self._cache)
        self._flights = SingleFlight[Done | Lost]()
        self._computing: dict[str, asyncio.Task[Done]] = {}
        self._pulled: dict[str, _Pulled] = {}

    def add_routes(self, app: web.Application) -> None:
        serve(app, calls.RUN, self._run)
        serve(app, calls.PULL, self._exchange.serve_slices)
        serve(app, calls.RELAY, self._exchange.serve_relay)
        serve(app, calls.RELEASE, self._release)

    async def background(self) -> None:
        await every(10, self._cache.expire)

    async def _release(self, job: str, _: memoryview) -> None:
        self._cache.release(job)

    async def _run(self, call: RunTask, _: memoryview) -> Done | Lost:
        if call.algorithm != ALGORITHM_VERSION:
            raise Unavailable(f"{self._config.name} runs algorithm {ALGORITHM_VERSION}, not {call.algorithm}")
        if not fits(call.task.memory, self._config.memory):
            raise never_fits(call.stage, call.task.memory, self._config.memory)
        key = output_key(call.digest, call.stage, call.task.index)
        if key in self._computing:
            await asyncio.wait([self._computing[key]])
        if (report := self._cache.report(key, call.job)) is not None:
            return Done(report=report, cached=True)
        if call.spare and self._board.is_full():
            raise Busy(f"the box of {self._config.name} has no core to spare")
        outcome = await self._flights.run(key, lambda: self._take_turn(key, call))
        self._cache.report(key, call.job)  # makes the output last
        return outcome

    async def _take_turn(self, key: str, call: RunTask) -> Done | Lost:
        asked = time.monotonic()
        async with contextlib.AsyncExitStack() as turn:
            await turn.enter_async_context(self._board.turn(_need(call)))
            cpu_start, started = time.process_time(), time.monotonic()
            pulled = self._pulled.pop(key, _Pulled())
            inputs = await self._gather(call, pulled)
            if isinstance(inputs, Lost):
                self._pulled[key] = pulled
                asyncio.get_running_loop().call_later(30, self._pulled.pop, key, None)
                return inputs
            # A thread cannot be stopped, so from here on the task keeps its turn even if its caller leaves.
            work = asyncio.create_task(self._compute(key, call, inputs, turn.pop_all()))
            self._computing[key] = work
            work.add_done_callback(lambda _: self._computing.pop(key, None))
        gathered = time.monotonic()
        done = await asyncio.shield(work)
        times = started - asked, gathered - started, time.monotonic() - gathered, call.threads
        message = "%s task %d waited %.2f s, pulled for %.2f s and ran for %.2f s on %d threads"
        log.debug(message, call.stage, call.task.index, *times, extra={"job": call.job})
        return msgspec.structs.replace(
            done,
            cpu_seconds=time.process_time() - cpu_start,
            bytes_moved=sum(table.nbytes for table in pulled.tables.values()),
            copies=pulled.copies,
        )

    async def _gather(self, call: RunTask, pulled: _Pulled) -> Inputs | Lost:
        pulls = call.task.pulls
        attachments, lost = await asyncio.gather(
            asyncio.gather(*map(self._attachment, call.attachments.values())),
            asyncio.gather(
                *(self._pull(call, *pair, pulled) for pair in zip(pulls, call.sources, strict=True))
            ),
        )
        if any(lost):
            return Lost([output for outputs in lost for output in outputs])
        return Inputs(
            None,
            [[pulled.tables[pull, key] for key in _keys(call, pull)] for pull in pulls],
            dict(zip(call.attachments, attachments, strict=True)),
            call.threads,
        )

    async def _attachment(self, source: Relayed) -> pa.Table:
        try:
            return (await self._exchange.obtain(source))[0]
        except NotFound as error:  # its copies have moved; the driver will look them up again
            raise Unavailable(str(error)) from None

    async def _pull(
        self, call: RunTask, pull: Pull, source: Source, pulled: _Pulled
    ) -> list[tuple[str, int, str]]:
        """Add one pull's tables to `pulled`, and return the outputs that could not be had."""
        wanted = {
            key: (pull.stage, index, url)
            for key, index, url in zip(_keys(call, pull), range(*pull.tasks), source.holders, strict=True)
            if (pull, key) not in pulled.tables
        }
        if source.via:
            for key, (stage, index, url) in wanted.items():
                with contextlib.suppress(NotFound):
                    relayed = Relayed(job=call.job, key=key, via=source.via, holder=url)
                    pulled.tables[pull, key], holder = await self._exchange.obtain(relayed)
                    pulled.copies.append((stage, index, holder or url))
        else:
            holders = {key: url for key, (_, _, url) in wanted.items()}
            found = await self._exchange.pull(Slices(call.job, holders, pull.buckets))
            pulled.tables.update({(pull, key): table for key, table in found.items()})
        return [output for key, output in wanted.items() if (pull, key) not in pulled.tables]

    async def _compute(
        self, key: str, call: RunTask, inputs: Inputs, turn: contextlib.AsyncExitStack
    ) -> Done:
        async with turn:
            job = msgspec.msgpack.decode(call.plan, type=Job)
            niceness = _QUICK_NICENESS if _need(call).quick else _LONG_NICENESS
            loading = self._files.share(call.partition) if call.partition else contextlib.nullcontext()
            async with loading as share:
                work = partial(_run, job, call, replace(inputs, share=share))
                output, peak = await _in_thread(work, niceness)
            # Only a caller that is still there makes the output last: the job may have ended meanwhile.
            await self._cache.put(key, call.job, output, keep=30)
        return Done(report=output.report, peak_memory=peak)


def _run(job: Job, call: RunTask, inputs: Inputs) -> Output:
    output = run_task(job, call.stage, call.task, inputs)
    # A copy: the table may point into a share's file, which is checked only while the task runs,
    # or keep alive inputs that are far larger than itself.
    return replace(output, table=decode_table(encode_table(output.table)))


def _need(call: RunTask) -> Need:
    return Need(call.task.memory, call.threads, call.team, call.box_seconds)


def _keys(call: RunTask, pull: Pull) -> list[str]:
    return [output_key(call.digest, pull.stage, index) for index in range(*pull.tasks)]


async def _in_thread(work: Callable[[], Output], niceness: int) -> tuple[Output, int]:
    """The work's result, and the most memory that this process was seen to hold meanwhile."""

    def niced() -> Output:
        os.setpriority(os.PRIO_PROCESS, threading.get_native_id(), min(19, os.nice(0) + niceness))
        return work()

    # A thread of its own: niceness cannot be taken back, and an idle node should have no threads.
    pool = ThreadPoolExecutor(1)
    result = asyncio.wrap_future(pool.submit(niced))
    pool.shutdown(wait=False)
    process, peak = psutil.Process(), 0
    while not result.done():
        await asyncio.wait([result], timeout=0.1)
        peak = max(peak, process.memory_info().rss)
    return result.result(), peak
