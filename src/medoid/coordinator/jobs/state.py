"""What a job's driver knows: of the cluster, and of each stage, task and attempt."""

import bisect
import math
import statistics
from collections import defaultdict
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from enum import IntEnum, auto
from functools import cached_property

from medoid.api.jobs import Finish, StageTrace
from medoid.coordinator.jobs.bundling import PASSING
from medoid.coordinator.jobs.offloading import Share
from medoid.coordinator.jobs.placement import Fleet, Placement
from medoid.jobs.tasks import Pull, Task
from medoid.protocol.nodes import NodeInfo
from medoid.protocol.tasks import Bytes, Done, Source

_RECENT = 2  # tasks, which show a box's pace now
_SAMPLED = 256  # tasks
_TELLING = 0.1  # CPU seconds of a task
_TAIL_FROM, _LAST = 10, 3  # machines


@dataclass(frozen=True)
class World:
    """The cluster as the driver sees it."""

    fleet: Callable[[], Fleet]
    """The nodes that run the job's algorithm."""
    is_up: Callable[[str], bool]
    holders: Callable[[int], Sequence[str]]
    """The nodes that have a partition, first choice first."""
    is_ailing: Callable[[str], bool] = lambda name: False
    """It is up, but lossy or slow."""
    share: Callable[[range], Share] | None = None
    """Of some partitions. Without it, their tasks stay on their holders."""


class State(IntEnum):
    """Where a task stands. In every state but IDLE it is *wanted*."""

    IDLE = auto()
    """Nothing waits for it: it has reported, though its output may since be lost."""
    UNPLACED = auto()
    """It lacks a node, or a live holder for one of its inputs."""
    QUEUED = auto()
    """It waits for room on its node's box."""
    RUNNING = auto()
    """One attempt or more is under way."""


MOVES = {
    (State.IDLE, State.UNPLACED): "its stage begins, or a wanted task needs its lost output",
    (State.UNPLACED, State.QUEUED): "it has its inputs and a node",
    (State.QUEUED, State.RUNNING): "the box has room",
    (State.QUEUED, State.UNPLACED): "its node or an input went away, or an idle box takes it over",
    (State.RUNNING, State.UNPLACED): "its last attempt failed",
    (State.RUNNING, State.IDLE): "an attempt succeeded, or its readers did without it",
    (State.QUEUED, State.IDLE): "its readers did without it",
    (State.UNPLACED, State.IDLE): "its readers did without it",
}
"""Every change of state that there is, and its cause."""


@dataclass(eq=False, slots=True)
class Attempt:
    """One run of a task on a node. The driver starts it, and is told how it ended."""

    stage: str
    task: Task
    node: NodeInfo
    started: float
    threads: int
    box_seconds: float
    sources: list[Source]
    relays: list[str]
    keeper: str | None
    spare: bool
    """It is only worth an idle core, since a live node has the task already."""
    dearness: float = 1.0
    """How many times the plan's seconds its stage's tasks are likely to take."""
    counts: bool = True
    """As a try. A twin, which runs beside a lone task from the start, does not."""


@dataclass(frozen=True)
class Stop:
    attempt: Attempt


@dataclass(eq=False, slots=True)
class Slot:
    """All that is known of one task."""

    stage: "StageRun"
    task: Task
    state: State = State.IDLE
    report: bytes | None = None
    encoded: Bytes | None = None
    holders: list[str] = field(default_factory=list)
    attempts: list[Attempt] = field(default_factory=list)
    tries: int = 0
    node: NodeInfo | None = None
    """Where it is queued, or else would best run next. `Placement.choose` has the last word."""
    moved: bool = False
    """It was started before, on another node."""
    resting: dict[str, float] = field(default_factory=dict)
    """Nodes that failed it, and until when each is avoided."""
    unreached: set[str] = field(default_factory=set)
    """The nodes that it has failed to pull from."""
    full_disks: tuple[str, ...] = ()
    shunned: set[str] = field(default_factory=set)
    """Machines that may be cut off from its inputs or its readers. It runs there only if it must."""
    missed_by: dict[str, set[str]] = field(default_factory=dict)
    """For holders of its output, the machines that have failed to pull it from there."""
    late_since: float | None = None
    trouble: tuple[float, str] | None = None
    """Since when it has not been able to run, and why."""
    troubled_at: float = 0.0
    """When that was last so."""
    recoveries: int = 0
    """How often its trouble has passed, and it has yet to succeed."""
    internal_errors: int = 0
    overdue: int = 0
    """Failures after it had been in trouble for STUCK_SECONDS."""

    @property
    def has_failed(self) -> bool:
        """Since it was last wanted."""
        return bool(self.trouble or self.recoveries)


@dataclass(eq=False)
class StageRun:
    name: str
    trace: StageTrace
    placement: Placement
    memory: int
    """Of its largest task, as planned."""
    started: float
    shared: set[Pull]
    slots: list[Slot] = field(default_factory=list)
    durations: list[float] = field(default_factory=list)
    times: list[tuple[float, ...]] = field(default_factory=list)
    cpu_seconds: defaultdict[str, list[float]] = field(default_factory=lambda: defaultdict(list))
    """Of the tasks that read a partition, by box."""
    last_answers: dict[str, float] = field(default_factory=dict)
    """When each box gave its own."""
    work: dict[str, tuple[float, int, float]] = field(default_factory=dict)
    """By machine: when it last answered, its tasks and their CPU seconds."""
    output_bytes: int = 0
    wanted: int = 0
    planned: float = 0.0
    """The plan's seconds for the tasks that have run."""

    @cached_property
    def _indexes(self) -> list[int]:
        return [slot.task.index for slot in self.slots]

    def slot(self, index: int) -> Slot:
        """The one that stands for this task of the plan."""
        return self.slots[bisect.bisect(self._indexes, index) - 1]

    def sources(self, pull: Pull) -> list[Slot]:
        if pull.among:
            return list(map(self.slot, pull.among))
        first, stop = pull.tasks
        return (
            self.slots[bisect.bisect(self._indexes, first) - 1 : bisect.bisect_left(self._indexes, stop)]
            if first < stop
            else []
        )

    def paces(self) -> dict[str, float]:
        """How many times slower than the usual box each one was. CPU time leaves out other jobs."""
        means = {box: statistics.fmean(each) for box, each in self.cpu_seconds.items()}
        usual = statistics.median(means.values() or [0])
        return {box: mean / usual for box, mean in means.items() if mean and usual >= _TELLING}

    def forecast(self, now: float) -> Callable[[NodeInfo, float], float]:
        """When a node's box would end so many tasks, counting those that run. A usual task takes 1."""
        means = {box: statistics.fmean(each[-_RECENT:]) for box, each in self.cpu_seconds.items()}
        usual, before = statistics.median(means.values() or [0]), self.placement.paces

        def end(node: NodeInfo, tasks: float) -> float:
            if usual < _TELLING or not (mean := means.get(node.box)):
                return (tasks / node.cores - 0.5) * before[node.box]
            # One of those that run began at its last answer, and the others are half done.
            done = min((now - self.last_answers.get(node.box, now)) * node.cores / mean, 1)
            return (tasks - done - (node.cores - 1) / 2) / node.cores * mean / usual

        return end

    def dearness(self, task: Task) -> float:
        """As the tasks so far have shown. Up to round 1 a plan cannot know how few rows a filter leaves."""
        guess = PASSING if task.filtered and task.count == 1 and self.trace.round <= 1 else 1
        if not (planned := self.planned + task.seconds):
            return guess
        return (self.trace.cpu_seconds + guess * task.seconds) / planned

    def usual_duration(self) -> float | None:
        """How long its tasks take, once half of them have shown it."""
        if 2 * len(self.durations) < len(self.slots):
            return None
        self.durations.sort()
        return self.durations[min(len(self.durations) - 1, len(self.slots) // 2)]

    def usual_wait(self) -> float:
        return statistics.median_low([each[3] for each in self.times[-_SAMPLED:]] or [0])

    def record(self, slot: Slot, attempt: Attempt, done: Done, now: float) -> None:
        trace = self.trace
        trace.done += slot.task.count * (slot.report is None)
        self.output_bytes += done.size * (slot.report is None)
        trace.cached += done.cached
        trace.cpu_seconds += 0 if done.cached else done.cpu_seconds
        self.planned += 0 if done.cached else attempt.task.seconds
        trace.bytes_moved += done.bytes_moved
        trace.peak_memory = max(trace.peak_memory, done.peak_memory)
        if attempt.task.partition is not None and slot.report is None:
            self.cpu_seconds[attempt.node.box].append(done.cpu_seconds / slot.task.count)
        if not done.cached and slot.report is None:
            self.durations.append(now - attempt.started)
            self.last_answers[attempt.node.box], arrived = now, now - done.pull - done.wait - done.run
            dispatch, order = max(0, arrived - self.started), max(0, arrived - attempt.started)
            self.times.append((dispatch, order, done.pull, done.wait, done.run))
            _, tasks, cpu_seconds = self.work.get(attempt.node.machine, (0, 0, 0))
            self.work[attempt.node.machine] = now, tasks + slot.task.count, cpu_seconds + done.cpu_seconds

    def _finishes(self) -> list[Finish]:
        ranked, count = sorted(self.work, key=self.work.__getitem__), len(self.work)
        places = {math.ceil(count / 2), math.ceil(count * 9 / 10), *range(count - _LAST + 1, count + 1)}
        return [
            Finish(ranked[place - 1], place, round(at - self.started, 3), tasks, round(cpu_seconds, 3))
            for place in (sorted(places) if count >= _TAIL_FROM else ())
            for at, tasks, cpu_seconds in [self.work[ranked[place - 1]]]
        ]

    def close(self, now: float) -> list[bytes]:
        """Complete its trace, and give its reports."""
        self.trace.seconds = now - self.started
        spent = *zip(*self.times, strict=True), [now - last for last in self.last_answers.values()]
        self.trace.times = {
            name: (round(statistics.median(times), 3), round(max(times), 3))
            for name, times in zip(("dispatch", "order", "pull", "wait", "run", "idle"), spent, strict=False)
            if times
        }
        self.trace.finishes = self._finishes()
        return [slot.report or b"" for slot in self.slots]


class Wanted:
    """The wanted tasks, by state, each in the order in which it got there."""

    def __init__(self) -> None:
        self._in: dict[State, dict[Slot, None]] = {state: {} for state in State if state is not State.IDLE}

    def __bool__(self) -> bool:
        return any(self._in.values())

    def count(self, state: State) -> int:
        return len(self._in[state])

    def slots(self, *states: State) -> list[Slot]:
        return [slot for state in states or self._in for slot in self._in[state]]

    def move(self, slot: Slot, state: State) -> None:
        assert (slot.state, state) in MOVES, f"a task cannot go from {slot.state.name} to {state.name}"
        if slot.state is State.IDLE:
            slot.stage.wanted += 1
        else:
            del self._in[slot.state][slot]
        if state is State.IDLE:
            slot.stage.wanted -= 1
        else:
            self._in[state][slot] = None
        slot.state = state
