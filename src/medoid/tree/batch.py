"""What travels up the tree: picks, and the demand that they compete for."""

from dataclasses import dataclass, replace

import numpy as np
import pyarrow as pa

from medoid.rows.schema import HASH, ID, VECTOR, from_matrix, to_matrix
from medoid.tree.vectors import Vectors


@dataclass(frozen=True)
class Groups:
    """Demand in summary: the total weight, mean and variance of each group's embedded vectors."""

    weight: np.ndarray
    mean: Vectors
    variance: np.ndarray

    def __len__(self) -> int:
        return len(self.weight)

    def __getitem__(self, rows: np.ndarray) -> "Groups":
        return Groups(self.weight[rows], Vectors([self.mean.take(rows)]), self.variance[rows])

    @staticmethod
    def none(dim: int) -> "Groups":
        return Groups(np.empty(0), Vectors([np.empty((0, dim), np.float32)]), np.empty(0, np.float32))


@dataclass(frozen=True)
class Batch:
    ids: pa.Array
    hashes: np.ndarray
    vectors: Vectors
    """As stored, because the winners are scored exactly."""
    weight: np.ndarray
    """The demand that lies at each pick itself."""
    groups: Groups
    """The rest of the demand."""

    def __len__(self) -> int:
        return len(self.hashes)

    @staticmethod
    def of_rows(rows: pa.Table, weight: np.ndarray | None) -> "Batch":
        vectors = Vectors([to_matrix(rows[VECTOR])])
        weight = np.ones(len(rows)) if weight is None else weight.astype(np.float64)
        ids, hashes = rows[ID].combine_chunks(), rows[HASH].to_numpy()
        return Batch(ids, hashes, vectors, weight, Groups.none(vectors.dim))

    def take(self, rows: np.ndarray) -> "Batch":
        """Some of the picks, without the groups."""
        vectors, groups = Vectors([self.vectors.take(rows)]), Groups.none(self.vectors.dim)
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
        return pa.table({ID: self.ids, HASH: self.hashes, VECTOR: from_matrix(self.vectors.read())})
