"""The rows of a segment or of a bulk batch, of which only those that are asked for are read and verified.

A search runs over unverified hashes. They were written in order, so the two beside its answer prove that.
"""

import contextlib
import threading
from collections.abc import Callable, Collection, Iterator, Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from medoid.rows.digest import checksums
from medoid.rows.ipc import decode_table
from medoid.rows.placement import Span
from medoid.rows.ragged import Cells, Ragged
from medoid.rows.schema import HASH, ID, VECTOR, from_matrix, to_matrix
from medoid.storage.container import Container, Damaged
from medoid.storage.mapped import Mapped
from medoid.storage.pages import PAGE, Pages, Rows
from medoid.storage.segment import ALL_KEYS, CHECKSUM, EPOCH, WRITTEN, places_with, read_segment, with_widths

Names = Collection[str] | None
"""Some columns, or None for all."""

_MANY, _MERGED_UP_TO = 1024, 8  # hashes that are looked up, and times as many rows
_BLOCK = 512 << 10  # bytes that are copied, and then hashed from the core's cache
SPARSE = 5
"""Under one row in so many, checksums of rows cost less than digests of pages."""
_PAGES_A_CALL = 16  # take as long to verify as a column of a few rows does
_LONG_RUN = 16 << 10  # bytes, which as one piece are copied twice as fast as by rows
_A_SEARCH = 1 << 20  # bytes that a disk reads in the time of one search's small reads
_MARK = 8  # bytes that start each message of an Arrow stream with its length, and that end the stream


class VectorPlaces(NamedTuple):
    """Where the vectors of some rows are in their file."""

    start: int
    """The first one's byte."""
    rows: np.ndarray | None
    """Those that have one, unless all do."""

    def cells(self, only: np.ndarray) -> np.ndarray:
        return only if self.rows is None else self.rows.searchsorted(only)


class SortedRows:
    """Rows in memory, which have been verified. Every method may block."""

    lends_vectors = True
    """Otherwise it only copies them."""

    def __init__(self, rows: Ragged) -> None:
        self._rows = rows
        self._hashes = rows.full[HASH].to_numpy()

    @classmethod
    def of(cls, sections: Sequence[memoryview], size: int, is_batch: bool) -> "SortedRows":
        """From those of a file of that size."""
        if is_batch:
            return cls(Ragged(decode_table(sections[0])))
        rows = read_segment(sections) if len(sections) > 1 else Ragged(decode_table(sections[0]))
        return cls(Ragged(with_widths(rows.full, size), rows.sparse))

    @property
    def tops(self) -> tuple[int, int]:
        """As a span's."""
        self._prove(np.array([0, len(self._hashes)]))
        return int(self._hashes[0]) >> 32, (int(self._hashes[-1]) >> 32) + 1

    @property
    def nbytes(self) -> int:
        return self._rows.full.nbytes + sum(cells.values.nbytes for cells in self._rows.sparse.values())

    @property
    def id_width(self) -> float:
        """The bytes of the mean ID, with its offset. None is read."""
        return float(self._rows.full[ID].get_total_buffer_size() / max(len(self._hashes), 1))

    @property
    def attributes(self) -> list[str]:
        return [name for name in self._some(None).names if not name.startswith("$")]

    def width_of(self, names: Collection[str]) -> float:
        """The same of these columns and the hash together."""
        own = self._some(names)
        cells = (4 * len(places) + values.get_total_buffer_size() for places, values in own.sparse.values())
        return float(own.full.get_total_buffer_size() + sum(cells)) / max(len(self._hashes), 1)

    def vector_places(self, rows: slice) -> VectorPlaces | None:
        """None if they are not in a mapped file."""
        return None

    def detached(self) -> "SortedRows":
        """A copy, which keeps no larger buffer alive."""
        count = len(self._hashes)
        return SortedRows(self.copied(slice(0, count), None, np.arange(count)))

    def rows_of(self, span: Span) -> slice:
        self._will_search(2)
        rows = span.among(self._hashes)
        self._prove(np.array([rows.start, rows.stop]))
        return rows

    def keys_with(self, sorted_hashes: np.ndarray) -> pa.Table:
        """A copy of the keys of the versions that have one of the hashes."""
        self._will_search(len(sorted_hashes))
        if len(sorted_hashes) >= _MANY:
            sorted_hashes = self._among(sorted_hashes)
        starts, stops = (
            self._hashes.searchsorted(sorted_hashes),
            self._hashes.searchsorted(sorted_hashes, "right"),
        )
        self._prove(np.append(starts, stops))
        places = places_with(starts, stops)
        first, stop = (int(places[0]), int(places[-1]) + 1) if len(places) else (0, 0)
        return self.copied(slice(first, stop), ALL_KEYS, places - first).full

    def lent(self, rows: slice, names: Names = None, only: Rows = None) -> Ragged:
        """Without a copy, for the use of all or `only` some of them.

        Nothing that is computed from them may be used until `settle` has returned.
        """
        return self._some(names)[rows]

    @contextlib.contextmanager
    def copying(self, rows: slice, names: Names = None, only: Rows = None) -> Iterator[Ragged]:
        """Rows for the block to copy, or `only` some of them."""
        yield self._some(names)[rows]

    def copied(self, rows: slice, names: Names, only: np.ndarray) -> Ragged:
        with self.copying(rows, names, only) as own:
            return own.gather(only)

    def copy_vectors(self, rows: slice, only: np.ndarray, into: np.ndarray, places: np.ndarray) -> None:
        """Those of `only` some rising rows, none a tombstone, to these places of a matrix."""
        with self.copying(rows, [VECTOR], only) as own:
            vectors, cells = _vectors_of(own, only)
            for block in _blocks(into, len(only)):
                copy_rows(vectors, cells[block], into, places[block])

    def settle(self) -> None:
        """Raise Damaged if anything that was lent has changed since."""

    def release(self) -> None:
        """Give back the memory of what has been read. It stays readable."""

    def _among(self, sorted_hashes: np.ndarray) -> np.ndarray:
        """At least those that it has. In an import nearly none are, and a merge costs less than searches."""
        first = int(self._hashes.searchsorted(sorted_hashes[0]))
        stop = int(self._hashes.searchsorted(sorted_hashes[-1], "right"))
        if stop - first > _MERGED_UP_TO * len(sorted_hashes):
            return sorted_hashes
        self._prove(np.array([first, stop]))
        both = np.concatenate([self.lent(slice(first, stop), [HASH]).full[HASH].to_numpy(), sorted_hashes])
        both.sort(kind="stable")
        return both[1:][both[1:] == both[:-1]]

    def _some(self, names: Names) -> Ragged:
        return self._rows if names is None else self._rows.select(list(dict.fromkeys([*names, HASH])))

    def _will_search(self, times: int) -> None:
        pass

    def _prove(self, places: np.ndarray) -> None:
        pass


class ShiftedRows(SortedRows):
    """The rows of a segment that an import staged, with the epochs that its commit gave them."""

    def __init__(self, staged: SortedRows, shift: int) -> None:
        self._staged, self._shift = staged, shift
        self._rows, self._hashes = staged._rows, staged._hashes

    def lent(self, rows: slice, names: Names = None, only: Rows = None) -> Ragged:
        return self._shifted(self._staged.lent(rows, names, only))

    def copy_vectors(self, rows: slice, only: np.ndarray, into: np.ndarray, places: np.ndarray) -> None:
        self._staged.copy_vectors(rows, only, into, places)

    @contextlib.contextmanager
    def copying(self, rows: slice, names: Names = None, only: Rows = None) -> Iterator[Ragged]:
        with self._staged.copying(rows, names, only) as own:
            yield self._shifted(own)

    def vector_places(self, rows: slice) -> VectorPlaces | None:
        return self._staged.vector_places(rows)

    def _some(self, names: Names) -> Ragged:
        return self._staged._some(names)

    def _will_search(self, times: int) -> None:
        self._staged._will_search(times)

    def _prove(self, places: np.ndarray) -> None:
        self._staged._prove(places)

    def _shifted(self, rows: Ragged) -> Ragged:
        if (at := rows.full.schema.get_field_index(EPOCH)) < 0:
            return rows
        epochs = rows.full[EPOCH].to_numpy() + np.uint32(self._shift % (1 << 32))
        return Ragged(rows.full.set_column(at, EPOCH, pa.array(epochs)), rows.sparse)


class MappedRows(SortedRows):
    """Rows in a file. What `watched()` surrounds may find it damaged."""

    def __init__(
        self,
        container: Container,
        mapped: Mapped,
        watched: Callable[[], contextlib.AbstractContextManager],
        is_batch: bool,
    ) -> None:
        self._container, self._mapped, self._noted = container, mapped, watched
        self._has_all, self._opening = is_batch, threading.Lock()  # threads may copy vectors side by side
        self._lent: set[int] = set()
        with self._watched():
            self._pages = Pages(container, mapped, 1 if is_batch else 2)
            first = decode_table(self._stream(0))
        super().__init__(Ragged(first if is_batch else with_widths(first, len(mapped.data))))

    def lent(self, rows: slice, names: Names = None, only: Rows = None) -> Ragged:
        with self._watched():
            own = self._cut(rows, names)
            self._pages.ensure(pages := self._under(own, own.names, only))
        self._lent |= pages
        return own

    @contextlib.contextmanager
    def copying(self, rows: slice, names: Names = None, only: Rows = None) -> Iterator[Ragged]:
        with self._watched():
            own = self._cut(rows, names)
            # A wrong offset could crash the copy, and a wrong vector cannot.
            self._pages.ensure(
                pages := self._under(own, [name for name in own.names if name != VECTOR], only)
            )
            self._pages.expect(vectors := self._under(own, {VECTOR}.intersection(own.names), only))
        try:
            yield own
        finally:
            with self._watched():
                self._pages.verify(pages | vectors)

    def copy_vectors(self, rows: slice, only: np.ndarray, into: np.ndarray, places: np.ndarray) -> None:
        """Each byte comes from memory once, and is verified after its copy."""
        if not self._pages.are_small:
            return super().copy_vectors(rows, only, into, places)
        with self._watched():
            vectors, cells = _vectors_of(self._cut(rows, [VECTOR]), only)
            width, base = into.strides[0], vectors.ctypes.data - self._mapped.address
            starts = base + width * cells.astype(np.int64)
            if SPARSE * len(cells) < cells[-1] - cells[0] + 1 or len(cells) == 1:
                self._mapped.take(base, cells, found := np.empty((len(cells), into.shape[1]), into.dtype))
                into[places] = found
                pages = self._pages.of_ranges(starts, starts + width)
                if not self._have_checksums(rows, only, found, len(pages)):
                    self._pages.verify(pages)
            else:
                self._mapped.will_read(int(starts[0]), int(starts[-1]) + width)
                for block in _blocks(into, len(only)):
                    start, stop = int(starts[block][0]), int(starts[block][-1]) + width
                    pages_between = self._pages.between(start, stop)
                    is_loaded = self._mapped.load(*self._pages.extent(pages_between))
                    copy_rows(vectors, cells[block], into, places[block])
                    self._pages.verify(pages_between, is_loaded)
        if len(only) > _MANY:  # or a task would hold its share twice
            self._mapped.release(int(starts[0]), int(starts[-1]) + width)

    def vector_places(self, rows: slice) -> VectorPlaces | None:
        with self._watched():
            own = self._cut(rows, [VECTOR])
        if not len(own) or VECTOR not in own.names:
            return None
        cells = own.sparse.get(VECTOR)
        start = to_matrix(cells.values if cells else own.full[VECTOR]).ctypes.data - self._mapped.address
        return VectorPlaces(start, cells.places if cells else None)

    def _have_checksums(self, rows: slice, only: np.ndarray, vectors: np.ndarray, pages: int) -> bool:
        """Whether the rows' own checksums prove these vectors, if that takes less than so many pages."""
        names = [*self.attributes, HASH, CHECKSUM]
        beside = len(self._mapped.data) - len(self._hashes) * vectors.strides[0]
        beside = beside * (rows.stop - rows.start) // len(self._hashes)
        if not _checksums_pay(pages, len(only), len(names), beside):
            return False
        own = self._cut(rows, names)
        self._pages.ensure(self._under(own, own.names, only))  # a wrong offset could crash the copy
        found = own.gather(only)
        found = Ragged(found.full.append_column(VECTOR, from_matrix(vectors)), found.sparse)
        return np.array_equal(checksums(found), found.full[CHECKSUM].to_numpy())

    def settle(self) -> None:
        pages, self._lent = self._lent, set()
        with self._watched():
            self._pages.verify(pages)

    def release(self) -> None:
        self._mapped.release()

    @contextlib.contextmanager
    def _watched(self) -> Iterator[None]:
        with self._noted():
            try:
                yield
            except pa.ArrowException:  # Arrow looks at the last offset of a column of text
                self._container.verify()
                raise

    def _stream(self, index: int) -> memoryview:
        """A section, of which all is verified that decoding it reads."""
        extent, data = self._container.extent(index), self._mapped.data
        at = extent.start
        for _ in "schema", "record batch":
            self._pages.ensure(self._pages.between(at, at + _MARK))
            stop = at + _MARK + int.from_bytes(data[at + 4 : at + _MARK], "little")
            self._pages.ensure(self._pages.between(at, at := min(stop, extent.stop)))
        self._pages.ensure(self._pages.between(extent.stop - _MARK, extent.stop))
        self._lent |= {*self._pages.between(extent.start, at)}
        return data[extent]

    def _some(self, names: Names) -> Ragged:
        with self._opening:
            if not self._has_all and (names is None or not {*ALL_KEYS, WRITTEN}.issuperset(names)):
                with self._watched():
                    values, keys = Ragged.unfolded(decode_table(self._stream(1))), self._rows.full
                    columns = keys.columns + values.full.columns, keys.column_names + values.full.column_names
                self._rows, self._has_all = Ragged(pa.Table.from_arrays(*columns), values.sparse), True
        return super()._some(names)

    def _cut(self, rows: slice, names: Names) -> Ragged:
        """With the places of its sparse columns verified."""
        own, sparse = self._some(names), {}
        for name, (places, values) in own.sparse.items():
            first, stop = places.searchsorted(np.array((rows.start, rows.stop), places.dtype)).tolist()
            if stop < first:
                raise Damaged("a column's places are out of order")
            found = Cells(places[first:stop] - rows.start, values[first:stop])
            self._pages.verify(self._pages.under(pa.array(places)[max(first - 1, 0) : stop + 1]))
            if stop > first:
                sparse[name] = found
        return Ragged(own.full[rows], sparse)

    def _under(self, rows: Ragged, names: Collection[str], only: Rows) -> set[int]:
        pages = set[int]()
        for name in names if rows else ():
            cells = rows.sparse.get(name)
            column = cells.values if cells else rows.full[name]
            own = np.flatnonzero(np.isin(cells.places, only)) if cells and only is not None else only
            for chunk in column.chunks:
                pages |= self._pages.under(chunk, own if column.num_chunks == 1 else None)
        return pages

    def _will_search(self, times: int) -> None:
        start = self._hashes.ctypes.data - self._mapped.address
        if self._hashes.nbytes <= times * _A_SEARCH and 0 <= start < len(self._mapped.data):
            self._mapped.will_read(start, start + self._hashes.nbytes)

    def _prove(self, places: np.ndarray) -> None:
        beside = np.minimum(np.maximum(np.concatenate([places - 1, places]), 0), len(self._hashes) - 1)
        with self._watched():
            self._pages.ensure(pages := self._under(self._rows, [HASH], beside))
        self._lent |= pages


def _checksums_pay(pages: int, rows: int, columns: int, size: int) -> bool:
    """They cover all of a row, so its other columns, of that size, must be read too."""
    return _PAGES_A_CALL * (columns + 2) + min(rows * columns, size // PAGE) < pages


def _vectors_of(rows: Ragged, only: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """All that they have, and the places of some rows' among those."""
    if cells := rows.sparse.get(VECTOR):
        return to_matrix(cells.values), cells.places.searchsorted(only)
    return to_matrix(rows.full[VECTOR]), only


def _blocks(like: np.ndarray, rows: int) -> Iterator[slice]:
    step = max(_BLOCK // like.strides[0], 1)
    return (slice(start, start + step) for start in range(0, rows, step))


def copy_rows(matrix: np.ndarray, rising: np.ndarray, into: np.ndarray, places: np.ndarray) -> None:
    first, stop = int(rising[0]), int(rising[-1]) + 1
    if SPARSE * len(rising) < stop - first:
        into[places] = matrix[rising]
        return
    if len(rising) < stop - first:  # a row that is not wanted lands where the next one overwrites it
        places = places[rising.searchsorted(np.arange(first, stop))]
    starts = [0, *((places[1:] - places[:-1] != 1).nonzero()[0] + 1).tolist()]
    if len(starts) * _LONG_RUN > into.strides[0] * len(places):
        into[places] = matrix[first:stop]
        return
    for at, start, end in zip(places[starts].tolist(), starts, [*starts[1:], len(places)], strict=True):
        into[at : at + end - start] = matrix[first + start : first + end]
