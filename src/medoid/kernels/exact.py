"""The exact pass: how well an ordered list of picks covers some points, in float64 on the stored vectors."""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property

import numpy as np

from medoid.kernels._native import _loops, loops
from medoid.kernels.codes import spread
from medoid.kernels.objectives import Cosine, Coverage, Objective, Rbf

_AXES_SAMPLE = 4096
DIGITS = 4
"""Of a sum. With three, two billion light terms beside a heavy one could lose 4e-7 of it."""

Groups = tuple[np.ndarray, np.ndarray]
"""A number from 0 up for each point, and for each pick. A point meets only the picks that have its number."""


@dataclass(frozen=True)
class Cover:
    sums: np.ndarray
    """The gains, in the form that `add_sums` takes."""
    nearest: np.ndarray
    """For each point, the first of its most similar picks; -1 if there are no picks."""
    similarity: np.ndarray
    """To that pick: the kernel's value for rbf, and otherwise the cosine."""
    closeness: np.ndarray
    """To that pick: minus the squared distance for rbf, and otherwise the cosine."""
    records: np.ndarray | None = None
    """Only from `recorded`: each point with each pick that is nearer to it than all before."""

    @cached_property
    def gains(self) -> np.ndarray:
        """What each pick adds to the value of those before it."""
        return values(self.sums)


def sums_of(terms: np.ndarray) -> np.ndarray:
    """Each float, which is not negative, as a place and its 32-bit digits: see `Sum` in exact.h."""
    bits = np.ascontiguousarray(terms, np.float64).view(np.uint64)
    exponent = bits >> 52 & 0x7FF
    mantissa, shift = bits & (1 << 52) - 1 | np.minimum(exponent, 1) << 52, np.maximum(exponent, 1) % 32
    low, high = mantissa << shift & 0xFFFFFFFF, mantissa >> 32 - shift
    return np.stack([exponent // 32, np.zeros_like(low), low, high & 0xFFFFFFFF, high >> 32], axis=1)


def add_sums(parts: Sequence[np.ndarray]) -> np.ndarray:
    """The same bits in any order and grouping of up to 2^32 terms."""
    whole = np.zeros_like(parts[0])
    whole[:, 0] = top = np.max([part[:, 0] for part in parts], axis=0)
    for part in parts:
        for lower in range(DIGITS):
            whole[:, 1 : 1 + DIGITS - lower] += part[:, 1 + lower :] * (top - part[:, 0] == lower)[:, None]
    return whole


def values(sums: np.ndarray) -> np.ndarray:
    place, lowest, low, middle, high = sums.T
    whole = lowest * 2.0**-32 + low + middle * 2.0**32 + high * 2.0**64
    with np.errstate(over="ignore"):
        return np.ldexp(whole, 32 * place.astype(np.int32) - 1075)


def cover(
    objective: Objective,
    points: np.ndarray,
    picks: np.ndarray,
    weights: np.ndarray | None,
    threads: int = 1,
    groups: Groups | None = None,
) -> Cover:
    return _pass(objective, points, picks, weights, np.full(len(points), -np.inf), True, threads, groups)


def recorded(
    objective: Objective,
    points: np.ndarray,
    picks: np.ndarray,
    floor: np.ndarray,
    room: int,
    threads: int = 1,
) -> Cover:
    """A cover that starts from that closeness, with its records unless they are more than `room`.

    Those come in any order, as a point times 2^32 plus a pick.
    """
    return _pass(objective, points, picks, None, floor.copy(), True, threads, room=room)


def gains_over(
    objective: Objective,
    base: Cover,
    points: np.ndarray,
    candidates: np.ndarray,
    weights: np.ndarray | None,
    threads: int = 1,
) -> np.ndarray:
    """What each candidate, alone, would add to `base`, which is a cover of the same points."""
    return gains_above(objective, base.closeness, points, candidates, weights, threads)


def gains_above(
    objective: Objective,
    closeness: np.ndarray,
    points: np.ndarray,
    candidates: np.ndarray,
    weights: np.ndarray | None,
    threads: int = 1,
    groups: Groups | None = None,
    in_turn: bool = False,
) -> np.ndarray:
    """The same, from the `closeness` of such a cover. `in_turn`, each also comes after those before it."""
    floor = np.nextafter(objective.threshold, -np.inf) if isinstance(objective, Coverage) else -np.inf
    closeness = np.maximum(closeness, floor)  # so that only pairs that gain are measured exactly
    return _pass(objective, points, candidates, weights, closeness, in_turn, threads, groups).gains


def has_neighbour(points: np.ndarray, others: np.ndarray, cosine: float, threads: int = 1) -> np.ndarray:
    """Marks the points with that cosine or more to one of the others, as `coverage` computes it."""
    just_below = np.full(len(points), np.nextafter(cosine, -np.inf))
    return nearest_above(points, others, just_below, threads).nearest >= 0


def nearest_above(points: np.ndarray, others: np.ndarray, floor: np.ndarray, threads: int = 1) -> Cover:
    """A point has a nearest among the others only if their cosine is above its `floor`."""
    return _pass(Cosine(), points, others, None, floor.astype(np.float64), True, threads)


def cosines(
    first: np.ndarray, first_rows: np.ndarray, second: np.ndarray, second_rows: np.ndarray, threads: int = 1
) -> np.ndarray:
    """Of those pairs of rows, with the bits that `cover` gives."""
    out, rows = np.empty(len(first_rows)), (each.astype(np.int64) for each in (first_rows, second_rows))
    loops(_loops.portable).cosines(*alike(first, second), *rows, out, threads)
    return out


def cover_bytes(points: int, picks: int, dim: int) -> int:
    axes = dim * (24 * _AXES_SAMPLE + 48 * dim) * _pays_for_axes(points, picks, dim)
    return points * (2 * dim + 320) + picks * (4 * dim + 480) + axes


def cover_seconds(points: int, picks: int, dim: int) -> float:
    """Some subsets change with it, since it decides how rows to avoid are checked."""
    share = 0.5 if dim >= 128 and _pays_for_axes(points, picks, dim) else 1
    return (share * points * picks / 3.6e11 + points * min(picks + 1, 30) * 2e-10 + picks * 4e-9) * dim


def _pass(
    objective: Objective,
    points: np.ndarray,
    picks: np.ndarray,
    weights: np.ndarray | None,
    closeness: np.ndarray,
    in_turn: bool,
    threads: int,
    groups: Groups | None = None,
    room: int = 0,
) -> Cover:
    point_group, pick_group = _renumbered(*groups) if groups else np.empty((2, 0), np.int32)
    largest = picks[pick_group == np.bincount(pick_group).argmax()] if len(pick_group) else picks
    axes = _main_axes(points, largest, objective.unit)
    points, picks = alike(points, picks)
    weights = np.empty(0) if weights is None else np.ascontiguousarray(weights, np.float64)
    nearest, scores = np.empty(len(points), np.int32), np.empty(len(points))
    gains = np.empty((len(picks), 1 + DIGITS), np.uint64)
    # No result here depends on the integers, so the "numpy" kernel has no twin of this loop to offer.
    loop = loops(_loops.portable).cover
    form, outputs = (
        native_form(objective),
        (closeness, nearest, scores, gains, log := np.empty(room, np.int64)),
    )
    count = loop(points, picks, axes, weights, point_group, pick_group, *form, in_turn, *outputs, threads)
    records = log[:count] if room and count <= room else None
    return Cover(gains, nearest, closeness if objective.unit else scores, closeness, records)


def alike(*matrices: np.ndarray) -> list[np.ndarray]:
    """In one type, as the native loops take it."""
    if all(rows.dtype == np.float16 for rows in matrices):
        return [np.ascontiguousarray(rows).view(np.uint16) for rows in matrices]
    return [np.ascontiguousarray(rows, np.float32) for rows in matrices]


def _renumbered(of_points: np.ndarray, of_picks: np.ndarray) -> Groups:
    """Each group by the place of one of its picks; -1 if it has none."""
    number = np.full(max(of_points.max(initial=0), of_picks.max(initial=0)) + 1, -1, np.int32)
    number[of_picks] = np.arange(len(of_picks))
    return number[of_points], number[of_picks]


def _main_axes(points: np.ndarray, picks: np.ndarray, unit: bool) -> np.ndarray:
    """As columns: where points and picks differ most. None if the pass is too short to pay for them.

    No result depends on them, so their bits may differ between CPUs.
    """
    dim = points.shape[1]
    if not _pays_for_axes(len(points), len(picks), dim):
        return np.empty((dim, 0), np.float32)
    rows = np.concatenate([spread(points, _AXES_SAMPLE), spread(picks, _AXES_SAMPLE)], dtype=np.float32)
    rows /= max(rows.max(), -rows.min(), np.float32(1e-30))
    if unit:
        _normalise(rows)
    rows -= rows.mean(axis=0)
    _normalise(rows)  # so that no outlier takes over
    return np.ascontiguousarray(np.linalg.eigh(rows.T @ rows)[1][:, ::-1][:, : max(dim * 3 // 4, 64)])


def _pays_for_axes(points: int, picks: int, dim: int) -> bool:
    return dim >= 32 and picks >= 4096 and points * picks >= max(1000 * dim**2, 1e8)


def _normalise(rows: np.ndarray) -> None:
    rows /= np.sqrt(np.einsum("ij,ij->i", rows, rows)).clip(1e-15)[:, None]


def native_form(objective: Objective) -> tuple[int, float]:
    """The number that the native loops know the objective by, and its parameter."""
    match objective:
        case Cosine():
            return 0, 0.0
        case Rbf(gamma):
            return 1, gamma
        case Coverage(threshold):
            return 2, threshold
    raise NotImplementedError(f"the native loops have no formula for {objective}: see docs/algorithm.md")
