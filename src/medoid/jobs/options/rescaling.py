"""A select under `rbf` whose gamma is so far from 1 that the search's float32 could not hold its distances.

It runs on the vectors times a power of two, with gamma divided by the square. A first sweep finds a power
that changes no bit but the exponents, so all scores stay the same. The snapshot's frame does not suit such
rows, and the job fits its own. A group with its own gamma may need its own power, as it meets no other.
"""

import math
from collections.abc import Callable
from dataclasses import replace

import msgspec
import numpy as np
import pyarrow as pa

from medoid.errors import BadRequest
from medoid.jobs.parts import Parts, unpack
from medoid.jobs.regions import framing
from medoid.jobs.request import objective_of
from medoid.jobs.shares import group_objectives, lookup, strata
from medoid.jobs.sweep import Sweep, share_bytes
from medoid.jobs.tasks import Inputs, Job, Output, Pull, Reports, Stage, Task
from medoid.kernels.objectives import Rbf
from medoid.rows.schema import ID, VECTOR, from_matrix, to_matrix

_USUAL_GAMMA, _MOST_GAMMA = 2.0**64, 1e32
_HIGHEST, _LOWEST = 40, -125  # exponents: sums of squares have room, and float32 keeps all its bits
_LARGEST = float(np.finfo(np.float32).max)
_FRAME = Pull("frame", (0, 1), name="frame")


def is_due(job: Job) -> bool:
    if not isinstance(job.request.gamma, float | int) or job.schema.vector_type != "float32":
        return False
    return not all(map(_is_usual, _gammas(job)))


def _is_usual(gamma: float) -> bool:
    return 1 / _USUAL_GAMMA <= gamma <= _USUAL_GAMMA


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
    powers = inputs.table(OUTPUT.name)["power"].to_numpy()
    frame = {"frame": inputs.table(_FRAME.name)} if _FRAME.name in inputs.pulled else {}

    def scaled(share: pa.Table) -> pa.Table:
        labelled = (
            strata.labelled(job.request, replace(inputs, share=share)).share
            if job.request.group_parameters
            else share
        )
        return _scaled(share, VECTOR, powers[group_objectives.places(job.request, labelled)])

    share, read = None if inputs.share is None else scaled(inputs.filled(inputs.share)), inputs.shares
    shares = None if read is None else lambda partition: scaled(read(partition))
    inputs = replace(inputs, share=share, shares=shares, attachments={**inputs.attachments, **frame})
    if stage_name.partition(".")[0] in framing.STAGES:
        return framing.run_task(job, stage_name, task, inputs)
    *own, gamma = map(math.ldexp, _gammas(job), (-2 * powers).tolist())
    named = tuple(zip(dict(job.request.group_parameters or ()), own, strict=True))
    request = msgspec.structs.replace(job.request, gamma=gamma, group_parameters=named)
    output = usual(msgspec.structs.replace(job, request=request), stage_name, task, inputs)
    for column in request.columns if stage_name.endswith("score.end") else ():
        if column not in job.schema.attributes and column in output.table.column_names:
            of_picks = powers[_places_of_picks(job, inputs, output.table)]
            output = replace(output, table=_scaled(output.table, column, -of_picks))
    return output


def is_extreme(job: Job) -> bool:
    objective = objective_of(job.request)
    return isinstance(objective, Rbf) and not 1 / _MOST_GAMMA <= objective.gamma <= _MOST_GAMMA


def check_range(job: Job, sample: np.ndarray) -> None:
    """Refuses rows whose squared distances, near 1 / gamma, no power of two could bring within range."""
    objective = objective_of(job.request)
    if not (isinstance(objective, Rbf) and is_extreme(job)):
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


def _gammas(job: Job) -> list[float]:
    """In the order of `group_objectives.listed`."""
    assert isinstance(job.request.gamma, float | int)
    return [*(gamma for _, gamma in job.request.group_parameters or ()), job.request.gamma]


def _places_of_picks(job: Job, inputs: Inputs, result: pa.Table) -> np.ndarray:
    if job.request.group_parameters:
        parts = (part for table in inputs.tables("finalists") for part in unpack(table).values())
        picks = pa.concat_tables(strata.columns(part, ID) for part in parts if ID in part.column_names)
        result = picks.take(lookup.positions(result.column(0), picks))
    return group_objectives.places(job.request, result)


def _scaled(table: pa.Table, column: str, powers: np.ndarray) -> pa.Table:
    if not powers.any() or column not in table.column_names:
        return table
    vectors = from_matrix(np.ldexp(to_matrix(table[column]), powers[:, None].astype(np.int32)))
    return table.set_column(table.column_names.index(column), column, vectors)


def _scan(job: Job, task: Task, inputs: Inputs) -> Parts:
    assert inputs.share is not None
    sizes = np.abs(to_matrix(inputs.share[VECTOR]))
    least, most = sizes.min(axis=1, initial=_LARGEST, where=sizes > 0), sizes.max(axis=1)
    places = group_objectives.places(job.request, inputs.share)
    return {"sizes.": _ranges(pa.table({"place": places, "least": least, "most": most}))}


def _ranges(sizes: pa.Table) -> pa.Table:
    found = sizes.group_by("place", use_threads=False).aggregate([("least", "min"), ("most", "max")])
    return found.rename_columns({"least_min": "least", "most_max": "most"})


def _finish(job: Job, task: Task, inputs: Inputs, replies: Parts) -> Output:
    """One power for all if that will do, since the result's map shows the groups together."""
    gammas, sizes = _gammas(job), replies["sizes."]
    places, least, most = (sizes[name].to_pylist() for name in ("place", "least", "most"))
    shared = _power(gammas[-1], min(least, default=_LARGEST), max(most, default=0))
    powers = [0] * (len(gammas) - 1) + [shared]
    for place, *bounds in zip(places, least, most, strict=True):
        powers[place] = shared if _is_usual(gammas[place] * 4.0**-shared) else _power(gammas[place], *bounds)
    return Output(pa.table({"power": powers}))


def _power(gamma: float, least: float, most: float) -> int:
    """As far toward a gamma of 1 as such numbers allow, and downward only as far as they need."""
    wanted, fitting = math.frexp(gamma)[1] // 2, _HIGHEST - math.frexp(most)[1]
    lowest = min(_LOWEST - math.frexp(least)[1], 0)
    return max(min(fitting, max(wanted, 0)), min(wanted, 0), lowest)


SWEEP = Sweep("range", _scan, _finish, reducers={"sizes.": lambda tables: _ranges(pa.concat_tables(tables))})
OUTPUT = Pull(SWEEP.end, (0, 1), name="power")
