"""Carries out a driver's commands: the I/O around the state machine."""

import asyncio
import contextlib
import logging
import time
from collections.abc import AsyncIterator, Mapping
from dataclasses import dataclass
from functools import partial
from typing import Any, Self

import msgspec
import xxhash

from medoid.coordinator.context import Context
from medoid.coordinator.data.plane import Data
from medoid.coordinator.data.snapshots import Snapshot
from medoid.coordinator.jobs.driver import Driver
from medoid.coordinator.jobs.state import Attempt, World
from medoid.errors import Busy, Error, Unavailable
from medoid.jobs.plan import ALGORITHM_VERSION, next_stage
from medoid.jobs.tasks import Job, Output
from medoid.net.loops import every, running
from medoid.net.peers import PING_AFTER
from medoid.protocol import tasks as calls
from medoid.protocol.files import FileRef, PartitionRef
from medoid.protocol.nodes import NodeInfo
from medoid.protocol.tasks import Done, Lost, Relayed, RunTask, Slices, pull_slices
from medoid.rows.ipc import decode_table

log = logging.getLogger(__name__)
_releases: set[asyncio.Future] = set()  # the event loop keeps only weak references


def digest_of(*parts: object) -> str:
    return xxhash.xxh3_128_hexdigest(msgspec.json.encode(parts, order="deterministic"))


@dataclass(frozen=True, kw_only=True)
class Work:
    id: str
    team: str
    digest: str
    """Names the tasks' outputs. Jobs with the same digest share them."""
    job: Job
    snapshot: Snapshot
    attachments: Mapping[str, str]
    """The name of each one's blob."""


class Execution:
    """One job on the nodes. Leaving the context stops its tasks and frees their outputs."""

    def __init__(self, context: Context, data: Data, work: Work) -> None:
        self._context = context
        self._data = data
        self._work = work
        self._plan = msgspec.Raw(msgspec.msgpack.encode(work.job))
        self._partitions: list[PartitionRef] = []
        self._files: dict[str, FileRef] = {}
        self._calls: dict[Attempt, asyncio.Task[None]] = {}
        self._ended: list[tuple[Attempt, Done | Lost | Error]] = []
        self._wake = asyncio.Event()
        self._used: set[str] = set()
        self.keep_outputs = False
        world = World(
            self._nodes, context.members.is_up, lambda partition: self._partitions[partition].holders
        )
        self.driver = Driver(partial(next_stage, work.job), world, work.digest)

    async def __aenter__(self) -> Self:
        await self._locate()
        return self

    async def __aexit__(self, *_: Any) -> None:
        for call in self._calls.values():
            call.cancel()
        if not self.keep_outputs:
            _releases.add(release := asyncio.ensure_future(self._release()))
            release.add_done_callback(_releases.discard)

    async def outputs(self) -> AsyncIterator[Output]:
        """Run the job, and give the outputs of its last stage in order."""
        await self._drive()
        for index in range(self.driver.trace[-1].tasks):
            while not (output := await self._fetch(index)):
                await self._drive()
            yield output

    async def _fetch(self, index: int) -> Output | None:
        stage, url, report = self.driver.result(index)
        key = calls.output_key(self._work.digest, stage, index)
        async with running(self._probe_if_slow()):
            found = await pull_slices(self._context.peers, url, Slices(self._work.id, {key: url}))
            if found:
                return Output(decode_table(found[key]), report)
            await asyncio.sleep(0.2)  # for the probes that began with the failed call's own
        self.driver.lose(stage, index, url, time.monotonic())
        self.driver.lose_silent(index, time.monotonic())
        return None

    async def _probe_if_slow(self) -> None:
        """A silent node's neighbours are likely silent too, and finding that out one by one takes long."""
        await asyncio.sleep(PING_AFTER)
        await asyncio.gather(*map(self._context.peers.probe, self._used))

    async def _drive(self) -> None:
        async with running(self._follow_files()):
            while True:
                now = time.monotonic()
                ended, self._ended = self._ended, []
                for attempt, outcome in ended:
                    self.driver.ended(attempt, outcome, now)
                for command in self.driver.step(now):
                    if isinstance(command, Attempt):
                        self._calls[command] = asyncio.create_task(self._attempt(command))
                    elif call := self._calls.pop(command.attempt, None):
                        call.cancel()
                if self.driver.finished:
                    return
                self._wake.clear()
                with contextlib.suppress(TimeoutError):
                    await asyncio.wait_for(self._wake.wait(), 0.1)

    async def _attempt(self, attempt: Attempt) -> None:
        work, task = self._work, attempt.task
        call = RunTask(
            job=work.id,
            team=work.team,
            algorithm=ALGORITHM_VERSION,
            digest=work.digest,
            plan=self._plan,
            stage=attempt.stage,
            task=task,
            partition=None if task.partition is None else self._partitions[task.partition],
            sources=attempt.sources,
            attachments={name: self._attachment(name, attempt) for name in task.attachments},
            threads=attempt.threads,
            box_seconds=attempt.box_seconds,
            spare=attempt.spare,
        )
        self._used.add(attempt.node.url)
        outcome: Done | Lost | Error
        try:
            outcome = await self._context.peers.call(attempt.node.url, calls.RUN, call, timeout=None)
            if isinstance(outcome, Lost):
                await self._check_holders(outcome)
        except Busy as error:
            outcome = error
        except Error as error:
            log.info("%s task %d failed: %s", attempt.stage, task.index, error, extra={"job": work.id})
            outcome = error
        except Exception as fault:  # or the driver would wait for this attempt for ever
            log.exception("a call to %s failed", attempt.node.name, extra={"job": work.id})
            outcome = Error(f"internal error: {fault!r}")
        self._calls.pop(attempt, None)
        self._ended.append((attempt, outcome))
        self._wake.set()

    async def _check_holders(self, lost: Lost) -> None:
        """Give up the outputs whose holders do not answer this coordinator either."""
        probes = {url: asyncio.ensure_future(self._context.peers.probe(url)) for *_, url in lost.outputs}
        await asyncio.wait(probes.values(), timeout=PING_AFTER)
        for stage, index, url in lost.outputs:
            if not (probes[url].done() and probes[url].result()):
                self.driver.lose(stage, index, url, time.monotonic())

    def _attachment(self, name: str, attempt: Attempt) -> Relayed:
        file = self._files[name]
        return Relayed(job=self._work.id, key=f"file/{file.digest}", via=attempt.relays, file=file)

    def _nodes(self) -> dict[str, NodeInfo]:
        return {
            name: node
            for name, node in self._context.members.nodes.items()
            if node.algorithm == ALGORITHM_VERSION
        }

    async def _follow_files(self) -> None:
        """Repair and compaction move files under a running job."""
        await asyncio.sleep(2)
        await every(2, self._locate)

    async def _locate(self) -> None:
        self._partitions = await self._data.snapshots.partitions(self._work.snapshot)
        for name, blob in self._work.attachments.items():
            if (file := await self._data.blobs.find(blob)) is None:
                raise Unavailable(f"the job's file {blob} is gone")
            self._files[name] = file

    async def _release(self) -> None:
        await asyncio.sleep(0.1)  # the result goes out first
        peers = self._context.peers
        await asyncio.gather(
            *(peers.call(url, calls.RELEASE, self._work.id) for url in self._used), return_exceptions=True
        )
