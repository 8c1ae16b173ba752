"""One accepted job that gives verdicts. The nodes store its rows as files of the job, a *part* each."""

import asyncio
import time
from collections.abc import Callable

import msgspec
import pyarrow as pa

from medoid.api.verdicts import PIECES_KEY, VERDICTS_KEY, Verdicts, digest_of_pieces
from medoid.catalog.clock import floor_allows
from medoid.catalog.data import BLOBS, File
from medoid.catalog.jobs import ROWS, job_blob, part_name, still_running
from medoid.coordinator.data.snapshots import Snapshot
from medoid.coordinator.jobs.adopting import storing_alone
from medoid.coordinator.jobs.driver import STUCK_SECONDS
from medoid.coordinator.jobs.execution import Execution
from medoid.coordinator.jobs.run import Run
from medoid.coordinator.jobs.saving import save
from medoid.errors import BadRequest, Unavailable
from medoid.jobs.kinds import kind_named
from medoid.jobs.match import against
from medoid.jobs.plan import largest_sure_stage
from medoid.jobs.request import Request
from medoid.jobs.tasks import Job
from medoid.protocol.outputs import Slices
from medoid.protocol.storing import STORE, WITHIN, Store
from medoid.rows.annotating import NEAREST
from medoid.rows.ids import id_type_of
from medoid.rows.ipc import decode_table

_LOOK_EVERY = 0.05


class VerdictRun(Run):
    async def _answer(self) -> pa.Table:
        return await self._patiently(self._compute)

    async def _compute(self) -> pa.Table:
        record, info = self._record, self._record.info
        snapshot = await self._data.snapshots.of_job(record)
        pieces = await self._against()
        job = Job(
            kind=info.kind,
            request=await self._requests.whole(record),
            schema=snapshot.schema,
            rows=snapshot.rows,
            attachments={
                name: file.size // against.row_bytes(snapshot.schema) for name, file in pieces.items()
            },
            options=info.options or {},
        )
        self._executor.crews.fleet().with_room(largest_sure_stage(job))
        reports = await self._store(job, snapshot, part_name)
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

    async def _against(self) -> dict[str, File]:
        """The pieces to match against, once all are stored."""
        info = self._record.info
        for cited in (each for each in info.reads or () if each.role == "against"):
            other = await self._data.snapshots.cited(cited.collection, cited.uid, cited.snapshot)
            if len(await self._pieces()) < len(other.rows):
                job = Job(kind="vectors", request=Request(), schema=other.schema, rows=other.rows)
                await self._store(job, other, against.piece_name, "-against")
                assert self._execution is not None
                self._preparation[1:], self._execution = self._execution.trace, None
        count, since = 0, time.monotonic()
        while len(pieces := await self._pieces()) < (info.against_pieces or 0):
            if len(pieces) > count:
                count, since = len(pieces), time.monotonic()
            if (waited := time.monotonic() - since) > STUCK_SECONDS:
                raise BadRequest(f"only {count} of the {info.against_pieces} pieces to match against came")
            await asyncio.sleep(_LOOK_EVERY + waited / 20)
        return pieces

    async def _pieces(self) -> dict[str, File]:
        found = await BLOBS.scan(self._data.context.etcd, job_blob(self._record.info, against.AGAINST))
        return {each.key.rpartition("/")[2]: each.record for each in found}

    async def _store(
        self, job: Job, snapshot: Snapshot, name_of: Callable[[int], str], part: str = ""
    ) -> list[bytes]:
        """Run it, and have the outputs of its last stage stored. Returns their reports."""
        info, data = self._record.info, self._data

        async def store(index: int, output: Slices) -> bool:
            blob = job_blob(info, name_of(index))
            if await BLOBS.get(data.context.etcd, blob):  # by an earlier driver
                return True
            async with data.clock.stamp() as stamp:
                order = Store(output, data.clock.new_name("blob"), stamp, data.replicas.targets())
                kept = await data.context.peers.call(output.wanted[0].holder, STORE, order, (), WITHIN)
                if kept is None:
                    return False
                await data.quota.reserve(info.team, jobs=kept.size)
                file = File(order.name, kept.size, kept.digest, kept.holders)
                put = BLOBS.put(blob, await data.replicas.completed(file, stamp, order.targets))
                when = [*still_running(info), floor_allows(stamp), BLOBS.absent(blob)]
                when += await storing_alone(data.context.etcd, self._record)
                outcome = await data.context.etcd.txn(when, [put], [BLOBS.read(blob)])
            if not (outcome.succeeded or outcome.reads[0]):
                raise Unavailable("a part of the answer was stored too late")
            return True

        work = self._work(job, snapshot, {name: job_blob(info, name) for name in job.attachments}, part)
        async with self._executor.execute(work) as execution:
            self._execution, self._obstacle = execution, None
            reports = await execution.hand_over(store)
            if info.save_as and not part:
                await self._save_parts(execution)
            return reports

    async def _save_parts(self, execution: Execution) -> None:
        info, data, nearest = self._record.info, self._data, None
        files = await BLOBS.scan(data.context.etcd, job_blob(info, ROWS))
        sizes = dict(enumerate(each.record.size for each in files))
        if info.kind == "match":  # the column must be there even if no row is
            smallest = part_name(min(sizes, key=sizes.__getitem__, default=0))
            nearest = id_type_of(decode_table(await data.blobs.read(job_blob(info, smallest)))[NEAREST].type)
        await save(data, self._record, execution, lambda index: sizes.get(index, 0), nearest)
