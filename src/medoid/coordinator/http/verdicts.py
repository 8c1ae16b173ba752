"""The routes of the jobs that give verdicts."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable
from typing import Annotated, Literal

import msgspec
import pyarrow as pa
from aiohttp import web

from medoid.api.collections import Rows
from medoid.api.jobs import ARROW, JobInfo
from medoid.api.verdicts import (
    PIECES_KEY,
    VERDICTS_KEY,
    SubmitDedup,
    SubmitDownsample,
    SubmitMatch,
    digest_of_pieces,
)
from medoid.catalog.data import BLOBS
from medoid.catalog.jobs import ROWS, JobRecord, job_blob, part_name, still_running
from medoid.coordinator.data.plane import Data
from medoid.coordinator.http.allowance import DOWNLOADS, UNFOLDING
from medoid.coordinator.http.messages import read_json
from medoid.coordinator.http.routes import Call, Route
from medoid.coordinator.http.tables import stream_tables
from medoid.coordinator.jobs.service import Jobs
from medoid.coordinator.purge.downloads import PurgeWatch
from medoid.errors import BadRequest, Conflict, Forbidden, NotFound
from medoid.jobs.match import against
from medoid.jobs.request import OutsideRole
from medoid.net.wire import UNREADABLE
from medoid.rows.batches import from_ipc, from_json_rows, from_table
from medoid.rows.ipc import decode_table, encode_table
from medoid.rows.ipc_limits import unfolded_size
from medoid.storage.container import pack

_Index = Annotated[int, msgspec.Meta(ge=0)]
_COPIES = 4  # of a piece: decoded, checked, serialized and packed
_JSON_GROWTH = 8


class Sending(msgspec.Struct, forbid_unknown_fields=True):
    piece: _Index = 0
    role: Literal["against", OutsideRole] = "against"
    """The option that the rows are for."""


class Downloading(msgspec.Struct, forbid_unknown_fields=True):
    part: _Index | None = None
    """Only this one of the result's `parts`."""


class VerdictRoutes:
    def __init__(self, data: Data, jobs: Jobs, own: Callable[[Call], Awaitable[JobRecord]]) -> None:
        self._data = data
        self._etcd = data.context.etcd
        self._jobs = jobs
        self._own = own

    def routes(self, submit: Callable[[Call], Awaitable[JobInfo]]) -> list[Route]:
        one, kinds = "/v1/jobs/{job}", (SubmitDedup, SubmitDownsample, SubmitMatch)
        return [
            *(Route("POST", f"/v1/jobs/{each.kind}", submit, "read", JobInfo, body=each) for each in kinds),
            Route("POST", f"{one}/against", self._take_piece, "read", query=Sending, body=Rows, bulk=True),
            Route("GET", f"{one}/rows", self._rows, "read", query=Downloading),
        ]

    async def _take_piece(self, call: Call) -> None:
        """Send one of a job's `against_pieces` or `pieces`: IDs and vectors, as JSON rows or Arrow."""
        record, is_arrow = await self._own(call), call.request.content_type == ARROW
        info, role = record.info, call.query.role
        if info.save_as and call.caller.role == "read":
            raise Forbidden(f"the job writes {info.save_as!r}, so its rows need a token with the role write")
        if call.query.piece >= (count := info.awaited.get(role, 0)):
            which = f" {against.purpose(role)}" * (not info.options)
            raise BadRequest(f"the job takes {count} pieces{which}, which are numbered from 0")
        if info.state not in ("running", "done"):  # this may be a late copy, and the job tells how it ended
            return
        schema = (await self._data.snapshots.of_job(record)).schema

        def encode() -> pa.Buffer:
            try:
                rows = None if is_arrow else read_json(call.body, Rows).rows
            except UNREADABLE as error:
                raise BadRequest(f"the body is neither JSON rows nor marked as {ARROW}: {error}") from None
            batch = from_table(from_ipc(call.body)) if rows is None else from_json_rows(rows)
            return encode_table(against.checked(batch, schema, role).combine_chunks())

        size = (
            await asyncio.to_thread(unfolded_size, call.body) if is_arrow else _JSON_GROWTH * len(call.body)
        )
        async with UNFOLDING.turn(call.caller.team, _COPIES * size):
            if not await self._is_the_piece(info, call.query, await asyncio.to_thread(encode)):
                raise Conflict(
                    f"piece {call.query.piece} has come before, with other rows: give this job another ID"
                )

    async def _is_the_piece(self, info: JobInfo, sent: Sending, piece: pa.Buffer) -> bool:
        """The first to come is stored. A job that has failed takes any."""
        blobs, name = self._data.blobs, job_blob(info, against.piece_name(sent.piece, sent.role))
        if info.state == "running":
            others = await BLOBS.scan(self._etcd, job_blob(info, against.AGAINST))
            size = len(piece) + sum(each.record.size for each in others if each.key != name)
            against.check_size(size, sent.role)
            await self._data.quota.reserve(info.team, jobs=len(piece))
            if stored := await blobs.put_if(still_running(info), name, piece):
                return pa.py_buffer(await self._data.replicas.read(stored)) == piece
        try:
            if not info.options:  # a select holds on to its pieces
                return pa.py_buffer(await blobs.read(name)) == piece
            result = decode_table(await blobs.read(job_blob(info, "result")))
        except NotFound:
            return True
        digest, metadata = (await asyncio.to_thread(pack, [piece])).digest, result.schema.metadata
        if PIECES_KEY in metadata:
            return msgspec.json.decode(metadata[PIECES_KEY])[sent.piece] == digest
        # Release 0.5.0 kept one digest of them all.
        return msgspec.json.decode(metadata[VERDICTS_KEY])["against_digest"] == digest_of_pieces([digest])

    async def _rows(self, call: Call) -> web.StreamResponse:
        """The verdicts of a finished dedup, downsample or match, as JSON lines or Arrow."""
        record, part = await self._own(call), call.query.part
        await self._jobs.require_done(info := record.info)
        if not info.options:
            raise BadRequest(f"a {info.kind} job has no such rows: ask for its result or its assignments")
        parts = await BLOBS.scan(self._etcd, job_blob(info, ROWS if part is None else part_name(part)))
        if not parts:
            await self._jobs.require_done((await self._own(call)).info)
            raise BadRequest(f"the result has no part {part}")
        watch = PurgeWatch.of_blob(self._data, record.uids, parts[0].key, parts[0].record.name)

        async def tables() -> AsyncIterator[pa.Table]:
            for each in parts:  # by name, since repair may move a file meanwhile
                yield decode_table(await self._data.blobs.read(each.key))

        with DOWNLOADS.hold(call.caller.team, 2 * max(each.record.size for each in parts)):
            return await stream_tables(call.request, tables(), watch.check)
