"""*Piles* are copies of one row, their *head*, so many that the sample shows them. They do not travel.

The same pass over the partitions finds all copies of a few random rows, the *probes*. They show how many
copies the regions missed.
"""

from collections.abc import Sequence

import msgspec
import numpy as np
import pyarrow as pa

from medoid.jobs.dedup.borders import copies_of_probes
from medoid.jobs.dedup.copies import Rows
from medoid.jobs.dedup.covering import cover
from medoid.jobs.dedup.offers import offers
from medoid.jobs.dedup.options import RANK, finder_of, own_rows, prefers
from medoid.jobs.parts import Parts, unpack
from medoid.jobs.regions import numbering, sampling
from medoid.jobs.regions.atlas import Atlas
from medoid.jobs.regions.numbering import ROW
from medoid.jobs.sweep import Sweep, concatenate
from medoid.jobs.tasks import Inputs, Job, Output, Task
from medoid.kernels.codes import Space
from medoid.rows.schema import VECTOR, to_matrix

PROBES = 2_048
LEAST_SAMPLE = 8_192
_MOST_SAMPLED = 1 << 17
_CANDIDATES = 8_192
_LEAST_PILE = 8  # sampled rows
_NEAREST = 4
_MOST_PROBES = 32  # for one row
_HEAD = "$head"


def find_heads(job: Job, task: Task, inputs: Inputs) -> Output:
    rows, gain = sampling.shuffled(job, inputs)[:_MOST_SAMPLED], np.zeros(0)
    if msgspec.msgpack.decode(task.params) > 1:  # regions
        vectors, finder = to_matrix(rows[VECTOR]), finder_of(job, inputs.threads)
        sample = Rows.of(vectors, Space.around(vectors, True), inputs.threads)
        _, gain = cover(sample, finder, least_gain=_LEAST_PILE, candidates=_CANDIDATES)
    heads = rows.take(np.flatnonzero(gain))
    return Output(heads, msgspec.msgpack.encode(len(heads)))


def members(job: Job, rows: pa.Table, heads: pa.Table, threads: int) -> tuple[np.ndarray, ...]:
    """The rows that are in a pile, each with its head and its cosine to that."""
    row, head, cosine = _copies(job, rows, heads, _NEAREST if prefers(job) else 1, threads)
    suits = np.flatnonzero(rows[RANK].to_numpy()[row] <= heads[RANK].to_numpy()[head])
    first = suits[np.diff(row[suits], prepend=-1) != 0]
    return row[first], head[first], cosine[first]


def probe(job: Job, task: Task, inputs: Inputs) -> Output:
    """A bucket for each range, with the offers to its rows in piles; then one with its copies of probes."""
    (ranges, counts), parts = msgspec.msgpack.decode(task.params), unpack(inputs.table("map"))
    rows, heads, probes = own_rows(job, task, inputs), parts["heads"], parts["probes"]
    _, own, itself = np.intersect1d(rows[ROW].to_numpy(), probes[ROW].to_numpy(), True, True)
    in_piles = members(job, rows, heads, inputs.threads)
    # Most rows have no probe near them. One with many needs a longer look, unless a pile has dropped it.
    row, _, _ = few = _copies(job, rows, probes, _NEAREST, inputs.threads)
    dropped = in_piles[0][rows[ROW].to_numpy()[in_piles[0]] != heads[ROW].to_numpy()[in_piles[1]]]
    crowded = np.setdiff1d(np.flatnonzero(np.bincount(row) == _NEAREST), dropped)
    again, *more = _copies(job, rows.take(crowded), probes, _MOST_PROBES, inputs.threads)
    found = [
        (heads, in_piles),
        (probes, tuple(each[np.bincount(row)[row] < _NEAREST] for each in few)),
        (probes, (crowded[again], *more)),
        (probes, (own, itself, np.ones(len(own)))),
    ]
    tables = [
        offers(rows, row, others, other, cosine, np.zeros(len(row), np.int64))
        for others, (row, other, cosine) in found
    ]
    table = pa.concat_tables(tables)
    bucket = numbering.range_of(job, table[ROW].to_numpy(), ranges)
    bucket[len(tables[0]) :] += ranges
    report = None
    if counts:
        row, probe, _ = map(np.concatenate, zip(*(pairs for _, pairs in found[1:]), strict=True))
        free = ~np.isin(row, in_piles[0])
        copies = copies_of_probes(Atlas.of(parts), rows, probes, row[free], probe[free], inputs.threads)
        near_heads = np.bincount(_copies(job, rows, heads, 2, inputs.threads)[0])
        report = copies, np.bincount(near_heads, minlength=3).tolist()
    return numbering.in_buckets(table, bucket, 2 * ranges, report)


def _copies(job: Job, rows: pa.Table, others: pa.Table, count: int, threads: int) -> tuple[np.ndarray, ...]:
    space = Space(True, np.zeros(job.schema.dim, np.float32))
    tables = rows if len(others) else rows[:0], others
    points, sites = (Rows.of(to_matrix(each[VECTOR]), space, threads) for each in tables)
    return finder_of(job, threads).nearest(points, sites, count)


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
