"""Whose turn it is on a box: a pure function of the board's rows, so that every node gets the same answer.

Work is in one of two lanes, quick or long. A task counts as one core, however many threads it has: much of
its time goes on one. Quick work never waits for a long task's core, and long work takes the cores that quick
work leaves, or at least a few. Each lane also has a share of the memory, for which the other makes way, so
neither can starve the other. Within a lane, no task waits for the core of a far longer one.
"""

import bisect
import math
from collections import Counter
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np

FREE, WAITING, RUNNING, READY = range(4)
"""READY work has its memory, and waits only for cores."""
ROW = np.dtype(
    [
        ("beat", "f8"),
        ("due", "f8"),
        ("memory", "i8"),
        ("team", "u4"),
        ("threads", "u2"),
        ("port", "u2"),
        ("quick", "?"),
        ("state", "u1"),
        ("seconds", "f4"),  # in the padding of release 0.4.0's rows
    ],
    align=True,
)
_SHARE = 0.5
"""Of the memory, while both lanes ask. With less, a small box's quick lane could not fill its cores."""
_BURST = 30.0  # seconds for which quick work may keep a long task past its time
_FAR_LONGER = 4  # times
_LEAST_SECONDS = 0.03
_MOST_LONG = 0.75
"""Long tasks do not end soon, so some memory stays free for a quick one."""


class _Waiter(NamedTuple):
    due: float
    row: int
    memory: int
    team: int
    threads: int
    seconds: float


@dataclass(eq=False)
class _Lane:
    share: float
    most: float
    """The memory that it may fill while the other lane asks for none."""
    width: int = 0
    """The tasks that it may run at once."""
    memory: int = 0
    tasks: int = 0
    cores: Counter[int] = field(default_factory=Counter)
    """By team."""
    seconds: list[float] = field(default_factory=list)
    """Of the tasks on those cores, in order."""
    waiting: list[_Waiter] = field(default_factory=list)

    def add(self, task: _Waiter) -> None:
        self.memory += task.memory
        self.tasks += 1
        self.cores[task.team] += task.threads
        if task.threads:
            bisect.insort(self.seconds, task.seconds)

    def head(self, blocked: bool) -> _Waiter | None:
        """The team with the fewest cores goes first, and then the work that is due soonest."""
        longest = self.seconds[self.width - 1] / _FAR_LONGER if len(self.seconds) >= self.width else math.inf
        able = (
            task
            for task in self.waiting
            if not (task.threads and task.seconds > longest) and not (blocked and task.memory)
        )
        return min(able, key=lambda task: (task.threads and self.cores[task.team], task), default=None)

    def has_room(self, task: _Waiter, limit: float) -> bool:
        return not self.tasks or self.memory + task.memory <= limit


class Turns(NamedTuple):
    admitted: list[int]
    short_of_memory: bool
    """Some task has a core, and waits only for memory."""


def least_threads(task: int, quick: bool, cores: int, memory: int) -> int:
    """For a task of so many bytes: where memory lets only a few run at once, those few take all the cores."""
    return cores // max(int(lane_memory(memory, quick) // max(task, 1)), 1)


def lane_memory(memory: int, quick: bool) -> float:
    return memory if quick else memory * _MOST_LONG


def is_starved(rows: np.ndarray, now: float) -> bool:
    """Whether a long task is so far overdue that quick ones must share the cores evenly with its lane."""
    return bool((~rows["quick"] & (rows["threads"] > 0) & (rows["due"] < now - _BURST)).any())


def admit(rows: np.ndarray, cores: int, memory: int, starved: bool = False) -> Turns:
    """Which of the waiting rows may start now, if `memory` bytes are there for all the rows together."""
    lanes = [_Lane(memory * _SHARE, lane_memory(memory, quick)) for quick in (False, True)]
    for row, (_, due, size, team, threads, _, quick, state, seconds) in enumerate(rows.tolist()):
        task = _Waiter(due, row, size, team, min(threads, 1), max(_LEAST_SECONDS, seconds))
        lane = lanes[quick]
        if state == READY:
            lane.add(task._replace(threads=0))
            lane.waiting.append(task._replace(memory=0))
        elif state == WAITING:
            lane.waiting.append(task)
        else:
            lane.add(task)

    long, quick = lanes
    asked = quick.cores.total() + sum(task.threads for task in quick.waiting)
    few = max(cores // (2 if starved else 4), 1)
    # With a few too many, the task that a failed machine adds to a full box does not wait for a whole turn.
    long.width, quick.width = max(cores + cores // 4 - asked, few), cores + cores // 4
    admitted, set_aside, blocked = [], 0, set[_Lane]()
    while heads := [(lane, head) for lane in lanes if (head := lane.head(lane in blocked))]:
        lane, task = min(heads, key=lambda pair: (not pair[0].has_room(pair[1], pair[0].share), pair[1]))
        fits = sum(each.memory for each in lanes) + set_aside + task.memory <= memory
        idle = not any(each.tasks for each in lanes)
        if (fits and lane.has_room(task, lane.most)) or idle or not task.memory:
            lane.waiting.remove(task)
            lane.add(task)
            admitted.append(task.row)
        else:
            blocked.add(lane)
            set_aside += task.memory * lane.has_room(task, lane.share)
    return Turns(admitted, bool(blocked))
