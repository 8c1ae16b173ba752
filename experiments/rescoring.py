"""Two ways to score a partition again, over a month of a growing corpus. See journal/rescoring.md.

    python -m experiments.rescoring pick FOLDER [--rows N] [-k K] [--deleted SHARE] [--file ROWS.npy]
    python -m experiments.rescoring score FOLDER

`pick` refreshes a summary thirty times, each after 1% of new rows, and saves each day's picks. `score` then
takes a quarter of the rows through that month: by records, and by lists. A day has a refresh's two
passes, with the surviving picks and with the new list. The two are compared daily, and with the plain pass on
every fifth day.

The lists are flattered in three ways. Their pool has only picks, not the offers too. Their order is that of
the codes, with a margin that is checked here and not proved. And sorting them in NumPy is not counted.
"""

import argparse
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import replace
from pathlib import Path

import numpy as np

import medoid
from bench.refresh import DAYS, from_file, generated
from medoid.kernels import exact, records, search
from medoid.kernels.codes import Space
from medoid.kernels.objectives import Cosine
from medoid.kernels.records import Side

OBJECTIVE, PARTITIONS = Cosine(), 4
SECONDS = Counter[str]()


@contextmanager
def timed(name: str) -> Iterator[None]:
    began = time.process_time()
    yield
    SECONDS[name] += time.process_time() - began


class ByRecords:
    def __init__(self, vectors: np.ndarray, rows: np.ndarray, picks: np.ndarray) -> None:
        self._vectors, self.left = vectors, None
        self.cover(rows, picks, again=False)

    def cover(self, rows: np.ndarray, picks: np.ndarray, again: bool) -> exact.Cover:
        both = self._vectors[rows], self._vectors[picks]
        with timed("records"):
            sides = Side.of(OBJECTIVE, both[0]), Side.of(OBJECTIVE, both[1])
            found, left = records.cover(OBJECTIVE, rows.astype(np.uint64), *sides, self.left)
        self.left = left if again else replace(left, closeness=None)
        return found


class ByLists:
    """Each row's nearest members of a pool. From the first pick that is well within its list, that has all
    its records. So only the picks before that one are searched, whichever members are picks, in any order."""

    LENGTH, MARGIN, JOINING = 96, 0.01, 8  # the margin is a squared distance

    def __init__(self, vectors: np.ndarray, rows: np.ndarray, picks: np.ndarray) -> None:
        self._vectors, self._space = vectors, Space.around(vectors[rows], True)
        self._pool, self._rows = picks, rows[:0]
        self._members = np.empty((0, self.LENGTH), np.int32)
        self._distance = np.empty((0, self.LENGTH), np.float32)
        self._update(rows, picks)

    def _nearest(self, rows: np.ndarray, members: np.ndarray, count: int) -> tuple[np.ndarray, np.ndarray]:
        both = self._vectors[rows], self._vectors[members]
        with timed("lists"):
            index, distance = search.top(*map(self._space.encode, both), count)
        return members[index].astype(np.int32), distance

    def _update(self, rows: np.ndarray, picks: np.ndarray) -> None:
        """IDs rise, so new rows come last."""
        stays = np.isin(self._rows, rows)
        old, members, distance = self._rows[stays], self._members[stays], self._distance[stays]
        if len(new := np.setdiff1d(picks, self._pool)):
            more, far = self._nearest(old, new, self.JOINING)
            end = np.minimum(_end(distance), far[:, -1:])  # beyond it, a member may be missing
            members, distance = np.hstack([members, more]), np.hstack([distance, far])
            distance[distance > end] = np.inf
            order = np.argsort(distance, axis=1)[:, : self.LENGTH]
            members, distance = (np.take_along_axis(each, order, 1) for each in (members, distance))
            self._pool = np.append(self._pool, new)
        if len(rows) > len(old):
            more, far = self._nearest(rows[len(old) :], self._pool, self.LENGTH)
            members, distance = np.vstack([members, more]), np.vstack([distance, far])
        self._rows, self._members, self._distance = rows, members, distance

    def cover(self, rows: np.ndarray, picks: np.ndarray, again: bool) -> exact.Cover:
        self._update(rows, picks)
        k, rank_of = len(picks), np.full(len(self._vectors), len(picks), np.int32)
        rank_of[picks] = np.arange(k)
        ranks, distance = rank_of[self._members], self._distance
        first = np.where(distance < _end(distance) - self.MARGIN, ranks, k).min(axis=1)
        order = np.argsort(ranks, axis=1)
        ranks, distance = (np.take_along_axis(each, order, 1) for each in (ranks, distance))
        may_be = distance < np.minimum.accumulate(distance, axis=1) + self.MARGIN
        row, place = np.nonzero(may_be & (ranks >= first[:, None]) & (ranks < k))
        listed, everyone = row << 32 | ranks[row, place], np.arange(len(rows))
        finder = records._Search(OBJECTIVE, self._vectors[rows], self._vectors[picks], 1)
        with timed("lists"):
            for both in finder.points, finder.picks:  # to know them again, as records must
                records.fingerprints(OBJECTIVE, both)
            gaps = records._Gaps(everyone, np.zeros_like(everyone), first)
            found = finder._searches(everyone[:0], np.empty(0), gaps, everyone[:0], everyone[:0])
            (pairs := np.concatenate([listed, *found])).sort()
            return finder.replayed(pairs, finder.measured(pairs))[0]


def _end(distance: np.ndarray) -> np.ndarray:
    return np.where(np.isfinite(distance), distance, 0).max(axis=1, keepdims=True)


def pick(asked: argparse.Namespace) -> None:
    first, _, _, month = from_file(asked.file, asked.rows, 0) if asked.file else generated(asked.rows, 768, 0)
    vectors, random, step = np.concatenate([first, month]), np.random.default_rng(0), len(month) // DAYS
    asked.folder.mkdir(exist_ok=True)
    np.save(asked.folder / "vectors.npy", vectors)
    ids, earlier = np.arange(len(first)), {}
    del first, month
    for day in range(DAYS + 1):
        result = medoid.Points(vectors[ids], ids, partitions=PARTITIONS).select(asked.k, **earlier)
        np.savez(asked.folder / f"{day}.npz", rows=ids[ids % PARTITIONS == 0], picks=result.ids, live=ids)
        print(day, result.unchanged, result.ran_cold or "", flush=True)
        new = len(vectors) - (DAYS - day) * step + np.arange(step)
        ids, earlier = np.append(ids[random.random(len(ids)) >= asked.deleted], new), {"refresh": result}


def score(asked: argparse.Namespace) -> None:
    vectors, today = np.load(asked.folder / "vectors.npy", mmap_mode="r"), np.load(asked.folder / "0.npz")
    designs = [design(vectors, today["rows"], today["picks"]) for design in (ByRecords, ByLists)]
    print("day 0: the cold pass with records, and making the lists:", dict(SECONDS), flush=True)
    month = Counter[str]()
    for day in range(1, DAYS + 1):
        SECONDS.clear()
        before, today = today["picks"], np.load(asked.folder / f"{day}.npz")
        rows, picks, survivors = today["rows"], today["picks"], before[np.isin(before, today["live"])]
        found = []
        for design in designs:
            design.cover(rows, survivors, again=True)
            found.append(design.cover(rows, picks, again=False))
        if day % 5 == 0:
            both = vectors[rows], vectors[picks]
            with timed("plain"):
                found.append(exact.cover(OBJECTIVE, *both, None))
        same = [
            np.array_equal(each.sums, found[0].sums) and (each.nearest == found[0].nearest).all()
            for each in found
        ]
        month.update(SECONDS)
        seconds = ", ".join(f"{name} {each:.2f}" for name, each in SECONDS.items())
        print(
            f"day {day}: {np.isin(picks, before).mean():.2%} stay; {seconds}; agree: {np.array(same)}",
            flush=True,
        )
    print("in all:", dict(month))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("step", choices=("pick", "score"))
    parser.add_argument("folder", type=Path)
    parser.add_argument("--rows", type=int, default=800_000)
    parser.add_argument("-k", type=int, default=50_000)
    parser.add_argument("--deleted", type=float, default=0.003, help="of the rows, each day")
    parser.add_argument("--file", type=Path)
    arguments = parser.parse_args()
    {"pick": pick, "score": score}[arguments.step](arguments)
