"""Deals the leaves' buckets out to mergers."""

import math
from collections.abc import Callable
from dataclasses import dataclass, replace
from statistics import median_low

import numpy as np

_UNEVEN = 1.7  # times the median work, past which a load is taken apart
_MOST_PARTS = 3  # each pulls all of its region's rows


@dataclass(frozen=True)
class Load:
    """The input of one merger: a range of buckets from a range of leaves."""

    leaves: tuple[int, int]
    buckets: tuple[int, int]
    rows: int
    part: tuple[int, int] = (0, 1)
    """It takes only every so many of that input's rows, from this one on."""


def deal(counts: np.ndarray, target: int, capacity: int) -> list[Load]:
    """Loads of about `target` rows and at most `capacity`, from the counts of each leaf in each bucket.

    Neighbouring buckets go together. One that is too large is split by leaves, which splits it at random.
    """
    totals, loads = counts.sum(axis=0, dtype=np.int64), []
    limit = min(capacity, 2 * target)
    for first, stop, rows in _runs(totals, target, limit):
        if rows <= limit:
            loads.append(Load((0, len(counts)), (first, stop), rows))
        else:
            loads += _split(Load((0, len(counts)), (first, stop), rows), counts, -(-rows // target), limit)
    return loads


def evened(loads: list[Load], counts: np.ndarray, demand: np.ndarray) -> list[Load]:
    """With the dearest taken apart. A merger's time follows its picks, and those times its rows."""
    usual = median_low(int(demand[slice(*load.buckets)].sum()) for load in loads) + 1

    def work(load: Load) -> int:
        return load.rows * (int(demand[slice(*load.buckets)].sum()) + usual)

    most = int(_UNEVEN * median_low(map(work, loads)))
    return [
        part
        for load in parted(loads, counts, lambda load: work(load) <= most)
        for part in _split(load, counts, min(-(-work(load) // most), _MOST_PARTS), load.rows)
    ]


def parted(loads: list[Load], counts: np.ndarray, fits: Callable[[Load], bool], step: int = 1) -> list[Load]:
    """The loads, with those that do not fit taken apart into runs of `step` buckets."""
    parts = []
    for load in loads:
        if fits(load):
            parts.append(load)
            continue
        for first in range(*load.buckets, step):
            stop = min(first + step, load.buckets[1])
            if rows := int(counts[slice(*load.leaves), first:stop].sum()):
                parts.append(Load(load.leaves, (first, stop), rows))
    return parts


def sliced(loads: list[Load], most: int) -> list[Load]:
    """With none above `most`, as even one bucket of one leaf can be."""
    return [
        replace(load, rows=len(range(first, load.rows, step)), part=(first, step))
        for load in loads
        for step in [-(-load.rows // most)]
        for first in range(step)
    ]


def dues(loads: list[Load], counts: np.ndarray, needs: np.ndarray) -> list[float]:
    """The part of the root's input that each load may fill: half by its rows, half by its buckets' needs.

    Rows alone would spend it on copies of one point, and pass over a small region of great weight.
    """
    totals, need = counts.sum(axis=0, dtype=np.int64), math.fsum(needs)
    rows, parts = int(totals.sum()), []
    for load in loads:
        buckets = slice(*load.buckets)
        by_need = math.fsum(needs[buckets]) / need * load.rows / int(totals[buckets].sum()) if need else None
        parts.append(load.rows / rows if by_need is None else (load.rows / rows + by_need) / 2)
    return parts


def _split(load: Load, counts: np.ndarray, parts: int, limit: int) -> list[Load]:
    """Into about so many, by leaves."""
    if parts == 1:
        return [load]
    start, by_leaf = (
        load.leaves[0],
        counts[slice(*load.leaves), slice(*load.buckets)].sum(axis=1, dtype=np.int64),
    )
    runs = _runs(by_leaf, -(-load.rows // parts), limit)
    return [Load((start + first, start + stop), load.buckets, rows) for first, stop, rows in runs]


def _runs(sizes: np.ndarray, target: int, limit: int) -> list[tuple[int, int, int]]:
    """Start, stop and total of runs that hold all the rows. Only a single item ever passes the limit."""
    places = np.flatnonzero(sizes)
    ends = sizes[places].cumsum()
    middles, runs, first, start, done = ends - (sizes[places] + 1) // 2, [], 0, 0, 0
    while first < len(places):
        within = min(ends.searchsorted(done + limit, "right"), middles.searchsorted(done + target, "right"))
        first = max(int(within), first + 1)
        stop, end = int(places[first]) if first < len(places) else len(sizes), int(ends[first - 1])
        runs.append((start, stop, end - done))
        start, done = stop, end
    return runs


def best_first(worth: np.ndarray) -> np.ndarray:
    """The stable order of float32 values, largest first. Sorting unique keys is far faster than argsort."""
    bits = (np.float32(0) - worth).view(np.int32).astype(np.int64)  # a zero of either sign becomes +0
    keys = np.where(bits < 0, bits ^ 0x7FFFFFFF, bits) << 32 | np.arange(len(worth))
    return np.sort(keys) & 0xFFFFFFFF
