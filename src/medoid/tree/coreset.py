"""What travels up the tree. Candidates and demand travel apart, so neither biases the other."""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from enum import IntEnum

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from medoid.greedy.demand import Demand
from medoid.kernels.codes import Codes, Space, spread
from medoid.kernels.resolution import TRIAL_ROWS
from medoid.rows.schema import ID, VECTOR, from_matrix, to_matrix
from medoid.tree.problem import Problem

NO_TWIN = np.iinfo(np.uint32).max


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
        ("ceiling", "<f4"),  # a loss that the picks will nearly always beat
    ]
)


@dataclass(frozen=True)
class Sample:
    """A weighted sample of the eligible points, served or not. Its sums estimate theirs without bias."""

    codes: Codes
    """Under the finest thresholds they are the vectors as stored, since scaling would round them."""
    space: Space
    rows: np.ndarray
    """Of type ROW."""

    def __len__(self) -> int:
        return len(self.rows)

    def __getitem__(self, rows: np.ndarray | slice) -> "Sample":
        return Sample(
            self.codes[rows], self.space, self.rows[rows] if isinstance(rows, slice) else self.rows.take(rows)
        )

    @staticmethod
    def none(dim: int) -> "Sample":
        space = Space(False, None)
        return Sample(space.encode(np.empty((0, dim), np.float32)), space, np.empty(0, ROW))

    def where(self, is_kept: np.ndarray) -> "Sample":
        """With no copy, if they are the first rows. Fresh memory costs more than most passes over it."""
        first = slice(np.count_nonzero(is_kept))
        return self[first if is_kept[first].all() else np.flatnonzero(is_kept)]

    def demand(self, problem: Problem, twins: np.ndarray | None = None) -> tuple[Demand, Space]:
        """In the cheapest space that suits the rows with something to gain. Int8 rows stay as they are.

        `twins` has, for each candidate, the number of the sampled row that is the same point.
        """
        demand = Demand.of(problem.objective, self.codes, self.rows["weight"], self.rows["opening"])
        space = self.space
        if problem.objective.is_finer_than_floats:
            demand = replace(demand, codes=problem.encode(space, self.codes.values))
        elif space.centre is None and len(self):
            vectors = self.codes.values
            space = Space.around(vectors[spread(demand.urn.draw(TRIAL_ROWS)[0], TRIAL_ROWS)], space.unit)
            demand, space = problem.refitted(
                replace(demand, codes=problem.encode(space, vectors)), vectors, space
            )
        if twins is not None and len(self):
            demand = replace(demand, own=self.owners(twins), own_weight=np.zeros_like(demand.weight))
        return demand, space

    def owners(self, twins: np.ndarray) -> np.ndarray:
        """For each row, the candidate that has it for its twin, or -1."""
        numbers, own = self.rows["number"].copy(), np.full(len(self), -1, np.int32)
        order, known = np.argsort(numbers, kind="stable"), np.flatnonzero(twins != NO_TWIN)
        rows = order[numbers[order].searchsorted(twins[known]).clip(0, len(order) - 1)]
        is_here = numbers[rows] == twins[known]
        own[rows[is_here]] = known[is_here]
        return own

    def moved_to(self, space: Space, threads: int = 1) -> "Sample":
        if space.centre is self.space.centre:
            return replace(self, space=space)
        encode = space.encode if self.space.centre is None else space.encode_means
        return replace(self, codes=encode(self.space.decode(self.codes), threads), space=space)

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


def joined(*parts: Candidates) -> Candidates:
    return Candidates(pa.concat_arrays([p.ids for p in parts]), np.concatenate([p.vectors for p in parts]))


def distinct(candidates: Candidates) -> Candidates:
    """The first with each ID."""
    return candidates[np.unique(pc.index_in(candidates.ids, candidates.ids).to_numpy())]
