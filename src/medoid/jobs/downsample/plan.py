"""The stages of `downsample`.

prepare   count, sample, map
round 1   route     each row goes to its regions
round 2   link      each region sends its rows' edges to their districts
          rank      if there are several, each reports its gains
round 3   pick      each district tells the regions which rows it keeps
          assign    each region gives its own rows their representatives
          gather    those rows are joined into the parts of the answer
"""

import itertools
import math

import msgspec
import numpy as np

from medoid.errors import Error
from medoid.jobs.downsample import assigning, edges, linking, picking
from medoid.jobs.downsample.options import Options, rows_to_keep
from medoid.jobs.kind import Kind
from medoid.jobs.regions import atlas, numbering, sampling
from medoid.jobs.regions.stages import (
    ID_COPIES,
    MAP,
    in_small_pieces,
    of_regions,
    on_sample,
    routing,
    with_room,
)
from medoid.jobs.request import with_seed
from medoid.jobs.tasks import OUTPUT_COPIES, Inputs, Job, Output, Pull, Reports, Stage, Task

REGION_ROWS = 4_096
"""At least. Short vectors get larger regions, since they can afford to miss fewer neighbours."""
_REGION_NUMBERS = 1 << 21
_LEAST_REGIONS = 8
_ROW_BYTES = 512  # in a part of the answer, beside its IDs
_GATHERED_COPIES = OUTPUT_COPIES + 2
_encode = msgspec.msgpack.encode


def _regions_for(job: Job, points: int) -> int:
    if points < (most := _LEAST_REGIONS * REGION_ROWS):
        return 1
    rows = max(min(_REGION_NUMBERS // job.schema.dim, most), REGION_ROWS, math.isqrt(points))
    return max(points // rows, _LEAST_REGIONS)


def next_stage(job: Job, reports: Reports) -> Stage | None:
    def sample_size(points: int) -> int:
        rows_to_keep(job, points)  # refuses before the work
        return max(atlas.sample_size(_regions_for(job, points)), linking.PROBES)

    if stage := sampling.next_stage(job, reports, sample_size):
        return stage
    regions = _regions_for(job, points := sampling.points(job, reports))
    id_bytes = sampling.id_bytes(job, reports)
    if "map" not in reports:
        task = on_sample(job, min(sample_size(points), points), regions, id_bytes, (regions, points))
        return Stage(name="map", round=0, tasks=(task,), reason=f"up to {regions:,} regions")
    loads, keep = msgspec.msgpack.decode(reports["map"][0], type=list[int]), rows_to_keep(job, points)
    districts, size = linking.districts_of(loads), points // regions
    if "route" not in reports:
        return routing(job, regions, loads, id_bytes)
    if "link" not in reports:
        task = Task(index=0, params=_encode((keep / max(points, 1), int(districts[-1]) + 1)))
        tasks = of_regions(job, task, loads, linking.memory_for, size + 10_000)
        joins = in_small_pieces(16 * linking.EDGES * sum(loads), len(loads), int(districts[-1]) + 1)
        return with_room(Stage(name="link", round=2, tasks=tasks, joins=joins), ID_COPIES * id_bytes, loads)
    if "pick" not in reports:
        return _of_districts(reports, loads, districts, keep)
    if "assign" not in reports:
        kept = Pull("pick", (0, len(reports["pick"])), name="kept")
        tasks = of_regions(job, Task(index=0, pulls=(MAP,)), loads, linking.memory_for, size // 4, kept)
        return with_room(Stage(name="assign", round=3, tasks=tasks), 2 * ID_COPIES * id_bytes, loads)
    return None if "gather" in reports else _gathering(reports, points, keep)


def _of_districts(reports: Reports, loads: list[int], districts: np.ndarray, keep: int) -> Stage:
    linked = [msgspec.msgpack.decode(report, type=linking.Linked) for report in reports["link"]]
    lists, listed = sum(each.lists for each in linked), sum(each.edges for each in linked)
    parts = (np.bincount(districts, loads) / max(sum(loads), 1)).tolist()
    likely, _ = edges.cut([each.levels for each in linked], keep)

    def task(index: int, params: object) -> Task:
        return Task(
            index=index,
            pulls=(MAP, Pull("link", (0, len(loads)), (index, index + 1), name="edges")),
            params=_encode(params),
            memory=picking.memory_for(int(parts[index] * lists), int(parts[index] * listed)),
            seconds=2e-7 * parts[index] * listed,
        )

    if len(parts) > 1 and "rank" not in reports:
        return Stage(name="rank", round=2, tasks=tuple(task(index, likely) for index in range(len(parts))))
    ranked = list(map(msgspec.msgpack.decode, reports.get("rank", ())))
    last, shares = edges.cut(ranked, keep) if ranked else (0, [keep])
    tasks = (task(index, (likely, last, share, len(loads))) for index, share in enumerate(shares))
    return Stage(name="pick", round=3, tasks=tuple(tasks), joins=True)


def _gathering(reports: Reports, points: int, keep: int) -> Stage:
    rows, kept, text = np.array([msgspec.msgpack.decode(report) for report in reports["assign"]]).T
    if (rows.sum(), kept.sum()) != (points, keep):
        raise Error(f"{kept.sum():,} of {rows.sum():,} rows were kept, and not {keep:,} of {points:,}")
    part = (rows.cumsum() - rows) * numbering.ranges_for(points) // max(points, 1)
    bounds = [*np.flatnonzero(np.diff(part, prepend=-1)).tolist(), len(rows)]

    def task(index: int, run: tuple[int, int]) -> Task:
        count, pull = int(rows[slice(*run)].sum()), Pull("assign", run, (0, 1), name="parts")
        memory = _ROW_BYTES * count + _GATHERED_COPIES * int(text[slice(*run)].sum()) + 2**24
        return Task(index=index, pulls=(pull,), memory=memory, seconds=2e-7 * count)

    return Stage(
        name="gather", round=3, tasks=tuple(itertools.starmap(task, enumerate(itertools.pairwise(bounds))))
    )


_TASKS = {
    "count": sampling.count,
    "sample": lambda job, task, inputs: sampling.sample(
        job, task, inputs, numbering.counted(job, task, inputs)
    ),
    "map": linking.draw_map,
    "route": linking.route,
    "link": linking.link,
    "rank": picking.rank,
    "pick": picking.pick,
    "assign": assigning.assign,
    "gather": assigning.gather,
}


def run_task(job: Job, stage: str, task: Task, inputs: Inputs) -> Output:
    return _TASKS[stage](job, task, inputs)


KIND = Kind(next_stage, run_task, with_seed, moves_all_rows=True, options=Options, figures=assigning.figures)
