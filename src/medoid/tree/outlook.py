"""A leaf's guess at how well each sampled row will be served in the end, from the row's distance to its
picks.

Half of the picks give the distance. The other half show which multiple of it is beaten by how many picks.
"""

import math
from collections.abc import Sequence

import numpy as np

from medoid.greedy.demand import Residual
from medoid.kernels import search

_NEIGHBOURS = 64
_HALVINGS = 16
_PAIRS = 1 << 26
_LEAST_SITES = 1024


def losses_beaten_by(
    shares: Sequence[float],
    opening: Residual,
    rows: np.ndarray,
    trial: np.ndarray,
    picks: np.ndarray,
    threads: int,
) -> list[np.ndarray]:
    """For each share, a loss for each of the rows, which about that share of good picks would lower."""
    sites, others = picks[::2][: max(_PAIRS // max(len(rows), 1), _LEAST_SITES)], picks[1::2]

    def nearest(rows: np.ndarray, among: np.ndarray, count: int) -> np.ndarray:
        found, distance = search.top(opening.codes[rows], opening.codes[among], count + 1, threads)
        distance[np.append(among, -1)[found] == rows[:, None]] = np.inf
        return np.sort(distance, axis=1)[:, :count]

    def within(rows: np.ndarray, spacing: np.ndarray, stretch: float) -> np.ndarray:
        if stretch == math.inf:
            return opening.loss[rows]
        with np.errstate(over="ignore"):
            return np.minimum(opening.loss[rows], opening.objective.loss(spacing * np.float32(stretch)))

    # With two, a cluster that has only one pick does not pass for well served.
    spacing, trial_spacing = (np.add(*nearest(each, sites, 2).T) for each in (rows, trial))
    offered = opening.objective.loss(nearest(trial, others, _NEIGHBOURS))

    def stretch_for(share: float) -> float:
        def fits(stretch: float) -> bool:
            beaten = int((offered < within(trial, trial_spacing, stretch)[:, None]).sum())
            return beaten <= min(share * len(others), _NEIGHBOURS / 2) * len(trial)

        low, high = 2.0**-10, 2.0**30
        for _ in range(_HALVINGS):
            middle = math.sqrt(low * high)
            low, high = (middle, high) if fits(middle) else (low, middle)
        return math.inf if fits(math.inf) else low

    return [within(rows, spacing, stretch_for(share)) for share in shares]
