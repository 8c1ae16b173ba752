"""Writing and reading replicated files from a coordinator."""

import asyncio
import contextlib
import random
from collections.abc import Awaitable, Callable, Iterable, Mapping, Sequence
from functools import partial
from typing import TypeVar

from msgspec.structs import replace

from medoid.catalog.clock import Clock
from medoid.catalog.data import File
from medoid.coordinator.context import Context
from medoid.coordinator.data.replicas.targets import Chooser
from medoid.coordinator.safety import Domains
from medoid.errors import Error, Unavailable
from medoid.net.hedging import Hedges
from medoid.protocol.copies import COPIES, QUORUM, copies_of, send_copy
from medoid.protocol.fetching import deadline, fetch, patience
from medoid.protocol.files import (
    ANY_STAMP,
    COPY,
    REMOVE,
    SPREAD,
    TAKE_IN,
    Copy,
    FileRef,
    Put,
    Remove,
    Spread,
    TakeIn,
    Taken,
    Target,
)
from medoid.storage.container import Bytes, Packed, pack
from medoid.storage.preparing import ArrowRows, Shape

T = TypeVar("T")

_GROWTH = 2  # of a batch over its request. One that unfolds further must first pass its quota
_INTAKE_TRIPLES = 11
_BULK_INTAKE_TRIPLES = 40  # if there are the boxes: past a few dozen, more nodes help only with more links
_RELAYED = 1 << 20
_PACKED_INLINE = 1 << 20


class Replicas(Chooser):
    def __init__(self, context: Context, clock: Clock) -> None:
        super().__init__(context)
        self._clock = clock
        self._relays = Hedges(4)
        self._removals: set[asyncio.Task[None]] = set()

    @property
    def domains(self) -> Domains:
        return self._members.domains

    def ref(self, file: File) -> FileRef:
        nodes = self._members.nodes
        urls = tuple(nodes[n].url for n in file.holders if n in nodes)
        return FileRef(file.name, file.size, file.digest, urls, shift=file.shift)

    async def know(self, files: Iterable[File]) -> None:
        """Learn of holders that joined a moment ago."""
        if any(name not in self._members.nodes for file in files for name in file.holders):
            await self._members.refresh()

    async def write_batch(self, uid: str, file: Packed, stamp: int, only_deletes: bool = False) -> File:
        name = self._clock.new_name("batch")
        put = Put(name, file.digest, stamp, use_reserve=False, only_deletes=only_deletes)
        return await self._write(put, file.data, await self._intake(uid, len(file.data)))

    async def hand_over(self, uid: str, rows: ArrowRows, shape: Shape, stamp: int) -> Taken | None:
        """Have a node check the rows and write their batch. None if that is left to the caller after all."""
        size = len(rows.body)
        targets = await self._intake(uid, size)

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
        domains, answers = self.domains, self._peers.answers
        if not 0 < (copies := domains.copies(file.holders)) < COPIES:
            return file
        able = [
            each for each in self._walk(random.getrandbits(32), random.getrandbits(32)) if answers(each.url)
        ]
        if domains.copies(each.name for each in able) < COPIES:  # a drain must not cost the file a copy
            leaving = (node for node in self._members.nodes.values() if node.draining and answers(node.url))
            able += (Target(node.name, node.machine, node.url, node.rack) for node in leaving)
        others = [
            each for each in able if each not in tried and domains.copies([*file.holders, each.name]) > copies
        ]
        send = partial(self._copy_to, Copy(self.ref(file), stamp, use_reserve))
        return replace(file, holders=file.holders + await self._copier.add(send, file.size, others))

    async def restamped(self, batch: File, stamp: int) -> File:
        """A new batch whose first stamp was given up, with holders that have verified it under this one."""
        targets = self.targets(batch.holders)
        send = partial(self._copy_to, Copy(self.ref(batch), stamp, use_reserve=False))
        holders = await self._copier.write(send, batch.size, targets, COPIES)
        return await self.completed(replace(batch, holders=holders), stamp, targets, use_reserve=False)

    async def scatter(self, file: File, stamp: int, machines: int) -> None:
        """Have a new file on so many machines, or on all that take it. These copies are not listed."""
        if machines > len(file.holders):
            targets = list(self._walk(random.getrandbits(32), random.getrandbits(32)))
            send = partial(self._copy_to, Copy(self.ref(file), stamp))
            await self._copier.write(send, file.size, targets, machines)

    async def copy_to_some(self, file: File, stamp: int, targets: Sequence[Target], machines: int) -> bool:
        """Whether so many of their machines have a new file afterwards. Nor are those copies listed."""
        if sum(target.name in file.holders for target in targets) >= machines:
            return True
        send = partial(self._copy_to, Copy(self.ref(file), stamp))
        if machines < QUORUM:
            return bool(await self._copier.add(send, file.size, targets))
        with contextlib.suppress(Unavailable):
            return len(await self._copier.write(send, file.size, targets, machines)) >= machines
        return False

    async def _copy_to(self, order: Copy, target: Target) -> None:
        await self._peers.call(target.url, COPY, order, (), 2 * deadline(order.file.size))

    def remove_soon(self, by_node: Mapping[str, list[str]]) -> None:
        """Give back the room of files that nothing can need any more, without the usual grace."""

        async def remove(url: str, names: list[str]) -> None:
            with contextlib.suppress(Error):  # garbage collection finds what is left
                await self._peers.call(url, REMOVE, Remove(names, ANY_STAMP))

        for holder, names in by_node.items():
            if node := self._members.nodes.get(holder):
                self._removals.add(task := asyncio.create_task(remove(node.url, names)))
                task.add_done_callback(self._removals.discard)

    async def write(self, kind: str, data: Bytes, stamp: int, apart_from: Sequence[str] = ()) -> File:
        """Plain bytes as a file. The machines of the nodes `apart_from` are its last choice."""
        file = pack([data]) if len(data) <= _PACKED_INLINE else await asyncio.to_thread(pack, [data])
        await self._await_triples()
        last = self.domains.machines(apart_from)
        targets = sorted(self.targets(), key=lambda each: (not self._works(each), each.machine in last))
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

    async def _intake(self, uid: str, size: int) -> list[Target]:
        """One of a few fixed triples, so that a seal has few nodes to pull from."""
        await self._await_triples()
        count = _INTAKE_TRIPLES
        if size > _RELAYED:
            boxes = len({node.box for node in self._members.nodes.values()})
            count = max(count, min(boxes // COPIES, _BULK_INTAKE_TRIPLES))
        return self.targets(key=f"{uid} {random.randrange(count)}")

    def _shun_missing(self, targets: list[Target], holders: Sequence[str]) -> None:
        for target in targets[:COPIES]:
            if target.name not in holders:
                self._shun(target)
