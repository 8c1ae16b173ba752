"""The stages that all jobs by regions have in common."""

from collections.abc import Callable, Iterable

import msgspec
from msgspec.structs import replace

from medoid.jobs.regions import atlas, sampling
from medoid.jobs.sweep import share_bytes
from medoid.jobs.tasks import Job, Pull, Stage, Task

MAP = Pull("map", (0, 1), name="map")
ID_COPIES = 4
"""Of the IDs that a task pulls: as they came, joined and sorted, with room for a load that is too low."""
_SMALL_PIECE = 32 << 10
_PRODUCTS = 3e11  # a second
_OTHERS_IN_MAP = 2_048  # rows, besides the centres


def seconds_for(job: Job, others: int) -> float:
    """To encode a row, and compare it with so many."""
    return job.schema.dim * (others + 1_000) / _PRODUCTS


def rows_bytes(job: Job, rows: int) -> int:
    """So many as they came, joined and by region, with their codes and what is said of each."""
    return 3 * share_bytes(job, rows) + rows * (3 * job.schema.dim + 256) + 2**25


def with_room(stage: Stage, size: int, rows: Iterable[int]) -> Stage:
    """For long IDs: each task gets so many more bytes for each of its rows."""
    pairs = zip(stage.tasks, rows, strict=True)
    return replace(
        stage, tasks=tuple(replace(task, memory=task.memory + size * count) for task, count in pairs)
    )


def in_small_pieces(size: int, senders: int, pullers: int) -> bool:
    """Outputs that join may take a second hop, which can pay only then."""
    return size < _SMALL_PIECE * senders * pullers


def on_sample(job: Job, sampled: int, regions: int, id_bytes: int, params: object) -> Task:
    return Task(
        index=0,
        pulls=(sampling.pull(job),),
        params=msgspec.msgpack.encode(params),
        memory=rows_bytes(job, sampled) + ID_COPIES * id_bytes * sampled + min(2048 * sampled, 2**28),
        seconds=6 * sampled * seconds_for(job, regions),
    )


def with_map(job: Job, regions: int) -> Task:
    return Task(index=0, pulls=(MAP,), memory=16 * job.schema.dim * (regions + _OTHERS_IN_MAP))


def routing(job: Job, regions: int, loads: list[int], id_bytes: int) -> Stage:
    joins = in_small_pieces(share_bytes(job, sum(loads)), len(job.rows), len(loads))
    copies, seconds = 4 + 2 * atlas.VISITS, seconds_for(job, regions)
    task = with_map(job, regions)
    return with_room(
        sampling.on_shares(job, "route", 1, task, copies, seconds, joins), copies * id_bytes, job.rows
    )


def of_regions(
    job: Job, task: Task, loads: list[int], memory_for: Callable[[Job, int], int], others: int, *also: Pull
) -> tuple[Task, ...]:
    """That task for each load, with its bucket of the routed rows and of `also`. A row meets `others`."""
    pulls = Pull("route", (0, len(job.rows)), name="rows"), *also
    return tuple(
        replace(
            task,
            index=index,
            pulls=(*task.pulls, *(replace(pull, buckets=(index, index + 1)) for pull in pulls)),
            memory=memory_for(job, load + load // 2),
            seconds=load * seconds_for(job, others),
        )
        for index, load in enumerate(loads)
    )
