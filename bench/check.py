"""The objective of a subset in float64, computed without any of medoid's code.

    value(data, data[result.ids], objective="rbf", gamma=2.0)

Float32 products only rule out tiles of picks that cannot hold a point's best one; float64 decides the rest.
"""

import math

import numpy as np
from joblib import Parallel, delayed
from threadpoolctl import ThreadpoolController

PICKS_AT_ONCE, POINTS_AT_ONCE, POINTS_A_TASK = 256, 1024, 32_768
PRODUCTS_WORTH_PROCESSES = 1.28e11


def _unit(vectors: np.ndarray) -> np.ndarray:
    return vectors / np.linalg.norm(vectors, axis=1, keepdims=True)


# The products are small, so on a busy machine BLAS's threads would mostly wait for each other.
@ThreadpoolController().wrap(limits=1, user_api="blas")
def _largest_product(points: np.ndarray, picks: np.ndarray) -> np.ndarray:
    """For each point, the index of the pick with the largest dot product."""
    tiles = [slice(i, i + PICKS_AT_ONCE) for i in range(0, len(picks), PICKS_AT_ONCE)]
    rough_points = _unit(points).astype(np.float32)
    rough_picks = (picks / (np.linalg.norm(picks, axis=1).max() or 1)).astype(np.float32)
    tile_best = np.empty((len(tiles), len(points)), np.float32)
    for i in range(0, len(points), POINTS_AT_ONCE):
        block = np.ascontiguousarray(rough_points[i : i + POINTS_AT_ONCE].T)
        for tile, out in zip(tiles, tile_best[:, i : i + POINTS_AT_ONCE], strict=True):
            (rough_picks[tile] @ block).max(0, out=out)

    # No vector is longer than 1, so a product is off by under (dim + 2) * 2**-24 in any order of summation.
    # Two products are compared, and the margin is twice what that needs.
    close = tile_best >= tile_best.max(0) - 4 * (points.shape[1] + 2) * 2.0**-24
    best, index = np.full(len(points), -np.inf), np.zeros(len(points), np.int64)
    for tile, wanted in zip(tiles, close, strict=True):
        rows = np.flatnonzero(wanted)
        products = points[rows] @ picks[tile].T
        top = products.max(1)
        better = top > best[rows]
        best[rows[better]], index[rows[better]] = top[better], tile.start + products.argmax(1)[better]
    return index


def nearest(points: np.ndarray, picks: np.ndarray, objective: str = "cosine") -> np.ndarray:
    """For each point, the index of the pick that represents it best."""
    points, picks = np.asarray(points, np.float64), np.asarray(picks, np.float64)
    if objective != "rbf":
        return _largest_product(points, _unit(picks))
    # The nearest pick has the largest x.p - p.p / 2. Centring and scaling keep the screen sharp.
    centre = picks.mean(0)
    scale = np.linalg.norm(picks - centre, axis=1).max() or 1
    points, picks = (points - centre) / scale, (picks - centre) / scale
    return _largest_product(
        np.column_stack([points, np.ones(len(points))]), np.column_stack([picks, -(picks**2).sum(1) / 2])
    )


def scores(
    points: np.ndarray,
    picks: np.ndarray,
    objective: str = "cosine",
    gamma: float | None = None,
    threshold: float | None = None,
) -> np.ndarray:
    """Each point's score."""
    if len(picks) == 0:
        return np.zeros(len(points))
    points, picks = np.asarray(points, np.float64), np.asarray(picks, np.float64)
    best = picks[nearest(points, picks, objective)]
    if objective == "rbf":
        return np.exp(-gamma * ((points - best) ** 2).sum(1))
    cosines = (_unit(points) * _unit(best)).sum(1)
    if objective == "coverage":
        return (cosines >= threshold).astype(np.float64)
    if objective == "cosine":
        return cosines.clip(0)
    raise ValueError(f"unknown objective {objective!r}")


def _sum(data, rows: slice, weights: np.ndarray | float, picks: np.ndarray, objective: dict) -> float:
    return float((weights * scores(data[rows], picks, **objective)).sum())


def value(
    data,
    picks: np.ndarray,
    *,
    start: int = 0,
    stop: int | None = None,
    weights: np.ndarray | None = None,
    workers: int = -1,
    **objective,
) -> float:
    """The sum of `scores` over the rows start:stop of a matrix or generated stream. `picks` are vectors."""
    stop = len(data) if stop is None else stop
    if (stop - start) * np.size(picks) < PRODUCTS_WORTH_PROCESSES:
        workers = 1
    parts = [slice(i, min(i + POINTS_A_TASK, stop)) for i in range(start, stop, POINTS_A_TASK)]
    # A worker generates its own rows of a stream, and is sent only its own rows of a matrix.
    tasks = ((data[rows], slice(None)) if isinstance(data, np.ndarray) else (data, rows) for rows in parts)
    weights_of = (1.0 if weights is None else weights[rows] for rows in parts)
    calls = (delayed(_sum)(*task, w, picks, objective) for task, w in zip(tasks, weights_of, strict=True))
    return math.fsum(Parallel(workers)(calls))


def require(result, k: int, checked_value: float) -> None:
    """Stop unless the result has k distinct picks and the checked value, to 1e-9."""
    if not len(result.ids) == len(set(result.ids)) == k:
        raise SystemExit(f"WRONG: {len(result.ids)} picks, {len(set(result.ids))} distinct, for k = {k}")
    if not math.isclose(result.value, checked_value, rel_tol=1e-9):
        raise SystemExit(f"WRONG: the result's value is {result.value!r}, the checked one {checked_value!r}")
