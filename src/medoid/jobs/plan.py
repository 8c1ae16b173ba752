"""The stages of every kind of job. Both functions are pure.

frame      draw, frame
frame-input   draw, reporting only digests: snapshots with the same ones have the same frame
select     [find ... find.end,] leaf, [merge,] root, score ... score.end[, rescore ... rescore.end]
score      find ... find.end, score ... score.end
assign     find ... find.end, assign
describe   describe ... describe.end
"""

from medoid.errors import BadRequest, TooLarge
from medoid.jobs import describe, framing, lookup, picking, score
from medoid.jobs.tasks import Inputs, Job, Output, Reports, Stage, Task

ALGORITHM_VERSION = 2
"""Raised by any change that alters some task's output."""

TASK_MEMORY = 16 * 2**30
"""The most that one task may need."""

CHECKPOINTS = frozenset({lookup.OUTPUT.stage, picking.OUTPUT.stage})
"""Once one of these stages is done, no later task pulls from an earlier stage that is not one of them."""

_SWEEPS = {sweep.name: sweep for sweep in (lookup.SWEEP, score.SWEEP, score.AGAIN, describe.SWEEP)}


def next_stage(job: Job, reports: Reports) -> Stage | None:
    """The stage to run now, or None if the job is done. Raises BadRequest if it can never be done."""
    stage = _next_stage(job, reports)
    if stage is not None and (memory := max(task.memory for task in stage.tasks)) > TASK_MEMORY:
        raise TooLarge(
            f"a task of the stage {stage.name!r} would need {memory / 2**30:.1f} GiB of memory, and the "
            f"limit is {TASK_MEMORY // 2**30} GiB; use more partitions, fewer picks or shorter lists of IDs"
        )
    return stage


def run_task(job: Job, stage_name: str, task: Task, inputs: Inputs) -> Output:
    if job.kind in framing.KINDS:
        return framing.run_task(job, stage_name, task, inputs)
    if stage_name == "assign":
        return score.assign(job, inputs)
    if (sweep := _SWEEPS.get(stage_name.partition(".")[0])) is not None:
        return sweep.run_task(job, stage_name, task, inputs)
    return picking.run_task(job, stage_name, task, inputs)


def _next_stage(job: Job, reports: Reports) -> Stage | None:
    if job.kind in framing.KINDS:
        return framing.next_stage(job, reports)
    if job.kind == "describe":
        return describe.next_stage(job, reports)
    if job.kind == "select":
        return _select(job, reports)
    if "ids" not in job.attachments:
        raise BadRequest(f"a {job.kind} job needs a list of IDs")
    if stage := lookup.next_stage(job, reports, round=1):
        return stage
    found = lookup.found(reports)
    _check_filter_matched(job, found.points)
    if job.kind == "assign":
        return None if "assign" in reports else score.assign_stage(job, round=2)
    round = score.Round(candidates=found.candidates, picks=found.ids)
    return score.next_stage(job, reports, round, (lookup.OUTPUT,))


def _select(job: Job, reports: Reports) -> Stage | None:
    if not reports:
        picking.check_capacity(job)
    given = picking.given_pulls(job)
    if given:
        if stage := lookup.next_stage(job, reports, round=0):
            return stage
        _check_filter_matched(job, lookup.found(reports).points)
    if picking.OUTPUT.stage not in reports:
        return picking.next_stage(job, reports)
    round = picking.scoring_round(reports)
    if not given:
        _check_filter_matched(job, round.candidates)
    return score.next_stage(job, reports, round, (picking.OUTPUT, *given))


def _check_filter_matched(job: Job, points: int) -> None:
    if points == 0 and job.request.where is not None:
        besides = " that is not excluded" if job.attachments.get("exclude") else ""
        raise BadRequest(f"the filter {job.request.where!r} matches no row{besides}")
