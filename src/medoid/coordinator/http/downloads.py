"""The routes that send a snapshot's rows."""

import asyncio
import contextlib
from collections.abc import AsyncIterator

import pyarrow as pa
from aiohttp import web

from medoid.api.collections import Export
from medoid.api.export import Contents, Selecting, listed, no_row_passes
from medoid.coordinator.data.export import EVERYTHING, contents_of, export_memory, export_rows
from medoid.coordinator.data.plane import Data
from medoid.coordinator.data.snapshots import Snapshot, refuse_shared_names
from medoid.coordinator.http.allowance import DOWNLOADS
from medoid.coordinator.http.routes import Call, Route
from medoid.coordinator.http.tables import Guard, rows_to_skip, stream_parquet, stream_tables
from medoid.coordinator.jobs.unjudged import SavedVerdicts
from medoid.coordinator.purge.downloads import PurgeWatch
from medoid.errors import BadRequest
from medoid.rows.filters import all_of
from medoid.rows.selection import Selection


async def chosen(
    data: Data, verdicts: SavedVerdicts, call: Call, name: str | None, asked: Selecting, partial: bool = False
) -> tuple[Snapshot, Selection]:
    await call.confirm_if_fresh(name, listed(asked.with_) or [])
    team = call.caller.team
    snapshot = await data.snapshots.take(call.path["collection"], name, partial, call.uid, team)
    if asked.where is None and asked.columns is None and not asked.with_:
        return snapshot, EVERYTHING
    snapshot = await data.snapshots.annotated(snapshot, listed(asked.with_) or [], partial, team)
    await asyncio.to_thread(refuse_shared_names, snapshot, [all_of(asked.where)], listed(asked.columns) or ())
    selection = await asyncio.to_thread(
        Selection.of, snapshot.schema, asked.where, listed(asked.columns), snapshot.short_names
    )
    if not asked.allow_unjudged:
        columns = selection.result(snapshot.schema).attributes
        await verdicts.require_judged(team, snapshot, selection.where, columns)
    return snapshot, selection


class DownloadRoutes:
    def __init__(self, data: Data, verdicts: SavedVerdicts) -> None:
        self._verdicts = verdicts
        self._data = data

    def routes(self) -> list[Route]:
        snapshot = "/v1/collections/{collection}/snapshots/{snapshot}"
        return [
            Route("GET", snapshot + "/rows", self.stream_rows, "read", query=Export),
            Route("POST", snapshot + "/rows", self.query_rows, "read", body=Export),
            Route("GET", snapshot + "/export", self.export_snapshot, "read", query=Export),
        ]

    async def stream_rows(self, call: Call) -> web.StreamResponse:
        """Stream a snapshot's rows, or some of them."""
        async with self._exporting(call, rows_to_skip(call.request)) as (_, tables, check, passed):
            return await stream_tables(call.request, tables, check, passed)

    async def query_rows(self, call: Call) -> web.StreamResponse:
        """Stream some of a snapshot's rows, by a filter that may be too long for a URL."""
        return await self.stream_rows(call)

    async def export_snapshot(self, call: Call) -> web.StreamResponse:
        """A snapshot's rows, or some of them, as a Parquet file. All of them import to the same digest."""
        async with self._exporting(call) as (contents, tables, check, _):
            if (where := all_of(call.query.where)) and call.query.partition is None:
                tables = _some_rows(tables, where)
            return await stream_parquet(call.request, tables, contents, check)

    @contextlib.asynccontextmanager
    async def _exporting(
        self, call: Call, skip: int = 0
    ) -> AsyncIterator[tuple[Contents, AsyncIterator[pa.Table], Guard, int]]:
        """Partitions within the first `skip` rows are not read. The last item counts their rows."""
        data, asked = self._data, call.body or call.query
        if skip and not all("@" in each for each in listed(asked.with_) or ()):
            raise BadRequest("rows can be skipped only if they never change: give `with` as NAME@SNAPSHOT")
        snapshot, selection = await chosen(data, self._verdicts, call, call.path["snapshot"], asked)
        wanted, passed = range(len(snapshot.rows)), 0
        if asked.partition is not None:
            if asked.partition + max(asked.count, 1) > len(wanted):
                raise BadRequest(f"the partitions are numbered 0 to {wanted[-1]}")
            wanted = range(asked.partition, asked.partition + asked.count)
        elif asked.count != 1:
            raise BadRequest("count needs a partition to start from")
        while not selection.where and len(wanted) > 1 and passed + snapshot.rows[wanted[0]] < skip:
            wanted, passed = wanted[1:], passed + snapshot.rows[wanted[0]]
        watch = PurgeWatch.of_snapshots(
            data, [f"{each.uid}/{each.name}" for each in snapshot.joined or [snapshot]]
        )
        located = await data.snapshots.partitions(snapshot)
        with DOWNLOADS.hold(call.caller.team, export_memory(located[wanted.start : wanted.stop])):
            tables = export_rows(data.context.peers, data.snapshots, snapshot, wanted, selection)
            yield contents_of(snapshot, selection), tables, watch.check, passed


async def _some_rows(tables: AsyncIterator[pa.Table], where: str) -> AsyncIterator[pa.Table]:
    """It gives no table before one has a row, so that the reply can still be a refusal."""
    has_rows = False
    async for table in tables:
        if has_rows := has_rows or len(table) > 0:
            yield table
    if not has_rows:
        raise no_row_passes(where)
