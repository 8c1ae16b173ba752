"""Routing by region, the default. A pick goes to its region's merger. A sampled row goes there too, and
visits the regions nearby, so that borders hide little of a pick's worth.
"""

import math

import numpy as np

from medoid.greedy.cells import enough, spokes
from medoid.greedy.evidence import Evidence
from medoid.kernels import search
from medoid.kernels.codes import Codes, spread
from medoid.tree.coreset import Role, Sample
from medoid.tree.frame import Frame
from medoid.tree.tuning import TUNING

Visits = tuple[np.ndarray, np.ndarray, np.ndarray]
"""The region, the sampled row and its role there, by region."""

_BLOCK = 4096
_TRIAL_PICKS = 16_384


class Router:
    def __init__(self, frame: Frame, regions: int, threads: int) -> None:
        self._frame, self._region = frame, frame.regions(regions)
        self._used, self._place = np.unique(self._region, return_inverse=True)
        self._threads = threads

    def home(self, codes: Codes) -> np.ndarray:
        return self._region[search.nearest(self._placed(codes), self._frame.centres, self._threads)[0]]

    def margin(self, rows: Codes, picks: Codes, evidence: Evidence, room: int) -> float:
        """How much further than its own a region may be from a row that visits it.

        Most rows are to meet their nearest pick, as far as the usual number of visits allows, and the `room`
        for so many in all. In a search for hubs most spokes must meet theirs, whatever that takes.
        """
        if not len(rows) or len(picks) < 2:
            return 0.0
        trial = rows[spread(np.arange(len(rows)), TUNING.trial_rows)]
        # The nearest may be the row itself.
        needs = np.sort(
            self._needs(picks[search.top(trial, picks[:_TRIAL_PICKS], 2, self._threads)[0][:, 1]], trial)
        )
        excess = np.sort(self._excess(trial), axis=None)
        visits = min(TUNING.visits, math.sqrt(len(self._used)) + 0.5, len(self._used), room / len(rows))
        most = int(max(visits, 1) * len(trial))
        margin = float(min(needs[int(TUNING.meeting * (len(needs) - 1))], excess[most - 1]))
        if not evidence.radius:
            return margin
        # Under a threshold nothing further out than the hubs' radius counts.
        return float(
            max(margin * evidence.objective.smooth, enough(self._needs(*spokes(rows, evidence.radius))))
        )

    def _needs(self, picks: Codes, rows: Codes) -> np.ndarray:
        """The margin with which each row would meet that pick."""
        return self._excess(rows)[self._excess(picks).argmin(axis=0), np.arange(len(rows))]

    def visits(self, codes: Codes, roles: np.ndarray, margin: float, room: float) -> Visits | None:
        """None if there are more than `room`."""
        home, marks = self._marks(codes, roles, margin, slice(None))
        if np.count_nonzero(marks) > room:
            return None
        visited, row = np.divmod(np.flatnonzero(marks), max(len(codes), 1))
        return self._used[visited], row, np.where(visited == home[row], roles[row], Role.VISITOR)

    def visitors(self, sample: Sample, margin: float, region: int) -> Sample:
        """The rows that visit one region, with their roles there."""
        codes, place = (
            sample.moved_to(self._frame.space, self._threads).codes,
            self._used.searchsorted(region),
        )
        home, marks = self._marks(codes, sample.rows["role"], margin, slice(place, place + 1))
        sample = sample[rows := np.flatnonzero(marks)]
        sample.rows["role"][home[rows] != place] = Role.VISITOR
        return sample

    def _marks(
        self, codes: Codes, roles: np.ndarray, margin: float, places: slice
    ) -> tuple[np.ndarray, np.ndarray]:
        """Each row's own place among the regions, and for each of those places whether the row goes there."""
        margins = np.where(roles == Role.JUDGE, np.float32(-1), np.float32(margin))
        home, marks = np.empty(len(codes), np.int64), np.empty((len(self._used[places]), len(codes)), bool)
        for start in range(0, len(codes), _BLOCK):
            part = slice(start, start + _BLOCK)
            excess = self._excess(codes[part])
            home[part], goes = excess.argmin(axis=0), excess <= margins[part]
            goes[home[part], np.arange(goes.shape[1])] = True
            marks[:, part] = goes[places]
        return home, marks

    def _excess(self, codes: Codes) -> np.ndarray:
        """For each region and row, how much further the region is than the row's own."""
        distance = search.group_distances(
            self._placed(codes), self._frame.centres, self._place, self._threads
        )
        return distance - distance.min(axis=0)

    def _placed(self, codes: Codes) -> Codes:
        return self._frame.placed(codes, self._threads)
