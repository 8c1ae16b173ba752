"""The stages of `dedup`.

prepare   count, sample, piles, prefer, map
round 1   route     each row goes to its regions, unless it is in a pile
round 2   probe     the rows in piles are offered their heads
          cover     each region offers its picks
round 3   choose    each row takes its best offer, and claims that row
          settle    the rows that are claimed are kept
"""

import math

import msgspec

from medoid.errors import Error
from medoid.jobs.dedup import by_region, offers, piles
from medoid.jobs.dedup.options import Options, own_rows, prefers
from medoid.jobs.kind import Kind
from medoid.jobs.regions import atlas, numbering, sampling
from medoid.jobs.regions.sampling import on_shares
from medoid.jobs.request import columns_read, with_seed
from medoid.jobs.sweep import FAN_IN, share_bytes
from medoid.jobs.tasks import Inputs, Job, Output, Pull, Reports, Stage, Task

REGION_ROWS = 4_096
"""At least. Smaller regions would be quicker, but more copies would lie across their borders."""
_LEAST_REGIONS = 8  # with fewer, nearly every row would visit nearly all
_SMALL_PIECE = 8 << 10
_PRODUCTS = 3e11  # a second
_MAP = Pull("map", (0, 1), name="map")
_encode = msgspec.msgpack.encode


def _regions_for(points: int) -> int:
    regions = points // max(REGION_ROWS, math.isqrt(points))
    return regions if regions >= _LEAST_REGIONS else 1


def _sample_size(points: int) -> int:
    return max(atlas.sample_size(_regions_for(points)), piles.LEAST_SAMPLE) + piles.PROBES


def next_stage(job: Job, reports: Reports) -> Stage | None:
    if stage := sampling.next_stage(job, reports, _sample_size):
        return stage
    points = sampling.points(job, reports)
    return _in_rounds(job, reports, points) if "map" in reports else _preparing(job, reports, points)


def _preparing(job: Job, reports: Reports, points: int) -> Stage:
    regions, sampled = _regions_for(points), min(_sample_size(points), points)
    memory, seconds = by_region.memory_for(job, sampled), 6 * sampled * _seconds(job, regions)
    task = Task(index=0, pulls=(sampling.pull(job),), params=_encode(regions), memory=memory, seconds=seconds)
    if "piles" not in reports:
        return Stage(name="piles", round=0, tasks=(task,))
    heads, count = Pull("piles", (0, 1), name="heads"), numbering.total(reports["piles"])
    if count and prefers(job):
        size = share_bytes(job, count)
        scans = on_shares(job, "", 0, Task(index=0, pulls=(heads,), memory=4 * size), 4, _seconds(job, count))
        last = Task(index=0, memory=3 * FAN_IN * size + 2**24)
        if stage := piles.PREFERRED.next_stage(job, reports, 0, scans.tasks.__getitem__, last):
            return stage
        heads = Pull(piles.PREFERRED.end, (0, 1), name="heads")
    task = msgspec.structs.replace(task, pulls=(*task.pulls, heads), params=_encode((regions, points)))
    return Stage(name="map", round=0, tasks=(task,), reason=f"up to {regions:,} regions, and {count:,} piles")


def _in_rounds(job: Job, reports: Reports, points: int) -> Stage | None:
    regions, ranges, partitions = _regions_for(points), numbering.ranges_for(points), (0, len(job.rows))
    loads = msgspec.msgpack.decode(reports["map"][0], type=list[int])
    map_bytes = 16 * job.schema.dim * (regions + piles.PROBES)
    scan = Task(index=0, pulls=(_MAP,), params=_encode(ranges), memory=map_bytes)

    def of_regions(index: int, load: int) -> Task:
        return Task(
            index=index,
            pulls=(Pull("route", partitions, (index, index + 1), name="rows"),),
            params=_encode(ranges),
            memory=by_region.memory_for(job, load + load // 2),
            seconds=load * _seconds(job, points // regions),
        )

    def of_range(index: int, *pulls: Pull) -> Task:
        rows = points // ranges
        memory = offers.OFFER_BYTES * rows + 2**24
        return Task(index=index, pulls=pulls, params=_encode(ranges), memory=memory, seconds=5e-7 * rows)

    def choosing(index: int) -> Task:
        sources = ("probe", partitions), ("cover", (0, len(loads)))
        return of_range(index, *(Pull(*source, (index, index + 1), name="offers") for source in sources))

    def settling(index: int) -> Task:
        return of_range(
            index,
            Pull("choose", (index, index + 1), (ranges, ranges + 1), name="choices"),
            Pull("choose", (0, ranges), (index, index + 1), name="claims"),
            Pull("probe", partitions, (ranges + index, ranges + index + 1), name="probed"),
        )

    if "route" not in reports:
        # Outputs that join may take a second hop, which pays only if the pieces are small.
        joins = share_bytes(job, sum(loads)) < _SMALL_PIECE * len(loads) * len(job.rows)
        return on_shares(job, "route", 1, scan, 4 + 2 * atlas.VISITS, _seconds(job, regions), joins)
    if "probe" not in reports:
        return on_shares(job, "probe", 2, scan, 4, _seconds(job, piles.PROBES))
    if "cover" not in reports:
        return Stage(name="cover", round=2, tasks=tuple(map(of_regions, range(len(loads)), loads)))
    if "choose" not in reports:
        return Stage(name="choose", round=3, tasks=tuple(map(choosing, range(ranges))))
    if (chosen := numbering.total(reports["choose"])) != points:
        raise Error(f"{chosen:,} rows came back of {points:,}, so the job gives no answer")
    if "settle" not in reports:
        return Stage(name="settle", round=3, tasks=tuple(map(settling, range(ranges))))
    return None


def _seconds(job: Job, others: int) -> float:
    """To encode a row, and compare it with so many."""
    return job.schema.dim * (others + 1_000) / _PRODUCTS


_TASKS = {
    "count": sampling.count,
    "sample": lambda job, task, inputs: sampling.sample(job, task, own_rows(job, task, inputs)),
    "piles": piles.find_heads,
    "map": by_region.draw_map,
    "route": by_region.route,
    "probe": piles.probe,
    "cover": by_region.cover_regions,
    "choose": offers.choose,
    "settle": offers.settle,
}


def run_task(job: Job, stage: str, task: Task, inputs: Inputs) -> Output:
    if stage in _TASKS:
        return _TASKS[stage](job, task, inputs)
    return piles.PREFERRED.run_task(job, stage, task, inputs)


def _attributes(job: Job) -> set[str]:
    return columns_read(job.request) | ({job.options["prefer"]} if prefers(job) else set())


KIND = Kind(next_stage, run_task, with_seed, _attributes, options=Options, figures=offers.figures)
