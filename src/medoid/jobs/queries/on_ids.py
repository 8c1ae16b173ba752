"""The kinds of job that take a list of IDs.

score    find ... find.end, score ... scoring.end
assign   find ... find.end, assign

"verdicts" is "assign" in the form of an annotation.
"""

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from medoid.errors import BadRequest
from medoid.jobs import needs
from medoid.jobs.kind import Kind
from medoid.jobs.score import scoring
from medoid.jobs.shares import eligible, lookup, strata
from medoid.jobs.sweep import sweep_of
from medoid.jobs.tasks import Inputs, Job, Output, Reports, Stage, Task
from medoid.rows.annotating import REPRESENTATIVE
from medoid.rows.schema import ID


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
    round = scoring.Round(candidates=found.candidates, picks=found.ids, points=found.points)
    return scoring.next_stage(job, reports, round, (lookup.OUTPUT,))


def _assigning(job: Job, reports: Reports) -> Stage | None:
    return _finding(job, reports) or (None if "assign" in reports else scoring.assign_stage(job, round=2))


def _judging(job: Job, reports: Reports) -> Stage | None:
    if not (stage := _assigning(job, reports)) or stage.name != "assign":
        return stage
    return replace(
        stage, tasks=tuple(replace(each, attachments=tuple(job.attachments)) for each in stage.tasks)
    )


def _run_task(job: Job, stage_name: str, task: Task, inputs: Inputs) -> Output:
    inputs = strata.labelled(job.request, inputs)
    if sweep := sweep_of(stage_name, (lookup.SWEEP, scoring.SWEEP)):
        return sweep.run_task(job, stage_name, task, inputs)
    return scoring.assign(job, inputs)


def _verdicts(job: Job, stage_name: str, task: Task, inputs: Inputs) -> Output:
    """Picks and given points are kept and represent themselves, even those that do not count."""
    output = _run_task(job, stage_name, task, inputs)
    if stage_name != "assign" or inputs.share is None:
        return output
    kept = inputs.share[ID].filter(eligible.listed(inputs, "ids") | eligible.listed(inputs, "given"))
    others = output.table.filter(~eligible.has_id(output.table, kept))
    names = ["id", "kept", REPRESENTATIVE, "similarity"]
    tables = (
        pa.table([kept, np.ones(len(kept), bool), kept, np.ones(len(kept))], names),
        others.add_column(1, "kept", [np.zeros(len(others), bool)]).rename_columns(names),
    )
    entries = pa.concat_tables(tables).combine_chunks()
    return Output(entries, b"%d" % entries.nbytes)  # for the quota


SCORE = Kind(_scoring, _run_task, sure_stages=needs.of_scoring, checkpoints={lookup.OUTPUT.stage})
ASSIGN = Kind(_assigning, _run_task, checkpoints=SCORE.checkpoints)
VERDICTS = Kind(_judging, _verdicts, checkpoints=SCORE.checkpoints)
