"""Codes in 4 or 2 bits a number, for rows that only count in sums, where their errors average out."""

import numpy as np

from medoid.kernels import reference
from medoid.kernels._native import loops
from medoid.kernels.codes import Codes, on_lines

# The even steps that round a normal number best, in standard deviations. Rotated rows are nearly normal.
_STEP = {4: 0.335, 2: 0.996}


def pack(codes: Codes, bits: int, packed: np.ndarray, threads: int = 1) -> np.ndarray:
    """Writes each row's bytes at the start of its row of `packed`. Its norm is kept.

    Returns its new scale, with which its dot products stay unbiased.
    """
    if bits not in _STEP:
        values = codes.values.view(np.uint8)
        packed[:, : values.shape[1]] = values
        return codes.scale
    scale = np.empty_like(codes.scale)
    loops(reference).pack(codes.values, codes.scale, bits, _STEP[bits], packed, scale, threads)
    return scale


def unpack(packed: np.ndarray, size: int, bits: int, threads: int = 1) -> np.ndarray:
    """The values of codes, from the first `size` bytes of each row."""
    if bits not in _STEP:
        return np.ascontiguousarray(packed[:, :size]).view(np.int8 if bits == 8 else np.float32)
    values = on_lines(len(packed), size * 8 // bits)
    loops(reference).unpack(packed, bits, values, threads)
    return values


def rounded(codes: Codes, bits: int) -> Codes:
    packed = np.empty((len(codes), codes.values.shape[1] * bits // 8), np.uint8)
    scale = pack(codes, bits, packed)
    return Codes(unpack(packed, packed.shape[1], bits), scale, codes.norm)
