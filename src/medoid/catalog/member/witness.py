"""A keeper's own account of its member's records, which no later damage to the member's file can reach.

It starts from records on which two members agree, and follows the writes as etcd applies them. So it can
vouch for a copy of that file while the third member is away. etcd's stream of writes can have gaps, so the
account is checked again from time to time, and starts anew if two members agree against it.
"""

import asyncio
import contextlib
import logging
from collections.abc import AsyncIterator, Awaitable, Callable
from typing import Any, NamedTuple, Protocol

import aiohttp
import msgspec
from xxhash import xxh3_64_intdigest

from medoid.catalog.etcd import Refused
from medoid.catalog.member.config import client_url
from medoid.errors import Unavailable
from medoid.net.addresses import Address
from medoid.net.loops import first_of

log = logging.getLogger(__name__)

Json = dict[str, Any]
Originals = Callable[[], Awaitable[list[Address]]]
"""Gives the other members whose records owe nothing to this one's, or were compared."""
EVERY_KEY = "AA=="
_MODULUS = 1 << 64
_REST = 10  # times as long as a start took, if that was in vain
_CHECK_EVERY, _CHECK_REST = 30.0, 100  # seconds; or so many times as long as the last check took
_LONGEST_CHECK = 10.0  # seconds. One that takes longer has waited for a member
_PASSING = Unavailable, Refused, aiohttp.ClientError, OSError, msgspec.DecodeError
_TIMEOUT = aiohttp.ClientTimeout(sock_connect=5, sock_read=30)


class Account(NamedTuple):
    revision: int
    total: int
    """Of the hashes of all records, with their revisions."""


class Records(Protocol):
    """Reads one member's own records."""

    async def revision(self, member: Address) -> int: ...

    def pages(self, member: Address, revision: int) -> AsyncIterator[tuple[Json, Json]]: ...


class Disk(Protocol):
    def is_uncompared(self) -> bool: ...


class Witness:
    def __init__(self, member: Address, records: Records, disk: Disk, session: aiohttp.ClientSession) -> None:
        self._member = member
        self._records = records
        self._disk = disk
        self._session = session
        self._hashes: dict[int, int] = {}
        """Of each record, by that of its key."""
        self.account: Account | None = None

    async def run(self, originals: Originals) -> None:
        try:
            while True:
                with contextlib.suppress(*_PASSING):
                    if not self._disk.is_uncompared() and await self._start(await originals()):
                        await first_of(self._until_lost(), self._until_refuted(originals))
                self.account = None
                await asyncio.sleep(0.5)
        finally:
            self.account, self._hashes = None, {}

    async def matches(self, account: Account) -> bool:
        """Whether this member's file has the records of another keeper's account."""
        return _total(await self._read(self._member, account.revision)) == account.total

    async def _start(self, others: list[Address]) -> bool:
        clock, rest = asyncio.get_running_loop().time, 0.0
        for other in others:
            with contextlib.suppress(Unavailable):
                revision = min([await self._records.revision(each) for each in (self._member, other)])
                began, own = clock(), await self._read(self._member, revision)
                rest = _REST * (clock() - began)
                if own == await self._read(other, revision):
                    self._hashes, self.account = own, Account(revision, _total(own))
                    return True
        await asyncio.sleep(rest)
        return False

    async def _until_lost(self) -> None:
        while self.account and not self._disk.is_uncompared():
            with contextlib.suppress(*_PASSING):
                await self._follow()
            await asyncio.sleep(0.5 if self.account else 0)

    async def _until_refuted(self, originals: Originals) -> None:
        """Its own member's word is not enough, since that one's damage is what the account must outlast."""
        clock, took = asyncio.get_running_loop().time, 0.0
        while True:
            await asyncio.sleep(max(_CHECK_EVERY, _CHECK_REST * took))
            began, account = clock(), self.account
            with contextlib.suppress(*_PASSING):
                if (
                    account
                    and _total(own := await self._read(self._member, account.revision)) != account.total
                ):
                    for other in await originals():
                        with contextlib.suppress(*_PASSING):
                            if own == await self._read(other, account.revision):
                                return log.warning("the account of etcd's records was wrong, and starts anew")
            took = min(clock() - began, _LONGEST_CHECK)

    async def _read(self, member: Address, revision: int) -> dict[int, int]:
        pages = self._records.pages(member, revision)
        return {_key_hash(pair): _hash(pair) async for _, page in pages for pair in page.get("kvs", ())}

    async def _follow(self) -> None:
        assert self.account
        # etcd 3.4.23 accepts a watch from the revision to which it was compacted, but drops that one's
        # deletes. So this starts at a revision whose events are already in the account.
        known = self.account.revision
        watch = {"key": EVERY_KEY, "range_end": EVERY_KEY, "start_revision": known}
        url, events = f"{client_url(self._member)}/v3/watch", list[Json]()
        request = {"create_request": watch | {"fragment": True}}
        async with self._session.post(url, json=request, timeout=_TIMEOUT) as stream:
            async for line in _lines(stream.content):
                if not (reply := msgspec.json.decode(line).get("result")):
                    return
                if reply.get("canceled") or self._disk.is_uncompared():
                    self.account = None
                    return
                events += (
                    each for each in reply.get("events", ()) if int(each["kv"]["mod_revision"]) > known
                )
                if events and not reply.get("fragment"):
                    self.account, events = self._after(self.account, events), []

    def _after(self, account: Account, events: list[Json]) -> Account:
        total = account.total
        for event in events:
            total -= self._hashes.pop(key := _key_hash(event["kv"]), 0)
            if event.get("type") != "DELETE":
                total += self._hashes.setdefault(key, _hash(event["kv"]))
        return Account(int(events[-1]["kv"]["mod_revision"]), total % _MODULUS)


async def _lines(stream: aiohttp.StreamReader) -> AsyncIterator[bytes]:
    """They may be longer than aiohttp's own reader of lines allows."""
    parts: list[bytes] = []
    async for chunk in stream.iter_any():
        *ends, rest = chunk.split(b"\n")
        for end in ends:
            yield b"".join([*parts, end])
            parts = []
        parts.append(rest)


def _key_hash(pair: Json) -> int:
    return xxh3_64_intdigest(pair.get("key", "").encode())


def _hash(pair: Json) -> int:
    fields = "key", "value", "create_revision", "mod_revision", "version", "lease"
    return xxh3_64_intdigest(msgspec.json.encode([pair.get(name) for name in fields]))


def _total(hashes: dict[int, int]) -> int:
    return sum(hashes.values()) % _MODULUS
