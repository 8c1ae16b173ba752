"""Notice an etcd that runs but is not well: its database is damaged, or it hangs."""

import asyncio
import contextlib
import time

import aiohttp
import msgspec

from medoid.catalog import etcd
from medoid.catalog.member.config import MemberConfig, client_url, raft_url
from medoid.catalog.member.notice import Notices
from medoid.catalog.member.program import Version, parse_version
from medoid.catalog.member.seats import COMMIT, Seat
from medoid.errors import Error
from medoid.net.addresses import Address

_EVERY, _RETRY_AFTER = 10.0, 1.0
_REST_FACTOR = 50  # hashing reads the whole database, so a large one is audited less often
_STALLS_FROM = 16 << 20  # bytes. A member applies no write while it lists the keys to hash: 3 ms for each MB
_HUNG_AFTER = 20  # looks of up to 3 s, so that time in which the keeper was paused too does not count
_TIMEOUT = aiohttp.ClientTimeout(total=30)


class _Hash(msgspec.Struct):
    header: dict  # which an error lacks
    hash: int = 0
    compact_revision: int = 0


async def cluster_version(others: list[Address], session: aiohttp.ClientSession) -> Version:
    """The series that the other members have agreed on; empty if they do not say."""
    for other in others:
        with contextlib.suppress(aiohttp.ClientError, OSError, msgspec.DecodeError):
            async with asyncio.timeout(2), session.get(f"{client_url(other)}/version") as response:
                agreed = parse_version(msgspec.json.decode(await response.read()).get("etcdcluster", ""))
                return agreed if agreed > (3, 0, 0) else ()  # a new cluster says 3.0.0 until it knows
    return ()


async def until_damaged(
    config: MemberConfig, seat: Seat, store: etcd.Etcd, session: aiohttp.ClientSession
) -> str:
    """Return if this member's records differ from those on which the other two agree.

    etcd keeps no checksums of its database, and would serve a flipped bit for ever.
    """
    while True:
        rest = _RETRY_AFTER
        with contextlib.suppress(aiohttp.ClientError, OSError, msgspec.DecodeError, Error):
            status = await store.call_member(client_url(config.address), "maintenance/status", {}, 30)
            await asyncio.sleep(0.1)  # for the others to get that far
            hashes = []
            async with Notices(store) as notices:
                for member in config.address, *seat.others[:2]:
                    if int(status["dbSize"]) > _STALLS_FROM:
                        await notices.give(member)
                    began = time.monotonic()
                    hashes.append(await _hash_of(member, int(status["header"]["revision"]), session))
                    if member == config.address:
                        rest = max(rest, _REST_FACTOR * min(time.monotonic() - began, 10))
            mine, one, other = hashes
            if mine.compact_revision == one.compact_revision == other.compact_revision:
                if mine.hash != one.hash == other.hash:
                    return "this member's records differ from those of both others"
                rest = max(rest, _EVERY)
        await asyncio.sleep(rest)


async def _hash_of(member: Address, revision: int, session: aiohttp.ClientSession) -> _Hash:
    # Members ask each other this way. The JSON gateway of etcd 3.4 cannot reach the same call.
    url = f"{raft_url(member)}/members/hashkv"
    async with session.get(url, json={"revision": revision}, timeout=_TIMEOUT) as response:
        return msgspec.json.decode(await response.read(), type=_Hash)


async def until_hung(config: MemberConfig, seat: Seat, store: etcd.Etcd, learner: bool) -> str:
    """Return if this member has long been silent while both others commit writes."""

    async def answers(member: Address, path: str, body: dict) -> bool:
        try:
            return bool(await store.call_member(client_url(member), path, body, 2))
        except Error:
            return False

    silent = 0
    while silent < _HUNG_AFTER:
        await asyncio.sleep(1)
        if await answers(config.address, *(("maintenance/status", {}) if learner else COMMIT)):
            silent = 0
        else:
            others = await asyncio.gather(*(answers(other, *COMMIT) for other in seat.others))
            silent = silent + 1 if all(others) else 0
    return "etcd hangs while the other two members work"
