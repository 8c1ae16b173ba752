"""All that the cluster and the in-process runner call to run a job of any kind. Every function is pure."""

from medoid.errors import TooLarge
from medoid.jobs.kinds import kind_named
from medoid.jobs.outside import hosting, sets
from medoid.jobs.tasks import Inputs, Job, Output, Reports, Stage, Task
from medoid.tree.costs import TASK_MEMORY

ALGORITHM_VERSION = 8
"""Raised by any change to some task's order or output. A job's tasks go only to nodes of its version."""


def next_stage(job: Job, reports: Reports) -> Stage | None:
    """The stage to run now, or None if the job is done. Raises BadRequest if it can never be done."""
    if stage := hosting.next_stage(kind_named(job.kind).next_stage, job, reports):
        check_memory(stage)
    return stage


def run_task(job: Job, stage_name: str, task: Task, inputs: Inputs) -> Output:
    return hosting.run_task(kind_named(job.kind).run_task, job, stage_name, task, inputs)


def largest_sure_stage(job: Job) -> Stage:
    """Some task of the job will need as much as this stage's largest. Raises TooLarge past the limit."""
    kind, job = kind_named(job.kind), hosting.host(job, {}) if sets.roles(job) else job
    stages = kind.sure_stages(job) if kind.sure_stages else filter(None, [kind.next_stage(job, {})])
    stage = max(stages, key=_memory)
    check_memory(stage)
    return stage


def _memory(stage: Stage) -> int:
    return max(task.memory for task in stage.tasks)


def check_memory(stage: Stage) -> None:
    if (memory := _memory(stage)) > TASK_MEMORY:
        raise TooLarge(
            f"a task of the stage {stage.name!r} would need {memory / 2**30:.1f} GiB of memory, and the "
            f"limit is {TASK_MEMORY // 2**30} GiB; use more partitions, fewer picks or shorter lists of IDs"
        )
