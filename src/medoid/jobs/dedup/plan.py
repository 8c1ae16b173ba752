"""The stages of `dedup`.

prepare   count, sample, piles, prefer, map
round 1   probe     the rows in piles are offered their heads
          route     each other row goes to its regions
round 2   cover     each region offers its picks
round 3   choose    each row takes its best offer, and claims that row
          settle    the rows that are claimed are kept

If regions would keep too many rows, the stages of `in_one` take the place of "route" and "cover".
"""

import math

import msgspec

from medoid.errors import Error
from medoid.jobs.dedup import borders, by_region, in_one, offers, piles
from medoid.jobs.dedup.options import Options, own_rows, prefers
from medoid.jobs.kind import Kind
from medoid.jobs.regions import atlas, numbering, sampling
from medoid.jobs.regions.sampling import on_shares
from medoid.jobs.regions.stages import (
    ID_COPIES,
    in_small_pieces,
    of_regions,
    on_sample,
    routing,
    seconds_for,
    with_map,
    with_room,
)
from medoid.jobs.request import columns_read, with_seed
from medoid.jobs.sweep import FAN_IN, share_bytes
from medoid.jobs.tasks import OUTPUT_COPIES, Inputs, Job, Output, Pull, Reports, Stage, Task

REGION_ROWS = 4_096
"""At least. Smaller regions would be quicker, but more copies would lie across their borders."""
_LEAST_REGIONS = 8  # with fewer, nearly every row would visit nearly all
_USUAL_ID_BYTES = 64
_encode = msgspec.msgpack.encode


def regions_for(points: int) -> int:
    regions = points // max(REGION_ROWS, math.isqrt(points))
    return regions if regions >= _LEAST_REGIONS else 1


def _sample_size(points: int) -> int:
    return max(atlas.sample_size(regions_for(points)), piles.LEAST_SAMPLE) + piles.PROBES


def next_stage(job: Job, reports: Reports) -> Stage | None:
    if stage := sampling.next_stage(job, reports, _sample_size):
        return stage
    points = sampling.points(job, reports)
    return _in_rounds(job, reports, points) if "map" in reports else _preparing(job, reports, points)


def _preparing(job: Job, reports: Reports, points: int) -> Stage:
    regions, sampled = regions_for(points), min(_sample_size(points), points)
    task = on_sample(job, sampled, regions, sampling.id_bytes(job, reports), regions)
    if "piles" not in reports:
        return Stage(name="piles", round=0, tasks=(task,))
    heads, count = Pull("piles", (0, 1), name="heads"), numbering.total(reports["piles"])
    if count and prefers(job):
        size = share_bytes(job, count)
        scans = on_shares(
            job, "", 0, Task(index=0, pulls=(heads,), memory=4 * size), 4, seconds_for(job, count)
        )
        last = Task(index=0, memory=3 * FAN_IN * size + 2**24)
        if stage := piles.PREFERRED.next_stage(job, reports, 0, scans.tasks.__getitem__, last):
            return stage
        heads = Pull(piles.PREFERRED.end, (0, 1), name="heads")
    task = msgspec.structs.replace(task, pulls=(*task.pulls, heads), params=_encode((regions, points)))
    return Stage(name="map", round=0, tasks=(task,), reason=f"up to {regions:,} regions, and {count:,} piles")


def _in_rounds(job: Job, reports: Reports, points: int) -> Stage | None:
    regions, id_bytes, partitions = regions_for(points), sampling.id_bytes(job, reports), (0, len(job.rows))
    ranges = numbering.ranges_for(points * max(1, id_bytes // _USUAL_ID_BYTES))

    def of_range(index: int, *pulls: Pull) -> Task:
        rows = points // ranges
        memory = max(offers.OFFER_BYTES * rows, (ID_COPIES + OUTPUT_COPIES) * offered // ranges) + 2**24
        return Task(index=index, pulls=pulls, params=_encode(ranges), memory=memory, seconds=5e-7 * rows)

    def choosing(index: int) -> Task:
        pulls = (Pull(each, (0, len(reports[each])), (index, index + 1), name="offers") for each in sources)
        return of_range(index, *pulls)

    def settling(index: int) -> Task:
        return of_range(
            index,
            Pull("choose", (index, index + 1), (ranges, ranges + 1), name="choices"),
            Pull("choose", (0, ranges), (index, index + 1), name="claims"),
            Pull("probe", partitions, (ranges + index, ranges + index + 1), name="probed"),
        )

    has_choice = regions > 1 and borders.may_do_without(job, points)
    if "probe" not in reports:
        scan = msgspec.structs.replace(with_map(job, regions), params=_encode((ranges, has_choice)))
        stage = on_shares(job, "probe", 1, scan, 4, seconds_for(job, piles.PROBES))
        return with_room(stage, ID_COPIES * id_bytes, job.rows)
    sizes, copies = zip(*map(msgspec.msgpack.decode, reports["probe"]), strict=True)
    if has_choice and borders.cost_too_much(copies, points, numbering.total(reports["piles"])):
        sources, offering = [in_one.END], in_one.next_stage(job, reports, ranges)
    else:
        sources, offering = ["probe", "cover"], _by_region(job, reports, points, ranges)
    if offering:
        return offering
    offered = sum(sizes) + numbering.total(reports[sources[-1]])
    if "choose" not in reports:
        return Stage(name="choose", round=3, tasks=tuple(map(choosing, range(ranges))), joins=True)
    if (chosen := numbering.total(reports["choose"])) != points:
        raise Error(f"{chosen:,} rows came back of {points:,}, so the job gives no answer")
    if "settle" not in reports:
        return Stage(name="settle", round=3, tasks=tuple(map(settling, range(ranges))))
    return None


def _by_region(job: Job, reports: Reports, points: int, ranges: int) -> Stage | None:
    regions, id_bytes = regions_for(points), sampling.id_bytes(job, reports)
    loads = msgspec.msgpack.decode(reports["map"][0], type=list[int])
    if "route" not in reports:
        return routing(job, regions, loads, id_bytes)
    if "cover" in reports:
        return None
    task = Task(index=0, params=_encode((ranges, regions == 1)))
    tasks = of_regions(job, task, loads, by_region.memory_for, points // regions)
    stage = Stage(name="cover", round=2, tasks=tasks, joins=in_small_pieces(64 * points, len(loads), ranges))
    return with_room(stage, 3 * ID_COPIES * id_bytes, loads)  # an offer has two IDs


_TASKS = {
    **in_one.TASKS,
    "count": sampling.count,
    "sample": lambda job, task, inputs: sampling.sample(job, task, inputs, own_rows(job, task, inputs)),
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


KIND = Kind(
    next_stage, run_task, with_seed, _attributes, moves_all_rows=True, options=Options, figures=offers.figures
)
