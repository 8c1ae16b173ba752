"""The "spacing" job, which measures `auto` for a select or a score. Its report is for `with_number`."""

from collections.abc import Iterator

import msgspec
import numpy as np
import pyarrow as pa

from medoid.jobs.auto import group_spacing, parameter
from medoid.jobs.kind import Kind
from medoid.jobs.parts import Parts
from medoid.jobs.request import allotted_by, has_target
from medoid.jobs.shares import eligible, strata
from medoid.jobs.sweep import Sweep, piece_rows, pieces, share_bytes
from medoid.jobs.tasks import Inputs, Job, Output, Pull, Reports, Stage, Task
from medoid.kernels.exact import cover_bytes
from medoid.rows.schema import HASH, VECTOR

FURTHER = "sample"
"""The stage before the sweep, if one task has no room for all the random picks."""


def next_stage(job: Job, reports: Reports) -> Stage | None:
    lists = eligible.id_lists(job)
    list_bytes = 64 * sum(job.attachments.values())

    def scan_task(partition: int) -> Task:
        rows = job.rows[partition]
        memory = (
            2 * share_bytes(job, rows) + cover_bytes(rows, parameter.CENTRES, job.schema.dim) + list_bytes
        )
        return Task(
            index=partition, partition=partition, attachments=lists, memory=memory, seconds=rows * 5e-8
        )

    is_cut = parameter.sample_size(job) < min(parameter.wanted(job), sum(job.rows))
    if is_cut and FURTHER not in reports:
        return Stage(name=FURTHER, round=0, tasks=tuple(map(scan_task, range(len(job.rows)))))
    last_task = Task(
        index=0,
        pulls=tuple(
            Pull(FURTHER, (0, len(job.rows)), (b, b + 1), True, ("points", "candidates")[b // _buckets(job)])
            for b in range(2 * _buckets(job) * is_cut)
        ),
        attachments=("ids",) if "ids" in job.attachments else (),
        memory=parameter.memory(job)
        + group_spacing.memory(job) * bool(allotted_by(job.request))
        + list_bytes,
        seconds=0.05,
    )
    return SWEEP.next_stage(job, reports, 0, scan_task, last_task)


def _buckets(job: Job) -> int:
    """Of a share's further rows, so that none has more than a piece."""
    return (
        parameter.part_of(job, max(job.rows), min(parameter.wanted(job), sum(job.rows)))
        // max(piece_rows(job), 1)
        + 1
    )


def _run_task(job: Job, stage_name: str, task: Task, inputs: Inputs) -> Output:
    inputs = strata.labelled(job.request, inputs)
    return (
        _further_rows(job, inputs) if stage_name == FURTHER else SWEEP.run_task(job, stage_name, task, inputs)
    )


def _further_rows(job: Job, inputs: Inputs) -> Output:
    """A share's points that come after its part of the sample, and then its candidates that do."""
    assert inputs.share is not None
    first, stop = (
        parameter.part_of(job, len(inputs.share), size)
        for size in (parameter.sample_size(job), parameter.wanted(job))
    )
    marks = eligible.weighty(job, inputs), eligible.allowed(job, inputs) & has_target(job.request)
    buckets = [b for each in marks for b in np.array_split(np.flatnonzero(each)[first:stop], _buckets(job))]
    table = strata.columns(inputs.share, HASH, VECTOR).take(np.concatenate(buckets))
    return Output(table, offsets=np.cumsum([0, *map(len, buckets)]))


def _scan(job: Job, task: Task, inputs: Inputs) -> Parts:
    of_groups = group_spacing.sample_share(job, task, inputs) if allotted_by(job.request) else {}
    return parameter.sample_share(job, task, inputs) | of_groups


def _finish(job: Job, task: Task, inputs: Inputs, replies: Parts) -> Output:
    request, ids = job.request, inputs.attachments.get("ids")
    k = request.k if ids is None else len(ids.column(0).unique())
    largest = parameter.part_of(job, max(job.rows), parameter.wanted(job)) // _buckets(job) + 1

    def further(name: str) -> Iterator[pa.Table]:
        for pull in inputs.pulls(name):
            yield from filter(len, pieces(job, pull, largest))

    if not (usual := parameter.measure(request, k, replies, inputs, further)):
        return Output(pa.table({}))
    own = (
        group_spacing.own_numbers(request, k, usual.distance, replies, inputs) if allotted_by(request) else ()
    )
    return Output(pa.table({}), msgspec.msgpack.encode((parameter.number_for(request, usual.distance), own)))


SWEEP = Sweep("spacing", _scan, _finish)
# It keeps the request of the job that it prepares.
KIND = Kind(next_stage, _run_task, resolve=lambda request: request)
