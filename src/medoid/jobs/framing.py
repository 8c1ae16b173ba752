"""The "frame" job: "draw" reads the rows with the lowest hashes, and "frame" fits the cells to them."""

import msgspec
import pyarrow as pa
from xxhash import xxh3_128_digest

from medoid.jobs.sweep import share_bytes
from medoid.jobs.tasks import Inputs, Job, Output, Pull, Reports, Stage, Task
from medoid.rows.ipc import encode_table
from medoid.rows.schema import VECTOR, from_matrix, to_matrix
from medoid.tree.frame import cell_count, fit_frame, sample_size

KINDS = ("frame", "frame-input")
_SEARCH_BYTES = 600  # for each sampled row


def next_stage(job: Job, reports: Reports) -> Stage | None:
    if ("frame" if job.kind == "frame" else "draw") in reports:
        return None
    cells = cell_count(sum(job.rows), job.schema.dim)
    wanted = sample_size(sum(job.rows), job.schema.dim)
    if "draw" in reports:
        memory = wanted * (12 * job.schema.dim + _SEARCH_BYTES) + (128 << 20)
        pull = Pull("draw", (0, len(reports["draw"])))
        task = Task(index=0, pulls=(pull,), memory=memory, seconds=cells / 2000)
        return Stage(name="frame", round=0, tasks=(task,))
    tasks: list[Task] = []
    for partition, rows in enumerate(job.rows):
        params = msgspec.msgpack.encode(wanted)
        memory = share_bytes(job, rows + 2 * min(rows, wanted)) + (16 << 20)
        tasks.append(Task(index=partition, partition=partition, params=params, memory=memory, seconds=0.01))
        if (wanted := wanted - rows) <= 0:
            break
    return Stage(name="draw", round=0, tasks=tuple(tasks))


def run_task(job: Job, stage_name: str, task: Task, inputs: Inputs) -> Output:
    if stage_name == "draw":
        assert inputs.share is not None
        first = to_matrix(inputs.share[VECTOR][: msgspec.msgpack.decode(task.params)])
        drawn = pa.table({VECTOR: from_matrix(first.copy())})
        return (
            Output(drawn)
            if job.kind == "frame"
            else Output(pa.table({}), xxh3_128_digest(encode_table(drawn)))
        )
    sample = to_matrix(pa.concat_tables(inputs.pulled[0])[VECTOR])
    frame = fit_frame(sample, cell_count(sum(job.rows), job.schema.dim), inputs.threads)
    return Output(frame)
