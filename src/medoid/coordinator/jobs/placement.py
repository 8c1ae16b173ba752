"""Which node runs a task, and which nodes relay to it. None of this can change a result."""

import math
import random
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterable, Sequence

from medoid.jobs.tasks import Stage, Task
from medoid.protocol.memory import fits, never_fits
from medoid.protocol.nodes import NodeInfo

_RELAY_FAN_OUT = 4


def with_room(nodes: Collection[NodeInfo], stage: Stage) -> list[NodeInfo]:
    """The nodes whose boxes can hold the stage's largest task. Raises TooLarge if there are only others."""
    need = max(task.memory for task in stage.tasks)
    roomy = [node for node in nodes if not node.memory or fits(need, node.memory)]
    if nodes and not roomy:
        raise never_fits(stage.name, need, max(node.memory for node in nodes))
    return roomy


class Placement:
    """Spreads one stage's tasks over the boxes. The same seed makes the same choices, so that a coordinator
    that adopts a job asks the nodes that already hold its outputs."""

    def __init__(self, nodes: Iterable[NodeInfo], is_up: Callable[[str], bool], seed: str) -> None:
        ordered = sorted(nodes, key=lambda node: node.name)
        random.Random(seed).shuffle(ordered)
        self._nodes = {node.name: node for node in ordered}
        self._is_up = is_up
        self._boxes = defaultdict[str, list[NodeInfo]](list)
        for node in ordered:
            self._boxes[node.box].append(node)
        self._seconds = dict.fromkeys(self._boxes, 0.0)
        self._tasks = Counter[str]()
        self._leaders: dict[str, tuple[int, NodeInfo]] = {}
        self._relays: list[NodeInfo] = []

    def choose(
        self, task: Task, holders: Sequence[str], avoid: Collection[str], full: Collection[str], again: bool
    ) -> NodeInfo | None:
        """A node for the task, if there is one now. `holders` have its partition, first choice first.
        `avoid` names nodes, and `full` boxes."""

        def usable(node: NodeInfo) -> bool:
            return node.name not in avoid and node.box not in full and self._is_up(node.name)

        chosen = None
        if candidates := [node for name in holders if (node := self._nodes.get(name)) and usable(node)]:
            chosen = min(candidates, key=lambda node: self._load(node.box)) if again else candidates[0]
        elif not holders or any(name not in self._nodes and self._is_up(name) for name in holders):
            # Any node can fetch a partition from holders that run another algorithm, or lack the memory.
            for box in sorted(self._boxes, key=self._load):
                if chosen := min(filter(usable, self._boxes[box]), key=self._busyness, default=None):
                    break
        if chosen:
            self._seconds[chosen.box] += _seconds(task)
            self._tasks[chosen.name] += 1
            if chosen.box not in self._leaders:
                self._leaders[chosen.box] = len(self._relays), chosen
                self._relays.append(chosen)
        return chosen

    def box_seconds(self, node: NodeInfo) -> float:
        """The time that the node's box needs for all that it was given."""
        return self._load(node.box)

    def threads(self, task: Task, node: NodeInfo) -> int:
        """The task's part of its box's cores."""
        return math.ceil(node.cores * _seconds(task) / self._seconds[node.box] - 0.25) or 1

    def relays(self, node: NodeInfo) -> list[str]:
        """The way from a node up a tree with one relay on each box, so a table enters a box only once."""
        place, way = self._leaders[node.box][0], []
        while place >= 0:
            way.append(self._relays[place])
            place = place // _RELAY_FAN_OUT - 1
        return [relay.url for relay in way if self._is_up(relay.name)]

    def _load(self, box: str) -> float:
        return self._seconds[box] / self._boxes[box][0].cores

    def _busyness(self, node: NodeInfo) -> tuple[bool, int]:
        return node.draining, self._tasks[node.name]


def _seconds(task: Task) -> float:
    return max(task.seconds, 0.001)
