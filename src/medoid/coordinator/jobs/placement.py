"""Which node runs a task, and which nodes relay to it. None of this can change a result."""

import heapq
import itertools
import math
import random
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from functools import cache, partial

from xxhash import xxh3_64_intdigest

from medoid.coordinator.data.replicas.levelling import level
from medoid.coordinator.jobs.offloading import LEAST_GAIN, Share, dwarfs_its_fetch, offload
from medoid.jobs.tasks import Stage, Task
from medoid.protocol.grid import Grid
from medoid.protocol.memory import fits, never_fits
from medoid.protocol.nodes import NodeInfo

_MANY_BOXES = 16  # from this many on, a stage can spare a few
_LEVELLED_FROM = 0.25  # seconds of each core
_SET_ASIDE = 2  # boxes: one for a lone task, and one for its twin
_LEAST_HELP = 0.02  # of the holders' cores. Fewer save less than choosing their tasks takes
_LEAST_PACE = 0.25  # a box that seemed faster still had little to do, as under a filter


class Fleet:
    """Nodes, sorted once for all the stages that are placed on them."""

    def __init__(self, nodes: Mapping[str, NodeInfo], members: Iterable[NodeInfo] = ()) -> None:
        """`members` may include others, which will be among them once they have been upgraded."""
        self.nodes = nodes
        self.by_url = {node.url: node for node in nodes.values()}
        self._least_memory = min((node.memory for node in nodes.values() if node.memory), default=0)
        self._most_memory = max((node.memory or math.inf for node in (*nodes.values(), *members)), default=0)
        crews = defaultdict[int, list[NodeInfo]](list)
        for _, node in sorted(nodes.items()):
            crews[node.crew].append(node)
        self.crews = list(crews.values())
        self.places = {crew: place for place, crew in enumerate(crews)}
        """In the grid."""
        cores = {node.box: node.cores for node in nodes.values()}
        self.boxes, self.cores = len(cores), sum(cores.values()) or 1
        self.memory = sum({node.box: node.memory for node in nodes.values()}.values())

    def with_room(self, stage: Stage) -> "Fleet":
        """Those whose boxes can hold the stage's largest task. Raises TooLarge if there are only others."""
        self.check_room(stage.name, need := max(task.memory for task in stage.tasks))
        return self.holding(need)

    def check_room(self, stage: str, need: int) -> None:
        if 0 < (most := self._most_memory) < math.inf and not fits(need, int(most)):
            raise never_fits(stage, need, int(most))

    def holding(self, need: int) -> "Fleet":
        if not self._least_memory or fits(need, self._least_memory):
            return self
        return Fleet({name: node for name, node in self.nodes.items() if _holds(node, need)})


class Placement:
    """Spreads one stage's tasks over the boxes. The same salt and paces make the same choices, so that a
    coordinator that adopts a job asks the nodes that already hold its outputs."""

    def __init__(
        self,
        fleet: Fleet,
        is_up: Callable[[str], bool],
        is_ailing: Callable[[str], bool],
        salt: str,
        tasks: int,
        paces: Mapping[str, float],
    ) -> None:
        """`paces` says how many times slower than usual some boxes have been in this job."""
        self.paces = defaultdict(lambda: 1.0, {box: max(pace, _LEAST_PACE) for box, pace in paces.items()})
        self.is_levelled = False
        self._moved: dict[int, NodeInfo] = {}
        self._late_takers: Mapping[str, Sequence[NodeInfo]] = {}
        self._salt = salt
        self._tasks = tasks
        self._is_up = is_up
        self._is_ailing = is_ailing
        self._loads = defaultdict[str, float](float)
        self._charged: dict[int, str] = {}
        """The box that each task was last given to."""
        self._given = Counter[int]()
        self._keepers: dict[str, NodeInfo] = {}
        self._index(fleet)

    def follow(self, fleet: Fleet) -> None:
        """Nodes may have joined or left, or have come back with another address, box or size."""
        if fleet.nodes != self._nodes:
            self._index(fleet)

    def _index(self, fleet: Fleet) -> None:
        """All that is known of the nodes is set here, so nothing of an earlier fleet stays."""
        self._nodes = fleet.nodes
        self._moved = {index: node for index, node in self._moved.items() if self.has(node)}
        self._least_busy: list[tuple[float, int, str]] = []
        """A heap of the preferred boxes, by when each would end as last seen."""
        self._crews = defaultdict[str, list[list[NodeInfo]]](list)
        for crew in random.Random(self._salt).sample(fleet.crews, len(fleet.crews)):
            self._crews[crew[0].box].append(crew)
        self._turns: dict[str, deque[NodeInfo]] = {}
        self._usual_cores = fleet.cores / max(len(self._crews), 1)
        self.is_wide = len(self._crews) >= _MANY_BOXES
        self._preferred = sorted(self._crews, key=self.paces.__getitem__)
        if self.is_wide and self._tasks > 1:  # a lone task's inputs are then not lost with its own machine
            del self._preferred[:_SET_ASIDE]
        self._by_crew = {crew[0].crew: crew for crew in fleet.crews}
        self._places = fleet.places if Grid(len(self._crews)).height > 1 else {}
        self.relays = [""] * len(self._places)
        """A node of each box in use. Many keep their places in the grid, and other places are empty."""
        keepers, self._keepers = self._keepers, {}
        for node in filter(self.has, keepers.values()):
            self._enlist(node)

    def has(self, node: NodeInfo) -> bool:
        """Whether it is still as it was."""
        return self._nodes.get(node.name) == node

    def even_out(
        self,
        tasks: Sequence[Task],
        holders: Callable[[int], Sequence[str]],
        share: Callable[[range], Share] | None = None,
    ) -> None:
        """Choose other nodes for some tasks, so that no box ends long after the others."""
        is_long = sum(task.seconds for task in tasks) >= _LEVELLED_FROM * self._usual_cores * len(self._crews)
        self.is_levelled = self.is_wide and is_long
        if self.is_levelled or (is_long and 1 < len(self._crews) < len(tasks) / self._usual_cores):
            self._level(tasks, holders)
        if share and (takers := self._takers(tasks, holders)):
            self._offload(tasks, holders, takers, share)
            usual = tasks[len(tasks) // 2]
            self._late_takers = takers if dwarfs_its_fetch(usual, share(usual.partitions)) else {}
        if any(pace != 1 for pace in self.paces.values()):
            self._relieve_slow_boxes(tasks, holders)

    def _level(self, tasks: Sequence[Task], holders: Callable[[int], Sequence[str]]) -> None:
        by_box = cache(self.well_by_box)
        able = [by_box(tuple(holders(task.partition or 0))) for task in tasks]
        speeds = {box: crews[0][0].cores / self.paces[box] for box, crews in self._crews.items()}
        boxes = level(list(map(tuple, able)), {box: speeds[box] for nodes in able for box in nodes})
        self._moved = {
            task.index: nodes[box] for task, nodes, box in zip(tasks, able, boxes, strict=True) if box
        }

    def _takers(
        self, tasks: Sequence[Task], holders: Callable[[int], Sequence[str]]
    ) -> dict[str, list[NodeInfo]]:
        """The nodes that are well on each box that holds none of the partitions, if the stage could gain."""
        names = set[str]().union(*{tuple(holders(task.partition or 0)) for task in tasks})
        cores = {node.box: node.cores for name in names if (node := self._nodes.get(name))}
        if sum(task.seconds for task in tasks) < LEAST_GAIN * sum(cores.values()):
            return {}
        takers = {
            box: sorted(
                (node for crew in crews for node in crew if not node.draining and self._is_well(node)),
                key=lambda node: node.name,
            )
            for box, crews in self._crews.items()
            if box not in cores
        }
        takers = {box: nodes for box, nodes in takers.items() if nodes}
        return (
            takers
            if sum(its[0].cores for its in takers.values()) >= _LEAST_HELP * sum(cores.values())
            else {}
        )

    def _offload(
        self,
        tasks: Sequence[Task],
        holders: Callable[[int], Sequence[str]],
        takers: Mapping[str, Sequence[NodeInfo]],
        share: Callable[[range], Share],
    ) -> None:
        before = self._moved
        self._level(tasks, holders)  # another holder is better than a taker
        placed = [(task, self._moved[task.index]) for task in tasks if task.index in self._moved]
        moved = offload(placed, takers, self.paces, share) if placed else {}
        self._moved = self._moved | moved if moved else before

    def _relieve_slow_boxes(self, tasks: Sequence[Task], holders: Callable[[int], Sequence[str]]) -> None:
        """Give tasks of the box that would end last to other holders, for as long as the stage gains."""
        ends, given = defaultdict[str, float](float), defaultdict[str, list[Task]](list)

        def cost(task: Task, node: NodeInfo) -> float:
            return _seconds(task) * self.paces[node.box] / node.cores

        def end_with(move: tuple[Task, NodeInfo]) -> float:
            return ends[move[1].box] + cost(*move)

        def nodes_of(task: Task) -> list[NodeInfo]:
            """First the one that is to run it."""
            nodes = [self._nodes[name] for name in holders(task.partition or 0) if name in self._nodes]
            first = self._moved.get(task.index)
            return [first, *(node for node in nodes if node is not first)] if first else nodes

        for task in tasks:
            for node in nodes_of(task)[:1]:
                ends[node.box] += cost(task, node)
                given[node.box].append(task)
        while last := max(given, key=ends.__getitem__, default=None):
            moves = (
                (task, node) for task in given[last] for node in nodes_of(task)[1:] if self._is_well(node)
            )
            move = min(moves, key=end_with, default=None)
            if not move or end_with(move) > ends[last] - LEAST_GAIN:
                return
            task, node = move
            given[last].remove(task)
            ends[last] -= cost(task, nodes_of(task)[0])
            ends[node.box] += cost(task, node)
            self._moved[task.index] = node

    def choose(
        self,
        task: Task,
        holders: Sequence[str],
        avoid: Collection[str],
        full: Collection[str],
        again: bool,
        wish: str | None = None,
    ) -> NodeInfo | None:
        """Give the task a node, if there is one now. No task gets one in any other way.

        `holders` have its partition, first choice first. `avoid` names nodes, and `full` boxes. The node
        that `wish` names is taken if it will do.
        """

        def usable(node: NodeInfo) -> bool:
            is_free = node.name not in avoid and node.box not in full
            return is_free and _holds(node, task.memory) and self._is_up(node.name)

        node = self._nodes.get(wish or "")
        if not (node and usable(node)):
            self._charged.pop(task.index, None)  # each try counts, so that one that keeps failing moves on
            node = self._pick(task, holders, usable, full, again, is_plain=not (again or avoid or full))
        if node and self._charged.get(task.index) != node.box:
            self._charged[task.index] = node.box
            self._loads[node.box] += _seconds(task) / node.cores
            self._enlist(node)
        return node

    def _pick(
        self,
        task: Task,
        holders: Sequence[str],
        usable: Callable[[NodeInfo], bool],
        full: Collection[str],
        again: bool,
        is_plain: bool,
    ) -> NodeInfo | None:
        def is_good(node: NodeInfo) -> bool:
            return usable(node) and not self._is_ailing(node.name)

        if not is_plain:
            first = self._nearest(task, full) if full else None
        elif holders:
            first = self._moved.get(task.index) or self._nodes.get(holders[0])
        else:
            first = self._nearest(task) or self._idlest(task)
        if first and is_good(first):
            return first
        return self._best(task, holders, again, is_good) or self._best(task, holders, again, usable)

    def _is_well(self, node: NodeInfo) -> bool:
        return self._is_up(node.name) and not self._is_ailing(node.name)

    def _end_with(self, task: Task, box: str) -> float:
        return (self._loads[box] + _seconds(task) / self._usual_cores) * self.paces[box]

    def _nearest(self, task: Task, full: Collection[str] = ()) -> NodeInfo | None:
        """On the least busy of the crews that it should be near. A crew's nodes take turns."""
        crews = filter(None, map(self._by_crew.get, task.near))
        for crew in sorted(crews, key=lambda crew: self._end_with(task, crew[0].box)):
            node = crew[self._given[crew[0].crew] % len(crew)]
            self._given[node.crew] += 1
            if node.box not in full and not node.draining and self._is_well(node):
                return node
        return None

    def _idlest(self, task: Task) -> NodeInfo | None:
        """Without sorting hundreds of boxes for each task."""
        if not (heap := self._least_busy):
            heap += sorted((self._end_with(task, box), rank, box) for rank, box in enumerate(self._preferred))
        while heap:
            end, rank, box = heap[0]
            if (now := self._end_with(task, box)) > end:
                heapq.heapreplace(heap, (now, rank, box))
            elif node := self._next_on(box, self._is_well):
                heapq.heapreplace(heap, (now + _seconds(task) / node.cores * self.paces[box], rank, box))
                return node
            else:
                heapq.heappop(heap)
        return None

    def _best(
        self, task: Task, holders: Sequence[str], again: bool, usable: Callable[[NodeInfo], bool]
    ) -> NodeInfo | None:
        candidates = (node for name in holders if (node := self._nodes.get(name)) and usable(node))
        if again:
            chosen = min(candidates, key=lambda node: self._loads[node.box], default=None)
        elif self.is_wide:  # or in every job the same box would stand in for one that is down
            chosen = min(candidates, key=self._lot, default=None)
        else:
            chosen = next(candidates, None)
        # Any node can fetch a partition from holders that run another algorithm, or lack the memory.
        unable = (n for n in holders if n not in self._nodes or not _holds(self._nodes[n], task.memory))
        if not chosen and (not holders or any(map(self._is_up, unable))):
            by_load = (
                sorted(each, key=partial(self._end_with, task)) for each in (self._preferred, self._crews)
            )
            boxes = itertools.chain.from_iterable(by_load)
            chosen = next(filter(None, (self._next_on(box, usable) for box in boxes)), None)
        return chosen

    def _lot(self, node: NodeInfo) -> int:
        return xxh3_64_intdigest(f"{self._salt} {node.box}".encode())

    def well(self, names: Sequence[str]) -> list[NodeInfo]:
        return [node for name in names if (node := self._nodes.get(name)) and self._is_well(node)]

    def could_fetch(self) -> Iterator[NodeInfo]:
        """The nodes without any of the partitions that may relieve a holder whose tasks still wait."""
        nodes = itertools.chain.from_iterable(itertools.zip_longest(*self._late_takers.values()))
        return (node for node in nodes if node and self.has(node) and self._is_well(node))

    def could_take(self, task: Task) -> list[NodeInfo]:
        """A node of each crew that would do for a task that reads no partition."""
        near = filter(None, map(self._by_crew.get, task.near))
        crews = near if task.near else (self._crews[box][0] for box in self._preferred)
        nodes = (crew[task.index % len(crew)] for crew in crews)
        return [node for node in nodes if not node.draining and self._is_well(node)]

    def well_by_box(self, names: Sequence[str]) -> dict[str, NodeInfo]:
        """The first on each."""
        nodes: dict[str, NodeInfo] = {}
        for node in self.well(names):
            nodes.setdefault(node.box, node)
        return nodes

    def _enlist(self, node: NodeInfo) -> NodeInfo:
        """The relay on the node's box. If there is none, the node becomes it."""
        if node.box not in self._keepers:
            self._keepers[node.box] = node
            if node.crew in self._places:
                self.relays[self._places[node.crew]] = node.url
            elif not self._places:
                self.relays.append(node.url)
        return self._keepers[node.box]

    def box_seconds(self, node: NodeInfo) -> float:
        """The time that the node's box needs for all that it was given."""
        return self._loads[node.box]

    def threads(self, task: Task, node: NodeInfo) -> int:
        """The task's part of its box's cores."""
        return min(math.ceil(_seconds(task) / self._loads[node.box] - 0.25) or 1, node.cores)

    def keeper(self, node: NodeInfo) -> str | None:
        """The relay on the node's box."""
        keeper = self._enlist(node)
        return keeper.url if self._is_up(keeper.name) else None

    def _next_on(self, box: str, usable: Callable[[NodeInfo], bool]) -> NodeInfo | None:
        """A box's nodes take turns. One that is draining is the last resort."""
        if box not in self._turns:
            # A crew's first nodes come first in every job, so their connections to the other crews are open.
            ranks = itertools.zip_longest(*self._crews[box])
            self._turns[box] = deque(node for rank in ranks for node in rank if node)
        nodes = self._turns[box]
        for _ in range(len(nodes)):
            nodes.rotate(-1)
            if usable(nodes[-1]) and not nodes[-1].draining:
                return nodes[-1]
        return next(filter(usable, nodes), None)


def _holds(node: NodeInfo, memory: int) -> bool:
    return not node.memory or fits(memory, node.memory)


def _seconds(task: Task) -> float:
    return max(task.seconds, 0.001)
