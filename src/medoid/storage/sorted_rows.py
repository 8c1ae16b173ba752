"""The rows of a segment or of a bulk batch, of which only those that are asked for are read and verified.

A search runs over unverified hashes. They were written in order, so the two beside its answer prove that.
"""

import contextlib
from collections.abc import Callable, Collection, Iterator, Sequence

import numpy as np
import pyarrow as pa

from medoid.rows.ipc import decode_table
from medoid.rows.placement import Span
from medoid.rows.ragged import Cells, Ragged
from medoid.rows.schema import HASH, ID, VECTOR
from medoid.storage.container import Container, Damaged
from medoid.storage.drafts import Mapped
from medoid.storage.pages import Pages, Rows
from medoid.storage.segment import ALL_KEYS, EPOCH, places_with, read_segment, with_widths

Names = Collection[str] | None
"""Some columns, or None for all."""

_MANY, _MERGED_UP_TO = 1024, 8  # hashes that are looked up, and times as many rows
_HELD_TWICE = 1 << 20  # bytes that may stay mapped beside their copy
_MARK = 8  # bytes that start each message of an Arrow stream with its length, and that end the stream


class SortedRows:
    """Rows in memory, which have been verified. Every method may block."""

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

    def detached(self) -> "SortedRows":
        """A copy, which keeps no larger buffer alive."""
        count = len(self._hashes)
        return SortedRows(self.copied(slice(0, count), None, np.arange(count)))

    def rows_of(self, span: Span) -> slice:
        rows = span.among(self._hashes)
        self._prove(np.array([rows.start, rows.stop]))
        return rows

    def keys_with(self, sorted_hashes: np.ndarray) -> pa.Table:
        """A copy of the keys of the versions that have one of the hashes."""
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

    def lent(self, rows: slice, names: Names = None) -> Ragged:
        """Without a copy. Nothing that is computed from them may be used until `settle` has returned."""
        return self._some(names)[rows]

    @contextlib.contextmanager
    def copying(self, rows: slice, names: Names = None, only: Rows = None) -> Iterator[Ragged]:
        """Rows for the block to copy, or `only` some of them."""
        yield self._some(names)[rows]

    def copied(self, rows: slice, names: Names, only: np.ndarray) -> Ragged:
        with self.copying(rows, names, only) as own:
            return own.gather(only)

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

    def _prove(self, places: np.ndarray) -> None:
        pass


class ShiftedRows(SortedRows):
    """The rows of a segment that an import staged, with the epochs that its commit gave them."""

    def __init__(self, staged: SortedRows, shift: int) -> None:
        self._staged, self._shift = staged, shift
        self._rows, self._hashes = staged._rows, staged._hashes

    def lent(self, rows: slice, names: Names = None) -> Ragged:
        return self._shifted(self._staged.lent(rows, names))

    @contextlib.contextmanager
    def copying(self, rows: slice, names: Names = None, only: Rows = None) -> Iterator[Ragged]:
        with self._staged.copying(rows, names, only) as own:
            yield self._shifted(own)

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
        self._has_all = is_batch
        self._verified: set[int] = set()
        self._lent: set[int] = set()
        with self._watched():
            self._pages = Pages(container, mapped.data, 1 if is_batch else 2)
            first = decode_table(self._stream(0))
        super().__init__(Ragged(first if is_batch else with_widths(first, len(mapped.data))))

    def lent(self, rows: slice, names: Names = None) -> Ragged:
        with self._watched():
            own = self._cut(rows, names)
            self._verify(pages := self._under(own, own.names, None))
        self._lent |= pages
        return own

    @contextlib.contextmanager
    def copying(self, rows: slice, names: Names = None, only: Rows = None) -> Iterator[Ragged]:
        with self._watched():
            own = self._cut(rows, names)
            # A wrong offset could crash the copy, and a wrong vector cannot.
            self._verify(pages := self._under(own, [name for name in own.names if name != VECTOR], only))
        try:
            yield own
        finally:
            with self._watched():
                self._pages.verify(pages | self._under(own, {VECTOR}.intersection(own.names), only))
            if own.full.nbytes > _HELD_TWICE:
                self.release()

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
            self._verify(self._pages.between(at, at + _MARK))
            stop = at + _MARK + int.from_bytes(data[at + 4 : at + _MARK], "little")
            self._verify(self._pages.between(at, at := min(stop, extent.stop)))
        self._verify(self._pages.between(extent.stop - _MARK, extent.stop))
        self._lent |= {*self._pages.between(extent.start, at)}
        return data[extent]

    def _some(self, names: Names) -> Ragged:
        if not self._has_all and (names is None or not set(ALL_KEYS).issuperset(names)):
            sections = [self._stream(0), self._stream(1)]
            self._rows, self._has_all = SortedRows.of(sections, len(self._mapped.data), False)._rows, True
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

    def _prove(self, places: np.ndarray) -> None:
        beside = np.clip(np.append(places - 1, places), 0, len(self._hashes) - 1)
        with self._watched():
            self._verify(pages := self._under(self._rows, [HASH], beside))
        self._lent |= pages

    def _verify(self, pages: Collection[int]) -> None:
        if new := set(pages) - self._verified:
            self._pages.verify(new)
            self._verified |= new
