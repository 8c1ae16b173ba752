"""gamma and threshold, for users who name no number: `auto`, and the refusal of a default that does not suit.

Both follow from a job's *spacing*: the median distance from a point that counts to the nearest of as many
random picks of its group as the job has picks and given points there. With a target, a random pick is the
candidate nearest to a random point. The "spacing" job measures it on a sample, and reports `auto`'s number.
"""

import math

import msgspec
import numpy as np
import pyarrow as pa

from medoid.errors import BadRequest
from medoid.jobs import eligible, strata
from medoid.jobs.parts import Parts
from medoid.jobs.request import AUTO, DEFAULTS, PARAMETERS, Request, has_target, objective_of, quota_column
from medoid.jobs.sweep import Sweep, share_bytes
from medoid.jobs.tasks import Inputs, Job, Output, Reports, Stage, Task
from medoid.kernels.exact import Cover, cover
from medoid.kernels.objectives import Cosine, Objective, Rbf
from medoid.rows.schema import HASH, VECTOR, to_matrix
from medoid.tree import apportion

_PROBES = 1024
SAMPLE = 9 * _PROBES
"""Points, and as many candidates. Beyond these, the trend is as good as a measurement."""
_DRAWS = 8  # a few random picks differ a lot from another few, so the probes are shared out among draws
_ROUNDING = 1e-12  # 1 - cosine, for vectors that point the same way
_NEAR_COPIES = ((0.9, 32), (0.99, 1e5))
"""A near copy of a pick is so many times nearer, in squared distance, than that quantile of the points."""

_ALONE = 0.1
"""Picks cover only themselves if each covers less than this much of another point."""
_EVERYTHING = 0.99


def is_auto(request: Request) -> bool:
    return AUTO in (request.gamma, request.threshold)


def is_default(request: Request) -> bool:
    return request.objective in PARAMETERS and getattr(request, PARAMETERS[request.objective]) is None


def with_number(request: Request, report: bytes | None) -> Request:
    """The request with the number that its "spacing" job reported. Without one, the default."""
    if not is_auto(request):
        return request
    name = PARAMETERS[request.objective]
    number = msgspec.msgpack.decode(report) if report else None
    return msgspec.structs.replace(request, **{name: DEFAULTS[name] if number is None else number})


def next_stage(job: Job, reports: Reports) -> Stage | None:
    lists = eligible.id_lists(job)
    list_bytes = 64 * sum(job.attachments.values())

    def scan_task(partition: int) -> Task:
        rows = job.rows[partition]
        memory = share_bytes(job, rows) + list_bytes
        return Task(
            index=partition, partition=partition, attachments=lists, memory=memory, seconds=rows * 5e-8
        )

    last_task = Task(
        index=0,
        attachments=("ids",) if "ids" in job.attachments else (),
        memory=8 * share_bytes(job, min(sum(job.rows), SAMPLE + len(job.rows))) + list_bytes,
        seconds=0.05,
    )
    return SWEEP.next_stage(job, reports, 0, scan_task, last_task)


def sample_share(job: Job, task: Task, inputs: Inputs) -> Parts:
    share = inputs.share
    assert share is not None
    points, allowed = eligible.weighty(job, inputs), eligible.allowed(job, inputs)

    def first(marks: np.ndarray) -> pa.Table:
        # A share is sorted by a keyed hash, so its first rows are as good as any random ones.
        count = -(-SAMPLE * len(marks) // max(sum(job.rows), 1))
        return strata.columns(share, HASH, VECTOR).take(np.flatnonzero(marks)[:count])

    counts = pa.table({"allowed": [allowed.sum()], "given": [eligible.given(inputs).sum()]})
    return {
        "points": first(points),
        "candidates": first(allowed & has_target(job.request)),
        "spacing": counts,
    }


def _finish(job: Job, task: Task, inputs: Inputs, replies: Parts) -> Output:
    ids = inputs.attachments.get("ids")
    k = job.request.k if ids is None else len(ids.column(0).unique())
    return Output(pa.table({}), msgspec.msgpack.encode(_auto(job.request, k, replies, inputs.threads)))


def covered_points(request: Request, result: Cover) -> float:
    """The sum of the points' scores, whatever their weights."""
    objective = objective_of(request)
    threshold = getattr(objective, "threshold", None)
    return (
        math.fsum(result.similarity.tolist())
        if threshold is None
        else float((result.similarity >= threshold).sum())
    )


def check_default(
    request: Request,
    sample: Parts,
    *,
    points: int,
    chosen: int,
    own: int,
    covered: float,
    first_share: float,
) -> None:
    """Refuse a subset that the default made meaningless. `sample` has every share's `sample_share`.

    `chosen` rows are given or picked, and `own` of them are among the `points`. The first of those rows earns
    `first_share` of all the weight.
    """
    if covered - own < _ALONE * min(chosen, points - own) and own < points:
        fault = "each pick covers only itself"
    elif 1 < chosen < points and first_share >= _EVERYTHING and covered >= _EVERYTHING * points:
        fault = "one pick covers everything"
    else:
        return
    name = PARAMETERS[request.objective]
    if (number := _auto(request, request.k, sample, 1)) is not None:
        raise BadRequest(
            f"the default {name} of {DEFAULTS[name]:g} does not suit these vectors: {fault}. "
            f"Use --{name} auto, which here is {number!r}, or name a number"
        )


def _auto(request: Request, k: int, sample: Parts, threads: int) -> float | None:
    """With k random picks, half of the points would be covered, or would score 1/e or more.

    None if there is no distance to measure.
    """
    objective = Rbf(1.0) if request.objective == "rbf" else Cosine()
    points, candidates = (sample[name].sort_by(HASH) for name in ("points", "candidates"))
    allowed, given = (sum(column.to_pylist()) for column in sample["spacing"].columns)
    probes, others = points[: (count := min(_PROBES, len(points) // 2))], points[count:]
    if has_target(request):
        nearest = strata.cover(objective, others, candidates, None, threads).nearest
        others = candidates.take(nearest[nearest >= 0])
    if not (len(probes) and len(others)):
        return None

    values = pa.chunked_array([points[strata.GROUP].unique()]) if quota_column(request) else None

    def groups(table: pa.Table) -> np.ndarray:
        return np.zeros(len(table), int) if values is None else strata.numbers(table, values).astype(int)

    rows, seen, pool = pa.concat_tables([probes, others]), np.bincount(groups(points)), candidates or points
    room = np.bincount(groups(pool), minlength=len(seen))[: len(seen)] * allowed // len(pool)
    quota = np.maximum(apportion.quotas(k + given, seen > 0 if request.balance else seen, room), 1)
    is_probe = np.arange(len(rows)) < count
    distance = _spacing(objective, to_matrix(rows[VECTOR]), is_probe, groups(rows), quota, threads)
    if distance is None:
        return None
    return (
        float(f"{1 / distance:.3g}")
        if request.objective == "rbf"
        else round(1 - float(f"{distance:.3g}"), 15)
    )


def _spacing(
    objective: Objective,
    vectors: np.ndarray,
    is_probe: np.ndarray,
    group: np.ndarray,
    quota: np.ndarray,
    threads: int,
) -> float | None:
    """In squared distance, or in 1 - cosine. Near copies of a pick do not count."""

    def distances(points: np.ndarray, picks: np.ndarray, *groups: np.ndarray) -> np.ndarray:
        related = (groups[0], groups[1]) if groups else None
        closeness = cover(objective, vectors[points], vectors[picks], None, threads, related).closeness
        return np.where(1 - closeness > _ROUNDING, 1 - closeness, 0) if objective.unit else -closeness

    def to_random_picks(count: np.ndarray) -> np.ndarray:
        """Each probe's distance to the nearest of so many others of its group."""
        draws = np.clip(have // count, 1, _DRAWS)
        draw = strata.ranks(group[others]) // count[group[others]]
        own = strata.ranks(group[probes]) % draws[group[probes]]
        used = draw < draws[group[others]]
        return distances(
            probes, others[used], group[probes] * _DRAWS + own, (group[others] * _DRAWS + draw)[used]
        )

    rows, near, spread = np.arange(len(vectors)), 0.0, 0.0
    while True:
        have = np.bincount(group[rows[~is_probe[rows]]], minlength=len(quota))
        probes, others = rows[is_probe[rows] & (have[group[rows]] > 0)], rows[~is_probe[rows]]
        found = to_random_picks(quota)
        if not found.any():  # there are only copies, and the job should tell them apart
            found = distances(np.arange(len(vectors)), np.zeros(1, int))
            return near or (_quantile(found, 0.5) / _NEAR_COPIES[0][1] if found.any() else None)
        near = max(_quantile(found, share) / times for share, times in _NEAR_COPIES)
        if 2 * np.count_nonzero(found <= near) <= len(found):
            break
        # Most random picks are spent on copies of a few rows, where the job will spend one on each.
        rows = rows[distances(rows, probes[found <= near]) > near]
        spread = max(spread, float(found[found <= near].max()))

    # Past the sample's size, each doubling shrinks the distance as the last two did. Only + - * / and sqrt
    # are used, which give the same bits on any CPU.
    distance = _quantile(found[found > near], 0.5)
    if (short := _quantile((quota / np.maximum(have, 1))[group[probes]], 0.5)) > 1:
        fewer = to_random_picks(np.maximum(np.minimum(quota, have) // 4, 1))
        shrink = math.sqrt(distance / _quantile(np.append(fewer[fewer > near], distance), 0.5))
        while short > 1:
            distance, short = distance * (1 + min(shrink - 1, 0) * min(short - 1, 1)), short / 2
    return max(distance, spread)  # one pick should cover its copies


def _quantile(values: np.ndarray, share: float) -> float:
    """Of those above 0."""
    positive = np.sort(values[values > 0])
    return float(positive[int(share * len(positive))])


SWEEP = Sweep("spacing", sample_share, _finish)
