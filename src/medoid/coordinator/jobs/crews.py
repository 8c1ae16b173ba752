"""A coordinator's way to the nodes that run its jobs: one line to each crew."""

import asyncio
import heapq
import time
from collections import defaultdict
from collections.abc import Iterable, Mapping

from medoid.coordinator.context import Context
from medoid.coordinator.jobs.offloading import Warmth
from medoid.coordinator.jobs.placement import Fleet
from medoid.coordinator.jobs.strays import Strays
from medoid.jobs.plan import ALGORITHM_VERSION
from medoid.net.loops import every
from medoid.protocol.dispatch import Dispatcher, Slip
from medoid.protocol.grid import Grid, neighbours
from medoid.protocol.nodes import NodeInfo
from medoid.protocol.tasks import GREETING_LASTS, Greet

MOST_PACES = 40  # each job's record holds them
_FEW = 0.1  # of the machines
_LATELY = 60.0  # seconds


class Crews:
    def __init__(self, context: Context) -> None:
        self._members = context.members
        self._peers = context.peers
        self._own = context.config.url
        self._dispatcher = Dispatcher(context.peers)
        self._known: dict[str, NodeInfo] | None = None
        self._fleet = Fleet({})
        self._by_crew: dict[int, list[str]] = {}
        self._few = 1
        self._next_greeting = 0.0
        self._down_since: dict[str, float] = {}
        self.paces: dict[str, float] = {}
        """The slowest boxes of the last job that showed any difference."""
        self.warmth = Warmth()
        self.strays = Strays(context)
        self.cancel = self._dispatcher.cancel
        self.move = self._dispatcher.move

    async def run(self) -> None:
        await asyncio.gather(self._dispatcher.run(), every(1, self._connect))

    def fleet(self) -> Fleet:
        """The nodes that run this algorithm."""
        if self._known is not self._members.workers:
            self._known = self._members.workers
            self.warmth.keep_only(self._known)
            nodes = {name: n for name, n in self._known.items() if n.algorithm == ALGORITHM_VERSION}
            self._fleet = Fleet(nodes, self._known.values())
            self._few = max(1, int(_FEW * len({node.machine for node in self._known.values()})))
            self._by_crew = defaultdict(list)
            # Each coordinator goes through another node of a crew.
            for node in sorted(nodes.values(), key=lambda node: hash((self._own, node.url))):
                self._by_crew[node.crew].append(node.url)
        return self._fleet

    def silent(self) -> set[str]:
        """The nodes that have just gone quiet, if they are on few machines. More looks like load."""
        nodes = [node for url in self._peers.silent if (node := self._fleet.by_url.get(url))]
        return {node.name for node in nodes} if len({node.machine for node in nodes}) <= self._few else set()

    def is_cut_off(self) -> bool:
        """Whether more machines are silent than one new failure, and those that are always down, explain."""
        down, now = self.machines_down(), time.monotonic()
        return len(down) > self._few or sum(now - self._down_since[each] < _LATELY for each in down) > 1

    def machines_down(self) -> set[str]:
        members, now = self._members, time.monotonic()
        down = {node.machine for node in members.down()}
        self._down_since = {machine: self._down_since.get(machine, now) for machine in down}
        return down

    def answers(self, name: str) -> bool:
        if not (node := self._members.workers.get(name)) or not self._peers.is_up(node.url):
            return False
        return node.url not in self._peers.silent or name not in self.silent()

    def is_ailing(self, name: str) -> bool:
        node = self._members.workers.get(name)
        return bool(node and (self._peers.is_ailing(node.url) or node.crew in self.strays.crews))

    def remember(self, paces: Mapping[str, float]) -> None:
        slowest = heapq.nlargest(MOST_PACES, paces, key=paces.__getitem__)
        self.paces = {box: round(paces[box], 2) for box in slowest}

    def start(self, crew: int, slips: list[Slip]) -> None:
        self._dispatcher.start(self._gateway(crew) or slips[0].start.node, slips)

    def greet(self) -> None:
        """Have each machine call its row and its column, so that a job's hops will find the way open."""
        grid = Grid(len(places := self.fleet().places))
        if grid.height > 1 and self._fleet.boxes > grid.size // 2 and time.monotonic() >= self._next_greeting:
            self._next_greeting = time.monotonic() + GREETING_LASTS
            urls = [next(filter(self._is_well, self._by_crew[crew]), "") for crew in places]
            place = {url: number for number, url in enumerate(urls)}
            for url, others in neighbours(urls).items():
                # Of two machines only one calls, since the answer opens the way back.
                called = [other for other in others if _calls(place[url], place[other])]
                self._dispatcher.connect(url).line.send(Greet(called))

    def release(self, job: str, nodes: Iterable[NodeInfo]) -> None:
        urls = defaultdict[int, list[str]](list)
        for node in nodes:
            urls[node.crew].append(node.url)
        for crew, of_crew in urls.items():
            self._dispatcher.release(self._gateway(crew) or of_crew[0], job, of_crew)

    def _gateway(self, crew: int) -> str | None:
        urls = self._by_crew.get(crew, ())
        return next(filter(self._is_well, urls), None) or next(filter(self._peers.answers, urls), None)

    def _is_well(self, url: str) -> bool:
        return self._peers.answers(url) and not self._peers.is_ailing(url)

    async def _connect(self) -> None:
        """Before any job needs it."""
        if self._members.is_rush:
            return
        self.fleet()
        self.machines_down()  # notes since when
        for url in filter(None, map(self._gateway, self._by_crew)):
            self._dispatcher.connect(url)


def _calls(place: int, other: int) -> bool:
    """True for one order of any two places, and for about half of the others from each."""
    return place != other and (place < other) == ((place + other).bit_count() % 2 == 0)
