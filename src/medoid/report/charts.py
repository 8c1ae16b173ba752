"""Scales that turn data into SVG coordinates."""

import math
from dataclasses import dataclass

import numpy as np
from numpy.typing import ArrayLike

WIDTH, HEIGHT = 520, 300
LEFT, RIGHT, TOP, BOTTOM = 70, 496, 28, 260
_SAMPLES = 300  # per curve, so that a page stays small whatever k is


@dataclass(frozen=True)
class Axis:
    low: float
    high: float
    start: float
    end: float
    title: str = ""
    log: bool = False
    whole: bool = False
    """Ticks stand only at whole numbers."""

    def at(self, values: ArrayLike) -> np.ndarray:
        """Pixels. Values outside the range sit at its edge."""
        scale = np.log if self.log else np.asarray
        low, high, inside = scale(self.low), scale(self.high), scale(np.clip(values, self.low, self.high))
        share = (inside - low) / (high - low) if high > low else np.full_like(inside, 0.5, float)
        return np.round(self.start + share * (self.end - self.start), 1)

    @property
    def ticks(self) -> list[tuple[float, str]]:
        if self.high <= self.low:
            return [(float(self.at(self.low)), number(self.low))]
        if self.log and self.high >= 5 * self.low:
            first, last = math.floor(math.log10(self.low)), math.floor(math.log10(self.high))
            powers = range(first, last + 1, 1 + (last - first) // 7)
            values = [
                times * 10.0**power for power in powers for times in ((1, 2, 5) if len(powers) < 4 else (1,))
            ]
            return [
                (float(self.at(value)), number(value)) for value in values if self.low <= value <= self.high
            ]
        rough = max((self.high - self.low) / 5, 1.0 if self.whole else 0.0)
        unit = 10.0 ** math.floor(math.log10(rough))
        step = next(unit * times for times in (1, 2, 5, 10) if unit * times >= rough)
        decimals = max(0, -math.floor(math.log10(step)))
        values = [n * step for n in range(math.ceil(self.low / step), math.floor(self.high / step) + 1)]
        return [(float(self.at(value)), f"{value:,.{decimals}f}") for value in values]


@dataclass(frozen=True)
class Chart:
    x: Axis
    y: Axis
    line: str
    """The `points` of an SVG polyline."""


def by_rank(values: np.ndarray, x_title: str, y_title: str, low: float, high: float, log: bool) -> Chart:
    """A curve of the values against their ranks, 1 and up. Values below `low` are left out."""
    count = len(values)
    x = Axis(1, count, LEFT, RIGHT, x_title, log, whole=True)
    y = Axis(low, high, BOTTOM, TOP, y_title, log)
    ranks = np.unique(np.geomspace(1, count, _SAMPLES).round().astype(int))
    ranks = np.union1d(ranks, np.linspace(1, count, _SAMPLES).round().astype(int))
    ranks = ranks[values[ranks - 1] >= low]
    pixels = zip(x.at(ranks).tolist(), y.at(values[ranks - 1]).tolist(), strict=True)
    return Chart(x, y, " ".join(f"{across},{down}" for across, down in pixels))


def scatter(*groups: list[tuple[float, float]]) -> list[list[list[float]]]:
    """Each group of points in pixels, all on the same scales."""
    arrays = [np.array(group, float).reshape(-1, 2) for group in groups]
    both = np.concatenate(arrays)
    (x_low, y_low), (x_high, y_high) = both.min(axis=0), both.max(axis=0)
    x, y = Axis(x_low, x_high, 10, WIDTH - 10), Axis(y_low, y_high, HEIGHT - 10, 10)
    return [np.column_stack([x.at(array[:, 0]), y.at(array[:, 1])]).tolist() for array in arrays]


def number(value: float) -> str:
    """For reading: whole numbers in full, others to a few digits."""
    if abs(value) >= 1000 or value == round(value):
        return f"{value:,.0f}"
    return f"{value:.4g}"
