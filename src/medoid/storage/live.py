"""The rows of a span that were live at an epoch, out of the segments that have their versions."""

import contextlib
import copy
from collections.abc import Callable, Sequence
from itertools import accumulate

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from medoid.rows import ragged
from medoid.rows.placement import Span
from medoid.rows.ragged import Ragged
from medoid.rows.schema import HASH, ID, Schema
from medoid.storage import segment
from medoid.storage.sorted_rows import Names, SortedRows

_USUALLY_DECIDING = [HASH, segment.EPOCH, segment.DELETED]
_DECIDING = [ID, *_USUALLY_DECIDING]
_FEW = 4  # under one row in this many, each segment's are copied out first


class Live:
    """Only keys are read until columns are asked for. The rows are in the order of a share."""

    def __init__(self, segments: Sequence[SortedRows], span: Span, epoch: int) -> None:
        cuts = [(each, each.rows_of(span)) for each in segments]
        self._cuts = [(each, rows) for each, rows in cuts if rows.stop > rows.start]
        self._ends = np.cumsum([0, *(rows.stop - rows.start for _, rows in self._cuts)]).tolist()
        keys = [each.lent(rows, _USUALLY_DECIDING).full for each, rows in self._cuts]
        self._hashes = [each[HASH].to_numpy() for each in keys]
        written = (
            (each[segment.EPOCH].to_numpy() <= epoch) & ~_marks(each[segment.DELETED]) for each in keys
        )
        self._is_live = np.concatenate([np.zeros(0, bool), *written])
        self._tied = np.zeros(0, np.int64)
        """The places of the live versions that share a hash with another version, in the share's order."""
        if len(tied := _tied(self._hashes)):
            self._tied = tied[segment.live_at(self._gathered(_DECIDING, tied).full, epoch)]
            self._is_live[tied] = False
            self._is_live[self._tied] = True

    def __len__(self) -> int:
        return int(np.count_nonzero(self._is_live))

    @property
    def id_bytes(self) -> int:
        """About what its IDs take."""
        counts = map(np.count_nonzero, np.split(self._is_live, self._ends[1:-1]))
        return int(sum(each.id_width * count for (each, _), count in zip(self._cuts, counts, strict=False)))

    def without(self, other: "Live") -> "Live":
        """The versions that the same segments and span do not have live at another epoch."""
        kept = copy.copy(self)
        kept._is_live = self._is_live & ~other._is_live
        return kept

    def where(self, schema: Schema, columns: Names, passes: Callable[[pa.Table], np.ndarray]) -> "Live":
        """Those that pass a test on some columns. It sees every live row, in any order."""
        if not len(self):
            return self
        fields, kept = _fields(schema, columns), copy.copy(self)
        versions = ragged.join([each.lent(rows, fields.names) for each, rows in self._cuts])
        if len(self) == len(versions):
            kept._is_live = passes(_as_table(versions, fields))
        else:
            kept._is_live = self._is_live.copy()
            kept._is_live[self._is_live] = passes(_as_table(versions, fields).filter(self._is_live))
        return kept

    def table(self, schema: Schema, columns: Names = None, rows: np.ndarray | None = None) -> pa.Table:
        """The share, or some of its columns and rising rows. A segment with just those is not copied."""
        fields = _fields(schema, columns)
        if not len(places := self._places() if rows is None else self._places()[rows]):
            return pa.Table.from_arrays([pa.array([], field.type) for field in fields], schema=fields)
        return _as_table(self._gathered(fields.names, places), fields)

    def _places(self) -> np.ndarray:
        places = np.flatnonzero(self._is_live)
        if len(self._cuts) > 1:
            places = places[np.argsort(np.concatenate(self._hashes)[places], kind="stable")]
            if len(self._tied):  # different IDs may have one hash
                places[np.isin(places, self._tied, kind="table")] = self._tied[self._is_live[self._tied]]
        return places

    def _gathered(self, names: list[str], places: np.ndarray) -> Ragged:
        if len(self._cuts) > 1:
            return (self._few if _FEW * len(places) < self._ends[-1] else self._most)(names, places)
        ((only, own),) = self._cuts
        return only.lent(own, names) if len(places) == self._ends[-1] else only.copied(own, names, places)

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


def _tied(hashes: Sequence[np.ndarray]) -> np.ndarray:
    """The places of those that occur more than once, in sorted runs that are put end to end."""
    ordered = hashes[0] if len(hashes) == 1 else np.concatenate([np.zeros(0, np.uint64), *hashes])
    if len(hashes) > 1:  # a merge sort is the quicker one only if a run has nearly all
        ordered.sort(kind="stable" if max(map(len, hashes)) > 0.9 * len(ordered) else None)
    if not len(twice := np.unique(ordered[1:][ordered[1:] == ordered[:-1]])):
        return np.zeros(0, np.int64)
    own = (
        segment.places_with(each.searchsorted(twice), each.searchsorted(twice, "right")) for each in hashes
    )
    return np.concatenate(list(map(np.add, own, accumulate(map(len, hashes), initial=0))))


def _marks(column: pa.ChunkedArray) -> np.ndarray | np.bool_:
    """Arrow is slow to unpack bits, and most segments have no tombstone."""
    return column.to_numpy() if pc.any(column).as_py() else np.False_


def _fields(schema: Schema, columns: Names) -> pa.Schema:
    fields = schema.arrow()
    return fields if columns is None else pa.schema([field for field in fields if field.name in columns])


def _as_table(rows: Ragged, fields: pa.Schema) -> pa.Table:
    table = rows.table()
    # A column that only later versions fill may have the name of an annotation's, and any type.
    known = {name for name in table.column_names if table[name].null_count < len(rows)}
    arrays = [table[each.name] if each.name in known else pa.nulls(len(rows), each.type) for each in fields]
    return pa.Table.from_arrays(arrays, schema=fields)
