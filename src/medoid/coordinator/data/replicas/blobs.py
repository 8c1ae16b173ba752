"""Replicated bytes under logical names, such as a job's result."""

import contextlib
from collections.abc import AsyncIterator, Mapping, Sequence
from functools import partial

from medoid.catalog.clock import Clock, floor_allows
from medoid.catalog.data import BLOBS, File
from medoid.catalog.etcd import Compare, Etcd, Op
from medoid.coordinator.data.replicas.files import Replicas
from medoid.errors import NotFound
from medoid.net.loops import all_of
from medoid.protocol.files import FileRef
from medoid.storage.container import Bytes


class Blobs:
    def __init__(self, store: Etcd, clock: Clock, replicas: Replicas) -> None:
        self._etcd = store
        self._clock = clock
        self._replicas = replicas

    async def put(self, name: str, data: Bytes, kind: str = "blob") -> FileRef:
        """Store the bytes durably unless the name is taken, and return the file that has the name."""
        file = await self.put_if((), name, data, kind)
        assert file
        return await self._ref(file)

    async def put_if(
        self, when: Sequence[Compare], name: str, data: Bytes, kind: str = "blob"
    ) -> File | None:
        """As `put`, and None only if `when` does not hold. A file that comes too late is written again."""
        while True:
            async with self._clock.stamp() as stamp:
                file = await self._replicas.write(kind, data, stamp)
                outcome = await self._etcd.txn(
                    [BLOBS.absent(name), floor_allows(stamp), *when],
                    [BLOBS.put(name, file)],
                    [BLOBS.read(name)],
                )
            if outcome.succeeded:
                return file
            if winner := BLOBS.one(outcome.reads[0]):
                return winner.record
            if when and not (await self._etcd.txn(when, ())).succeeded:
                return None
            await self._clock.refresh()

    @contextlib.asynccontextmanager
    async def staged(
        self, blobs: Mapping[str, Bytes], kind: str = "blob", lease: int = 0
    ) -> AsyncIterator[tuple[list[Compare], list[Op]]]:
        """Write the bytes, and give what a transaction needs to name them. Otherwise they are garbage."""
        async with self._clock.stamp() as stamp:
            files = await all_of(self._replicas.write(kind, data, stamp) for data in blobs.values())
            yield (
                [floor_allows(stamp)] if blobs else [],
                list(map(partial(BLOBS.put, lease=lease), blobs, files)),
            )

    async def find(self, name: str) -> FileRef | None:
        stored = await BLOBS.get(self._etcd, name)
        return await self._ref(stored.record) if stored else None

    async def read(self, name: str) -> memoryview:
        stored = await BLOBS.get(self._etcd, name)
        if stored is None:
            raise NotFound(f"nothing is stored under {name!r}")
        return await self._replicas.read(stored.record)

    async def _ref(self, file: File) -> FileRef:
        await self._replicas.know([file])
        return self._replicas.ref(file)
