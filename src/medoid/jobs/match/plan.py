"""Each partition finds its rows' nearest, exactly. Only the rows that pass leave it."""

import itertools
from collections.abc import Sequence
from typing import Any

import msgspec
import numpy as np
import pyarrow as pa

from medoid.jobs.kind import Kind
from medoid.jobs.match import against
from medoid.jobs.match.options import Options
from medoid.jobs.regions.sampling import on_shares
from medoid.jobs.request import with_seed
from medoid.jobs.shares import eligible, standing
from medoid.jobs.tasks import OUTPUT_COPIES, Inputs, Job, Output, Pull, Reports, Stage, Task, text_bytes
from medoid.kernels import exact
from medoid.rows.filters import filter_mask
from medoid.rows.schema import ID, VECTOR, to_matrix

_BLOCK_BYTES = 64 << 20  # of the vectors that one pass takes, as float32
_JOINED_ROWS = 1_000_000
_JOINED_TASKS = 128
_ROW_BYTES = 128  # of an output. A row with long IDs counts as several
_GATHERED_COPIES = OUTPUT_COPIES + 1

Counts = tuple[int, int, int]
"""Every task's report: the rows that were compared, those that are in its output, and that one's bytes."""


def next_stage(job: Job, reports: Reports) -> Stage | None:
    if "match" not in reports:
        dim, others = job.schema.dim, sum(job.attachments.values())
        memory = exact.cover_bytes(max(job.rows), min(others, _block_rows(job)), dim) + 3 * _BLOCK_BYTES
        task = Task(
            index=0,
            attachments=tuple(sorted(job.attachments)),
            memory=memory,
            filtered=bool(job.request.where),
        )
        return on_shares(job, "match", 1, task, 5, (others + 1_000) * dim / 3.6e11)
    level = sum(name.startswith("gather") for name in reports)
    last = f"gather-{level}" if level else "match"
    counts = [msgspec.msgpack.decode(report, type=Counts) for report in reports[last]]
    if standing.RULE not in job.options:
        eligible.check_matched(job, sum(points for points, *_ in counts))
    if len(counts) == 1 or (level and "top" not in job.options):
        return None
    # Any two lists fit one task, so the best of them end up in one.
    weights = [max(rows, size // _ROW_BYTES) for _, rows, size in counts]
    before = np.cumsum([0, *weights])
    room = max(_JOINED_ROWS, 3 * max(job.options["top"], *weights) if "top" in job.options else 0)
    group = before[:-1] // room + np.arange(len(counts)) // _JOINED_TASKS
    bounds = [*np.flatnonzero(np.diff(group, prepend=-1)).tolist(), len(counts)]

    def gathering(index: int, run: tuple[int, int]) -> Task:
        rows = int(before[run[1]] - before[run[0]])
        return Task(
            index=index,
            pulls=(Pull(last, run, (0, 1), name="rows"),),
            params=msgspec.msgpack.encode(sum(points for points, *_ in counts[slice(*run)])),
            memory=_GATHERED_COPIES * _ROW_BYTES * rows + 2**24,
            seconds=2e-7 * rows,
        )

    tasks = itertools.starmap(gathering, enumerate(itertools.pairwise(bounds)))
    return Stage(name=f"gather-{level + 1}", round=1, tasks=tuple(tasks))


def run_task(job: Job, stage: str, task: Task, inputs: Inputs) -> Output:
    if inputs.share is None:
        rows, points = inputs.joined("rows").combine_chunks(), msgspec.msgpack.decode(task.params)
        if "top" in job.options:
            rows = rows.take(_top(job, rows["similarity"].to_numpy()))
    else:
        own = eligible.points(inputs.share, _to_judge(job, inputs.share, inputs))
        others = against.joined([inputs.attachments[name] for name in task.attachments])
        rows, points = _passing(job, own, others, inputs), len(own)
    return Output(rows, msgspec.msgpack.encode((points, len(rows), _bytes(rows))), np.array([0, len(rows)]))


def _to_judge(job: Job, share: pa.Table, inputs: Inputs) -> np.ndarray:
    """An update's own filter is only a sieve, and its rule has the user's."""
    if standing.RULE not in job.options:
        return eligible.counted(job, inputs)
    where = standing.Rule.of(job).where
    passes = filter_mask(where, share, job.schema) if where else np.ones(len(share), bool)
    return standing.Standing.of(job, share, passes).opened


def _top(job: Job, similarity: np.ndarray) -> np.ndarray:
    return np.argsort(-similarity, kind="stable")[: job.options["top"]]


def _bytes(rows: pa.Table) -> int:
    return 24 * len(rows) + text_bytes(rows["id"]) + text_bytes(rows["nearest"])


def _passing(job: Job, own: pa.Table, others: pa.Table, inputs: Inputs) -> pa.Table:
    vectors, below = to_matrix(own[VECTOR]), job.options.get("below", np.inf)
    best = np.full(len(own), np.nextafter(job.options.get("above", -np.inf), -np.inf))
    places, nearest, step = np.arange(len(own)), np.full(len(own), -1), _block_rows(job)
    for start in range(0, len(others), step):
        block = to_matrix(others[VECTOR][start : start + step])
        found = exact.nearest_above(vectors, block, best, inputs.threads)
        is_nearer = found.nearest >= 0
        nearest[is_nearer], best[is_nearer] = start + found.nearest[is_nearer], found.similarity[is_nearer]
        if not (stays := best < below).all():
            vectors, places, nearest, best = (each[stays] for each in (vectors, places, nearest, best))
    passes = np.flatnonzero(nearest >= 0)
    if "top" in job.options:
        passes = passes[_top(job, best[passes])]
    names = own[ID].take(places[passes]), inputs.repeat(others[ID], nearest[passes])
    return pa.table([*names, best[passes]], ["id", "nearest", "similarity"])


def _block_rows(job: Job) -> int:
    return _BLOCK_BYTES // (4 * job.schema.dim)


def _sure_stages(job: Job) -> list[Stage]:
    """A box needs room for the rows to match against, though its tasks share them."""
    stage = next_stage(job, {})
    assert stage is not None
    held = sum(job.attachments.values()) * against.row_bytes(job.schema)
    memory = max(task.memory for task in stage.tasks) + held
    return [msgspec.structs.replace(stage, tasks=(Task(index=0, memory=memory),))]


def _figures(job: Job, reports: Sequence[bytes]) -> dict[str, Any]:
    points, rows, _ = map(sum, zip(*map(msgspec.msgpack.decode, reports), strict=True))
    return {"rounds": 1, "points": points, "rows": rows}


KIND = Kind(
    next_stage,
    run_task,
    with_seed,
    standing.attributes,
    sure_stages=_sure_stages,
    options=Options,
    figures=_figures,
)
