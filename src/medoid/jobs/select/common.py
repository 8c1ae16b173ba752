"""What all routes share."""

import math
from collections.abc import Iterable, Sequence
from dataclasses import replace
from typing import TypeVar

import msgspec
import numpy as np
import pyarrow as pa

from medoid.errors import Conflict
from medoid.greedy.evidence import Evidence
from medoid.jobs.parts import pack
from medoid.jobs.request import has_target, objective_of
from medoid.jobs.score.scoring import Round
from medoid.jobs.shares import eligible, lookup
from medoid.jobs.sweep import check_whole, share_bytes
from medoid.jobs.tasks import NO_FRAME, Inputs, Job, Output, Pull, Task
from medoid.rows.schema import VECTOR, to_matrix
from medoid.tree import relisting
from medoid.tree.coreset import Candidates
from medoid.tree.costs import Costs
from medoid.tree.flat import Flat
from medoid.tree.frame import Frame
from medoid.tree.problem import Problem
from medoid.tree.sizes import Sizes

OUTPUT = Pull("root", (0, 1), name="finalists")
LEADS = "$leads"
"""Not a finalist: the mergers' offers, which a root hands on for `relisting`."""


class Scan(msgspec.Struct, frozen=True, array_like=True):
    """The start of the report of a task on a partition."""

    partition: int
    scanned: int


S = TypeVar("S", bound=Scan)


def given_pulls(job: Job) -> tuple[Pull, ...]:
    return (lookup.OUTPUT,) if job.attachments.get("given") else ()


def problem_of(job: Job, inputs: Inputs) -> Problem:
    given = lookup.given_of(job, inputs)
    vectors = None if given is None else to_matrix(given[VECTOR])
    is_even = job.request.weight is None
    return replace(
        _problem(job),
        given=vectors,
        threads=inputs.threads,
        least_gain=job.request.min_gain or 0.0,
        is_even=is_even,
        picks_count=is_even and not has_target(job.request),
    )


def evidence_of(job: Job, trials: Sequence[object]) -> Evidence:
    """From the reports of the partitions."""
    names = "left", "earned", "given", "barred"
    return _problem(job).pooled(*(math.fsum(getattr(each, name) for each in trials) for name in names))


def _problem(job: Job) -> Problem:
    request = job.request
    bars_rows = has_target(request) or bool(request.avoid)
    return Problem(objective_of(request), request.k, request.seed, None, 1, bars_rows=bars_rows)


def frame_of(job: Job, inputs: Inputs) -> Frame:
    if "frame" not in inputs.attachments:
        raise Conflict(NO_FRAME)
    return Frame.of(inputs.attachments["frame"], objective_of(job.request).unit)


def sizes_of(job: Job) -> Sizes:
    request, shares = job.request, np.array(job.rows, np.int64)
    assert request.merge_capacity is not None
    return Sizes(request.k, request.routing == "region", request.merge_capacity, shares, job.schema.dim)


def flat_sizes(job: Job, k: int, rows: int, largest: int) -> Flat:
    assert job.request.merge_capacity is not None
    return Flat(k, job.schema.dim, job.request.merge_capacity, rows, largest)


def costs_of(job: Job) -> Costs:
    return Costs(job.schema.dim, job.attachments.get("given", 0), np.dtype(job.schema.vector_type).itemsize)


def relisting_memory(job: Job, picking: int, k: int, points: int, largest: int) -> int:
    """Of a root that may pick anew from rows in pieces. It still holds a third of that for `picking`."""
    held = min(relisting.room(k, job.schema.dim), points)
    return picking // 3 + costs_of(job).picking(held, held, 1)[0] + share_bytes(job, largest)


def task_of(
    job: Job,
    index: int,
    pulls: Iterable[Pull],
    order: object,
    cost: tuple[int, float],
    is_framed: bool = True,
) -> Task:
    """One that reads no partition. `cost` is in bytes and seconds."""
    pulls, params = (*pulls, *given_pulls(job)), msgspec.msgpack.encode(order)
    frame = ("frame",) if is_framed else ()
    return Task(index=index, pulls=pulls, attachments=frame, params=params, memory=cost[0], seconds=cost[1])


def on_partitions(
    job: Job,
    costs: Iterable[tuple[int, float]],
    pulls: tuple[Pull, ...] = (),
    order: object = None,
    attachments: tuple[str, ...] = (),
    filtered: bool = False,
    streams: bool = False,
) -> tuple[Task, ...]:
    """A task for each partition's cost."""
    pulls, attachments = (*pulls, *given_pulls(job)), (*attachments, *eligible.id_lists(job))
    params, filtered = msgspec.msgpack.encode(order), filtered and bool(job.request.where)
    task = Task(
        index=0, pulls=pulls, attachments=attachments, params=params, filtered=filtered, streams=streams
    )
    return tuple(
        msgspec.structs.replace(task, index=p, partition=p, memory=m, seconds=s)
        for p, (m, s) in enumerate(costs)
    )


def scans(job: Job, reports: Sequence[bytes], kind: type[S]) -> list[S]:
    """Refuses to go on unless they stand for every row, once."""
    found = [msgspec.msgpack.decode(report, type=kind) for report in reports]
    check_whole(
        job, pa.table({"partition": [s.partition for s in found], "rows": [s.scanned for s in found]})
    )
    return found


def for_scoring(sets: dict[str, Candidates], candidates: int, round: int) -> Output:
    """The root's output."""
    report = Round(
        candidates=candidates, picks=len(next(iter(sets.values()))), finalists=len(sets), number=round
    )
    return Output(
        pack({name: picks.to_table() for name, picks in sets.items()}), msgspec.msgpack.encode(report)
    )
