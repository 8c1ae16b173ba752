"""How many points, and how many picks, have each value of a column that has few values."""

from collections import Counter
from collections.abc import Sequence

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from medoid.jobs.score.summary import Group
from medoid.jobs.shares.strata import labels
from medoid.rows.attributes import as_list, is_text

MAX_GROUPS = 2048

_LONGEST_NAME = 256
_GLANCE = 4 * MAX_GROUPS
_TOO_MANY = -1  # as a count


def of_share(column: pa.ChunkedArray, keep: np.ndarray) -> pa.Table:
    """The values of the rows that `keep` marks, with their counts."""
    if is_text(column.type) and _is_prose(pc.utf8_length(column).filter(keep)):  # before any is copied
        return _too_many(column.type)
    column = labels(column if keep.all() else column.filter(keep))
    if len(column[:_GLANCE].unique()) > MAX_GROUPS:  # spares a column of URLs the full count
        return _too_many(column.type)
    return _bounded(*pc.value_counts(column).flatten())


def merged(table: pa.Table) -> pa.Table:
    """Several shares' counts as one."""
    if _TOO_MANY in table["points"].to_numpy():
        return _too_many(table["value"].type)
    sums = table.group_by("value", use_threads=False).aggregate([("points", "sum")]).sort_by("value")
    return _bounded(sums["value"], sums["points_sum"])


def listed(table: pa.Table, of_picks: Sequence[object]) -> list[Group] | None:
    """Largest first. None if there are too many."""
    points, picks = dict(zip(*map(as_list, table.columns), strict=True)), Counter(of_picks)
    if _TOO_MANY in points.values() or len(points.keys() | picks) > MAX_GROUPS:
        return None
    groups = (
        Group(value=None if value is None else _name(value), points=points.get(value, 0), picks=picks[value])
        for value in dict.fromkeys([*points, *picks])
    )
    return sorted(groups, key=lambda group: -group.points)


def _name(value: object) -> str:
    if isinstance(value, float):
        return str(value).removesuffix(".0")
    return str(value).lower() if isinstance(value, bool) else str(value)[:_LONGEST_NAME]


def _is_prose(lengths: pa.ChunkedArray) -> bool:
    return (pc.max(lengths).as_py() or 0) > _LONGEST_NAME


def _bounded(values: pa.Array, counts: pa.Array) -> pa.Table:
    if len(values) > MAX_GROUPS:
        return _too_many(values.type)
    return pa.table({"value": values, "points": counts})


def _too_many(kind: pa.DataType) -> pa.Table:
    return pa.table({"value": pa.nulls(1, kind), "points": [_TOO_MANY]})
