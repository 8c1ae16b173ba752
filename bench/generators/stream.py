"""Generated data in which every row is a pure function of the seed and its row number.

So any machine can make any rows, in any order and at the same cost, and a checker can make them again.
Only integer mixing, a table and + - * / sqrt are used, so the bytes do not depend on the CPU or on BLAS.
"""

from collections.abc import Iterator
from functools import cache
from statistics import NormalDist

import numpy as np

GOLDEN = np.uint64(0x9E3779B97F4A7C15)
NUMBERS_AT_ONCE = 1 << 16  # keeps the temporaries in the cache


def mix(z: np.ndarray) -> np.ndarray:
    """SplitMix64's output function, in place."""
    for shift, factor in ((30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB)):
        z ^= z >> np.uint64(shift)
        z *= np.uint64(factor)
    z ^= z >> np.uint64(31)
    return z


@cache
def normal_quantiles() -> np.ndarray:
    inverse = NormalDist().inv_cdf
    return np.array([inverse((i + 0.5) / 65536) for i in range(65536)], np.float32)


def unit(vectors: np.ndarray) -> np.ndarray:
    return vectors / np.sqrt((vectors * vectors).sum(-1, keepdims=True))


def skewed(uniform: np.ndarray, count: int) -> np.ndarray:
    """Ranks below `count`, with chances that fall as rank ** -0.75."""
    return (np.square(np.square(uniform)) * np.float64(count)).astype(np.int64)


def falling(count: int, power: float, first: int = 1) -> np.ndarray:
    """i ** -power from i = first on. Rounding to float32 hides the last bits, in which libraries differ."""
    return np.array([i**-power for i in range(first, first + count)], np.float32)


def exact_product(rows: np.ndarray, matrix: np.ndarray) -> np.ndarray:
    """Both are rounded to 16 binary places, so that no sum is rounded and every BLAS gives the same bits."""
    left, right = (np.rint(factor * 65536).astype(np.float64) for factor in (rows, matrix))
    return (left @ right / 65536**2).astype(np.float32)


@cache
def _zipf_shares(count: int, power: float, first: int) -> np.ndarray:
    shares = np.cumsum(falling(count, power, first), dtype=np.float64)
    return shares / shares[-1]


class Stream:
    """Acts like a read-only matrix: `len(data)`, `data[start:stop]` and `data[ids]`. IDs are row numbers."""

    def __init__(self, points: int, dim: int, seed: int, dtype: str = "float32") -> None:
        self.points, self.dim, self.seed, self.dtype = points, dim, seed, np.dtype(dtype)

    def make(self, ids: np.ndarray) -> np.ndarray:
        """The vectors of a few rows."""
        raise NotImplementedError

    def attributes(self, ids: np.ndarray) -> dict[str, np.ndarray]:
        return {}

    def topic(self, ids: np.ndarray) -> np.ndarray | None:
        """The number of each row's topic, if the data has any."""
        return None

    def __len__(self) -> int:
        return self.points

    def __getitem__(self, rows: slice | np.ndarray | list[int]) -> np.ndarray:
        ids = np.arange(*rows.indices(self.points)) if isinstance(rows, slice) else np.asarray(rows, np.int64)
        if len(ids) and not 0 <= ids.min() <= ids.max() < self.points:
            raise IndexError(f"IDs run from 0 to {self.points - 1}")
        vectors = np.empty((len(ids), self.dim), self.dtype)
        step = max(1, NUMBERS_AT_ONCE // self.dim)
        for i in range(0, len(ids), step):
            vectors[i : i + step] = self.make(ids[i : i + step])
        return vectors

    def batches(self, size: int, start: int = 0, stop: int | None = None) -> Iterator[tuple]:
        """(ids, vectors, attributes), for `collection.insert(ids, vectors, **attributes)`."""
        stop = self.points if stop is None else stop
        for first in range(start, stop, size):
            ids = np.arange(first, min(first + size, stop))
            yield ids, self[ids], self.attributes(ids)

    def _bits(self, purpose: str, keys: np.ndarray, count: int) -> np.ndarray:
        """`count` 16-bit numbers for each key."""
        salt = np.random.SeedSequence([self.seed, *purpose.encode()]).generate_state(1, np.uint64)
        starts = mix(keys.astype(np.uint64) * GOLDEN + salt)
        words = mix(starts[:, None] + np.arange(1, (count + 3) // 4 + 1, dtype=np.uint64) * GOLDEN)
        return words.view(np.uint16)[:, :count]

    def uniform(self, purpose: str, keys: np.ndarray, count: int) -> np.ndarray:
        """`count` arrays of numbers in (0, 1), each with one for every key."""
        return (self._bits(purpose, keys, count).T + np.float32(0.5)) / np.float32(65536)

    def normal(self, purpose: str, keys: np.ndarray) -> np.ndarray:
        """A vector of standard normal numbers for each key."""
        return normal_quantiles().take(self._bits(purpose, keys, self.dim))

    def direction(self, purpose: str, keys: np.ndarray) -> np.ndarray:
        return unit(self.normal(purpose, keys))

    def zipf(
        self, purpose: str, keys: np.ndarray, count: int, power: float = 1, first: int = 1
    ) -> np.ndarray:
        """A rank below `count` for each key, with chances that fall as (first + rank) ** -power."""
        high, low = self._bits(purpose, keys, 2).T.astype(np.float64)
        return np.searchsorted(_zipf_shares(count, power, first), (high * 65536 + low) / 65536**2)

    def rotation(self) -> np.ndarray:
        """A random orthonormal basis, by Gram-Schmidt, since LAPACK's bits vary."""
        basis = self.normal("rotation", np.arange(self.dim)).astype(np.float64)
        for i in range(self.dim):
            basis[i] = unit(basis[i])
            basis[i + 1 :] -= (basis[i + 1 :] * basis[i]).sum(1, keepdims=True) * basis[i]
        return basis
