"""The "count" job. Its report is the number of rows that pass a filter."""

import msgspec
import pyarrow as pa

from medoid.jobs.kind import Kind
from medoid.jobs.parts import Parts
from medoid.jobs.shares import eligible
from medoid.jobs.sweep import Sweep, share_bytes
from medoid.jobs.tasks import Inputs, Job, Output, Reports, Stage, Task


def _next_stage(job: Job, reports: Reports) -> Stage | None:
    def scan_task(partition: int) -> Task:
        rows = job.rows[partition]
        memory = 2 * share_bytes(job, rows)
        return Task(index=partition, partition=partition, memory=memory, seconds=5e-8 * rows, filtered=True)

    return _SWEEP.next_stage(job, reports, 0, scan_task, Task(index=0, memory=2**24))


def _scan(job: Job, task: Task, inputs: Inputs) -> Parts:
    return {"passing": pa.table({"rows": [int(eligible.counted(job, inputs).sum())]})}


def _finish(job: Job, task: Task, inputs: Inputs, replies: Parts) -> Output:
    return Output(pa.table({}), msgspec.msgpack.encode(int(replies["passing"]["rows"].to_numpy().sum())))


_SWEEP = Sweep("count", _scan, _finish, reducers={}, together=lambda job, task: True)
KIND = Kind(_next_stage, _SWEEP.run_task)
