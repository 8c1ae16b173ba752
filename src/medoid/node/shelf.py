"""A node's files as the event loop sees them: its own disk first, then the other holders."""

import asyncio
import contextlib
import logging
import random
from collections.abc import AsyncIterator, Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any, TypeVar

from medoid.errors import Unavailable
from medoid.net.peers import Peers
from medoid.net.wire import SLICE, Arriving
from medoid.node.config import NodeConfig
from medoid.node.fetched import Fetched
from medoid.protocol.copies import Copier, copies_of, send_copy
from medoid.protocol.fetching import deadline, fetch
from medoid.protocol.files import READ_PART, FileRef, Put, ReadPart, Spread, Target
from medoid.storage.container import Container, repack
from medoid.storage.disk import Disk
from medoid.storage.drafts import Draft
from medoid.storage.sorted_rows import SortedRows

log = logging.getLogger(__name__)
T = TypeVar("T")

_PART = 4 * SLICE


class Shelf:
    def __init__(self, config: NodeConfig, peers: Peers) -> None:
        self.disk = Disk(config.data_dir / "files")
        self.peers = peers
        self.slices: dict[object, SortedRows] = {}
        """Small ranges of other nodes' files that were fetched lately."""
        self.cache: Fetched | None = None
        """In place of those, on a compute-only node."""
        self._name = config.name
        self._copier = Copier(peers)
        # Threads of their own, so that an insert's fsync never queues behind a merge or a task.
        self._writers = ThreadPoolExecutor(16, "write")
        self._workers = ThreadPoolExecutor(4, "files")

    async def work(self, function: Callable[..., T], *arguments: Any) -> T:
        """Run something that reads or computes off the event loop."""
        return await asyncio.get_running_loop().run_in_executor(self._workers, function, *arguments)

    async def _write(self, function: Callable[..., T], *arguments: Any) -> T:
        return await asyncio.get_running_loop().run_in_executor(self._writers, function, *arguments)

    async def put(self, put: Put, data: memoryview | Draft) -> None:
        def write() -> None:
            if isinstance(data, Draft):
                data.container(put.digest).verify()
                self.disk.adopt(put.name, put.stamp, data)
            else:
                Container.over(data, put.digest).verify()
                self.disk.write(put.name, put.stamp, data, put.use_reserve, put.only_deletes)

        await self._write(write)

    async def receive(self, put: Put, arriving: Arriving) -> None:
        with await self._write(self.disk.draft, arriving.size, put.use_reserve, put.only_deletes) as draft:
            async for chunks in arriving.slices(_PART, deadline(_PART)):  # no purge sees a draft
                await self._write(draft.append, *chunks)
            await self.put(put, draft)

    @contextlib.asynccontextmanager
    async def downloaded(self, file: FileRef) -> AsyncIterator[Draft]:
        """A verified copy from another holder."""
        urls = sorted(random.sample(file.urls, len(file.urls)), key=lambda url: not self.peers.is_up(url))
        for url in urls:
            with await self._write(self.disk.draft, file.size) as draft:
                if await self._download(file, url, draft):
                    yield draft
                    return
        # Release 0.3.0 sends a file only whole. Otherwise this fails too, and says why.
        with await self._write(self.disk.draft, file.size) as draft:
            packed = await self.work(repack, await fetch(self.peers, file), file.digest)
            await self._write(draft.append, packed.data)
            del packed
            yield draft

    async def _download(self, file: FileRef, url: str, draft: Draft) -> bool:
        """False if that holder fails. A failure of this disk is raised."""
        for offset in range(0, file.size, _PART):
            part = ReadPart(file.name, file.digest, offset, _PART)
            try:
                _, data = await self.peers.fetch(
                    url, READ_PART, part, (), deadline(_PART if offset else file.size)
                )
            except Unavailable as error:
                log.warning("%s", error)
                return False
            await self._write(draft.append, data)
        with _logged():
            await self.work(lambda: draft.container(file.digest).verify())
            return True
        return False

    async def spread(self, order: Spread, data: memoryview | Draft) -> list[str]:
        async def send(target: Target) -> None:
            if target.name == self._name:
                return await self.put(order.put, data)
            await send_copy(self.peers, order.put, data, target)

        targets = sorted(order.targets, key=lambda target: not self.peers.is_up(target.url))
        return list(await self._copier.write(send, len(data), targets, copies_of(order.put.name)))

    async def read(self, file: FileRef) -> list[memoryview]:
        """Its verified sections, in memory of their own."""
        if self.disk.has(file.name):
            with _logged():
                return await self.work(self.disk.read, file.name, file.digest)
        return await fetch(self.peers, file)


@contextlib.contextmanager
def _logged() -> Iterator[None]:
    try:
        yield
    except Unavailable as error:
        log.warning("%s", error)
