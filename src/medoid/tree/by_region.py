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
_BLOCK = 4096


class Router:
    def __init__(self, frame: Frame, regions: int, threads: int) -> None:
        self._centres, self._region = frame.centres(), frame.regions(regions)
        self._used, self._place = np.unique(self._region, return_inverse=True)
        self._threads = threads

    def home(self, codes: Codes) -> np.ndarray:
        return self._region[search.nearest(codes, self._centres, self._threads)[0]]

    def visits(
        self, codes: Codes, roles: np.ndarray, wanted: float, evidence: Evidence
    ) -> tuple[np.ndarray, ...]:
        """The region, the row and the role of each visit, by region. One margin gives `wanted` on average,
        fewer if regions are few.
        """
        wanted = min(wanted, math.sqrt(len(self._used)) + 0.5)
        trial = codes[spread(np.arange(len(codes)), _TRIAL_ROWS)]
        if (care := evidence.care()) and len(codes):
            # Under a threshold nothing further out than the hubs' radius counts.
            least = wanted if evidence.objective.smooth else 1
            wanted = max(least, meeting_share(codes, self._centres, self._place, care) * len(self._used))
        excess = np.sort(self._excess(trial), axis=None)
        place = int(wanted * len(trial))
        margin = np.where(
            roles == Role.JUDGE, -1, excess[place] if place < len(excess) else np.float32("inf")
        )
        home, marks = np.empty(len(codes), np.int64), np.empty((len(self._used), len(codes)), bool)
        for start in range(0, len(codes), _BLOCK):
            part = slice(start, start + _BLOCK)
            excess = self._excess(codes[part])
            home[part], marks[:, part] = excess.argmin(axis=0), excess <= margin[part]
        marks[home, np.arange(len(codes))] = True
        visited, row = np.divmod(np.flatnonzero(marks), max(len(codes), 1))
        return self._used[visited], row, np.where(visited == home[row], roles[row], Role.VISITOR)

    def _excess(self, codes: Codes) -> np.ndarray:
        """For each region and row, how much further the region is than the row's own."""
        distance = search.group_distances(codes, self._centres, self._place, self._threads)
        return distance - distance.min(axis=0)
