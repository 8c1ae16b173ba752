"""The native searches on a sparse graph (lazy.cpp, packed.cpp and swaps.cpp) in plain NumPy, bit for bit."""

import heapq

import numpy as np
from numpy import ndarray

_KNOWN = 3
DROPPED_BITS = 19
"""Of a packed edge's float32 gain, which leaves sixteen levels for each power of two."""
LEVEL_BITS = 12
LEVEL = np.uint32((1 << LEVEL_BITS) - 1)
_SUMS = 8


def lazy_greedy(
    begin: ndarray,
    end: ndarray,
    edge_row: ndarray,
    edge_loss: ndarray,
    opening: ndarray,
    price: float,
    step: float,
    fineness: int,
    state: ndarray,
    picks: ndarray,
    gains: ndarray,
    threads: int,
) -> int:
    loss, weight = state.T

    def live_edges(candidate: int) -> tuple[ndarray, ndarray]:
        rows, offers = (a[begin[candidate] : end[candidate]] for a in (edge_row, edge_loss))
        return rows[offers < loss[rows]], offers[offers < loss[rows]]

    def entry(candidate: int) -> tuple[float, int]:
        rows, offers = live_edges(candidate)
        # cumsum adds in order, which sum does not.
        gain = float(((loss[rows] - offers).astype(np.float64) * weight[rows]).cumsum()[-1:].sum())
        return -gain * (gain > price), candidate

    def shelf(entry: tuple[float, int]) -> int:
        return int(np.float64(-entry[0]).view(np.int64)) >> 52 - fineness

    heap, done = sorted(map(entry, range(len(begin)))), 0
    while done < len(picks) and heap and heap[0][0] < 0:
        highest, batch = shelf(heap[0]), []
        while heap and shelf(heap[0]) == highest:
            batch.append(entry(heapq.heappop(heap)[1]))
        for before in sorted(batch):
            now = entry(before[1]) if shelf(before) == highest else before
            if shelf(now) != highest or done == len(picks):
                heapq.heappush(heap, now)
                continue
            rows, offers = live_edges(now[1])
            left = (loss[rows] - offers) - np.float32(step) * (opening[rows] - offers)
            loss[rows] = np.minimum(loss[rows], offers + np.maximum(left, 0) * (step < 1))
            picks[done], gains[done] = now[1], -now[0]
            done += 1
    return done


def steps_of(words: ndarray) -> ndarray:
    steps, jumps = words >> LEVEL_BITS, np.flatnonzero(words & LEVEL == 0)
    steps[jumps] = words[jumps]
    return steps


def gains_at(levels: ndarray) -> ndarray:
    return np.left_shift(levels, DROPPED_BITS, dtype=np.uint32).view(np.float32)


def take_packed(
    starts: ndarray, words: ndarray, offers: ndarray, bar: float, served: ndarray, gains: ndarray
) -> None:
    for place, offer in enumerate(offers):
        own = words[starts[offer] : starts[offer + 1]]
        rows = np.minimum(steps_of(own).cumsum(dtype=np.uint32), len(served) - 1)
        levels = np.maximum(own & LEVEL, served[rows])
        terms = np.pad(gains_at(levels) - gains_at(served[rows]), (0, _SUMS - len(own) % _SUMS))
        gains[place] = terms.reshape(-1, _SUMS).cumsum(axis=0)[-1].cumsum()[-1]
        if gains[place] >= bar:
            np.maximum.at(served, rows, levels.astype(np.uint16))


class _Swaps:
    """Each row's best few picks, by slot. Spare places hold its starting loss and a slot past the last."""

    def __init__(self, graph: tuple[ndarray, ...], weight: ndarray, base: ndarray, picks: ndarray) -> None:
        self.graph, self.weight, self.base, self.picks = graph, weight.astype(np.float64), base, picks
        self.loss = np.repeat(base[:, None], _KNOWN, axis=1)
        self.slot = np.full(self.loss.shape, len(picks))
        self.price = np.zeros(len(picks) + 1, np.int64)
        for slot in range(len(picks)):
            self.add(slot)

    def edges(self, candidate: int) -> tuple[ndarray, ndarray]:
        begin, end, row, loss = self.graph
        return row[begin[candidate] : end[candidate]], loss[begin[candidate] : end[candidate]]

    def cost(self, rows: ndarray, loss: ndarray) -> ndarray:
        return (loss * self.weight[rows]).astype(np.int64)

    def keep_best(self, rows: ndarray, loss: ndarray, slot: ndarray) -> None:
        def margins() -> ndarray:
            return self.cost(rows, self.loss[rows, 1]) - self.cost(rows, self.loss[rows, 0])

        np.subtract.at(self.price, self.slot[rows, 0], margins())
        order = loss.argsort(axis=1, kind="stable")[:, :_KNOWN]
        self.loss[rows], self.slot[rows] = (
            np.take_along_axis(loss, order, 1),
            np.take_along_axis(slot, order, 1),
        )
        np.add.at(self.price, self.slot[rows, 0], margins())

    def add(self, slot: int) -> None:
        rows, offers = self.edges(self.picks[slot])
        self.keep_best(rows, np.c_[self.loss[rows], offers], np.c_[self.slot[rows], np.full(len(rows), slot)])

    def remove(self, slot: int) -> None:
        rows, _ = self.edges(self.picks[slot])
        gone = self.slot[rows] == slot
        loss = np.where(gone, self.base[rows, None], self.loss[rows])
        self.keep_best(rows, loss, np.where(gone, len(self.picks), self.slot[rows]))

    def best_move(self, candidate: int, cheapest: int) -> tuple[int, int]:
        """The change in total cost, and the slot to take."""
        rows, offers = self.edges(candidate)
        useful = offers < self.loss[rows, 1]
        rows, offer = rows[useful], self.cost(rows[useful], offers[useful])
        worse = np.maximum(offer, self.cost(rows, self.loss[rows, 0]))
        refund = np.zeros_like(self.price)
        np.add.at(refund, self.slot[rows, 0], self.cost(rows, self.loss[rows, 1]) - worse)
        slots = np.union1d(np.flatnonzero(refund[:-1]), [cheapest])
        change = self.price[slots] - refund[slots] - (worse - offer).sum()
        return int(change.min()), int(slots[change.argmin()])


def swap_picks(
    begin: ndarray,
    end: ndarray,
    edge_row: ndarray,
    edge_loss: ndarray,
    weight: ndarray,
    loss: ndarray,
    picks: ndarray,
    passes: int,
    threads: int,
) -> None:
    for _ in range(passes if len(picks) else 0):
        search = _Swaps((begin, end, edge_row, edge_loss), weight, loss, picks)
        by_price = sorted((price, slot) for slot, price in enumerate(search.price[:-1].tolist()))
        others = np.setdiff1d(np.arange(len(begin)), picks).tolist()
        hopes = sorted((search.best_move(candidate, by_price[0][1])[0], candidate) for candidate in others)
        if not hopes or hopes[0][0] >= 0:
            return
        for candidate in (candidate for change, candidate in hopes if change < 0):
            while (price := int(search.price[cheapest := by_price[0][1]])) > by_price[0][0]:
                heapq.heapreplace(by_price, (price, cheapest))
            change, slot = search.best_move(candidate, cheapest)
            if change < 0:
                search.remove(slot)
                picks[slot] = candidate
                search.add(slot)
