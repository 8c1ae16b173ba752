"""Cells of a set of sites, so that a search for near pairs can leave most pairs out."""

from dataclasses import dataclass

import numpy as np

from medoid.selection import kernels
from medoid.selection.codes import Codes, scramble, spread

_SITES_PER_CELL = 256
_TRAINING_PER_CELL = 24
_TRAINING_ROUNDS = 3
_MOST_PROBES = 64


@dataclass(frozen=True)
class Cells:
    centres: Codes
    cell: np.ndarray
    """The cell of each site."""

    @staticmethod
    def of(sites: Codes, share: float, threads: int = 1) -> "Cells":
        """A few rounds of k-means on a sample, for searches that will visit about `share` of the sites."""
        count = max(1, min(len(sites) // _SITES_PER_CELL, int(_MOST_PROBES / share)))
        rows = spread(np.arange(len(sites)), count * _TRAINING_PER_CELL)
        sample = sites[rows[np.argsort(scramble(rows))]]
        centres = sample[:count]
        for _ in range(_TRAINING_ROUNDS):
            centres = sample.means(kernels.nearest(sample, centres, threads)[0], len(centres), threads)
        return Cells(centres, kernels.nearest(sites, centres, threads)[0])

    def probes(self, points: Codes, share: float, threads: int = 1) -> kernels.Probes:
        """Sends each point to its nearest cells: as many as hold `share` of the sites, on average."""
        cells = len(self.centres)
        trial, _ = kernels.top(points[spread(np.arange(len(points)), 256)], self.centres, cells)
        met = np.bincount(self.cell, minlength=cells)[trial].sum(axis=0).cumsum()
        count = max(1, int((met <= share * len(self.cell) * len(trial)).sum()))
        return kernels.Probes(self.cell, kernels.top(points, self.centres, count, threads)[0], cells)
