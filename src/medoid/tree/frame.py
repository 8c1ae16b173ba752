"""A snapshot's frame: the cells of space by which leaves route, fitted to the rows with the lowest hashes.

Cells are numbered so that any run of them is a compact region.
"""

import msgspec
import numpy as np
import pyarrow as pa

from medoid.jobs.tasks import Inputs, Job, Output, Pull, Reports, Stage, Task
from medoid.kernels.codes import Space, embed, group_sums
from medoid.kernels.search import distances, nearest
from medoid.rows.schema import VECTOR, from_matrix, to_matrix

_MAX_CELLS = 1024
_MAX_NUMBERS = 1 << 19  # in all centres together, which every leaf receives
_ROWS_PER_CELL = 32
_STEPS = 6


def cell_count(job: Job) -> int:
    return max(1, min(_MAX_CELLS, _MAX_NUMBERS // job.schema.dim, sum(job.rows) // _ROWS_PER_CELL))


def frame_stage(job: Job, reports: Reports) -> Stage | None:
    if "frame" in reports:
        return None
    wanted = cell_count(job) * _ROWS_PER_CELL
    memory = 32 * wanted * job.schema.dim + (32 << 20)
    if "draw" in reports:
        pull = Pull("draw", (0, len(reports["draw"])))
        return Stage(name="frame", round=0, tasks=(Task(index=0, pulls=(pull,), memory=memory, seconds=0.2),))
    tasks: list[Task] = []
    for partition, rows in enumerate(job.rows):
        params = msgspec.msgpack.encode(wanted)
        tasks.append(Task(index=partition, partition=partition, params=params, memory=memory, seconds=0.01))
        if (wanted := wanted - rows) <= 0:
            break
    return Stage(name="draw", round=0, tasks=tuple(tasks))


def run_frame(job: Job, stage_name: str, task: Task, inputs: Inputs) -> Output:
    if stage_name == "draw":
        assert inputs.share is not None
        first = to_matrix(inputs.share[VECTOR][: msgspec.msgpack.decode(task.params)])
        return Output(pa.table({VECTOR: from_matrix(first.copy())}))
    sample = to_matrix(pa.concat_tables(inputs.pulled[0])[VECTOR])
    if not len(sample):
        return Output(
            pa.table({"unit": pa.array([], pa.bool_()), "centre": from_matrix(embed(sample, False))})
        )
    # Objectives see either directions or the vectors as stored. One set of cells does for both if they agree.
    lengths_differ = np.abs(embed(sample, True) - embed(sample, False)).max() > 0.01
    views = (True, False) if lengths_differ else (True,)
    centres = np.concatenate([_fit(sample, unit, cell_count(job), inputs.threads) for unit in views])
    return Output(pa.table({"unit": np.repeat(views, cell_count(job)), "centre": from_matrix(centres)}))


def cells_of(frame: pa.Table, vectors: np.ndarray, unit: bool, threads: int) -> tuple[np.ndarray, np.ndarray]:
    """The cell of each stored vector, and the squared distance to its centre."""
    centres, for_unit = to_matrix(frame["centre"]), frame["unit"].to_numpy()
    centres = centres[for_unit == (unit or for_unit.all())]
    space = Space(unit, Space.around(centres, False).centre)
    return nearest(space.encode(vectors, threads), space.encode_means(centres), threads)


def _fit(sample: np.ndarray, unit: bool, cells: int, threads: int) -> np.ndarray:
    """The centres of a k-means clustering, neighbours side by side."""
    space = Space.around(sample, unit)
    codes, centres = space.encode(sample, threads), embed(sample[:cells], unit)
    for _ in range(_STEPS):
        cell = nearest(codes, space.encode_means(centres), threads)[0]
        counts = np.bincount(cell, minlength=cells)
        used = counts > 0
        centres[used] = group_sums(sample, unit, cell, cells, None, threads)[0][used] / counts[used, None]
    sites = space.encode_means(centres)
    return centres[_ward_order(distances(sites, sites, threads), np.maximum(counts, 1))]


def _ward_order(distance: np.ndarray, counts: np.ndarray) -> list[int]:
    """The leaves of Ward's dendrogram from left to right, by the nearest-neighbour chain."""
    size = counts.astype(np.float64)
    distance = np.nan_to_num(np.maximum(distance, distance.T), nan=0)
    cost = distance * (size * size[:, None] / (size + size[:, None]))
    np.fill_diagonal(cost, np.inf)
    members = {cell: [cell] for cell in range(len(size))}
    chain: list[int] = []
    while len(members) > 1:
        chain = chain or [next(iter(members))]
        last = chain[-1]
        best = int(cost[last].argmin())
        if len(chain) == 1 or cost[last, best] < cost[last, chain[-2]]:
            chain.append(best)
            continue
        gone, kept = chain.pop(), chain.pop()
        joined = (size[gone] + size) * cost[gone] + (size[kept] + size) * cost[kept] - size * cost[gone, kept]
        size[kept] += size[gone]
        cost[kept] = cost[:, kept] = joined / (size[kept] + size)
        cost[:, gone] = np.inf
        members[kept] += members.pop(gone)
    return members.popitem()[1]
