"""Choosing the nodes for a file's copies."""

import asyncio
import itertools
import random
import time
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from typing import TypeVar

from xxhash import xxh3_64_intdigest

from medoid.coordinator.context import Context
from medoid.coordinator.data.replicas.homes import Homes, Placement
from medoid.coordinator.data.replicas.spreading import far_apart
from medoid.errors import Unavailable
from medoid.protocol.copies import COPIES, Copier
from medoid.protocol.files import Target
from medoid.protocol.nodes import NodeInfo

T = TypeVar("T")

_SPARES = 8
_TRIPLES_TRIED = 32
_SHUNNED_FOR = 5.0


class Chooser:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._members = context.members
        self._peers = context.peers
        self._copier = Copier(context.peers)
        self._known: dict[str, NodeInfo] | None = None
        self._machines: dict[str, list[Target]] = {}
        self._version = 0
        self._shunned: dict[str, float] = {}
        self._placed = Placement([])
        self._placing: tuple[object, asyncio.Future[Placement]] | None = None

    @property
    def version(self) -> int:
        """Changes whenever the members do."""
        self._by_machine()
        return self._version

    def open_nodes(self) -> list[Target]:
        """The nodes that may be given files, whether up or not."""
        return [target for machine in self._by_machine().values() for target in machine]

    async def placement(self) -> Placement:
        """The stored triples, mended for the nodes of now. Every coordinator mends them alike."""
        return await asyncio.shield(self._place())

    async def homes(self, uid: str, old: Sequence[Homes]) -> tuple[list[Homes], str]:
        """The homes of a collection's partitions, given those that they have, and its `placed_on`."""
        placement = await self.placement()
        if not placement.nodes_of:
            raise Unavailable("the cluster has no node that takes files")
        return await asyncio.to_thread(placement.deal, old, uid), placement.fingerprint

    def targets(
        self, first: Sequence[str] = (), key: str | None = None, count: int = _SPARES
    ) -> list[Target]:
        """The named nodes, or else a triple's, and `count` spares on as many machines as can be.

        Those that work come first. As far as they work, they are the same for the same names or `key`.
        """
        nodes, draw = self._members.nodes, random.getrandbits(64) if key is None else hash_of(key)
        named = [_target(nodes[name]) for name in first if name in nodes and not nodes[name].draining]
        named = named if first else self._working_triple(draw)
        working = [target for target in named if self._works(target)]
        failing = [target for target in named if target not in working]
        others: list[Target] = []
        machines = sorted(target.machine for target in named)
        start = hash_of(" ".join(machines)) if named else draw
        for target in self._walk(start, hash_of(first[0]) if first else draw >> 32, after=working):
            if target not in named:
                (others if self._works(target) else failing).append(target)
            if len(others) == count:
                break
        return working + others + _by_turns(failing)[:count]

    async def targets_beside(self, name: str) -> list[Target]:
        """For a file that this node writes: any of its machine's triples, which keeps all disks even."""
        await self._await_triples()
        placed = self._placed
        if not placed.triples_of.get(placed.machine_of.get(name, "")):
            return self.targets([name])
        return self.targets(list(dict.fromkeys([name, *placed.homes_near([name], random.getrandbits(32))])))

    async def _await_triples(self) -> None:
        """Mending takes a moment on many machines, and for a write the last triples will do meanwhile."""
        if len(self._placed.triples) <= _TRIPLES_TRIED:
            await self.placement()
        elif self._placing and self._placing[1].done():
            self._place()

    def _place(self) -> asyncio.Future[Placement]:
        members = self._members
        stored, gone = members.triples, members.absences.record.gone
        inputs = self.version, stored.revision, gone

        async def place(nodes: list[Target]) -> Placement:
            staying = [node for node in nodes if node.name not in gone]
            nodes = staying if len({node.machine for node in staying}) >= COPIES else nodes
            placed = await asyncio.to_thread(Placement, nodes, stored.record.triples)
            if self._placing and self._placing[0] == inputs:
                self._placed = placed
            return placed

        if self._placing is None or self._placing[0] != inputs or _has_failed(self._placing[1]):
            self._placing = inputs, asyncio.ensure_future(place(self.open_nodes()))
        return self._placing[1]

    def _working_triple(self, draw: int) -> list[Target]:
        machines = self._by_machine()
        for triple in itertools.islice(_from(draw, self._placed.triples), _TRIPLES_TRIED):
            nodes = (filter(self._is_quick, _from(draw >> 32, machines.get(name, []))) for name in triple)
            if len(found := [node for its in nodes for node in itertools.islice(its, 1)]) == COPIES:
                return list(_from(draw >> 16, found))
        return []

    def _shun(self, target: Target) -> None:
        self._shunned[target.name] = time.monotonic() + _SHUNNED_FOR

    def _works(self, target: Target) -> bool:
        is_well = self._peers.is_up(target.url) and not self._peers.is_ailing(target.url)
        return is_well and self._shunned.get(target.name, 0) < time.monotonic()

    def _is_quick(self, target: Target) -> bool:
        """A home that merely lags still gets its segments, or repair would have to bring them."""
        return self._works(target) and not self._copier.lags(target.url)

    def _walk(self, start: int, node: int, after: Sequence[Target] = ()) -> Iterator[Target]:
        """The machines in turn. A turn lasts until it has given a node that works. `after` have had one."""
        machines, served = self._by_machine(), dict.fromkeys(target.machine for target in after)
        first_lap = (name for name in _from(start, list(machines)) if name not in served)
        turns: Iterable[Iterator[Target]] = (
            _from(node, machines[name]) for name in itertools.chain(first_lap, served)
        )
        while turns:
            this_lap, turns = turns, []
            for nodes in this_lap:
                for target in nodes:
                    yield target
                    if self._works(target):
                        turns.append(nodes)
                        break

    def _by_machine(self) -> dict[str, list[Target]]:
        if self._known is not self._members.nodes:
            machines = defaultdict(list)
            for node in self._members.nodes.values():
                if not node.draining:
                    machines[node.machine].append(_target(node))
            order = far_apart({name: nodes[0].rack for name, nodes in machines.items()})
            self._known, self._machines = self._members.nodes, {name: machines[name] for name in order}
            self._version += 1
        return self._machines


def hash_of(text: str) -> int:
    return xxh3_64_intdigest(text.encode())


def _has_failed(work: asyncio.Future[T]) -> bool:
    return work.done() and (work.cancelled() or work.exception() is not None)


def _target(node: NodeInfo) -> Target:
    return Target(node.name, node.machine, node.url, node.rack)


def _from(start: int, ring: Sequence[T]) -> Iterator[T]:
    return (ring[(start + step) % len(ring)] for step in range(len(ring)))


def _by_turns(targets: list[Target]) -> list[Target]:
    """One of each machine before a second of any."""
    laps = defaultdict[str, Iterator[int]](itertools.count)
    return sorted(targets, key=lambda target: next(laps[target.machine]))
