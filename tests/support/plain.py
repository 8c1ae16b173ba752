"""The objectives as their definitions read, in dense float64. Nothing here is shared with the product."""

import numpy as np


def similarities(request, points, picks):
    """For each point and pick: the cosine, or minus the squared distance."""
    points, picks = points.astype(np.float64), picks.astype(np.float64)
    if request.objective == "rbf":
        columns = [-((points - pick) ** 2).sum(axis=1) for pick in picks]
        return np.array(columns).reshape(len(picks), len(points)).T
    return points @ picks.T / np.outer(np.linalg.norm(points, axis=1), np.linalg.norm(picks, axis=1))


def scores(request, points, picks):
    similarity = similarities(request, points, picks)
    if request.objective == "rbf":
        return np.exp(request.gamma * similarity)
    return similarity.clip(0) if request.objective == "cosine" else (similarity >= request.threshold) * 1.0


def gains(request, points, picks, weights=None):
    steps = np.diff(np.maximum.accumulate(scores(request, points, picks), axis=1), axis=1, prepend=0)
    return (np.ones(len(points)) if weights is None else weights) @ steps
