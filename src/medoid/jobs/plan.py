"""The stages of every kind of job. Both functions are pure.

frame      draw, frame
frame-input   draw, reporting only digests: snapshots with the same ones have the same frame
select     [find ... find.end,] [avoid ... avoid.end,] [trial,] leaf, [merge,] root, score ... score.end
           [, rescore ... rescore.end]
           with a target or groups, the stages up to root are those of `select.for_target` or `by_group`
           `rescaling` may add range ... range.end at the start, and [draw,] frame before the leaves
score      find ... find.end, score ... score.end
assign     find ... find.end, assign
describe   describe ... describe.end
spacing    [sample,] spacing ... spacing.end
"""

from dataclasses import replace
from types import ModuleType

import msgspec

from medoid.errors import BadRequest, TooLarge
from medoid.jobs import (
    avoid,
    by_group,
    census,
    describe,
    eligible,
    framing,
    lookup,
    rescaling,
    score,
    spacing,
    strata,
)
from medoid.jobs.request import allotted_by, has_target
from medoid.jobs.select import common, route
from medoid.jobs.tasks import Inputs, Job, Output, Reports, Stage, Task
from medoid.tree.costs import TASK_MEMORY

ALGORITHM_VERSION = 5
"""Raised by any change that alters some task's output."""

CHECKPOINTS = frozenset(each.OUTPUT.stage for each in (rescaling, lookup, avoid, common))
"""Once one of these stages is done, no later task pulls from an earlier stage that is not one of them."""

_SWEEPS = {
    sweep.name: sweep
    for sweep in (
        score.AGAIN,
        census.AGAIN,
        *(each.SWEEP for each in (rescaling, lookup, avoid, score, describe, census, spacing)),
    )
}


def next_stage(job: Job, reports: Reports) -> Stage | None:
    """The stage to run now, or None if the job is done. Raises BadRequest if it can never be done."""
    if stage := _next_stage(job, reports):
        check_memory(stage)
    return stage


def check_memory(stage: Stage) -> None:
    if (memory := max(task.memory for task in stage.tasks)) > TASK_MEMORY:
        raise TooLarge(
            f"a task of the stage {stage.name!r} would need {memory / 2**30:.1f} GiB of memory, and the "
            f"limit is {TASK_MEMORY // 2**30} GiB; use more partitions, fewer picks or shorter lists of IDs"
        )


def run_task(job: Job, stage_name: str, task: Task, inputs: Inputs) -> Output:
    if rescaling.OUTPUT in task.pulls:
        return rescaling.run_task(job, stage_name, task, inputs, run_task)
    if job.kind in framing.KINDS:
        return framing.run_task(job, stage_name, task, inputs)
    inputs = replace(inputs, share=strata.labelled(job.request, inputs.share))
    if avoid.OUTPUT in task.pulls or avoid.ON_DEMAND in task.pulls:
        inputs = replace(inputs, pulled=inputs.pulled[:-1], avoided=inputs.pulled[-1])
    if stage_name == "assign":
        return score.assign(job, inputs)
    if stage_name == spacing.FURTHER:
        return spacing.further_rows(job, inputs)
    if (sweep := _SWEEPS.get(stage_name.partition(".")[0])) is not None:
        return sweep.run_task(job, stage_name, task, inputs)
    return picker_of(job).run_task(job, stage_name, task, inputs)


def _next_stage(job: Job, reports: Reports) -> Stage | None:
    if job.kind in framing.KINDS:
        return framing.next_stage(job, reports)
    if job.kind == "describe":
        return describe.next_stage(job, reports)
    if job.kind == "spacing":
        return spacing.next_stage(job, reports)
    if job.kind == "select":
        return rescaling.next_stage(job, reports, _select) if rescaling.is_due(job) else _select(job, reports)
    if "ids" not in job.attachments:
        raise BadRequest(f"a {job.kind} job needs a list of IDs")
    if stage := lookup.next_stage(job, reports, round=1):
        return stage
    found = lookup.found(reports)
    eligible.check_matched(job, found.points)
    if job.kind == "assign":
        return None if "assign" in reports else score.assign_stage(job, round=2)
    round = score.Round(candidates=found.candidates, picks=found.ids, points=found.points)
    return score.next_stage(job, reports, round, (lookup.OUTPUT,))


def _select(job: Job, reports: Reports) -> Stage | None:
    is_plain, given = not allotted_by(job.request) and not has_target(job.request), common.given_pulls(job)
    if not reports and is_plain:
        route.check_capacity(job)
    if given:
        if stage := lookup.next_stage(job, reports, round=0):
            return stage
        eligible.check_matched(job, lookup.found(reports).points)
    if job.request.avoid and (stage := avoid.next_stage(job, reports)):
        return stage
    if common.OUTPUT.stage not in reports:
        stage = picker_of(job).next_stage(job, reports)
        return avoid.supplied(job, reports, stage) if job.request.avoid else stage
    if allotted_by(job.request):
        round, finalists = by_group.finalists(job, reports)
    else:
        round, finalists = msgspec.msgpack.decode(reports["root"][0], type=score.Round), common.OUTPUT
    if not given and is_plain:
        eligible.check_matched(job, round.candidates)
    if job.request.avoid and not round.picks:
        raise avoid.nothing_left(job)
    return score.next_stage(job, reports, round, (finalists, *given))


def picker_of(job: Job) -> ModuleType:
    """The module with a select's `next_stage` and `run_task`, up to its stage "root"."""
    return by_group if allotted_by(job.request) else route
