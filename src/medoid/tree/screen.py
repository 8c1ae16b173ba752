"""Remembers which rows have passed a dear check, for a task that needs to know that of only some."""

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np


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

    @property
    def has_passed(self) -> np.ndarray:
        return self.is_open & ~self.is_unchecked

    def passes(self, rows: np.ndarray) -> np.ndarray:
        if len(due := np.unique(rows[self.is_unchecked[rows]])):
            self.is_open[due], self.is_unchecked[due] = ~self.fails(due), False
        return self.is_open[rows]

    def passing(self, rows: np.ndarray) -> np.ndarray:
        return rows[self.passes(rows)]
