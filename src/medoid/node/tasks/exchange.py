"""Moving task outputs between nodes: pulled in slices, or relayed whole."""

import asyncio
import random
from collections import defaultdict
from contextlib import suppress

import pyarrow as pa
from msgspec.structs import replace

from medoid.errors import NotFound, Unavailable
from medoid.jobs.tasks import Output
from medoid.net.loops import SingleFlight
from medoid.net.peers import Peers
from medoid.net.wire import Bytes, WithBulk
from medoid.node.files import Files
from medoid.node.tasks.cache import KEEP_SECONDS, Cache
from medoid.protocol.tasks import RELAY, Relayed, Slices, pull_slices
from medoid.rows.ipc import decode_table, encode_table

_PULLS_AT_ONCE = 32
_GATEWAYS = 8  # on each host; these keep connections to all their neighbours
_ATTACHMENT_SECONDS = 20
_COPY = "copy/"  # a relayed table has no report and no buckets, so it must never pass for its task's output


class Exchange:
    def __init__(self, url: str, peers: Peers, files: Files, cache: Cache) -> None:
        self._url = url
        self._peers = peers
        self._files = files
        self._cache = cache
        self._flights = SingleFlight[pa.Table]()

    async def serve_slices(self, slices: Slices, _: memoryview) -> WithBulk[dict[str, int]]:
        """This node's own slices, and those that it is asked to fetch from its neighbours."""
        own, *others = self._by_holder(slices, self._url).items()
        parts: dict[str, Bytes] = {key: encode_table(table) for key, table in self._own(own[1]).items()}
        for found in await asyncio.gather(*(pull_slices(self._peers, *other) for other in others)):
            parts |= found
        return WithBulk({key: len(part) for key, part in parts.items()}, list(parts.values()))

    async def serve_relay(self, wanted: Relayed, _: memoryview) -> WithBulk[None]:
        return WithBulk(None, [encode_table(await self._keep(wanted))])

    async def pull(self, slices: Slices) -> dict[str, pa.Table]:
        """The slices that could be had, by key."""
        direct = self._by_holder(slices, self._url)
        found = self._own(direct.pop(self._url))
        # A new encrypted connection costs more than a slice, so one node of each other host answers for it.
        hosts = defaultdict[str, list[str]](list)
        for url in direct:
            hosts[url if _host(url) == _host(self._url) else _host(url)].append(url)
        # If every merger went through the hosts in one order, they would all wait on the same few.
        queue = random.sample(list(hosts.values()), len(hosts))

        async def work() -> None:
            while queue:
                urls = queue.pop()
                holders = {key: url for url in urls for key in direct[url].holders}
                asked = random.choice(sorted(list(filter(self._peers.is_up, urls)) or urls)[:_GATEWAYS])
                parts = await pull_slices(self._peers, asked, replace(slices, holders=holders))
                found.update({key: decode_table(part) for key, part in parts.items()})

        await asyncio.gather(*(work() for _ in range(min(_PULLS_AT_ONCE, len(queue)))))
        return found

    async def obtain(self, wanted: Relayed) -> tuple[pa.Table, str | None]:
        """A relayed table, and a node that now holds it. Raises NotFound if its origin has lost it."""
        if wanted.file or wanted.via[:1] == [self._url] or self._cached(wanted) is not None:
            return await self._keep(wanted), self._url
        return await self._ask(wanted)

    @staticmethod
    def _by_holder(slices: Slices, first: str) -> dict[str, Slices]:
        holders = defaultdict[str, dict[str, str]](dict, {first: {}})
        for key, url in slices.holders.items():
            holders[url][key] = url
        return {url: replace(slices, holders=of_one) for url, of_one in holders.items()}

    def _own(self, slices: Slices) -> dict[str, pa.Table]:
        found = {}
        for key in slices.holders:
            table = self._cache.rows(key, slices.job, slices.buckets)
            if table is None and slices.buckets is None:
                table = self._cache.rows(_COPY + key, slices.job)
            if table is not None:
                found[key] = table
        return found

    def _cached(self, wanted: Relayed) -> pa.Table | None:
        owner, seconds = _lifetime(wanted)
        return self._cache.rows(_COPY + wanted.key, owner, keep=seconds)

    async def _keep(self, wanted: Relayed) -> pa.Table:
        async def fetch() -> pa.Table:
            table, _ = await self._ask(wanted)
            owner, seconds = _lifetime(wanted)
            await self._cache.put(_COPY + wanted.key, owner, Output(table), seconds)
            return table

        if (table := self._cached(wanted)) is not None:
            return table
        # The way shortens at each hop, so with it in the key no two nodes can wait for each other.
        return await self._flights.run((wanted.key, *wanted.via), fetch)

    async def _ask(self, wanted: Relayed) -> tuple[pa.Table, str | None]:
        for hop, url in enumerate(wanted.via):
            if url != self._url and self._peers.is_up(url):
                rest = replace(wanted, via=wanted.via[hop + 1 :])
                with suppress(Unavailable, NotFound):
                    return decode_table((await self._peers.fetch(url, RELAY, rest))[1]), url
        if wanted.file:
            return decode_table(await self._files.read(wanted.file)), None
        assert wanted.holder
        if found := await self.pull(Slices(wanted.job, {wanted.key: wanted.holder})):
            return found[wanted.key], wanted.holder
        raise NotFound(f"{wanted.holder} cannot give {wanted.key}")


def _host(url: str) -> str:
    return url.rpartition(":")[0]


def _lifetime(wanted: Relayed) -> tuple[str, float]:
    """An attachment outlives its job for a moment, since the next job may need the same frame."""
    return (wanted.key, _ATTACHMENT_SECONDS) if wanted.file else (wanted.job, KEEP_SECONDS)
