"""The routes about jobs."""

import asyncio
import contextlib
import functools
import time
from collections.abc import AsyncGenerator, AsyncIterator, Sequence
from typing import Annotated

import msgspec
import pyarrow as pa
from aiohttp import web

from medoid.api.jobs import JobInfo, Picks, Result, Submit
from medoid.api.results import as_json, outline_of, read_result, reissued, rescored, with_public_names
from medoid.api.verdicts import VERDICTS_KEY
from medoid.catalog.jobs import DELETED_JOBS, JOBS, OUTLINES, JobRecord, job_blob, snapshot_keys
from medoid.coordinator.data.imports.turns import Submitted
from medoid.coordinator.data.plane import Data
from medoid.coordinator.http.allowance import DOWNLOADS
from medoid.coordinator.http.collections import seen_by
from medoid.coordinator.http.meaning import collection_to_change
from medoid.coordinator.http.routes import Call, Route
from medoid.coordinator.http.standing import NOTHING_TO_LOSE
from medoid.coordinator.http.tables import Guard, send_bytes, send_result, stream_tables
from medoid.coordinator.http.verdicts import VerdictRoutes
from medoid.coordinator.jobs import reports
from medoid.coordinator.jobs.executor import Executor
from medoid.coordinator.jobs.gathering import pieces_of, rows_in
from medoid.coordinator.jobs.requests import for_the_record
from medoid.coordinator.jobs.service import Jobs
from medoid.coordinator.purge.downloads import PurgeWatch
from medoid.errors import BadRequest, Forbidden, NotFound, Unavailable
from medoid.jobs.request import OUTSIDE
from medoid.jobs.tasks import Output
from medoid.net.loops import all_of
from medoid.report.page import render
from medoid.rows.describe import Description
from medoid.rows.ipc import decode_table, encode_table

_LOOK_AT_JOB_EVERY = 1.0


class Listing(msgspec.Struct, forbid_unknown_fields=True):
    limit: Annotated[int, msgspec.Meta(ge=1, le=1_000)] = 100
    kept: bool = False


class Patience(msgspec.Struct, forbid_unknown_fields=True):
    wait: Annotated[float, msgspec.Meta(ge=0, le=600)] = 0


class Waiting(Patience, forbid_unknown_fields=True):
    after: int | None = None


class Describing(msgspec.Struct, forbid_unknown_fields=True):
    snapshot: str | None = None
    partial: bool = False
    with_: str = msgspec.field(default="", name="with")
    """Annotations, with commas between them."""


class Fetching(msgspec.Struct, forbid_unknown_fields=True):
    columns: str | None = None
    """Other columns than the job's, with commas between them. The picks are then scored again."""
    column_list: str | None = None
    """The same as a JSON list, for names that hold a comma."""

    def names(self) -> list[str] | None:
        if self.column_list is None:
            return None if self.columns is None else list(filter(None, self.columns.split(",")))
        if self.columns is not None:
            raise BadRequest("give columns or column_list, not both")
        try:
            return msgspec.json.decode(self.column_list, type=list[str])
        except msgspec.DecodeError as error:
            raise BadRequest(f"column_list must be a JSON list of names: {error}") from None


class Reporting(msgspec.Struct, forbid_unknown_fields=True):
    image_column: str | None = None
    """Show pictures, whose URLs or paths are in this column."""
    text_column: str | None = None
    """Show the texts in this column."""
    group_column: str | None = None
    """Show the shares of this column's values."""


async def _told(call: Call, info: JobInfo) -> JobInfo:
    """This is what acknowledges its annotation."""
    if info.save_as and info.state == "done":
        await call.confirm()
    return info


async def _send_picks(call: Call, picks: pa.Table, check: Guard) -> web.StreamResponse:
    with DOWNLOADS.hold(call.caller.team, 3 * (ids := picks.column(0)).nbytes):
        body = b'{"ids":%b}' % await asyncio.to_thread(as_json, ids)
        await check()
        return await send_bytes(call.request, body, "application/json", check)


class JobRoutes:
    def __init__(self, data: Data, executor: Executor, jobs: Jobs) -> None:
        self._data = data
        self._executor = executor
        self._jobs = jobs

    def routes(self) -> list[Route]:
        one = "/v1/jobs/{job}"
        described = "/v1/collections/{collection}/describe"
        change = functools.partial(Route, role="read", reply=JobInfo, completes=self._with_groups)
        return [
            change("POST", "/v1/jobs", self._submit, body=Submit),
            *VerdictRoutes(self._data, self._jobs, self._own).routes(self._submit),
            Route("GET", "/v1/jobs", self._list, "read", query=Listing, reply=list[JobInfo]),
            Route("GET", one, self._show, "read", query=Waiting, reply=JobInfo),
            change("DELETE", one, self._cancel),
            change("POST", f"{one}/keep", self._keep),
            Route("POST", f"{one}/delete", self._delete, "read"),
            Route("GET", f"{one}/picks", self._picks, "read", query=Patience, reply=Picks),
            Route("GET", f"{one}/result", self._result, "read", query=Fetching, reply=Result),
            Route("POST", f"{one}/result", self._query_result, "read", body=Fetching, reply=Result),
            Route("GET", f"{one}/assignments", self._assignments, "read"),
            Route("GET", f"{one}/report", self._report, "read", query=Reporting),
            Route("GET", described, self._describe, "read", query=Describing, reply=Description),
        ]

    async def _submit(self, call: Call) -> JobInfo:
        """Start a job. Once this returns, the job survives any restart."""
        updates = getattr(call.body, "update", None)
        if (call.body.save_as or updates) and call.caller.role == "read":
            does = "--update changes" if updates else "--save-as makes"
            raise Forbidden(f"{does} an annotation, so it needs a token with the role write")
        uid = call.uid
        if call.fence and not uid:
            uid = (await collection_to_change(self._data, call, call.body.collection, None)).record.uid
        asked = msgspec.structs.replace(call.body, job=call.body.job or (call.request_id or "")[:16] or None)
        call.concludes_on(JOBS, asked.job or "", self._as_committed)
        others = filter(None, (getattr(asked, role, None) for role in ("against", *OUTSIDE)))
        may_be_fresh = not asked.snapshot or asked.with_ or any("@" not in each for each in others)
        call.request[NOTHING_TO_LOSE] = not (may_be_fresh or asked.save_as or updates)
        sent = Submitted(call.request_id or "", "", seen_by(call))
        return for_the_record(await self._jobs.submit(asked, call.caller.team, uid, call.caller.digest, sent))

    async def _as_committed(self, record: JobRecord) -> JobInfo:
        """NotFound for a new job whose request is in a file, which nothing lists yet."""
        if record.info.state == "running":
            await self._jobs.requests.whole(record)
        return for_the_record(await self._jobs.shown(record))

    async def _with_groups(self, reply: bytes) -> bytes:
        """Undoes `for_the_record`. The change has been made, so it is told even if they cannot be read."""
        if (info := msgspec.json.decode(reply, type=JobInfo)).request.group_parameters:
            with contextlib.suppress(NotFound, Unavailable):
                record = await self._jobs.record(info.job)
                if record.info.submitted == info.submitted:  # or its ID has gone to another job
                    request = (await self._jobs.requests.shown(record)).request
                    return msgspec.json.encode(msgspec.structs.replace(info, request=request))
        return reply

    async def _list(self, call: Call) -> list[JobInfo]:
        """List the team's jobs, newest first. An admin sees every team's."""
        team = None if call.caller.role == "admin" else call.caller.team
        records = await self._jobs.catalog.newest(call.query.limit, team, call.query.kept)
        infos = await all_of(map(self._jobs.requests.shown, await self._jobs.as_of_now(records)))
        return [await _told(call, each) for each in await all_of(map(self._with_reason, infos))]

    async def _show(self, call: Call) -> JobInfo:
        """Show a job. Wait up to `wait` seconds for it to end, or for its step to differ from `after`."""
        record = await self._own(call)
        info = await self._jobs.watch(record.info.job, call.query.after, call.query.wait)
        return await _told(call, await self._with_reason(await self._jobs.shown(record, info)))

    async def _cancel(self, call: Call) -> JobInfo:
        """Cancel a job. One that has ended stays as it is."""
        call.request[NOTHING_TO_LOSE] = True
        call.means(OUTLINES.prefix + call.path["job"])
        call.concludes_on(JOBS, call.path["job"], self._as_committed)
        return await _told(call, for_the_record(await self._jobs.cancel(await self._own(call))))

    async def _keep(self, call: Call) -> JobInfo:
        """Keep a finished job's result and its snapshot, in backups too, until the job is deleted."""
        call.means(OUTLINES.prefix + call.path["job"])
        call.concludes_on(JOBS, call.path["job"], self._as_committed)
        return for_the_record(await self._jobs.keep(await self._own(call)))

    async def _delete(self, call: Call) -> None:
        """Delete a job that has ended, kept or not, with its result."""
        call.means(OUTLINES.prefix + call.path["job"])
        call.concludes_on(JOBS, call.path["job"])
        if not await DELETED_JOBS.get(self._data.context.etcd, call.path["job"]):
            await self._jobs.delete(await self._own(call))

    async def _picks(self, call: Call) -> web.StreamResponse | Picks:
        """A job's ranked IDs, which are often final before it ends. Wait up to `wait` seconds for them."""
        deadline, first = time.monotonic() + call.query.wait, await self._own(call)
        if first.info.options:
            raise BadRequest(f"a {first.info.kind} job has no picks, only a verdict on each row")
        record, watch = first, PurgeWatch.of_snapshots(self._data, snapshot_keys(first))
        while record.info.state == "running":
            left = max(deadline - time.monotonic(), 0)
            picks = await self._jobs.early_picks.of(record, min(left, _LOOK_AT_JOB_EVERY))
            # Only now: a purge or a cancel may have ended it, and its driver would not know yet.
            if (record := await self._own(call)).info.submitted != first.info.submitted:
                raise NotFound(f"the job {first.info.job!r} has been deleted")
            if record.info.state == "running" and picks is not None:
                return await _send_picks(call, picks, watch.check)
            if record.info.state == "running" and not left:
                return Picks(ids=None)
        if failure := await self._jobs.requests.reason(record.info):
            return Picks(ids=None, failure=failure)
        async with self._stored(record, call) as (stored, check):
            return await _send_picks(call, decode_table(stored), check)

    async def _result(self, call: Call) -> web.StreamResponse:
        """A finished job's result, as JSON or Arrow. Of a job that gives verdicts, its figures as JSON."""
        return await self._send_result(call, call.query.names())

    async def _query_result(self, call: Call) -> web.StreamResponse:
        """The same, for more columns than a URL can name."""
        call.request[NOTHING_TO_LOSE] = True
        return await self._send_result(call, call.body.names())

    async def _send_result(self, call: Call, columns: list[str] | None) -> web.StreamResponse:
        record = await self._own(call, needs_picks=columns is not None)
        async with self._stored(record, call) as (stored, check):
            if record.info.options:
                figures = decode_table(stored).schema.metadata[VERDICTS_KEY]
                return web.Response(body=figures, content_type="application/json")
            if columns is None:
                return await send_result(call.request, stored, check)
            await self._require_judged(record, table := decode_table(stored), columns)
            table = await self._with_columns(record, table, columns)
            with DOWNLOADS.hold(call.caller.team, 2 * table.nbytes):
                return await send_result(call.request, await asyncio.to_thread(encode_table, table), check)

    async def _report(self, call: Call) -> web.StreamResponse:
        """A finished job as one HTML page. For a column that the job did not return, it is scored again."""
        record = await self._own(call, needs_picks=True)
        async with self._stored(record, call) as (stored, check):
            page = await self._render(call, record, decode_table(stored))
            return await send_bytes(call.request, page.encode(), "text/html; charset=utf-8", check)

    async def _render(self, call: Call, record: JobRecord, table: pa.Table) -> str:
        options = msgspec.structs.asdict(call.query)
        named = [name for name in options.values() if name is not None]
        result = await asyncio.to_thread(read_result, table, Result)
        # Results of algorithm 1 have no examples and no groups.
        if named and (result.algorithm == 1 or not {*named} <= {*result.request.columns}):
            schema = (await self._data.snapshots.of_job(record)).schema
            await self._require_judged(record, table, named)
            columns = reports.columns_for(result, schema, named, call.query.group_column is not None)
            wider = read_result(await self._with_columns(record, table, columns), Result)
            result = reports.completed(
                result, wider, [call.query.image_column, call.query.text_column], call.query.group_column
            )
        return await asyncio.to_thread(render, result, **options)

    async def _assignments(self, call: Call) -> web.StreamResponse:
        """Each point's representative and its similarity to it, as JSON lines or Arrow."""
        record = await self._own(call, needs_picks=True)
        watch = PurgeWatch.of_snapshots(self._data, snapshot_keys(record))
        async with self._stored(record, call) as (stored, _):
            outputs = await self._on_picks("assign", record, decode_table(stored), ())
        del stored  # the stream may last long
        async with contextlib.aclosing(outputs):
            return await stream_tables(
                call.request, (with_public_names(output.table) async for output in outputs), watch.check
            )

    async def _describe(self, call: Call) -> Description:
        """A snapshot's rows, attribute types, nulls and common values."""
        names = list(filter(None, call.query.with_.split(",")))
        await call.confirm_if_fresh(call.query.snapshot, names)
        snapshot = await self._data.snapshots.take(
            call.path["collection"], call.query.snapshot, call.query.partial, call.uid, call.caller.team
        )
        snapshot = await self._data.snapshots.annotated(snapshot, names, call.query.partial, call.caller.team)
        return await self._executor.describe(call.caller.team, snapshot)

    async def _as_of_now(self, record: JobRecord, stored: pa.Buffer) -> pa.Buffer:
        """The file is not changed, since a purge takes one that is marked for one that it has cleaned."""
        has_picks = not record.info.options  # verdicts do not say whether they are repeatable
        if not has_picks or (await self._jobs.as_of_now([record]))[0].info.repeatable:
            return stored
        return await asyncio.to_thread(lambda: encode_table(reissued(decode_table(stored), repeatable=False)))

    async def _with_reason(self, info: JobInfo) -> JobInfo:
        return msgspec.structs.replace(info, failure=await self._jobs.requests.reason(info))

    async def _own(self, call: Call, needs_picks: bool = False) -> JobRecord:
        record = await self._jobs.record(call.path["job"])
        if call.caller.role != "admin" and record.info.team != call.caller.team:
            raise Forbidden(f"the job {record.info.job!r} belongs to another team")
        if needs_picks and record.info.options:
            raise BadRequest(f"a {record.info.kind} job has only its rows: no report, assignments or columns")
        await _told(call, record.info)
        return record

    @contextlib.asynccontextmanager
    async def _stored(self, record: JobRecord, call: Call) -> AsyncIterator[tuple[pa.Buffer, Guard]]:
        """The result table's bytes, which count against the caller's team meanwhile."""
        await self._jobs.require_done(info := record.info)
        file = await self._data.blobs.find(name := job_blob(info, "result"))
        watch = PurgeWatch.of_blob(self._data, record.uids, name, file.name if file else "")
        with DOWNLOADS.hold(call.caller.team, 2 * file.size if file else 0):
            yield await self._as_of_now(record, await self._data.blobs.read(name)), watch.check

    async def _require_judged(self, record: JobRecord, result: pa.Table, columns: Sequence[str]) -> None:
        """As if the job had asked for these columns itself."""
        if record.info.reads and not record.allow_unjudged:
            snapshot, where = await self._data.snapshots.of_job(record), outline_of(result).request.where
            await self._executor.verdicts.require_judged(record.info.team, snapshot, where, columns)

    async def _with_columns(self, record: JobRecord, result: pa.Table, columns: Sequence[str]) -> pa.Table:
        (scored,) = [each async for each in await self._on_picks("score", record, result, columns)]
        return rescored(result, scored, (await self._data.snapshots.of_job(record)).schema)

    async def _on_picks(
        self, kind: str, record: JobRecord, result: pa.Table, columns: Sequence[str]
    ) -> AsyncGenerator[Output, None]:
        """A query with a finished job's request and lists. Its result serves as a list of IDs."""
        snapshot, pieces = (
            await self._data.snapshots.of_job(record),
            await pieces_of(self._data.context.etcd, record.info),
        )
        lengths = record.attachments | rows_in(pieces, snapshot.schema)
        lists = {name: (job_blob(record.info, name), rows) for name, rows in lengths.items()}
        lists["ids"] = job_blob(record.info, "result"), len(result)
        request = msgspec.structs.replace(outline_of(result).request, columns=tuple(columns))
        return self._executor.stream(record.info.team, kind, snapshot, request, lists)
