"""Taking the leadership from a member that is slow, or keeps stalling. Every request waits for the leader.

Raft replaces only a leader that is silent for a second. One follower watches: while its own writes are
slow it times all three members, and acts if the leader alone lags, again and again.
"""

import asyncio
import contextlib
import logging
import random
import re
import time
from collections import deque

import aiohttp

from medoid.catalog.etcd import Etcd
from medoid.catalog.member.config import MemberConfig, client_url
from medoid.errors import Error
from medoid.keeper.seats import Seat
from medoid.net.addresses import Address

log = logging.getLogger(__name__)

SLOW = 0.04  # seconds
_TIMES_OTHERS = 3
_LOOKS, _BAD_LOOKS = 20, 4
_PATIENCE = 1.0
_SYNCS = re.compile(rb"^etcd_disk_wal_fsync_duration_seconds_(?:sum|count) (\S+)", re.MULTILINE)


class Lags:
    """Who was far slower than both others, at each of the last looks."""

    def __init__(self) -> None:
        self._laggards = deque[Address | None](maxlen=_LOOKS)

    def note(self, seconds: dict[Address, float]) -> None:
        *_, second, worst = sorted(seconds, key=seconds.__getitem__)
        self._laggards.append(worst if seconds[worst] > SLOW + _TIMES_OTHERS * seconds[second] else None)

    def is_sick(self, member: Address) -> bool:
        """Not if they take turns at it, as on machines that are all busy."""
        own = self._laggards.count(member)
        return own >= _BAD_LOOKS * max(1, len(self._laggards) - self._laggards.count(None) - own)


class LeaderWatch:
    def __init__(self, config: MemberConfig, seat: Seat, store: Etcd, session: aiohttp.ClientSession) -> None:
        self._own = config.address
        self._seat = seat
        self._etcd = store
        self._session = session
        self._syncs: dict[Address, tuple[float, float]] = {}
        self._lags = Lags()
        self._looks_left = 0

    def note_write(self, seconds: float) -> None:
        if seconds > SLOW:
            self._looks_left = _LOOKS

    async def run(self) -> None:
        while True:
            await asyncio.sleep(random.uniform(0.3, 0.7))  # or it could always fall between the stalls
            await self._look()

    async def _look(self) -> None:
        if not self._looks_left:
            self._lags, self._syncs = Lags(), {}
            return
        self._looks_left -= 1
        with contextlib.suppress(Error):
            status = await self._etcd.call_member(client_url(self._own), "maintenance/status", {}, _PATIENCE)
            voters = self._seat.voters
            leader = voters.get(status.get("leader", ""))
            followers = sorted(each for each in voters.values() if each != leader)
            if leader is None or len(followers) < 2 or followers[0] != self._own:
                self._looks_left = 0
                return
            members = [leader, *followers]
            self._lags.note(dict(zip(members, await asyncio.gather(*map(self._time, members)), strict=True)))
            if self._lags.is_sick(leader):
                log.warning("%s is slow, so this member takes over as leader", leader)
                heir = {"targetID": status["header"]["member_id"]}
                await self._etcd.call_member(client_url(leader), "maintenance/transfer-leadership", heir, 3)

    async def _time(self, member: Address) -> float:
        """Seconds for an answer that takes some CPU time, and for a sync since the last look."""
        began = time.monotonic()
        try:
            async with (
                asyncio.timeout(_PATIENCE),
                self._session.get(f"{client_url(member)}/metrics") as reply,
            ):
                seconds, count = map(float, _SYNCS.findall(await reply.read()))
        except (aiohttp.ClientError, OSError, ValueError):
            return _PATIENCE
        before, self._syncs[member] = self._syncs.get(member, (seconds, count)), (seconds, count)
        return time.monotonic() - began + max(0, seconds - before[0]) / max(1, count - before[1])
