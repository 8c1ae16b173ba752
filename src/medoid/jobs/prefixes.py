"""The first so many picks of a list, scored in the same pass as the whole list.

Exact gains are known only once the last round has ended. So a job with a `min_gain` and no round to spare
scores these beforehand, and answers with the longest in which every pick gains enough.
"""

from collections.abc import Iterator

import numpy as np

from medoid.kernels.exact import Cover, cover
from medoid.kernels.objectives import Objective

STEP = 8
"""Each prefix is about one part in so many shorter than the one before."""


def name_of(finalist: str, length: int) -> str:
    return f"{finalist}, first {length}"


def is_prefix(finalist: str) -> bool:
    return ", first " in finalist


def lengths(picks: int) -> Iterator[int]:
    """Longest first, down to 0."""
    while picks:
        picks -= max(1, picks // STEP)
        yield picks


def covers(
    objective: Objective, points: np.ndarray, centres: np.ndarray, given: int, whole: Cover, threads: int
) -> Iterator[tuple[int, Cover]]:
    """Each length with its cover, which holds until the next. Only points that lose their pick are redone."""
    nearest, similarity, closeness = whole.nearest.copy(), whole.similarity.copy(), whole.closeness.copy()
    for length in lengths(len(centres) - given):
        end = given + length
        if len(rows := np.flatnonzero(nearest >= end)):
            redone = cover(objective, points[rows], centres[:end], None, threads)
            nearest[rows], similarity[rows], closeness[rows] = (
                redone.nearest,
                redone.similarity,
                redone.closeness,
            )
        yield length, Cover(whole.gains[:end], nearest, similarity, closeness)
