"""Moving task outputs between nodes: pulled in slices, or relayed whole."""

import asyncio
import random
from collections import defaultdict
from collections.abc import Sequence
from contextlib import suppress

import msgspec
import pyarrow as pa

from medoid.errors import NotFound, Unavailable
from medoid.net.loops import SingleFlight
from medoid.net.peers import Peers
from medoid.net.wire import WithBulk
from medoid.node.files import Files
from medoid.node.tasks.cache import KEEP_SECONDS, Cache
from medoid.node.tasks.calls import PULL, RELAY, Relayed, Slices
from medoid.rows.ipc import decode_table, encode_table
from medoid.selection.graph import Output

_PULLS_AT_ONCE = 64
_ATTACHMENT_SECONDS = 20
_COPY = "copy/"  # a relayed table has no report and no buckets, so it must never pass for its task's output


async def pull_slices(peers: Peers, url: str, slices: Slices) -> list[pa.Table | None]:
    """One table for each key, or None where the node has no such output."""
    sizes, bulk = await peers.fetch(url, PULL, slices, timeout=600)
    tables: list[pa.Table | None] = []
    for size in sizes:
        tables.append(None if size is None else decode_table(bulk[:size]))
        bulk = bulk[size or 0 :]
    return tables


class Exchange:
    def __init__(self, url: str, peers: Peers, files: Files, cache: Cache) -> None:
        self._url = url
        self._peers = peers
        self._files = files
        self._cache = cache
        self._flights = SingleFlight[Output]()

    async def serve_slices(self, slices: Slices, _: memoryview) -> WithBulk[list[int | None]]:
        parts = [None if table is None else encode_table(table) for table in self._own_slices(slices)]
        sizes = [None if part is None else part.size for part in parts]
        return WithBulk(sizes, [part for part in parts if part is not None])

    async def serve_relay(self, wanted: Relayed, _: memoryview) -> WithBulk[None]:
        return WithBulk(None, [encode_table((await self._keep(wanted)).table)])

    async def pull(
        self, job: str, keys: Sequence[str], holders: Sequence[str], buckets: tuple[int, int] | None
    ) -> dict[str, pa.Table]:
        """The slices that could be had, by key."""
        by_holder = defaultdict[str, list[str]](list)
        for key, url in zip(keys, holders, strict=True):
            by_holder[url].append(key)
        # If every merger went through the nodes in one order, they would all wait on the same few.
        queue = random.sample(list(by_holder), len(by_holder))
        found = {}

        async def work() -> None:
            while queue:
                slices = Slices(job, by_holder[url := queue.pop()], buckets)
                with suppress(Unavailable):
                    own = url == self._url
                    tables = self._own_slices(slices) if own else await pull_slices(self._peers, url, slices)
                    found.update(
                        {key: t for key, t in zip(slices.keys, tables, strict=True) if t is not None}
                    )

        await asyncio.gather(*(work() for _ in range(min(_PULLS_AT_ONCE, len(queue)))))
        return found

    async def obtain(self, wanted: Relayed) -> tuple[pa.Table, str | None]:
        """A relayed table, and a node that now holds it. Raises NotFound if its origin has lost it."""
        if wanted.file or wanted.via[:1] == [self._url] or self._cached(wanted):
            return (await self._keep(wanted)).table, self._url
        return await self._ask(wanted)

    def _own_slices(self, slices: Slices) -> list[pa.Table | None]:
        outputs = [self._cache.get(key, slices.job) for key in slices.keys]
        if slices.buckets is None:
            outputs = [
                output or self._cache.get(_COPY + key, slices.job)
                for output, key in zip(outputs, slices.keys, strict=True)
            ]
        return [output.slice(slices.buckets) if output else None for output in outputs]

    def _cached(self, wanted: Relayed) -> Output | None:
        return self._cache.get(_COPY + wanted.key, *_lifetime(wanted))

    async def _keep(self, wanted: Relayed) -> Output:
        async def fetch() -> Output:
            output = Output((await self._ask(wanted))[0])
            owner, seconds = _lifetime(wanted)
            await self._cache.put(_COPY + wanted.key, owner, output, seconds)
            return output

        # The way shortens at each hop, so with it in the key no two nodes can wait for each other.
        return self._cached(wanted) or await self._flights.run((wanted.key, *wanted.via), fetch)

    async def _ask(self, wanted: Relayed) -> tuple[pa.Table, str | None]:
        for hop, url in enumerate(wanted.via):
            if url != self._url and self._peers.is_up(url):
                rest = msgspec.structs.replace(wanted, via=wanted.via[hop + 1 :])
                with suppress(Unavailable, NotFound):
                    return decode_table((await self._peers.fetch(url, RELAY, rest))[1]), url
        if wanted.file:
            return decode_table(await self._files.read(wanted.file)), None
        assert wanted.holder
        if found := await self.pull(wanted.job, [wanted.key], [wanted.holder], None):
            return found[wanted.key], wanted.holder
        raise NotFound(f"{wanted.holder} cannot give {wanted.key}")


def _lifetime(wanted: Relayed) -> tuple[str, float]:
    """An attachment outlives its job for a moment, since the next job may need the same frame."""
    return (wanted.key, _ATTACHMENT_SECONDS) if wanted.file else (wanted.job, KEEP_SECONDS)
