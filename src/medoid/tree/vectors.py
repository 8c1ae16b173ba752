"""A matrix that stays in the pieces in which it arrived. Memory touched for the first time is slow."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass

import numpy as np

from medoid.kernels.codes import Codes, group_sums
from medoid.kernels.threads import map_in_threads

_BLOCK = 1 << 19  # numbers


@dataclass(frozen=True)
class Rounded:
    """Rows as int8 steps from a centre. Indexing gives float32."""

    steps: np.ndarray
    scale: np.ndarray
    centre: np.ndarray

    @staticmethod
    def of(matrix: np.ndarray, centre: np.ndarray) -> "Rounded":
        offsets = matrix - centre
        scale = np.maximum(np.abs(offsets).max(axis=1) / np.float32(127), np.finfo(np.float32).tiny)
        offsets /= scale[:, None]
        return Rounded(np.rint(offsets, out=offsets).astype(np.int8), scale, centre)

    def __len__(self) -> int:
        return len(self.steps)

    def __getitem__(self, rows: np.ndarray | slice) -> np.ndarray:
        matrix = self.steps[rows] * self.scale[rows, None]
        matrix += self.centre
        return matrix


class Vectors:
    def __init__(self, pieces: Sequence[np.ndarray | Rounded]) -> None:
        """There is at least one piece, though it may be empty."""
        self.pieces = [piece for piece in pieces if len(piece)] or pieces[:1]
        self.starts = np.cumsum([0, *map(len, self.pieces)])
        self.dim = self.pieces[0][:0].shape[1]

    def __len__(self) -> int:
        return int(self.starts[-1])

    def read(self, start: int = 0, stop: int | None = None) -> np.ndarray:
        stop = len(self) if stop is None else min(stop, len(self))
        first = min(int(self.starts.searchsorted(start, "right")), len(self.pieces)) - 1
        last = max(int(self.starts.searchsorted(stop)), first + 1)
        parts = [
            piece[max(start - begin, 0) : stop - begin]
            for piece, begin in zip(self.pieces[first:last], self.starts[first:last], strict=True)
        ]
        return parts[0] if len(parts) == 1 else np.concatenate(parts)

    def take(self, rows: np.ndarray) -> np.ndarray:
        first = self.pieces[0]
        if len(self.pieces) == 1 and isinstance(first, np.ndarray):
            return first.take(rows, axis=0)
        taken, order = np.empty((len(rows), self.dim), first[:0].dtype), np.argsort(rows)
        bounds = rows[order].searchsorted(self.starts)
        for piece in np.flatnonzero(np.diff(bounds)).tolist():
            places = order[bounds[piece] : bounds[piece + 1]]
            taken[places] = self.pieces[piece][rows[places] - self.starts[piece]]
        return taken

    def encode(
        self, encode: Callable[[np.ndarray], Codes], places: np.ndarray, rows: int, threads: int
    ) -> Codes:
        """Codes with `rows` rows. Row i of the matrix lands at places[i]; any others are left unset."""
        empty = encode(self.read(0, 0))
        codes = Codes(*(np.empty((rows, *array.shape[1:]), array.dtype) for array in empty.arrays))
        step = max(1, _BLOCK // self.dim)

        def fill(start: int) -> None:
            for whole, part in zip(codes.arrays, encode(self.read(start, start + step)).arrays, strict=True):
                whole[places[start : start + step]] = part

        map_in_threads(fill, range(0, len(self), step), threads)
        return codes

    def group_sums(
        self, unit: bool, group: np.ndarray, groups: int, weight: np.ndarray, threads: int
    ) -> tuple[np.ndarray, np.ndarray]:
        """As `codes.group_sums`."""
        step = max(8 * _BLOCK // self.dim, 8 * groups, len(self) * (len(self.pieces) == 1))
        sums, squares = group_sums(self.read(0, step), unit, group[:step], groups, weight[:step], threads)
        for start in range(step, len(self), step):
            rows = slice(start, start + step)
            more = group_sums(
                self.read(start, start + step), unit, group[rows], groups, weight[rows], threads
            )
            sums += more[0]
            squares += more[1]
        return sums, squares
