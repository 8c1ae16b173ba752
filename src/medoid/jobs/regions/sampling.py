"""The stages "count" and "sample". A filter's rows are counted first, since they size the sample."""

from collections.abc import Callable

import msgspec
import numpy as np
import pyarrow as pa

from medoid.jobs.regions import numbering
from medoid.jobs.regions.numbering import ROW
from medoid.jobs.shares import eligible
from medoid.jobs.sweep import USUAL_ID, share_bytes
from medoid.jobs.tasks import Inputs, Job, Output, Pull, Reports, Stage, Task, text_bytes
from medoid.rows.placement import gather
from medoid.rows.schema import ID


def on_shares(
    job: Job, name: str, round: int, task: Task, copies: float, seconds_a_row: float, joins: bool = True
) -> Stage:
    """That task on each partition, with more memory for so many copies of its share."""
    tasks = (
        msgspec.structs.replace(
            task,
            index=partition,
            partition=partition,
            memory=task.memory + int(copies * share_bytes(job, rows)) + 256 * rows,
            seconds=rows * seconds_a_row,
        )
        for partition, rows in enumerate(job.rows)
    )
    return Stage(name=name, round=round, tasks=tuple(tasks), joins=joins)


def next_stage(job: Job, reports: Reports, size_for: Callable[[int], int]) -> Stage | None:
    if job.request.where and "count" not in reports:
        return on_shares(job, "count", 0, Task(index=0, filtered=True), 2, 3e-8)
    if "sample" in reports:
        return None
    eligible.check_matched(job, found := points(job, reports))
    last_lot = min((size_for(found) << 64) // max(found, 1), 2**64 - 1)
    return on_shares(job, "sample", 0, Task(index=0, params=msgspec.msgpack.encode(last_lot)), 3, 1e-7)


def points(job: Job, reports: Reports) -> int:
    return numbering.total(reports["count"]) if job.request.where else sum(job.rows)


def id_bytes(job: Job, reports: Reports) -> int:
    """What the mean ID has beyond the length that `share_bytes` allows for."""
    return max(numbering.total(reports["sample"]) // max(points(job, reports), 1) - USUAL_ID, 0)


def pull(job: Job) -> Pull:
    return Pull("sample", (0, len(job.rows)), (0, 1), name="sample")


def shuffled(job: Job, inputs: Inputs) -> pa.Table:
    """The sample. Any run of its rows is a fair sample too."""
    rows = inputs.joined("sample")
    return gather(rows, np.argsort(_draws(job, rows[ROW].to_numpy())))


def _draws(job: Job, numbers: np.ndarray) -> np.ndarray:
    """Not the rows' own lots, or the sample would be those that win ties."""
    return numbering.lots(job, ~numbers)


def count(job: Job, task: Task, inputs: Inputs) -> Output:
    report = msgspec.msgpack.encode(int(eligible.counted(job, inputs).sum()))
    return Output(pa.table({ROW: np.empty(0, np.int64)}), report, np.zeros(2, np.int64))


def sample(job: Job, task: Task, inputs: Inputs, rows: pa.Table) -> Output:
    """It reports the bytes of all the rows' IDs."""
    places = np.flatnonzero(_draws(job, rows[ROW].to_numpy()) <= msgspec.msgpack.decode(task.params))
    drawn = rows.drop_columns(ID).take(places).add_column(0, rows.field(ID), inputs.repeat(rows[ID], places))
    return Output(drawn, msgspec.msgpack.encode(text_bytes(rows[ID])), np.array([0, len(drawn)]))
