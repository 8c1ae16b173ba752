"""Moving tasks to boxes that hold none of a snapshot's partitions, where that ends a stage sooner.

Such a box is a *taker*. Unless a task's rows are in its cache, fetching them costs time at both ends.
"""

import bisect
import heapq
import math
from collections import Counter, defaultdict
from collections.abc import Callable, Hashable, Mapping, Sequence
from functools import lru_cache, partial
from typing import NamedTuple

from xxhash import xxh3_64_intdigest

from medoid.jobs.tasks import Task
from medoid.protocol.compute import MOST_CACHED, ComputeInfo
from medoid.protocol.files import PartitionRef
from medoid.protocol.nodes import NodeInfo

_FETCH, _SERVE = 4e-9, 2e-9  # seconds of a core for each byte, on the taker and on the holder
_CALLS = 0.01  # seconds of a fetch, however small
_PASSING = 0.05  # of the rows, which a filter may keep. A taker fetches the others too
LEAST_GAIN = 0.02
"""Seconds, for which a task leaves the node that has just read its partition."""
_DWARFS = 2  # times
_POINTS, _STEPS = 32, 3  # of each box on the ring; and how many of those a task tries


class Share(NamedTuple):
    """The rows of one task."""

    size: int
    warm: NodeInfo | None
    """A node that has them in its cache."""


def dwarfs_its_fetch(task: Task, share: Share) -> bool:
    """Then a taker with a free core ends it sooner than a holder that has none."""
    return not task.filtered and task.seconds >= _DWARFS * (share.size * (_FETCH + _SERVE) + _CALLS)


class Warmth:
    """What this coordinator's jobs have left in the caches. If it is wrong, that costs one fetch."""

    def __init__(self) -> None:
        self._at: dict[Hashable, ComputeInfo] = {}
        self._sizes = defaultdict[ComputeInfo, dict[Hashable, int]](dict)
        self._totals = Counter[ComputeInfo]()

    def share(self, partitions: Sequence[PartitionRef]) -> Share:
        nodes = {self._at.get(_key(each)) for each in partitions} if self._at else set()
        return Share(sum(each.size for each in partitions), nodes.pop() if len(nodes) == 1 else None)

    def note(self, node: NodeInfo, partitions: Sequence[PartitionRef]) -> None:
        """The node has read these."""
        if not isinstance(node, ComputeInfo):
            return
        for each in partitions:
            self._drop(key := _key(each))
            self._at[key], self._sizes[node][key] = node, max(each.size, node.cache // MOST_CACHED, 1)
            self._totals[node] += self._sizes[node][key]
        while self._totals[node] > node.cache:
            self._drop(next(iter(self._sizes[node])))

    def keep_only(self, nodes: Mapping[str, NodeInfo]) -> None:
        for node in [node for node in self._sizes if nodes.get(node.name) != node]:
            for key in self._sizes.pop(node):
                del self._at[key]
            del self._totals[node]

    def _drop(self, key: Hashable) -> None:
        if node := self._at.pop(key, None):
            self._totals[node] -= self._sizes[node].pop(key)


def _key(partition: PartitionRef) -> Hashable:
    """Writes add small files and replace them, which leaves most of the rows where they are."""
    piece = partition.pieces[0]
    return piece.span, max(piece.segments, key=lambda file: file.size).name if piece.segments else ""


class _Movable(NamedTuple):
    task: Task
    holder: NodeInfo
    share: Share
    lot: int
    """It is the same in every job."""


def offload(
    placed: Sequence[tuple[Task, NodeInfo]],
    takers: Mapping[str, Sequence[NodeInfo]],
    paces: Mapping[str, float],
    share_of: Callable[[range], Share],
) -> dict[int, NodeInfo]:
    """The new node of each task that moves. `placed` has their holders, and `takers` the nodes by box."""
    loads = _Loads(placed, takers, paces)
    if max(loads.ends.values()) - (even := loads.even_end(0)) < LEAST_GAIN:
        return {}
    tasks = [
        _Movable(task, node, share_of(task.partitions), _lot(str(task.partition))) for task, node in placed
    ]
    tasks.sort(key=lambda each: each.lot)
    loads.fill(tasks, loads.warm_node, even)
    # Then to where other coordinators put them, since the rows may be there.
    if caching := tuple(sorted(box for box, nodes in takers.items() if isinstance(nodes[0], ComputeInfo))):
        points, boxes = _ring(caching)

        def on_ring(step: int, each: _Movable) -> NodeInfo:
            return loads.node_on(boxes[(bisect.bisect(points, each.lot) + step) % len(boxes)], each)

        even = loads.even_end(sum(each.share.size for each in tasks) / len(tasks))
        for step in range(_STEPS):
            loads.fill(tasks, partial(on_ring, step), even)
    loads.relieve_last(tasks)
    return loads.moved


class _Loads:
    def __init__(
        self,
        placed: Sequence[tuple[Task, NodeInfo]],
        takers: Mapping[str, Sequence[NodeInfo]],
        paces: Mapping[str, float],
    ) -> None:
        self._takers = takers
        nodes = *(node for _, node in placed), *(its[0] for its in takers.values())
        self._slowness = {node.box: paces[node.box] / node.cores for node in nodes}
        self.ends = dict.fromkeys(self._slowness, 0.0)
        for task, node in placed:
            self.ends[node.box] += task.seconds * self._slowness[node.box]
        self._usual = max(sum(task.seconds for task, _ in placed) / len(placed), 1e-9)  # some state none
        self._given = Counter[str]()
        self.moved: dict[int, NodeInfo] = {}

    def even_end(self, size: float) -> float:
        """When all could end together, if each further task that moves fetches so many bytes."""
        taking, giving = self._usual + size * _FETCH, max(self._usual - size * _SERVE, 1e-9)
        # The tasks that each box can take, or must give, for each second by which its end changes.
        rates = {
            box: 1 / its / (taking if box in self._takers else giving) for box, its in self._slowness.items()
        }
        return sum(rates[box] * end for box, end in self.ends.items()) / sum(rates.values()) * (1 + 1e-9)

    def warm_node(self, each: _Movable) -> NodeInfo | None:
        node = each.share.warm
        return node if node and node in self._takers.get(node.box, ()) else None

    def node_on(self, box: str, each: _Movable) -> NodeInfo:
        """Each has a cache of its own, so none may get far more than the others."""
        nodes = self._takers[box]
        first, least = each.lot % len(nodes), min(self._given[node.name] for node in nodes)
        return next(
            node for node in (*nodes[first:], *nodes) if self._given[node.name] <= least + (least > 0)
        )

    def fill(
        self, tasks: Sequence[_Movable], taker_of: Callable[[_Movable], NodeInfo | None], even: float
    ) -> None:
        """Give each its own taker, while that ends by then and its holder does not."""
        for each in tasks:
            if each.task.index not in self.moved and self.ends[each.holder.box] > even:
                self._move(each, taker_of(each), even)

    def relieve_last(self, tasks: Sequence[_Movable]) -> None:
        """From the box that would end last to the one that would end first, while the stage gains."""
        given = defaultdict[str, list[_Movable]](list)
        for each in tasks:
            if each.task.index not in self.moved:
                given[each.holder.box].append(each)
        last = sorted((-self.ends[box], box) for box in given)
        first = sorted((self._end_with_another(box), box) for box in self._takers)
        while last and (own := given[giver := last[0][1]]):
            while first[0][0] < (end := self._end_with_another(taker := first[0][1])):
                heapq.heapreplace(first, (end, taker))
            moves = *((each, self.warm_node(each)) for each in own), (own[0], self.node_on(taker, own[0]))
            if not (done := next((each for each, node in moves if self._move(each, node)), None)):
                return
            own.remove(done)
            heapq.heapreplace(last, (-self.ends[giver], giver))

    def _end_with_another(self, box: str) -> float:
        return self.ends[box] + self._usual * self._slowness[box]

    def _move(self, each: _Movable, node: NodeInfo | None, limit: float = math.inf) -> bool:
        """Only if its holder is spared work, and the taker ends by the limit and before the holder would."""
        if node is None:
            return False
        task, giver = each.task, each.holder.box
        size = 0 if node == each.share.warm else each.share.size
        fetching, serving = size * _FETCH + _CALLS * bool(size), size * _SERVE
        end = self.ends[node.box] + (task.seconds + fetching) * self._slowness[node.box]
        if task.seconds * (_PASSING if task.filtered else 1) <= serving:
            return False
        if end > min(self.ends[giver] - LEAST_GAIN, limit):
            return False
        self.ends[giver] -= (task.seconds - serving) * self._slowness[giver]
        self.ends[node.box], self.moved[task.index] = end, node
        self._given[node.name] += 1
        return True


@lru_cache(4)
def _ring(boxes: tuple[str, ...]) -> tuple[list[int], list[str]]:
    """Consistent hashing: a box that comes or goes changes only its own partitions."""
    points = sorted((_lot(f"{box} {point}"), box) for box in boxes for point in range(_POINTS))
    return [point for point, _ in points], [box for _, box in points]


def _lot(text: str) -> int:
    return xxh3_64_intdigest(text.encode())
