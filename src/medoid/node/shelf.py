"""A node's files as the event loop sees them: its own disk first, then the other holders."""

import asyncio
import contextlib
import logging
import random
from collections.abc import AsyncIterator, Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any, TypeVar

from medoid.errors import Unavailable
from medoid.net.loops import all_of
from medoid.net.peers import Peers
from medoid.net.wire import SLICE, Arriving
from medoid.node.config import NodeConfig
from medoid.protocol.copies import Copier, copies_of, send_copy
from medoid.protocol.fetching import Sections, deadline, fetch
from medoid.protocol.files import READ_PART, FileRef, Put, ReadPart, Spread, Target
from medoid.storage.container import Container, repack
from medoid.storage.disk import Disk, Opened
from medoid.storage.drafts import Draft

log = logging.getLogger(__name__)
T = TypeVar("T")

_PART = 4 * SLICE


class Shelf:
    def __init__(self, config: NodeConfig, peers: Peers) -> None:
        self.disk = Disk(config.data_dir / "files")
        self.peers = peers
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
                self.disk.write(put.name, put.stamp, data, put.use_reserve)

        await self._write(write)

    async def receive(self, put: Put, arriving: Arriving) -> None:
        with await self._write(self.disk.draft, arriving.size, put.use_reserve) as draft:
            async for data in arriving.slices(deadline(_PART)):  # no purge sees a draft
                await self._write(draft.append, data)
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

    @contextlib.asynccontextmanager
    async def opened(self, files: Sequence[FileRef]) -> AsyncIterator[list[Opened]]:
        """Each file on this node's disk, if only for the length of the block."""
        async with contextlib.AsyncExitStack() as stack:

            async def open_one(file: FileRef) -> Opened:
                if self.disk.has(file.name):
                    with _logged():
                        return await self.work(self.disk.open, file.name, file.digest)
                draft = await stack.enter_async_context(self.downloaded(file))
                return await self.work(lambda: Opened(draft.container(file.digest), draft.map()))

            yield [await open_one(file) for file in files]

    async def spread(self, order: Spread, data: memoryview | Draft) -> list[str]:
        async def send(target: Target) -> None:
            if target.name == self._name:
                return await self.put(order.put, data)
            await send_copy(self.peers, order.put, data, target)

        targets = sorted(order.targets, key=lambda target: not self.peers.is_up(target.url))
        return list(await self._copier.write(send, len(data), targets, copies_of(order.put.name)))

    async def read(self, files: Sequence[FileRef], sections: Sections = None) -> list[list[memoryview]]:
        """Verified sections of each file, in memory of their own."""
        return await self._load(
            files, sections, lambda file: self.disk.read(file.name, file.digest, sections)
        )

    async def map(self, files: Sequence[FileRef]) -> tuple[list[list[memoryview]], list[Container]]:
        """Verified sections of each file, and the containers of those that the disk could still change."""
        mapped = []

        def map_one(file: FileRef) -> list[memoryview]:
            container, sections = self.disk.map(file.name, file.digest)
            mapped.append(container)
            return sections

        return await self._load(files, None, map_one), mapped

    async def _load(
        self, files: Sequence[FileRef], sections: Sections, local: Callable[[FileRef], list[memoryview]]
    ) -> list[list[memoryview]]:
        found: dict[FileRef, list[memoryview]] = {}

        def read_own() -> None:
            for file in own:
                with _logged():
                    found[file] = local(file)

        if own := [file for file in files if self.disk.has(file.name)]:
            await self.work(read_own)
        lacking = [file for file in files if file not in found]
        found.update(zip(lacking, await all_of(fetch(self.peers, f, sections) for f in lacking), strict=True))
        return [found[file] for file in files]


@contextlib.contextmanager
def _logged() -> Iterator[None]:
    try:
        yield
    except Unavailable as error:
        log.warning("%s", error)
