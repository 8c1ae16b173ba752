"""Keeps rows that may not be picked out of a leaf's picks, when finding out about a row is dear.

The leaf picks among all its rows. Only its picks are checked, and each that fails makes way for the nearest
row that passes.
"""

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from medoid.greedy.cells import Search, near
from medoid.kernels.codes import Codes

_NEIGHBOURS = (4, 32, 256, 2048)
"""Checked in turn for a pick that has failed. After those, every row is."""
_PAIRS = 1000  # for each row, in one search for neighbours


@dataclass(frozen=True)
class Screen:
    is_open: np.ndarray
    """Marks the rows that have not failed."""
    is_unchecked: np.ndarray
    fails: Callable[[np.ndarray], np.ndarray] = np.zeros_like
    """Marks those of some rows that do."""

    @staticmethod
    def of(may_be_picked: np.ndarray) -> "Screen":
        return Screen(may_be_picked, np.zeros(len(may_be_picked), bool))

    @staticmethod
    def checking(
        vectors: Callable[[np.ndarray], np.ndarray],
        is_open: np.ndarray,
        passes: Callable[[np.ndarray], np.ndarray],
    ) -> "Screen":
        """For rows whose `vectors` have yet to pass."""
        return Screen(is_open, is_open.copy(), lambda rows: ~passes(vectors(rows)))

    @property
    def has_passed(self) -> np.ndarray:
        return self.is_open & ~self.is_unchecked

    def passes(self, rows: np.ndarray) -> np.ndarray:
        if len(due := np.unique(rows[self.is_unchecked[rows]])):
            self.is_open[due], self.is_unchecked[due] = ~self.fails(due), False
        return self.is_open[rows]

    def passing(self, rows: np.ndarray) -> np.ndarray:
        return rows[self.passes(rows)]

    def mended(self, codes: Codes, threads: int, *lists: np.ndarray) -> list[np.ndarray]:
        """Lists of rows that pass. Each is as long as it was, or has all such rows."""
        listed = np.concatenate(lists)
        if self.passes(listed).all():
            return list(lists)
        instead, failed = np.arange(len(codes)), np.unique(listed[~self.is_open[listed]])
        instead[failed] = self._nearest_passing(codes, failed, threads)
        return [self.filled(instead[each], len(each)) for each in lists]

    def _nearest_passing(self, codes: Codes, failed: np.ndarray, threads: int) -> np.ndarray:
        """Or any row, if none passes."""
        found, places, pairs = failed.copy(), np.arange(len(failed)), len(codes) * _PAIRS
        for count in _NEIGHBOURS:
            rows = np.flatnonzero(self.is_open)
            if not 0 < 2 * count * len(places) < len(rows):
                break
            sites = codes[rows]
            nearest = rows[Search.of(codes[failed[places]], sites, pairs, threads).top(sites, count)[0]]
            passes = self.passes(nearest)
            found[places] = nearest[np.arange(len(places)), passes.argmax(axis=1)]
            places = places[~passes.any(axis=1)]
        if len(places) and len(rows := self.passing(np.flatnonzero(self.is_open))):
            found[places] = rows[near(codes[failed[places]], codes[rows], pairs, threads)[0]]
        return found

    def filled(self, rows: np.ndarray, count: int) -> np.ndarray:
        """Those that pass, once each, and then any others that do. Rows that are known to come first."""
        rows = self.passing(rows[np.sort(np.unique(rows, return_index=True)[1])])
        while lacking := count - len(rows):
            others = np.setdiff1d(np.flatnonzero(self.is_open), rows, assume_unique=True)
            if not len(others):
                break
            others = others[np.argsort(self.is_unchecked[others], kind="stable")]
            wanted = 2 * lacking + np.count_nonzero(~self.is_open) * self.is_unchecked[others[:lacking]].any()
            rows = np.append(rows, self.passing(others[:wanted])[:lacking])
        return rows
