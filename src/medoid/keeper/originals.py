"""Telling a member's own database from a copy of the leader's that has yet to be vetted.

Raft sends such a copy to a voter that lags by thousands of writes, and it confirms the leader's damage too.
Only its keeper knows. A member that keeps answering has not lagged, so the keeper is asked only after a gap.
"""

import asyncio
import contextlib
import math
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Sequence

from medoid.catalog.etcd import Etcd
from medoid.catalog.member.config import keeper_address
from medoid.errors import Error
from medoid.keeper.absentees import Absentees
from medoid.keeper.admission import STANCE, Stance
from medoid.net.addresses import Address
from medoid.net.peers import Peers, open_session
from medoid.net.security import Security

_GAP = 1.0  # seconds; too short for so many writes
_PATIENCE = 0.25  # after which the third member is asked instead
_LONG_PATIENCE = 10.0  # once that has been silent too


@contextlib.asynccontextmanager
async def open_catalog(urls: Sequence[str], security: Security) -> AsyncIterator[Etcd]:
    """The catalog, as a coordinator uses it."""
    async with open_session(security) as session, Peers(security) as keepers:
        originals = _Originals(keepers)
        yield Etcd(
            urls,
            session,
            are_originals=originals.include,
            cover=Absentees(keepers).cover,
            is_uncompared=originals.is_uncompared,
        )


class _Originals:
    def __init__(self, keepers: Peers) -> None:
        self._keepers = keepers
        self._known_at = defaultdict[str, float](lambda: -math.inf)
        self._asking: dict[str, tuple[asyncio.Task[None], float]] = {}

    async def include(self, members: Sequence[str]) -> bool:
        """Of members that have just answered. False if that is not known."""
        now = time.monotonic()
        for url in members:
            if now - self._known_at[url] < _GAP:
                self._known_at[url] = now
            elif url not in self._asking or self._asking[url][0].done():
                self._asking[url] = asyncio.create_task(self._ask(url, now)), now
        for url in members:
            if now - self._known_at[url] >= _GAP:
                asking, since = self._asking[url]
                await asyncio.wait([asking], timeout=max(0, since + _PATIENCE - time.monotonic()))
        return all(now - self._known_at[url] < _GAP for url in members)

    async def _ask(self, member: str, at: float) -> None:
        with contextlib.suppress(Error):
            if not (await self._stance_of(member, _GAP)).is_copy:
                self._known_at[member] = at

    async def is_uncompared(self, member: str) -> bool:
        return (await self._stance_of(member, _LONG_PATIENCE)).is_uncompared

    async def _stance_of(self, member: str, timeout: float) -> Stance:
        keeper = keeper_address(Address.parse(member)).url(tls=True)
        return await self._keepers.call(keeper, STANCE, None, timeout=timeout)
