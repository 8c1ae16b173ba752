"""Which node runs a task, and which nodes relay to it. None of this can change a result."""

import itertools
import math
import random
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Collection, Iterable, Sequence

from medoid.jobs.tasks import Stage, Task
from medoid.protocol.memory import fits, never_fits
from medoid.protocol.nodes import NodeInfo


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
        sites = defaultdict[int, list[NodeInfo]](list)
        for node in sorted(nodes, key=lambda node: node.name):
            sites[node.site].append(node)
        # A site's first nodes come first in every job, so their connections to the other sites are open.
        ranks = itertools.zip_longest(*random.Random(seed).sample(list(sites.values()), len(sites)))
        self._nodes = {node.name: node for rank in ranks for node in rank if node}
        self._is_up = is_up
        self._boxes = defaultdict[str, deque[NodeInfo]](deque)
        for node in self._nodes.values():
            self._boxes[node.box].append(node)
        self._loads = dict.fromkeys(self._boxes, 0.0)
        self._keepers: dict[str, NodeInfo] = {}
        self.given = Counter[str]()
        """The number of tasks for each box."""
        self.relays: list[str] = []
        """A node of each box that has any."""

    def choose(
        self, task: Task, holders: Sequence[str], avoid: Collection[str], full: Collection[str], again: bool
    ) -> NodeInfo | None:
        """A node for the task, if there is one now. `holders` have its partition, first choice first.
        `avoid` names nodes, and `full` boxes."""

        def usable(node: NodeInfo) -> bool:
            return node.name not in avoid and node.box not in full and self._is_up(node.name)

        chosen = None
        candidates = (node for name in holders if (node := self._nodes.get(name)) and usable(node))
        if again:
            chosen = min(candidates, key=lambda node: self._loads[node.box], default=None)
        else:
            chosen = next(candidates, None)
        # Any node can fetch a partition from holders that run another algorithm, or lack the memory.
        if not chosen and (
            not holders or any(name not in self._nodes and self._is_up(name) for name in holders)
        ):
            boxes = sorted(self._loads, key=self._loads.__getitem__)
            chosen = next(filter(None, (self._next_on(box, usable) for box in boxes)), None)
        if chosen:
            self.assign(task, chosen)
        return chosen

    def idle_holder(self, holders: Sequence[str], is_idle: Callable[[NodeInfo], bool]) -> NodeInfo | None:
        nodes = (self._nodes[name] for name in holders if name in self._nodes)
        return next((node for node in nodes if is_idle(node) and self._is_up(node.name)), None)

    def assign(self, task: Task, node: NodeInfo) -> None:
        self._loads[node.box] += _seconds(task) / node.cores
        self.given[node.box] += 1
        if node.box not in self._keepers:
            self._keepers[node.box] = node
            self.relays.append(node.url)

    def box_seconds(self, node: NodeInfo) -> float:
        """The time that the node's box needs for all that it was given."""
        return self._loads[node.box]

    def threads(self, task: Task, node: NodeInfo) -> int:
        """The task's part of its box's cores."""
        return math.ceil(_seconds(task) / self._loads[node.box] - 0.25) or 1

    def keeper(self, node: NodeInfo) -> str | None:
        """The relay on the node's box."""
        keeper = self._keepers[node.box]
        return keeper.url if self._is_up(keeper.name) else None

    def _next_on(self, box: str, usable: Callable[[NodeInfo], bool]) -> NodeInfo | None:
        """A box's nodes take turns. One that is draining is the last resort."""
        nodes = self._boxes[box]
        for _ in range(len(nodes)):
            nodes.rotate(-1)
            if usable(nodes[-1]) and not nodes[-1].draining:
                return nodes[-1]
        return next(filter(usable, nodes), None)


def _seconds(task: Task) -> float:
    return max(task.seconds, 0.001)
