"""A node's files as the event loop sees them: its own disk first, then the other holders."""

import asyncio
import contextlib
import logging
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any, TypeVar

from medoid.errors import Unavailable
from medoid.net.loops import all_of
from medoid.net.peers import Peers
from medoid.node.config import NodeConfig
from medoid.protocol.copies import send_copy, write_copies
from medoid.protocol.fetching import Sections, fetch
from medoid.protocol.files import FileRef, Put, Spread, Target
from medoid.storage.container import Container
from medoid.storage.disk import Disk

log = logging.getLogger(__name__)
T = TypeVar("T")


class Shelf:
    def __init__(self, config: NodeConfig, peers: Peers) -> None:
        self.disk = Disk(config.data_dir / "files")
        self.peers = peers
        self._name = config.name
        # Threads of their own, so that an insert's fsync never queues behind a merge or a task.
        self._writers = ThreadPoolExecutor(16, "write")
        self._workers = ThreadPoolExecutor(4, "files")

    async def work(self, function: Callable[..., T], *arguments: Any) -> T:
        """Run something that reads or computes off the event loop."""
        return await asyncio.get_running_loop().run_in_executor(self._workers, function, *arguments)

    async def put(self, put: Put, data: memoryview) -> None:
        def write() -> None:
            Container.over(data, put.digest).verify()
            self.disk.write(put.name, put.stamp, data, put.use_reserve)

        await asyncio.get_running_loop().run_in_executor(self._writers, write)

    async def spread(self, order: Spread, data: memoryview) -> list[str]:
        async def send(target: Target) -> None:
            if target.name == self._name:
                return await self.put(order.put, data)
            await send_copy(self.peers, order.put, data, target)

        targets = sorted(order.targets, key=lambda target: not self.peers.is_up(target.url))
        return list(await write_copies(send, len(data), targets))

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
