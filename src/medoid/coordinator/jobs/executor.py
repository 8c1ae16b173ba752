"""Where all work on a snapshot starts: a recorded job's, and that of *queries*.

A query, such as a description or a job's assignments, has no record, and lasts only while its caller waits.
"""

import contextlib
import logging
import secrets
import time
from collections.abc import AsyncGenerator, AsyncIterator, Mapping
from functools import partial
from typing import Any

import msgspec
import pyarrow as pa

from medoid.catalog.layout import digest_of
from medoid.coordinator.context import Context
from medoid.coordinator.data.plane import Data
from medoid.coordinator.data.snapshots import Snapshot
from medoid.coordinator.jobs.admission import Admission, Claim
from medoid.coordinator.jobs.crews import Crews
from medoid.coordinator.jobs.execution import Execution, Work
from medoid.coordinator.jobs.frames import Frames
from medoid.coordinator.jobs.sizes import Sizes
from medoid.coordinator.jobs.unjudged import SavedVerdicts
from medoid.jobs.kinds import kind_named, resolve
from medoid.jobs.load import load_of
from medoid.jobs.request import Request
from medoid.jobs.tasks import Job, Output
from medoid.rows.describe import Description

log = logging.getLogger(__name__)

_SYSTEM = ""  # no team has this name


class Executor:
    def __init__(self, context: Context, data: Data) -> None:
        self._context = context
        self._data = data
        self._admission = Admission()
        self._sizes = Sizes(lambda team: data.quota.settings(team).share)
        self._framing: dict[Execution, Snapshot] = {}
        self._driven: dict[Execution, str] = {}
        self.queued: set[str] = set()
        """The IDs of the work that waits for admission."""
        self.crews = Crews(context)
        self.frame = Frames(data, partial(self._all, _SYSTEM, "frame")).of
        self.verdicts = SavedVerdicts(data, self.stream)

    def tasks_waiting(self) -> int:
        """Those that run too, or the figure would fall just because there are enough machines."""
        stages = (stage for execution in self._driven for stage in execution.driver.trace)
        return len(self.queued) + sum(stage.tasks - stage.done for stage in stages)

    async def driven(self, *_: object) -> list[str]:
        return list(self._driven.values())

    @contextlib.asynccontextmanager
    async def execute(self, work: Work) -> AsyncIterator[Execution]:
        """Wait for this coordinator to have room, then set the work up."""
        asked = time.monotonic()
        async with (
            self._admitted(work) as waited,
            Execution(self._context, self._data, self.crews, work, self._sizes) as execution,
        ):
            execution.waited = waited
            self._data.usage.add(work.team, wait_seconds=time.monotonic() - asked)
            if kind_named(work.job.kind).makes_frame:
                self._framing[execution] = work.snapshot
            self._driven[execution] = work.id
            try:
                yield execution
            finally:
                del self._driven[execution]
                if self._framing.pop(execution, None):
                    stages = ", ".join(f"{each.name} {each.seconds:.2f}" for each in execution.driver.trace)
                    log.info(
                        "a frame of %s took %.2f s: %s",
                        work.snapshot.collection,
                        time.monotonic() - asked,
                        stages,
                    )
                for stage in execution.driver.trace:
                    self._data.usage.add(
                        work.team,
                        cpu_seconds=stage.cpu_seconds,
                        bytes_moved=stage.bytes_moved,
                        wait_seconds=stage.times.get("wait", (0, 0))[0],
                    )

    @contextlib.asynccontextmanager
    async def _admitted(self, work: Work) -> AsyncIterator[float | None]:
        """Gives the seconds that it had to wait, if it did."""
        asked, fleet, waited = time.monotonic(), self.crews.fleet(), None
        claim = Claim.of(load_of(work.job), fleet.cores, fleet.memory)
        must_wait = self._admission.must_wait(work.team, claim, work.priority)
        if must_wait and claim.size_class and (where := work.job.request.where):  # it may be far smaller
            counting = self.stream(work.team, "count", work.snapshot, Request(where=where), {})
            (passing,) = [msgspec.msgpack.decode(output.report) async for output in counting]
            claim = Claim.of(load_of(work.job, passing), fleet.cores, fleet.memory)
        async with contextlib.AsyncExitStack() as stack:
            self.queued.add(work.id)
            try:
                await stack.enter_async_context(self._admission.place(work.team, claim, work.priority))
            finally:
                self.queued.discard(work.id)
            if must_wait:
                waited = time.monotonic() - asked
                log.info(
                    "admitted after %.2f s, in class %d", waited, claim.size_class, extra={"job": work.id}
                )
            yield waited

    def frame_waits_for(self, uid: str, snapshot: str) -> str | None:
        """What holds up the making of that snapshot's frame, if anything."""
        own = (each for each, of in self._framing.items() if (of.uid, of.name) == (uid, snapshot))
        return next((each.driver.waiting_for for each in own), None)

    async def describe(self, team: str, snapshot: Snapshot) -> Description:
        (output,) = await self._all(team, "describe", snapshot)
        return msgspec.msgpack.decode(output.report, type=Description)

    async def ids(self, team: str, snapshot: Snapshot, where: str) -> pa.Array:
        """Of the rows that pass the filter."""
        (output,) = [each async for each in self.stream(team, "ids", snapshot, Request(where=where), {})]
        return output.table.column(0).combine_chunks()

    async def stream(
        self,
        team: str,
        kind: str,
        snapshot: Snapshot,
        request: Request,
        lists: Mapping[str, tuple[str, int]],
        options: Mapping[str, Any] = {},
    ) -> AsyncGenerator[Output, None]:
        """The outputs of a job's last stage. `lists` has the blob and the length of each list of IDs."""
        name = f"query-{secrets.token_hex(8)}"
        job = Job(
            kind=kind,
            request=resolve(request, kind, snapshot.schema),
            schema=snapshot.schema,
            rows=snapshot.rows,
            attachments={part: length for part, (_, length) in lists.items()},
            options=dict(options),
        )
        blobs = {part: blob for part, (blob, _) in lists.items()}
        work = Work(
            id=name,
            team=team,
            digest=digest_of(name),
            job=job,
            snapshot=snapshot,
            attachments=blobs,
            is_query=True,
        )
        async with self.execute(work) as execution:
            async for output in execution.outputs():
                yield output

    async def _all(
        self, team: str, kind: str, snapshot: Snapshot, options: Mapping[str, Any] = {}
    ) -> list[Output]:
        return [output async for output in self.stream(team, kind, snapshot, Request(), {}, options)]
