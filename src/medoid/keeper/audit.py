"""Notice an etcd that runs but is not well: its database is damaged, or it hangs."""

import asyncio
import contextlib
import time

import aiohttp
import msgspec

from medoid.catalog import etcd
from medoid.catalog.member.config import MemberConfig, client_url, name_of, raft_url
from medoid.catalog.member.notice import Notices
from medoid.errors import Error, Unavailable
from medoid.keeper.program import Version, parse_version
from medoid.keeper.seats import COMMIT, PROGRESS, Seat
from medoid.net.addresses import Address

_EVERY, _RETRY_AFTER = 10.0, 1.0
_COUNT_EVERY = 3.0
_AGREE_WITHIN = 1.0  # seconds that a start waits; after that it is left to the audit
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
            (mine, one, other), seconds = await _hashes([config.address, *seat.others[:2]], store, session)
            rest = max(rest, _REST_FACTOR * min(seconds, 10))
            if mine.compact_revision == one.compact_revision == other.compact_revision:
                if mine.hash != one.hash == other.hash:
                    return "this member's records differ from those of both others"
                rest = max(rest, _EVERY)
        await asyncio.sleep(rest)


async def until_miscounting(config: MemberConfig, seat: Seat, store: etcd.Etcd) -> str:
    """Return if this member gives a write another revision than both others do.

    Once it is far out, no revision is left at which all three could hash their records.
    """
    key = PROGRESS + name_of(config.address)
    while True:
        await asyncio.sleep(_COUNT_EVERY)
        with contextlib.suppress(Error):
            before, one, other, after = [
                await store.get_from(client_url(member), key)
                for member in (config.address, *seat.others[:2], config.address)
            ]
            if before == after != one == other:
                return "this member's records differ from those of both others in their revisions"


async def others_agree(
    seat: Seat, store: etcd.Etcd, session: aiohttp.ClientSession, within: float | None = _AGREE_WITHIN
) -> bool:
    """If they do not, then a difference from one of them is no evidence against this member."""
    with contextlib.suppress(aiohttp.ClientError, OSError, msgspec.DecodeError, Error):
        async with asyncio.timeout(within):
            (one, other), _ = await _hashes(seat.others[:2], store, session)
        return (one.hash, one.compact_revision) == (other.hash, other.compact_revision)
    return False


async def _hashes(
    members: list[Address], store: etcd.Etcd, session: aiohttp.ClientSession
) -> tuple[list[_Hash], float]:
    """Each one's hash at a revision that all have reached, and the seconds that the first took."""
    statuses = await _statuses(members, store)
    revision = min(int(status["header"]["revision"]) for status in statuses)
    hashes, seconds = [], []
    async with Notices(store) as notices:
        for member in members:
            if int(statuses[0]["dbSize"]) > _STALLS_FROM:
                await notices.give(member)
            began = time.monotonic()
            hashes.append(await _hash_of(member, revision, session))
            seconds.append(time.monotonic() - began)
    for before, after in zip(statuses, await _statuses(members, store), strict=True):
        if before["header"]["member_id"] != after["header"]["member_id"]:
            raise Unavailable("a member has been replaced meanwhile")
    return hashes, seconds[0]


async def _statuses(voters: list[Address], store: etcd.Etcd) -> list[dict]:
    statuses = [await store.call_member(client_url(each), "maintenance/status", {}, 30) for each in voters]
    if any(status.get("isLearner") for status in statuses):
        raise Unavailable("a learner is no witness, since it may have copied another's damage")
    return statuses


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
        await asyncio.sleep(1 if silent else 3)
        if await answers(config.address, *(("maintenance/status", {}) if learner else COMMIT)):
            silent = 0
        else:
            others = await asyncio.gather(*(answers(other, *COMMIT) for other in seat.others))
            silent = silent + 1 if all(others) else 0
    return "etcd hangs while the other two members work"
