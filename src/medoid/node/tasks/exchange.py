"""Slices of outputs. Any node answers for its whole crew, by reading its neighbours' memory."""

import asyncio
import contextlib
from collections import defaultdict
from functools import partial
from typing import Any

import pyarrow as pa

from medoid.errors import Unavailable
from medoid.jobs.score.picks import without_vectors
from medoid.net.loops import Lingering
from medoid.net.peers import Peers
from medoid.net.wire import Bytes, WithBulk
from medoid.node.tasks.cache import Cache
from medoid.node.tasks.encoded import Encoded
from medoid.protocol.fetching import lay_out
from medoid.protocol.nodes import is_same_node
from medoid.protocol.outputs import LEND, PULL, Slice, Slices, pull_slices
from medoid.rows.ipc import decode_table, encode_table

_LOAN_SECONDS = 2.0  # a loan keeps the memory alive, whatever its holder does
_LOANS_AT_ONCE = 16
_GREET_EVERY = 0.08  # seconds


class Exchange:
    def __init__(self, url: str, peers: Peers, cache: Cache) -> None:
        self._url = url
        self._peers = peers
        self._cache = cache
        self._loans = Lingering[Encoded | None](_LOAN_SECONDS)
        self._greetings = Lingering[object](1)
        self._turns = asyncio.Semaphore(_LOANS_AT_ONCE)

    def greet(self, urls: list[str]) -> None:
        """With an empty pull, which leaves a connection for the real ones.

        Not all at once: first packets wait for each other, and the job's frame needs its own now.
        """
        for number, url in enumerate(urls, 1):
            call = partial(self._peers.call, url, PULL, Slices("", []))
            asyncio.get_running_loop().call_later(number * _GREET_EVERY, self._greetings.start, url, call)

    async def serve_slices(self, slices: Slices, _: memoryview) -> WithBulk[list[int]]:
        found = await self.of_crew(slices)
        parts: list[Bytes] = [encode_table(found[each]) if each in found else b"" for each in slices.wanted]
        return WithBulk([len(part) for part in parts], lay_out(parts))

    async def serve_picked(self, slices: Slices, _: memoryview) -> WithBulk[bool]:
        found = await self.of_crew(slices)
        return WithBulk(bool(found), [encode_table(without_vectors(each)) for each in found.values()])

    async def serve_loan(self, wanted: tuple[str, str], _: memoryview) -> WithBulk[Any] | None:
        job, key = wanted
        held = self._cache.whole(key, job)
        return held.lend() if isinstance(held, Encoded) else None

    async def of_crew(self, slices: Slices) -> dict[Slice, pa.Table]:
        """Those that are to be had, of slices whose holders are on this node's crew."""
        found, loans = {}, {}
        for each in slices.wanted:
            if not is_same_node(each.holder, self._url):
                borrow = partial(self._borrow, slices.job, each)
                loans[each] = self._loans.start((each.key, each.holder), borrow)
            elif (table := self._cache.rows(each.key, slices.job, each.buckets, each.members)) is not None:
                found[each] = table
        unlent = defaultdict[str, list[Slice]](list)
        for each, loan in loans.items():
            with contextlib.suppress(Unavailable):
                if (lent := await asyncio.shield(loan)) and lent.has(each.buckets):
                    found[each] = lent.slice(each.buckets, each.members)
                else:
                    unlent[each.holder].append(each)
        for holder, wanted in unlent.items():
            found |= await self.through(holder, Slices(slices.job, wanted))
        return found

    async def through(self, url: str, slices: Slices) -> dict[Slice, pa.Table]:
        """The same, of another node's crew."""
        parts = await pull_slices(self._peers, url, slices)
        return {each: decode_table(part) for each, part in parts.items()}

    async def _borrow(self, job: str, wanted: Slice) -> Encoded | None:
        async with self._turns:
            loan, bulk = await self._peers.fetch(wanted.holder, LEND, (job, wanted.key))
        with contextlib.suppress(OSError):
            return Encoded.borrowed(loan, bulk) if loan else None
        return None
