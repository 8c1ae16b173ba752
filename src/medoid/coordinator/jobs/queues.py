"""Tasks that wait for room on a box. A box gets only a little more than it can run, so that the rest can
still go elsewhere."""

import itertools
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Iterator, Sequence
from functools import cache

from medoid.coordinator.jobs.state import Slot, StageRun, State
from medoid.protocol.nodes import NodeInfo

_STEALING_DEPTH = 16  # of each queue's last tasks
_LEVEL_EVERY = 0.25  # seconds
_MANY_QUEUES = 100  # more are looked through only that often
_MARGIN = 1.2  # tasks; with no more than one, a task could go back and forth
_LONG = 0.25  # seconds of a task, for which a few spare ones hide the time that messages take


class Queues:
    def __init__(self) -> None:
        self._queues = defaultdict[str, deque[tuple[Slot, NodeInfo]]](deque)
        self.in_flight = Counter[str]()
        """The job's attempts on each box."""
        self._next_levelling = 0.0

    def add(self, slot: Slot, node: NodeInfo) -> None:
        queue = self._queues[node.box]
        queue.insert(0 if slot.tries else len(queue), (slot, node))

    def take(self) -> Iterator[tuple[Slot, NodeInfo]]:
        """Tasks for as long as their boxes have room. Those that the caller starts take room."""
        for box, queue in list(self._queues.items()):
            while queue:
                slot, node = queue[0]
                if not slot.moved and self.in_flight[box] >= _room(slot, node):
                    break
                queue.popleft()
                if slot.state is State.QUEUED and slot.node is node:
                    yield slot, node
            if not queue:
                del self._queues[box]

    def steal(self, holders: Callable[[int], Sequence[str]], now: float) -> Iterator[Slot]:
        """Give tasks to other holders of their partitions, on boxes that have run out of work.

        Among many boxes a slow one's neighbours may never do so. There it goes to whichever ends sooner.
        """
        taken, paces = Counter[str](), cache(StageRun.pace_of)
        levels = now >= self._next_levelling
        self._next_levelling = now + _LEVEL_EVERY if levels else self._next_levelling

        def is_idle(node: NodeInfo) -> bool:
            return node.box not in self._queues and self.in_flight[node.box] + taken[node.box] < node.cores

        def end(stage: StageRun, node: NodeInfo, more: float = 0) -> float:
            tasks = len(self._queues.get(node.box, ())) + self.in_flight[node.box] + taken[node.box] + more
            return (tasks / node.cores - 0.5) * paces(stage)(node.box)  # those that run are half done

        def thief_of(slot: Slot, own: NodeInfo, names: Sequence[str]) -> NodeInfo | None:
            stage, others = slot.stage, slot.stage.placement.well(names)
            if idle := next(filter(is_idle, others), None):
                return idle
            if not (levels and others and stage.placement.is_levelled):
                return None
            best = min(others, key=lambda node: end(stage, node, _MARGIN))
            return best if end(stage, best, _MARGIN) < end(stage, own) else None

        if not levels and len(self._queues) > _MANY_QUEUES:
            return
        for queue in self._queues.values():
            refused = set[tuple[str, ...]]()
            for slot, node in list(itertools.islice(reversed(queue), _STEALING_DEPTH)):
                if slot.state is not State.QUEUED or slot.node is not node:
                    queue.remove((slot, node))
                elif slot.tries or slot.task.partition is None:
                    continue
                elif (names := tuple(holders(slot.task.partition))) not in refused:
                    if thief := thief_of(slot, node, names):
                        queue.remove((slot, node))
                        slot.stage.placement.assign(slot.task, thief)
                        taken[thief.box] += 1
                        slot.node = thief
                        yield slot
                    else:
                        refused.add(names)


def _room(slot: Slot, node: NodeInfo) -> int:
    is_long = slot.stage.placement.is_levelled and slot.task.count == 1 and slot.task.seconds >= _LONG
    return node.cores + (node.cores // 4 + 1 if is_long else node.cores)
