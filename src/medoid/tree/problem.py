"""What every task of one job knows."""

from dataclasses import dataclass

import numpy as np

from medoid.greedy.demand import Demand, Residual
from medoid.kernels.codes import Codes, Space, scramble
from medoid.kernels.objectives import Objective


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

    def opening(self, codes: Codes, weight: np.ndarray | None, space: Space) -> tuple[Residual, float]:
        """Rows with the loss that the given points leave them, and the unit of their weights."""
        residual, unit = Residual.of(Demand(codes, weight), self.objective)
        if self.given is not None and len(self.given):
            residual, _ = residual.served(space.encode(self.given, self.threads), self.threads)
        return residual, unit
