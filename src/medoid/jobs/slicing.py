"""The rows of an output that a puller wants."""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np
import pyarrow as pa

SOURCE, BUCKET = "$source", "$bucket"
_CHEAP_TO_COPY = 8 << 20


class Members(NamedTuple):
    """A half-open range of the tasks whose outputs are joined in one, counted from its first."""

    first: int
    stop: int
    label: int | None = None
    """The index of the output's first task, if each row is to say its SOURCE and its BUCKET."""
    is_regrouped: bool = False
    """The output is a hop's, and the range is one of the SOURCE that its rows say."""


def cut(
    rows: Callable[[int, int], pa.Table],
    offsets: np.ndarray,
    buckets: tuple[int, int] | None,
    members: Members | None,
) -> pa.Table:
    """`rows` takes a start and a length.

    `offsets` has a row for each member, if there are several. It may lack last buckets that are empty.
    """
    first, stop, label, is_regrouped = members or (0, None, None, False)
    if is_regrouped:
        sources = (table := cut(rows, offsets, buckets, None))[SOURCE].to_numpy()
        is_wanted = (first <= sources) & (sources < stop)
        return table if is_wanted.all() else table.filter(is_wanted)
    ends = np.atleast_2d(offsets)[first:stop]
    ends = ends.take(np.arange(buckets[0], buckets[1] + 1), axis=1, mode="clip") if buckets else ends
    table = rows(int(ends[0, 0]), int(ends[-1, -1] - ends[0, 0]))
    if len(ends) == 1 and label is None:
        return table
    counts = ends[:, -1] - ends[:, 0]
    if (count := counts.sum()) < len(table):
        table = table.take(np.arange(count) + np.repeat(ends[:, -1] - ends[0, 0] - counts.cumsum(), counts))
    if label is None:
        return table
    member, bucket = np.indices((len(ends), ends.shape[1] - 1), np.int32)
    for name, values in (SOURCE, member + (label + first)), (BUCKET, bucket + (buckets or (0,))[0]):
        table = table.append_column(name, pa.array(values.repeat(np.diff(ends).ravel())))
    return table


def sorted_by(table: pa.Table, column: str) -> pa.Table:
    """Stable. Long runs of rows stay where they are, since a copy of them would double the memory."""
    order = np.argsort(table[column].to_numpy(), kind="stable")
    starts = np.flatnonzero(np.diff(order, prepend=-2) != 1)
    if len(starts) <= 1:
        return table
    if table.get_total_buffer_size() < max(len(starts) << 13, _CHEAP_TO_COPY):
        return table.take(order)
    return pa.concat_tables(map(table.slice, order[starts], np.diff(starts, append=len(order))))
