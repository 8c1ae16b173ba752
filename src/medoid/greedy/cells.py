"""Cells of a set of sites, so that a search for near pairs can leave most pairs out."""

import math
from dataclasses import dataclass

import numpy as np

from medoid.greedy.tuning import TUNING
from medoid.kernels import search
from medoid.kernels.codes import Codes, scramble, spread
from medoid.kernels.search import Probes

_MOST_CELLS = 4096
_MOST_VISITS = 64
_TRAINING_ROWS, _ROUNDS = 24, 3
_CROWDED = 16  # times the mean size
_TRIAL_HUBS, _TRIAL_POINTS, _NEIGHBOURS = 256, 2048, 16


@dataclass(frozen=True)
class Search:
    """Searches for some points, each of which meets the sites of its nearest cells. With no cells, all."""

    points: Codes
    threads: int
    centres: Codes | None = None
    visited: np.ndarray | None = None

    @staticmethod
    def of(points: Codes, sites: Codes, pairs: float, threads: int, radius: float = 0) -> "Search":
        """One that takes about so many distances for these sites, the making of the cells included.

        It takes more if most pairs at the squared distance `radius` would not meet otherwise.
        """
        share = pairs / max(len(points) * len(sites), 1)
        if share >= TUNING.dense_share:
            return Search(points, threads)
        for_cells = pairs * TUNING.cell_share
        affordable = min(for_cells / (len(points) + len(sites) + 1), math.sqrt(for_cells / 128), _MOST_CELLS)
        count = int(min(affordable, len(sites) / TUNING.cell_size, TUNING.visits / max(share, 1e-9))) + 1
        while share < TUNING.dense_share and count > 1:
            centres = k_means(sites, count, threads)
            visits = max(round(share * len(centres) * (1 - TUNING.cell_share)), 1)
            if radius:
                from_hubs, from_spokes = (search.distances(each, centres) for each in spokes(sites, radius))
                home = from_spokes[np.arange(len(from_hubs)), from_hubs.argmin(axis=1), None]
                visits = max(visits, 1 + int(enough((from_spokes < home).sum(axis=1))))
                share = max(share, visits / len(centres))
            if visits <= _MOST_VISITS and share < TUNING.dense_share:
                visited = search.top(points, centres, visits, threads)[0]
                return Search(points, threads, centres, visited)
            count = min(count // 2, int(_MOST_VISITS / share / 2))
        return Search(points, threads)

    def probes(self, sites: Codes) -> Probes | None:
        if (
            self.centres is None
            or self.visited is None
            or len(sites) < TUNING.cell_size * self.visited.shape[1]
        ):
            return None
        cells, is_same = len(self.centres), sites is self.points
        cell = self.visited[:, 0].copy() if is_same else search.nearest(sites, self.centres, self.threads)[0]
        # No cell can part copies of one point, and one of them does for all.
        crowd = np.flatnonzero(np.bincount(cell)[cell] > _CROWDED * (len(sites) // cells + 1))
        cell[np.delete(crowd, _first_copies(sites[crowd]))] = cells
        visitor = np.arange(len(self.points), dtype=np.int32).repeat(self.visited.shape[1])
        return Probes(cells, cell, self.visited.ravel(), visitor)

    def top(self, sites: Codes, count: int) -> tuple[np.ndarray, np.ndarray]:
        return search.top(self.points, sites, count, self.threads, self.probes(sites))


def near(points: Codes, sites: Codes, pairs: float, threads: int) -> tuple[np.ndarray, np.ndarray]:
    """Each point's nearest site and its squared distance, as far as so many distances tell."""
    index, distance = Search.of(points, sites, pairs, threads).top(sites, 1)
    index, distance, lost = index[:, 0], distance[:, 0], np.flatnonzero(index < 0)
    index[lost], distance[lost] = search.nearest(points[lost], sites, threads)
    return index, distance


def k_means(points: Codes, count: int, threads: int) -> Codes:
    """At most `count` centres, fitted to a sample."""
    rows = spread(np.arange(len(points)), count * _TRAINING_ROWS)
    sample = points[rows[np.argsort(scramble(rows))]]
    centres = sample[:count]
    for _ in range(_ROUNDS):
        centres = recentred(sample, *search.nearest(sample, centres, threads), threads)
    return centres


def recentred(points: Codes, cell: np.ndarray, distance: np.ndarray, threads: int) -> Codes:
    """The centres of the cells that hold any point. `distance` is to the last centres.

    A mean of far-flung rows lies near the middle of all, and would draw every row that has no good cell. So
    each is moved back out, to where its rows lie.
    """
    sizes = np.bincount(cell)
    means, used = points.means(cell, len(sizes), None, threads), sizes > 0
    middle = means.means(np.zeros(len(means), np.int32), 1, sizes[used])
    variance = np.bincount(cell, distance)[used] / (2 * sizes[used])
    stretch = np.sqrt(1 + variance / (search.distances(means, middle)[:, 0] + variance / 16 + 1e-38))
    return means.like(
        middle.floats() + (means.floats() - middle.floats()) * stretch.astype(np.float32)[:, None]
    )


def spokes(points: Codes, radius: float) -> tuple[Codes, Codes]:
    """Some of the points as hubs, and a made-up spoke at that squared distance from each.

    A spoke lies as a neighbour would, if it were tied to the hub more closely. The neighbours are those just
    past the radius, so each part of the data gives its own spread.
    """
    order = np.argsort(scramble(np.arange(min(len(points), 4 * _TRIAL_POINTS))))
    some = spread(np.arange(len(points)), len(order))[order]
    hubs, others = points[some[:_TRIAL_HUBS]], points[some[-_TRIAL_POINTS:]]
    distance, count = search.distances(hubs, others), min(_NEIGHBOURS, len(others))
    # The bits of a distance sort as it does, and no two keys are equal.
    keys = np.where(distance > radius, distance, np.float32(np.inf)).view(np.int32).astype(np.int64) << 32
    nearest = np.sort(np.partition(keys | np.arange(len(others)), count - 1, axis=1)[:, :count]) & 0xFFFFFFFF
    typical = np.maximum(distance[np.arange(len(hubs)), nearest[:, count // 2]], np.float32(radius))
    tie = (1 - np.float32(radius) / typical)[:, None]
    middle = others[nearest.ravel()].means(np.arange(len(hubs)).repeat(count), len(hubs)).floats()
    across = others[nearest[:, -1]].floats() - others[nearest[:, count // 2]].floats()
    return hubs, hubs.like(middle + tie * (hubs.floats() - middle) + np.sqrt((1 - tie * tie) / 2) * across)


def enough(needs: np.ndarray) -> float:
    """What meets most of the needs that are not zero. Spokes that stay at home may all be easy ones."""
    needs = np.sort(needs[needs > 0])
    return needs[int(TUNING.recall * (len(needs) - 1))] if len(needs) else 0


def _first_copies(codes: Codes) -> np.ndarray:
    """The first of each set of equal rows, found by a 64-bit fingerprint."""
    words = codes.values.view(np.uint32)
    factors = scramble(np.arange(words.shape[1]))
    fingerprint = np.einsum("ij,j->i", words, factors) + codes.scale.view(np.uint32)
    return np.unique(fingerprint, return_index=True)[1]
