"""Finding the earlier picks that are still eligible, and deciding whether to start from them."""

import math
from collections.abc import Sequence

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from medoid.jobs.options import rescaling
from medoid.jobs.parts import Parts, pack, unpack
from medoid.jobs.request import REFRESH, allotted_by, has_target, objective_of
from medoid.jobs.score.summary import RESULT_COLUMNS
from medoid.jobs.select.common import costs_of, problem_of
from medoid.jobs.shares import eligible, lookup
from medoid.jobs.sweep import FAN_IN, Sweep, share_bytes
from medoid.jobs.tasks import Inputs, Job, Output, Pull, Reports, Stage, Task
from medoid.kernels.codes import Space, scramble, total
from medoid.kernels.exact import cover_bytes, cover_seconds
from medoid.rows.placement import partition_of
from medoid.rows.schema import HASH, ID, VECTOR, to_matrix
from medoid.tree import refresh

_, _GAIN, _REPRESENTS = RESULT_COLUMNS
_TRIAL_ROWS = 4096
_GREEDY_BYTES = 96 << 20  # for all pairs among half of them


class Found(msgspec.Struct, frozen=True):
    doubt: str | None = None
    """Why the job must run cold."""
    points: int = 0
    survivors: int = 0
    seed: int = 0
    """It follows the rows too, so that the next refresh tries other swaps."""
    code_bytes: int = 0
    """Of an encoded row."""


def unserved(job: Job) -> str | None:
    """Why its request alone makes the job run cold."""
    request = job.request
    options = {
        "weights": request.weight,
        "given points": job.attachments.get("given"),
        "a target or candidates": has_target(request),
        "groups": allotted_by(request),
        "rows to avoid": request.avoid,
        "a least gain": request.min_gain,
        "so extreme a gamma": rescaling.is_due(job),
    }
    return next((f"a job with {name} is always picked anew" for name, used in options.items() if used), None)


def next_stage(job: Job, reports: Reports) -> Stage | None:
    listed, lists = job.attachments[REFRESH], (REFRESH, *eligible.id_lists(job))
    list_bytes = 64 * sum(job.attachments[name] for name in lists)

    def scan_task(partition: int) -> Task:
        rows = job.rows[partition]
        return Task(
            index=partition,
            partition=partition,
            attachments=lists,
            memory=share_bytes(job, 2 * rows + min(rows, listed + _TRIAL_ROWS) + _rivals_each(job))
            + list_bytes,
            seconds=(rows + listed) * 5e-8,
            filtered=bool(job.request.where),
            streams=True,
        )

    trying = _TRIAL_ROWS, listed, job.schema.dim
    rivals = min(_rivals_each(job) * len(job.rows), sum(job.rows))
    memory = share_bytes(job, 3 * listed + 2 * rivals + 2 * FAN_IN * _TRIAL_ROWS) + list_bytes
    memory += cover_bytes(*trying) + costs_of(job).sending(listed)[0] + _GREEDY_BYTES
    last_task = Task(index=0, attachments=(REFRESH,), memory=memory, seconds=4 * cover_seconds(*trying))
    return SWEEP.next_stage(job, reports, 0, scan_task, last_task)


def found(reports: Reports) -> Found:
    return msgspec.msgpack.decode(reports[SWEEP.end][0], type=Found)


def _scan(job: Job, task: Task, inputs: Inputs) -> Parts:
    assert inputs.share is not None
    earlier, keep = inputs.attachments[REFRESH], eligible.counted(job, inputs)
    rows, keys = inputs.share.select([ID, VECTOR]), scramble(inputs.share[HASH].to_numpy()) >> 11
    survivors = np.flatnonzero(keep & eligible.has_id(rows, earlier[ID][: job.request.k]))
    # By their hashes, so that the sample is the same however the partitions are bundled.
    drawn = np.flatnonzero(keep & (keys < 2.0**53 * 1.25 * _TRIAL_ROWS / max(_points(earlier), 1)))
    drawn = drawn[np.argsort(keys[drawn], kind="stable")[:_TRIAL_ROWS]]
    counted = np.flatnonzero(keep)
    owners = partition_of(inputs.share[HASH].to_numpy()[counted], len(job.rows))
    rivals = counted[np.arange(len(counted)) - owners.searchsorted(owners) < _rivals_each(job)]
    return {
        "survivors": inputs.filled(rows.take(survivors)),
        "rivals": inputs.filled(inputs.share.select([HASH, VECTOR]).take(rivals)),
        "trial": _first([inputs.filled(rows.take(drawn)).append_column(HASH, pa.array(keys[drawn]))]),
        "points": pa.table({"points": [np.count_nonzero(keep)]}),
    }


def _rivals_each(job: Job) -> int:
    """Random rows, to compare the survivors with: the first of each partition."""
    return math.ceil(min(job.request.k, job.attachments[REFRESH]) / len(job.rows))


def _first(trials: Sequence[pa.Table]) -> pa.Table:
    rows = pa.concat_tables(trials)
    return rows.take(pc.sort_indices(rows, [(HASH, "ascending"), (ID, "ascending")])[:_TRIAL_ROWS])


def _points(earlier: pa.Table) -> int:
    return int(earlier[_REPRESENTS].to_numpy().sum())


def _finish(job: Job, task: Task, inputs: Inputs, replies: Parts) -> Output:
    earlier, points = inputs.attachments[REFRESH], sum(replies["points"]["points"].to_pylist())
    before, head = max(_points(earlier), 1), earlier[: job.request.k]
    places = lookup.positions(head[ID], replies["survivors"])
    survivors, wanted = replies["survivors"].take(places.drop_null()), min(job.request.k, points)

    def declined(doubt: str) -> Output:
        return Output(pa.table({}), msgspec.msgpack.encode(Found(doubt)))

    if not len(survivors) or wanted - len(survivors) > max(refresh.MOST_CHANGE * wanted, 1):
        return declined(f"only {len(survivors):,} of the earlier picks are left for {wanted:,} places")
    if abs(points - before) > refresh.MOST_CHANGE * before or not len(replies["trial"]):
        return declined(f"{points:,} rows count, where {before:,} did")
    problem, trial = problem_of(job, inputs), to_matrix(replies["trial"][VECTOR])
    rivals = replies["rivals"].take(pc.sort_indices(replies["rivals"][HASH])[: len(survivors)])
    sets = to_matrix(survivors[VECTOR]), to_matrix(rivals[VECTOR])
    doubt, loss = refresh.doubt(problem, trial, *sets, 1 - math.fsum(head[_GAIN].to_pylist()) / before)
    if doubt:
        return declined(doubt)
    index = refresh.Index.of(problem, trial, sets[0])
    centre = np.empty(0, np.float32) if index.space.centre is None else index.space.centre
    parts = {
        "survivors": survivors,
        "space": pa.table({"centre": centre}),
        "cells": pa.table({"near": index.near.ravel()}),
    }
    seed = (job.request.seed + int(total(loss) * 2**20)) % 2**63
    return Output(
        pack(parts),
        msgspec.msgpack.encode(
            Found(None, points, len(survivors), seed, index.space.row_bytes(job.schema.dim, 8))
        ),
    )


def received(job: Job, inputs: Inputs) -> tuple[refresh.Index, pa.Table]:
    """With the survivors, in their earlier order."""
    parts = unpack(inputs.table(OUTPUT.name))
    centre, near, survivors = parts["space"]["centre"].to_numpy(), parts["cells"]["near"], parts["survivors"]
    space = Space(objective_of(job.request).unit, centre if len(centre) else None)
    return refresh.Index(space, near.to_numpy().reshape(len(survivors), -1)), survivors


SWEEP = Sweep("recall", _scan, _finish, reducers={"trial": _first}, together=lambda job, task: True)
OUTPUT = Pull(SWEEP.end, (0, 1), name="survivors")
