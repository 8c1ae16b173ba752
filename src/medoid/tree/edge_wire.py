"""Edges as columns beside their offers, in four bytes each, and greedy on them. All pass through one machine.

A word has the step from the last edge's row, and below that a level: the gain to within 3%. A step that is
too long for that is led by a word with no level, which is all step. Each offer starts from row 0.
"""

from dataclasses import dataclass

import numpy as np
import pyarrow as pa

from medoid.greedy.graph import Graph, Picks
from medoid.kernels import reference_search
from medoid.kernels._native import loops
from medoid.kernels.reference_search import DROPPED_BITS, LEVEL, LEVEL_BITS, gains_at, steps_of
from medoid.tree.packing import best_first
from medoid.tree.tuning import TUNING
from medoid.tree.wire import blobs, unblob

_CLOSE = np.float32(15 / 16)  # each pick gains at least so much of what the best would


def columns(counts: np.ndarray, rows: np.ndarray, gains: np.ndarray) -> dict[str, pa.Array]:
    """Offer i has the next counts[i] of the rows, which are uint32, and of the gains, which are float32."""
    levels = (gains.view(np.uint32) + np.uint32(1 << DROPPED_BITS - 1)) >> DROPPED_BITS & LEVEL
    sent = np.flatnonzero(levels)
    starts, rows, levels = sent.searchsorted(np.append(0, counts).cumsum()), rows[sent], levels[sent]
    steps, firsts = np.diff(rows, prepend=np.uint32(0)), starts[np.flatnonzero(np.diff(starts))]
    steps[firsts], offers = rows[firsts], np.arange(len(counts))
    alone = np.bincount(offers.repeat(np.diff(starts)), gains_at(levels), len(offers)).astype(np.float32)
    long = np.flatnonzero(steps >> 32 - LEVEL_BITS)
    jumps = steps[long] & ~LEVEL
    steps[long] &= LEVEL
    words = np.insert(steps << LEVEL_BITS | levels, long, jumps)
    return {"edges": blobs(words, np.diff(starts + long.searchsorted(starts))), "alone": pa.array(alone)}


def is_outdone(rows: np.ndarray, gains: np.ndarray) -> np.ndarray:
    """Marks each edge whose row gains clearly more from an earlier offer: about two in five.

    If the root passes that offer over, it is nearly always for one that serves the same rows.
    """
    keys = np.sort(rows.astype(np.uint64) << 32 | np.arange(len(rows), dtype=np.uint64))
    order, best = keys.astype(np.uint32), np.empty(len(rows), np.uint32)
    # The bits of a gain sort as it does.
    best[order] = np.maximum.accumulate(keys >> 32 << 32 | gains.view(np.uint32)[order])
    return gains < np.float32(TUNING.outdone) * best.view(np.float32)


@dataclass(frozen=True)
class Edges:
    words: np.ndarray
    counts: np.ndarray
    """Each offer's words."""
    alone: np.ndarray
    """And what it gains as the first pick."""

    @staticmethod
    def of(offers: pa.Table) -> "Edges":
        return Edges(*unblob(offers["edges"], "<u4"), offers["alone"].to_numpy())

    def graph(self) -> Graph:
        """Its losses are minus the gains."""
        starts, steps = np.append(0, self.counts).cumsum(), steps_of(self.words)
        firsts = starts[np.flatnonzero(self.counts)]
        steps[firsts[1:]] -= np.add.reduceat(steps, firsts, dtype=np.uint32)[:-1]
        rows = steps.cumsum(dtype=np.uint32).view(np.int32)
        bits = np.bitwise_and(self.words, LEVEL, out=steps)
        if len(jumps := np.flatnonzero(bits == 0)):
            starts, rows = starts - jumps.searchsorted(starts), np.delete(rows, jumps)
            bits = np.delete(bits, jumps)
        bits <<= DROPPED_BITS
        bits |= np.uint32(1 << 31)
        return Graph(starts[:-1], starts[1:], rows, bits.view(np.float32))

    def rivals(self, picks: np.ndarray, rows: int, count: int) -> np.ndarray:
        """For each offer, so many of the picks: where it can, ones that serve its first rows too."""
        owner = np.full(rows, picks[0], np.int32)
        np.put(owner, self._first_rows(picks, 2 * count), picks.astype(np.int32).repeat(2 * count), "clip")
        found = owner.take(self._first_rows(np.arange(len(self.counts)), count), mode="clip")
        found[picks] = picks[:, None]
        return found

    def _first_rows(self, offers: np.ndarray, count: int) -> np.ndarray:
        """An offer that has fewer repeats its last."""
        starts, places = (self.counts.cumsum() - self.counts)[offers, None], np.arange(count)
        steps = steps_of(self.words.take(starts + places, mode="clip").ravel()).reshape(-1, count)
        return (steps * (places < self.counts[offers, None])).cumsum(axis=1, dtype=np.uint32)

    def greedy(self, rows: int, k: int) -> Picks:
        """Up to k picks, with no losses. All rows are numbered below `rows`."""
        starts, served = np.append(0, self.counts).cumsum(), np.zeros(rows, np.uint16)
        bounds, index, gains = self.alone.copy(), [starts[:0]], [np.empty(0)]
        while sum(map(len, index)) < k and (bar := bounds.max(initial=0) * _CLOSE) > 0:
            tried = np.flatnonzero(bounds >= bar)
            tried, fresh = tried[best_first(bounds[tried])], np.empty(len(tried), np.float32)
            loops(reference_search).take_packed(starts, self.words, tried, float(bar), served, fresh)
            bounds[tried] = fresh * (fresh < bar)
            index.append(tried[fresh >= bar])
            gains.append(fresh[fresh >= bar])
        return Picks(np.concatenate(index)[:k], np.concatenate(gains)[:k], np.empty(0, np.float32))
