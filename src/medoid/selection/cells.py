"""Cells of a set of sites, so that a search for near pairs can leave most pairs out."""

from dataclasses import dataclass

import numpy as np

from medoid.selection import kernels
from medoid.selection.codes import Codes, scramble, spread

_SITES_PER_CELL = 256
_MOST_CELLS = 1024
_TRAINING_PER_CELL = 24
_TRAINING_ROUNDS = 3
_CROWDED = 16  # times the mean size
_ALWAYS_CROWDED = 1 << 15


@dataclass(frozen=True)
class Cells:
    centres: Codes
    cell: np.ndarray
    """The cell of each site. Copies of an earlier site in a crowded cell are put past the last cell."""

    @staticmethod
    def of(sites: Codes, threads: int = 1, most: int = _MOST_CELLS) -> "Cells":
        """A few rounds of k-means on a sample."""
        count = min(len(sites) // _SITES_PER_CELL + 1, _MOST_CELLS, most)
        rows = spread(np.arange(len(sites)), count * _TRAINING_PER_CELL)
        sample = sites[rows[np.argsort(scramble(rows))]]
        centres = k_means(sample, sample[:count], _TRAINING_ROUNDS, None, threads)
        cell, _ = kernels.nearest(sites, centres, threads)
        crowd = np.flatnonzero(np.bincount(cell)[cell] > min(_CROWDED * len(sites) // count, _ALWAYS_CROWDED))
        cell[np.delete(crowd, _first_copies(sites[crowd]))] = len(centres)
        return Cells(centres, cell)

    def order(self) -> np.ndarray:
        """The sites by cell, without the copies."""
        cells = len(self.centres)
        return kernels.sort_by_cell(self.cell, cells)[: np.count_nonzero(self.cell < cells)]

    def probes(self, points: Codes, share: float, threads: int = 1) -> kernels.Probes:
        """Sends each point to its nearest cells: as many as hold `share` of the sites."""
        return kernels.probes(points, self.centres, self.cell, int(min(share, 1) * len(self.cell)), threads)


def k_means(points: Codes, centres: Codes, rounds: int, weight: np.ndarray | None, threads: int) -> Codes:
    """The centres after some of Lloyd's rounds, less any that are left without a point."""
    for _ in range(rounds):
        centres = points.means(kernels.nearest(points, centres, threads)[0], len(centres), weight, threads)
    return centres


def _first_copies(codes: Codes) -> np.ndarray:
    """The first of each set of equal rows, found by a 64-bit fingerprint."""
    words = codes.values.view(np.uint32)
    fingerprint = np.einsum("ij,j->i", words, scramble(np.arange(words.shape[1]))) + codes.scale.view(
        np.uint32
    )
    return np.unique(fingerprint, return_index=True)[1]
