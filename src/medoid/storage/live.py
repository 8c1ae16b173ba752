"""The rows of a span that were live at an epoch, out of the segments that have their versions."""

import contextlib
from collections.abc import Sequence
from itertools import pairwise

import numpy as np
import pyarrow as pa

from medoid.rows import ragged
from medoid.rows.placement import Span
from medoid.rows.ragged import Ragged
from medoid.rows.schema import HASH, ID, Schema
from medoid.storage import segment
from medoid.storage.sorted_rows import Names, SortedRows

_DECIDING = [ID, HASH, segment.EPOCH, segment.DELETED]
_FEW = 4  # under one row in this many, each segment's are copied out first


class Live:
    """Only keys are read until columns are asked for. The rows are in the order of a share."""

    def __init__(self, segments: Sequence[SortedRows], span: Span, epoch: int) -> None:
        cuts = [(each, each.rows_of(span)) for each in segments]
        self._cuts = [(each, rows) for each, rows in cuts if rows.stop > rows.start]
        self._ends = np.cumsum([0, *(rows.stop - rows.start for _, rows in self._cuts)]).tolist()
        keys = [each.lent(rows, _DECIDING).full for each, rows in self._cuts]
        self._places = segment.live_at(segment.join(keys), epoch) if keys else np.zeros(0, np.int64)

    def __len__(self) -> int:
        return len(self._places)

    def table(self, schema: Schema, columns: Names = None, rows: np.ndarray | None = None) -> pa.Table:
        """The share, or some of its columns and rising rows. A segment with just those is not copied."""
        fields = _fields(schema, columns)
        places = self._places if rows is None else self._places[rows]
        if not len(places):
            return pa.Table.from_arrays([pa.array([], field.type) for field in fields], schema=fields)
        if len(self._cuts) > 1:
            gather = self._few if _FEW * len(places) < self._ends[-1] else self._most
            return _as_table(gather(fields.names, places), fields)
        ((only, own),) = self._cuts
        if len(places) == self._ends[-1]:
            return _as_table(only.lent(own, fields.names), fields)
        return _as_table(only.copied(own, fields.names, places), fields)

    def parts(self, schema: Schema, columns: Names = None) -> list[tuple[pa.Table, np.ndarray]]:
        """Without a copy: each segment's versions, and the place of each in the share, or -1."""
        fields, numbers = _fields(schema, columns), np.full(self._ends[-1], -1)
        numbers[self._places] = np.arange(len(self))
        return [
            (_as_table(each.lent(rows, fields.names), fields), numbers[start:stop])
            for (each, rows), (start, stop) in zip(self._cuts, pairwise(self._ends), strict=True)
        ]

    def _most(self, names: list[str], places: np.ndarray) -> Ragged:
        with contextlib.ExitStack() as stack:
            parts = [stack.enter_context(each.copying(rows, names)) for each, rows in self._cuts]
            return ragged.join(parts).gather(places)

    def _few(self, names: list[str], places: np.ndarray) -> Ragged:
        rising = np.sort(places)
        shares = np.split(rising, rising.searchsorted(self._ends[1:-1]))
        parts = [
            each.copied(rows, names, own - start)
            for (each, rows), start, own in zip(self._cuts, self._ends, shares, strict=False)
            if len(own)
        ]
        return parts[0] if len(parts) == 1 else ragged.join(parts).gather(rising.searchsorted(places))


def _fields(schema: Schema, columns: Names) -> pa.Schema:
    fields = schema.arrow()
    return fields if columns is None else pa.schema([field for field in fields if field.name in columns])


def _as_table(rows: Ragged, fields: pa.Schema) -> pa.Table:
    known = set((table := rows.table()).column_names)
    arrays = [table[each.name] if each.name in known else pa.nulls(len(rows), each.type) for each in fields]
    return pa.Table.from_arrays(arrays, schema=fields)
