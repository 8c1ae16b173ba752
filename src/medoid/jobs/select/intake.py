"""How a merger or a root receives the sample: all at once or, if it has no room for that, in pieces."""

from collections.abc import Callable, Iterator, Sequence
from typing import Self

import msgspec
import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from medoid.jobs.select.leaves import PIECES, Leaves, check_intake
from medoid.jobs.tasks import Pull
from medoid.tree import sieve, wire
from medoid.tree.coreset import Candidates, Role, Sample
from medoid.tree.frame import Frame
from medoid.tree.merge import Wanted
from medoid.tree.problem import Problem


class Turns(msgspec.Struct, frozen=True, array_like=True):
    """For a merger that takes its picks from a few leaves at a time. Each turn's offers enter the next."""

    count: int
    step: int
    """The leaves in one turn."""
    held: int
    """The most picks in one, with those offers."""


class Intake(msgspec.Struct, frozen=True, array_like=True):
    picks: int
    rows: int
    """What the task must receive."""
    part: tuple[int, int] = (0, 1)
    """Of the picks that it pulls, as in `Load`."""
    pulls: int = 0
    """Those that come in pieces."""
    step: int = 0
    """The leaves in one piece."""
    room: int = 0
    """The rows that it keeps of them."""
    turns: Turns | None = None

    def fits(self, leaves: Leaves) -> bool:
        return not self.turns and self.rows <= leaves.costs.room(self._held)

    def in_pieces(self, leaves: Leaves, routed: list[Pull], largest: int) -> tuple[Self, list[Pull]]:
        """Of the unrouted rows, and of pulls that take at most the `largest` number from any one leaf."""
        pulls = routed + leaves.unrouted
        largest = max(largest, leaves.most_unrouted // PIECES + 1)
        room = leaves.costs.room(self._held)
        intake = replace(self, pulls=len(pulls), step=room // (2 * sieve.BATCHES * largest) + 1, room=room)
        return intake, [replace(pull, in_pieces=True, name="pieces") for pull in pulls]

    def cost(self, leaves: Leaves, effort: float) -> tuple[int, float]:
        costs, held = leaves.costs, min(self.room or self.rows, self.rows)
        memory, _ = costs.picking(self._held, held, effort)
        read = self.rows * (self.turns.count if self.turns else 1)
        return memory, costs.picking(self.picks, read, effort)[1]

    @property
    def _held(self) -> int:
        """A pick that is only pulled takes a third of the memory at most."""
        return self.turns.held if self.turns else self.picks * (self.part[1] + 2) // 3

    def check(self, picks: int, rows: int) -> None:
        check_intake((self.picks, self.rows), picks, rows)

    def sifted(
        self,
        problem: Problem,
        frame: Frame,
        candidates: Candidates,
        pulls: Sequence[Sequence[pa.Table]],
        wanted: Wanted,
        placed: Callable[[Sample], Sample] | None = None,
    ) -> tuple[Sample, Sample]:
        """The demand and the judges, of those rows that are `placed` here."""
        vectors, judges, counts = candidates.vectors, list[Sample](), list[int]()

        def pieces() -> Iterator[Sample]:
            for pull in pulls:
                for start in range(0, len(pull), self.step):
                    rows = wire.sample_in(pa.concat_tables(pull[start : start + self.step]), frame.space, dim)
                    counts.append(len(rows))
                    rows = placed(rows) if placed else rows
                    is_judge = rows.rows["role"] == Role.JUDGE
                    judges.append(rows[np.flatnonzero(is_judge)])
                    yield rows.where(~is_judge)

        dim, space = vectors.shape[1], problem.fitted_opening(vectors, None, frame.space)[1]
        demand = sieve.sifted(problem, vectors, space, pieces(), self.room, wanted.hubs(0))
        self.check(self.picks if self.turns else len(candidates), sum(counts))
        return demand, Sample.join(judges)
