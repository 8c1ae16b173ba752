"""The kinds of job that take a list of IDs.

score    find ... find.end, score ... score.end
assign   find ... find.end, assign
"""

from medoid.errors import BadRequest
from medoid.jobs import eligible, lookup, needs, score, strata
from medoid.jobs.kind import Kind
from medoid.jobs.sweep import sweep_of
from medoid.jobs.tasks import Inputs, Job, Output, Reports, Stage, Task


def _finding(job: Job, reports: Reports) -> Stage | None:
    if "ids" not in job.attachments:
        raise BadRequest(f"a {job.kind} job needs a list of IDs")
    if not (stage := lookup.next_stage(job, reports, round=1)):
        eligible.check_matched(job, lookup.found(reports).points)
    return stage


def _scoring(job: Job, reports: Reports) -> Stage | None:
    if stage := _finding(job, reports):
        return stage
    found = lookup.found(reports)
    round = score.Round(candidates=found.candidates, picks=found.ids, points=found.points)
    return score.next_stage(job, reports, round, (lookup.OUTPUT,))


def _assigning(job: Job, reports: Reports) -> Stage | None:
    return _finding(job, reports) or (None if "assign" in reports else score.assign_stage(job, round=2))


def _run_task(job: Job, stage_name: str, task: Task, inputs: Inputs) -> Output:
    inputs = strata.labelled(job.request, inputs)
    if sweep := sweep_of(stage_name, (lookup.SWEEP, score.SWEEP)):
        return sweep.run_task(job, stage_name, task, inputs)
    return score.assign(job, inputs)


SCORE = Kind(_scoring, _run_task, sure_stages=needs.of_scoring, checkpoints={lookup.OUTPUT.stage})
ASSIGN = Kind(_assigning, _run_task, checkpoints=SCORE.checkpoints)
