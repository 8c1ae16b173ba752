"""Narrow codes, on the data's main axes. A rough search of long vectors is far quicker on them."""

from dataclasses import replace

import numpy as np

from medoid.kernels import search
from medoid.kernels.codes import Codes, Space, spread, total
from medoid.kernels.threads import map_in_threads

WIDTHS = (64, 128, 192, 256, 384)
_FITTED_ROWS, _ROUNDS = 4096, 3
_TRIAL_ROWS, _TRIAL_SITES = 512, 4096
_REGRET = 0.05
_ONE = 2.0**20  # products of such integers add up exactly, so BLAS gives the same bits on any CPU
_OFFSET = np.float32(2.5)  # more than twice any cosine
_BLOCK = 4096


def main_axes(codes: Codes, threads: int = 1, most: int = WIDTHS[-1], rounds: int = _ROUNDS) -> Codes:
    """Of int8 codes, largest first, by orthogonal iteration. There are none if the codes are short or few."""
    most = min(most, codes.values.shape[1] // 2, len(codes) // 2)
    count = max((width for width in WIDTHS if width <= most), default=0)
    rows = spread(codes.values, _FITTED_ROWS)
    axes = rows[:count].astype(np.float64)
    if not count:
        return codes.like(axes)
    # So few products of two codes add up exactly in float32.
    halves = np.array_split(rows.astype(np.float32), 2)
    moments = np.add(*map_in_threads(lambda half: half.T @ half, halves, threads), dtype=np.float64)
    for _ in range(rounds):
        parts = np.array_split(axes, min(threads, count // 16))
        axes = np.vstack(map_in_threads(lambda some: _integers(some @ moments), parts, threads))
        for place in range(count):
            done = axes[:place]
            left = axes[place] - np.rint(np.rint(done @ axes[place] / _ONE) @ done / _ONE)
            axes[place] = np.rint(left * (_ONE / np.sqrt(max(left @ left, 1))))
    return codes.like(axes / _ONE)


def narrowed(codes: Codes, axes: Codes, threads: int) -> Codes:
    """Each row is stretched back to its length, which keeps far more of the order of its neighbours."""
    if not len(axes):
        return codes
    space, axes = Space(False, np.full(len(axes), _OFFSET)), replace(axes, norm=np.zeros_like(axes.norm))

    def of_block(start: int) -> Codes:
        rows = codes[start : start + _BLOCK]
        length = np.sqrt(rows.norm) + np.float32(1e-30)
        # With these norms a distance is the offset, less twice the cosine to an axis.
        found = space.encode(
            search.distances(Codes(rows.values, rows.scale / length, np.full_like(length, _OFFSET)), axes)
        )
        square = found.norm / np.maximum(found.scale * found.scale, np.float32(1e-36))
        scale = length / np.sqrt(np.maximum(square := np.rint(square), 1))
        return Codes(found.values, scale, square * (scale * scale))

    return Codes.concatenate(map_in_threads(of_block, range(0, max(len(codes), 1), _BLOCK), threads))


def enough_axes(
    axes: Codes, rows: Codes, sites: Codes, threads: int, least: int = 0, regret: float = _REGRET
) -> tuple[Codes, float]:
    """The first axes on which the rows still find good sites, or none; and what they make of near distances.

    A wrong choice of site may add only the part `regret` of what dropping three sites in four would.
    """
    rows, sites = (
        each[spread(np.arange(len(each)), most)]
        for each, most in ((rows, _TRIAL_ROWS), (sites, _TRIAL_SITES))
    )
    if not (len(axes) and len(rows)) or len(sites) < _TRIAL_ROWS or rows.values.dtype != np.int8:
        return axes[:0], 1.0
    true = search.distances(rows, sites, threads)
    is_same = true == 0
    true[is_same] = true.max()
    best, fewer = total(true.min(axis=1)), total(true[:, ::4].min(axis=1))
    for width in (width for width in WIDTHS if least <= width <= len(axes)):
        seen = search.distances(narrowed(rows, axes[:width], threads), narrowed(sites, axes[:width], threads))
        seen[is_same] = seen.max()
        if total(true[np.arange(len(rows)), seen.argmin(axis=1)]) - best < regret * (fewer - best):
            return axes[:width], (total(seen.min(axis=1)) or best) / best
    return axes[:0], 1.0


def _integers(rows: np.ndarray) -> np.ndarray:
    return np.rint(rows * (_ONE / np.maximum(np.abs(rows).max(axis=1, keepdims=True), 1)))
