"""The native loops in plain NumPy, bit for bit: their specification, and the oracle of their tests.

Every function fills the arrays that it is given. Codes arrive as three arrays: values, scale and norm.
"""

from collections.abc import Iterator
from typing import Any

import numpy as np
from numpy import ndarray

_LARGEST = np.float32(1e17)
_BLOCK_PAIRS = 1 << 22
_PEAK, _PAIRED_PEAK, _SPAN, _HALF_LENGTH = 90, 63, 64, 178
SUMS = 32


def _squared_lengths(rows: ndarray) -> ndarray:
    padded = np.pad(rows.astype(np.float64), ((0, 0), (0, -rows.shape[1] % 16)))
    sums = np.zeros((len(rows), 16))
    for start in range(0, padded.shape[1], 16):
        sums += padded[:, start : start + 16] ** 2
    for half in (8, 4, 2, 1):
        sums = sums[:, :half] + sums[:, half:]
    return sums[:, 0]


def _folded(values: ndarray) -> ndarray:
    stretch = np.floor(values * np.float32(2.0**-55))
    place = (stretch.view(np.uint32) * np.uint32(0x9E3779B1) >> 9).astype(np.float32)
    return (values - stretch * np.float32(2.0**55)) + place * np.float32(2.0**32)


def _read(vectors: ndarray, unit: bool) -> ndarray:
    rows = (vectors.view(np.float16) if vectors.dtype == np.uint16 else vectors).astype(np.float32)
    if not unit:
        is_far = np.abs(rows) > _LARGEST
        rows[is_far] = _folded(rows[is_far])
        return rows
    lengths = np.sqrt(_squared_lengths(rows))
    factors = np.divide(1, lengths, out=np.zeros_like(lengths), where=lengths > 0)
    return (rows * factors[:, None]).astype(np.float32)


def _rotated(rows: ndarray, signs: ndarray) -> ndarray:
    rows = rows * (signs * (1 / np.sqrt(np.float32(len(signs)))))
    for _ in range(len(signs).bit_length() - 1):
        rows = np.c_[rows[:, ::2] + rows[:, 1::2], rows[:, ::2] - rows[:, 1::2]]
    return rows


def rotate_back(rows: ndarray, signs: ndarray) -> None:
    size = signs.shape[1]
    for part, flips in reversed(list(zip((slice(size), slice(-size, None)), signs, strict=False))):
        rows[:, part] = _rotated(rows[:, part], np.ones_like(flips)) * flips


def embed(vectors: ndarray, unit: bool, out: ndarray, threads: int) -> None:
    out[:] = _read(vectors, unit)


def _sum_of_squares(rows: ndarray) -> ndarray:
    squares = np.square(np.pad(rows, ((0, 0), (0, -rows.shape[1] % SUMS))))
    sums = squares.reshape(len(rows), squares.shape[1] // SUMS, SUMS).cumsum(axis=1)[:, -1]
    for half in (16, 8, 4, 2, 1):
        sums = sums[:, :half] + sums[:, half:]
    return sums[:, 0]


def _read_with_factors(vectors: ndarray, unit: bool, size: int) -> tuple[ndarray, ndarray]:
    rows = (vectors.view(np.float16) if vectors.dtype == np.uint16 else vectors).astype(np.float32)
    with np.errstate(over="ignore"):
        square = _sum_of_squares(rows)
    is_usual = (square < np.float32(1e30)) & ((square > np.float32(1e-20)) | (not unit))
    rows[~is_usual] = _read(vectors[~is_usual], unit)
    factors = 1 / np.sqrt(np.where(is_usual & unit, square, np.float32(1)))
    return np.pad(rows, ((0, 0), (0, size - rows.shape[1]))), factors[:, None]


def hash_rows(vectors: ndarray, unit: bool, signs: ndarray, out: ndarray) -> None:
    _, steps, half = signs.shape
    (rows, factors), out[:] = _read_with_factors(vectors, unit, steps * half), 0
    for side, step in np.ndindex(2, steps):
        out[:, side * half :][:, :half] += rows[:, step * (half - side) :][:, :half] * signs[side, step]
    out *= factors


def stored_distances(vectors: ndarray, unit: bool, sites: ndarray, listed: ndarray, out: ndarray) -> None:
    rows, factors = _read_with_factors(vectors, unit, sites.shape[1])
    for place, column in enumerate(listed.T):
        out[:, place] = _sum_of_squares(rows * factors - sites[column])


def _measured(rows: ndarray) -> tuple[ndarray, ndarray]:
    """The factors that take the rows to the bounds which tile.h explains, and the rows' lengths."""
    peak = np.abs(rows).max(axis=1)
    can_pair = rows.shape[1] > _SPAN and rows.shape[1] % _SPAN == 0
    factor = np.divide(_PAIRED_PEAK if can_pair else _PEAK, peak, out=np.zeros_like(peak), where=peak > 1e-30)
    padded = np.pad(rows * factor[:, None], ((0, 0), (0, -rows.shape[1] % _SPAN)))
    squares = np.square(padded).reshape(len(rows), padded.shape[1] // _SPAN, _SPAN)
    for half in (32, 16, 8, 4):
        squares = squares[..., :half] + squares[..., half:]
    halves = squares[..., ::2] + squares[..., 1::2]
    most, whole = halves.max(axis=(1, 2), initial=_HALF_LENGTH**2), halves.sum(axis=2).cumsum(axis=1)[:, -1]
    length = np.divide(np.sqrt(whole), factor, out=np.zeros_like(peak), where=factor > 0)
    return factor * (_HALF_LENGTH / np.sqrt(most)), length


def encode(
    vectors: ndarray,
    unit: bool,
    centre: ndarray,
    signs: ndarray,
    values: ndarray,
    scale: ndarray,
    norm: ndarray,
    threads: int,
) -> None:
    rows = np.pad(_read(vectors, unit) - centre, ((0, 0), (0, values.shape[1] - len(centre))))
    size = signs.shape[1]
    for part, flips in zip((slice(size), slice(-size, None)), signs, strict=False):
        rows[:, part] = _rotated(rows[:, part], flips)
    factor, length = _measured(rows)
    values[:] = np.rint(rows * factor[:, None])
    square = (values.astype(np.int32) ** 2).sum(axis=1).astype(np.float32)
    scale[:] = length / np.sqrt(np.maximum(square, 1))
    norm[:] = square * (scale * scale)


def pack(
    values: ndarray, scale: ndarray, bits: int, step: float, packed: ndarray, new_scale: ndarray, threads: int
) -> None:
    values, width, half, in_byte = values.astype(np.int32), values.shape[1], 1 << (bits - 1), 8 // bits
    square = (values * values).sum(axis=1)
    per_step = (65536 / (step * np.sqrt(np.maximum(square, width) / width))).astype(np.int32)
    level = np.clip(values * per_step[:, None] >> 16, -half, half - 1)
    new_scale[:] = scale * (square / np.maximum((values * (2 * level + 1)).sum(axis=1), 1))
    packed[:, : width // in_byte] = sum((level[:, at::in_byte] + half) << bits * at for at in range(in_byte))


def unpack(packed: ndarray, bits: int, values: ndarray, threads: int) -> None:
    digits = packed[:, : values.shape[1] * bits // 8, None] >> np.arange(0, 8, bits) & (1 << bits) - 1
    values[:] = (2 * digits + 1 - (1 << bits)).reshape(values.shape)


def group_sums(
    vectors: ndarray,
    unit: bool,
    group: ndarray,
    weight: ndarray,
    sums: ndarray,
    squares: ndarray,
    threads: int,
) -> None:
    kept = group >= 0
    rows = _read(vectors[kept], unit)
    np.add.at(sums, group[kept], weight[kept, None] * rows)
    np.add.at(squares, group[kept], weight[kept] * _squared_lengths(rows))


def _blocks(*codes: ndarray) -> Iterator[tuple[slice, ndarray]]:
    """Squared distances from the first codes to the second, some rows at a time."""
    values, scale, norm, site_values, site_scale, site_norm = codes
    step = max(1, _BLOCK_PAIRS // max(1, len(site_values)))
    quantised = values.dtype == np.int8
    columns: ndarray = np.ascontiguousarray(site_values.T, np.float64 if quantised else np.float32)
    for start in range(0, len(values), step):
        rows = slice(start, start + step)
        if quantised:
            # Every partial sum is a small integer, so BLAS is exact in any order.
            dots = (values[rows].astype(np.float64) @ columns).astype(np.float32)
            block = (norm[rows, None] + site_norm) - dots * (scale[rows, None] * (2 * site_scale))
        else:
            block = np.zeros((len(values[rows]), len(site_values)), np.float32)
            for axis, column in enumerate(columns):
                block += np.square(values[rows, axis, None] - column)
        yield rows, np.maximum(block, 0)


def distances(*arguments: ndarray) -> None:
    """(row codes, column codes, matrix, threads)"""
    *codes, matrix, _ = arguments
    for rows, block in _blocks(*codes):
        matrix[rows] = block


def group_distances(*arguments: ndarray) -> None:
    """(point codes, site codes, group, matrix, threads)"""
    *codes, group, matrix, _ = arguments
    matrix[:] = np.inf
    for rows, block in _blocks(*codes):
        np.minimum.at(matrix[:, rows], group, block.T)


def near_groups(*arguments: Any) -> int:
    """(point codes, site codes, group, groups, stretch, slack, home, visits, threads)"""
    *codes, group, groups, stretch, slack, home, visits, threads = arguments
    group_distances(*codes, group, matrix := np.empty((groups, len(home)), np.float32), threads)
    home[:] = matrix.argmin(axis=0)
    is_near = matrix < np.maximum(matrix.min(axis=0) * np.float32(stretch) + slack, np.finfo(np.float32).tiny)
    is_near[home, np.arange(len(home))] = True
    if (count := np.count_nonzero(is_near)) <= visits.shape[1]:
        visits[:, :count] = np.nonzero(is_near)
    return int(count)


def gains(*arguments: Any) -> None:
    """(site codes, row codes, limit, slope, span, out, threads)"""
    *codes, limit, slope, span, out, _ = arguments
    for sites, block in _blocks(*codes):
        terms = np.pad(slope * (limit - block).clip(0, np.float32(span)), ((0, 0), (1, 0)))
        out[sites] = terms.cumsum(axis=1)[:, -1]


def row_distances(*arguments: ndarray) -> None:
    """(codes, other codes, listed, out, threads)"""
    *codes, listed, out, _ = arguments
    for column, others in enumerate(listed.T):
        out[:, column] = _row_by_row(*codes[:3], *(each[others] for each in codes[3:]))


def _row_by_row(*codes: ndarray) -> ndarray:
    values, scale, norm, other_values, other_scale, other_norm = codes
    if values.dtype != np.int8:
        return np.square(values - other_values).cumsum(axis=1)[:, -1]
    dots = (values.astype(np.int32) * other_values).sum(axis=1).astype(np.float32)
    return np.maximum((norm + other_norm) - dots * (scale * (2 * other_scale)), 0)


def top(*arguments: ndarray) -> None:
    """(point codes, site codes, index, distance, threads)"""
    *codes, index, distance, _ = arguments
    index[:], distance[:] = -1, np.inf
    wanted = min(index.shape[1], len(codes[3]))
    for rows, block in _blocks(*codes):
        order = block.argmin(1)[:, None] if wanted == 1 else block.argsort(1, kind="stable")[:, :wanted]
        index[rows, :wanted] = order
        distance[rows, :wanted] = np.take_along_axis(block, order, 1)


def _meetings(arguments: list[ndarray]) -> Iterator[tuple[ndarray, ...]]:
    """Some sites of a cell, its visitors, and a row of their squared distances for each site."""
    *codes, cell_start, visited, visitor = arguments
    for cell in range(len(cell_start) - 1):
        sites, visitors = np.arange(*cell_start[cell : cell + 2]), visitor[visited == cell]
        for rows, block in _blocks(*(a[sites] for a in codes[3:]), *(a[visitors] for a in codes[:3])):
            yield sites[rows], visitors, block


def top_in_cells(*arguments: ndarray) -> None:
    """(point codes, site codes, cell_start, visited, visitor, index, distance, threads)"""
    *probed, index, distance, _ = arguments
    index[:], distance[:] = -1, np.inf
    for sites, visitors, block in _meetings(probed):
        both = np.c_[distance[visitors], block.T], np.c_[index[visitors], np.tile(sites, (len(visitors), 1))]
        order = both[0].argsort(axis=1, kind="stable")[:, : index.shape[1]]
        distance[visitors], index[visitors] = (np.take_along_axis(each, order, 1) for each in both)


def pairs(*arguments: ndarray) -> int:
    """(both codes, cell_start, visited, visitor, limit, both full codes, full_rows, full_limit, own, begin,
    end, point, distance, threads)
    """
    probed, limit, full = list(arguments[:9]), arguments[9], arguments[10:16]
    full_rows, full_limit, own, begin, end, point, distance, _ = arguments[16:]
    used, wanted = 0, own.copy()
    own[:] = -1
    for sites, visitors, block in _meetings(probed):
        near = block < limit[visitors]
        if len(full_limit):
            others, rows = full_rows[sites[near.nonzero()[0]]], visitors[near.nonzero()[1]]
            block[near] = _row_by_row(*(a[rows] for a in full[:3]), *(a[others] for a in full[3:]))
            near &= block < full_limit[visitors]
        counts = near.sum(axis=1)
        found = slice(used, used + int(counts.sum()))
        if found.stop > len(point):
            return -1
        end[sites] = used + counts.cumsum()
        begin[sites] = end[sites] - counts
        point[found], distance[found] = visitors[near.nonzero()[1]], block[near]
        site = sites.repeat(counts)
        places = np.flatnonzero(point[found] == wanted[site])
        own[site[places]] = used + places
        used = found.stop
    return used
