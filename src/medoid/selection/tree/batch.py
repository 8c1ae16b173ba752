"""What travels up the tree: picks, and the demand that they compete for.

A row of a table holds a pick, a group, or both. What it lacks takes no room.
"""

from collections.abc import Sequence
from dataclasses import dataclass, replace

import numpy as np
import pyarrow as pa

from medoid.rows.schema import HASH, ID, VECTOR, from_matrix, to_matrix

_WEIGHT, _GROUP_WEIGHT, _MEAN, _VARIANCE = "$weight", "$group_weight", "$mean", "$variance"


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

    @staticmethod
    def none(dim: int) -> "Groups":
        return Groups(np.empty(0), np.empty((0, dim), np.float32), np.empty(0, np.float32))


@dataclass(frozen=True)
class Batch:
    ids: pa.Array
    hashes: np.ndarray
    vectors: np.ndarray
    """As stored, because the winners are scored exactly."""
    weight: np.ndarray
    """The demand that lies at each pick itself."""
    groups: Groups
    """The rest of the demand."""

    def __len__(self) -> int:
        return len(self.hashes)

    @staticmethod
    def of_rows(rows: pa.Table, weight: np.ndarray | None) -> "Batch":
        vectors = to_matrix(rows[VECTOR])
        weight = np.ones(len(rows)) if weight is None else weight.astype(np.float64)
        ids, hashes = rows[ID].combine_chunks(), rows[HASH].to_numpy()
        return Batch(ids, hashes, vectors, weight, Groups.none(vectors.shape[1]))

    def take(self, rows: np.ndarray) -> "Batch":
        """Some of the picks, without the groups."""
        vectors, groups = self.vectors.take(rows, axis=0), Groups.none(self.vectors.shape[1])
        return Batch(self.ids.take(rows), self.hashes[rows], vectors, self.weight[rows], groups)

    def reorder(self, order: np.ndarray) -> "Batch":
        """The picks in another order. If there is a group for each, it moves with its pick."""
        return replace(self.take(order), groups=self.groups[order] if self.is_paired else self.groups)

    @property
    def is_paired(self) -> bool:
        return len(self.groups) == len(self)

    @property
    def stands_for(self) -> np.ndarray:
        """The weight that came with each pick."""
        return self.weight + self.groups.weight if self.is_paired else self.weight

    def to_rows(self) -> pa.Table:
        return pa.table({ID: self.ids, HASH: self.hashes, VECTOR: from_matrix(self.vectors)})


def pack(batch: Batch, first_pick: int = 0) -> pa.Table:
    """The groups from row 0 on, and the picks from row `first_pick` on, to the end."""
    groups, rows = batch.groups, first_pick + len(batch)
    assert len(groups) <= rows

    def padded(column: np.ndarray, first: int) -> np.ndarray:
        return np.pad(column, (first, rows - first - len(column)))

    return pa.table(
        {
            ID: pa.concat_arrays([pa.nulls(first_pick, batch.ids.type), batch.ids]),
            HASH: padded(batch.hashes, first_pick),
            VECTOR: _ragged(batch.vectors, first_pick, rows),
            _WEIGHT: padded(batch.weight, first_pick),
            _GROUP_WEIGHT: padded(groups.weight, 0),
            _MEAN: _ragged(groups.mean, 0, rows),
            _VARIANCE: padded(groups.variance, 0),
        }
    )


def unpack(tables: Sequence[pa.Table], dim: int) -> Batch:
    table = pa.concat_tables(tables).combine_chunks()
    (is_pick, vectors), (is_group, means) = _unragged(table[VECTOR], dim), _unragged(table[_MEAN], dim)
    groups = Groups(table[_GROUP_WEIGHT].to_numpy()[is_group], means, table[_VARIANCE].to_numpy()[is_group])
    ids, hashes, weight = table[ID].combine_chunks(), table[HASH].to_numpy(), table[_WEIGHT].to_numpy()
    return Batch(ids.drop_null(), hashes[is_pick], vectors, weight[is_pick], groups)


def _ragged(matrix: np.ndarray, first: int, rows: int) -> pa.Array:
    """A list column that holds the matrix from row `first` on, and is empty elsewhere."""
    offsets = np.clip(np.arange(rows + 1) - first, 0, len(matrix)) * matrix.shape[1]
    return pa.ListArray.from_arrays(pa.array(offsets, pa.int32()), pa.array(matrix.reshape(-1)))


def _unragged(column: pa.ChunkedArray, dim: int) -> tuple[np.ndarray, np.ndarray]:
    """Which rows are filled, and their matrix."""
    lists = column.chunk(0) if column.num_chunks == 1 else column.combine_chunks()
    return np.diff(lists.offsets.to_numpy()) > 0, lists.flatten().to_numpy().reshape(-1, dim)
