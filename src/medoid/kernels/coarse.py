"""Codes in 4 or 2 bits a number, for rows that only count in sums, where their errors average out."""

from functools import cache

import numpy as np

from medoid.kernels.codes import Codes

# The even steps that round a normal number best, in standard deviations. Rotated rows are nearly normal.
_STEP = {4: 0.335, 2: 0.996}
_BLOCK = 1 << 16  # numbers at a time, so that every pass stays in the cache


def pack(codes: Codes, bits: int) -> tuple[np.ndarray, np.ndarray]:
    """Each row's bytes and its new scale, with which its dot products stay unbiased. Its norm is kept."""
    if bits not in _STEP:
        return codes.values.view(np.uint8), codes.scale
    width, half, in_byte = codes.values.shape[1], 1 << (bits - 1), 8 // bits
    packed, scale = np.empty((len(codes), width // in_byte), np.uint8), np.empty(len(codes), np.float32)
    for start in range(0, len(codes), step := _BLOCK // width + 1):
        rows = slice(start, start + step)
        values = codes.values[rows].astype(np.int32)
        square = np.einsum("ij,ij->i", values, values)
        per_step = (65536 / (_STEP[bits] * np.sqrt(np.maximum(square, width) / width))).astype(np.int32)
        level = np.clip(values * per_step[:, None] >> 16, -half, half - 1)
        scale[rows] = codes.scale[rows] * (
            square / np.maximum(np.einsum("ij,ij->i", values, 2 * level + 1), 1)
        )
        digits = (level + half).astype(np.uint8)
        packed[rows] = sum(digits[:, place::in_byte] << bits * place for place in range(in_byte))
    return packed, scale


def unpack(packed: np.ndarray, bits: int) -> np.ndarray:
    """The values of codes."""
    if bits not in _STEP:
        return np.ascontiguousarray(packed).view(np.int8 if bits == 8 else np.float32)
    words = np.empty(packed.shape, _table(bits).dtype)
    for start in range(0, len(packed), step := _BLOCK // packed.shape[1] + 1):
        _table(bits).take(packed[start : start + step], out=words[start : start + step], mode="clip")
    return words.view(np.int8)


def rounded(codes: Codes, bits: int) -> Codes:
    packed, scale = pack(codes, bits)
    return Codes(unpack(packed, bits), scale, codes.norm)


@cache
def _table(bits: int) -> np.ndarray:
    """For each byte, its numbers as int8, in one word."""
    digits = np.arange(256)[:, None] >> np.arange(0, 8, bits) & (1 << bits) - 1
    return (2 * digits + 1 - (1 << bits)).astype(np.int8).view(f"u{8 // bits}")[:, 0]
