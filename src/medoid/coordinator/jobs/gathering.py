"""An accepted job that may need rows from outside its snapshot. They become files of the job, in *pieces*."""

import asyncio
import time
from collections.abc import Awaitable, Callable
from functools import partial

from medoid.api.jobs import JobInfo
from medoid.catalog.clock import floor_allows
from medoid.catalog.data import BLOBS, File
from medoid.catalog.etcd import Etcd
from medoid.catalog.jobs import job_blob, still_running
from medoid.coordinator.data.snapshots import Snapshot
from medoid.coordinator.jobs.adopting import storing_alone
from medoid.coordinator.jobs.driver import STUCK_SECONDS
from medoid.coordinator.jobs.execution import Execution
from medoid.coordinator.jobs.run import Run
from medoid.errors import BadRequest, Unavailable
from medoid.jobs.match import against
from medoid.jobs.request import Request
from medoid.jobs.tasks import Job
from medoid.protocol.outputs import Slices
from medoid.protocol.storing import STORE, WITHIN, Store
from medoid.rows.schema import Schema

_LOOK_EVERY = 0.05


async def pieces_of(store: Etcd, info: JobInfo, role: str = "against") -> dict[str, File]:
    """By their names. Those of every role begin like the role "against"."""
    found = await BLOBS.scan(store, job_blob(info, against.start_of(role)))
    return {each.key.rpartition("/")[2]: each.record for each in found}


def rows_in(pieces: dict[str, File], schema: Schema) -> dict[str, int]:
    return {name: file.size // against.row_bytes(schema) for name, file in pieces.items()}


class GatheringRun(Run):
    async def _attachments(self, snapshot: Snapshot) -> dict[str, int]:
        return self._record.attachments | rows_in(await self._gathered(), snapshot.schema)

    async def _gathered(self) -> dict[str, File]:
        """The pieces, once all are stored."""
        info, store = self._record.info, self._data.context.etcd
        others = [each for each in info.reads or () if each.role not in ("with", "update")]
        for cited in others:
            other = await self._data.snapshots.cited(cited.collection, cited.uid, cited.snapshot)
            if len(await pieces_of(store, info, cited.role)) < len(other.rows):
                job = Job(kind="vectors", request=Request(), schema=other.schema, rows=other.rows)
                await self._store(job, other, partial(against.piece_name, role=cited.role), f"-{cited.role}")
                assert self._execution is not None
                self._preparation, self._execution = self._preparation + self._execution.trace, None
        count, since = 0, time.monotonic()
        while others or info.awaited:
            pieces = await pieces_of(store, info)
            came = {
                role: sum(name.startswith(against.start_of(role)) for name in pieces) for role in info.awaited
            }
            if not (late := next((role for role in came if came[role] < info.awaited[role]), None)):
                return pieces
            if len(pieces) > count:
                count, since = len(pieces), time.monotonic()
            if (waited := time.monotonic() - since) > STUCK_SECONDS:
                raise BadRequest(
                    f"only {came[late]} of the {info.awaited[late]} pieces {against.purpose(late)} came"
                )
            await asyncio.sleep(_LOOK_EVERY + waited / 20)
        return {}

    async def _store(
        self,
        job: Job,
        snapshot: Snapshot,
        name_of: Callable[[int], str],
        part: str = "",
        then: Callable[[Execution], Awaitable[None]] | None = None,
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
            if then:
                await then(execution)
            return reports
