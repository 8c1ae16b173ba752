"""A job with groups scores each point only against the picks of its own group.

Its tables of points and of picks carry that column under the name GROUP. Null is a group too.
"""

from collections.abc import Iterator
from dataclasses import replace

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from medoid.jobs.request import Request, allotted_by
from medoid.jobs.tasks import Inputs
from medoid.kernels import exact
from medoid.kernels.exact import Cover
from medoid.kernels.objectives import Objective
from medoid.kernels.search import sort_by_cell
from medoid.rows.schema import VECTOR, to_matrix

GROUP = "$group"
RANK = ("$turn", "$number")
"""Picks that come from several tasks are listed in the order of these columns."""


def labelled(request: Request, inputs: Inputs) -> Inputs:
    share, column = inputs.share, allotted_by(request)
    if share is None or column is None:
        return inputs
    inputs.hold("groups", [share.select([column])])
    return replace(inputs, share=share.append_column(GROUP, labels(share[column])))


def columns(table: pa.Table, *names: str) -> pa.Table:
    """Those columns, and the group if there is one."""
    return table.select([*names, GROUP] if GROUP in table.column_names else names)


def in_order(picks: pa.Table) -> pa.Table:
    if RANK[0] not in picks.column_names:
        return picks
    return picks.sort_by([(name, "ascending") for name in RANK]).drop_columns(RANK)


def numbers(table: pa.Table, values: pa.ChunkedArray) -> np.ndarray:
    """The place of each row's group among the values; their count if it is not there."""
    return pc.index_in(table[GROUP], values.combine_chunks()).fill_null(len(values)).to_numpy()


def members(numbers: np.ndarray, count: int) -> Iterator[np.ndarray]:
    """The rows of each number below `count`, in order."""
    order, ends = sort_by_cell(numbers, count), np.bincount(numbers, minlength=count).cumsum().tolist()
    return (order[start:stop] for start, stop in zip([0, *ends], ends[:count], strict=False))


def ranks(numbers: np.ndarray) -> np.ndarray:
    """For each row, how many earlier rows have its number."""
    order, found = np.argsort(numbers, kind="stable"), np.empty(len(numbers), np.int64)
    found[order] = np.arange(len(order)) - numbers[order].searchsorted(numbers[order])
    return found


def cover(
    objective: Objective, points: pa.Table, picks: pa.Table, weights: np.ndarray | None, threads: int
) -> Cover:
    """A point whose group has no pick is like one of a job with no picks."""
    vectors, centres = to_matrix(points[VECTOR]), to_matrix(picks[VECTOR])
    groups = None
    if GROUP in points.column_names:
        values = pa.chunked_array([picks[GROUP].unique()])
        groups = numbers(points, values), numbers(picks, values)
    return exact.cover(objective, vectors, centres, weights, threads, groups)


def labels(column: pa.ChunkedArray) -> pa.ChunkedArray:
    """Arrow would hash -0.0 apart from 0.0."""
    return pc.add(column, 0.0) if pa.types.is_floating(column.type) else column
