"""The third round: each region hears which of its arrivals are kept, and gives its own rows the nearest.

A nearer kept row may be elsewhere. A few random rows, the *probes*, meet all kept rows, and show by how much.
"""

import math
from collections.abc import Sequence
from typing import Any

import msgspec
import numpy as np
import pyarrow as pa

from medoid.jobs.downsample.linking import memory_for
from medoid.jobs.parts import pack, unpack
from medoid.jobs.regions import atlas
from medoid.jobs.regions.numbering import ROW
from medoid.jobs.tasks import Inputs, Job, Output, Task, text_bytes
from medoid.kernels import exact
from medoid.kernels.codes import total
from medoid.rows.schema import ID, VECTOR, to_matrix

ROUNDS = 3


class Tally(msgspec.Struct, frozen=True, array_like=True):
    points: int
    kept: int
    value: float
    best: bytes
    """Each probe's score by the nearest of these kept rows, in float64."""
    assigned: dict[int, float]
    """By their places, the scores of the probes that are among these rows."""


def assign(job: Job, task: Task, inputs: Inputs) -> Output:
    """It reports how many rows it has, how many are kept, and the bytes of the IDs in its answer."""
    rows, probes, threads = inputs.joined("rows"), unpack(inputs.table("map"))["probes"], inputs.threads
    inputs.require(memory_for(job, len(rows)))
    rows = rows.combine_chunks()
    vectors, numbers, pick = to_matrix(rows[VECTOR]), rows[ROW].to_numpy(), np.arange(len(rows))
    is_kept = np.isin(numbers, inputs.joined("kept")[ROW].to_numpy())
    for own, visitors in atlas.arrivals(rows):
        sites, dropped = np.append(own[is_kept[own]], visitors[is_kept[visitors]]), own[~is_kept[own]]
        pick[dropped] = sites[_nearest(vectors[dropped], vectors[sites], threads).nearest]
    own = np.flatnonzero(rows[atlas.SLOT].to_numpy() % 2 == 0)
    kept, similarity = is_kept[own], np.ones(len(own))
    similarity[~kept] = exact.cosines(vectors, own[~kept], vectors, pick[own[~kept]], threads)
    ids = rows[ID].take(own)
    answer = {"id": ids, "kept": kept, "representative": (others := inputs.repeat(rows[ID], pick[own], ids))}

    best = _nearest(to_matrix(probes[VECTOR]), vectors[own[kept]], threads).closeness.clip(0)
    assigned = np.full(len(probes), np.nan)
    _, row, probe = np.intersect1d(numbers[own], probes[ROW].to_numpy(), True, True)
    assigned[probe] = similarity[row].clip(0)
    parts = {
        "rows": pa.table(answer | {"similarity": similarity, ROW: numbers[own]}),
        "probes": pa.table({"best": best, "assigned": assigned}),
    }
    report = len(own), int(kept.sum()), text_bytes(ids) + text_bytes(others)
    return Output(pack(parts), msgspec.msgpack.encode(report), np.arange(2))


def _nearest(points: np.ndarray, sites: np.ndarray, threads: int) -> exact.Cover:
    return exact.nearest_above(points, sites, np.full(len(points), -np.inf), threads)


def gather(job: Job, task: Task, inputs: Inputs) -> Output:
    """Joins some tasks' rows into one part of the answer."""
    parts = [unpack(table) for table in inputs.tables("parts")]
    rows = pa.concat_tables(each["rows"] for each in parts).sort_by(ROW).drop_columns(ROW)
    best, assigned = (
        np.fmax.reduce([each["probes"][name].to_numpy() for each in parts]) for name in ("best", "assigned")
    )
    own = {place: score for place, score in enumerate(assigned.tolist()) if not math.isnan(score)}
    value = total(rows["similarity"].to_numpy().clip(0))
    tally = Tally(len(rows), int(rows["kept"].to_numpy().sum()), value, best.tobytes(), own)
    return Output(rows, msgspec.msgpack.encode(tally))


def figures(job: Job, reports: Sequence[bytes]) -> dict[str, Any]:
    tallies = [msgspec.msgpack.decode(report, type=Tally) for report in reports]
    points, value = sum(each.points for each in tallies), math.fsum(each.value for each in tallies)
    best = np.max([np.frombuffer(each.best) for each in tallies], axis=0).clip(max=1).tolist()
    missed = [max(best[place] - score, 0) for each in tallies for place, score in each.assigned.items()]
    tried = max(len(missed), 1)
    mean = math.fsum(missed) / tried
    variance = math.fsum((each - mean) * (each - mean) for each in missed) / max(tried - 1, 1)
    return {
        "rounds": ROUNDS,
        "points": points,
        "rows": points,
        "kept": sum(each.kept for each in tallies),
        "assigned_value": value,
        "value_estimate": value + points * mean,
        "value_error": math.sqrt(variance * points * (points - len(missed)) / tried),
    }
