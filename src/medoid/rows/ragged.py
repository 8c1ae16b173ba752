"""A table whose columns need not reach every row, so that it takes room only for the cells that it has.

In a plain table, one row with many attributes widens all others, and a deleted row needs a vector.
"""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from medoid.rows.placement import gather
from medoid.rows.schema import VECTOR, from_matrix, to_matrix

_FOLDED = {b"ragged": b""}
_PLACES = "$places "


class Cells(NamedTuple):
    places: np.ndarray
    """The rows that have one, rising."""
    values: pa.ChunkedArray

    def spread(self, rows: int) -> pa.Array:
        """As a column, with nulls in the other rows, or vectors of zeros."""
        kind = self.values.type
        if pa.types.is_fixed_size_list(kind):
            own = to_matrix(self.values)
            matrix = np.zeros((rows, kind.list_size), own.dtype)
            matrix[self.places] = own
            return from_matrix(matrix)
        return self.values.combine_chunks().take(positions_among(self.places, rows))


@dataclass(frozen=True)
class Ragged:
    full: pa.Table
    """The columns that reach every row. The keys are always among them."""
    sparse: dict[str, Cells] = field(default_factory=dict)

    def __len__(self) -> int:
        return self.full.num_rows

    def __getitem__(self, rows: slice) -> "Ragged":
        """Without a copy of the values."""
        start, stop, _ = rows.indices(len(self))
        sparse = {}
        for name, (places, values) in self.sparse.items():
            first, end = np.searchsorted(places, np.array((start, stop), places.dtype)).tolist()
            if end > first:
                sparse[name] = Cells(places[first:end] - start, values[first:end])
        return Ragged(self.full[start:stop], sparse)

    @property
    def names(self) -> list[str]:
        return [*self.full.column_names, *self.sparse]

    def cells(self, name: str) -> Cells:
        """Those that are not null."""
        if name in self.sparse:
            return self.sparse[name]
        column = self.full[name]
        if not column.null_count:
            return Cells(np.arange(len(self), dtype=np.int32), column)
        return Cells(np.flatnonzero(column.is_valid().to_numpy()).astype(np.int32), column.drop_null())

    def select(self, names: Sequence[str]) -> "Ragged":
        """Those of the columns that it has."""
        full = set(self.full.column_names)
        sparse = {name: self.sparse[name] for name in names if name in self.sparse}
        return Ragged(self.full.select([name for name in names if name in full]), sparse)

    def with_column(self, name: str, values: np.ndarray) -> "Ragged":
        """In place of the full column of that name, if there is one."""
        others = self.full.select([other for other in self.full.column_names if other != name])
        return Ragged(others.append_column(name, pa.array(values)), self.sparse)

    def gather(self, rows: np.ndarray) -> "Ragged":
        """A copy of the given distinct rows."""
        sparse = {}
        if self.sparse:
            moved_to = np.full(len(self), -1, np.int32)
            moved_to[rows] = np.arange(len(rows))
            for name, (places, values) in self.sparse.items():
                if len(kept := np.flatnonzero((moved := moved_to[places]) >= 0)):
                    kept = kept[np.argsort(moved[kept], kind="stable")]
                    sparse[name] = Cells(moved[kept], gather(pa.table({name: values}), kept)[name])
        return Ragged(gather(self.full, rows), sparse)

    def tidy(self) -> "Ragged":
        """With each column in the form that suits it."""
        full, sparse = {}, {}
        for name in self.names:
            cells = self.sparse.get(name)
            count = len(cells.places) if cells else len(self) - self.full[name].null_count
            if suits_full(name, count, len(self)):
                full[name] = _column(cells, len(self)) if cells else self.full[name]
            elif count:
                sparse[name] = self.cells(name)
        return Ragged(pa.table(full), sparse)

    def table(self) -> pa.Table:
        """With every column full."""
        table = self.full
        for name, cells in self.sparse.items():
            table = table.append_column(name, _column(cells, len(self)))
        return table

    def folded(self) -> pa.Table:
        """As a table to store or send: itself if it is full, and else one row of lists."""
        if not self.sparse:
            return self.full
        columns = {name: self.full[name] for name in self.full.column_names}
        for name, (places, values) in self.sparse.items():
            columns |= {name: values, _PLACES + name: pa.chunked_array([places])}
        lists = {
            name: pa.LargeListArray.from_arrays([0, len(column)], _one_chunk(column))
            for name, column in columns.items()
        }
        return pa.table(lists, metadata=_FOLDED)

    @classmethod
    def unfolded(cls, table: pa.Table) -> "Ragged":
        if table.schema.metadata != _FOLDED:
            return cls(table)
        columns = {name: table[name].chunk(0).values for name in table.column_names}
        sparse = {}
        for name in [name.removeprefix(_PLACES) for name in columns if name.startswith(_PLACES)]:
            places = columns.pop(_PLACES + name).to_numpy()
            sparse[name] = Cells(places, pa.chunked_array([columns.pop(name)]))
        return cls(pa.table(columns), sparse)


def suits_full(name: str, cells: int, rows: int) -> bool:
    """An attribute that half of the rows have is kept as a full column."""
    return (cells if name == VECTOR else 2 * cells) >= rows


def join(parts: Sequence[Ragged]) -> Ragged:
    """End to end, without a copy of the values. A column stays full only if it is in every part."""
    if len(parts) == 1:
        return parts[0]
    names = dict.fromkeys(name for part in parts for name in part.names)
    everywhere = set(names).intersection(*(part.full.column_names for part in parts))
    full = [name for name in names if name in everywhere]
    sparse = {}
    for name in [name for name in names if name not in everywhere]:
        if found := list(_cells_of(parts, name)):
            chunks = [chunk for cells in found for chunk in cells.values.chunks]
            sparse[name] = Cells(np.concatenate([cells.places for cells in found]), pa.chunked_array(chunks))
    tables = [part.full.select(full) for part in parts]
    return Ragged(pa.concat_tables(tables, promote_options="default"), sparse)


def _cells_of(parts: Sequence[Ragged], name: str) -> Iterator[Cells]:
    start = 0
    for part in parts:
        if name in part.sparse or part.full.schema.get_field_index(name) >= 0:
            places, values = part.cells(name)
            if len(places):
                yield Cells(places + start, values)
        start += len(part)


def _column(cells: Cells, rows: int) -> pa.Array | pa.ChunkedArray:
    return cells.values if len(cells.places) == rows else cells.spread(rows)


def _one_chunk(column: pa.ChunkedArray) -> pa.Array:
    return column.chunk(0) if column.num_chunks == 1 else column.combine_chunks()


def positions_among(places: np.ndarray, rows: int) -> pa.Array:
    """For each row its position among the places, or null."""
    positions = np.full(rows, -1, np.int32)
    positions[places] = np.arange(len(places))
    return pa.array(positions, mask=positions < 0)
