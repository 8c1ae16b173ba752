"""The stages of `dedup --update`. Kept rows that are unchanged are *settled*, and those to judge are *open*.

prepare   sift      counts both, and samples them
          chart     draws regions
round 1   send      each settled row goes to its own region, and each open row to those near it
round 2   meet      each region offers its settled rows to its visitors
          claim     each open row takes its best offer
then      the stages of a whole dedup, on the open rows that had no offer, and "answer"

Settled rows are never compared with each other, which is where the time of a whole job goes.
"""

import math
from collections.abc import Sequence
from dataclasses import replace as with_fields
from functools import cache
from typing import Any

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from medoid.errors import Error
from medoid.jobs.dedup import plan as whole
from medoid.jobs.dedup.copies import Rows
from medoid.jobs.dedup.offers import ROUNDS
from medoid.jobs.dedup.options import RANK, finder_of, own_rows, prefers
from medoid.jobs.kind import Kind
from medoid.jobs.parts import pack, unpack
from medoid.jobs.regions import atlas, numbering, sampling
from medoid.jobs.regions.atlas import SLOT, Atlas
from medoid.jobs.regions.numbering import ROW
from medoid.jobs.regions.stages import (
    ID_COPIES,
    in_small_pieces,
    on_sample,
    rows_bytes,
    seconds_for,
    with_room,
)
from medoid.jobs.shares import eligible, standing
from medoid.jobs.sweep import USUAL_ID
from medoid.jobs.tasks import Inputs, Job, Output, Pull, Reports, Stage, Task, text_bytes
from medoid.jobs.update.lapsed import GONE
from medoid.kernels.codes import Space
from medoid.rows.schema import ARROW_TYPES, ID, VECTOR, to_matrix

_OWN = "sift", "chart", "send", "meet", "claim"
_OWN_ROUNDS = 2
_SAMPLED = 48  # rows for a region
_LARGEST_REGION = 100_000
_MOST_VISITS = 8
_CENTRED_ON = 64  # rows of a region, whose order is random
_CLAIM_BYTES = 64 << 20  # of vectors
_encode, _decode = msgspec.msgpack.encode, msgspec.msgpack.decode


def next_stage(job: Job, reports: Reports) -> Stage | None:
    if "answer" in reports:
        return None
    if "sift" not in reports:
        sampled = _SAMPLED * whole.regions_for(rows := sum(job.rows))
        return _on_shares(job, "sift", 0, Task(index=0, params=_encode(sampled / max(rows, 1))), 3, 0, True)
    settled, opened, size, sampled = map(sum, zip(*map(_decode, reports["sift"]), strict=True))
    points, id_bytes = settled + opened, max(size // max(settled + opened, 1) - USUAL_ID, 0)
    if not opened:
        return _answering([Task(index=0)])
    # A settled row meets all the centres, and its region's visitors. So few open rows need few regions.
    regions = min(whole.regions_for(points), max(2 * math.isqrt(opened), points // _LARGEST_REGION))
    if "chart" not in reports:
        task = on_sample(job, sampled, regions, id_bytes, (regions, points))
        task = replace(task, pulls=(Pull("sift", (0, len(job.rows)), (0, 1), name="sample"),))
        return Stage(name="chart", round=0, tasks=(task,), reason=f"{opened:,} rows to judge")
    loads, partitions = _decode(reports["chart"][0]), (0, len(job.rows))
    ranges = max(numbering.ranges_for(opened), -(-rows_bytes(job, opened) // (8 * _CLAIM_BYTES)))
    visits = min(max(settled // opened, atlas.VISITS), _MOST_VISITS)
    if "send" not in reports:
        task = Task(index=0, pulls=(Pull("chart", (0, 1), name="map"),), params=_encode((ranges, visits)))
        joins = in_small_pieces(rows_bytes(job, points) // 4, len(job.rows), len(loads) + ranges)
        copies = 6 + 2 * -(-visits * opened // points)
        stage = _on_shares(job, "send", 1, task, copies, regions, joins)
        return with_room(stage, copies * id_bytes, job.rows)

    def pulling(index: int, rows: int, others: int, *pulls: Pull) -> Task:
        memory = rows_bytes(job, rows) + ID_COPIES * id_bytes * rows
        seconds = rows * seconds_for(job, others)
        return Task(index=index, pulls=pulls, params=_encode(ranges), memory=memory, seconds=seconds)

    def sent(bucket: int) -> Pull:
        return Pull("send", partitions, (bucket, bucket + 1), name="rows")

    if "meet" not in reports:
        tasks = (
            pulling(index, load, visits * opened // regions, sent(index)) for index, load in enumerate(loads)
        )
        return Stage(
            name="meet", round=2, tasks=tuple(tasks), joins=in_small_pieces(64 * opened, len(loads), ranges)
        )
    if "claim" not in reports:
        offers = (Pull("meet", (0, len(loads)), (index, index + 1), name="offers") for index in range(ranges))
        tasks = (
            pulling(at, opened // ranges, 0, sent(len(loads) + at), each) for at, each in enumerate(offers)
        )
        return Stage(name="claim", round=2, tasks=tuple(tasks))
    dropped, left = zip(*map(_decode, reports["claim"]), strict=True)
    if (came := sum(dropped) + sum(left)) != opened:
        raise Error(f"{came:,} rows came back of {opened:,}, so the job gives no answer")
    if sum(left) and (later := _among_the_rest(job, reports, left)):
        return later
    sources = [Pull("claim", (index, index + 1), (0, 1), name="dropped") for index in range(ranges)]
    sources += [Pull("settle", (at, at + 1), name="judged") for at in range(len(reports.get("settle", ())))]
    most = opened // min(ranges, numbering.ranges_for(opened))
    return _answering([pulling(index, most, 0, each) for index, each in enumerate(sources)])


def _on_shares(job: Job, name: str, round: int, task: Task, copies: int, others: int, joins: bool) -> Stage:
    task = replace(task, attachments=(GONE,), memory=16 * job.schema.dim * others + 8 * job.attachments[GONE])
    return sampling.on_shares(job, name, round, task, copies, seconds_for(job, others), joins)


def _answering(tasks: list[Task]) -> Stage:
    return Stage(name="answer", round=_OWN_ROUNDS + ROUNDS, tasks=tuple(tasks))


def _of_the_rest(job: Job, left: Sequence[int]) -> Job:
    """A whole dedup, whose partitions are the outputs of "claim"."""
    options = job.options | ({"prefer": RANK} if prefers(job) else {})
    request = replace(job.request, where=None)
    return replace(job, request=request, rows=tuple(left), attachments={}, options=options)


def _among_the_rest(job: Job, reports: Reports, left: Sequence[int]) -> Stage | None:
    own = {name: each for name, each in reports.items() if name not in _OWN}
    if not (stage := whole.next_stage(_of_the_rest(job, left), own)):
        return None
    order = cache(lambda params: _encode((left, params)))

    def supplied(task: Task) -> Task:
        if (at := task.partition) is not None:
            task = replace(
                task, partition=None, pulls=(*task.pulls, Pull("claim", (at, at + 1), (1, 2), name="share"))
            )
        return replace(task, params=order(task.params))

    tasks = tuple(map(supplied, stage.tasks))
    return replace(stage, tasks=tasks, round=stage.round + _OWN_ROUNDS, adds=False)


def _sorted_out(job: Job, task: Task, inputs: Inputs) -> tuple[pa.Table, np.ndarray, np.ndarray]:
    """All the share's rows, and the places of the settled and of the open ones."""
    share, passes = inputs.share, eligible.counted(job, inputs)
    assert share is not None
    stands = ~standing.Standing.of(job, share, passes).opened
    kept, named = stands & share[standing.KEPT].fill_null(False).to_numpy(), share[standing.REPRESENTATIVE]
    named = named.take(dropped := np.flatnonzero(stands & ~kept & standing.naming_others(share[ID], named)))
    distinct = pa.table({ID: named.unique()})
    lost = distinct[ID].filter(eligible.has_id(distinct, inputs.attachments[GONE].column(0)))
    stands[dropped[pc.is_in(named, lost.combine_chunks()).to_numpy()]] = False
    rows = own_rows(replace(job, request=replace(job.request, where=None)), task, inputs)
    return rows, np.flatnonzero(passes & kept), np.flatnonzero(passes & ~stands)


def _sift(job: Job, task: Task, inputs: Inputs) -> Output:
    rows, settled, opened = _sorted_out(job, task, inputs)
    places = np.sort(np.append(settled, opened))
    draws = numbering.lots(job, ~rows[ROW].to_numpy()[places])
    sample = rows.select([VECTOR, ROW]).take(places[draws <= _decode(task.params) * 2.0**64])
    report = len(settled), len(opened), text_bytes(rows[ID], places), len(sample)
    return Output(sample, _encode(report), np.array([0, len(sample)]))


def _chart(job: Job, task: Task, inputs: Inputs) -> Output:
    (regions, points), sample = _decode(task.params), to_matrix(sampling.shuffled(job, inputs)[VECTOR])
    drawn = atlas.draw(sample, min(regions, len(sample) // 8), points, 0, inputs.threads)
    return Output(pack(drawn.parts()), _encode(drawn.loads.tolist()))


def _send(job: Job, task: Task, inputs: Inputs) -> Output:
    """A bucket for each task of regions, and then one for each range, with its open rows."""
    (ranges, visits), drawn = _decode(task.params), Atlas.of(unpack(inputs.table("map")))
    (rows, settled, opened), threads = _sorted_out(job, task, inputs), inputs.threads
    vectors, numbers = to_matrix(rows[VECTOR]), rows[ROW].to_numpy()[opened]
    host, home = drawn.all_shards_at_home(vectors[settled], threads)
    reach, lots = finder_of(job, threads).reach, numbering.lots(job, numbers)
    guest, visited = drawn.visited(vectors[opened], lots, reach, visits, threads)
    last = len(drawn.loads) + numbering.range_of(job, numbers, ranges)
    bucket = np.concatenate([drawn.task[home], drawn.task[visited], last])
    order, offsets = numbering.by_bucket(bucket, len(drawn.loads) + ranges)
    places = np.concatenate([settled[host], opened[guest], opened])[order]
    inputs.require(rows_bytes(job, len(places)))
    slots = np.concatenate([2 * home, 2 * visited + 1, np.zeros(len(opened), int)])[order]
    return Output(rows.take(places).append_column(SLOT, pa.array(slots, pa.int32())), offsets=offsets)


def _meet(job: Job, task: Task, inputs: Inputs) -> Output:
    rows, finder = inputs.joined("rows"), finder_of(job, inputs.threads)
    inputs.require(rows_bytes(job, len(rows)))
    vectors, rank, nobody = to_matrix(rows[VECTOR]), rows[RANK].to_numpy(), np.empty(0, np.int64)
    found = [(nobody, nobody, np.empty(0))]
    for own, visitors in atlas.arrivals(rows):
        if len(visitors):
            space = Space.around(vectors[own[:_CENTRED_ON]], True)
            own = own[np.argsort(~rank[own], kind="stable")]
            guests, hosts = (Rows.of(vectors[each], space, inputs.threads) for each in (visitors, own))
            # A row may be dropped only for one that ranks no lower.
            ends = (~rank[own]).searchsorted(~rank[visitors], "right")
            guest, host, cosine = finder.nearest_among(guests, hosts, ends)
            found.append((visitors[guest], own[host], cosine))
    guest, host, cosine = map(np.concatenate, zip(*found, strict=True))
    numbers, ranges = rows[ROW].to_numpy()[guest], _decode(task.params)
    offers = pa.table({ROW: numbers, "representative": inputs.repeat(rows[ID], host), "similarity": cosine})
    return numbering.in_buckets(offers, numbering.range_of(job, numbers, ranges), ranges)


def _claim(job: Job, task: Task, inputs: Inputs) -> Output:
    """A bucket with the rows that take an offer, and one with the rest. It reports their sizes."""
    rows, offers = inputs.joined("rows").drop_columns(SLOT), inputs.joined("offers")
    numbers, offered = rows[ROW].to_numpy(), offers[ROW].to_numpy()
    order = np.lexsort((-offers["similarity"].to_numpy(), offered))
    best, choice = order[np.diff(offered[order], prepend=-1) != 0], np.full(len(rows), -1)
    choice[numbers.searchsorted(offered[best])] = best
    for name in "representative", "similarity":
        rows = rows.append_column(name, offers[name].take(pa.array(choice, mask=choice < 0)))
    return numbering.in_buckets(rows, (choice < 0).astype(np.int64), 2, (len(best), len(rows) - len(best)))


def _answer(job: Job, task: Task, inputs: Inputs) -> Output:
    ids = pa.array([], ARROW_TYPES[job.schema.id_type])
    table = pa.table({"id": ids, "kept": np.zeros(0, bool), "representative": ids, "similarity": np.zeros(0)})
    if inputs.pulls("judged"):
        table = inputs.table("judged")
    elif inputs.pulls("dropped"):
        rows = inputs.table("dropped")
        values = [rows[ID], np.zeros(len(rows), bool), rows["representative"], rows["similarity"]]
        table = pa.table(values, schema=table.schema)
    return Output(table, _encode((len(table), int(np.count_nonzero(table["kept"].to_numpy())))))


_TASKS = dict(zip([*_OWN, "answer"], [_sift, _chart, _send, _meet, _claim, _answer], strict=True))


def run_task(job: Job, stage: str, task: Task, inputs: Inputs) -> Output:
    if stage in _TASKS:
        return _TASKS[stage](job, task, inputs)
    left, params = _decode(task.params)
    if inputs.pulls("share"):
        task, inputs = replace(task, partition=task.index), with_fields(inputs, share=inputs.table("share"))
    return whole.run_task(_of_the_rest(job, left), stage, replace(task, params=params), inputs)


def _figures(job: Job, reports: Sequence[bytes]) -> dict[str, Any]:
    rows, kept = map(sum, zip(*map(_decode, reports), strict=True))
    return {"rounds": _OWN_ROUNDS + ROUNDS, "points": rows, "rows": rows, "kept": kept}


KIND = Kind(
    next_stage,
    run_task,
    whole.KIND.resolve,
    lambda job: {*whole.KIND.attributes(job), *standing.attributes(job)},
    moves_all_rows=True,
    figures=_figures,
)
