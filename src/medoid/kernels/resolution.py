"""Chooses between int8 and float32 codes, by trying int8 on a sample."""

import numpy as np

from medoid.kernels import search
from medoid.kernels.codes import Codes, Space, spread
from medoid.kernels.objectives import Objective

TRIAL_ROWS = 8192
"""Enough to tell whether int8 is fine enough."""

_FLOAT_DIMENSIONS = 8
_FLOAT_WORK = 1 << 29
_TRIAL_POINTS = 128
_TRIAL_SITES = 4096
_TOLERANCE = 0.05


def fit_space(vectors: np.ndarray, objective: Objective, k: int, threads: int = 1) -> Space:
    """The cheapest space in which greedy can tell apart neighbours as close as k picks will leave them."""
    rows, dim = vectors.shape
    exact = Space(objective.unit, None)
    if rows * rows * dim <= _FLOAT_WORK:
        return exact
    rounded = Space.around(vectors, objective.unit)
    return rounded if resolves(rounded, vectors, objective, k, threads) else exact


def resolves(rounded: Space, vectors: np.ndarray, objective: Objective, k: int, threads: int = 1) -> bool:
    """Whether an int8 space is fine enough for such vectors."""
    exact, dim = Space(objective.unit, None), vectors.shape[1]
    if dim <= _FLOAT_DIMENSIONS or len(vectors) < 2:
        return dim > _FLOAT_DIMENSIONS
    points, sites = spread(vectors[::2], _TRIAL_POINTS), spread(vectors[1::2], min(max(k, 1), _TRIAL_SITES))
    point_codes = rounded.encode(points)
    blur = _blur(point_codes, dim)
    if np.sort(blur)[len(blur) // 2] > _TOLERANCE * objective.reach / 4:
        return False
    nearest, seen = search.nearest(point_codes, rounded.encode(sites, threads), threads)
    true = search.row_distances(exact.encode(points), exact.encode(sites[nearest]))
    # Exact copies stay copies. Otherwise, compare the blur with the distances that matter.
    loss, blurred = objective.loss(true), objective.loss(np.where(seen > 0, true + blur, true))
    hidden = np.where((seen == 0) & (true > 0), loss, blurred - loss)
    return not objective.smooth or hidden.cumsum(dtype=float)[-1] <= _TOLERANCE * loss.cumsum(dtype=float)[-1]


def too_coarse(codes: Codes, objective: Objective, loss: np.ndarray) -> np.ndarray:
    """The rows that int8 moves by a good part of the distance within which a pick would lower their loss."""
    return objective.loss(_blur(codes, codes.values.shape[1]) * np.float32(2 / _TOLERANCE)) >= loss


def _blur(codes: Codes, dim: int) -> np.ndarray:
    """Rounding moves each point of a pair by a twelfth of a squared step along each axis."""
    return codes.scale**2 * np.float32(dim / 6)
