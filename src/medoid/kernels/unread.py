"""Vectors that are read a block at a time, so that a pass over a share needs no copy of it.

journal/gathered-shares.md has the figures.
"""

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from medoid.kernels.exact import Cover, add_sums, cover
from medoid.kernels.objectives import Objective
from medoid.kernels.threads import map_in_threads

BLOCK_NUMBERS = 1 << 23  # with smaller blocks, many threads mostly wait for the interpreter's lock
AT_ONCE = 8  # blocks that are read


@dataclass(frozen=True)
class Unread:
    numbers: np.ndarray
    """One for each row. Rising ones are the cheapest to read."""
    read: Callable[[np.ndarray], np.ndarray]
    """The vectors with some distinct numbers. Any thread may call it."""
    dim: int

    def __len__(self) -> int:
        return len(self.numbers)

    @property
    def shape(self) -> tuple[int, int]:
        return len(self), self.dim


def by_blocks(
    work: Callable[[np.ndarray, np.ndarray | slice], tuple[np.ndarray, ...]],
    vectors: np.ndarray | Unread,
    rows: np.ndarray,
    threads: int,
) -> list[np.ndarray]:
    """The arrays that `work` makes for those rising rows, which may not depend on how they are grouped.

    It gets the vectors of a block, and their places among the rows.
    """
    step = max(BLOCK_NUMBERS // vectors.shape[1], 1)
    parts = [slice(start, start + step) for start in range(0, len(rows), step)]
    if isinstance(vectors, Unread):
        unread, order = vectors, np.argsort(numbers := vectors.numbers[rows])
        blocks = (order[part] for part in parts)
        found = map_in_threads(
            lambda own: work(unread.read(numbers[own]), own), blocks, min(threads, AT_ONCE)
        )
        back = np.empty_like(order)
        back[order] = np.arange(len(order))
        return [np.concatenate(arrays).take(back, 0) for arrays in zip(*found, strict=True)]
    matrix, is_all = vectors, len(rows) == len(vectors)
    found = map_in_threads(
        lambda part: work(matrix[part] if is_all else matrix.take(rows[part], 0), part), parts, threads
    )
    return list(map(np.concatenate, zip(*found, strict=True)))


def cover_unread(
    objective: Objective, points: Unread, picks: np.ndarray, weights: np.ndarray | None, threads: int
) -> Cover:
    """The same bits as `cover`."""
    if not len(points):
        return cover(objective, points.read(points.numbers), picks, weights)
    sums, each = list[np.ndarray](), -(-threads // AT_ONCE)

    def of_block(block: np.ndarray, own: np.ndarray | slice) -> tuple[np.ndarray, ...]:
        found = cover(objective, block, picks, None if weights is None else weights[own], each)
        sums.append(found.sums)
        return found.nearest, found.similarity, found.closeness

    by_point = by_blocks(of_block, points, np.arange(len(points)), threads)
    return Cover(add_sums(sums), *by_point)
