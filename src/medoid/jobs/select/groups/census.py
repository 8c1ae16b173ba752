"""The first round of a select with groups: count each, fix its allotment, and deal them to tasks."""

from collections.abc import Sequence
from functools import partial
from typing import NamedTuple

import msgspec
import numpy as np
import pyarrow as pa

from medoid.errors import BadRequest, TooLarge
from medoid.jobs.options import avoid
from medoid.jobs.parts import Parts
from medoid.jobs.request import MAX_GROUPS, allotted_by, has_target, objective_of
from medoid.jobs.select.common import costs_of, flat_sizes
from medoid.jobs.select.groups.avoid_in_groups import check_for_allotments
from medoid.jobs.shares import eligible, strata
from medoid.jobs.shares.strata import GROUP
from medoid.jobs.sweep import Sweep, concatenate, share_bytes
from medoid.jobs.tasks import Inputs, Job, Output, Pull, Reports, Stage, Task
from medoid.kernels.codes import scramble
from medoid.tree import apportion, costs, few
from medoid.tree.flat import Flat
from medoid.tree.screen import Screen

_SUMS = ("points", "weighty", "allowed", "candidates", "given", "rows", "passed", "offered")
_MOST_SINGLES = (
    0.75  # of the rows: with more that are alone in their groups, the column is an ID or a measure
)
_TASK_SECONDS = 0.4  # with less, tasks that share a process mostly wait for the interpreter's lock
_USUAL_TASKS = 32  # every partition pulls from each, so there are more only if memory calls for them
_FILL = 0.9  # of a task's memory: leaves round their parts up, and add judges


class Group(NamedTuple):
    """A row of the last task's table, which lists the groups that get picks, largest first."""

    picks: int
    given: int
    candidates: int
    weighty: int
    """Points with some weight."""
    rows: int
    """Candidates, and points that are not given."""
    largest: int
    """The most of them in one share."""
    is_whole: bool
    """Whether the leaves send all its rows at once."""
    task: int

    def sizes(self, job: Job) -> Flat:
        return flat_sizes(job, self.picks, self.rows, self.largest)


class Census(msgspec.Struct, frozen=True):
    """The report of the last task."""

    points: int
    candidates: int
    """With those that `avoid` bars."""
    picks: int
    groups: int
    served: int
    """Groups that get picks."""
    left_out: int
    """Groups with neither a pick nor a given point."""
    passed_over: int
    """Groups with candidates, and no pick."""
    large: list[tuple[int, int, int]]
    """For each group that does not go whole: its task, its rows, and the most in one share."""
    seconds: list[float]
    """For each task of the root."""
    is_sure: bool
    """False if some allotment needs candidates that were not checked against the rows to avoid."""


def next_stage(job: Job, reports: Reports) -> Stage | None:
    lists = eligible.id_lists(job)
    list_bytes = 64 * sum(job.attachments[name] for name in lists)

    def scan_task(partition: int) -> Task:
        rows = job.rows[partition]
        memory = share_bytes(job, 2 * rows) + list_bytes
        return Task(
            index=partition, partition=partition, attachments=lists, memory=memory, seconds=rows * 5e-8
        )

    last_task = Task(index=0, memory=(16 << 20) + min(sum(job.rows), 32 * MAX_GROUPS) * 128, seconds=0.01)
    if stage := SWEEP.next_stage(job, reports, 1, scan_task, last_task):
        return stage
    # Only rows that follow the placement's order make a share's first ones mislead.
    return None if taken(reports).is_sure else AGAIN.next_stage(job, reports, 1, scan_task, last_task)


def output(reports: Reports) -> Pull:
    return Pull(AGAIN.end if AGAIN.end in reports else SWEEP.end, (0, 1), name="groups")


def taken(reports: Reports) -> Census:
    return msgspec.msgpack.decode(reports[output(reports).stage][0], type=Census)


def _scan(job: Job, task: Task, inputs: Inputs, checks_all: bool = False) -> Parts:
    assert inputs.share is not None
    counted, allowed, given = (
        eligible.counted(job, inputs),
        eligible.allowed(job, inputs),
        eligible.given(inputs),
    )
    weighty = eligible.weighty(job, inputs) if job.request.weight else counted
    offered = allowed & ~given
    candidates, passed = offered.copy(), offered.copy()
    if job.request.avoid:
        screen, rows = _screened(job, inputs, candidates, checks_all), np.flatnonzero(candidates)
        candidates[rows], passed[rows] = screen.is_open, screen.has_passed
    marks = (counted, weighty, allowed, candidates, given, (counted | allowed) & ~given, passed, offered)
    table = pa.table([inputs.share[GROUP], *(each.astype(np.int64) for each in marks)], [GROUP, *_SUMS])
    counts = _by_group(table.filter(counted | allowed | given), dict.fromkeys(_SUMS, "sum"))
    _check_count(job, counts)
    return {"counts": counts.append_column("largest", counts["rows"])}


def _screened(job: Job, inputs: Inputs, candidates: np.ndarray, checks_all: bool) -> Screen:
    """Checked as far as that matters to the allotments."""
    assert inputs.share is not None
    screen, request, shares = avoid.screen(job, inputs, candidates), job.request, len(job.rows)
    if checks_all or not avoid.is_dear(job, inputs, len(screen.is_open) * shares):
        screen.passes(np.arange(len(screen.is_open)))
        return screen
    groups = inputs.share.select([GROUP]).filter(candidates)
    number = strata.numbers(groups, pa.chunked_array([groups[GROUP].unique()]))
    claims = None if has_target(request) or request.weight else np.bincount(number) ** bool(request.stratify)
    check_for_allotments(screen, number, claims, -(-(request.k + job.attachments.get("given", 0)) // shares))
    return screen


def _combine(replies: Sequence[Parts]) -> Parts:
    counts = _by_group(concatenate(replies)["counts"], dict.fromkeys(_SUMS, "sum") | {"largest": "max"})
    return {"counts": counts}


def _by_group(table: pa.Table, functions: dict[str, str]) -> pa.Table:
    found = table.group_by(GROUP, use_threads=False).aggregate(list(functions.items()))
    columns = {name: found[f"{name}_{function}"] for name, function in functions.items()}
    return pa.table({GROUP: found[GROUP], **columns}).sort_by(GROUP)


def _check_count(job: Job, counts: pa.Table) -> None:
    if len(counts) > MAX_GROUPS:
        raise TooLarge(
            f"the column {allotted_by(job.request)!r} has more than {MAX_GROUPS:,} values, "
            "which is the limit for groups"
        )


def _allotments(job: Job, counts: pa.Table) -> tuple[np.ndarray, int]:
    """Each group's picks, and how many groups are left out. Refuses a job whose picks would be arbitrary."""
    request, column = job.request, allotted_by(job.request)
    points, weighty, allowed, candidates, given, rows, *_ = (counts[name].to_numpy() for name in _SUMS)
    eligible.check_matched(job, points.sum(), allowed.sum())
    claims = (weighty > 0) * (1 if request.balance else points)
    picks = apportion.allotments(request.k, claims, candidates, given)
    if (most := candidates[points > 0].sum()) < request.k < candidates.sum():
        advice = f"Lower k to {most}, or run" if most else "Run"
        raise BadRequest(
            f"a pick serves only its own group, and the groups of {column!r} with rows that count have "
            f"{most:,} candidates, so other picks would be arbitrary. {advice} a job for each group, "
            "with that group as --candidates and the earlier picks as --given"
        )
    left_out = np.count_nonzero((rows > 0) & (picks + given == 0))
    is_single = rows + given == 1
    if left_out and 2 * picks[is_single].sum() > request.k and is_single.sum() > _MOST_SINGLES * rows.sum():
        raise BadRequest(
            f"most picks would go by lot to values of {column!r} that only one row has; "
            "groups need a column whose values repeat"
        )
    return picks, int(left_out)


def _finish(job: Job, task: Task, inputs: Inputs, replies: Parts) -> Output:
    counts, dim = replies["counts"], job.schema.dim
    _check_count(job, counts)
    # Among groups of one size the seed decides, not their names.
    lots = scramble(scramble(np.array([job.request.seed])) + np.arange(len(counts), dtype=np.uint64))
    counts = counts.take(np.lexsort([lots, -counts["points"].to_numpy()]))
    picks, left_out = _allotments(job, counts)
    served = counts.append_column("picks", pa.array(picks)).filter(picks > 0)

    is_whole, sent, seconds = (
        np.empty(len(served), bool),
        np.empty((len(served), 2), int),
        np.empty(len(served)),
    )
    sizes = zip(*(served[name].to_pylist() for name in ("picks", "rows", "largest", "weighty")), strict=True)
    for number, (k, rows, largest, weighty) in enumerate(sizes):
        flat = flat_sizes(job, k, rows, largest)
        if (budget := flat.budget()) is None:
            pool = demand = searched = rows
        elif has_target(job.request):
            pool, demand, searched = flat.pool, min(weighty, flat.room), rows
        else:
            pool = searched = budget.picks * flat.leaves
            may_search = job.attachments.get("given") or not can_take_all(job, rows)
            demand = min(weighty, flat.room) if may_search else flat.sampled
        is_whole[number], sent[number] = budget is None, (pool, demand)
        seconds[number] = costs_of(job).picking(searched, demand, effort=1.5)[1] + 0.001
    counts_of = served["rows"].to_numpy(), served["picks"].to_numpy()
    is_quick = few.suits(objective_of(job.request), *counts_of, has_target(job.request))
    seconds = np.where(is_quick & is_whole, few.seconds(*counts_of, dim), seconds)

    task_of = _dealt(job, seconds, sent)
    tasks, large = int(task_of.max(initial=0)) + 1, served.filter(~is_whole)
    served = served.append_column("is_whole", pa.array(is_whole, pa.bool_())).append_column("task", [task_of])
    report = Census(
        points=int(counts["points"].to_numpy().sum()),
        candidates=int(counts["offered"].to_numpy().sum()),
        picks=int(picks.sum()),
        groups=len(counts),
        served=len(served),
        left_out=left_out,
        passed_over=int(np.count_nonzero(counts["candidates"].to_numpy()[picks == 0])),
        large=list(
            zip(
                task_of[~is_whole].tolist(),
                *(large[name].to_pylist() for name in ("rows", "largest")),
                strict=True,
            )
        ),
        seconds=np.bincount(task_of, seconds, tasks).tolist(),
        is_sure=bool((picks <= counts["passed"].to_numpy()).all()),
    )
    return Output(served.select([GROUP, *Group._fields]).combine_chunks(), msgspec.msgpack.encode(report))


def root_memory(job: Job, picks: int, rows: int) -> int:
    return costs_of(job).picking(picks, rows, 1.5)[0] + share_bytes(job, picks)


def can_take_all(job: Job, rows: int) -> bool:
    """Whether a group's task could, if its leaves sent every row as a candidate and as demand."""
    return root_memory(job, rows, rows + costs.judge_rows(job.schema.dim)) <= costs.TASK_MEMORY


def _dealt(job: Job, seconds: np.ndarray, sent: np.ndarray) -> np.ndarray:
    """Each group's task: by time or, if a task would have no room for what is `sent`, by memory."""
    tasks = max(min(int(seconds.cumsum()[-1:].sum() / _TASK_SECONDS), _USUAL_TASKS, len(seconds)), 1)
    task_of, empty = apportion.dealt(seconds, tasks), root_memory(job, 0, 0)
    memory = sent @ [root_memory(job, 1, 0) - empty, root_memory(job, 0, 1) - empty]
    room = max(int(_FILL * costs.USUAL_MEMORY) - empty, costs.USUAL_MEMORY // 3, memory.max(initial=0))
    while np.bincount(task_of, memory, 1).max() > room:
        task_of = apportion.dealt(memory, tasks := max(tasks + tasks // 8 + 1, -(-int(memory.sum()) // room)))
    return task_of


SWEEP = Sweep("census", _scan, _finish, _combine)
AGAIN = Sweep("recount", partial(_scan, checks_all=True), _finish, _combine)
