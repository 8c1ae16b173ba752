"""What the selects with a target and with quotas share. Neither has a round left for mergers."""

from collections.abc import Iterable, Sequence
from typing import TypeVar

import msgspec
import pyarrow as pa

from medoid.jobs import eligible
from medoid.jobs.picking import given_pulls
from medoid.jobs.sweep import check_whole
from medoid.jobs.tasks import Job, Pull, Task
from medoid.tree.flat import Flat


class Scan(msgspec.Struct, frozen=True, array_like=True):
    """The start of the report of a task on a partition."""

    partition: int
    scanned: int


S = TypeVar("S", bound=Scan)


def flat_sizes(job: Job, k: int, rows: int, largest: int) -> Flat:
    assert job.request.merge_capacity is not None
    return Flat(k, job.schema.dim, job.request.merge_capacity, rows, largest)


def on_partitions(
    job: Job,
    costs: Iterable[tuple[int, float]],
    pulls: tuple[Pull, ...] = (),
    order: object = None,
    attachments: tuple[str, ...] = (),
) -> tuple[Task, ...]:
    """A task for each partition's cost in bytes and seconds."""
    pulls, attachments = (*pulls, *given_pulls(job)), (*attachments, *eligible.id_lists(job))
    params = msgspec.msgpack.encode(order)
    return tuple(
        Task(index=p, partition=p, pulls=pulls, attachments=attachments, params=params, memory=m, seconds=s)
        for p, (m, s) in enumerate(costs)
    )


def scans(job: Job, reports: Sequence[bytes], kind: type[S]) -> list[S]:
    """Refuses to go on unless they stand for every row, once."""
    found = [msgspec.msgpack.decode(report, type=kind) for report in reports]
    check_whole(
        job, pa.table({"partition": [s.partition for s in found], "rows": [s.scanned for s in found]})
    )
    return found
