"""Writing and reading replicated files from a coordinator, and choosing their nodes."""

import asyncio
import itertools
import random
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable, Iterator, Sequence
from functools import partial
from typing import TypeVar

from msgspec.structs import replace
from xxhash import xxh3_64_intdigest

from medoid.catalog.clock import Clock
from medoid.catalog.data import File
from medoid.coordinator.context import Context
from medoid.coordinator.data.homes import Homes, deal, fingerprint
from medoid.coordinator.data.spreading import far_apart
from medoid.errors import Unavailable
from medoid.net.hedging import Hedges
from medoid.protocol.copies import COPIES, Copier, copies_of, send_copy
from medoid.protocol.fetching import deadline, fetch, patience
from medoid.protocol.files import COPY, SPREAD, TAKE_IN, Copy, FileRef, Put, Spread, TakeIn, Taken, Target
from medoid.protocol.nodes import NodeInfo
from medoid.storage.container import Bytes, Packed, pack
from medoid.storage.preparing import ArrowRows, Shape

T = TypeVar("T")

_GROWTH = 2  # of a batch over its request. One that unfolds further must first pass its quota
_INTAKE_NODES = 33
_BULK_INTAKE_NODES = 120  # but only one on each box: past a few dozen, more nodes help only with more links
_SPARES = 8
_SHUNNED_FOR = 5.0
_RELAYED = 1 << 20
_PACKED_INLINE = 1 << 20


class Replicas:
    def __init__(self, context: Context, clock: Clock) -> None:
        self._members = context.members
        self._peers = context.peers
        self._clock = clock
        self._known: dict[str, NodeInfo] | None = None
        self._machines: list[list[Target]] = []
        self._version = 0
        self._copier = Copier(context.peers)
        self._relays = Hedges(4)
        self._shunned: dict[str, float] = {}

    @property
    def version(self) -> int:
        """Changes whenever the members do."""
        self._by_machine()
        return self._version

    def ref(self, file: File) -> FileRef:
        nodes = self._members.nodes
        return FileRef(
            file.name, file.size, file.digest, tuple(nodes[n].url for n in file.holders if n in nodes)
        )

    async def know(self, files: Iterable[File]) -> None:
        """Learn of holders that joined a moment ago."""
        if any(name not in self._members.nodes for file in files for name in file.holders):
            await self._members.refresh()

    def open_nodes(self) -> list[Target]:
        """The nodes that may be given files, whether up or not."""
        return [target for machine in self._by_machine() for target in machine]

    async def homes(self, uid: str, old: Sequence[Homes]) -> tuple[list[Homes], str]:
        """The homes of a collection's partitions, given those that they have, and its `placed_on`."""
        if not (nodes := self.open_nodes()):
            raise Unavailable("the cluster has no node that takes files")
        return await asyncio.to_thread(deal, old, nodes, uid), fingerprint(nodes)

    def targets(
        self, first: Iterable[str] = (), key: str | None = None, count: int = _SPARES
    ) -> list[Target]:
        """The named nodes and `count` others on as many machines as can be, those that work first.

        The others are the same for the same `key`, as far as they work.
        """
        nodes = self._members.nodes
        named = [_target(nodes[name]) for name in first if name in nodes and self._is_open(nodes[name])]
        working = [target for target in named if self._works(target)]
        failing = [target for target in named if target not in working]
        others: list[Target] = []
        for target in self._walk(random.getrandbits(64) if key is None else xxh3_64_intdigest(key.encode())):
            if target not in named:
                (others if self._works(target) else failing).append(target)
            if len(others) == count:
                break
        return working + others + _by_turns(failing)[:count]

    async def write_batch(self, uid: str, file: Packed, stamp: int) -> File:
        put = Put(self._clock.new_name("batch"), file.digest, stamp, use_reserve=False)
        return await self._write(put, file.data, self._intake(uid, len(file.data)))

    async def hand_over(self, uid: str, rows: ArrowRows, shape: Shape, stamp: int) -> Taken | None:
        """Have a node check the rows and write their batch. None if that is left to the caller after all."""
        size = len(rows.body)
        targets = self._intake(uid, size)

        def ask(target: Target) -> Awaitable[Taken | None]:
            order = TakeIn(
                shape=shape,
                id_column=rows.id_column,
                vector_column=rows.vector_column,
                name=self._clock.new_name("batch"),
                stamp=stamp,
                targets=targets,
                most=_GROWTH * size,
            )
            return self._peers.call(target.url, TAKE_IN, order, [rows.body], 2 * deadline(size))

        if not (taken := await self._through_one(ask, size, targets)):
            return None
        self._shun_missing(targets, taken.holders)
        file = File(taken.name, taken.size, taken.digest, taken.holders)
        return replace(taken, holders=(await self.completed(file, stamp, targets, use_reserve=False)).holders)

    async def completed(
        self, file: File, stamp: int, tried: Sequence[Target], use_reserve: bool = True
    ) -> File:
        """A new file with its third copy, if any node can take one. Its writer knew only of those `tried`."""
        if not 0 < len(file.holders) < COPIES:
            return file
        held = {target.machine for target in tried if target.name in file.holders}
        others = [
            target
            for target in self._walk(random.getrandbits(64))
            if target.machine not in held and target not in tried and self._peers.answers(target.url)
        ]
        order = Copy(self.ref(file), stamp, use_reserve)

        async def send(target: Target) -> None:
            await self._peers.call(target.url, COPY, order, (), 2 * deadline(file.size))

        return replace(file, holders=file.holders + await self._copier.add(send, file.size, others))

    async def write(self, kind: str, data: Bytes, stamp: int) -> File:
        """Plain bytes as a file."""
        file = pack([data]) if len(data) <= _PACKED_INLINE else await asyncio.to_thread(pack, [data])
        targets = self.targets()
        return await self._write(Put(self._clock.new_name(kind), file.digest, stamp), file.data, targets)

    async def read(self, file: File) -> memoryview:
        await self.know([file])
        return (await fetch(self._peers, self.ref(file)))[0]

    async def _write(self, put: Put, data: memoryview, targets: list[Target]) -> File:
        async def send(target: Target) -> None:
            try:
                await send_copy(self._peers, put, data, target)
            except Unavailable:
                self._shun(target)
                raise

        if len(data) > _RELAYED:
            holders = await self._relay(put, data, targets)
        else:
            holders = await self._copier.write(send, len(data), targets, copies_of(put.name))
        self._shun_missing(targets, holders)
        file = File(put.name, len(data), put.digest, holders)
        return await self.completed(file, put.stamp, targets, put.use_reserve)

    async def _relay(self, put: Put, data: memoryview, targets: list[Target]) -> tuple[str, ...]:
        """Send a large file once, and let that node send the other copies: a coordinator has one link."""

        def ask(target: Target) -> Awaitable[list[str]]:
            return self._peers.call(target.url, SPREAD, Spread(put, targets), [data], 2 * deadline(len(data)))

        return tuple(await self._through_one(ask, len(data), targets))

    async def _through_one(
        self, ask: Callable[[Target], Awaitable[T]], size: int, targets: list[Target]
    ) -> T:
        first = random.sample(targets[:COPIES], len(targets[:COPIES]))
        first.sort(key=lambda target: not self._works(target))
        attempts = (partial(ask, target) for target in first)
        return await self._relays.first_answer(attempts, 2 * patience(size), "the write failed")

    def _intake(self, uid: str, size: int) -> list[Target]:
        count = _INTAKE_NODES
        if size > _RELAYED:
            boxes = len({node.box for node in self._members.nodes.values()})
            count = max(count, min(boxes, _BULK_INTAKE_NODES))
        targets = self.targets(key=uid, count=count)
        # The intake nodes form fixed threes, so that at a seal each partition pulls from one of each three.
        start = COPIES * random.randrange(max(1, sum(map(self._works, targets)) // COPIES))
        return sorted(targets[start:] + targets[:start], key=lambda target: not self._works(target))

    def _shun_missing(self, targets: list[Target], holders: Sequence[str]) -> None:
        for target in targets[:COPIES]:
            if target.name not in holders:
                self._shun(target)

    def _shun(self, target: Target) -> None:
        self._shunned[target.name] = time.monotonic() + _SHUNNED_FOR

    def _works(self, target: Target) -> bool:
        return self._peers.is_up(target.url) and self._shunned.get(target.name, 0) < time.monotonic()

    def _is_open(self, node: NodeInfo) -> bool:
        return not node.draining

    def _walk(self, start: int) -> Iterator[Target]:
        """The machines in turn. A turn lasts until it has given a node that works."""
        turns: Iterable[Iterator[Target]] = (
            _from(start >> 32, machine) for machine in _from(start, self._by_machine())
        )
        while turns:
            this_lap, turns = turns, []
            for nodes in this_lap:
                for target in nodes:
                    yield target
                    if self._works(target):
                        turns.append(nodes)
                        break

    def _by_machine(self) -> list[list[Target]]:
        if self._known is not self._members.nodes:
            machines = defaultdict(list)
            for node in self._members.nodes.values():
                if self._is_open(node):
                    machines[node.machine].append(_target(node))
            self._known, self._machines = self._members.nodes, [machines[m] for m in far_apart(machines)]
            self._version += 1
        return self._machines


def _target(node: NodeInfo) -> Target:
    return Target(node.name, node.machine, node.url)


def _from(start: int, ring: Sequence[T]) -> Iterator[T]:
    return (ring[(start + step) % len(ring)] for step in range(len(ring)))


def _by_turns(targets: list[Target]) -> list[Target]:
    """One of each machine before a second of any."""
    laps = defaultdict[str, Iterator[int]](itertools.count)
    return sorted(targets, key=lambda target: next(laps[target.machine]))
