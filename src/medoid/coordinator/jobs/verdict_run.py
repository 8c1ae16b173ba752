"""One accepted job that gives verdicts. The nodes store its rows as files of the job, a *part* each."""

import msgspec
import pyarrow as pa

from medoid.api.verdicts import PIECES_KEY, VERDICTS_KEY, Verdicts, digest_of_pieces
from medoid.catalog.data import BLOBS
from medoid.catalog.jobs import ROWS, job_blob, part_name
from medoid.coordinator.jobs.execution import Execution
from medoid.coordinator.jobs.gathering import GatheringRun, rows_in
from medoid.coordinator.jobs.saving import save
from medoid.jobs.kinds import kind_named
from medoid.jobs.plan import largest_sure_stage
from medoid.jobs.tasks import Job
from medoid.rows.annotating import NEAREST
from medoid.rows.ids import id_type_of
from medoid.rows.ipc import decode_table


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
        self._executor.crews.fleet().with_room(largest_sure_stage(job))
        reports = await self._store(job, snapshot, part_name, then=self._save_parts if info.save_as else None)
        figures = kind_named(job.kind).figures
        assert figures is not None
        verdicts = Verdicts(
            job=info.job,
            kind=info.kind,
            collection=info.collection,
            snapshot=snapshot.name,
            snapshot_digest=snapshot.digest,
            reads=info.reads or [],
            exported_from=record.exported_from.name if record.exported_from else None,
            exported_uid=record.exported_from.uid if record.exported_from else "",
            algorithm=record.algorithm,
            partitions=len(job.rows),
            request={"where": job.request.where, **job.options},
            seed=job.request.seed,
            parts=len(reports),
            seconds=self.info.seconds,
            trace=self.info.trace,
            **figures(job, reports),
        )
        sent = [file.digest for file in pieces.values()] if info.against_pieces else []
        if sent:
            verdicts.against_digest = digest_of_pieces(sent)
        stored = {VERDICTS_KEY: verdicts, PIECES_KEY: sent}
        return pa.table({}, metadata={key: msgspec.json.encode(value) for key, value in stored.items()})

    async def _save_parts(self, execution: Execution) -> None:
        info, data, nearest = self._record.info, self._data, None
        files = await BLOBS.scan(data.context.etcd, job_blob(info, ROWS))
        sizes = dict(enumerate(each.record.size for each in files))
        if info.kind == "match":  # the column must be there even if no row is
            smallest = part_name(min(sizes, key=sizes.__getitem__, default=0))
            nearest = id_type_of(decode_table(await data.blobs.read(job_blob(info, smallest)))[NEAREST].type)
        await save(data, self._record, execution, lambda index: sizes.get(index, 0), nearest)
