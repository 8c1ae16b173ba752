"""Reading files from the nodes that hold them, without waiting for a slow one."""

import asyncio
import random
import time
from collections import defaultdict, deque
from collections.abc import Awaitable, Callable, Iterable, Sequence
from functools import partial
from typing import TypeVar

from msgspec.structs import replace

from medoid.errors import Unavailable
from medoid.net.loops import all_of
from medoid.net.peers import Peers
from medoid.net.wire import Bytes
from medoid.node.file_calls import READ, FileRef, Read

T = TypeVar("T")
Sections = tuple[int, ...] | None

_LOOK_AGAIN = 0.1
_SLOW_RATE = 10e6  # bytes a second below which a transfer counts as stuck


def patience(size: float) -> float:
    """Seconds after which a transfer is also tried elsewhere."""
    return 0.5 + size / _SLOW_RATE


def deadline(size: float) -> float:
    """Seconds after which a transfer is given up."""
    return 20 * patience(size)


class Hedges:
    """Tries a slow call on a second node too, but only a few calls at a time.

    When one node is slow that is enough. When all are, a timer alone would multiply the load that slows them.
    """

    def __init__(self, at_once: int) -> None:
        self._free = at_once

    async def first_answer(self, attempts: Iterable[Callable[[], Awaitable[T]]], wait: float, what: str) -> T:
        """Start each attempt when the last has failed or has run for `wait` seconds, until one succeeds."""
        waiting = deque(attempts)
        running: set[asyncio.Task[T]] = set()
        failures: list[str] = []
        taken, due = 0, time.monotonic()
        try:
            while waiting or running:
                room = len(running) <= taken
                if waiting and (room or (self._free and time.monotonic() >= due)):
                    if not room:
                        self._free, taken = self._free - 1, taken + 1
                    running.add(task := asyncio.ensure_future(waiting.popleft()()))
                    task.add_done_callback(lambda task: task.cancelled() or task.exception())
                    due = time.monotonic() + wait
                    continue
                timeout = max(due - time.monotonic(), _LOOK_AGAIN) if waiting else None
                done, running = await asyncio.wait(
                    running, timeout=timeout, return_when=asyncio.FIRST_COMPLETED
                )
                for task in done:
                    try:
                        return task.result()
                    except Unavailable as error:
                        failures.append(str(error))
        finally:
            self._free += taken
            for task in running:
                task.cancel()
        raise Unavailable(f"{what}: {'; '.join(failures[:3]) or 'no node holds it'}"[:1000])


_reads = Hedges(2)


def lay_out(parts: Iterable[Bytes]) -> list[Bytes]:
    """Parts for a bulk body, padded so that `cut` finds each one aligned."""
    return [piece for part in parts for piece in (part, bytes(-len(part) % 8))]


def cut(bulk: memoryview, sizes: Iterable[int]) -> list[memoryview]:
    parts, start = [], 0
    for size in sizes:
        parts.append(bulk[start : start + size])
        start += size + -size % 8
    return parts


async def fetch(peers: Peers, file: FileRef, sections: Sections = None) -> list[memoryview]:
    """Verified sections of a file, from any holder."""

    async def ask(url: str) -> list[memoryview]:
        return (await _ask(peers, url, [file], sections, file.size))[0]

    urls = sorted(random.sample(file.urls, len(file.urls)), key=lambda url: not peers.is_up(url))
    attempts = (partial(ask, url) for url in urls)
    return await _reads.first_answer(attempts, patience(file.size), f"file {file.name} cannot be read")


async def fetch_many(
    peers: Peers, files: Sequence[FileRef], sections: Sections, size: float
) -> list[list[memoryview]]:
    """The same sections, about `size` bytes in all, of many files, with one call to each node."""
    groups: defaultdict[str, list[FileRef]] = defaultdict(list)
    turn = random.randrange(6)  # files with the same holders go to the same one of them
    for file in files:
        up = sorted(url for url in file.urls if peers.is_up(url))
        groups[up[turn % len(up)] if up else ""].append(file)

    async def read(url: str, group: list[FileRef]) -> list[list[memoryview]]:
        if not url:
            return await all_of(fetch(peers, file, sections) for file in group)
        others = [replace(file, urls=tuple(other for other in file.urls if other != url)) for file in group]
        attempts = [
            partial(_ask, peers, url, group, sections, size),
            partial(fetch_many, peers, others, sections, size),
        ]
        return await _reads.first_answer(attempts, patience(size), "a batch cannot be read")

    found: dict[FileRef, list[memoryview]] = {}
    for group, parts in zip(groups.values(), await all_of(map(read, groups, groups.values())), strict=True):
        found.update(zip(group, parts, strict=True))
    return [found[file] for file in files]


async def _ask(
    peers: Peers, url: str, files: Sequence[FileRef], sections: Sections, size: float
) -> list[list[memoryview]]:
    message = Read([(file.name, file.digest) for file in files], sections)
    sizes, bulk = await peers.fetch(url, READ, message, timeout=deadline(size))
    parts = iter(cut(bulk, (size for of_file in sizes for size in of_file)))
    return [[next(parts) for _ in of_file] for of_file in sizes]
