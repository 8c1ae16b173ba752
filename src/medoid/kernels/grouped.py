"""Searches that take many groups in one call. A call for each would spend its time in Python."""

from dataclasses import dataclass
from functools import cached_property

import numpy as np

from medoid.kernels._native import _loops, loops
from medoid.kernels.codes import Codes
from medoid.kernels.exact import native_form
from medoid.kernels.objectives import Objective, Rbf
from medoid.kernels.search import places_of_runs


@dataclass(frozen=True)
class Runs:
    """Numbers of rows, group after group."""

    rows: np.ndarray
    sizes: np.ndarray

    @cached_property
    def start(self) -> np.ndarray:
        return np.append(0, self.sizes.cumsum())

    @cached_property
    def group(self) -> np.ndarray:
        return np.arange(len(self.sizes)).repeat(self.sizes)

    @property
    def rank(self) -> np.ndarray:
        """Each row's place in its group."""
        return np.arange(len(self.rows)) - self.start[:-1].repeat(self.sizes)

    def at(self, places: np.ndarray) -> "Runs":
        """Those rows, whose places must be in order of group."""
        return Runs(self.rows[places], np.diff(places.searchsorted(self.start)))

    def first(self, counts: np.ndarray) -> "Runs":
        """So many rows of each group, which must have them."""
        return Runs(self.rows[places_of_runs(self.start[:-1], self.start[:-1] + counts)], counts)

    def only(self, marks: np.ndarray) -> "Runs":
        """The marked groups."""
        return self if marks.all() else Runs(self.rows[marks.repeat(self.sizes)], self.sizes[marks])

    def sums(self, values: np.ndarray) -> np.ndarray:
        """For each group, in float64 and in order."""
        return np.bincount(self.group, values, len(self.sizes))

    def least(self, values: np.ndarray) -> np.ndarray:
        """The place of each group's first least value. No group may be empty."""
        lowest = np.flatnonzero(values == np.minimum.reduceat(values, self.start[:-1]).repeat(self.sizes))
        return lowest[lowest.searchsorted(self.start[:-1])]


def top(
    point_codes: Codes, points: Runs, site_codes: Codes, sites: Runs, count: int, threads: int
) -> tuple[np.ndarray, np.ndarray]:
    """The places of each point's nearest sites in its group, and their squared distances; else -1 and inf."""
    index, distance = (np.empty((len(points.rows), count), kind) for kind in (np.int32, np.float32))
    loops(_loops.portable).grouped_top(
        *(*point_codes.arrays, points.rows, points.start),
        *(*site_codes.arrays, sites.rows, sites.start),
        *(index, distance, threads),
    )
    return index, distance


def left(
    objective: Objective,
    codes: Codes,
    sites: Runs,
    points: Runs,
    weight: np.ndarray,
    between: tuple[np.ndarray, np.ndarray],
    threads: int,
) -> np.ndarray:
    """For each site, the weighted loss of its group's points under it, each clipped to its two bounds."""
    parameter = objective.rate if isinstance(objective, Rbf) else objective.reach
    sums = np.empty(len(sites.rows))
    loops(_loops.portable).grouped_left(
        *(*codes.arrays, sites.rows, sites.start, points.rows, points.start, weight, *between),
        *(native_form(objective)[0], parameter, sums, threads),
    )
    return sums
