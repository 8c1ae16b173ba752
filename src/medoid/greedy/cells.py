"""Cells of a set of sites, so that a search for near pairs can leave most pairs out."""

import math
from dataclasses import dataclass

import numpy as np

from medoid.greedy.budget import Care
from medoid.greedy.demand import Residual
from medoid.greedy.tuning import TUNING
from medoid.kernels import search
from medoid.kernels.codes import Codes, scramble, spread

_PAIRS_PER_MEAN = 300  # what adding a row to a mean costs
_TRIAL_ROWS = 257
_TRIAL_HUBS = 512
_TRIAL_POINTS = 8192
_FAR = 1e38
_CROWDED = 16  # times the mean size
_ALWAYS_CROWDED = 1 << 15


@dataclass(frozen=True)
class Cells:
    centres: Codes
    cell: np.ndarray
    """The cell of each site. Copies of an earlier site in a crowded cell are put past the last cell."""
    sites: Codes

    @staticmethod
    def of(sites: Codes, count: int, threads: int, pairs: float = 0) -> "Cells":
        """At most `count` cells, by k-means on a sample: the more `pairs` they serve, the more care."""
        count = min(count, TUNING.most_cells)
        work = min(max(int(TUNING.training_share * pairs / (count * (count + _PAIRS_PER_MEAN))), 72), 512)
        rounds = math.isqrt(work // 8)
        rows = spread(np.arange(len(sites)), count * (work // rounds))
        sample = sites[rows[np.argsort(scramble(rows))]]
        centres = k_means(sample, sample[:count], rounds, None, threads)
        cell, _ = search.nearest(sites, centres, threads)
        crowd = np.flatnonzero(np.bincount(cell)[cell] > min(_CROWDED * len(sites) // count, _ALWAYS_CROWDED))
        cell[np.delete(crowd, _first_copies(sites[crowd]))] = len(centres)
        return Cells(centres, cell, sites)

    def order(self) -> np.ndarray:
        """The sites by cell, without the copies."""
        cells = len(self.centres)
        return search.sort_by_cell(self.cell, cells)[: np.count_nonzero(self.cell < cells)]

    def probes(
        self, residual: Residual, share: float, leeway: float, threads: int = 1, care: Care | None = None
    ) -> search.Probes:
        """Sends the rows to their nearest cells, so that on average each meets `share` of the sites.

        A row looks past its nearest cell in proportion to the distance of its present pick, and a little
        further if it is heavy. One deep in a cluster visits few cells, and leaves more for one between many.
        None meets more than `leeway` times the share.
        """
        if care is not None:
            share = max(share, meeting_share(self.sites, self.centres, None, care))
            leeway = max(leeway, TUNING.leeway)
        is_open = residual.limit > 0
        reach = residual.objective.distance_at(residual.loss) * np.sqrt(np.sqrt(np.sqrt(residual.weight)))
        rows = spread(np.flatnonzero(is_open & (reach > 0)), _TRIAL_ROWS)
        distance = search.distances(residual.codes[rows], self.centres)
        budget = int(min(share, 1) * len(self.cell))
        most = int(leeway * budget)
        # The bits of a distance sort as it does, and plain sorts are several times faster than stable ones.
        keys = np.sort(distance.view(np.int32).astype(np.int64) << 32 | np.arange(len(self.centres)), axis=1)
        distance = (keys >> 32).astype(np.int32).view(np.float32)
        size = search.cell_sizes(self.cell, len(self.centres), most)[keys & 0xFFFFFFFF]
        row, place = np.nonzero(size.cumsum(axis=1) <= most)
        size = size[row, place]
        excess = (distance[row, place] - distance[row, 0]) / reach[rows[row]].astype(np.float64)
        order = np.argsort(excess)
        within = int(size[order].cumsum().searchsorted(budget * len(rows), "right"))
        factor = excess[order[min(within, len(order) - 1)]] if len(order) else np.float64(0)
        margin = np.where(is_open, _FAR if share >= 1 else np.minimum(factor * reach, _FAR), -np.inf)
        return search.probes(residual.codes, self.centres, self.cell, margin, most, threads)


def meeting_share(points: Codes, centres: Codes, group: np.ndarray | None, care: Care) -> float:
    """The share of the points that a row must meet, by visiting the cells nearest to it, to meet its hub.

    It is tried on made-up spokes around some of the points. A row may visit whole groups of cells, each a
    run.
    """
    if _lie_on_clumps(centres, points, care):
        return 1.0
    hubs, *others = (
        points[scramble(np.arange(_TRIAL_HUBS), salt) % np.uint64(len(points))] for salt in range(3)
    )
    across = others[0].floats() - others[1].floats()
    lengths = np.square(across, dtype=np.float64).cumsum(axis=1)[:, -1]
    # A spoke lies as a second draw from the data would, if it were tied to its hub by this correlation.
    tie = 1 - care.radius / max(float(np.sort(lengths)[len(lengths) * 3 // 4]), 1e-30)
    if tie <= 0:
        return 1.0
    middle = hubs.means(np.zeros(len(hubs), np.int32), 1).floats()
    spokes = (
        middle
        + np.float32(tie) * (hubs.floats() - middle)
        + np.float32(math.sqrt((1 - tie * tie) / 2)) * across
    )
    starts = np.arange(len(centres)) if group is None else np.unique(group, return_index=True)[1]
    from_hub, from_spoke = (
        np.minimum.reduceat(search.distances(rows, centres), starts, axis=1)
        for rows in (hubs, hubs.like(spokes))
    )
    home, excess = from_hub.argmin(axis=1), from_spoke - from_spoke.min(axis=1, keepdims=True)
    margin = np.sort(excess[np.arange(len(home)), home])[int(care.recall * (len(home) - 1))]
    return np.count_nonzero(excess <= margin) / excess.size


def k_means(points: Codes, centres: Codes, rounds: int, weight: np.ndarray | None, threads: int) -> Codes:
    """The centres after some of Lloyd's rounds, less any that are left without a point."""
    for _ in range(rounds):
        centres = points.means(search.nearest(points, centres, threads)[0], len(centres), weight, threads)
    return centres


def _lie_on_clumps(centres: Codes, points: Codes, care: Care) -> bool:
    """Whether clumps of near copies have cells of their own, and are a good part of what picks earn.

    No margin then holds. A clump's rows never leave its cell, and no others come to a hub that lies in it.
    """
    if care.rows > TUNING.clump_rows_per_cell * len(centres):
        return False
    distance = search.nearest(points[spread(np.arange(len(points)), _TRIAL_POINTS)], centres)[1]
    return int(np.count_nonzero(distance < care.radius / 4)) > care.earned / 4 * len(distance)


def _first_copies(codes: Codes) -> np.ndarray:
    """The first of each set of equal rows, found by a 64-bit fingerprint."""
    words = codes.values.view(np.uint32)
    factors = scramble(np.arange(words.shape[1]))
    fingerprint = np.einsum("ij,j->i", words, factors) + codes.scale.view(np.uint32)
    return np.unique(fingerprint, return_index=True)[1]
