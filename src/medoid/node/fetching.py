"""Reading files from the nodes that hold them, without waiting for a slow one."""

import asyncio
import random
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable, Sequence
from functools import partial
from typing import TypeVar

from medoid.errors import Unavailable
from medoid.net.peers import Peers
from medoid.net.wire import Bytes
from medoid.node.file_calls import READ, FileRef, Read

T = TypeVar("T")
Sections = tuple[int, ...] | None

_SLOW_RATE = 10e6  # bytes a second below which a transfer counts as stuck


def patience(size: float) -> float:
    """Seconds after which a transfer is also tried elsewhere."""
    return 0.5 + size / _SLOW_RATE


def deadline(size: float) -> float:
    """Seconds after which a transfer is given up."""
    return 20 * patience(size)


async def all_of(work: Iterable[Awaitable[T]]) -> list[T]:
    """Like `asyncio.gather`, but one failure cancels the rest."""
    tasks = [asyncio.ensure_future(item) for item in work]
    try:
        return await asyncio.gather(*tasks)
    finally:
        for task in tasks:
            task.cancel()


async def first_answer(attempts: Iterable[Callable[[], Awaitable[T]]], wait: float, what: str) -> T:
    """Start each attempt when the last has failed or has run for `wait` seconds, until one succeeds."""
    waiting = iter(attempts)
    running: set[asyncio.Task[T]] = set()
    failures: list[str] = []
    try:
        while True:
            if attempt := next(waiting, None):
                running.add(task := asyncio.ensure_future(attempt()))
                task.add_done_callback(lambda task: task.cancelled() or task.exception())
            if not running:
                raise Unavailable(f"{what}: {'; '.join(failures[:3]) or 'no node holds it'}"[:1000])
            done, running = await asyncio.wait(
                running, timeout=wait if attempt else None, return_when=asyncio.FIRST_COMPLETED
            )
            for task in done:
                try:
                    return task.result()
                except Unavailable as error:
                    failures.append(str(error))
    finally:
        for task in running:
            task.cancel()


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
    return await first_answer(attempts, patience(file.size), f"file {file.name} cannot be read")


async def fetch_many(
    peers: Peers, files: Sequence[FileRef], sections: Sections, size: float
) -> list[list[memoryview]]:
    """The same sections, about `size` bytes in all, of many files, with one call to each node."""
    groups: defaultdict[str, list[FileRef]] = defaultdict(list)
    for file in files:
        groups[next((url for url in file.urls if peers.is_up(url)), "")].append(file)

    async def read(url: str, group: list[FileRef]) -> list[list[memoryview]]:
        together = partial(_ask, peers, url, group, sections, size)
        singly = partial(all_of, (fetch(peers, file, sections) for file in group))
        return await first_answer([together, singly] if url else [singly], patience(size), "a read failed")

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
