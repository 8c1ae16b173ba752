"""The exact pass: how well an ordered list of picks covers some points, in float64 on the stored vectors."""

from dataclasses import dataclass

import numpy as np

from medoid.kernels._native import _loops, loops
from medoid.kernels.objectives import Coverage, Objective, Rbf


@dataclass(frozen=True)
class Cover:
    gains: np.ndarray
    """What each pick adds to the value of those before it."""
    nearest: np.ndarray
    """For each point, the first of its most similar picks; -1 if there are no picks."""
    similarity: np.ndarray
    """To that pick: the kernel's value for rbf, and otherwise the cosine."""
    closeness: np.ndarray
    """To that pick: minus the squared distance for rbf, and otherwise the cosine."""


def cover(
    objective: Objective, points: np.ndarray, picks: np.ndarray, weights: np.ndarray | None, threads: int = 1
) -> Cover:
    return _pass(objective, points, picks, weights, np.full(len(points), -np.inf), True, threads)


def gains_over(
    objective: Objective,
    base: Cover,
    points: np.ndarray,
    candidates: np.ndarray,
    weights: np.ndarray | None,
    threads: int = 1,
) -> np.ndarray:
    """What each candidate, alone, would add to `base`, which is a cover of the same points."""
    return _pass(objective, points, candidates, weights, base.closeness.copy(), False, threads).gains


def cover_bytes(points: int, picks: int, dim: int) -> int:
    return points * (2 * dim + 128) + picks * (8 * dim + 128)


def cover_seconds(points: int, picks: int, dim: int) -> float:
    return (points * picks / 3e11 + points * 1.5e-8 + picks * 4e-9) * dim


def _pass(
    objective: Objective,
    points: np.ndarray,
    picks: np.ndarray,
    weights: np.ndarray | None,
    closeness: np.ndarray,
    in_turn: bool,
    threads: int,
) -> Cover:
    half = points.dtype == picks.dtype == np.float16
    points, picks = (
        np.ascontiguousarray(rows).view(np.uint16) if half else np.ascontiguousarray(rows, np.float32)
        for rows in (points, picks)
    )
    weights = np.empty(0) if weights is None else np.ascontiguousarray(weights, np.float64)
    nearest, scores, gains = np.empty(len(points), np.int32), np.empty(len(points)), np.empty(len(picks))
    # No result here depends on the integers, so the "numpy" kernel has no twin of this loop to offer.
    loop = loops(_loops.portable).cover
    loop(
        points, picks, weights, *_native_form(objective), in_turn, closeness, nearest, scores, gains, threads
    )
    return Cover(gains, nearest, closeness if objective.unit else scores, closeness)


def _native_form(objective: Objective) -> tuple[int, float]:
    """The number that cover.cpp knows the objective by, and its parameter."""
    match objective:
        case Rbf(gamma):
            return 1, gamma
        case Coverage(threshold):
            return 2, threshold
    return 0, 0.0
