"""A spare machine: it holds no data, watches the members, and claims the seat of one that has gone."""

import asyncio
import logging
from collections import Counter
from collections.abc import Awaitable, Callable

from msgspec.structs import replace

from medoid.catalog import etcd, records
from medoid.catalog.etcd import Etcd, Refused
from medoid.catalog.lease import Lease
from medoid.catalog.member.config import MemberConfig, name_of
from medoid.catalog.member.roster import DEPUTIES, SPARES, Deputies, Roster
from medoid.catalog.tables import Stored
from medoid.errors import Unavailable
from medoid.keeper.admission import Stance
from medoid.keeper.deputies import Memory
from medoid.keeper.seats import PROGRESS, Seat
from medoid.net.addresses import Address

log = logging.getLogger(__name__)

_FRESH = 2  # looks within which a member that is well reports progress
_MENDING = 10  # times the patience, for a member whose keeper answers: it may be catching up


class Spare:
    def __init__(
        self,
        config: MemberConfig,
        store: Etcd,
        seat: Seat,
        memory: Memory,
        stance_of: Callable[[Address], Awaitable[Stance | None]],
    ) -> None:
        self._config = config
        self._etcd = store
        self._seat = seat
        self._stance_of = stance_of
        self._lease = Lease(store)
        self._memory = memory
        self._claimed: dict[Address, bytes | None] = {}
        """The progress at which each seat was claimed. Coordinators may then cease to tell what it misses."""
        self._named: dict[Address, Stored[Deputies]] = {}
        self._epoch = 0
        self._progress: dict[Address, bytes | None] = {}
        # In looks, not seconds: time in which this machine was paused or cut off proves nothing.
        self._still = Counter[Address]()

    async def until_seated(self, replaces: Address | None) -> None:
        while True:
            try:
                roster = await self._seat.refresh()
                if self._config.address in roster.members:
                    return
                if replaces in roster.members and await self._seat.claim(roster, replaces):
                    continue
                gone = await self._look(roster)
                await self._offer()
                if gone and await self._claim(roster, gone):
                    continue
            except (Unavailable, Refused) as error:
                log.info("cannot watch the members just now: %s", error)
                self._still.clear()
            await asyncio.sleep(1)

    async def _offer(self) -> None:
        """Only while its disk takes writes, since it cannot claim a seat otherwise."""
        await self._lease.renew()
        name = name_of(self._config.address)
        offer = SPARES.put(name, self._config.address, self._lease.id)
        if await self._memory.testify():
            await self._etcd.txn([SPARES.absent(name)], [offer])
        else:
            await self._etcd.txn((), [SPARES.delete(name)])

    async def _look(self, roster: Roster) -> Address | None:
        """The member whose log has long stood still while both others' grew, by their own reports.

        The reports come through the catalog, so a spare that is cut off from a member does not unseat it.
        """
        if roster.epoch != self._epoch:
            self._epoch, self._still = roster.epoch, Counter()
        reads = [etcd.read(PROGRESS + name_of(each)) for each in roster.members]
        *marks, named = (await self._etcd.txn((), [*reads, DEPUTIES.read_under("")])).reads
        self._named = {stored.record.member: stored for stored in map(DEPUTIES.decode, named)}
        before = self._progress
        self._progress = {
            member: entries[0].value if entries else None
            for member, entries in zip(roster.members, marks, strict=True)
        }
        self._claimed = {
            member: progress
            for member, progress in self._claimed.items()
            if member not in self._named or progress == self._progress.get(member)
        }
        await self._note(roster)
        for member, progress in self._progress.items():
            self._still[member] = self._still[member] + 1 if progress == before.get(member) else 0
        stalled = [member for member in roster.members if self._still[member] > _FRESH]
        if len(stalled) > 1:
            self._still = Counter(dict.fromkeys(stalled, _FRESH))
        if len(stalled) != 1:
            return None
        (member,) = stalled
        overdue = self._still[member] / self._config.takeover_after
        is_gone = overdue >= _MENDING or (overdue >= 1 and not await self._stance_of(member))
        if not is_gone:
            return None
        # If one of the two that are left has just copied the other, it may have the only sound database.
        left = await asyncio.gather(*map(self._stance_of, roster.others(member)))
        return None if any(each and each.is_uncompared for each in left) else member

    async def _note(self, roster: Roster) -> bool:
        leaving = {*self._claimed, roster.handover and roster.handover.leaving}
        reached = [
            None if member in leaving else records.decode(mark, int) if mark else 0
            for member, mark in self._progress.items()
        ]
        return await self._memory.note(replace(roster, handover=None), reached)

    async def _claim(self, roster: Roster, gone: Address) -> bool:
        """A claim that arrives after the member has come back does nothing.

        If the member has deputies, it takes one of them, which first ceases to vouch for it.
        """
        key, progress, named = PROGRESS + name_of(gone), self._progress[gone], self._named.get(gone)
        if named and self._config.address not in named.record.spares:
            return False
        self._claimed[gone] = progress
        unmoved = etcd.holds(key, progress) if progress else etcd.at_revision(key, 0)
        same = DEPUTIES.unchanged(named) if named else DEPUTIES.absent(name_of(gone))
        if claimed := await self._note(roster) and await self._seat.claim(roster, gone, unmoved, same):
            log.warning("%s has made no progress for %d s: taking its seat", gone, self._still[gone])
        return claimed
