"""Notice a damaged database. etcd keeps no checksums of it, and would serve a flipped bit for ever."""

import asyncio
import contextlib
import time

import aiohttp
import msgspec

from medoid.catalog.member.config import MemberConfig, raft_url
from medoid.net.addresses import Address

_EVERY, _RETRY_AFTER = 10.0, 1.0
_REST_FACTOR = 50  # hashing reads the whole database, so a large one is audited less often
_TIMEOUT = aiohttp.ClientTimeout(total=30)


class _Header(msgspec.Struct):
    revision: int


class _Hash(msgspec.Struct):
    header: _Header
    hash: int = 0
    compact_revision: int = 0


async def until_damaged(config: MemberConfig, session: aiohttp.ClientSession) -> None:
    """Return if this member's records differ from those on which the other two agree."""

    async def hash_of(member: Address, revision: int) -> _Hash:
        # Members ask each other this way. The JSON gateway of etcd 3.4 cannot reach the same call.
        url = f"{raft_url(member)}/members/hashkv"
        async with session.get(url, json={"revision": revision}, timeout=_TIMEOUT) as response:
            return msgspec.json.decode(await response.read(), type=_Hash)

    while True:
        rest = _RETRY_AFTER
        with contextlib.suppress(aiohttp.ClientError, OSError, msgspec.DecodeError):
            began = time.monotonic()
            revision = (await hash_of(config.address, 0)).header.revision
            rest = max(rest, _REST_FACTOR * min(time.monotonic() - began, 10))
            await asyncio.sleep(0.1)  # for the others to get that far
            mine, one, other = [
                await hash_of(member, revision) for member in (config.address, *config.others)
            ]
            if mine.compact_revision == one.compact_revision == other.compact_revision:
                if mine.hash != one.hash == other.hash:
                    return
                rest = max(rest, _EVERY)
        await asyncio.sleep(rest)
