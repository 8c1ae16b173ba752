"""`bench.peers`, with screened greedy's products in 16-bit integers. Needs gcc and AVX-512 VNNI.

    python -m experiments.fast_yardstick --size large --method random screened

Only the choice of picks sees the rounding, about 2e-5 in a cosine. Their value is still computed in float64.
"""

import ctypes
import subprocess
import tempfile
from pathlib import Path

import numpy as np

from bench import peers
from bench.harness import suite
from bench.oracles.screened import ScreenedCover

LONGEST, BLOCK, PADDING, SPAN = 32_000, 64, 6, 1 << 15

with tempfile.NamedTemporaryFile(suffix=".so") as built:
    source = Path(__file__).with_suffix(".c")
    subprocess.run(["gcc", "-O3", "-march=icelake-server", "-shared", "-o", built.name, source], check=True)
    LOOPS = ctypes.CDLL(built.name)


def call(function, *arguments) -> None:
    kinds = {int: ctypes.c_long, float: ctypes.c_float, np.ndarray: lambda a: ctypes.c_void_p(a.ctypes.data)}
    function(*(kinds[type(argument)](argument) for argument in arguments))


class FastCover(ScreenedCover):
    def __init__(self, *arguments, **objective) -> None:
        super().__init__(*arguments, **objective)
        self.kind = suite.OBJECTIVES.index(self.objective)
        self.bar = self._bar(self.cover)

    def _prepared(self, vectors: np.ndarray, centre: np.ndarray) -> np.ndarray:
        parts = [slice(i, i + SPAN) for i in range(0, len(vectors), SPAN)]
        is_rbf = self.objective == "rbf"
        origin = centre * is_rbf
        lengths = np.concatenate([np.linalg.norm(vectors[part] - origin, axis=1) for part in parts])
        units = np.full_like(lengths, lengths.max()) if is_rbf else lengths
        codes = np.zeros((len(vectors) + PADDING, vectors.shape[1]), np.int16)[:-PADDING]
        for part in parts:
            codes[part] = np.rint((vectors[part] - origin) * (LONGEST / units[part, None]))
        rate = float(self.gamma / np.log(2)) if is_rbf else 0
        self.scale = (2 * rate * float(lengths.max()) ** 2 if is_rbf else 1) / LONGEST**2
        self.bias = -rate * lengths**2
        return codes

    def _bar(self, cover: np.ndarray) -> np.ndarray:
        if self.objective == "coverage":
            return np.full_like(cover, self.threshold)
        return np.log2(cover + 1e-30) if self.objective == "rbf" else cover

    def _sums(self, rows: np.ndarray, points: slice) -> np.ndarray:
        blocks = np.resize(rows, (-(-len(rows) // BLOCK), BLOCK))
        sums, out, words = np.zeros(blocks.shape), np.empty(BLOCK, np.float32), self.points.view(np.int32)
        state = (words, self.bias, self.bar, self.cover, self.weights)
        for block, total in zip(blocks, sums, strict=True):
            candidates = (np.ascontiguousarray(words[block].T), self.bias[block])
            for i in range(points.start, points.stop, SPAN):
                span = (i, min(i + SPAN, points.stop))
                call(LOOPS.gains, *candidates, *state, *span, words.shape[1], self.scale, self.kind, out)
                total += out
        return sums.ravel()[: len(rows)].clip(0)

    def _candidates(self, rows: list[int]) -> list[int]:
        return rows

    def _rises(self, row: int, points: slice) -> np.ndarray:
        levels = np.empty(points.stop - points.start, np.float32)
        call(LOOPS.products, self.points[row], self.points[points], *self.points[points].shape, levels)
        levels = levels * self.scale + self.bias[points] + self.bias[row]
        if self.objective != "cosine":
            levels = np.exp2(levels) if self.objective == "rbf" else levels >= self.threshold
        return (levels - self.cover[points]).clip(0)

    def add(self, row: int) -> np.ndarray:
        rises = super().add(row)
        self.bar = self._bar(self.cover)
        return rises


if __name__ == "__main__":
    peers.ScreenedCover = FastCover
    peers.main()
