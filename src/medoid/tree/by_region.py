"""Routing by region, the default. A pick goes to its region's merger. A sampled row goes there too, and
visits the regions nearby, so that borders hide little of a pick's worth.
"""

import math

import numpy as np

from medoid.greedy.cells import meeting_share
from medoid.kernels import search
from medoid.kernels.codes import Codes, spread
from medoid.tree.coreset import Role
from medoid.tree.evidence import Evidence
from medoid.tree.frame import Frame

_TRIAL_ROWS = 256


class Router:
    def __init__(self, frame: Frame, regions: int, threads: int) -> None:
        self._centres, self._region = frame.centres(), frame.regions(regions)
        self._used, self._starts = np.unique(self._region, return_index=True)
        self._threads = threads

    def home(self, codes: Codes) -> np.ndarray:
        return self._region[search.nearest(codes, self._centres, self._threads)[0]]

    def visits(
        self, codes: Codes, roles: np.ndarray, wanted: float, evidence: Evidence
    ) -> tuple[np.ndarray, ...]:
        """The region, the row and the role of each visit, by region. One margin gives `wanted` on average,
        fewer if regions are few.
        """
        home, wanted = self.home(codes), min(wanted, math.sqrt(len(self._used)) + 0.5)
        trial = codes[spread(np.arange(len(codes)), _TRIAL_ROWS)]
        if (care := evidence.care()) and len(codes):
            cell = np.searchsorted(self._used, self._region)
            # Under a threshold nothing further out than the hubs' radius counts.
            least = wanted if evidence.objective.smooth else 1
            wanted = max(least, meeting_share(codes, self._centres, cell, care) * len(self._used))
        distance = np.minimum.reduceat(search.distances(trial, self._centres), self._starts, axis=1)
        excess = np.sort(distance - distance.min(axis=1, keepdims=True), axis=None)
        place = int(wanted * len(trial))
        margin = np.where(roles == Role.JUDGE, -np.inf, excess[place] if place < len(excess) else np.inf)
        cells = search.probes(codes, self._centres, np.empty(0, int), margin, 1, self._threads).visits
        bits = np.bitwise_or.reduceat(cells.view(np.uint64), self._starts, axis=0).view(np.uint8)
        marks = np.unpackbits(bits, axis=1, count=len(codes), bitorder="little").view(bool)
        marks[np.searchsorted(self._used, home), np.arange(len(codes))] = True
        place_of, row = np.divmod(np.flatnonzero(marks), max(len(codes), 1))
        region = self._used[place_of]
        return region, row, np.where(region == home[row], roles[row], Role.VISITOR)
