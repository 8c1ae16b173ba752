"""A race among all of a job's candidates, for those that would still gain enough after a list.

One task runs it, a piece at a time. The rows come in random order, so a candidate that lags far behind on the
first of them is dropped. The others get exact gains.
"""

import math
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from itertools import islice

import msgspec
import numpy as np
import pyarrow as pa

from medoid.jobs.request import objective_of
from medoid.jobs.shares import group_objectives, strata
from medoid.jobs.shares.rereading import SEEN, Source, most_rows
from medoid.jobs.shares.strata import GROUP
from medoid.jobs.sweep import share_bytes
from medoid.jobs.tasks import Inputs, Job, Task
from medoid.kernels.exact import cover_bytes
from medoid.tree import relisting

_PIECE_BYTES = 16 << 20
_FIRST_CANDIDATES, _FIRST_ROWS = 256, 1_024
_BATCH_PIECES = 4  # of candidates. They share each reading of the rows
_HELD_PIECES = 16  # of the first rows, which every batch meets. The others are read anew
_DOUBT = 20  # a candidate that reaches its level is dropped after a piece with a chance under exp(-20)
_READING = 512  # the work for each number that is read
_SLACK = 1 / 32  # of the work, by which the first candidates may overdraw their part

Wanted = Callable[[pa.Table], np.ndarray]
"""Marks the rows of the groups that take part."""


class TooDear(Exception):
    """The race would take more work than it was given."""


@dataclass
class _Piece:
    """Of the rows that count."""

    rows: pa.Table | None
    """Unless they are to be read anew."""
    closeness: np.ndarray
    """To the nearest of the first so many `centres`."""
    centres: int


class Race:
    """`chosen` has the given points and the picks. `work` is in pairs times dimensions."""

    def __init__(self, source: Source, inputs: Inputs, wanted: Wanted, chosen: pa.Table, work: float) -> None:
        self._source, self._inputs, self._wanted, self._job = source, inputs, wanted, source.job
        self.chosen = chosen
        """More may be added at its end."""
        self._work, self._due, self._done = work, math.inf, 0.0
        self._pieces: list[_Piece] = []
        self._has_all = False

    @property
    def can_finish(self) -> bool:
        """Whether it can read all the rows, and compare each with the chosen ones of its group."""
        source, chosen = self._source, self.chosen.filter(self._wanted(self.chosen))
        each = len(chosen)
        if each and GROUP in chosen.column_names:
            each = max(chosen[GROUP].value_counts().field("counts").to_pylist())
        return source.is_readable and source.eligible * each * max(self._job.schema.dim, 64) <= self._work

    def candidates(self) -> Iterator[pa.Table]:
        """In batches, each of which is granted its part of the work. The first is small, and always runs."""
        tables = (each.filter(each["allowed"].to_numpy() & self._wanted(each)) for each in self._read())
        before = self._done
        for place, batch in enumerate(_doubling(tables, _FIRST_CANDIDATES, batch_rows(self._job))):
            part = min(batch[SEEN][-1].as_py() + _SLACK, 1)
            self._due = before + (self._work - before) * part if place else math.inf
            yield batch
            before = before if place else self._done
        self._due = self._work

    def run(
        self, offered: pa.Table, level: np.ndarray, most_left: float, heavy: pa.Table | None = None
    ) -> Iterator[tuple[np.ndarray, np.ndarray]]:
        """After each piece: the places of those that may yet reach their `level`, and their gains so far.

        No row has more than `most_left` to earn, but for the `heavy` ones. Those are summed ahead.
        """
        places, gains, ahead = np.arange(len(offered)), np.zeros(len(offered)), np.zeros(len(offered))
        if heavy is not None:
            ahead = self._gains(heavy, heavy["closeness"].to_numpy(), offered)
        for rows, closeness, left in self.rows():
            if heavy is not None:
                rows, closeness = rows.filter(is_light := left <= most_left), closeness[is_light]
            gains = gains + self._gains(rows, closeness, offered)
            expected = np.maximum(level[places] - ahead, 0) * (rows[SEEN][-1].as_py() if len(rows) else 0)
            if not (stays := ~_lags(gains, expected, most_left)).all():
                offered, places, gains, ahead = (
                    offered.filter(stays),
                    places[stays],
                    gains[stays],
                    ahead[stays],
                )
            yield places, gains + ahead
            if not len(places):
                break

    def gains(self, offered: pa.Table, in_turn: bool = False) -> np.ndarray:
        """Exactly: of each alone, or after those before it."""
        each = (self._gains(rows, closeness, offered, in_turn) for rows, closeness, _ in self.rows())
        return sum(each, np.zeros(len(offered)))

    def rows(self) -> Iterator[tuple[pa.Table, np.ndarray, np.ndarray]]:
        """Pieces of the rows that have something left to earn, with their closeness and how much that is."""
        request, threads = self._job.request, self._inputs.threads
        for rows, piece in self._all_rows():
            if piece.centres < len(self.chosen):
                self._spend(
                    _pairs(rows, more := self.chosen[piece.centres :]) * max(self._job.schema.dim, 64)
                )
                found = group_objectives.cover(request, rows, more, None, threads)
                closeness = np.where(found.nearest < 0, -np.inf, found.closeness)
                piece.closeness, piece.centres = np.maximum(piece.closeness, closeness), len(self.chosen)
            left = rows["weight"].to_numpy() * group_objectives.losses(request, rows, piece.closeness)
            if (is_open := left > 0).all():
                yield rows, piece.closeness, left
            elif is_open.any():
                yield rows.filter(is_open), piece.closeness[is_open], left[is_open]

    def _all_rows(self) -> Iterator[tuple[pa.Table, _Piece]]:
        held = [(piece.rows, piece) for piece in self._pieces if piece.rows is not None]
        yield from held
        if self._has_all and len(held) == len(self._pieces):
            return
        tables = (each.filter((each["weight"].to_numpy() > 0) & self._wanted(each)) for each in self._read())
        pieces = enumerate(_doubling(tables, _FIRST_ROWS, _piece_rows(self._job)))
        for place, rows in islice(pieces, len(held), None):
            if place == len(self._pieces):
                self._pieces.append(
                    _Piece(rows if place < _HELD_PIECES else None, np.full(len(rows), -np.inf), 0)
                )
            yield rows, self._pieces[place]
        self._has_all = True

    def _read(self) -> Iterator[pa.Table]:
        seen = 0.0
        for table in filter(len, self._source.tables(self._inputs)):
            share, seen = table[SEEN][-1].as_py() - seen, table[SEEN][-1].as_py()
            self._spend(share * self._source.size * self._job.schema.dim * _READING)
            yield table

    def _gains(
        self, rows: pa.Table, closeness: np.ndarray, offered: pa.Table, in_turn: bool = False
    ) -> np.ndarray:
        job, groups = self._job, len(self.chosen[GROUP].unique()) if GROUP in self.chosen.column_names else 1
        each = relisting.pair_work(
            objective_of(job.request), job.schema.dim, len(self.chosen) // max(groups, 1)
        )
        self._spend(_pairs(rows, offered) * each)
        return group_objectives.gains_over(
            job.request, closeness, rows, offered, self._inputs.threads, in_turn
        )

    def _spend(self, work: float) -> None:
        self._done += work
        if self._done > self._due:
            raise TooDear


def racing(source: Source, task: Task, centres: int) -> Task:
    """The task, with what it needs for a race."""
    job, rows = source.job, source.eligible
    piece, batch = min(_piece_rows(job), rows), min(batch_rows(job), rows)
    held = share_bytes(job, min(_HELD_PIECES * piece, rows) + 4 * piece + 4 * batch + 2 * centres)
    held += 8 * min(rows, most_rows(job)) + cover_bytes(piece, max(batch, centres), job.schema.dim)
    return source.reader(msgspec.structs.replace(task, memory=task.memory + held))


def batch_rows(job: Job) -> int:
    return _BATCH_PIECES * _piece_rows(job)


def _lags(gains: np.ndarray, expected: np.ndarray, most_left: float) -> np.ndarray:
    """By two weaker forms of Chernoff's bound. They need no logarithm, whose bits vary between CPUs."""
    margin, root = math.sqrt(_DOUBT * most_left), np.sqrt(expected)
    return (gains < expected - math.sqrt(2) * margin * root) | (np.sqrt(gains) < root - margin)


def _pairs(rows: pa.Table, others: pa.Table) -> int:
    if GROUP not in rows.column_names:
        return len(rows) * len(others)
    groups = pa.chunked_array([others[GROUP].unique()])
    sizes = np.bincount(strata.numbers(rows, groups), minlength=len(groups))
    return int(sizes[strata.numbers(others, groups)].sum())


def _piece_rows(job: Job) -> int:
    return max(_PIECE_BYTES // share_bytes(job, 1), 1)


def _doubling(tables: Iterable[pa.Table], size: int, most: int) -> Iterator[pa.Table]:
    """The same rows, in copies that are each twice as long as the last, up to the `most`."""
    size, held = min(size, most), list[pa.Table]()
    for table in tables:
        start = 0
        while start < len(table):
            stop = min(start + size - sum(map(len, held)), len(table))
            held.append(table.take(np.arange(start, stop)))
            start = stop
            if sum(map(len, held)) == size:
                piece, size, held = pa.concat_tables(held).combine_chunks(), min(2 * size, most), []
                yield piece
    if held:
        yield pa.concat_tables(held).combine_chunks()
