"""Finding the rows that the lists "given" and "ids" name.

Every listed ID must exist, unless the request lets given ones be missing. The last task's output has a part
for each list, with the stored vectors: "ids" keeps its order; "given" is a set, in the snapshot's order.
"""

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from medoid.errors import BadRequest
from medoid.jobs.parts import Parts, pack, unpack
from medoid.jobs.request import has_target
from medoid.jobs.shares import eligible, strata
from medoid.jobs.sweep import Sweep, share_bytes
from medoid.jobs.tasks import Inputs, Job, Output, Pull, Reports, Stage, Task
from medoid.rows.schema import ID, VECTOR

NOT_THERE = "not in the snapshot"


class Found(msgspec.Struct, frozen=True):
    """The report of the last task."""

    points: int
    """Eligible rows."""
    candidates: int
    """Rows that could be picked."""
    ids: int
    """Distinct IDs in the list "ids"."""
    problem: str | None = None


def next_stage(job: Job, reports: Reports, round: int) -> Stage | None:
    lists = _lists(job)
    listed = sum(job.attachments[name] for name in lists)
    attachments = tuple(dict.fromkeys(lists + eligible.id_lists(job)))
    list_bytes = 64 * sum(job.attachments[name] for name in attachments)

    def scan_task(partition: int) -> Task:
        rows = job.rows[partition]
        return Task(
            index=partition,
            partition=partition,
            attachments=attachments,
            memory=share_bytes(job, 2 * rows + min(rows, listed)) + list_bytes,
            seconds=(rows + listed) * 5e-8,
            streams=True,
        )

    last_task = Task(index=0, attachments=lists, memory=3 * share_bytes(job, listed), seconds=listed * 2e-7)
    return SWEEP.next_stage(job, reports, round, scan_task, last_task)


def given_of(job: Job, inputs: Inputs) -> pa.Table | None:
    """In a select with given points, every task before the scoring pulls `OUTPUT`."""
    return unpack(inputs.table(OUTPUT.name))["given"] if job.attachments.get("given") else None


def found(reports: Reports) -> Found:
    """What the finished sweep found. Refuses the job if a listed ID does not exist."""
    report = msgspec.msgpack.decode(reports[SWEEP.end][0], type=Found)
    if report.problem is not None:
        raise BadRequest(report.problem)
    return report


def rows_with_ids(table: pa.Table, ids: pa.ChunkedArray) -> pa.Table:
    return table.take(np.flatnonzero(eligible.has_id(table, ids)))


def positions(ids: pa.Array | pa.ChunkedArray, table: pa.Table) -> pa.Array | pa.ChunkedArray:
    """Each ID's row in `table`, or null."""
    return pc.index_in(ids, table[ID].combine_chunks())


def _lists(job: Job) -> tuple[str, ...]:
    return tuple(name for name in ("given", "ids") if name in job.attachments)


def _scan(job: Job, task: Task, inputs: Inputs) -> Parts:
    assert inputs.share is not None
    table = strata.columns(inputs.share, ID, VECTOR)
    marks = {"given": eligible.given(inputs), "ids": eligible.listed(inputs, "ids")}
    parts = {name: inputs.filled(table.take(np.flatnonzero(marks[name]))) for name in _lists(job)}
    points = eligible.counted(job, inputs)
    candidates = (eligible.allowed(job, inputs) if has_target(job.request) else points) & ~eligible.given(
        inputs
    )
    return {**parts, "counts": pa.table({"points": [points.sum()], "candidates": [candidates.sum()]})}


def _finish(job: Job, task: Task, inputs: Inputs, replies: Parts) -> Output:
    parts, problem = {}, None
    for name in _lists(job):
        asked = pc.unique(inputs.attachments[name].column(0))  # in order of first appearance
        rows = positions(asked, replies[name])
        parts[name] = replies[name] if name == "given" else replies[name].take(rows.drop_null())
        if rows.null_count and not (name == "given" and job.request.allow_missing_given):
            problem = _unknown(name, asked.filter(rows.is_null()))
    points, candidates = (sum(column.to_pylist()) for column in replies["counts"].columns)
    report = Found(points, candidates, len(parts.get("ids", ())), problem)
    return Output(pack(parts), msgspec.msgpack.encode(report))


def _unknown(name: str, ids: pa.Array) -> str:
    examples = ", ".join(map(repr, ids[:5].to_pylist())) + (", ..." if len(ids) > 5 else "")
    subject = "given ID" if name == "given" else "listed ID"
    advice = ". If that is expected, add --allow-missing-given (allow_missing_given in Python and over HTTP)"
    problem = f"{len(ids):,} {subject}{' is' if len(ids) == 1 else 's are'} {NOT_THERE}: {examples}"
    return problem + advice if name == "given" else problem


SWEEP = Sweep("find", _scan, _finish, reducers={}, together=lambda job, task: True)
OUTPUT = Pull(SWEEP.end, (0, 1), name="found")
