"""What travels up the tree: picks, and the demand that they compete for.

In a table, a row may hold a pick (ID, HASH, VECTOR), a piece of demand (a variance), or both. Demand
lies at the row's mean or, if it has none, at its pick. What a row lacks takes no room.
"""

from collections.abc import Sequence
from dataclasses import dataclass, replace

import numpy as np
import pyarrow as pa

from medoid.rows.schema import HASH, ID, VECTOR, from_matrix, to_matrix
from medoid.selection.codes import embed

_WEIGHT, _MEAN, _VARIANCE = "$weight", "$mean", "$variance"


@dataclass(frozen=True)
class Groups:
    """Demand in summary: the total weight, mean and variance of each group's embedded vectors."""

    weight: np.ndarray
    mean: np.ndarray
    variance: np.ndarray

    def __len__(self) -> int:
        return len(self.weight)

    def __getitem__(self, rows: np.ndarray) -> "Groups":
        return Groups(self.weight[rows], self.mean.take(rows, axis=0), self.variance[rows])


@dataclass(frozen=True)
class Batch:
    ids: pa.Array
    hashes: np.ndarray
    vectors: np.ndarray
    """As stored, because the winners are scored exactly."""
    weight: np.ndarray
    """How much demand each pick stands for."""
    groups: Groups | None = None
    """The demand. If None, it is the picks themselves, with their weights."""

    def __len__(self) -> int:
        return len(self.hashes)

    @staticmethod
    def of_rows(rows: pa.Table, weight: np.ndarray | None) -> "Batch":
        weight = np.ones(len(rows)) if weight is None else weight.astype(np.float64)
        return Batch(rows[ID].combine_chunks(), rows[HASH].to_numpy(), to_matrix(rows[VECTOR]), weight)

    def take(self, rows: np.ndarray) -> "Batch":
        """Some of the picks, without the groups."""
        return Batch(
            self.ids.take(rows), self.hashes[rows], self.vectors.take(rows, axis=0), self.weight[rows]
        )

    def reorder(self, order: np.ndarray) -> "Batch":
        """The picks in another order. If each has its own group, that moves with it."""
        groups = self.groups
        if groups is not None and len(groups) == len(self):
            groups = groups[order]
        return replace(self.take(order), groups=groups)

    def to_rows(self) -> pa.Table:
        return pa.table({ID: self.ids, HASH: self.hashes, VECTOR: from_matrix(self.vectors)})


def pack(batch: Batch) -> pa.Table:
    """A row for each pick. If there are groups, pick i travels with group i."""
    rows, groups = len(batch), batch.groups
    means = np.empty((0, batch.vectors.shape[1]), np.float32) if groups is None else groups.mean
    variance = np.zeros(rows, np.float32) if groups is None else groups.variance
    return _table(batch.ids, batch.hashes, batch.vectors, batch.weight, means, variance)


def pack_apart(batch: Batch) -> pa.Table:
    """A row for each group, then a row for each pick, so that a reader can stop after the best picks."""
    assert batch.groups is not None
    groups, picks = batch.groups, len(batch)
    return _table(
        pa.concat_arrays([pa.nulls(len(groups), batch.ids.type), batch.ids]),
        np.append(np.zeros(len(groups), np.uint64), batch.hashes),
        batch.vectors,
        np.append(groups.weight, batch.weight),
        groups.mean,
        pa.concat_arrays([pa.array(groups.variance), pa.nulls(picks, pa.float32())]),
    )


def unpack(tables: Sequence[pa.Table], dim: int, unit: bool) -> Batch:
    table = pa.concat_tables(tables)
    ids, hashes, weight = table[ID].combine_chunks(), table[HASH].to_numpy(), table[_WEIGHT].to_numpy()
    (is_pick, vectors), (is_group, means) = _unragged(table[VECTOR], dim), _unragged(table[_MEAN], dim)
    is_demand = table[_VARIANCE].is_valid().to_numpy()
    if is_demand.all() and not is_group.any():
        return Batch(ids, hashes, vectors, weight)
    if (at_pick := is_demand & ~is_group).any():
        places = np.empty((is_demand.sum(), dim), np.float32)
        places[is_group[is_demand]], places[at_pick[is_demand]] = (
            means,
            embed(vectors[at_pick[is_pick]], unit),
        )
        means = places
    groups = Groups(weight[is_demand], means, table[_VARIANCE].drop_null().to_numpy())
    return Batch(ids.filter(is_pick), hashes[is_pick], vectors, weight[is_pick], groups)


def _table(
    ids: pa.Array,
    hashes: np.ndarray,
    vectors: np.ndarray,
    weight: np.ndarray,
    means: np.ndarray,
    variance: np.ndarray | pa.Array,
) -> pa.Table:
    """The vectors fill the last rows, and the means the first."""
    rows = len(hashes)
    return pa.table(
        {
            ID: ids,
            HASH: hashes,
            VECTOR: _ragged(vectors, rows - len(vectors), rows),
            _WEIGHT: weight,
            _MEAN: _ragged(means, 0, rows),
            _VARIANCE: variance,
        }
    )


def _ragged(matrix: np.ndarray, first: int, rows: int) -> pa.Array:
    """A list column that holds the matrix from row `first` on, and is empty elsewhere."""
    offsets = np.clip(np.arange(rows + 1) - first, 0, len(matrix)) * matrix.shape[1]
    return pa.ListArray.from_arrays(pa.array(offsets, pa.int32()), pa.array(matrix.reshape(-1)))


def _unragged(column: pa.ChunkedArray, dim: int) -> tuple[np.ndarray, np.ndarray]:
    """Which rows are filled, and their matrix."""
    lists = column.combine_chunks()
    return np.diff(lists.offsets.to_numpy()) > 0, lists.flatten().to_numpy().reshape(-1, dim)
