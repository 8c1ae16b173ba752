"""The rows that picks are to cover, and weighted samples of them."""

from dataclasses import dataclass

import numpy as np

from medoid.selection.codes import Codes, scramble


@dataclass(frozen=True)
class Demand:
    """Points, or groups of points. A group is its mean, its total weight and its variance.

    The mean squared distance from a group's points to a pick is the distance from its mean plus its variance.
    """

    codes: Codes
    weight: np.ndarray | None = None
    """None counts each row once."""
    offset: np.ndarray | None = None
    """Added to every squared distance from the row."""

    def __len__(self) -> int:
        return len(self.codes)


@dataclass(frozen=True)
class Sample:
    """Some rows of the demand, or all of them, as they stand after the picks so far."""

    codes: Codes
    weight: np.ndarray
    offset: np.ndarray | None
    loss: np.ndarray
    limit: np.ndarray
    """The squared distance within which a pick would lower the loss."""

    def __len__(self) -> int:
        return len(self.codes)


def draw(importance: np.ndarray, count: int, salt: int) -> tuple[np.ndarray, np.ndarray]:
    """About `count` rows, in order, drawn in proportion to importance; and how many rows each stands for.

    The draw is systematic, so each stretch of rows gets its due share. It is made in integers.
    """
    rows = np.flatnonzero(importance > 0)
    if len(rows) <= count:
        return rows, np.ones(len(rows))
    size = (importance * (2.0**31 / importance.max())).astype(np.int64) + (importance > 0)
    gap = int(size.sum()) // count
    # A row as large as the gap is certain, and leaves more draws for the rest.
    for _ in range(8):
        certain = size >= gap
        narrower = max(1, int(size.sum(where=~certain)) // max(1, count - int(certain.sum())))
        if narrower > 0.97 * gap:
            break
        gap = narrower
    size = np.minimum(size, gap)
    ends = size.cumsum()
    start = int(scramble(np.array([salt]))[0]) % gap
    rows = np.searchsorted(ends, np.arange(start, ends[-1], gap), side="right")
    return rows, gap / size[rows]
