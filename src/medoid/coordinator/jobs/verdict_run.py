"""One accepted job that gives verdicts. The nodes store its rows as files of the job, a *part* each."""

import contextlib
from collections.abc import AsyncGenerator
from functools import partial
from typing import Any

import msgspec
import pyarrow as pa
from msgspec.structs import replace

from medoid.api.jobs import Cited
from medoid.api.verdicts import PIECES_KEY, VERDICTS_KEY, Verdicts, digest_of_pieces
from medoid.catalog.data import BLOBS, Recipe
from medoid.catalog.jobs import ROWS, job_blob, part_name, still_running
from medoid.coordinator.data.snapshots import Snapshot
from medoid.coordinator.jobs import updating
from medoid.coordinator.jobs.changes import Change
from medoid.coordinator.jobs.execution import Execution
from medoid.coordinator.jobs.gathering import GatheringRun, rows_in
from medoid.coordinator.jobs.saving import Saving
from medoid.errors import Conflict, TooLarge
from medoid.jobs.kinds import kind_named
from medoid.jobs.plan import largest_sure_stage
from medoid.jobs.request import Request
from medoid.jobs.shares.standing import RULE
from medoid.jobs.tasks import Job
from medoid.jobs.update.lapsed import GONE, check_gone
from medoid.rows.annotating import NEAREST
from medoid.rows.ids import id_type_of
from medoid.rows.ipc import decode_table, encode_table
from medoid.rows.schema import ARROW_TYPES, ID

_DELETED_AT_ONCE = 8 << 20  # bytes of IDs


class VerdictRun(GatheringRun):
    async def _answer(self) -> pa.Table:
        return await self._patiently(self._compute)

    async def _compute(self) -> pa.Table:
        record, info = self._record, self._record.info
        snapshot = await self._data.snapshots.of_job(record)
        pieces = await self._gathered()
        job = Job(
            kind=info.kind,
            request=await self._requests.whole(record),
            schema=snapshot.schema,
            rows=snapshot.rows,
            attachments=rows_in(pieces, snapshot.schema),
            options=info.options or {},
        )
        request = {"where": job.request.where, **job.options}
        sent = [file.digest for file in pieces.values()] if info.against_pieces else []
        digest = digest_of_pieces(sent) if sent else await self._version_matched()
        recipe, saving = updating.recipe_of(record, snapshot, job.request.where, digest), None
        if info.updated:
            job, snapshot, saving = await self._as_update(job, snapshot, info.updated, recipe)
        self._executor.crews.fleet().with_room(largest_sure_stage(job))
        save = partial(self._save_parts, saving, recipe) if info.save_as else None
        reports = await self._store(job, snapshot, part_name, then=save)
        figures = kind_named(job.kind).figures
        assert figures is not None
        verdicts = Verdicts(
            job=info.job,
            kind=info.kind,
            collection=info.collection,
            snapshot=snapshot.name,
            snapshot_digest=snapshot.digest,
            reads=info.reads or [],
            exported_from=info.exported_from or None,
            exported_uid=info.exported_uid or "",
            exports=info.exports or [],
            algorithm=record.algorithm,
            partitions=len(job.rows),
            updated=info.updated.collection if info.updated else None,
            against_digest=digest if sent else None,
            request=request,
            seed=job.request.seed,
            parts=len(reports),
            seconds=self.info.seconds,
            trace=self.info.trace,
            **figures(job, reports),
        )
        stored = {VERDICTS_KEY: verdicts, PIECES_KEY: sent}
        return pa.table({}, metadata={key: msgspec.json.encode(value) for key, value in stored.items()})

    async def _version_matched(self) -> str:
        """With its epoch, by which release 0.7.0 tells whether a purge may have taken entries."""
        for each in (each for each in self._record.info.reads or () if each.role == "against"):
            other = await self._data.snapshots.cited(each.collection, each.uid, each.snapshot)
            return f"{each.digest}@{other.epoch}"
        return ""

    async def _as_update(
        self, job: Job, snapshot: Snapshot, annotation: Cited, recipe: Recipe | None
    ) -> tuple[Job, Snapshot, Saving]:
        """Stages the deletes of the entries that have lapsed, and gives the job that judges the rest."""
        if recipe is None:
            raise TooLarge("the update's options are too long to be recorded")
        change, follows = await updating.change_of(self._data, annotation, snapshot, recipe)
        saving = await Saving.of_update(self._data, self._record, follows, recipe)
        gone, size = [pa.array([], ARROW_TYPES[job.schema.id_type])], 0
        async with contextlib.aclosing(self._lapsed(job, change)) as lapsed:
            async for column, ids in lapsed:
                if column == GONE:
                    gone += ids.chunks
                    check_gone(size := size + ids.nbytes)
                else:
                    await saving.delete(ids)
        snapshot = change.of_rows
        job = replace(
            job, schema=snapshot.schema, options=job.options | {RULE: msgspec.to_builtins(change.rule)}
        )
        if job.kind == "match":
            return replace(job, request=replace(job.request, where=change.sieve)), snapshot, saving
        info, listed = self._record.info, pa.table({ID: pa.chunked_array(gone)})
        await self._data.quota.reserve(info.team, jobs=size)
        if not await self._data.blobs.put_if(still_running(info), job_blob(info, GONE), encode_table(listed)):
            raise Conflict("the job has ended meanwhile")
        job = replace(job, kind="dedup-update", attachments={GONE: len(listed)})
        return job, snapshot, saving

    async def _lapsed(self, job: Job, change: Change) -> AsyncGenerator[tuple[str, pa.ChunkedArray], None]:
        """That job's outputs by their column, in lists that are the same for every driver."""
        waiting: list[pa.Table] = []
        views: list[tuple[Snapshot, Request, dict[str, Any]]] = [(change.of_entries, Request(), {})]
        if change.rule.sees_more:
            views.append(
                (change.of_rows.without_vectors(), job.request, {RULE: msgspec.to_builtins(change.rule)})
            )
        if job.kind == "dedup":
            views[-1][2][GONE] = True
        for number, (view, request, options) in enumerate(views):
            own = Job(kind="lapsed", request=request, schema=view.schema, rows=view.rows, options=options)
            async with self._executor.execute(self._work(own, view, {}, f"-lapsed-{number}")) as execution:
                self._execution, self._obstacle = execution, None
                async for output in execution.outputs():
                    if GONE in (table := output.table).column_names:
                        yield GONE, table[GONE]
                    if ID in table.column_names and len(table):
                        waiting.append(table.select([ID]))
                    if sum(each.nbytes for each in waiting) >= _DELETED_AT_ONCE:
                        yield ID, pa.concat_tables(waiting)[ID]
                        waiting = []
            self._preparation, self._execution = self._preparation + execution.trace, None
        if waiting:
            yield ID, pa.concat_tables(waiting)[ID]

    async def _save_parts(self, saving: Saving | None, recipe: Recipe | None, execution: Execution) -> None:
        info, data, nearest = self._record.info, self._data, None
        files = await BLOBS.scan(data.context.etcd, job_blob(info, ROWS))
        sizes = dict(enumerate(each.record.size for each in files))
        if info.kind == "match" and not saving:  # the column must be there even if no row is
            smallest = part_name(min(sizes, key=sizes.__getitem__, default=0))
            nearest = id_type_of(decode_table(await data.blobs.read(job_blob(info, smallest)))[NEAREST].type)
        saving = saving or await Saving.of_new(data, self._record, nearest, recipe)
        await saving.write(execution, lambda index: sizes.get(index, 0))
