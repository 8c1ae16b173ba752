"""Rows away from their partition. Each is known by its number, which is its place in the whole snapshot."""

from collections.abc import Sequence

import msgspec
import numpy as np
import pyarrow as pa

from medoid.jobs.shares import eligible
from medoid.jobs.tasks import Inputs, Job, Output, Task
from medoid.kernels.search import sort_by_cell
from medoid.rows.placement import mix
from medoid.rows.schema import ID, VECTOR

ROW = "$row"
_RANGE_ROWS = 250_000
_MOST_RANGES = 2_000


def counted(job: Job, task: Task, inputs: Inputs, *attributes: str) -> pa.Table:
    """The share's rows that pass the filter, with their numbers."""
    assert inputs.share is not None
    numbers = sum(job.rows[: task.partition]) + np.arange(len(inputs.share))
    rows = inputs.share.select([ID, VECTOR, *attributes]).append_column(ROW, pa.array(numbers))
    return rows if (passes := eligible.counted(job, inputs)).all() else rows.take(np.flatnonzero(passes))


def lots(job: Job, numbers: np.ndarray) -> np.ndarray:
    """A random uint64 for each row, which breaks all ties. No two are equal."""
    return mix(numbers, job.request.seed)


def ranges_for(points: int) -> int:
    """Into how many ranges of numbers the answer is cut."""
    return min(max(-(-points // _RANGE_ROWS), 1), _MOST_RANGES)


def range_of(job: Job, numbers: np.ndarray, ranges: int) -> np.ndarray:
    return numbers * ranges // max(sum(job.rows), 1)


def in_buckets(table: pa.Table, bucket: np.ndarray, buckets: int, report: object = None) -> Output:
    order, offsets = by_bucket(bucket, buckets)
    return Output(table.take(order), msgspec.msgpack.encode(report), offsets)


def by_bucket(bucket: np.ndarray, buckets: int) -> tuple[np.ndarray, np.ndarray]:
    """A stable order, and where each bucket starts in it."""
    return sort_by_cell(bucket, buckets), np.append(0, np.bincount(bucket, minlength=buckets).cumsum())


def total(reports: Sequence[bytes]) -> int:
    return sum(map(msgspec.msgpack.decode, reports))
