"""Accepts jobs, adopts those that have lost their coordinator, and says how they are doing."""

import asyncio
import contextlib
import itertools
import logging
import random
import secrets
import time
from collections import Counter
from collections.abc import Sequence
from functools import partial
from typing import NamedTuple
from weakref import WeakValueDictionary

import msgspec
import pyarrow as pa
from msgspec.structs import replace

from medoid.api.collections import Link
from medoid.api.jobs import JobInfo, Submit
from medoid.api.operations import Gauge, Health
from medoid.api.results import as_json, json_digest, list_digest
from medoid.api.verdicts import SubmitVerdicts
from medoid.catalog.data import SNAPSHOTS, Collection, Import
from medoid.catalog.jobs import (
    JOBS,
    REQUEST,
    JobCatalog,
    JobRecord,
    driving,
    job_blob,
    snapshot_keys,
)
from medoid.catalog.layout import digest_of
from medoid.catalog.tables import Stored
from medoid.catalog.tokens import join_work
from medoid.coordinator.context import Context
from medoid.coordinator.data.imports.turns import Submitted
from medoid.coordinator.data.plane import Data
from medoid.coordinator.data.quota import RECORD_BYTES
from medoid.coordinator.data.snapshots import Snapshot, refuse_shared_names
from medoid.coordinator.data.writes.write_leader import UNSAID
from medoid.coordinator.jobs import refreshing, updating
from medoid.coordinator.jobs.columns import reads_of, with_short_names
from medoid.coordinator.jobs.execution import HAND_OVER_SECONDS
from medoid.coordinator.jobs.executor import Executor
from medoid.coordinator.jobs.gathering import GatheringRun
from medoid.coordinator.jobs.outside import take_outside
from medoid.coordinator.jobs.picks import EarlyPicks
from medoid.coordinator.jobs.requests import Requests, set_aside, set_given_aside
from medoid.coordinator.jobs.run import Run, end_job
from medoid.coordinator.jobs.saving import require_free
from medoid.coordinator.jobs.takeover import has_stopped
from medoid.coordinator.jobs.verdict_requests import common_part, own_fields, sent_source, take_against
from medoid.coordinator.jobs.verdict_run import VerdictRun
from medoid.errors import BadRequest, Cancelled, Conflict, NotFound, Stale, TooLarge, Unavailable, from_status
from medoid.jobs.auto.parameter import with_number
from medoid.jobs.kinds import accept
from medoid.jobs.plan import ALGORITHM_VERSION, largest_sure_stage
from medoid.jobs.request import ID_LISTS, OUTSIDE, REFRESH, Request, filters
from medoid.jobs.shares import id_lists
from medoid.jobs.tasks import Job
from medoid.net.wire import Rpc
from medoid.rows.annotating import NEAREST, names_of
from medoid.rows.filters import all_of
from medoid.rows.ids import cast_ids
from medoid.rows.ipc import encode_table
from medoid.rows.schema import ID

log = logging.getLogger(__name__)

_UNTIMED = Submitted("", "", UNSAID)
_SUBMITTED_AT_ONCE = 4
_MOST_LISTS = 1000  # in one field; the nodes are asked about each


class Watch(msgspec.Struct, frozen=True):
    job: str
    after: int | None
    seconds: float


PROGRESS: Rpc[Watch, JobInfo | None] = Rpc("jobs.progress", Watch, JobInfo | None)  # type: ignore[arg-type]


class _Offer(NamedTuple):
    at: float
    down: set[str]
    """The machines that were silent then."""


class Jobs:
    def __init__(self, context: Context, data: Data, executor: Executor) -> None:
        self._context = context
        self._data = data
        self._executor = executor
        self.catalog = JobCatalog(context.etcd)
        self.requests = Requests(data.blobs)
        self._runs: dict[str, Run] = {}
        self.early_picks = EarlyPicks(context, self.catalog, self._runs.get)
        self._offers: dict[str, _Offer] = {}
        self._taken_over: set[str] = set()
        self._turns = WeakValueDictionary[tuple[str, str, str | None], asyncio.Semaphore]()

    async def submit(
        self,
        message: Submit | SubmitVerdicts,
        team: str,
        uid: str | None = None,
        token: str = "",
        sent: Submitted = _UNTIMED,
    ) -> JobInfo:
        """With `uid`, only on that collection. `token` is a digest."""
        asked, own = (message, None) if isinstance(message, Submit) else (common_part(message), message)
        if asked.k and asked.ids is not None:
            raise BadRequest("give k to select or ids to score, not both")
        job, submitted = asked.job or secrets.token_hex(8), time.time()
        submission = await asyncio.to_thread(_submission, asked, team)
        submission += digest_of(replace(own, job=None)) if own else ""
        # All at once, a burst's calls to the catalog would time out, and each retry would add to them.
        # By snapshot, so that one which cannot be taken holds up no other.
        key = team, asked.collection, asked.snapshot
        turns = self._turns.setdefault(key, asyncio.Semaphore(_SUBMITTED_AT_ONCE))
        try:
            async with asyncio.timeout(asked.timeout) as deadline, turns:
                while not (record := await self.catalog.get_or_check_room(job, team)):
                    attempt = partial(self._accept, uid, job, team, token, submitted, submission)
                    if own and (updated := await updating.annotation_of(self._data, own, team)):
                        filled, asking = updating.filled_in(own, updated), sent._replace(asked=submission)
                        async with updating.in_turn(self._data, updated, team, asking) as turn:
                            record = await attempt(common_part(filled), filled, updated, turn)
                    else:
                        record = await attempt(asked, own)
                    if record:
                        break
        except Stale:  # perhaps only since a copy of this request came first
            if not (record := await self.catalog.get(job)):
                raise
        except TimeoutError:
            why = f" within {asked.timeout:g} s" if deadline.expired() else ", as a call timed out"
            raise Unavailable(f"the job's snapshot could not be taken{why}") from None
        if record.submission != submission:
            raise Conflict(f"the ID {job!r} belongs to another job")
        if record.info.state == "running":
            await join_work(self._context.etcd, record.token, record.work, token)
        if record.info.state == "running" and job not in self._runs:
            with contextlib.suppress(Unavailable):  # the job is accepted, and whoever can will adopt it
                await self._claim(record, sealing=time.time() - submitted)
        return await self.shown(record)

    async def record(self, job: str) -> JobRecord:
        if not (record := await self.catalog.get(job)):
            raise NotFound(f"there is no job {job!r}")
        return record

    async def shown(self, record: JobRecord, info: JobInfo | None = None) -> JobInfo:
        """The job's `info`, or else the record's, as users see it."""
        (record,) = await self.as_of_now([replace(record, info=info or record.info)])
        return await self.requests.shown(record)

    async def as_of_now(self, records: list[JobRecord]) -> list[JobRecord]:
        """With `repeatable` read off their snapshots, so that whatever removes one need not find its jobs."""
        needed = {key for each in records if each.info.state == "done" for key in snapshot_keys(each)}
        gone = needed - {each.key for each in await SNAPSHOTS.get_many(self._context.etcd, list(needed))}
        return [
            replace(each, info=replace(each.info, repeatable=False))
            if each.info.state == "done" and gone.intersection(snapshot_keys(each))
            else each
            for each in records
        ]

    async def watch(self, job: str, after: int | None, seconds: float) -> JobInfo:
        """The job once it has ended, or its step is no longer `after`, or `seconds` have passed."""
        deadline = time.monotonic() + seconds
        while (info := (await self.record(job)).info).state == "running":
            watch = Watch(job, after, max(0, deadline - time.monotonic()))
            if job in self._runs:
                progress = await self.progress(watch)
            elif (url := await self.catalog.driver(job)) and url != self._context.config.url:
                progress = await self._ask_driver(url, watch)
            else:
                progress = None
                await asyncio.sleep(min(watch.seconds, 0.1))
            if progress or not watch.seconds:
                return progress or info
        return info

    async def progress(self, watch: Watch, _: object = None) -> JobInfo | None:
        """As `watch`, for a job that is driven here. None once it is not."""
        deadline = time.monotonic() + watch.seconds
        while (run := self._runs.get(watch.job)) and not run.task.done():
            await asyncio.wait([run.task], timeout=min(0.2, max(0, deadline - time.monotonic())))
            due = watch.after not in (None, run.info.step) or time.monotonic() >= deadline
            if due and not run.task.done():
                return run.info
        return None

    async def cancel(self, record: JobRecord) -> JobInfo:
        await end_job(self.catalog, self._data, record, Cancelled("the job was cancelled"))
        if run := self._runs.get(record.info.job):
            run.task.cancel()
        return await self.shown(await self.record(record.info.job))

    async def require_done(self, info: JobInfo) -> None:
        if failure := await self.requests.reason(info):
            raise from_status(failure.status, failure.error)
        if info.state == "running":
            raise Conflict(f"the job {info.job!r} is still running")

    async def keep(self, record: JobRecord) -> JobInfo:
        if record.info.options:
            raise BadRequest(f"a {record.info.kind} job cannot be kept: use --out or --save-as")
        while not (stored := await self._ended(record)).record.info.kept:
            if stored.record.info.state != "done":
                raise Conflict(
                    f"the job {stored.key!r} has no result to keep: it was {stored.record.info.state}"
                )
            snapshot = await self._data.snapshots.of_job(stored.record)
            if snapshot.joined:
                _check_own_columns((await self.requests.whole(stored.record)).columns, snapshot)
            await self.catalog.keep(stored)
        return await self.shown(stored.record)

    async def delete(self, record: JobRecord) -> None:
        with contextlib.suppress(NotFound):  # another copy of this request came first
            while stored := await self._ended(record):
                lease = await self._data.clock.window_lease(self._context.config.request_ttl)
                self._data.quota.tally(record.info.team, RECORD_BYTES // 4)
                if await self.catalog.delete(stored, lease):
                    return

    async def _ended(self, record: JobRecord) -> Stored[JobRecord]:
        """That very job as it is now."""
        job = record.info.job
        stored = await JOBS.get(self._context.etcd, job)
        if stored is None or stored.record.info.submitted != record.info.submitted:
            raise NotFound(f"there is no job {job!r}")
        if stored.record.info.state == "running":
            raise Conflict(f"the job {job!r} is still running: wait for it, or cancel it")
        return stored

    async def oversee(self) -> None:
        """Drive the jobs that have no driver, and stop driving those that have ended or have another."""
        url, runs = self._context.config.url, dict(self._runs)
        running = await self.catalog.running()
        # A job is offered once in each outage. Else one that can run nowhere would go round for ever.
        down = self._executor.crews.machines_down()
        for job, offer in list(self._offers.items()):
            goes_on = job in runs and not runs[job].info.waiting_for
            if job not in running or (goes_on and offer.down - down):
                del self._offers[job]
            elif running[job].driver not in (url, None) and self._executor.crews.is_cut_off():
                # If that driver offers it too, those that are not cut off go first.
                self._offers[job] = offer._replace(at=time.monotonic())
        for job, run in runs.items():
            if job not in running:
                # Not at once: it may be ending the record itself.
                asyncio.get_running_loop().call_later(0.1, run.task.cancel)
            elif running[job].driver not in (url, None):
                run.leave()
            elif (
                run.stalled_for > HAND_OVER_SECONDS
                and job not in self._offers
                and self._executor.crews.is_cut_off()
            ):
                log.info("offering the job to a coordinator that can reach the nodes", extra={"job": job})
                self._offers[job] = _Offer(time.monotonic(), down)
                await self.catalog.resign(job, url)
        self._taken_over &= running.keys()
        drivers = {each.driver for job, each in running.items() if job not in self._taken_over}
        gone = await self._gone({driver for driver in drivers if driver} - {url})
        for job in random.sample(list(running), len(running)):
            driver = running[job].driver
            if driver and driver in gone and job not in self._taken_over:
                self._taken_over.add(job)  # only once: a firewall could have refused in its name
                await self.catalog.resign(job, driver)
                driver = None
            if job in self._offers and time.monotonic() - self._offers[job].at < HAND_OVER_SECONDS:
                continue
            orphaned = driver is None or (driver == url and job not in self._runs)
            if orphaned and (record := await self.catalog.get(job)):
                await self._claim(record)
                if driver and job not in self._runs:  # the claim is an earlier process's, at this address
                    await self.catalog.resign(job, url)
                    await self._claim(record)

    def driven(self) -> list[JobInfo]:
        return [run.info for run in self._runs.values() if not run.task.done()]

    async def health(self) -> Health:
        teams = Counter(job.team for job in (await self.catalog.running()).values())
        busiest = ", ".join(f"{team} {count}" for team, count in teams.most_common(8))
        return Health(
            notes=[f"{teams.total()} jobs are queued or running: {busiest}"] if teams else [],
            gauges=[
                Gauge("tasks_waiting", self._executor.tasks_waiting()),
                *(Gauge("jobs_running", count, {"team": team}) for team, count in teams.items()),
            ],
        )

    async def _gone(self, drivers: set[str]) -> set[str]:
        answers = await asyncio.gather(*(has_stopped(self._context, driver) for driver in drivers))
        return set(itertools.compress(drivers, answers))

    async def _ask_driver(self, url: str, watch: Watch) -> JobInfo | None:
        with contextlib.suppress(Unavailable):
            if progress := await self._context.peers.call(url, PROGRESS, watch, timeout=watch.seconds + 2):
                return progress
        await asyncio.sleep(0.01 if self._context.peers.is_up(url) else 0.1)
        return None

    async def _accept(
        self,
        uid: str | None,
        job: str,
        team: str,
        token: str,
        submitted: float,
        submission: str,
        asked: Submit,
        own: SubmitVerdicts | None,
        updated: Collection | None = None,
        turn: Stored[Import] | None = None,
    ) -> JobRecord | None:
        """Record a job. None means try again: its ID was taken, or its snapshot deleted, meanwhile."""
        as_of = self._context.etcd.revision
        asked, earlier = await refreshing.filled_in(self._data, asked, team)
        snapshot = await self._data.snapshots.take(asked.collection, asked.snapshot, asked.partial, uid, team)
        if not snapshot.schema.dim:
            raise BadRequest(f"{asked.collection!r} is an annotation: run the job on its parent, with --with")
        names = [asked.with_] if isinstance(asked.with_, str) else asked.with_ or []
        snapshot = await self._data.snapshots.annotated(snapshot, names, asked.partial, team)
        asked, own = await asyncio.to_thread(with_short_names, asked, own, snapshot.short_names)
        # A copy of this request may have been accepted meanwhile, and have made the annotation.
        if asked.save_as and not await self._may_save(job, asked.save_as):
            return None
        kind, own_info = (own.kind, own_fields(own, snapshot)) if own else (asked.kind, {})
        pins = {("with", each) for each in names} | {(role, getattr(asked, role)) for role in OUTSIDE}
        asked, others = await take_outside(self._data, asked, snapshot, team)
        others |= await take_against(self._data.snapshots, own, snapshot, team)
        if updated:
            if not (present := await updating.take(self._data, updated, snapshot, asked.partial, team)):
                return None
            others["update"] = present
        fields = {name: getattr(asked, name) for name in Request.__struct_fields__}
        fields["where"] = all_of(asked.where)
        several = await asyncio.to_thread(_several, asked, snapshot)
        if not asked.allow_unjudged:
            await self._executor.verdicts.require_judged(
                team, snapshot, *await asyncio.to_thread(reads_of, asked, own)
            )
        given_list = "given" in several if asked.given_where else None
        if isinstance(asked.given_where, str):
            several.setdefault("given", []).append(
                await self._executor.ids(team, snapshot, asked.given_where)
            )
        request = accept(Request(**fields), kind, snapshot.schema, several)
        conditions = [*filters(request), asked.given_where or None]
        await asyncio.to_thread(refuse_shared_names, snapshot, conditions, request.columns)
        for ids, refusal in id_lists.that_must_match(request, several):
            collection = (await self._data.collections.get(asked.collection, snapshot.uid)).record
            if await self._data.search.count_at(collection, ids, [snapshot.epoch]) == [0]:
                raise refusal
        lists = await asyncio.to_thread(_joined, several)
        outline, long_request = set_aside(request)
        annotations = snapshot.joined[1:]
        info = JobInfo(
            job=job,
            kind=kind,
            team=team,
            collection=asked.collection,
            snapshot=snapshot.name,
            request=outline,
            state="running",
            submitted=submitted,
            seconds=0,
            reads=[
                *(each.cited_as("with") for each in annotations),
                *(each.cited_as(role) for role, each in others.items()),
            ]
            or msgspec.UNSET,
            save_as=updated.name if updated else asked.save_as,
            pieces=asked.pieces,
            **own_info,
        )
        files = {job_blob(info, name): encode_table(pa.table({ID: ids})) for name, (ids, _) in lists.items()}
        if asked.given_where:
            info, long_filter = set_given_aside(info, asked.given_where)
            files |= long_filter
        if long_request:
            files[job_blob(info, REQUEST)] = long_request
        contents, sizes = (
            await asyncio.to_thread(_contents, lists),
            {n: len(ids) for n, (ids, _) in lists.items()},
        )
        if request.refresh:
            picks, contents[REFRESH] = await asyncio.to_thread(refreshing.picks_of, asked, earlier, snapshot)
            files[job_blob(info, REFRESH)], sizes[REFRESH] = encode_table(picks), len(picks)
        await self._data.quota.reserve(team, catalog=2 * RECORD_BYTES, jobs=sum(map(len, files.values())))
        # After a restore an epoch's number goes to other rows, while nodes may still hold outputs.
        rows, picking = (snapshot.uid, snapshot.epoch, snapshot.digest), replace(request, columns=())
        contents |= {each.uid: digest_of(each.epoch, each.digest) for each in annotations}
        outside = (each for role, each in others.items() if role != "update")
        sources = *snapshot.sources(ID), *(one for each in outside for one in each.sources(NEAREST))
        for sent in await sent_source(self._context.etcd, own or asked):
            sources, info.exported_from, info.exported_uid = (*sources, sent), sent.name, sent.uid
        if len(exports := [Link(to=each.name, uid=each.uid) for each in sources if not each.through]) > 1:
            info.exports = exports
        record = JobRecord(
            sources=sources,
            info=info,
            submission=submission,
            collection_uid=snapshot.uid,
            epoch=snapshot.epoch,
            token=token,
            allow_unjudged=asked.allow_unjudged,
            given_list=given_list,
            pinned=[it for it in info.reads or () if (it.role, f"{it.collection}@{it.snapshot}") in pins]
            or msgspec.UNSET,
            algorithm=ALGORITHM_VERSION,
            attachments=sizes,
            lists={name: digest for name, (_, digest) in lists.items()},
            recompute=asked.recompute,
            priority=asked.priority,
            timeout=asked.timeout,
            accepted=self._data.clock.time.now,
            paces=self._executor.crews.paces,
            request_in_file=long_request is not None,
            digest="-".join(
                map(digest_of, [(ALGORITHM_VERSION, rows, kind, picking, contents), request.columns])
            ),
        )
        planned = with_number(request, None)
        await self._check_memory(
            record,
            Job(
                kind=kind,
                request=planned,
                schema=snapshot.schema,
                rows=snapshot.rows,
                attachments=record.attachments,
                options=info.options or {},
            ),
        )
        exists, pin = self._data.snapshots.pin([snapshot, *annotations, *others.values()], job, as_of)
        if turn and updated:
            is_free, claiming = updating.claiming(turn, info, updated)
            exists, pin = [*exists, is_free], [*pin, claiming]
        async with self._data.blobs.staged(files) as (in_time, named):
            lease = self._context.lease.id  # claimed at once, or another would take it for an orphan
            claim = [driving(job, self._context.config.url, lease)] if lease else []
            created = await self.catalog.create(
                record, [*exists, *in_time, *earlier.still_there], pin + named + claim
            )
        if created and lease:
            self._drive(record, sealing=time.time() - submitted)
        return record if created else None

    async def _may_save(self, job: str, name: str) -> bool:
        try:
            await require_free(self._data, name)
        except Conflict:
            if not await self.catalog.get(job):
                raise
            return False
        return True

    async def _check_memory(self, record: JobRecord, job: Job) -> None:
        try:
            self._executor.crews.fleet().with_room(largest_sure_stage(job))
        except TooLarge:
            if record.recompute or not await self.catalog.answered(record.digest):  # that would need none
                raise

    async def _claim(self, record: JobRecord, sealing: float = 0) -> None:
        job, lease = record.info.job, self._context.lease.id
        if lease and await self.catalog.claim(job, self._context.config.url, lease):
            self._drive(record, sealing)

    def _drive(self, record: JobRecord, sealing: float) -> None:
        if (job := record.info.job) not in self._runs:
            log.info("driving a %s job of %s", record.info.kind, record.info.team, extra={"job": job})
            run = self._runs[job] = (VerdictRun if record.info.options else GatheringRun)(
                self.catalog, self._data, self._executor, self.requests, record, sealing
            )
            run.task.add_done_callback(lambda _: self._runs.pop(job))


def _check_own_columns(columns: Sequence[str], snapshot: Snapshot) -> None:
    """The purge of an annotation leaves a kept result its picks, with their columns."""
    _, *others = names_of({each.collection: each.schema for each in snapshot.joined}).values()
    for column in (column for column in columns for names in others if column in names):
        raise BadRequest(
            f"a kept result cannot hold {column!r}, which is an annotation's: run the job without that "
            "column and keep it, and `medoid jobs result --columns` will give the column"
        )


def _submission(asked: Submit, team: str) -> str:
    """The same for a list that came as a column, since it was long."""
    lists = {name: getattr(asked, name) for name in ("ids", "refresh_ids", *ID_LISTS)}
    texts = {
        name: msgspec.Raw(as_json(ids)) for name, ids in lists.items() if isinstance(ids, pa.ChunkedArray)
    }
    return digest_of(replace(asked, job=None, **texts), team)


def _contents(lists: dict[str, tuple[pa.Array, str]]) -> dict[str, str]:
    """Stands for the lists, in their order."""
    return {name: json_digest(ids) for name, (ids, _) in lists.items()}


def _several(asked: Submit, snapshot: Snapshot) -> dict[str, list[pa.Array]]:
    """The lists of IDs in each of the request's fields."""
    several, sizes = {}, dict(asked.list_sizes or {})
    for name in "ids", *ID_LISTS:
        if (values := getattr(asked, name)) is None or values is msgspec.UNSET:
            continue
        ends = [0, *itertools.accumulate(sizes.pop(name, [len(values)]))]
        if ends[-1] != len(values) or not 1 < len(ends) <= _MOST_LISTS + 1:
            raise BadRequest(
                f"{name} must be 1 to {_MOST_LISTS:,} lists, whose list_sizes add up to its length"
            )
        if len(values) or name not in ("given", "exclude"):
            pieces = (values[start:end] for start, end in itertools.pairwise(ends))
            several[name] = [cast_ids(piece, snapshot.schema.id_type) for piece in pieces]
    if sizes:
        raise BadRequest("list_sizes names a list that the request does not have")
    return several


def _joined(several: id_lists.Lists) -> dict[str, tuple[pa.Array, str]]:
    """Each field's IDs, with their digest."""
    return {name: (ids := id_lists.union(each), list_digest(ids)) for name, each in several.items()}
