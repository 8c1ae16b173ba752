"""A 2-D map of a sample and the first picks, on the sample's two main axes."""

import numpy as np

from medoid.jobs.score.summary import MapPoints

MAP_SAMPLE = 1000
MAP_PICKS = 300
_ITERATIONS = 12


def draw_map(sample: np.ndarray, picks: np.ndarray, on_sphere: bool) -> MapPoints:
    """Coordinates lie between -1 and 1, and both axes have the same scale."""
    count = min(len(sample), MAP_SAMPLE)
    if count == 0:
        return MapPoints()
    rows = np.concatenate([sample[:count], picks[:MAP_PICKS]]).astype(np.float64)
    if on_sphere:
        rows /= np.sqrt((rows * rows).sum(axis=1, keepdims=True)).clip(1e-300)
    rows = _whole(rows - rows[:count].mean(axis=0))
    first = _main_axis(rows[:count], np.zeros(rows.shape[1]))
    axes = _whole(np.stack([first, _main_axis(rows[:count], first)], axis=1))
    places = [(x, y) for x, y in (_whole(rows @ axes) / 10_000 + 0.0).tolist()]  # no negative zeros
    return MapPoints(sample=places[:count], picks=places[count:])


def _whole(values: np.ndarray) -> np.ndarray:
    """Scaled to small whole numbers. Their matrix products are exact, so every BLAS gives the same bits."""
    largest = np.abs(values).max()
    return np.rint(values / largest * 10_000) if largest > 0 else values


def _main_axis(rows: np.ndarray, other: np.ndarray) -> np.ndarray:
    """Power iteration, at right angles to `other`. Returns a unit vector, or zeros."""
    axis = rows[np.abs(rows).sum(axis=1).argmax()] + 1
    for _ in range(_ITERATIONS):
        axis = _whole(rows @ _whole(axis)) @ rows
        axis -= (axis * other).sum() * other
    return axis / max(np.sqrt((axis * axis).sum()), 1e-300)
