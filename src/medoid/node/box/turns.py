"""Whose turn it is on a box: a pure function of the board's rows, so that every node gets the same answer.

The smallest job goes first. Jobs are in *lanes* by their size, each twice as wide as the one before. A task
never waits for the core of a higher lane: it starts beside that task, which yields by its niceness. Memory
cannot be yielded, so each lane leaves some for far smaller jobs. Only the oldest job's lane may go out of
turn, for a part of the box, and so nothing starves (journal/smallest-job-first.md).

A task counts as one core, however many threads it has: much of its time goes on one.
"""

import math
from collections import Counter
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np

FREE, WAITING, RUNNING, READY = range(4)
"""READY work has its memory, and waits only for cores."""
ROW = np.dtype(  # as large as in earlier releases, whose nodes may share the board
    [
        ("beat", "f8"),
        ("began", "f8"),
        ("memory", "i8"),
        ("team", "u4"),
        ("threads", "u2"),
        ("port", "u2"),
        ("is_starved", "?"),
        ("state", "u1"),
        ("share", "f2"),  # an earlier release leaves it as it was
        ("size", "f4"),
    ],
    align=True,
)
MOST_MEMORY = 0.75
"""Of what far larger jobs leave."""
_FAR = 2  # lanes
_LEAST_SIZE = 1 / 16
_UNNOTICED = 1.0  # a size. Nobody minds how such jobs share a core
_BEST_NICENESS, _WORST_NICENESS = 3, 19  # answering peers comes first
_NICER_PER_DOUBLING = 4  # which is 2.4 times less of a core
_OWED = 0.25  # of the cores and of the memory
_BURST = 10.0  # seconds in which a task is owed nothing


class _Waiter(NamedTuple):
    began: float
    row: int
    memory: int
    team: int
    cores: int
    share: float


@dataclass(eq=False)
class _Lane:
    memory: int = 0
    cores: int = 0
    by_team: Counter[int] = field(default_factory=Counter)
    waiting: list[_Waiter] = field(default_factory=list)
    lacks: int = 0
    """The memory for which its first task waits."""

    def add(self, task: _Waiter) -> None:
        self.memory += task.memory
        self.cores += task.cores
        self.by_team[task.team] += task.cores

    def head(self, has_core: bool) -> _Waiter | None:
        """The team with the fewest cores for its share goes first, and then the oldest job."""
        able = (
            task for task in self.waiting if (has_core or not task.cores) and not (self.lacks and task.memory)
        )
        return min(able, key=lambda t: (t.cores * (self.by_team[t.team] + 0.5) / t.share, t), default=None)


class Turns(NamedTuple):
    admitted: list[int]
    short_of_memory: bool
    """Some task has a core, and waits only for memory."""


def lane_of(size: float | np.ndarray) -> np.ndarray:
    return np.floor(np.log2(np.maximum(np.float32(size), _LEAST_SIZE))).astype(int)


def niceness(rows: np.ndarray, size: float) -> int:
    """For the threads of a job of that size. None is favoured over a task that starves."""
    size = max(size, _UNNOTICED, rows["size"][rows["is_starved"]].max(initial=0))
    return min(_BEST_NICENESS + round(_NICER_PER_DOUBLING * math.log2(size / _UNNOTICED)), _WORST_NICENESS)


def is_starved(rows: np.ndarray, cores: int, size: float, seconds: float, cpu_seconds: float) -> bool:
    """Whether a task that has run for so many seconds has had less than its part of what its lane is owed."""
    if seconds < _BURST or not len(rows := rows[rows["threads"] > 0]):
        return False
    lanes = lane_of(rows["size"])
    if (own := lane_of(size)) != lanes[rows["began"].argmin()] or own == lanes.min():
        return False
    tasks = max(int(np.count_nonzero((lanes == own) & (rows["state"] == RUNNING))), _oldest_width(cores))
    return cpu_seconds < (seconds - _BURST) * _OWED * cores / tasks


def least_threads(rows: np.ndarray, cores: int, memory: int, size: float, task: int) -> int:
    """For a task of so many bytes: where memory lets only a few run at once, those few take all the cores."""
    is_far_larger = (lane_of(rows["size"]) >= lane_of(size) + _FAR) & (rows["state"] != WAITING)
    room = MOST_MEMORY * (memory - int(rows["memory"][is_far_larger].sum()))
    return cores // max(int(room // max(task, 1)), 1)


def _oldest_width(cores: int) -> int:
    return max(int(2 * _OWED * cores), 1)


def _has_room(held: Counter[int], lane: int, task: int, memory: int) -> bool:
    """For a task of so many bytes, beside what each lane holds. An empty box takes any."""
    if held.total() + task > memory:
        return not held.total()
    if not held[lane] or 2**lane < _UNNOTICED:  # those give it back at once
        return True
    larger = sum(size for other, size in held.items() if other >= lane + _FAR)
    alike = sum(size for other, size in held.items() if abs(other - lane) < _FAR)
    return alike + task <= MOST_MEMORY * (memory - larger)


def admit(rows: np.ndarray, cores: int, memory: int) -> Turns:
    """Which of the waiting rows may start now, if `memory` bytes are there for all the rows together."""
    if (rows["state"] == RUNNING).all():
        return Turns([], False)
    numbers = lane_of(rows["size"]).tolist()
    lanes = {number: _Lane() for number in sorted(set(numbers))}
    for row, (_, began, size, team, threads, _, _, state, share, _) in enumerate(rows.tolist()):
        task, lane = _Waiter(began, row, size, team, min(threads, 1), share or 1), lanes[numbers[row]]
        if state == READY:
            lane.add(task._replace(cores=0))
            lane.waiting.append(task._replace(memory=0))
        elif state == WAITING:
            lane.waiting.append(task)
        else:
            lane.add(task)

    def fits(number: int, task: _Waiter) -> bool:
        """Memory is set aside for a larger job only once it is such as this that keep it waiting."""
        held = Counter({other: each.memory for other, each in lanes.items()})
        above = Counter({other: size for other, size in held.items() if other > number})
        for other, each in lanes.items():
            if each.lacks and (other <= number or _has_room(above, other, each.lacks, memory)):
                held[other] += each.lacks
        return not task.memory or _has_room(held, number, task.memory, memory)

    admitted = []

    def fill(number: int, width: int, most_memory: float) -> None:
        lane = lanes[number]
        while lane.memory <= most_memory and (task := lane.head(lane.cores < width)):
            if fits(number, task):
                lane.waiting.remove(task)
                lane.add(task)
                admitted.append(task.row)
            else:
                lane.lacks = task.memory

    oldest = numbers[rows["began"].argmin()]
    fill(oldest, _oldest_width(cores), _OWED * memory)
    # With a few too many, the task that a failed machine adds to a full box does not wait for a whole turn.
    width = cores + cores // 4
    for number, lane in lanes.items():
        fill(number, max(width, _oldest_width(cores) * (number == oldest)), math.inf)
        width -= lane.cores
    return Turns(admitted, any(lane.lacks for lane in lanes.values()))
