"""Finds the pairs whose product passes the point's bar. It needs AVX-512 VNNI and a C compiler."""

import ctypes
import subprocess
import tempfile
from functools import cache
from pathlib import Path

import numpy as np

TILE, GROUP = 64, 6  # of points and of candidates, as in pairs.c
POINTS_A_CALL = 1 << 14
MARGIN = 5  # standard deviations of the error that rounding gives a product


def is_supported() -> bool:
    return bool(np._core._multiarray_umath.__cpu_features__.get("AVX512VNNI"))


@cache
def _kernel():
    if not is_supported():
        raise RuntimeError("greedy for a large k needs a CPU with AVX-512 VNNI")
    flags = ["-O3", "-march=icelake-server", "-mprefer-vector-width=512", "-fopenmp-simd", "-shared", "-fPIC"]
    with tempfile.TemporaryDirectory() as folder:
        subprocess.run(
            ["cc", *flags, "-o", f"{folder}/pairs.so", Path(__file__).with_suffix(".c")], check=True
        )
        pairs = ctypes.CDLL(f"{folder}/pairs.so").pairs
    pairs.argtypes = [ctypes.c_void_p] * 4 + [ctypes.c_int64] * 5 + [ctypes.c_void_p] * 3
    pairs.restype = ctypes.c_int64
    return pairs


def _padded(values: np.ndarray, multiple: int, fill: float = 0) -> np.ndarray:
    return np.pad(values, (0, -len(values) % multiple), constant_values=fill)


def _coded(rows: np.ndarray, multiple: int) -> tuple[np.ndarray, np.ndarray]:
    """Each row as bytes, and the step between its levels. Zeros fill up the last group and the last word."""
    count, dim = rows.shape
    steps = np.maximum(np.maximum(rows.max(1), -rows.min(1)), 1e-30) / 127
    codes = np.zeros((count + -count % multiple, dim + -dim % 4), np.int8)
    for some in (slice(i, min(i + POINTS_A_CALL, count)) for i in range(0, count, POINTS_A_CALL)):
        codes[some, :dim] = np.rint(rows[some] / steps[some, None])
    return codes, _padded(steps, multiple)


def _interleaved(codes: np.ndarray, multiple: int) -> np.ndarray:
    """As [group][word][row of the group]."""
    return codes.view(np.int32).reshape(-1, multiple, codes.shape[1] // 4).swapaxes(1, 2).copy()


def _squares(codes: np.ndarray) -> np.ndarray:
    return np.einsum("ij,ij->i", codes, codes, dtype=np.int32)


class Pairs:
    """Rows are float32. If `biased`, a point ends in (1, its bias) and a candidate in (its bias, 1)."""

    def __init__(self, points: np.ndarray, biased: bool) -> None:
        self.kernel, self.points, self.biased = _kernel(), points, biased
        self.dim = points.shape[1] - 2 * biased
        codes, self.steps = _coded(points[:, : self.dim], TILE)
        self.codes, self.squares = _interleaved(codes, TILE), _squares(codes)
        self.shifts = 128 * codes.sum(1, np.int32)  # what candidates add by being unsigned

    def above(self, candidates: np.ndarray, bars: np.ndarray) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
        """Each pair's candidate, point and product."""
        codes, steps = _coded(candidates[:, : self.dim], GROUP)
        errors = np.sqrt((self.squares + _squares(codes).max()) / 12, dtype=np.float32)
        margins = (MARGIN * errors).astype(np.int32) - self.shifts
        biases = _padded(candidates[:, -2] * self.biased, GROUP)
        limits = _padded(bars - self.points[:, -1] if self.biased else bars, TILE, np.inf)
        own = candidates, steps, biases, _interleaved(codes.view(np.uint8) ^ 128, GROUP)
        others = self.points, self.steps, limits, self.codes
        sides = [np.array([array.ctypes.data for array in side], np.uint64) for side in (own, others)]
        inputs = [array.ctypes.data for array in (*sides, margins, bars)]
        sizes = candidates.shape[1], codes.shape[1] // 4, len(candidates)

        room = len(candidates) * POINTS_A_CALL
        outputs, parts = [np.empty(room, kind) for kind in (np.uint16, np.int32, np.float32)], []
        for start in range(0, len(self.points), POINTS_A_CALL):
            stop = min(start + POINTS_A_CALL, len(self.points))
            found = self.kernel(*inputs, *sizes, start, stop, *(out.ctypes.data for out in outputs))
            parts.append([out[:found].copy() for out in outputs])
        return tuple(map(np.concatenate, zip(*parts, strict=True)))
