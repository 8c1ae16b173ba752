"""What every task of one job knows."""

from collections.abc import Callable
from dataclasses import dataclass, replace

import numpy as np

from medoid.greedy.demand import Demand
from medoid.greedy.evidence import Evidence
from medoid.greedy.greedy import by_barred, earned
from medoid.greedy.shortlist import Effort
from medoid.kernels import search
from medoid.kernels.codes import Codes, Space, scramble, spread, total
from medoid.kernels.exact import cover
from medoid.kernels.objectives import Objective
from medoid.kernels.resolution import TRIAL_ROWS, fit_space, resolves, too_coarse

_BLOCK = 1 << 14
_HIDDEN_SHARE = 0.05  # of what random picks earn: outliers may hold so much


@dataclass(frozen=True)
class Problem:
    objective: Objective
    k: int
    seed: int
    given: np.ndarray | None
    """The stored vectors of the points that are already chosen."""
    threads: int
    least_gain: float = 0.0
    is_even: bool = False
    """Whether every row that counts has the weight 1, so that some partitions can stand for all."""
    picks_count: bool = False
    """Whether every candidate is such a row."""
    bars_rows: bool = False
    """Whether some rows that count may not be picked."""
    least_pairs: float = 0.0
    """For any one search."""
    before_copying: Callable[[int], None] = lambda _: None
    """Hears of the bytes of large codes beyond the usual int8 ones, before they are made."""

    def salt(self, purpose: int) -> int:
        """For one of the job's random draws."""
        return int(scramble(np.array([self.seed]), purpose)[0]) >> 40

    def effort(self, pairs: float) -> Effort:
        return Effort(max(pairs, self.least_pairs), self.salt(1), self.threads)

    def evidence(self, earned: float, given: float, barred: float | None = None) -> Evidence:
        """What barred rows would add is taken at its most, unless it was measured."""
        barred = float(self.bars_rows) if barred is None else barred
        return Evidence(self.objective, self.k, earned, given, barred)

    def pooled(self, left: float, *sums: float) -> Evidence:
        """From sums over trials: of what is left to gain, and of that times each of `evidence`'s shares."""
        return self.evidence(*(each / left for each in sums)) if left else self.evidence(1.0, 0.0)

    def by_barred(self, rows: Demand, picks: Codes, trial: Demand) -> float:
        """As `greedy.by_barred`."""
        return by_barred(rows, self.k, picks, trial, self.threads) if self.bars_rows else 0.0

    def shuffled(self, count: int) -> np.ndarray:
        """An order that only the seed decides. It settles the last ties."""
        places = np.arange(count, dtype=np.uint64)
        return (np.sort(scramble(places, self.salt(0)) >> 32 << 32 | places) & 0xFFFFFFFF).astype(np.int64)

    def encode(self, space: Space, vectors: np.ndarray) -> Codes:
        """Rounding can carry a pair across a threshold, so there the codes keep their vectors."""
        if space.centre is None:
            self.before_copying(4 * vectors.size)
        is_rounded = space.centre is not None or self.objective.is_finer_than_floats
        return (space.traced if is_rounded and not self.objective.smooth else space.encode)(
            vectors, self.threads
        )

    def opening(self, vectors: np.ndarray, weight: np.ndarray | None, space: Space) -> Demand:
        """Rows with the loss that the given points leave them."""
        codes, loss = self.encode(space, vectors), None
        if self.given is not None and len(self.given):
            # A row whose given point was missed would seem unserved, and greedy seeks out just those.
            given = cover(self.objective, vectors, self.given, None, self.threads).nearest
            exact = Space(space.unit, None)
            distance = [
                search.row_distances(exact.encode(vectors[part]), exact.encode(self.given[given[part]]))
                for part in (slice(start, start + _BLOCK) for start in range(0, len(vectors) + 1, _BLOCK))
            ]
            loss = self.objective.loss(np.concatenate(distance))
        return Demand.of(self.objective, codes, weight, loss)

    def fitted_opening(
        self, vectors: np.ndarray, weight: np.ndarray | None, shared: Space | None
    ) -> tuple[Demand, Space]:
        """The same, in the shared space if that is fine enough for the rows that have something to gain."""
        space = shared or fit_space(spread(vectors, TRIAL_ROWS), self.objective, self.k, self.threads)
        return self.refitted(self.opening(vectors, weight, space), vectors, space)

    def refitted(self, rows: Demand, vectors: np.ndarray, space: Space) -> tuple[Demand, Space]:
        """The rows, which are those vectors in that space, in a finer one if they need it."""
        objective, k, threads = self.objective, self.k, self.threads
        if space.centre is not None:
            trial = vectors[rows.urn.draw(TRIAL_ROWS)[0]]
            if not resolves(space, trial, objective, k, threads):
                space = fit_space(trial, objective, k, threads)
                rows = replace(rows, codes=self.encode(space, vectors))
        if space.centre is not None and self._may_hide_hubs(rows):
            space = Space(space.unit, None)
            rows = replace(rows, codes=self.encode(space, vectors))
        return rows, space

    def _may_hide_hubs(self, rows: Demand) -> bool:
        """Whether the rows that int8 is too coarse for hold a good part of what random picks earn.

        Rounding grows with the distance from the centre. So it can suit nearly every row, and any trial of
        them, and still ruin the few that a hub serves.
        """
        if not (hidden := total(rows.at_stake[too_coarse(rows.codes, self.objective, rows.loss)])):
            return False
        trial, times = rows.urn.draw(256, self.salt(8))
        picks = np.setdiff1d(rows.urn.draw(min(self.k, 4096), self.salt(9))[0], trial)
        share = earned(rows.codes[picks], rows.take(trial, times), self.threads) + 1 / rows.urn.count
        return hidden > _HIDDEN_SHARE * share * rows.left
