"""A simulated cluster for the job driver: no sockets and no clock, so a test can try thousands of orders.

A task's output is a hash of its inputs, as a real one is a function of them. So a driver that used a missing,
wrong or repeated input would end with another hash than a plain run of the plan.
"""

import contextlib
import heapq
import itertools
import math
import random
from collections import defaultdict

from medoid.coordinator.jobs.driver import Driver
from medoid.coordinator.jobs.placement import Fleet
from medoid.coordinator.jobs.state import Attempt, World
from medoid.errors import Unavailable
from medoid.jobs.tasks import Pull, Stage, Task
from medoid.protocol.nodes import NodeInfo
from medoid.protocol.tasks import Done, Lost

DETECTION = 2.0  # seconds until a silent node counts as down


def tree_plan(partitions):
    """Leaves, mergers, a root, then scoring and its sums: the shape of the main job."""
    mergers, groups = math.isqrt(partitions), range(0, partitions, 32)
    each = range(partitions)
    stages = {
        "leaf": [Task(index=p, partition=p, seconds=1) for p in each],
        "merge": [
            Task(index=m, pulls=(Pull("leaf", (0, partitions), (m, m + 1)),), seconds=1)
            for m in range(mergers)
        ],
        "root": [Task(index=0, pulls=(Pull("merge", (0, mergers)),), seconds=1)],
        "score": [Task(index=p, partition=p, pulls=(Pull("root", (0, 1)),), seconds=1) for p in each],
        "sum": [
            Task(index=i, pulls=(Pull("score", (p, min(p + 32, partitions))),), seconds=0.1)
            for i, p in enumerate(groups)
        ],
        "end": [Task(index=0, pulls=(Pull("sum", (0, len(groups))), Pull("root", (0, 1))), seconds=0.1)],
    }
    return [Stage(name=name, round=1, tasks=tuple(tasks)) for name, tasks in stages.items()]


def compute(stage, task, inputs):
    return hash((stage, task.index, tuple(inputs)))


def plain_run(stages):
    outputs = {}
    for stage in stages:
        outputs[stage.name] = [
            compute(
                stage.name,
                task,
                [out for pull in task.pulls for out in outputs[pull.stage][slice(*pull.tasks)]],
            )
            for task in stage.tasks
        ]
    return outputs[stages[-1].name][0]


def make_nodes(count, per_box):
    boxes = [f"m{i // per_box}" for i in range(count)]
    return {
        f"n{i}": NodeInfo(name=f"n{i}", machine=box, box=box, cores=per_box, url=f"n{i}", algorithm=1)
        for i, box in enumerate(boxes)
    }


class Simulation:
    """It knows nodes by their URLs. Those of `make_nodes` are their names."""

    def __init__(self, nodes, stages, seed):
        self.nodes, self.stages, self.random = nodes, stages, random.Random(seed)
        self.fleet = Fleet(nodes)
        self.now = 0.0
        self.outputs = defaultdict(dict)
        self.silent = {}  # node -> since when
        self.slow = set()
        self.cut = set()  # (reader, holder)
        self.started = 0
        self._events, self._order, self._open = [], itertools.count(), {}
        self.driver = self._new_driver()

    def holders(self, partition):
        count = len(self.nodes)
        return [f"n{(partition * 7 + copy * (count // 3)) % count}" for copy in range(3)]

    def may_read(self, node, task):
        return node.name in self.holders(task.partition)

    def at(self, time, action, *arguments):
        heapq.heappush(self._events, (time, next(self._order), action, arguments))

    def silence(self, names, seconds, wipe):
        """Kill (`wipe`) or pause nodes, for so long."""
        for name in names:
            self.silent.setdefault(name, self.now)
            if wipe:
                self.outputs.pop(name, None)
        for attempt in [attempt for attempt in self._open if attempt.node.url in names]:
            self.at(self.now + DETECTION, self._end, attempt, Unavailable("no answer"))
            if not wipe:  # a paused node finishes its task when it wakes, long after the driver gave up on it
                self.at(self.now + seconds, self._finish, attempt)
            del self._open[attempt]
        self.at(self.now + seconds, lambda: [self.silent.pop(name, None) for name in names])

    def adopt(self):
        """The coordinator dies, and another starts over with whatever the nodes still hold."""
        self._open.clear()
        self.driver = self._new_driver()

    def run(self):
        """The job's final output. Raises what the driver raises."""
        while True:
            for command in self.driver.step(self.now):
                if isinstance(command, Attempt):
                    self._start(command)
                elif self.random.random() < 0.5:  # a stop may come too late
                    self._open.pop(command.attempt, None)
            if self.driver.finished:
                stage, holder, _ = self.driver.result(0)
                if holder not in self.silent and (stage, 0) in self.outputs[holder]:
                    return self.outputs[holder][stage, 0]
                self.driver.lose(stage, 0, holder, self.now)
            self.now += self.random.uniform(0.05, 0.4)
            assert self.now < 1_000, "the job neither ended nor was refused"
            while self._events and self._events[0][0] <= self.now:
                _, _, action, arguments = heapq.heappop(self._events)
                action(*arguments)

    def _new_driver(self):
        def plan(reports):
            assert all(len(reports[stage.name]) == len(stage.tasks) for stage in self.stages[: len(reports)])
            return self.stages[len(reports)] if len(reports) < len(self.stages) else None

        def is_up(name):
            return self.now - self.silent.get(self.nodes[name].url, self.now) < DETECTION

        return Driver(plan, World(lambda: self.fleet, is_up, self.holders), "seed")

    def _start(self, attempt):
        name, task = attempt.node.url, attempt.task
        assert task.partition is None or self.may_read(attempt.node, task)
        self.started += 1
        if name in self.silent:
            return self.at(self.now + DETECTION, self._end, attempt, Unavailable("no answer"))
        self._open[attempt] = True
        seconds = task.seconds * self.random.uniform(0.7, 1.3) * (100 if name in self.slow else 1)
        if (attempt.stage, task.index) in self.outputs[name]:
            seconds = 0.01
        self.at(self.now + seconds, lambda: self._open.pop(attempt, None) and self._finish(attempt))

    def _finish(self, attempt):
        name, key = attempt.node.url, (attempt.stage, attempt.task.index)
        inputs, lost = [], []
        for pull, source in zip(attempt.task.pulls, attempt.sources, strict=True):
            for index, holder in zip(range(*pull.tasks), source.holders, strict=True):
                output = self.outputs[holder].get((pull.stage, index))
                if output is None or holder in self.silent or (name, holder) in self.cut:
                    lost.append((pull.stage, index, holder))
                inputs.append(output)
        if not lost:
            self.outputs[name][key] = compute(attempt.stage, attempt.task, inputs)
        if key not in self.outputs[name]:
            return self._end(attempt, Lost(lost))
        cpu_seconds = attempt.task.seconds * (1 + 3 * (name in self.slow))
        self._end(attempt, Done(report=str(self.outputs[name][key]).encode(), cpu_seconds=cpu_seconds))

    def _end(self, attempt, outcome):
        if attempt.stage in [stage.name for stage in self.driver.trace]:
            self.driver.ended(attempt, outcome, self.now)


@contextlib.contextmanager
def in_every_process(owner, name, value):
    """A patch that reaches the simulated servers too."""
    real = getattr(owner, name)
    setattr(owner, name, value)
    try:
        yield
    finally:
        setattr(owner, name, real)
