"""A select with the list "refresh", which holds an earlier result's picks with their figures.

recall ... recall.end     finds the survivors, and tries them on a sample
contest ... contest.end   every partition sends greedy's picks for what the survivors leave
edges                     the first partitions list the pairs that can matter
root                      challengers fill the gaps, and replace survivors where that clearly pays

The scoring follows. Up to recall.end the job may yet run *cold*, as any other select does.
"""

from dataclasses import replace

import msgspec
import pyarrow as pa

from medoid.jobs.refresh import mending, recall
from medoid.jobs.request import REFRESH
from medoid.jobs.score import scoring
from medoid.jobs.score.summary import Summary
from medoid.jobs.select import common
from medoid.jobs.select import plan as select
from medoid.jobs.shares.eligible import has_id
from medoid.jobs.sweep import sweep_of
from medoid.jobs.tasks import Inputs, Job, Output, Reports, Stage, Task
from medoid.rows.schema import ID

_ENDS = scoring.SWEEP.end, scoring.AGAIN.end


class _Ending(msgspec.Struct, frozen=True, array_like=True):
    """The order of a task that may be the last."""

    params: bytes
    ran_cold: str | None


def _next_stage(job: Job, reports: Reports) -> Stage | None:
    if REFRESH not in job.attachments:
        return select.KIND.next_stage(job, reports)
    if not (reason := recall.unserved(job)):
        if stage := recall.next_stage(job, reports):
            return stage
        reason = recall.found(reports).doubt
    if reason:
        others = {name: each for name, each in reports.items() if not sweep_of(name, [recall.SWEEP])}
        stage = select.KIND.next_stage(job, others)
    elif not (stage := mending.next_stage(job, reports)):
        round = msgspec.msgpack.decode(reports["root"][0], type=scoring.Round)
        stage = scoring.next_stage(job, reports, round, (common.OUTPUT,))
    if not (stage and stage.name in _ENDS):
        return stage
    (task,) = stage.tasks
    params, lists = msgspec.msgpack.encode(_Ending(task.params, reason)), (*task.attachments, REFRESH)
    return msgspec.structs.replace(
        stage, tasks=(msgspec.structs.replace(task, params=params, attachments=lists),)
    )


def _run_task(job: Job, stage_name: str, task: Task, inputs: Inputs) -> Output:
    if sweep := sweep_of(stage_name, (recall.SWEEP, mending.CONTEST)):
        return sweep.run_task(job, stage_name, task, inputs)
    if mending.POOL.name in inputs.pulled:
        return mending.TASKS[stage_name](job, task, inputs)
    if not (REFRESH in job.attachments and stage_name in _ENDS):
        return select.KIND.run_task(job, stage_name, task, inputs)
    ending = msgspec.msgpack.decode(task.params, type=_Ending)
    output = select.KIND.run_task(
        job, stage_name, msgspec.structs.replace(task, params=ending.params), inputs
    )
    if ID not in output.table.column_names:  # it is to be scored again
        return output
    unchanged = int(has_id(pa.table({ID: output.table[ID]}), inputs.attachments[REFRESH][ID]).sum())
    summary = msgspec.msgpack.decode(output.report, type=Summary)
    summary = msgspec.structs.replace(summary, unchanged=unchanged, ran_cold=ending.ran_cold)
    return replace(output, report=msgspec.msgpack.encode(summary))


KIND = replace(select.KIND, next_stage=_next_stage, run_task=_run_task)
