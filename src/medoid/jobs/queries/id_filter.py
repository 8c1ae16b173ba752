"""The "ids" job: the IDs of the rows that pass a filter, for `--given-where`."""

from collections.abc import Sequence

import pyarrow as pa

from medoid.errors import BadRequest, TooLarge
from medoid.jobs.kind import Kind
from medoid.jobs.parts import Parts
from medoid.jobs.shares import eligible
from medoid.jobs.sweep import Sweep, share_bytes
from medoid.jobs.tasks import Inputs, Job, Output, Reports, Stage, Task
from medoid.rows.schema import ID

MAX_GIVEN = 2_000_000
_ID_BYTES = 128


def check_count(count: int, expression: str) -> None:
    if not count:
        raise BadRequest(f"the filter {expression!r} of --given-where matches no row")
    _check_limit(count)


def _check_limit(count: float) -> None:
    if count > MAX_GIVEN:
        raise TooLarge(
            f"--given-where may match {MAX_GIVEN:,} rows, since every partition gets their vectors"
        )


def _next_stage(job: Job, reports: Reports) -> Stage | None:
    def scan_task(partition: int) -> Task:
        rows = job.rows[partition]
        return Task(index=partition, partition=partition, memory=2 * share_bytes(job, rows), filtered=True)

    last = Task(index=0, memory=_ID_BYTES * min(sum(job.rows), MAX_GIVEN))
    return _SWEEP.next_stage(job, reports, 0, scan_task, last)


def _scan(job: Job, task: Task, inputs: Inputs) -> Parts:
    assert inputs.share is not None
    return {"ids": _joined([inputs.share.select([ID]).filter(eligible.counted(job, inputs))])}


def _joined(tables: Sequence[pa.Table]) -> pa.Table:
    _check_limit(sum(map(len, tables)))
    return pa.concat_tables(tables)


def _finish(job: Job, task: Task, inputs: Inputs, replies: Parts) -> Output:
    check_count(len(replies["ids"]), job.request.where or "")
    return Output(replies["ids"])


_SWEEP = Sweep("given", _scan, _finish, lambda replies: {"ids": _joined([each["ids"] for each in replies])})
KIND = Kind(_next_stage, _SWEEP.run_task)
