"""Tasks that wait for room on a box. A box gets only a little more than it can run, so that the rest can
still go elsewhere."""

import itertools
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Iterator, Sequence

from medoid.coordinator.jobs.state import Slot, State
from medoid.protocol.nodes import NodeInfo

_IN_FLIGHT_PER_CORE = 2
_STEALING_DEPTH = 16  # of each queue's last tasks


class Queues:
    def __init__(self) -> None:
        self._queues = defaultdict[str, deque[tuple[Slot, NodeInfo]]](deque)
        self.in_flight = Counter[str]()
        """The job's attempts on each box."""

    def add(self, slot: Slot, node: NodeInfo) -> None:
        queue = self._queues[node.box]
        queue.insert(0 if slot.tries else len(queue), (slot, node))

    def take(self) -> Iterator[tuple[Slot, NodeInfo]]:
        """Tasks for as long as their boxes have room. Those that the caller starts take room."""
        for box, queue in list(self._queues.items()):
            while queue:
                slot, node = queue[0]
                if not slot.moved and self.in_flight[box] >= _IN_FLIGHT_PER_CORE * node.cores:
                    break
                queue.popleft()
                if slot.state is State.QUEUED and slot.node is node:
                    yield slot, node
            if not queue:
                del self._queues[box]

    def steal(self, holders: Callable[[int], Sequence[str]]) -> Iterator[Slot]:
        """Give tasks to other holders of their partitions, on boxes that have run out of work."""
        taken = Counter[str]()

        def is_idle(node: NodeInfo) -> bool:
            return node.box not in self._queues and self.in_flight[node.box] + taken[node.box] < node.cores

        for queue in self._queues.values():
            for slot, node in itertools.islice(reversed(queue), _STEALING_DEPTH):
                placement, partition = slot.stage.placement, slot.task.partition
                if slot.state is not State.QUEUED or slot.node is not node or slot.tries or partition is None:
                    continue
                if thief := placement.idle_holder(holders(partition), is_idle):
                    placement.assign(slot.task, thief)
                    taken[thief.box] += 1
                    slot.node = thief
                    yield slot
            while queue and queue[-1][0].node is not queue[-1][1]:
                queue.pop()
