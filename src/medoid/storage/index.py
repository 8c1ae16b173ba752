"""An index: the keys and some columns of a span's segments, merged in memory, and where each vector is.

A filter then meets one table in place of many files, and opens those only for the vectors that pass.
It follows from the segments alone, and stands in for them. journal/reading-a-share.md has the figures.
"""

from collections.abc import Callable, Collection, Sequence
from dataclasses import dataclass

import numpy as np

from medoid.rows import ragged
from medoid.rows.digest import hash_vectors, vector_hashes_in
from medoid.rows.placement import Span
from medoid.rows.ragged import Ragged
from medoid.rows.schema import HASH, ID
from medoid.storage.segment import CHECKSUM, DELETED, EPOCH, group_by_id
from medoid.storage.sorted_rows import SPARSE, SortedRows, VectorPlaces

_KEYS = [ID, HASH, EPOCH, DELETED]
_OWN_BYTES = 8  # of a row: its source and its proof
_WIDEST = 256  # bytes of a row's columns that are held. Longer texts take as long to test as to read


@dataclass(frozen=True)
class _Part:
    rows: slice
    """Of its segment."""
    vectors: VectorPlaces | None
    """None if its rows have no proofs."""


class Index:
    def __init__(self, segments: Sequence[SortedRows], span: Span, columns: Collection[str]) -> None:
        """Of consecutive segments, oldest first. It may be used once they have been settled."""
        self.columns = frozenset(columns)
        self._parts = [_Part(rows := each.rows_of(span), _with_proofs(each, rows)) for each in segments]
        self._ends = np.cumsum([0, *(part.rows.stop - part.rows.start for part in self._parts)])
        pairs = list(zip(segments, self._parts, strict=True))
        versions = ragged.join([each.lent(part.rows, [*_KEYS, *columns]) for each, part in pairs])
        order = group_by_id(versions.full)[0]
        self._rows = SortedRows(versions.gather(order))
        self._sources = order.astype(np.uint32)
        """Each version's place among those of all parts, end to end."""
        self._proofs = np.concatenate([_proofs(*pair) for pair in pairs])
        """In that order: 32 bits of the hash of each one's vector."""

    @staticmethod
    def size(segments: Sequence[SortedRows], span: Span, columns: Collection[str]) -> int | None:
        """About the bytes that it would take. None if the columns are too wide."""
        counts = [(rows := each.rows_of(span)).stop - rows.start for each in segments]
        size = np.dot(counts, [each.width_of([*_KEYS, *columns]) + _OWN_BYTES for each in segments])
        return int(size) if 0 < size <= _WIDEST * sum(counts) else None


class IndexedRows(SortedRows):
    """An index as one segment, for one reader."""

    lends_vectors = False

    def __init__(
        self,
        index: Index,
        peek: Callable[[int, int, np.ndarray, np.ndarray], bool],
        opened: Callable[[int], SortedRows],
    ) -> None:
        """Both take a segment's number. `peek` is as `Disk.peek`, and `opened` gives its verified rows."""
        self._index, self._peek, self._opened = index, peek, opened
        self._rows, self._hashes = index._rows._rows, index._rows._hashes

    def copy_vectors(self, rows: slice, only: np.ndarray, into: np.ndarray, places: np.ndarray) -> None:
        index = self._index
        order = np.argsort(sources := index._sources[rows][only])
        sources, places = sources[order].astype(np.int64), places[order]
        ends = sources.searchsorted(index._ends).tolist()
        owns = [
            (number, slice(*ends[number : number + 2])) for number in np.flatnonzero(np.diff(ends)).tolist()
        ]
        is_proven = np.zeros(len(only), bool)
        if SPARSE * len(only) < len(self._hashes):
            found = np.zeros((len(only), into.shape[1]), into.dtype)
            for number, own in owns:
                if vectors := index._parts[number].vectors:
                    cells = vectors.cells(sources[own] - index._ends[number])
                    is_proven[own] = self._peek(number, vectors.start, cells, found[own])
            is_proven &= _proof_of(hash_vectors(found)) == index._proofs[sources]
            into[places] = found
        for number, own in () if is_proven.all() else owns:
            if not is_proven[own].all():  # the digests of its pages decide
                own_rows = sources[own] - index._ends[number]
                self._opened(number).copy_vectors(index._parts[number].rows, own_rows, into, places[own])


def _with_proofs(segment: SortedRows, rows: slice) -> VectorPlaces | None:
    """They follow from the checksums, for which every attribute must be read."""
    return segment.vector_places(rows) if segment.width_of(segment.attributes) <= _WIDEST else None


def _proofs(segment: SortedRows, part: _Part) -> np.ndarray:
    if not part.vectors:
        return np.zeros(part.rows.stop - part.rows.start, np.uint32)
    rows: Ragged = segment.lent(part.rows, [CHECKSUM, *segment.attributes])
    return _proof_of(vector_hashes_in(rows.full[CHECKSUM].to_numpy(), rows))


def _proof_of(hashes: np.ndarray) -> np.ndarray:
    return (hashes >> np.uint64(32)).astype(np.uint32)
