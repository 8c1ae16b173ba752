"""The exact pass: how well an ordered list of picks covers some points."""

from dataclasses import dataclass

import numpy as np

from medoid.selection.request import Request


@dataclass(frozen=True)
class Cover:
    gains: np.ndarray
    """What each pick adds to the value of those before it."""
    nearest: np.ndarray
    """For each point, the first of its most similar picks; -1 if there are no picks."""
    similarity: np.ndarray
    """To that pick: the kernel's value for rbf, and otherwise the cosine."""


def cover_bytes(points: int, picks: int, dim: int) -> int:
    return (points + picks) * (2 * dim + 128)


def cover_seconds(points: int, picks: int, dim: int) -> float:
    return (points * picks / 3e11 + (points + picks) * 5e-9) * dim


def cover(
    request: Request, points: np.ndarray, picks: np.ndarray, weights: np.ndarray | None, threads: int = 1
) -> Cover:
    gains, nearest, similarity = np.zeros(len(picks)), np.full(len(points), -1), np.zeros(len(points))
    s = picks.astype(np.float64)
    ss = (s * s).sum(axis=1)
    for start in range(0, len(points) if len(picks) else 0, 256):
        block = slice(start, start + 256)
        x = points[block].astype(np.float64)
        xx = (x * x).sum(axis=1)[:, None]
        if request.gamma is not None:
            near = np.exp(-request.gamma * (xx + ss - 2 * x @ s.T).clip(0))
        else:
            near = (x @ s.T / np.sqrt(xx * ss)).clip(-1, 1)
        nearest[block], similarity[block] = near.argmax(axis=1), near.max(axis=1)
        score = near.clip(0) if request.threshold is None else (near >= request.threshold) * 1.0
        steps = np.diff(np.maximum.accumulate(score, axis=1), axis=1, prepend=0)
        gains += steps.sum(axis=0) if weights is None else weights[block] @ steps
    return Cover(gains, nearest, similarity)
