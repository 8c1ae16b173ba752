"""The exact pass again, after some points and picks have changed, for the cost of the changes.

A point's *records* are the picks that are nearer to it than all before them, and its cover follows from those
alone. Among picks that keep their order, a record stays one, and no other pick can become one unless the last
record before it has gone. So only three kinds of pair need a search: a new point with every pick, a new pick
with every point, and a point with the picks in the *gap* after a record that it has lost.

Points and picks are recognised by their vectors, so any earlier records are safe to offer.
See journal/rescoring.md.
"""

import math
from bisect import bisect_left
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np

from medoid.kernels import exact
from medoid.kernels._native import _loops, loops
from medoid.kernels.codes import scramble
from medoid.kernels.exact import Cover
from medoid.kernels.objectives import Objective

_PICK = (1 << 32) - 1  # of a pair, which is a point times 2^32 plus a pick
_FIRST_BLOCK, _LONGEST_BLOCK = 512, 4096  # picks
_MOST_SEARCHED = 0.4  # of all pairs. A plain pass is then as fast, as it screens on fewer axes


@dataclass(frozen=True)
class Records:
    picks: np.ndarray
    """Their `fingerprints`, in rank order."""
    keys: np.ndarray
    """By which each point is looked up. Those that are out of rising order may not be found."""
    points: np.ndarray
    """Their fingerprints."""
    counts: np.ndarray
    """Of each point's records."""
    ranks: np.ndarray
    closeness: np.ndarray | None = None
    """Of each record. Without it, it is measured again."""

    @staticmethod
    def joined(parts: Sequence["Records"]) -> "Records":
        """Of the same picks, and of rising ranges of keys."""
        if len(parts) == 1:
            return parts[0]
        arrays = zip(*((each.keys, each.points, each.counts, each.ranks) for each in parts), strict=True)
        known = [each.closeness for each in parts if each.closeness is not None]
        closeness = np.concatenate(known) if len(known) == len(parts) else None
        keys, points, counts, ranks = map(np.concatenate, arrays)
        return Records(parts[0].picks, keys, points, counts, ranks, closeness)


class Side(NamedTuple):
    """The points, or the picks."""

    vectors: np.ndarray
    prints: np.ndarray

    @staticmethod
    def of(objective: Objective, vectors: np.ndarray, threads: int = 1) -> "Side":
        return Side(vectors, fingerprints(objective, vectors, threads))

    def is_unchanged(self, objective: Objective, threads: int) -> bool:
        return np.array_equal(fingerprints(objective, self.vectors, threads), self.prints)


class _Gaps(NamedTuple):
    """Those of one point are in rank order."""

    point: np.ndarray
    first: np.ndarray
    stop: np.ndarray


def fingerprints(objective: Objective, vectors: np.ndarray, threads: int = 1) -> np.ndarray:
    """Two vectors share one by a chance of 2^-64. So do two ways to measure closeness."""
    rows, prints = np.ascontiguousarray(vectors).view(np.uint8), np.empty(len(vectors), np.uint64)
    salt = (vectors.shape[1] * 8 + vectors.itemsize) * 2 + objective.unit
    key = scramble(np.arange(-(-rows.shape[1] // 16) * 2 + 1), salt)
    loops(_loops.portable).fingerprints(rows, key, prints, threads)
    return prints


def cover(
    objective: Objective,
    keys: np.ndarray,
    points: Side,
    picks: Side,
    earlier: Records | None,
    threads: int = 1,
) -> tuple[Cover, Records | None]:
    """The bits of `exact.cover`, and the records for next time, if sound and not far more than usual."""
    search = _Search(objective, points.vectors, picks.vectors, threads)
    if earlier and (found := search.after(earlier, keys, points.prints, picks.prints)):
        whole, pairs, closeness = search.replayed(*found)
    else:
        whole, closeness = search.among(slice(None), slice(None), np.full(len(keys), -np.inf)), None
        if whole.records is None:
            return whole, None
        (pairs := whole.records).sort()
    # The vectors may lie in a mapped file that goes bad, and records must be true of their fingerprints.
    if not all(side.is_unchanged(objective, threads) for side in (points, picks)):
        return replace(whole, records=None), None
    counts = np.bincount(pairs >> 32, minlength=len(keys))
    counts = counts.astype(np.min_scalar_type(counts.max(initial=0)))
    ranks = pairs.astype(np.uint16 if len(picks.prints) <= 1 << 16 else np.uint32)
    return replace(whole, records=None), Records(picks.prints, keys, points.prints, counts, ranks, closeness)


def extra_bytes(points: int, picks: int, has_earlier: bool) -> int:
    """Beyond those of `exact.cover`."""
    return (24 if has_earlier else 8) * _room(points, picks)


def places_in(prints: np.ndarray, earlier: np.ndarray) -> np.ndarray:
    """The place of each earlier pick, for as many as possible in rising order, and -1 for the others."""
    order = np.argsort(prints, kind="stable")
    places = _found(prints[order], earlier)
    places = np.append(order, -1)[places]
    there = np.flatnonzero(places >= 0)
    if (np.diff(places[there]) > 0).all():
        return places
    rising, kept = there[_longest_rise(places[there].tolist())], np.full(len(earlier), -1)
    kept[rising] = places[rising]
    return kept


def _found(rising: np.ndarray, wanted: np.ndarray) -> np.ndarray:
    """The place of each, or -1."""
    if not len(rising):
        return np.full(len(wanted), -1)
    places = rising.searchsorted(wanted).clip(max=len(rising) - 1)
    return np.where(rising[places] == wanted, places, -1)


def _longest_rise(numbers: list[int]) -> list[int]:
    """The places of a longest rising subsequence, last first."""
    ends, lengths, places = list[int](), list[int](), list[int]()
    for number in numbers:
        lengths.append(length := bisect_left(ends, number))
        ends[length : length + 1] = [number]
    for place in reversed(range(len(numbers))):
        if lengths[place] == len(ends) - len(places) - 1:
            places.append(place)
    return places


def _merged(is_first: np.ndarray, first: np.ndarray, second: np.ndarray) -> np.ndarray:
    """In a third of the memory that `np.insert` takes."""
    both = np.empty(len(is_first), first.dtype)
    both[is_first], both[~is_first] = first, second
    return both


def _room(points: int, picks: int) -> int:
    """A point has about ln k records. If the picks come ever nearer, all are."""
    return points * min(picks, int(2 * math.log(picks + 1)) + 6) + 2 * picks + 1


def _blocks(picks: int) -> Iterator[slice]:
    first = 0
    while first < picks:
        yield slice(first, first := min(first + min(max(first, _FIRST_BLOCK), _LONGEST_BLOCK), picks))


@dataclass
class _Search:
    objective: Objective
    points: np.ndarray
    picks: np.ndarray
    threads: int

    def among(self, rows: np.ndarray | slice, ranks: np.ndarray | slice, floor: np.ndarray) -> Cover:
        points, picks = self.points[rows], self.picks[ranks]
        return exact.recorded(
            self.objective, points, picks, floor, _room(len(points), len(picks)), self.threads
        )

    def after(
        self, earlier: Records, keys: np.ndarray, prints: np.ndarray, pick_prints: np.ndarray
    ) -> tuple[np.ndarray, np.ndarray] | None:
        """Pairs that include every record, and their closeness. None if a plain pass is better."""
        places = places_in(pick_prints, earlier.picks)
        known = _found(earlier.keys, keys)
        known[np.append(earlier.points, np.uint64(0))[known] != prints] = -1
        pairs, closeness, gaps = _carried(earlier, known, places, len(self.picks))
        new = np.delete(np.arange(len(self.picks)), places[places >= 0])
        searched = int((gaps.stop - gaps.first).sum()) + len(new) * len(keys)
        if searched >= _MOST_SEARCHED * len(keys) * len(self.picks):
            return None
        closeness = self.measured(pairs) if closeness is None else closeness
        found, room = [np.empty(0, np.int64)], _room(len(keys), len(self.picks)) - len(pairs)
        for more in self._searches(pairs, closeness, gaps, new, known < 0):
            if more is None or (room := room - len(more)) < 0:
                return None
            found.append(more)
        (more := np.concatenate(found)).sort()
        del found
        if not len(more):
            return pairs, closeness
        is_old = np.ones(len(pairs) + len(more), bool)
        is_old[pairs.searchsorted(more) + np.arange(len(more))] = False
        return _merged(is_old, pairs, more), _merged(is_old, closeness, self.measured(more))

    def _searches(
        self, pairs: np.ndarray, closeness: np.ndarray, gaps: _Gaps, new: np.ndarray, is_unknown: np.ndarray
    ) -> Iterator[np.ndarray | None]:
        """The pairs that each finds, or None if it has too many."""

        def floor(rows: np.ndarray, ranks: np.ndarray) -> np.ndarray:
            """By the records that have stayed, before those ranks."""
            if not len(pairs):
                return np.full(len(rows), -np.inf)
            last = pairs.searchsorted(rows << 32 | ranks) - 1
            return np.where((last >= 0) & (pairs[last] >> 32 == rows), closeness[last], -np.inf)

        def placed(found: Cover, rows: np.ndarray, ranks: np.ndarray) -> np.ndarray | None:
            own = found.records
            return None if own is None else rows[own >> 32] << 32 | ranks[own & _PICK]

        so_far = np.full(len(self.points), -np.inf)  # by the earlier blocks
        at_once = len(self.points) // 3 + 1024  # so that their copies fit in a plain pass's memory
        for block in _blocks(len(self.picks)):
            inside = np.flatnonzero((gaps.first < block.stop) & (gaps.stop > block.start))
            inside = inside[np.unique(gaps.point[inside], return_index=True)[1]]  # each point's first
            for start in range(0, len(inside), at_once):
                some = inside[start : start + at_once]
                rows, ranks = gaps.point[some], np.maximum(gaps.first[some], block.start)
                found = self.among(rows, block, np.maximum(floor(rows, ranks), so_far[rows]))
                so_far[rows] = found.closeness
                yield placed(found, rows, np.arange(block.start, block.stop))
        if len(new):
            bars = floor(rows := np.arange(len(self.points)), new[0])
            bars[is_unknown] = self.objective.unit  # no pick is nearer, and they have met them all
            yield placed(self.among(slice(None), new, bars), rows, new)

    def measured(self, pairs: np.ndarray) -> np.ndarray:
        out, vectors = np.empty(len(pairs)), exact.alike(self.points, self.picks)
        loops(_loops.portable).measure(*vectors, self.objective.unit, pairs, out, self.threads)
        return out

    def replayed(self, pairs: np.ndarray, measured: np.ndarray) -> tuple[Cover, np.ndarray, np.ndarray]:
        """The cover, and those of the pairs that are records, with their closeness."""
        (closeness, scores), nearest = np.empty((2, len(self.points))), np.empty(len(self.points), np.int32)
        gains = np.empty((len(self.picks), 1 + exact.DIGITS), np.uint64)
        is_record = np.empty(len(pairs), bool)
        form = exact.native_form(self.objective)
        loops(_loops.portable).replay(pairs, measured, *form, closeness, nearest, scores, gains, is_record)
        whole = Cover(gains, nearest, closeness if self.objective.unit else scores, closeness)
        return whole, pairs[is_record], measured[is_record]


def _carried(
    earlier: Records, known: np.ndarray, places: np.ndarray, picks: int
) -> tuple[np.ndarray, np.ndarray | None, _Gaps]:
    """The records that stay, as pairs in rising order and perhaps their closeness, and the gaps.

    `known` has each point's earlier place, and `places` each earlier pick's new one. A new point is one gap.
    """
    counts = np.append(earlier.counts, 0).astype(np.int64)
    starts, counts = (counts.cumsum() - counts)[known], counts[known]
    ends = counts.cumsum()
    taken = np.repeat(starts - (ends - counts), counts) + np.arange(counts.sum())
    points, before = np.repeat(np.arange(len(known)), counts), earlier.ranks[taken]
    now = places[before]
    lost, stays = np.flatnonzero(now < 0), now >= 0

    losers = points[lost]
    following = np.where(lost + 1 < ends[losers], before.take(lost + 1, mode="clip"), np.int64(len(places)))
    kept, kept_before = places[places >= 0], np.append(0, (places >= 0).cumsum())
    first, stop = kept_before[before[lost]], kept_before[following]
    some, unknown = first < stop, np.flatnonzero(known < 0)
    gaps = _Gaps(
        np.append(losers[some], unknown),
        np.append(kept[first[some]], np.zeros_like(unknown)),
        np.append(kept[stop[some] - 1] + 1, np.full_like(unknown, picks)),
    )
    closeness = None if earlier.closeness is None else earlier.closeness[taken[stays]]
    return (points << 32 | now)[stays], closeness, gaps
