"""One accepted job, from its record to its stored result."""

import asyncio
import contextlib
import logging
import time
from collections.abc import Awaitable, Callable, Sequence
from functools import partial
from typing import TypeVar, get_args

import msgspec
import pyarrow as pa
from msgspec.structs import replace

from medoid.api.jobs import Failure, JobInfo, Priority, StageTrace
from medoid.api.results import outline_of, reissued, rescored, result_table
from medoid.catalog.data import BLOBS
from medoid.catalog.etcd import Compare, Op, permitted_by
from medoid.catalog.jobs import (
    REASON,
    ROWS,
    JobCatalog,
    JobRecord,
    driven_by,
    job_blob,
    still_running,
    unpinning,
)
from medoid.catalog.layout import digest_of
from medoid.catalog.tokens import permit_of
from medoid.coordinator.data.plane import Data
from medoid.coordinator.data.snapshots import Snapshot
from medoid.coordinator.jobs import adopting
from medoid.coordinator.jobs.driver import STUCK_SECONDS, NoRoom, Stuck
from medoid.coordinator.jobs.execution import Execution, Work
from medoid.coordinator.jobs.executor import Executor
from medoid.coordinator.jobs.frames import out_of_reach
from medoid.coordinator.jobs.requests import REFUSED, Requests
from medoid.coordinator.jobs.saving import Saving, commit
from medoid.errors import (
    BadRequest,
    Cancelled,
    Conflict,
    Error,
    NotFound,
    Unauthorized,
    Unavailable,
    is_shortage,
)
from medoid.jobs.auto import parameter
from medoid.jobs.kinds import kind_named, resolve
from medoid.jobs.match.against import AGAINST
from medoid.jobs.score.summary import Summary
from medoid.jobs.select import by_challengers
from medoid.jobs.tasks import NO_FRAME, Job, Output
from medoid.jobs.update.lapsed import GONE
from medoid.net.loops import SingleFlight, running, until_beat
from medoid.rows.ipc import decode_table, encode_table
from medoid.rows.schema import ID

log = logging.getLogger(__name__)
T = TypeVar("T")
_CLOCK_LAG = 5.0  # seconds by which a coordinator's copy of the cluster's clock may trail
_PICKS = "picks"  # among a job's files, while it saves
_LOOK_AT_TOKEN_EVERY = 0.5
_LAST_LOOK = 1.0  # seconds, for the reason why a job is late
_ITS_TURN = "its turn"
_LONGEST_FAILURE = 1000  # characters in a job's record


async def end_job(
    catalog: JobCatalog,
    data: Data,
    record: JobRecord,
    outcome: pa.Buffer | Error,
    when: Sequence[Compare] = (),
    also: Sequence[Op] = (),
) -> None:
    """Give a job its result or its failure, unless it has ended already, and let go of its snapshot."""
    error = outcome if isinstance(outcome, Error) else None
    failure = Failure(str(error)[:_LONGEST_FAILURE], error.status) if error else None
    files = {} if error else {job_blob(record.info, "result"): outcome}
    if failure and failure.status == REFUSED.status:
        files[job_blob(record.info, REASON)], failure = msgspec.json.encode(failure), REFUSED
    info = msgspec.structs.replace(
        record.info,
        state="done" if error is None else "cancelled" if isinstance(error, Cancelled) else "refused",
        seconds=max(0, time.time() - record.info.submitted),
        failure=failure,
    )
    unpin = unpinning(record)
    useless = [BLOBS.delete(job_blob(info, name)) for name in record.attachments if error]
    useless += [BLOBS.delete(job_blob(info, GONE if info.options else _PICKS))] if info.save_as else []
    if info.options or error:
        useless += [BLOBS.delete_under(job_blob(info, start)) for start in [AGAINST, *[ROWS] * bool(error)]]
    async with data.blobs.staged(files) as (in_time, named):
        ended = replace(record, info=info, paces={}, token="")
        if await catalog.end(ended, [*in_time, *when], [*unpin, *useless, *named, *also]):
            data.usage.add(info.team, jobs=1, failed_jobs=int(info.state == "refused"))


def age(record: JobRecord, clock: float, sealing: float) -> float:
    """Seconds since the job was submitted. Another machine's date counts only as far as `clock` agrees."""
    seconds = time.time() - record.info.submitted
    if record.accepted is not None:
        seconds = min(seconds, sealing + clock - record.accepted + _CLOCK_LAG)
    return max(0, seconds)


class Run:
    def __init__(
        self,
        catalog: JobCatalog,
        data: Data,
        executor: Executor,
        requests: Requests,
        record: JobRecord,
        sealing: float = 0,
    ) -> None:
        self._catalog = catalog
        self._data = data
        self._executor = executor
        self._requests = requests
        self._record = adopting.under_this_algorithm(record)
        self._preparation = [StageTrace(name="snapshot", round=0, tasks=1, done=1, seconds=sealing)]
        self._sealing = sealing
        self._execution: Execution | None = None
        self._obstacle: str | None = None
        self._blocked_since = 0.0
        self._picks: pa.Table | None = None
        self._fetching = SingleFlight[pa.Table | None]()
        self.submitted = record.info.submitted
        self.task = asyncio.create_task(self._run())

    @property
    def info(self) -> JobInfo:
        trace = self._preparation + (self._execution.trace if self._execution else [])
        return msgspec.structs.replace(
            self._record.info,
            seconds=max(0, time.time() - self._record.info.submitted),
            step=sum(stage.done + 1 for stage in trace) + (self._execution.handed if self._execution else 0),
            trace=trace,
            waiting_for=self._obstacle or self._waiting_for,
        )

    @property
    def _waiting_for(self) -> str | None:
        if self._execution:
            return self._execution.driver.waiting_for
        record = self._record
        if record.info.job in self._executor.queued:
            return _ITS_TURN
        return self._executor.frame_waits_for(record.collection_uid, record.info.snapshot)

    @property
    def stalled_for(self) -> float:
        now = time.monotonic()
        if self._obstacle:
            return now - self._blocked_since
        return self._execution.driver.stalled_for(now) if self._execution else 0

    async def picks(self) -> pa.Table | None:
        """Their IDs, once they are final."""
        if self._picks is None and self._execution:
            fetched = await self._fetching.run("", self._execution.picks)
            self._picks = fetched if self._picks is None else self._picks
        return self._picks

    def leave(self) -> None:
        """Stop, but leave the tasks' outputs to the coordinator that has taken over."""
        if self._execution:
            self._execution.keep_outputs = True
        self.task.cancel()

    async def _run(self) -> None:
        record = self._record
        error: Error | None = None
        when = []
        limit = record.timeout and record.timeout - age(record, self._data.clock.time.now, self._sealing)
        deadline = asyncio.timeout(limit)
        try:
            async with deadline, running(self._watch_token()):
                if record.info.options or record.info.save_as:
                    store = self._data.context.etcd
                    await self._patiently(partial(adopting.storing_alone, store, record))
                result = encode_table(await self._answer())
                await self._patiently(lambda: self._data.quota.reserve(record.info.team, jobs=len(result)))
                await self._patiently(lambda: self._end(result))
        except TimeoutError:
            reason = await self._why_late()
            if deadline.expired():
                error = Unavailable(f"the job was not finished within {record.timeout:g} s: {reason}")
            else:
                error = Unavailable(f"the job was not finished, as a call timed out: {reason}")
                when.append(driven_by(record.info.job, self._data.context.config.url))
        except Unauthorized:
            with contextlib.suppress(Unauthorized):
                with contextlib.suppress(Unavailable):
                    await permit_of(self._data.context.etcd, record.token, record.work)
                return  # another token has asked for it too, so it runs again
            error = Cancelled("the job was cancelled, since its token has been revoked or has expired")
        except Error as refusal:
            error = refusal
            if isinstance(refusal, Unavailable):  # perhaps only from here, while another drives the job
                when.append(driven_by(record.info.job, self._data.context.config.url))
        except Exception as fault:
            log.exception("the driver failed", extra={"job": record.info.job})
            error = Error(f"internal error: {fault!r}")
        # A refusal may quote a row, and no purge reaches the logs.
        told = "refused" if isinstance(error, BadRequest) else error or "done"
        log.info("job ended: %s", told, extra={"job": record.info.job})
        if error:
            with contextlib.suppress(Unavailable):  # the record then says "running", and the job runs again
                await end_job(self._catalog, self._data, record, error, when)

    async def _why_late(self) -> str:
        stage, reason = self.info.trace[-1], self.info.waiting_for
        if reason in (None, _ITS_TURN):  # a driver that has only just taken over has met no trouble yet
            with contextlib.suppress(Error, OSError):
                async with asyncio.timeout(_LAST_LOOK):
                    snapshot = await self._data.snapshots.of_job(self._record)
                    reason = await out_of_reach(self._data, snapshot) or reason
        return reason or f"{stage.done} of {stage.tasks} {stage.name} tasks were done"

    async def _watch_token(self) -> None:
        """It only saves work, since the commits compare the token themselves."""
        while True:
            await until_beat(_LOOK_AT_TOKEN_EVERY)
            with contextlib.suppress(Unavailable, OSError):
                await permit_of(self._data.context.etcd, self._record.token, self._record.work)

    async def _end(self, result: pa.Buffer) -> None:
        record, data = self._record, self._data
        with permitted_by(await permit_of(data.context.etcd, record.token, record.work)):
            if not (record.info.options or record.info.save_as):
                return await end_job(self._catalog, data, record, result)
            alone = await adopting.storing_alone(data.context.etcd, record)
            end = partial(end_job, self._catalog, data, record, result)
            await (commit(data, record, alone, end) if record.info.save_as else end(alone))
        if (await data.context.etcd.txn(still_running(record.info), ())).succeeded:
            raise Unavailable("its record changed while the job ended")

    async def _answer(self) -> pa.Table:
        table, info = await self._patiently(self._compute), self._record.info
        self._picks = table.select([0])
        given_where = await self._patiently(lambda: self._requests.given_where(info))
        # It may be an earlier job's.
        table = reissued(table, given_where=given_where or None, given_list=self._record.given_list)
        if info.save_as:
            await self._patiently(lambda: self._save(table))
        return (
            reissued(
                table, reads=info.reads or [], pinned=self._record.pinned or [], seconds=self.info.seconds
            )
            if info.reads or info.save_as
            else table
        )

    async def _save(self, picks: pa.Table) -> None:
        record, blobs = self._record, self._data.blobs
        snapshot = await self._data.snapshots.of_job(record)
        lengths = await self._attachments(snapshot)
        lists = {name: job_blob(record.info, name) for name in lengths}
        lists["ids"] = job_blob(record.info, _PICKS)
        ids = encode_table(pa.table({ID: picks.column(0)}))
        if not await blobs.put_if(still_running(record.info), lists["ids"], ids):
            raise Conflict("the job has ended meanwhile")
        job = Job(
            kind="verdicts",
            request=resolve(outline_of(picks).request, "verdicts", snapshot.schema),
            schema=snapshot.schema,
            rows=snapshot.rows,
            attachments=lengths | {"ids": len(picks)},
        )
        async with self._executor.execute(self._work(job, snapshot, lists, "-verdicts")) as execution:
            self._execution, self._obstacle = execution, None
            await (await Saving.of_new(self._data, record)).write(
                execution, lambda index: int(execution.driver.result(index)[2])
            )

    async def _patiently(self, step: Callable[[], Awaitable[T]]) -> T:
        """Wait out a while in which the catalog or the files cannot be reached."""
        give_up, furthest, was_alone = 0.0, -1, False
        while True:
            try:
                return await step()
            except (Unavailable, OSError) as error:
                if isinstance(error, OSError) and not is_shortage(error):
                    raise
                self._blocked_since = self._blocked_since if self._obstacle else time.monotonic()
                self._obstacle = str(error)
                if self.info.step > furthest:  # it has got further than ever, so this is a new trouble
                    give_up, furthest = time.monotonic() + STUCK_SECONDS, self.info.step
                if isinstance(error, Stuck) or time.monotonic() > give_up:
                    raise Unavailable(error) from None
                if isinstance(error, NoRoom):
                    if was_alone and not await self._others():
                        raise
                    give_up += await self._after_older_jobs()
                    was_alone = not await self._others()
                await asyncio.sleep(0.25)

    async def _others(self) -> set[str]:
        return (await self._patiently(self._catalog.running)).keys() - {self._record.info.job}

    async def _after_older_jobs(self) -> float:
        """Its outputs are freed by now, so the oldest job gets all the room. Returns the seconds waited."""
        began, own = time.monotonic(), self._record.info
        records = [await self._patiently(partial(self._catalog.get, job)) for job in await self._others()]
        others = [record.info for record in records if record]
        older = {each.job for each in others if (each.submitted, each.job) < (own.submitted, own.job)}
        while older & await self._others():
            self._obstacle = "earlier jobs to free room on the nodes' disks"
            await asyncio.sleep(1)
        return time.monotonic() - began

    async def _stored_answer(self, job: Job, snapshot: Snapshot, lists: dict[str, str]) -> pa.Table | None:
        """An earlier job's picks. If it asked for other columns, they are scored again."""
        info = self._record.info
        if self._record.recompute or not (earlier := await self._catalog.answered(self._record.digest)):
            return None
        try:
            table = decode_table(await self._data.blobs.read(blob := job_blob(earlier.info, "result")))
            self._picks = table.select([0])
            if (request := outline_of(table).request).columns != job.request.columns:
                request = resolve(replace(request, columns=job.request.columns), "score", job.schema)
                job = replace(
                    job, kind="score", request=request, attachments=job.attachments | {"ids": len(table)}
                )
                scored = await self._execute(job, snapshot, lists | {"ids": blob}, "-columns")
                table = rescored(table, scored, job.schema)
        except (NotFound, Unavailable):
            return None
        return reissued(
            table, job=info.job, snapshot=info.snapshot, seconds=self.info.seconds, trace=self.info.trace
        )

    def _work(self, job: Job, snapshot: Snapshot, blobs: dict[str, str], part: str) -> Work:
        """`part` names work other than the job's own."""
        record, info = self._record, self._record.info
        digest = digest_of(record.digest, part, (info.job, info.submitted) if record.recompute else None)
        return Work(
            id=info.job + part,
            team=info.team,
            digest=digest,
            job=job,
            snapshot=snapshot,
            attachments=blobs,
            paces=record.paces,
            priority=get_args(Priority).index(record.priority or "normal") - 1,
        )

    async def _execute(self, job: Job, snapshot: Snapshot, blobs: dict[str, str], part: str = "") -> Output:
        async with self._executor.execute(self._work(job, snapshot, blobs, part)) as execution:
            self._execution, self._obstacle = execution, None
            (output,) = [output async for output in execution.outputs()]
        return output

    async def _framed(self, job: Job, snapshot: Snapshot, blobs: dict[str, str]) -> Output:
        """Inserts soon outdate a frame, and a refresh, a narrow filter and a small k seldom read it."""
        if not kind_named(job.kind).uses_frame:
            return await self._execute(job, snapshot, blobs)
        may_spare = job.request.where or job.request.refresh or by_challengers.may_suit(job)
        if may_spare and not snapshot.has_frame:
            try:
                return await self._execute(job, snapshot, blobs)
            except Conflict as error:
                if str(error) != NO_FRAME:
                    raise
                self._execution = None
        started = time.monotonic()
        frame = await self._executor.frame(snapshot)
        self._preparation[0].seconds += time.monotonic() - started
        return await self._execute(job, snapshot, blobs | {"frame": frame})

    async def _attachments(self, snapshot: Snapshot) -> dict[str, int]:
        return self._record.attachments

    async def _compute(self) -> pa.Table:
        record, info = self._record, self._record.info
        snapshot = await self._data.snapshots.of_job(record)
        lengths = await self._attachments(snapshot)
        attachments = {name: job_blob(info, name) for name in lengths}
        request = await self._requests.whole(record)
        job = Job(
            kind=info.kind,
            request=request,
            schema=snapshot.schema,
            rows=snapshot.rows,
            attachments=lengths,
        )
        if (stored := await self._stored_answer(job, snapshot, attachments)) is not None:
            return stored
        if parameter.is_auto(job.request):
            found = await self._execute(replace(job, kind="spacing"), snapshot, attachments, "-spacing")
            job = replace(job, request=parameter.with_number(job.request, found.report))
            assert self._execution is not None
            self._preparation[1:], self._execution = self._execution.trace, None
        output = await self._framed(job, snapshot, attachments)
        return result_table(
            job,
            output.table,
            msgspec.msgpack.decode(output.report, type=Summary),
            job_id=info.job,
            collection=info.collection,
            snapshot=snapshot.name,
            snapshot_digest=snapshot.digest,
            algorithm=record.algorithm,
            lists=record.lists,
            seconds=self.info.seconds,
            trace=self.info.trace,
        )
