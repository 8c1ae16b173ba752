"""Vectors in the form that the kernels read, and the space that puts them in it."""

import math
from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from functools import cache

import numpy as np
from numpy.typing import DTypeLike

from medoid import splitmix
from medoid.kernels import reference
from medoid.kernels._native import loops

_CENTRE_SAMPLE = 1024


@dataclass(frozen=True)
class Codes:
    """Encoded vectors: int8 with a scale and a squared length for each row, or plain float32."""

    values: np.ndarray
    scale: np.ndarray
    norm: np.ndarray
    sketch: "Sketch | None" = field(default=None, kw_only=True)

    def __len__(self) -> int:
        return len(self.values)

    def __getitem__(self, rows: np.ndarray | slice) -> "Codes":
        sketch = self.sketch and replace(self.sketch, codes=self.sketch.codes[rows])
        if isinstance(rows, slice) or rows.dtype == bool:
            return Codes(*(np.ascontiguousarray(array[rows]) for array in self.arrays), sketch=sketch)
        scale, norm = self.scale.take(rows), self.norm.take(rows)  # these check the rows
        values = on_lines(len(rows), self.values.shape[1], self.values.dtype)
        return Codes(self.values.take(rows, 0, values, "wrap"), scale, norm, sketch=sketch)

    @property
    def arrays(self) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
        return self.values, self.scale, self.norm

    @property
    def pair_cost(self) -> float:
        """Roughly the time of one distance, against one between int8 codes of 64 numbers."""
        return self.values.shape[1] / (64 if self.values.dtype == np.int8 else 8)

    def means(
        self, group: np.ndarray, groups: int, weight: np.ndarray | None = None, threads: int = 1
    ) -> "Codes":
        """The mean of each group that has any weight, in the same space."""
        quantised = self.values.dtype == np.int8
        weight = np.ones(len(self)) if weight is None else weight.astype(np.float64)
        sums, _ = group_sums(
            self.values, False, group, groups, weight * self.scale if quantised else weight, threads
        )
        totals = np.bincount(group, weight, groups)
        return self.like(sums[totals > 0] / totals[totals > 0, None], threads)

    def error(self, distance: float) -> float:
        """What rounding hardly ever adds to a squared distance of that size: three standard deviations."""
        scales = np.sort(np.append(0, spread(self.scale, _CENTRE_SAMPLE)))
        # A few rows far from the centre may be the ones that matter.
        step = max(float(scales[len(scales) * 9 // 10]), float(self.scale.max(initial=0)) / 2)
        return 3 * step * math.sqrt(distance * 2 / 3)

    def floats(self) -> np.ndarray:
        """The rows' coordinates in their space."""
        return self.values * self.scale[:, None] if self.values.dtype == np.int8 else self.values

    def like(self, floats: np.ndarray, threads: int = 1) -> "Codes":
        """Codes of the same space, for other coordinates."""
        if self.values.dtype != np.int8:
            return Space(False, None).encode(floats)
        width = floats.shape[1]
        return _quantise(floats, False, np.zeros(width, np.float32), _signs(width)[:0], threads)

    @staticmethod
    def concatenate(parts: Sequence["Codes"]) -> "Codes":
        return Codes(
            *(np.concatenate(arrays) for arrays in zip(*(part.arrays for part in parts), strict=True))
        )


@dataclass(frozen=True)
class Sketch:
    """The same rows on a few main axes, where a search rules out most pairs: see `kernels.sketches`."""

    codes: Codes
    axes: Codes
    stretch: float
    """What they make of a near pair's squared distance, as a multiple."""


@dataclass(frozen=True)
class Traced(Codes):
    """Codes that know the vectors that they were rounded from."""

    vectors: np.ndarray
    unit: bool
    origin: np.ndarray

    def __getitem__(self, rows: np.ndarray | slice) -> "Traced":
        some = super().__getitem__(rows)
        return Traced(*some.arrays, self.vectors, self.unit, self.origin[rows], sketch=some.sketch)

    def exact(self, rows: np.ndarray) -> Codes:
        return Space(self.unit, None).encode(self.vectors.take(self.origin[rows], axis=0))


@dataclass(frozen=True)
class Space:
    """How vectors become codes. Only codes of one space can be compared.

    Distances between codes are in the vectors' own units, after normalising if `unit`.
    """

    unit: bool
    centre: np.ndarray | None
    """What int8 codes are measured from. None keeps float32, which is exact and several times slower."""

    @staticmethod
    def around(vectors: np.ndarray, unit: bool) -> "Space":
        """An int8 space centred on the vectors. A median, because one far outlier would drag a mean away."""
        sample = embed(spread(vectors, _CENTRE_SAMPLE), unit)
        if not len(sample):
            return Space(unit, np.zeros(vectors.shape[1], np.float32))
        return Space(unit, np.sort(sample.T.copy(), axis=1)[:, len(sample) // 2] + np.float32(0))

    def encode(self, vectors: np.ndarray, threads: int = 1) -> Codes:
        """Codes of stored vectors, float16 or float32."""
        return self._encode(vectors, self.unit, threads)

    def traced(self, vectors: np.ndarray, threads: int = 1) -> Traced:
        return Traced(*self.encode(vectors, threads).arrays, vectors, self.unit, np.arange(len(vectors)))

    def encode_means(self, means: np.ndarray, threads: int = 1) -> Codes:
        """Codes of means of embedded vectors, which are not normalised again."""
        return self._encode(means, False, threads)

    def decode(self, codes: Codes) -> np.ndarray:
        """The embedded vectors, as nearly as the codes tell."""
        rows = codes.floats()
        if self.centre is None:
            return rows
        loops(reference).rotate_back(rows, _signs(rows.shape[1]))
        return rows[:, : len(self.centre)] + self.centre

    def row_bytes(self, dim: int, bits: int) -> int:
        return 4 * dim if self.centre is None else _width(dim) * bits // 8

    def _encode(self, vectors: np.ndarray, unit: bool, threads: int) -> Codes:
        if self.centre is None:
            return Codes(embed(vectors, unit, threads), *np.zeros((2, len(vectors)), np.float32))
        return _quantise(vectors, unit, self.centre, _signs(_width(vectors.shape[1])), threads)


def on_lines(rows: int, width: int, dtype: DTypeLike = np.int8) -> np.ndarray:
    """An empty matrix. A large one begins on a cache line, so that a row of 64 bytes takes only one."""
    if rows < 1024:
        return np.empty((rows, width), dtype)
    spare = np.empty(rows * width + 64, dtype)
    return spare[-spare.ctypes.data % 64 // spare.itemsize :][: rows * width].reshape(rows, width)


def embed(vectors: np.ndarray, unit: bool, threads: int = 1) -> np.ndarray:
    """The vectors as an objective sees them: float32, and of length 1 if `unit`."""
    out = np.empty(vectors.shape, np.float32)
    loops(reference).embed(stored(vectors), unit, out, threads)
    return out


def group_sums(
    vectors: np.ndarray,
    unit: bool,
    group: np.ndarray,
    groups: int,
    weight: np.ndarray | None = None,
    threads: int = 1,
) -> tuple[np.ndarray, np.ndarray]:
    """Each group's weighted sum of embedded vectors, and of their squared lengths. Group -1 is left out."""
    weight = np.ones(len(vectors)) if weight is None else np.ascontiguousarray(weight, np.float64)
    sums, squares = np.zeros((groups, vectors.shape[1])), np.zeros(groups)
    group = np.ascontiguousarray(group, np.int32)
    vectors = np.ascontiguousarray(vectors) if vectors.dtype == np.int8 else stored(vectors)
    loops(reference).group_sums(vectors, unit, group, weight, sums, squares, threads)
    return sums, squares


def total(values: np.ndarray) -> float:
    """The sum in float64 and in order. NumPy's `sum` adds in an order that depends on the CPU."""
    return float(values.cumsum(dtype=np.float64)[-1]) if len(values) else 0.0


def spread(rows: np.ndarray, count: int) -> np.ndarray:
    """At most `count` of the rows, evenly spaced."""
    return rows if len(rows) <= count else rows[np.arange(count) * len(rows) // count]


def scramble(numbers: np.ndarray, salt: int = 0) -> np.ndarray:
    """A fixed 64-bit hash of each number (SplitMix64). NumPy's generators may change between releases."""
    bits = (numbers.astype(np.uint64) + np.uint64((salt << 32) + 1)) * np.uint64(splitmix.GOLDEN)
    splitmix.finish(bits)
    return bits


def stored(vectors: np.ndarray) -> np.ndarray:
    if vectors.dtype == np.float16:
        return np.ascontiguousarray(vectors).view(np.uint16)
    return np.ascontiguousarray(vectors, np.float32)


def _width(dim: int) -> int:
    return dim + -dim % 4


def _quantise(vectors: np.ndarray, unit: bool, centre: np.ndarray, signs: np.ndarray, threads: int) -> Codes:
    rows, dim = vectors.shape
    codes = Codes(on_lines(rows, _width(dim)), *np.empty((2, rows), np.float32))
    loops(reference).encode(stored(vectors), unit, centre, signs, *codes.arrays, threads)
    return codes


@cache
def _signs(width: int) -> np.ndarray:
    """Sign flips for one Hadamard transform or, if the width is no power of two, for two that overlap."""
    size = 1 << (width.bit_length() - 1)
    bits = scramble(np.arange(size if size == width else 2 * size)) >> 63
    signs = (1 - 2 * bits.astype(np.float32)).reshape(-1, size)
    signs.flags.writeable = False
    return signs
