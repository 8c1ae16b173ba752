"""Tasks that wait for room on a box. A box gets only a little more than it can run, so that the rest can
still go elsewhere."""

import heapq
import itertools
import math
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Hashable, Iterable, Iterator, Sequence
from functools import cache

from medoid.coordinator.data.replicas.levelling import level
from medoid.coordinator.jobs.placement import Placement
from medoid.coordinator.jobs.state import Slot, StageRun, State
from medoid.protocol.nodes import NodeInfo

_STEALING_DEPTH = 16  # of each queue's last tasks
_LEVEL_EVERY = 0.25  # seconds
_MANY_QUEUES = 100  # more are looked through only that often
_REST_FOR_A_TASK = 1e-4  # seconds more, as each takes some microseconds
_SLACK = 0.05  # tasks for each box. With none, a few boxes could not fill their places
_LONG = 0.25  # seconds of a task, for which a few spare ones hide the time that messages take

Holders = Callable[[int], Sequence[str]]
_Move = tuple[Slot, NodeInfo, NodeInfo]
"""From the one to the other."""


class Queues:
    def __init__(self) -> None:
        self._queues = defaultdict[str, deque[tuple[Slot, NodeInfo]]](deque)
        self.in_flight = Counter[str]()
        """The job's attempts on each box."""
        self._changed: dict[str, None] = {}
        """The boxes that may have a task to start."""
        self._next_levelling = 0.0

    def add(self, slot: Slot, node: NodeInfo) -> None:
        queue = self._queues[node.box]
        queue.insert(0 if slot.tries else len(queue), (slot, node))
        self._changed[node.box] = None

    def ended_on(self, box: str) -> None:
        self.in_flight[box] -= 1
        self._changed[box] = None

    def take(self) -> Iterator[tuple[Slot, NodeInfo]]:
        """Tasks for as long as their boxes have room. Those that the caller starts take room."""
        changed, self._changed = self._changed, {}
        for box in changed:
            queue = self._queues[box]
            while queue:
                slot, node = queue[0]
                if not slot.moved and self.in_flight[box] >= _room(slot, node):
                    break
                queue.popleft()
                if slot.state is State.QUEUED and slot.node is node:
                    yield slot, node
            if not queue:
                del self._queues[box]

    def steal(self, holders: Holders, now: float) -> Iterator[Slot]:
        """Queued tasks that another box would get to sooner, each with a node of that box as its node."""
        moves: list[_Move] = []
        if now >= self._next_levelling:
            queued = sum(map(len, self._queues.values()))
            self._next_levelling = now + _LEVEL_EVERY + queued * _REST_FOR_A_TASK
            moves = list(self._levelled(holders, now)) or list(self._to_idle_boxes(holders))
        elif len(self._queues) <= _MANY_QUEUES:
            moves = list(self._to_idle_boxes(holders))
        for slot, node, thief in moves:
            self._queues[node.box].remove((slot, node))
            self._changed[node.box] = None
            slot.node = thief
            yield slot

    def _to_idle_boxes(self, holders: Holders) -> Iterator[_Move]:
        taken = Counter[str]()

        def is_idle(node: NodeInfo) -> bool:
            return node.box not in self._queues and self.in_flight[node.box] + taken[node.box] < node.cores

        refused, fetchers = set[Hashable](), cache(Placement.could_fetch)
        for queue in self._queues.values():
            for slot, node in _movable(itertools.islice(reversed(queue), _STEALING_DEPTH)):
                task, placement = slot.task, slot.stage.placement
                names = None if task.partition is None else tuple(holders(task.partition))
                if (names, task.near) not in refused:
                    able = placement.could_take(task) if names is None else placement.well(names)
                    others = () if names is None else fetchers(placement)  # each is tried once
                    if thief := next(filter(is_idle, itertools.chain(able, others)), None):
                        taken[thief.box] += 1
                        yield slot, node, thief
                    else:
                        refused.add((names, task.near))

    def overtakers(self, running: Sequence[Slot], holders: Holders, now: float) -> Iterator[Slot]:
        """Tasks that were sent ahead and wait for a core, each with an idle, quicker node as its node."""
        sent, forecast, fetchers = Counter[str](), cache(StageRun.forecast), cache(Placement.could_fetch)
        for slot in running:
            sent[(own := slot.attempts[0].node).box] += 1
            if sent[own.box] > own.cores and not slot.late_since and slot.task.partition is not None:
                end = forecast(slot.stage, now)
                able = slot.stage.placement.well(holders(slot.task.partition))
                for node in itertools.chain(able, fetchers(slot.stage.placement)):
                    pace = end(node, node.cores) - end(node, 0)
                    if self.in_flight[node.box] < node.cores and pace < end(own, sent[own.box]):
                        slot.node, slot.late_since = node, now
                        yield slot
                        break

    def _levelled(self, holders: Holders, now: float) -> Iterator[_Move]:
        """Among many boxes, a slow one's neighbours have room only if they pass their own tasks on."""
        queued = _movable(itertools.chain.from_iterable(self._queues.values()))
        queued = [each for each in queued if each[0].task.partition is not None]
        if not (queued and (stage := queued[0][0].stage).placement.is_levelled):
            return

        @cache
        def by_box(own: str, names: tuple[str, ...]) -> dict[str, NodeInfo]:
            return stage.placement.well_by_box((own, *names))

        able = [by_box(node.name, tuple(holders(slot.task.partition or 0))) for slot, node in queued]
        nodes, end = {box: node for each in able for box, node in each.items()}, stage.forecast(now)
        # Each box is due as many as it would get if any could run any.
        due, ends = Counter[str](), sorted((end(n, self.in_flight[box] + 1), box) for box, n in nodes.items())
        for _ in range(math.ceil(len(queued) + _SLACK * len(nodes)) if nodes else 0):
            due[box := ends[0][1]] += 1
            heapq.heapreplace(ends, (end(nodes[box], self.in_flight[box] + due[box] + 1), box))
        boxes = level([tuple(each) for each in able], due)
        for (slot, node), others, chosen in zip(queued, able, boxes, strict=True):
            if chosen and chosen != node.box:
                yield slot, node, others[chosen]


def _movable(entries: Iterable[tuple[Slot, NodeInfo]]) -> list[tuple[Slot, NodeInfo]]:
    return list(
        {
            slot: node
            for slot, node in entries
            if slot.state is State.QUEUED and slot.node is node
            if not slot.tries
        }.items()
    )


def _room(slot: Slot, node: NodeInfo) -> int:
    is_long = slot.stage.placement.is_levelled and slot.task.count == 1 and slot.task.seconds >= _LONG
    return node.cores + (node.cores // 4 + 1 if is_long else node.cores)
