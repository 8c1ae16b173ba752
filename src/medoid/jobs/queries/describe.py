"""The "describe" job. Its result is a report that holds a `Description`, and an empty table."""

from collections.abc import Sequence

import msgspec
import pyarrow as pa

from medoid.jobs.kind import Kind
from medoid.jobs.parts import Parts
from medoid.jobs.sweep import Sweep, share_bytes
from medoid.jobs.tasks import Inputs, Job, Output, Reports, Stage, Task
from medoid.rows.describe import Statistics, describe, describe_share, merge_statistics


def next_stage(job: Job, reports: Reports) -> Stage | None:
    columns = len(job.schema.attributes)

    def scan_task(partition: int) -> Task:
        rows = job.rows[partition]
        memory = share_bytes(job, rows) + rows * (64 + 16 * columns)
        return Task(index=partition, partition=partition, memory=memory, seconds=rows * columns * 1e-7)

    last_task = Task(index=0, memory=columns * 2**23, seconds=columns * 0.02)
    return SWEEP.next_stage(job, reports, 1, scan_task, last_task)


def _encode(statistics: Statistics) -> Parts:
    return {"statistics": pa.table({"msgpack": [msgspec.msgpack.encode(statistics)]})}


def _decode(parts: Parts) -> Statistics:
    return msgspec.msgpack.decode(parts["statistics"]["msgpack"][0].as_py(), type=Statistics)


def _scan(job: Job, task: Task, inputs: Inputs) -> Parts:
    return _encode(describe_share(inputs.share))


def _combine(replies: Sequence[Parts]) -> Parts:
    return _encode(merge_statistics([_decode(reply) for reply in replies]))


def _finish(job: Job, task: Task, inputs: Inputs, replies: Parts) -> Output:
    return Output(pa.table({}), msgspec.msgpack.encode(describe(_decode(replies), job.schema)))


SWEEP = Sweep("describe", _scan, _finish, _combine)
KIND = Kind(next_stage, SWEEP.run_task, attributes=lambda job: job.schema.attributes)
