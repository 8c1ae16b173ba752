"""A select under `rbf` whose gamma is so far from 1 that the search's float32 could not hold its distances.

It runs on the vectors times a power of two, with gamma divided by the square. A first sweep finds a power
that changes no bit but the exponents, so all scores stay the same. The snapshot's frame does not suit such
rows, and the job fits its own.
"""

import math
from collections.abc import Callable
from dataclasses import replace

import msgspec
import numpy as np
import pyarrow as pa

from medoid.errors import BadRequest
from medoid.jobs import framing
from medoid.jobs.parts import Parts
from medoid.jobs.request import objective_of
from medoid.jobs.sweep import Sweep, share_bytes
from medoid.jobs.tasks import Inputs, Job, Output, Pull, Reports, Stage, Task
from medoid.kernels.objectives import Rbf
from medoid.rows.schema import VECTOR, from_matrix, to_matrix

_USUAL_GAMMA, _MOST_GAMMA = 2.0**64, 1e32
_HIGHEST, _LOWEST = 40, -125  # exponents: sums of squares have room, and float32 keeps all its bits
_FRAME = Pull("frame", (0, 1), name="frame")


def is_due(job: Job) -> bool:
    gamma = job.request.gamma
    is_extreme = isinstance(gamma, float | int) and not 1 / _USUAL_GAMMA <= gamma <= _USUAL_GAMMA
    return is_extreme and job.schema.vector_type == "float32"


def next_stage(usual: Callable[[Job, Reports], Stage | None], job: Job, reports: Reports) -> Stage | None:
    if not is_due(job):
        return usual(job, reports)

    def scan_task(partition: int) -> Task:
        rows = job.rows[partition]
        return Task(
            index=partition, partition=partition, memory=3 * share_bytes(job, rows), seconds=rows * 5e-8
        )

    def supplied(task: Task) -> Task:
        pulls = (*task.pulls, *[_FRAME] * ("frame" in task.attachments), OUTPUT)
        lists = tuple(name for name in task.attachments if name != "frame")
        copy = 0 if task.partition is None else share_bytes(job, job.rows[task.partition])
        return msgspec.structs.replace(task, pulls=pulls, attachments=lists, memory=task.memory + copy)

    # The usual plan goes first, as it may refuse the job.
    own = (SWEEP.name, *framing.STAGES)
    stage = usual(job, {name: each for name, each in reports.items() if name.partition(".")[0] not in own})
    if first := SWEEP.next_stage(job, reports, 0, scan_task, Task(index=0, memory=16 << 20)):
        return first
    if stage and any("frame" in task.attachments for task in stage.tasks):
        stage = framing.next_stage(job, reports) or stage
    return stage and msgspec.structs.replace(stage, tasks=tuple(map(supplied, stage.tasks)))


def run_task(
    usual: Callable[[Job, str, Task, Inputs], Output], job: Job, stage_name: str, task: Task, inputs: Inputs
) -> Output:
    if OUTPUT.name not in inputs.pulled:
        return usual(job, stage_name, task, inputs)
    power = inputs.table(OUTPUT.name)["power"][0].as_py()
    frame = {"frame": inputs.table(_FRAME.name)} if _FRAME.name in inputs.pulled else {}
    share = inputs.share if inputs.share is None else _scaled(inputs.share, VECTOR, power)
    inputs = replace(inputs, share=share, attachments={**inputs.attachments, **frame})
    if stage_name.partition(".")[0] in framing.STAGES:
        return framing.run_task(job, stage_name, task, inputs)
    own = tuple((name, math.ldexp(gamma, -2 * power)) for name, gamma in job.request.group_parameters or ())
    request = msgspec.structs.replace(
        job.request, gamma=math.ldexp(_gamma(job), -2 * power), group_parameters=own
    )
    output = usual(msgspec.structs.replace(job, request=request), stage_name, task, inputs)
    for column in request.columns if stage_name.endswith("score.end") else ():
        if column not in job.schema.attributes and column in output.table.column_names:
            output = replace(output, table=_scaled(output.table, column, -power))
    return output


def check_range(job: Job, sample: np.ndarray) -> None:
    """Refuses rows whose squared distances, near 1 / gamma, no power of two could bring within range."""
    objective = objective_of(job.request)
    if not isinstance(objective, Rbf) or 1 / _MOST_GAMMA <= objective.gamma <= _MOST_GAMMA:
        return
    sizes = np.sort(np.abs(sample).max(axis=1, initial=0))
    size = sizes[sizes > 0][np.count_nonzero(sizes) // 2] if sizes.any() else 1
    if size < 1e-12 if objective.gamma > 1 else size > 1e15:
        others, advice = (
            ("1e24 times larger", "Remove") if objective.gamma > 1 else ("1e52 times smaller", "Zero")
        )
        raise BadRequest(
            f"under rbf the search cannot hold this range: some numbers of the snapshot are about {others} "
            f"than most, or more. {advice} those"
        )


def _gamma(job: Job) -> float:
    assert isinstance(job.request.gamma, float | int)
    return job.request.gamma


def _scaled(table: pa.Table, column: str, power: int) -> pa.Table:
    if not power or column not in table.column_names:
        return table
    vectors = from_matrix(np.ldexp(to_matrix(table[column]), power))
    return table.set_column(table.column_names.index(column), column, vectors)


def _scan(job: Job, task: Task, inputs: Inputs) -> Parts:
    assert inputs.share is not None
    sizes = np.abs(to_matrix(inputs.share[VECTOR]))
    least, most = sizes.min(initial=np.finfo(np.float32).max, where=sizes > 0), sizes.max(initial=0)
    return {"sizes": pa.table({"least": [float(least)], "most": [float(most)]})}


def _finish(job: Job, task: Task, inputs: Inputs, replies: Parts) -> Output:
    """As far toward a gamma of 1 as the numbers allow, and downward only as far as they need."""
    least, most = (column.to_pylist() for column in replies["sizes"].columns)
    wanted, fitting = math.frexp(_gamma(job))[1] // 2, _HIGHEST - math.frexp(max(most))[1]
    lowest = min(_LOWEST - math.frexp(min(least))[1], 0)
    power = max(min(fitting, max(wanted, 0)), min(wanted, 0), lowest)
    return Output(pa.table({"power": [power]}))


SWEEP = Sweep("range", _scan, _finish)
OUTPUT = Pull(SWEEP.end, (0, 1), name="power")
