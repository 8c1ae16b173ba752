"""The stage "outside": a task for each set puts its pieces in an order that follows from the vectors alone.

So neither the IDs, nor the order, nor the type in which the rows came can change a result.
"""

import msgspec
import numpy as np
import pyarrow as pa
import xxhash

from medoid.errors import BadRequest, TooLarge
from medoid.jobs.match import against
from medoid.jobs.request import OUTSIDE, spelled_option
from medoid.jobs.shares.guests import NAME, Found
from medoid.jobs.sweep import share_bytes
from medoid.jobs.tasks import Inputs, Job, Output, Stage, Task
from medoid.rows.placement import gather, mix
from medoid.rows.schema import HASH, ID, VECTOR, from_matrix, to_matrix

MOST_NUMBERS = 1 << 28
"""Rows of one set, times dimensions."""
_BLOCK_NUMBERS = 1 << 17
_COPIES = 6  # as it came, in order, in another type, and encoded


def roles(job: Job) -> list[str]:
    """The options in use. Rows to avoid matter only to the picking."""
    used = (role for role in OUTSIDE if getattr(job.request, role))
    return [role for role in used if role != "avoid_from" or job.kind == "select"]


def check_count(role: str, rows: int, dim: int) -> None:
    if rows * dim > MOST_NUMBERS:
        raise TooLarge(
            f"{spelled_option(role)} has {rows:,} rows, and with {dim:,} dimensions the limit is "
            f"{MOST_NUMBERS // dim:,}, since every machine holds them"
        )


def hashes(rows: int, role: str) -> np.ndarray:
    """Those of a set's rows, in order. They deal the rows out at random, copies included."""
    return np.sort(mix(np.arange(rows), xxhash.xxh32_intdigest(role.encode())))


def stage(job: Job) -> Stage:
    def task(index: int, role: str) -> Task:
        pieces = sorted(name for name in job.attachments if name.startswith(against.start_of(role)))
        if not pieces:
            raise BadRequest(
                f"since a purge or a restore, the job lacks the rows of {spelled_option(role)}. For other "
                "columns or assignments, give its picks to `medoid score` with the same options"
            )
        size = share_bytes(job, sum(job.attachments[name] for name in pieces))
        return Task(index=index, attachments=tuple(pieces), memory=_COPIES * size, seconds=size * 2e-9)

    return Stage(name=NAME, round=0, tasks=tuple(task(*each) for each in enumerate(roles(job))))


def run_task(job: Job, task: Task, inputs: Inputs) -> Output:
    role, dim = roles(job)[task.index], job.schema.dim
    rows = against.joined([inputs.attachments[name].select([ID, VECTOR]) for name in task.attachments], role)
    check_count(role, len(rows), dim)
    step = max(_BLOCK_NUMBERS // dim, 1)
    keys, marks, is_wide = mix(np.arange(dim), 0) | np.uint64(1), [], False
    for start in range(0, len(rows), step):
        block = to_matrix(rows[VECTOR][start : start + step])
        if block.itemsize > np.dtype(job.schema.vector_type).itemsize and not is_wide:
            with np.errstate(over="ignore"):
                is_wide = bool((block.astype(job.schema.vector_type) != block).any())
        words = block.astype(np.float32, copy=False).view(np.uint32).astype(np.uint64)
        marks.append(mix((words ^ words >> np.uint64(16)) @ keys, 0))
    order = np.argsort(np.concatenate(marks), kind="stable")
    rows, digest = gather(rows, order), xxhash.xxh3_128()
    vectors = to_matrix(rows[VECTOR])
    for start in range(0, len(rows), step):
        digest.update(vectors[start : start + step].astype(np.float32, copy=False).data)
    vectors = vectors if is_wide else vectors.astype(job.schema.vector_type, copy=False)
    table = pa.table({ID: rows[ID], HASH: hashes(len(rows), role), VECTOR: from_matrix(vectors)})
    report = Found(task.index, len(rows), digest.hexdigest(), is_wide)
    return Output(table, msgspec.msgpack.encode(report), np.array([0, len(rows)]))
