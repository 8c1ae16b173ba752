"""The rows of a span that were live at an epoch, out of the segments that have their versions."""

import copy
from collections.abc import Callable, Iterator, Sequence
from itertools import accumulate
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from medoid.rows import ragged
from medoid.rows.placement import Span
from medoid.rows.ragged import Ragged
from medoid.rows.schema import HASH, ID, VECTOR, Schema, from_matrix
from medoid.storage import segment
from medoid.storage.sorted_rows import Names, SortedRows, copy_rows

_USUALLY_DECIDING = [HASH, segment.EPOCH, segment.DELETED]
_DECIDING = [ID, *_USUALLY_DECIDING]
_FEW = 4  # under one row in this many, each segment's are copied out first


class Gathered(NamedTuple):
    """Verified vectors of some versions in a span, in the order of a share."""

    vectors: np.ndarray
    places: Sequence[np.ndarray | None]
    """For each segment that has any: where among those each of its versions is, or -1."""


class Live:
    """Only keys are read until columns are asked for. The rows are in the order of a share."""

    def __init__(
        self, segments: Sequence[SortedRows], span: Span, epoch: int, gathered: Gathered | None = None
    ) -> None:
        cuts, self._epoch = [(each, each.rows_of(span)) for each in segments], epoch
        self._counts = [rows.stop - rows.start for _, rows in cuts]
        self._matrix = gathered.vectors if gathered else np.empty((0, 0))
        self._in_matrix = _end_to_end(gathered.places, self._counts) if gathered else None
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

    @property
    def not_gathered(self) -> int:
        """The rows whose vectors must come from their segments."""
        return int(np.count_nonzero(self._numbers(np.flatnonzero(self._is_live)) >= len(self._matrix)))

    def gather(self, schema: Schema) -> Gathered:
        """It may be used once the segments have been settled."""
        places, numbers = self._places(), np.full(self._ends[-1], -1, np.int32)
        numbers[places] = np.arange(len(places))
        (vectors := self.vectors(schema, self._numbers(places))).flags.writeable = False
        return Gathered(vectors, np.split(numbers, np.cumsum(self._counts[:-1], dtype=int)))

    def without(self, other: "Live") -> "Live":
        """The versions that the same segments and span do not have live at another epoch.

        A copy that an import's commit has made is the same version as its original.
        """
        kept, (earlier, later) = copy.copy(self), sorted([self, other], key=lambda each: each._epoch)
        kept._is_live = self._is_live & ~other._is_live
        if len(copies := later._copies_from(earlier._epoch)) and len(kept):
            places = np.flatnonzero(kept._is_live)
            own, copied = (self._gathered([ID], each).full[ID] for each in (places, copies))
            kept._is_live[places[pc.is_in(own, copied.combine_chunks()).to_numpy()]] = False
        return kept

    def _copies_from(self, epoch: int) -> np.ndarray:
        """The places of the live copies of versions that were written up to that epoch."""
        found = np.zeros(len(self._is_live), bool)
        for (each, rows), start in zip(self._cuts, self._ends, strict=False):
            if segment.WRITTEN in (keys := each.lent(rows, [HASH, segment.WRITTEN])).names:
                places, epochs = keys.cells(segment.WRITTEN)
                found[start + places] = epochs.to_numpy() <= epoch
        return np.flatnonzero(found & self._is_live)

    def where(self, schema: Schema, columns: Names, passes: Callable[[pa.Table], np.ndarray]) -> "Live":
        """Those that pass a test on some columns. It sees every live row, in any order, and rows of nulls."""
        if not len(self):
            return self
        fields, kept = _fields(schema, columns), copy.copy(self)
        versions = ragged.join([each.lent(rows, fields.names) for each, rows in self._cuts])
        table = _as_table(versions, fields)
        if len(self) < len(versions):
            table = pa.Table.from_arrays(
                [_blanked(each, self._is_live) for each in table.columns], schema=fields
            )
        kept._is_live = self._is_live & passes(table)
        return kept

    def table(self, schema: Schema, columns: Names = None, rows: np.ndarray | None = None) -> pa.Table:
        """The share, or some of its columns and rising rows. A segment with just those is not copied."""
        places = self._places() if rows is None else self._places()[rows]
        return self._table(schema, _fields(schema, columns), places)

    def _table(self, schema: Schema, fields: pa.Schema, places: np.ndarray) -> pa.Table:
        if not len(places):
            return pa.Table.from_arrays([pa.array([], field.type) for field in fields], schema=fields)
        is_whole = len(self._cuts) == 1 and len(places) == self._ends[-1]
        if is_whole and self._cuts[0][0].lends_vectors and not len(self._matrix):
            ((whole, own),) = self._cuts
            return _as_table(whole.lent(own, fields.names), fields)
        found = self._gathered([name for name in fields.names if name != VECTOR], places)
        if VECTOR in fields.names:
            numbers = self._numbers(places)
            vectors = from_matrix(
                self._matrix if self._is_at_hand(numbers) else self.vectors(schema, numbers)
            )
            found = Ragged(found.full.append_column(VECTOR, vectors), found.sparse)
        return _as_table(found, fields)

    def numbered(self, schema: Schema) -> pa.Table:
        """The share, with numbers for `vectors` in place of those, unless they need no copy."""
        if self._is_at_hand(numbers := self._numbers(places := self._places())):
            return self._table(schema, schema.arrow(), places)
        fields = schema.arrow()
        others = self._table(schema, fields.remove(at := fields.get_field_index(VECTOR)), places)
        return others.add_column(at, VECTOR, pa.array(numbers))

    def vectors(self, schema: Schema, numbers: np.ndarray) -> np.ndarray:
        """A copy. The numbers are distinct."""
        vectors, first = np.empty((len(numbers), schema.dim), schema.vector_type), len(self._matrix)
        rising = numbers[order := np.argsort(numbers, kind="stable")]
        assert (rising[1:] > rising[:-1]).all()
        found, lacking = np.split(order, [rising.searchsorted(first)])
        if len(found):
            copy_rows(self._matrix, numbers[found], vectors, found)
        for each, own, only, to in self._by_segment(numbers[lacking] - first):
            each.copy_vectors(own, only, vectors, lacking[to])
        return vectors

    def _numbers(self, places: np.ndarray) -> np.ndarray:
        """The gathered vectors come first, and then those of the segments, end to end."""
        if self._in_matrix is None:
            return places
        return np.where((at := self._in_matrix[places]) >= 0, at, len(self._matrix) + places)

    def _is_at_hand(self, rising: np.ndarray) -> bool:
        return 0 < len(rising) == len(self._matrix) and bool(rising.max() < len(rising))

    def _places(self) -> np.ndarray:
        places = np.flatnonzero(self._is_live)
        if len(self._cuts) > 1:
            owns = np.split(places, places.searchsorted(self._ends[1:-1]))
            hashes = [each[own - end] for each, own, end in zip(self._hashes, owns, self._ends, strict=False)]
            places = places[np.argsort(np.concatenate(hashes), kind="stable")]
            if len(self._tied):  # different IDs may have one hash
                places[np.isin(places, self._tied)] = self._tied[self._is_live[self._tied]]
        return places

    def _gathered(self, names: list[str], places: np.ndarray) -> Ragged:
        if _FEW * len(places) >= self._ends[-1]:
            return ragged.join([each.lent(rows, names) for each, rows in self._cuts]).gather(places)
        owns = list(self._by_segment(places))
        parts = [each.lent(rows, names, only).gather(only) for each, rows, only, _ in owns]
        if len(self._cuts) == 1 and (places[1:] > places[:-1]).all():
            return parts[0]
        return ragged.join(parts).gather(np.argsort(np.concatenate([to for *_, to in owns])))

    def _by_segment(self, places: np.ndarray) -> Iterator[tuple[SortedRows, slice, np.ndarray, np.ndarray]]:
        """Each that has some of these versions, its rows of the span, those among them, and their order."""
        if _FEW * len(places) < self._ends[-1]:
            rising = places[order := np.argsort(places)]
        else:
            order = np.full(self._ends[-1], -1)
            order[places] = np.arange(len(places))
            order = order[rising := np.flatnonzero(order >= 0)]
        ends = rising.searchsorted(self._ends).tolist()
        for (each, rows), start, first, stop in zip(self._cuts, self._ends, ends, ends[1:], strict=False):
            if stop > first:
                yield each, rows, rising[first:stop] - start, order[first:stop]


def _end_to_end(places: Sequence[np.ndarray | None], counts: Sequence[int]) -> np.ndarray:
    pairs = zip(places, counts, strict=True)
    return np.concatenate([np.full(count, -1, np.int32) if own is None else own for own, count in pairs])


def _tied(hashes: Sequence[np.ndarray]) -> np.ndarray:
    """The places of those that occur more than once, in sorted runs that are put end to end."""
    runs = sorted([np.zeros(0, np.uint64), *hashes], key=len)
    # Searching the longest run for the others is quicker than sorting, if it has nearly all.
    longest = runs.pop() if len(runs[-1]) > 0.9 * sum(map(len, runs)) else runs[0]
    others = np.sort(np.concatenate(runs))
    found = [run[1:][run[1:] == run[:-1]] for run in (longest, others)]
    if len(longest):
        found.append(others[longest[longest.searchsorted(others).clip(max=len(longest) - 1)] == others])
    if not len(twice := np.sort(np.concatenate(found))):
        return np.zeros(0, np.int64)
    own = (
        segment.places_with(each.searchsorted(twice), each.searchsorted(twice, "right")) for each in hashes
    )
    return np.concatenate(list(map(np.add, own, accumulate(map(len, hashes), initial=0))))


def _blanked(column: pa.ChunkedArray, shown: np.ndarray) -> pa.ChunkedArray:
    """With nulls in the other rows. Leaving those out would copy the values."""
    chunks, ends = [], list(accumulate(map(len, column.chunks)))
    for chunk, own in zip(column.chunks, np.split(shown, ends[:-1]), strict=True):
        valid = own & chunk.is_valid().to_numpy(zero_copy_only=False) if chunk.null_count else own
        bits = np.packbits(np.append(np.zeros(chunk.offset % 8, bool), valid), bitorder="little")
        bitmap = pa.py_buffer(np.append(np.zeros(chunk.offset // 8, np.uint8), bits))
        chunks.append(
            pa.Array.from_buffers(chunk.type, len(chunk), [bitmap, *chunk.buffers()[1:]], -1, chunk.offset)
        )
    return pa.chunked_array(chunks, column.type)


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
