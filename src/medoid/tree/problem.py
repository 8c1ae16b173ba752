"""What every task of one job knows."""

import math
from dataclasses import dataclass

import numpy as np

from medoid.greedy.demand import Demand, Residual
from medoid.kernels import search
from medoid.kernels.codes import Space, scramble, spread
from medoid.kernels.objectives import Objective
from medoid.kernels.resolution import fit_space, resolves, too_coarse
from medoid.tree.tuning import TUNING

_TRIAL_PICKS = 4096
_BLOCK = 1 << 14


@dataclass(frozen=True)
class Problem:
    objective: Objective
    k: int
    seed: int
    given: np.ndarray | None
    """The stored vectors of the points that are already chosen."""
    threads: int

    def salt(self, purpose: int) -> int:
        """For one of the job's random draws."""
        return int(scramble(np.array([self.seed]), purpose)[0]) >> 40

    def shuffled(self, count: int) -> np.ndarray:
        """An order that only the seed decides. It settles the last ties."""
        places = np.arange(count, dtype=np.uint64)
        return (np.sort(scramble(places, self.salt(0)) >> 32 << 32 | places) & 0xFFFFFFFF).astype(np.int64)

    def opening(self, vectors: np.ndarray, weight: np.ndarray | None, space: Space) -> tuple[Residual, float]:
        """Rows with the loss that the given points leave them, and the unit of their weights."""
        codes, loss = space.encode(vectors, self.threads), None
        if self.given is not None and len(self.given):
            given = search.nearest(codes, space.encode(self.given, self.threads), self.threads)[0]
            parts = [slice(start, start + _BLOCK) for start in range(0, len(vectors) + 1, _BLOCK)]
            loss = np.concatenate([self.true_loss(vectors[part], self.given[given[part]]) for part in parts])
        return Residual.of(Demand(codes, weight, loss), self.objective)

    def true_loss(self, vectors: np.ndarray, picks: np.ndarray) -> np.ndarray:
        """Of each stored vector under the same row of `picks`, with no rounding to int8."""
        space = Space(self.objective.unit, None)
        return self.objective.loss(search.row_distances(space.encode(vectors), space.encode(picks)))

    def fitted_opening(
        self, vectors: np.ndarray, weight: np.ndarray | None, shared: Space | None
    ) -> tuple[Residual, float, Space]:
        """The same, in the shared space if that is fine enough for the rows that have something to gain."""
        objective, k, threads = self.objective, self.k, self.threads
        space = shared or fit_space(spread(vectors, TUNING.space_rows), objective, k, threads)
        opening, unit = self.opening(vectors, weight, space)
        if space.centre is None:
            return opening, unit, space
        trial = vectors[opening.urn.draw(TUNING.space_rows)[0]]
        if not resolves(space, trial, objective, k, threads):
            space = fit_space(trial, objective, k, threads)
            opening, unit = self.opening(vectors, weight, space)
        if space.centre is None or not self.may_hide_hubs(opening):
            return opening, unit, space
        space = Space(space.unit, None)
        return *self.opening(vectors, weight, space), space

    def may_hide_hubs(self, rounded: Residual) -> bool:
        """Whether the rows that int8 is too coarse for hold a good part of what random picks earn.

        Rounding grows with the distance from the centre. So it can suit nearly every row, and any trial of
        them, and still ruin the few that a hub serves.
        """
        hidden = math.fsum(rounded.at_stake[too_coarse(rounded.codes, self.objective, rounded.loss)].tolist())
        if not hidden:
            return False
        rows, times = rounded.urn.draw(TUNING.trial_rows, self.salt(8))
        picks = np.setdiff1d(rounded.urn.draw(min(self.k, _TRIAL_PICKS), self.salt(9))[0], rows)
        before = rounded.take(rows, times)
        after = before.served(rounded.codes[picks], self.threads)[0] if len(picks) else before
        own_row = math.fsum(before.at_stake.tolist()) / rounded.urn.count
        earned = math.fsum((before.at_stake - after.at_stake).tolist())
        return hidden > TUNING.hidden_share * (earned + own_row)
