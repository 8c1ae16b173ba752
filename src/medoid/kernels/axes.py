"""Narrow codes, on the data's main axes. A rough search of long vectors is far quicker on them."""

import math
from dataclasses import dataclass, replace
from functools import cached_property

import numpy as np

from medoid.kernels import search
from medoid.kernels.codes import Codes, Space, spread, total
from medoid.kernels.threads import map_in_threads

WIDTHS = (64, 128, 192, 256, 384)
_FITTED_ROWS, _ROUNDS = 4096, 3
_TRIAL_ROWS, _TRIAL_SITES = 512, 4096
REGRET = 0.05
"""With less, a rough search need not look at the other axes."""
_LEAST_SHARE = 1e-6
_ONE = 2.0**20  # products of such integers add up exactly, so BLAS gives the same bits on any CPU
_OFFSET = np.float32(2.5)  # more than twice any cosine
_BLOCK = 4096


@dataclass(frozen=True)
class Axes:
    """Largest first."""

    codes: Codes
    shares: np.ndarray
    """Of the rows' variance."""

    def __len__(self) -> int:
        return len(self.shares)

    def first(self, width: int) -> Codes:
        """Weighted, so that they stand for the other axes too.

        Near rows agree on those about as well as on these, and each of these is an equal witness of that,
        however small. It halves the regret.
        """
        axes, shares = self.codes[:width], self.shares[:width] + _LEAST_SHARE
        weight = 1 + max(1 - total(shares), 0) / (len(shares) * shares)
        return replace(axes, scale=axes.scale * np.sqrt(weight / weight.max(initial=1)).astype(np.float32))


def main_axes(codes: Codes, threads: int = 1, most: int = WIDTHS[-1], rounds: int = _ROUNDS) -> Axes:
    """Of int8 codes, by orthogonal iteration. There are none if the codes are short or few."""
    most = min(most, codes.values.shape[1] // 2, len(codes) // 2)
    count = max((width for width in WIDTHS if width <= most), default=0)
    rows = spread(codes.values, _FITTED_ROWS)
    axes = rows[:count].astype(np.float64)
    if not count:
        return Axes(codes.like(axes), np.empty(0))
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
    variances = np.einsum("ij,ij->i", np.rint(axes @ moments / _ONE), axes) / _ONE
    return Axes(codes.like(axes / _ONE), np.maximum(variances, 0) / max(moments.trace(), 1))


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


def rescaled(narrow: Codes, ratio: float) -> Codes:
    """So that losses keep their meaning, if squared distances there are that many times the true ones."""
    factor = np.float32(1 / math.sqrt(ratio))
    return Codes(narrow.values, narrow.scale * factor, narrow.norm * (factor * factor))


class Trial:
    """Whether some rows still find good sites on a few axes."""

    def __init__(self, rows: Codes, sites: Codes, threads: int) -> None:
        self._rows, self._sites = (
            each[spread(np.arange(len(each)), most)]
            for each, most in ((rows, _TRIAL_ROWS), (sites, _TRIAL_SITES))
        )
        self._threads = threads

    @cached_property
    def _true(self) -> np.ndarray:
        return search.distances(self._rows, self._sites, self._threads)

    def of(self, axes: Codes) -> tuple[float, float]:
        """As `regret_of`."""
        rows, sites, threads = self._rows, self._sites, self._threads
        if not (len(axes) and len(rows)) or len(sites) < _TRIAL_ROWS or rows.values.dtype != np.int8:
            return math.inf, 1.0
        seen = search.distances(narrowed(rows, axes, threads), narrowed(sites, axes, threads), threads)
        return regret_of(self._true, seen)

    def enough(self, axes: Axes, regret: float, least: int = 0) -> Codes:
        """The fewest with less regret, or none."""
        tried = (axes.first(width) for width in WIDTHS if least <= width <= len(axes))
        return next((each for each in tried if self.of(each)[0] < regret), axes.codes[:0])


def regret_of(true: np.ndarray, seen: np.ndarray) -> tuple[float, float]:
    """From some rows' squared distances to some sites. And what the axes make of near distances.

    The *regret* is what wrong choices of site add, as a part of what dropping three sites in four would.
    """
    true, seen = [np.where(true == 0, each.max(), each) for each in (true, seen)]
    best, fewer = total(true.min(axis=1)), total(true[:, ::4].min(axis=1))
    if fewer <= best:
        return math.inf, 1.0
    found = total(true[np.arange(len(true)), seen.argmin(axis=1)])
    return (found - best) / (fewer - best), (total(seen.min(axis=1)) or best) / best


def _integers(rows: np.ndarray) -> np.ndarray:
    return np.rint(rows * (_ONE / np.maximum(np.abs(rows).max(axis=1, keepdims=True), 1)))
