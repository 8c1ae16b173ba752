"""Greedy for millions of points, where plain lazy greedy would take days on one machine.

Every pick's gain is still summed over every point. But a candidate may be set aside on a confidence bound
from a sample of the points, so the picks are exact greedy's only as long as those bounds hold.
"""

from collections import deque

import numpy as np

from bench.oracles.greedy import Cover

LOG_ODDS = 4.5  # about three standard deviations
FIRST_SAMPLE, GROWTH = 512, 2
LEAST_PROGRESS = 0.5  # of a bound's own width, so that a candidate is not looked at again at every step


class ScreenedCover(Cover):
    """The points must be in random order, since the samples are their prefixes."""

    def __init__(self, *arguments, **objective) -> None:
        super().__init__(*arguments, **objective)
        self.least_batch = 128
        # A bound needs the size of a winner's rises, sum(r^2) / sum(r). The last picks' stand in for it.
        self.rise_sizes = deque([1.0], maxlen=16)

    def tighten(self, rows: np.ndarray, bounds: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        count, bounds = len(self.points), bounds.copy()
        sums, open_ = np.zeros(len(rows)), np.arange(len(rows))
        half_spread = LOG_ODDS * max(self.rise_sizes) / 2
        # No smaller sample could bring any of these bounds down.
        start, stop = 0, int(4 * half_spread * count / max(bounds.max(), half_spread)) + FIRST_SAMPLE
        while len(open_) and stop < count:
            sums[open_] += self.gains(rows[open_], start, stop)
            # A sum of non-negative terms with mean m is under m - t with a chance of exp(-t^2 / (2 m size)).
            spread = half_spread * (1 - stop / count)
            upper = (np.sqrt(sums[open_] + spread) + np.sqrt(spread)) ** 2 * count / stop
            settled = upper + LEAST_PROGRESS * (upper - sums[open_] * count / stop) < bounds[open_]
            bounds[open_[settled]] = upper[settled]
            open_, start, stop = open_[~settled], stop, stop * GROWTH
        if len(open_):
            bounds[open_] = sums[open_] + self.gains(rows[open_], start, count)
        exact = np.zeros(len(rows), bool)
        exact[open_] = True
        return bounds, exact

    def add(self, row: int) -> np.ndarray:
        rises = super().add(row)
        if gain := rises.sum():
            self.rise_sizes.append(float(rises @ rises / gain))
        return rises
