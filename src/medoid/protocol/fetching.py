"""Reading files from the nodes that hold them, without waiting for a slow one."""

import asyncio
import random
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable, Mapping, Sequence
from functools import cache, partial
from typing import TypeVar

import pyarrow as pa

from medoid.errors import Unavailable
from medoid.net.hedging import Hedges
from medoid.net.loops import all_of
from medoid.net.peers import Peers
from medoid.net.wire import Bytes, M, R, Rpc
from medoid.protocol.files import READ, ROWS, SLICES, FileRef, Read, Rows, Slices
from medoid.rows.ipc import decode_table
from medoid.rows.placement import Span
from medoid.rows.ragged import Ragged
from medoid.storage.sorted_rows import SortedRows

Sections = tuple[int, ...] | None
T = TypeVar("T")

_PIECES_AT_ONCE = 4
_SLOW_RATE = 10e6  # bytes a second below which a transfer counts as stuck


def patience(size: float) -> float:
    """Seconds after which a transfer is also tried elsewhere."""
    return 0.5 + size / _SLOW_RATE


def deadline(size: float) -> float:
    """Seconds after which a transfer is given up."""
    return 20 * patience(size)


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

    urls = sorted(random.sample(file.urls, len(file.urls)), key=peers.rank)
    attempts = (partial(ask, url) for url in urls)
    return await _reads.first_answer(attempts, patience(file.size), f"file {file.name} cannot be read")


async def by_holder(
    peers: Peers,
    holders: dict[int, tuple[str, ...]],
    ask: Callable[[str, list[int]], Awaitable[dict[int, T]]],
    size: float,
    what: Callable[[int], str],
    turn: int | None = None,
) -> dict[int, T]:
    """Ask about numbered things, about `size` bytes in all, with one `ask(url, numbers)` for each node.

    `turn` says which of the holders that work is asked first. By default it is drawn.
    """
    groups: defaultdict[str, list[int]] = defaultdict(list)
    drawn = random.randrange(6)  # things with the same holders go to the same one of them

    @cache
    def chosen(urls: tuple[str, ...]) -> str:
        best = min(map(peers.rank, urls), default=None)
        up = [url for url in urls if peers.rank(url) == best]
        return sorted(up)[drawn % len(up)] if turn is None else up[turn % len(up)]

    for number, urls in holders.items():
        if not urls:
            raise Unavailable(f"{what(number)} has no other holder")
        groups[chosen(urls)].append(number)

    async def read(url: str, group: list[int]) -> dict[int, T]:
        def elsewhere() -> Awaitable[dict[int, T]]:
            others = {number: tuple(each for each in holders[number] if each != url) for number in group}
            return by_holder(peers, others, ask, size, what)

        attempts: list[Callable[[], Awaitable[dict[int, T]]]] = [partial(ask, url, group), elsewhere]
        return await _reads.first_answer(attempts, patience(size), f"{what(group[0])} cannot be read")

    answers = await all_of(map(read, groups, groups.values()))
    return {number: found for answer in answers for number, found in answer.items()}


async def _from_each(
    peers: Peers,
    files: Sequence[FileRef],
    ask: Callable[[str, list[FileRef]], Awaitable[list[T]]],
    size: float,
    turn: int | None = None,
) -> list[T]:
    async def ask_for(url: str, numbers: list[int]) -> dict[int, T]:
        return dict(zip(numbers, await ask(url, [files[at] for at in numbers]), strict=True))

    holders = {at: file.urls for at, file in enumerate(files)}
    found = await by_holder(peers, holders, ask_for, size, lambda at: f"file {files[at].name}", turn)
    return [found[at] for at in holders]


async def fetch_many(
    peers: Peers, files: Sequence[FileRef], sections: Sections, size: float
) -> list[list[memoryview]]:
    """The same sections, about `size` bytes in all, of many files, with one call to each node."""
    return await _from_each(peers, files, lambda url, own: _ask(peers, url, own, sections, size), size)


async def fetch_slices(
    peers: Peers,
    wanted: Mapping[FileRef, tuple[Span, ...]],
    columns: list[str] | None,
    size: float,
    are_batches: bool = False,
    turn: int | None = None,
) -> list[SortedRows]:
    """Likewise, at least the given spans of each file."""

    async def ask(url: str, files: list[FileRef]) -> list[SortedRows]:
        message = Slices([(file.name, file.digest, wanted[file]) for file in files], columns, are_batches)
        sizes, bulk = await peers.fetch(url, SLICES, message, timeout=deadline(size))
        return [SortedRows(Ragged.unfolded(decode_table(each))) for each in cut(bulk, sizes)]

    return await _from_each(peers, list(wanted), ask, size, turn)


async def ask_holders(
    peers: Peers,
    files: Sequence[FileRef],
    rpc: Rpc[M, R],
    message: M,
    hedges: Hedges,
    what: str,
    bulk: Sequence[Bytes] = (),
) -> tuple[R, memoryview]:
    """A question about a partition's files, put to a node that has the largest and can fetch the rest."""
    largest = max(files, key=lambda file: file.size)
    urls = sorted(largest.urls, key=peers.rank)
    attempts = (partial(peers.fetch, url, rpc, message, bulk, 60 + deadline(largest.size)) for url in urls)
    return await hedges.first_answer(attempts, 1 + largest.size / (10 * _SLOW_RATE), f"{what} cannot be read")


async def fetch_rows(peers: Peers, wanted: Sequence[Rows]) -> pa.Table:
    """The rows of consecutive pieces. Their holders pick them out, so nothing else crosses the network."""
    turns = asyncio.Semaphore(_PIECES_AT_ONCE)

    async def one(rows: Rows) -> pa.Table:
        if not rows.piece.segments:
            return rows.schema.arrow().empty_table()
        async with turns:
            what = rows.piece.span.named
            return decode_table((await ask_holders(peers, rows.piece.segments, ROWS, rows, _reads, what))[1])

    return pa.concat_tables(await all_of(map(one, wanted)))


async def _ask(
    peers: Peers, url: str, files: Sequence[FileRef], sections: Sections, size: float
) -> list[list[memoryview]]:
    message = Read([(file.name, file.digest) for file in files], sections)
    sizes, bulk = await peers.fetch(url, READ, message, timeout=deadline(size))
    parts = iter(cut(bulk, (size for of_file in sizes for size in of_file)))
    return [[next(parts) for _ in of_file] for of_file in sizes]
