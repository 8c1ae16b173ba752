"""Carries out a driver's commands: the I/O around the state machine."""

import asyncio
import contextlib
import logging
import time
from collections import Counter, defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Mapping
from dataclasses import dataclass, field
from functools import partial
from typing import Any, Self

import msgspec
import pyarrow as pa
from msgspec.structs import replace

from medoid.api.jobs import StageTrace
from medoid.catalog.layout import digest_of
from medoid.coordinator.context import Context
from medoid.coordinator.data.plane import Data
from medoid.coordinator.data.replicas.locating import as_one
from medoid.coordinator.data.snapshots import Snapshot
from medoid.coordinator.jobs.bundling import Bundler, Runs
from medoid.coordinator.jobs.crews import Crews
from medoid.coordinator.jobs.driver import Driver
from medoid.coordinator.jobs.sizes import Sizes
from medoid.coordinator.jobs.state import Attempt, World
from medoid.errors import BadRequest, Busy, Error, NotFound, Unavailable
from medoid.jobs.kinds import kind_named
from medoid.jobs.plan import ALGORITHM_VERSION, next_stage
from medoid.jobs.score.picks import ranked
from medoid.jobs.tasks import Job, Output, Pull, Reports, Stage, Task
from medoid.net.lines import BEAT
from medoid.net.loops import all_of, every, for_callers, in_background, running
from medoid.protocol.dispatch import Slip
from medoid.protocol.files import FileRef, PartitionRef
from medoid.protocol.grid import WIDE
from medoid.protocol.nodes import NodeInfo
from medoid.protocol.outputs import PICKED, Slice, Slices, pull_slices
from medoid.protocol.tasks import (
    Copied,
    Done,
    Failed,
    Lost,
    News,
    Order,
    Source,
    Start,
    output_key,
    pack_relays,
    pack_rows,
)
from medoid.rows.ipc import decode_table

log = logging.getLogger(__name__)

HAND_OVER_SECONDS = 3.0
"""For which work stands still at a coordinator that is cut off, before it is left to the others."""
_FRAMES_HEAD_START = 60.0  # seconds; a job that waits for a frame will queue again for its leaves
_STEP_EVERY = 0.1
_STEP_AFTER = 0.02  # seconds for which good news waits for more, while many tasks are under way
_FEW = 16
"""So many crews are watched closely. If more read partitions, they may be quieter until few are left:
help for one cannot come before others are idle. A merger's machine holds what all the others wait for."""
_FEW_PULLERS = 128
_SLOWEST_BEAT = 2.0
_HANDED_AT_ONCE = 64
_MOST_HANDINGS = 4
_PACKED_FROM = 64  # holders
_SECOND_OPINION = 0.5  # seconds, in which a paused node is found silent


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
    paces: Mapping[str, float] = field(default_factory=dict)
    """For its first stage."""
    priority: int = 0
    """Low is -1, and high 1."""
    is_query: bool = False
    """It has no record, so only its caller can take it to another coordinator."""


class Execution:
    """One job on the nodes. Leaving the context stops its tasks and frees their outputs."""

    def __init__(
        self, context: Context, data: Data, crews: Crews, work: Work, sizes: Sizes | None = None
    ) -> None:
        self._sizes = sizes or Sizes()
        self._peers = context.peers
        self._members = context.members
        self._data = data
        self._crews = crews
        self._work = work
        self._plan = msgspec.Raw(msgspec.msgpack.encode(replace(work.job, rows=())))
        self._rows = pack_rows(work.job.rows)
        self._kind = kind_named(work.job.kind)
        self._began = time.monotonic() - _FRAMES_HEAD_START * self._kind.makes_frame
        self._partitions: list[PartitionRef] = []
        self._files: dict[str, FileRef] = {}
        self._slips: dict[Attempt, Slip] = {}
        self._checks: set[asyncio.Task[None]] = set()
        self._ended: list[tuple[Attempt, Done | Lost | Error, float]] = []
        self._waking: asyncio.TimerHandle | None = None
        self._wake = asyncio.Event()
        self._used: dict[str, NodeInfo] = {}
        self._crews_used: set[int] = set()
        self._final_picks: Pull | None = None
        self.keep_outputs = False
        self.handed = 0
        """How many outputs of the last stage have been taken."""
        self.waited: float | None = None
        """Seconds, if it was not admitted at once."""
        world = World(
            crews.fleet,
            crews.answers,
            lambda index: self._partitions[index].holders,
            crews.is_ailing,
            lambda some: crews.warmth.share(self._partitions[some.start : some.stop]),
        )
        self.driver = Driver(
            lambda reports: self._bundler.next_stage(reports), world, work.digest, work.paces
        )

    @property
    def trace(self) -> list[StageTrace]:
        if self.waited is None:
            return self.driver.trace
        admission = StageTrace(name="admission", round=0, tasks=1, done=1, seconds=self.waited)
        return [admission, *self.driver.trace]

    async def __aenter__(self) -> Self:
        await all_of([self._locate(), self._members.refresh()])  # so it uses the nodes that have just joined
        runs = Runs.of(self._partitions, self._crews.fleet().cores)
        self._bundler: Bundler = Bundler(self._next_stage, runs, self.driver.hops)
        self._digest = digest_of(self._work.digest, runs)  # other runs would make other tasks
        self._size = self._sizes.enter(self._work.team, self._work.job, self._work.priority)
        return self

    async def __aexit__(self, *_: Any) -> None:
        self._sizes.leave(self._size)
        for slip in self._slips.values():
            self._crews.cancel(slip)
        for check in self._checks:
            check.cancel()
        if self.driver.paces and self._kind.shows_paces:
            self._crews.remember(self.driver.paces)
        self.driver.close()
        self._bundler.close()
        if not self.keep_outputs:  # the result goes out first
            asyncio.get_running_loop().call_later(
                0.1, self._crews.release, self._work.id, self._used.values()
            )

    def _next_stage(self, reports: Reports) -> Stage | None:
        stage = next_stage(self._work.job, reports)
        self._final_picks = self._final_picks or (stage.final_picks if stage else None)
        return stage

    async def picks(self) -> pa.Table | None:
        """Their IDs, if they are final and their holders answer."""
        if not (pull := self._final_picks) or not (holders := self.driver.whereabouts(pull)):
            return None
        turns = asyncio.Semaphore(_HANDED_AT_ONCE)

        async def fetch(index: int, url: str) -> pa.Table:
            wanted = Slices(self._work.id, [Slice(output_key(self._digest, pull.stage, index), url)])
            async with turns:
                is_there, bulk = await self._peers.fetch(url, PICKED, wanted)
            if not is_there:
                raise Unavailable("the output is lost")
            return decode_table(bulk)

        with contextlib.suppress(Unavailable):
            return ranked(await all_of(map(fetch, range(*pull.tasks), holders)))
        return None

    async def outputs(self) -> AsyncIterator[Output]:
        """Run the job, and give the outputs of its last stage in order."""
        await self._drive()
        for index in range(self.driver.trace[-1].tasks):
            while not (output := await self._fetch(index)):
                await self._drive()
            yield output

    async def hand_over(self, take: Callable[[int, Slices], Awaitable[bool]]) -> list[bytes]:
        """Run the job, and have each output of its last stage taken from its node. Returns their reports.

        `take` is given the task's index, and returns False if the output is no longer there.
        """
        await self._drive()
        count, turns = self.driver.trace[-1].tasks, asyncio.Semaphore(_HANDED_AT_ONCE)
        reports, failures = dict[int, bytes](), Counter[int]()

        async def hand(index: int, stage: str, url: str, report: bytes) -> None:
            output = Slices(self._work.id, [Slice(output_key(self._digest, stage, index), url)])
            try:
                async with turns:
                    if not await take(index, output):
                        raise Unavailable(f"the output of {stage} task {index} is lost again and again")
                reports[index] = report
                self.handed += 1
            except Unavailable:
                failures[index] += 1
                if failures[index] >= _MOST_HANDINGS:
                    raise

        while left := {index: self.driver.result(index) for index in range(count) if index not in reports}:
            await all_of(hand(index, *result) for index, result in left.items())
            for index in left.keys() - reports.keys():
                self.driver.lose(left[index][0], index, left[index][1], time.monotonic())
            if len(reports) < count:
                await self._drive()
        return [reports[index] for index in range(count)]

    async def _fetch(self, index: int) -> Output | None:
        stage, url, report = self.driver.result(index)
        wanted = Slice(output_key(self._digest, stage, index), url)
        if found := await pull_slices(self._peers, url, Slices(self._work.id, [wanted])):
            return Output(decode_table(found[wanted]), report)
        self.driver.lose(stage, index, url, time.monotonic())
        self.driver.lose_silent(index, time.monotonic())
        return None

    async def _drive(self) -> None:
        async with running(self._follow_files(), self._tick()):
            while True:
                self._wake.clear()
                now = time.monotonic()
                ended, self._ended, self._waking = self._ended, [], None
                for event in ended:
                    self.driver.ended(*event)
                orders = defaultdict[tuple[str, int], list[Attempt]](list)
                for command in self.driver.step(now, self._crews.silent()):
                    if isinstance(command, Attempt):
                        orders[command.stage, command.node.crew].append(command)
                    elif slip := self._slips.pop(command.attempt, None):
                        self._doubt(slip)  # it lost a race, and the next stage should know why
                        self._doubt_reach(command.attempt)
                        if not command.attempt.spare:
                            self._peers.suspect(command.attempt.node.url)
                        self._crews.cancel(slip, is_needless=True)
                self._crews_used.update(crew for _, crew in orders)
                packed = dict[int, bytes]()
                for attempts in orders.values():
                    self._start(attempts, packed)
                if len(self._used) >= WIDE:
                    self._crews.greet()
                if self.driver.finished:
                    return
                is_stalled = self._work.is_query and self.driver.stalled_for(now) > HAND_OVER_SECONDS
                if is_stalled and self._crews.is_cut_off():
                    raise Unavailable(self.driver.waiting_for)
                await self._wake.wait()

    async def _tick(self) -> None:
        while True:
            await asyncio.sleep(_STEP_EVERY)
            self._wake.set()
            if len(self._slips) <= 2 * _FEW:
                for slip in self._slips.values():
                    self._doubt(slip)

    def _doubt(self, slip: Slip) -> None:
        if slip.link:
            self._peers.doubt(slip.link.url)

    def _doubt_reach(self, attempt: Attempt, urls: Iterable[str] = ()) -> None:
        """Whether its node reaches these others, or else the holders of its inputs."""
        if self._members.compute:
            fleet, partition = self._crews.fleet(), attempt.task.partition
            pulled = map(
                fleet.by_url.get, urls or (url for each in attempt.sources for url in each.holders[:4])
            )
            read = map(
                fleet.nodes.get, () if urls or partition is None else self._partitions[partition].holders
            )
            self._crews.strays.doubt(attempt.node, [*filter(None, (*read, *pulled))])

    def _start(self, attempts: list[Attempt], packed: dict[int, bytes]) -> None:
        """They are of one stage, and on one crew. `packed` has the long lists that they may share."""

        def pack(source: Source) -> Source | bytes:
            if len(source.holders) >= _PACKED_FROM and id(source) not in packed:
                packed[id(source)] = source.packed()
            return packed.get(id(source), source)

        work, first = self._work, attempts[0]
        few = _FEW_PULLERS if first.task.partition is None else _FEW
        beat = min(BEAT * max(1, len(self._crews_used) / few), _SLOWEST_BEAT)
        spent, cores = sum(stage.cpu_seconds for stage in self.driver.trace), self._crews.fleet().cores
        if id(first.relays) not in packed:
            packed[id(first.relays)] = pack_relays(tuple(first.relays))
        order = Order(
            job=work.id,
            team=work.team,
            algorithm=ALGORITHM_VERSION,
            digest=self._digest,
            rows=self._rows,
            plan=self._plan,
            stage=first.stage,
            files=self._files,
            packed_relays=packed[id(first.relays)],
            keeper=first.keeper,
            share=self._size.share,
            size=self._sizes.of_stage(self._size, first.box_seconds * first.dearness, spent, cores),
            age=first.started - self._began,
            collection=work.snapshot.uid,
        )
        for attempt in attempts:
            task, node = attempt.task, attempt.node
            partition = self._share_of(task) if task.partitions or task.borrows else None
            start = Start(
                node.url, task, partition, list(map(pack, attempt.sources)), attempt.threads, attempt.spare
            )
            self._slips[attempt] = Slip(order, start, partial(self._hear, attempt), beat)
            self._used[node.url] = node
        self._crews.start(first.node.crew, [self._slips[attempt] for attempt in attempts])

    def _share_of(self, task: Task) -> PartitionRef:
        return as_one(self._partitions[task.partitions.start : task.partitions.stop or None])

    def _hear(self, attempt: Attempt, news: News) -> None:
        if isinstance(news, Copied):
            return self.driver.copied(*news.output)
        del self._slips[attempt]
        if isinstance(news, Done):
            some = attempt.task.partitions
            self._crews.warmth.note(attempt.node, self._partitions[some.start : some.stop])
            return self._end(attempt, news)
        self._checks.add(check := in_background(self._look_into(attempt, news)))
        check.add_done_callback(self._checks.discard)

    def _end(self, attempt: Attempt, outcome: Done | Lost | Error) -> None:
        self._ended.append((attempt, outcome, time.monotonic()))
        if len(self._slips) <= 4 * _FEW or not isinstance(outcome, Done):
            self._wake.set()
        elif not self._waking:
            self._waking = asyncio.get_running_loop().call_later(_STEP_AFTER, self._wake.set)

    async def _look_into(self, attempt: Attempt, news: Lost | Failed) -> None:
        """See whether the nodes that another could not reach answer this coordinator."""
        if isinstance(news, Failed):
            self._end(attempt, error := news.as_error())
            if not isinstance(error, Busy | BadRequest):  # the latter may quote a row
                where = f"{attempt.stage} task {attempt.task.index}"
                log.info("%s failed: %s", where, error, extra={"job": self._work.id})
                self._doubt_reach(attempt)
                await self._peers.probe(attempt.node.url)
            return
        urls, give_up = {url for *_, url in news.outputs}, time.monotonic() + _SECOND_OPINION
        self._doubt_reach(attempt, urls)
        probes = {for_callers(self._peers.probe(url)): url for url in filter(self._peers.answers, urls)}
        while time.monotonic() < give_up and (
            unsure := [
                probe for probe, url in probes.items() if not probe.done() and self._peers.answers(url)
            ]
        ):
            await asyncio.wait(unsure, timeout=_STEP_AFTER)
        self._end(attempt, news)

    async def _follow_files(self) -> None:
        """Repair and compaction move files under a running job. A lost snapshot's files stay a while."""

        async def follow() -> None:
            with contextlib.suppress(NotFound):
                await self._locate()

        await asyncio.sleep(2)
        await every(2, follow)

    async def _locate(self) -> None:
        before, self._partitions = (
            self._partitions,
            await self._data.snapshots.partitions(self._work.snapshot),
        )
        for slip in self._slips.values() if self._partitions is not before else ():
            if (old := slip.start.partition) and (
                new := self._share_of(slip.start.task)
            ).pieces != old.pieces:
                self._crews.move(slip, new)
        for name, blob in self._work.attachments.items():
            if (file := await self._data.blobs.find(blob)) is None:
                # A frame is made again at the next try. A list goes only with its job.
                raise (Unavailable if name == "frame" else NotFound)(f"the job's file {blob} is gone")
            self._files[name] = file
