"""Reading files from the nodes that hold them, without waiting for a slow one."""

import asyncio
import random
from collections import defaultdict
from collections.abc import Iterable, Sequence
from functools import partial

import pyarrow as pa
from msgspec.structs import replace

from medoid.net.hedging import Hedges
from medoid.net.loops import all_of
from medoid.net.peers import Peers
from medoid.net.wire import Bytes, M, R, Rpc
from medoid.protocol.files import READ, ROWS, FileRef, Read, Rows
from medoid.rows.ipc import decode_table

Sections = tuple[int, ...] | None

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
    urls = sorted(largest.urls, key=lambda url: not peers.is_up(url))
    attempts = (partial(peers.fetch, url, rpc, message, bulk, 60 + deadline(largest.size)) for url in urls)
    return await hedges.first_answer(attempts, 1 + largest.size / (10 * _SLOW_RATE), f"{what} cannot be read")


async def fetch_rows(peers: Peers, wanted: Sequence[Rows]) -> pa.Table:
    """The rows of consecutive pieces. Their holders pick them out, so nothing else crosses the network."""
    turns = asyncio.Semaphore(_PIECES_AT_ONCE)

    async def one(rows: Rows) -> pa.Table:
        async with turns:
            what = f"partition {rows.piece.span.first}"
            return decode_table((await ask_holders(peers, rows.piece.segments, ROWS, rows, _reads, what))[1])

    return pa.concat_tables(await all_of(map(one, wanted)))


async def _ask(
    peers: Peers, url: str, files: Sequence[FileRef], sections: Sections, size: float
) -> list[list[memoryview]]:
    message = Read([(file.name, file.digest) for file in files], sections)
    sizes, bulk = await peers.fetch(url, READ, message, timeout=deadline(size))
    parts = iter(cut(bulk, (size for of_file in sizes for size in of_file)))
    return [[next(parts) for _ in of_file] for of_file in sizes]
