"""The "frame" job: "frame" fits the cells to the rows with the lowest hashes.

It runs where the first partition is, which has most or all of them. "draw" reads the others.

The "frame-input" job only draws, and reports digests. Snapshots with the same ones have the same frame.
"""

import itertools
from functools import partial

import msgspec
import numpy as np
import pyarrow as pa
from xxhash import xxh3_128_digest

from medoid.jobs.kind import Kind
from medoid.jobs.sweep import share_bytes
from medoid.jobs.tasks import Inputs, Job, Output, Pull, Reports, Stage, Task
from medoid.rows.schema import VECTOR, to_matrix
from medoid.tree.frame import cell_count, fit_frame, sample_size

STAGES = ("draw", "frame")
_SEARCH_BYTES = 600  # for each sampled row
_PIECES = 4  # of what is drawn from a partition, so that it can travel over several connections
_FEW_DRAWS = 16  # more have enough connections, and may be bundled


def next_stage(job: Job, reports: Reports, fits: bool = True) -> Stage | None:
    if "frame" in reports:
        return None
    wanted, counts = sample_size(sum(job.rows), job.schema.dim), _counts(job, fits)
    if counts and "draw" not in reports:
        draws = (
            Task(
                index=partition,
                partition=partition,
                params=msgspec.msgpack.encode((None if count == rows else count, _pieces(counts))),
                memory=share_bytes(job, 2 * rows + count) + (16 << 20),
                seconds=rows * 5e-8,
            )
            for partition, (rows, count) in enumerate(zip(job.rows, counts, strict=False))
        )
        return Stage(name="draw", round=0, tasks=tuple(draws), joins=_pieces(counts) == 1)
    if not fits:  # a last stage cannot be bundled, so many draws are followed by one task
        if _pieces(counts) > 1:
            return None
        digest = xxh3_128_digest(b"".join(reports["draw"]))
        return Stage(name="frame", round=0, tasks=(Task(index=0, params=digest),))
    task = Task(
        index=0,
        partition=0,
        pulls=tuple(
            Pull("draw", (0, len(counts)), (piece, piece + 1), name="drawn")
            for piece in range(_pieces(counts))
            if counts
        ),
        memory=share_bytes(job, job.rows[0]) + wanted * (12 * job.schema.dim + _SEARCH_BYTES) + (128 << 20),
        seconds=cell_count(sum(job.rows), job.schema.dim) / 2000,
    )
    return Stage(name="frame", round=0, tasks=(task,))


def _counts(job: Job, fits: bool) -> list[int]:
    """The rows to draw from each of the first partitions. The task that fits reads the very first itself."""
    counts, lacking = [], sample_size(sum(job.rows), job.schema.dim)
    for rows in job.rows:
        if lacking <= 0:
            break
        counts.append(min(rows, lacking))
        lacking -= rows
    return [0, *counts[1:]] * (len(counts) > 1) if fits else counts


def _pieces(counts: list[int]) -> int:
    return _PIECES if len(counts) <= _FEW_DRAWS else 1


def run_task(job: Job, stage_name: str, task: Task, inputs: Inputs, fits: bool = True) -> Output:
    if inputs.share is None:
        return Output(pa.table({}), task.params)
    vectors = inputs.share.select([VECTOR])
    if stage_name == "frame":
        rows, dim = sum(job.rows), job.schema.dim
        drawn = itertools.chain.from_iterable(zip(*inputs.pulls("drawn"), strict=True))
        sample = pa.concat_tables([vectors.slice(0, sample_size(rows, dim)), *drawn])
        return Output(fit_frame(to_matrix(sample[VECTOR]), cell_count(rows, dim), inputs.threads))
    count, pieces = msgspec.msgpack.decode(task.params)
    first = vectors[:count]
    if fits:
        return Output(first, offsets=np.arange(pieces + 1) * len(first) // pieces)
    return Output(pa.table({}), xxh3_128_digest(to_matrix(first[VECTOR]).ravel().view(np.uint8).data))


KIND = Kind(next_stage, run_task, makes_frame=True)
INPUT = Kind(partial(next_stage, fits=False), partial(run_task, fits=False), makes_frame=True)
