"""*Piles* are copies of one row, their *head*, so many that the sample shows them. They do not travel.

The same pass over the partitions finds all copies of a few random rows, the *probes*. They show how many
copies the regions missed.
"""

from collections.abc import Sequence

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from medoid.jobs.dedup import sightings
from medoid.jobs.dedup.borders import copies_of_probes
from medoid.jobs.dedup.copies import Rows
from medoid.jobs.dedup.covering import cover, room_for
from medoid.jobs.dedup.offers import OTHER, id_bytes_in, offers
from medoid.jobs.dedup.options import RANK, finder_of, own_rows, prefers
from medoid.jobs.parts import Parts, unpack
from medoid.jobs.regions import numbering, sampling
from medoid.jobs.regions.atlas import Atlas
from medoid.jobs.regions.numbering import ROW
from medoid.jobs.sweep import Sweep, concatenate
from medoid.jobs.tasks import OUTPUT_COPIES, Inputs, Job, Output, Task
from medoid.kernels.codes import Space
from medoid.rows.schema import ID, VECTOR, to_matrix

PROBES = sightings.PROBES
LEAST_SAMPLE = 8_192
_MOST_SAMPLED = 1 << 17
_CANDIDATES = 8_192
_LEAST_PILE = 8  # sampled rows
_NEAREST = 4
_MOST_PROBES = 32  # for one row, in judging the borders
_BLOCK = 512  # rows that meet all the probes at a time
_HEAD = "$head"


def find_heads(job: Job, task: Task, inputs: Inputs) -> Output:
    rows, gain = sampling.shuffled(job, inputs)[:_MOST_SAMPLED], np.zeros(0)
    if msgspec.msgpack.decode(task.params) > 1:  # regions
        vectors, finder = to_matrix(rows[VECTOR]), finder_of(job, inputs.threads)
        sample = Rows.of(vectors, Space.around(vectors, True), inputs.threads)
        _, gain = cover(sample, finder, room_for(len(rows)), least_gain=_LEAST_PILE, candidates=_CANDIDATES)
    heads = rows.take(np.flatnonzero(gain))
    return Output(heads, msgspec.msgpack.encode(len(heads)))


def members(job: Job, rows: pa.Table, heads: pa.Table, threads: int) -> tuple[np.ndarray, ...]:
    """The rows that are in a pile, each with its head and its cosine to that."""
    row, head, cosine = _copies(job, rows, heads, _NEAREST if prefers(job) else 1, threads)
    suits = np.flatnonzero(rows[RANK].to_numpy()[row] <= heads[RANK].to_numpy()[head])
    first = suits[np.diff(row[suits], prepend=-1) != 0]
    return row[first], head[first], cosine[first]


def probe(job: Job, task: Task, inputs: Inputs) -> Output:
    """A bucket for each range, with the offers to its rows in piles; then one with its `sightings`.

    It reports the bytes of their IDs, and what `borders` goes by.
    """
    (ranges, has_choice), parts = msgspec.msgpack.decode(task.params), unpack(inputs.table("map"))
    rows, heads, probes = own_rows(job, task, inputs), parts["heads"], parts["probes"]
    itself = pc.index_in(rows[ROW], probes[ROW].combine_chunks()).fill_null(-1).to_numpy()
    piled, head, cosine = members(job, rows, heads, inputs.threads)
    # Most rows have no probe near them. The others meet all, unless a pile is sure to drop them.
    near = np.unique(_copies(job, rows, probes, _NEAREST, inputs.threads)[0])
    dropped = piled[~np.isin(rows[ROW].to_numpy()[piled], heads[ROW].to_numpy())]
    may_stay = near if has_choice else np.setdiff1d(near, dropped)
    offered = offers(inputs, rows, piled, heads, head, cosine, np.zeros(len(piled), np.int64))
    table = pa.concat_tables([offered, _sighted(job, rows, may_stay, probes, itself, inputs)])
    inputs.require(OUTPUT_COPIES * table.nbytes + rows.nbytes)
    bucket = numbering.range_of(job, table[ROW].to_numpy(), ranges)
    bucket[len(offered) :] += ranges
    report = None
    if has_choice:
        free, own = np.setdiff1d(near, piled), np.setdiff1d(np.flatnonzero(itself >= 0), piled)
        row, probe, _ = _copies(job, rows.take(free), probes, _MOST_PROBES, inputs.threads)
        pairs = np.append(free[row], own), np.append(probe, itself[own])
        copies = copies_of_probes(Atlas.of(parts), rows, probes, *pairs, inputs.threads)
        near_heads = np.bincount(_copies(job, rows, heads, 2, inputs.threads)[0])
        report = copies, np.bincount(near_heads, minlength=3).tolist()
    return numbering.in_buckets(table, bucket, 2 * ranges, (id_bytes_in(table), report))


def _sighted(
    job: Job, rows: pa.Table, near: np.ndarray, probes: pa.Table, itself: np.ndarray, inputs: Inputs
) -> pa.Table:
    """The `sightings` of the `near` rows and of the probes. `itself` numbers the rows that are probes."""
    own, finder = np.flatnonzero(itself >= 0), finder_of(job, threads := inputs.threads)
    found, sites = [sightings.of_probes(own, itself[own].astype(np.int64))], _coded(job, probes, threads)
    for start in range(0, len(near), _BLOCK):
        some = near[start : start + _BLOCK]
        marks = finder.marks(_coded(job, rows.select([VECTOR]).take(some), 1), sites)
        among = np.flatnonzero(itself[some] >= 0)
        marks[among, itself[some[among]]] = False
        row, number, bits = sightings.of_copies(marks)
        found.append((some[row], number, bits))
    row, number, bits = map(np.concatenate, zip(*found, strict=True))
    nameless = pa.table({ROW: rows[ROW], ID: pa.nulls(len(rows), rows[ID].type)})  # a row may have 32 words
    table = offers(inputs, nameless, row, nameless, row, np.zeros(len(row)), bits)
    return table.set_column(table.column_names.index(OTHER), OTHER, pa.array(number, table[OTHER].type))


def _copies(job: Job, rows: pa.Table, others: pa.Table, count: int, threads: int) -> tuple[np.ndarray, ...]:
    points, sites = (_coded(job, each, threads) for each in (rows if len(others) else rows[:0], others))
    return finder_of(job, threads).nearest(points, sites, count)


def _coded(job: Job, rows: pa.Table, threads: int) -> Rows:
    return Rows.of(to_matrix(rows[VECTOR]), Space(True, np.zeros(job.schema.dim, np.float32)), threads)


def _scan(job: Job, task: Task, inputs: Inputs) -> Parts:
    rows = own_rows(job, task, inputs)
    row, head, _ = _copies(job, rows, inputs.table("heads"), 1, inputs.threads)
    best = _best(head, rows[RANK].to_numpy()[row])
    return {"heads": rows.take(row[best]).append_column(_HEAD, pa.array(head[best], pa.int64()))}


def _combine(replies: Sequence[Parts]) -> Parts:
    rows = concatenate(replies)["heads"]
    return {"heads": rows.take(_best(rows[_HEAD].to_numpy(), rows[RANK].to_numpy()))}


def _best(head: np.ndarray, rank: np.ndarray) -> np.ndarray:
    order = np.lexsort((~rank, head))
    return order[np.diff(head[order], prepend=-1) != 0]


def _finish(job: Job, task: Task, inputs: Inputs, replies: Parts) -> Output:
    return Output(replies["heads"].drop_columns(_HEAD))


PREFERRED = Sweep("prefer", _scan, _finish, _combine)
"""Puts the best row of each pile in the place of its head."""
