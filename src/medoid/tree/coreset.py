"""What travels up the tree. Candidates and demand travel apart, so neither biases the other."""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from enum import IntEnum

import numpy as np
import pyarrow as pa

from medoid.greedy.demand import Demand, Residual, Urn
from medoid.kernels.codes import Codes, Space, total
from medoid.kernels.resolution import fit_space
from medoid.rows.schema import ID, VECTOR, from_matrix, to_matrix
from medoid.tree.problem import Problem
from medoid.tree.tuning import TUNING


@dataclass(frozen=True)
class Candidates:
    ids: pa.Array
    vectors: np.ndarray
    """As stored, because the winners are scored exactly."""

    def __len__(self) -> int:
        return len(self.vectors)

    def __getitem__(self, rows: np.ndarray) -> "Candidates":
        return Candidates(self.ids.take(rows), self.vectors.take(rows, axis=0))

    @staticmethod
    def of(table: pa.Table) -> "Candidates":
        return Candidates(table[ID].combine_chunks(), to_matrix(table[VECTOR]))

    def to_table(self) -> pa.Table:
        return pa.table({ID: self.ids, VECTOR: from_matrix(self.vectors)})


class Role(IntEnum):
    HOME = 0
    """Its merger answers for all of the row's loss."""
    VISITOR = 1
    """Sent across a border, so that the picks there get their due."""
    JUDGE = 2
    """Drawn apart from the others, and only used to compare and rank the finalists."""


ROW = np.dtype(
    [
        ("number", "<u4"),  # the same in every region that the row visits
        ("role", "u1"),
        ("weight", "<f8"),  # of all the points that the row stands for
        ("opening", "<f4"),  # its loss before any pick
        ("ceiling", "<f4"),  # a loss that the picks will almost surely beat: only edges below it are listed
        ("phantom", "<f4"),  # about the loss that other regions' picks will leave it
    ]
)


@dataclass(frozen=True)
class Sample:
    """A weighted sample of the eligible points, served or not. Its sums estimate theirs without bias."""

    codes: Codes
    space: Space
    rows: np.ndarray
    """Of type ROW."""

    def __len__(self) -> int:
        return len(self.rows)

    def __getitem__(self, rows: np.ndarray) -> "Sample":
        return Sample(self.codes[rows], self.space, self.rows.take(rows))

    @staticmethod
    def none(dim: int) -> "Sample":
        space = Space(False, None)
        return Sample(space.encode(np.empty((0, dim), np.float32)), space, np.empty(0, ROW))

    def where(self, is_kept: np.ndarray) -> "Sample":
        """With no copy, if they are the first rows. Fresh memory costs more than most passes over it."""
        first = slice(np.count_nonzero(is_kept))
        if is_kept[first].all():
            return Sample(self.codes[first], self.space, self.rows[first])
        return self[np.flatnonzero(is_kept)]

    def having(self, *roles: Role) -> "Sample":
        return self[np.flatnonzero(np.isin(self.rows["role"], roles))]

    def demand(self) -> Demand:
        visits = self.rows["role"] == Role.VISITOR
        loss = np.where(visits, self.rows["phantom"], self.rows["opening"])
        return Demand(self.codes, self.rows["weight"], loss=loss)

    def rounded(self, problem: Problem, picks: int) -> "Sample":
        """In the cheapest space that suits the rows with something to gain. Int8 rows stay as they are."""
        if self.space.centre is not None:
            return self
        trial = self.codes.values[Urn(self.rows["weight"] * self.rows["opening"]).draw(TUNING.space_rows)[0]]
        moved = self.moved_to(fit_space(trial, problem.objective, picks, problem.threads), problem.threads)
        if moved.space.centre is None:
            return moved
        return self if problem.may_hide_hubs(Residual.of(moved.demand(), problem.objective)[0]) else moved

    def moved_to(self, space: Space, threads: int = 1) -> "Sample":
        if space.centre is self.space.centre:
            return replace(self, space=space)
        return replace(self, codes=space.encode_means(self.space.decode(self.codes), threads), space=space)

    @staticmethod
    def join(parts: Sequence["Sample"]) -> "Sample":
        """If some leaf needed float32, all are given that."""
        parts = [part for part in parts if len(part)] or parts[:1]
        if len(parts) == 1:
            return parts[0]
        space = min((part.space for part in parts), key=lambda space: space.centre is not None)
        parts = [part.moved_to(space) for part in parts]
        codes = Codes.concatenate([part.codes for part in parts])
        return Sample(codes, space, np.concatenate([part.rows for part in parts]))


def demand_urn(opening: Residual, seeded: Residual) -> Urn:
    """Rows that some random picks, the seeds, serve well, as in a huge cluster, get fewer draws."""
    before, after = (each.at_stake.astype(np.float64) for each in (opening, seeded))
    unserved = total(after) / total(before) if opening.urn.count else 0
    return Urn(after + before * (unserved or 1))
