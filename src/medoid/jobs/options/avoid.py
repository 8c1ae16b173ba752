"""`avoid`: no pick is near a row that passes that filter, or near one of `avoid_from`.

A sweep gathers those rows before round 1. On every route, a leaf checks all its candidates exactly before any
search sees them, since a barred row that takes a place in a search hides those that should have had it. So
mergers and roots know nothing of it, unless a root reads rows from storage for idle picks or a least gain.
"""

from collections.abc import Callable
from functools import cache

import msgspec
import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from medoid.errors import BadRequest, TooLarge
from medoid.jobs.parts import Parts
from medoid.jobs.request import NO_ROW, allotted_by
from medoid.jobs.shares import guests
from medoid.jobs.sweep import Sweep, piece_rows, share_bytes
from medoid.jobs.tasks import Inputs, Job, Output, Pull, Reports, Stage, Task
from medoid.kernels.exact import cover_bytes, cover_seconds, has_neighbour
from medoid.rows.filters import filter_mask
from medoid.rows.schema import VECTOR, to_matrix
from medoid.tree.screen import Screen

MOST_NUMBERS = 1 << 28
"""Rows to avoid, times dimensions."""
_SECONDS = 2

Barring = Callable[[Job, Inputs, np.ndarray], np.ndarray]
"""`passing` or `unlisted`."""


def next_stage(job: Job, reports: Reports) -> Stage | None:
    def scan_task(partition: int) -> Task:
        rows = job.rows[partition]
        return Task(
            index=partition, partition=partition, memory=2 * share_bytes(job, rows), seconds=rows * 5e-8
        )

    if not _has_filter(job):
        return None
    count = _filtered(reports)
    if SWEEP.name in reports and not count:
        raise BadRequest(f"the filter {job.request.avoid!r} matches no row, so nothing would be avoided")
    _check_count(job, count, MOST_NUMBERS // job.schema.dim)
    last_task = Task(index=0, memory=3 * share_bytes(job, count), seconds=count * 2e-7)
    return SWEEP.next_stage(job, reports, 0, scan_task, last_task)


def supplied(job: Job, reports: Reports, stage: Stage) -> Stage:
    """A stage, with the rows to avoid for each task that checks some."""
    count, dim = _count(job, reports), job.schema.dim

    def with_rows(task: Task) -> Task:
        reads_rows = stage.name == "root" and (job.request.objective == "coverage" or job.request.min_gain)
        if task.partition is None and not reads_rows:
            return task
        if task.partition is None and not allotted_by(job.request):
            # By then its search is over, and what it pulled for that is at most half of its memory.
            rows = min(max(piece_rows(job), *job.rows), sum(job.rows))
            memory = task.memory // 2 + share_bytes(job, 3 * rows + count) + cover_bytes(rows, count, dim)
            return replace(
                task, pulls=(*task.pulls, *_pulls(job, ON_DEMAND)), memory=max(task.memory, memory)
            )
        rows = 2 * stage.picks // len(stage.tasks) if task.partition is None else job.rows[task.partition]
        return replace(
            task,
            pulls=(*task.pulls, *_pulls(job, OUTPUT)),
            memory=task.memory + share_bytes(job, rows + count) + cover_bytes(rows, count, dim),
            seconds=task.seconds + cover_seconds(rows, count, dim),
        )

    return replace(stage, tasks=tuple(map(with_rows, stage.tasks)))


def on_demand(job: Job, reports: Reports, task: Task) -> Task:
    """For a task that may `check` a few rows."""
    if not job.request.avoid:
        return task
    count = _count(job, reports)
    memory = task.memory + share_bytes(job, count) + cover_bytes(0, count, job.schema.dim)
    return replace(task, pulls=(*task.pulls, *_pulls(job, ON_DEMAND)), memory=memory)


def screen(job: Job, inputs: Inputs, keep: np.ndarray) -> Screen:
    """For the marked rows of the share."""
    share, kept = inputs.share, np.flatnonzero(keep)
    if not job.request.avoid:
        return Screen.of(np.ones(len(kept), bool))
    assert share is not None
    is_open = ~filter_mask(job.request.avoid, share, job.schema)[kept]
    passes = check(job, inputs)
    return Screen(is_open, is_open.copy(), lambda rows: ~passes(to_matrix(share[VECTOR].take(kept[rows]))))


def passing(job: Job, inputs: Inputs, keep: np.ndarray) -> np.ndarray:
    """Those marks on the share's rows, less the ones on barred rows."""
    if not job.request.avoid:
        return keep
    marks = keep.copy()
    marks[keep] = screen(job, inputs, keep).passes(np.arange(np.count_nonzero(keep)))
    return marks


def unlisted(job: Job, inputs: Inputs, keep: np.ndarray) -> np.ndarray:
    """As `passing`, but less only the rows to avoid themselves. For a root, which will `check` a few."""
    marks = keep.copy()
    marks[keep] = screen(job, inputs, keep).is_open
    return marks


def check(job: Job, inputs: Inputs) -> Callable[[np.ndarray], np.ndarray]:
    """Marks those of some vectors that are near no row to avoid."""
    cosine = job.request.avoid_threshold
    avoided = cache(lambda: [to_matrix(pull[0][VECTOR]) for pull in inputs.pulled[OUTPUT.name]])

    def passes(vectors: np.ndarray) -> np.ndarray:
        if not job.request.avoid or not len(vectors):
            return np.ones(len(vectors), bool)
        assert isinstance(cosine, float)
        return ~np.any([has_neighbour(vectors, each, cosine, inputs.threads) for each in avoided()], axis=0)

    return passes


def is_dear(job: Job, inputs: Inputs, rows: int) -> bool:
    """Whether checking so many rows would take longer than picking among them."""
    if OUTPUT.name not in inputs.pulled:
        return False
    return (
        cover_seconds(rows, sum(len(pull[0]) for pull in inputs.pulls(OUTPUT.name)), job.schema.dim)
        > _SECONDS
    )


def nothing_left(job: Job) -> BadRequest:
    return BadRequest(
        f"no row that could be picked has a cosine below {job.request.avoid_threshold!r} to all the rows to "
        "avoid; raise --avoid-threshold, or avoid fewer rows"
    )


def _has_filter(job: Job) -> bool:
    return not (job.request.avoid_from and job.request.avoid == NO_ROW)


def _pulls(job: Job, of_filter: Pull) -> list[Pull]:
    pulls = [of_filter] * _has_filter(job)
    if outside := guests.found(job).get("avoid_from"):
        pulls.append(replace(of_filter, stage=outside.pull.stage, tasks=outside.pull.tasks))
    return pulls


def _count(job: Job, reports: Reports) -> int:
    outside = guests.found(job).get("avoid_from")
    return _filtered(reports) + (outside.rows if outside else 0)


def _filtered(reports: Reports) -> int:
    return sum(map(msgspec.msgpack.decode, reports.get(SWEEP.name, ())))


def _check_count(job: Job, count: int, most: int) -> None:
    if count > most:
        raise TooLarge(
            f"the filter {job.request.avoid!r} matches too many rows to avoid: with {job.schema.dim:,} "
            f"dimensions the limit is {MOST_NUMBERS // job.schema.dim:,}"
        )


def _scan(job: Job, task: Task, inputs: Inputs) -> Parts:
    assert inputs.share is not None and job.request.avoid
    is_own = guests.in_role(inputs.share, guests.OWN)
    rows = np.flatnonzero(filter_mask(job.request.avoid, inputs.share, job.schema) & is_own)
    # Shares are uniform samples, so one can tell that all together are far past the limit.
    _check_count(job, len(rows), 2 * MOST_NUMBERS // job.schema.dim // len(job.rows) + 4096)
    return {"rows": pa.table({VECTOR: inputs.share[VECTOR].take(rows)})}


def _finish(job: Job, task: Task, inputs: Inputs, replies: Parts) -> Output:
    return Output(replies["rows"].combine_chunks(), offsets=np.array([0, len(replies["rows"])]))


SWEEP = Sweep("avoid", _scan, _finish, counted="rows")
OUTPUT = Pull(SWEEP.end, (0, 1), name="avoided")
ON_DEMAND = Pull(SWEEP.end, (0, 1), (0, 1), in_pieces=True, name=OUTPUT.name)
