"""How spares can vouch for two disks, when the third member is not there to.

Each member names the spares that answer it as its *deputies*, in the catalog and then on its disk. A
coordinator acts on an answer only once each member has that revision, or one of its deputies has synced how
far the log had got (see `absentees`). Of two members at most one has an old disk. So the other either has
every acknowledged write, or names a deputy that knows of it.
"""

import asyncio
import contextlib
import itertools
from collections.abc import Mapping
from pathlib import Path

import aiohttp
import msgspec
from msgspec.structs import replace

from medoid.catalog.etcd import Etcd
from medoid.catalog.least_release import LEAST_RELEASE
from medoid.catalog.member.config import MEMBERS, MemberConfig, client_url, keeper_address, name_of
from medoid.catalog.member.roster import DEPUTIES, ROSTER, Deputies, Roster
from medoid.errors import Error, Unavailable
from medoid.keeper.disk import NOWHERE, Disk, Position, read_checked, write_checked
from medoid.net.addresses import Address
from medoid.net.peers import Peers
from medoid.net.wire import Rpc
from medoid.protocol.release import LEAST_BESIDE

_DROPPED_AFTER = 3  # looks without an answer
_EAGER_LOOKS = 150  # so that a new cluster has deputies by the time that it has rows


class Testimony(msgspec.Struct, frozen=True):
    roster: Roster
    progress: list[int | None]
    """An entry that each member's log has reached. None if the spare has claimed its seat."""
    told: Position = NOWHERE
    """Past every write that it has been told of."""


class Reach(msgspec.Struct, frozen=True):
    """What a member's disk says."""

    roster: Roster
    position: Position
    deputies: tuple[Address, ...]


class Commit(msgspec.Struct, frozen=True):
    cluster: str
    position: Position


TELL = Rpc("tell-deputy", Commit, type(None))
TESTIFY: Rpc[None, Testimony | None] = Rpc("testify", type(None), Testimony | None)  # type: ignore[arg-type]
REACH = Rpc("reach", type(None), Reach)


def reach_of(disk: Disk, roster: Roster) -> Reach:
    contents = disk.read()
    position = contents.position if contents and contents.cluster == roster.cluster else NOWHERE
    return Reach(roster, position, disk.read_deputies())


async def testimony_of(keepers: Peers, spare: Address) -> Testimony | None:
    with contextlib.suppress(Error):
        return await keepers.call(keeper_address(spare).url(tls=True), TESTIFY, None, timeout=2)
    return None


def are_vouched_for(reaches: Mapping[Address, Reach], heard: Mapping[Address, Testimony | None]) -> bool:
    """Of two members. A write is told to only one deputy, so all must vouch."""

    def vouches(testimony: Testimony | None) -> bool:
        if testimony is None:
            return False
        reached = dict(zip(testimony.roster.members, testimony.progress, strict=True))
        for member, reach in reaches.items():
            entry = reached.get(member)
            if reach.roster != testimony.roster or entry is None or reach.position.entry < max(entry, 1):
                return False
        return max(reach.position for reach in reaches.values()) >= testimony.told  # that one is elected

    return all(
        reach.deputies and all(vouches(heard.get(each)) for each in reach.deputies)
        for reach in reaches.values()
    )


class Memory:
    """A spare's side."""

    def __init__(self, folder: Path) -> None:
        self._path = folder / "testimony.json"
        self._known = read_checked(self._path, Testimony)
        self._can_write = True
        self._lock = asyncio.Lock()

    async def note(self, roster: Roster, progress: list[int | None]) -> bool:
        """Whether it is on the disk."""
        known = self._known
        told = known.told if known and known.roster.cluster == roster.cluster else NOWHERE
        self._known = Testimony(roster, progress, told)
        return await asyncio.shield(self._sync())

    async def hear(self, commit: Commit, _: object = None) -> None:
        if self._known is None or self._known.roster.cluster != commit.cluster:
            raise Unavailable("this spare does not watch that catalog")
        self._known = replace(self._known, told=max(self._known.told, commit.position))
        if not await asyncio.shield(self._sync()):
            raise Unavailable("this spare cannot write to its disk")

    async def testify(self, _: None = None, __: object = None) -> Testimony | None:
        return self._known if self._can_write else None

    async def _sync(self) -> bool:
        """Those who wait meanwhile share the next write."""
        async with self._lock:
            if not self._can_write or read_checked(self._path, Testimony) != self._known:
                try:
                    await asyncio.to_thread(write_checked, self._path, self._known)
                    self._can_write = True
                except OSError:
                    self._can_write = False
            return self._can_write


class Naming:
    """A member's side. Its disk names no deputy while the catalog's record changes."""

    def __init__(self, config: MemberConfig, disk: Disk, keepers: Peers, session: aiohttp.ClientSession):
        self._config = config
        self._disk = disk
        self._keepers = keepers
        # Through its own member, which then has all that was written before the record.
        self._own = Etcd([client_url(config.address)], session, wary=False)
        self._missed = dict.fromkeys(disk.read_deputies(), 0)

    async def run(self) -> None:
        for look in itertools.count():
            with contextlib.suppress(Error, OSError):
                await self.step()
                if len(self._config.members) == MEMBERS:  # there is only a former spare's record to delete
                    await asyncio.sleep(60)
            await asyncio.sleep(1 if look > _EAGER_LOOKS or self._disk.read_deputies() else 0.2)

    async def step(self) -> None:
        address = self._config.address
        reads = [ROSTER.read(""), LEAST_RELEASE.read(""), DEPUTIES.read(name := name_of(address))]
        rosters, releases, named = (await self._own.txn((), reads)).reads
        roster, least, stored = ROSTER.one(rosters), LEAST_RELEASE.one(releases), DEPUTIES.one(named)
        if not roster or not least or least.record < LEAST_BESIDE:  # earlier coordinators tell no deputy
            return
        handover = roster.record.handover
        is_seated = address in roster.record.members and not (handover and handover.leaving == address)
        spares = await self._answering(roster.record) if is_seated else ()
        if spares != (stored.record.spares if stored else ()):
            self._disk.write_deputies(())
            when = [ROSTER.unchanged(roster), DEPUTIES.unchanged(stored) if stored else DEPUTIES.absent(name)]
            change = DEPUTIES.put(name, Deputies(address, spares)) if spares else DEPUTIES.delete(name)
            if not (await self._own.txn(when, [change])).succeeded:
                return
        if spares != self._disk.read_deputies():
            self._disk.write_deputies(spares)

    async def _answering(self, roster: Roster) -> tuple[Address, ...]:
        spares = sorted(set(self._config.members) - set(roster.members))
        answers = await asyncio.gather(*(testimony_of(self._keepers, spare) for spare in spares))
        self._missed = {
            spare: 0 if answer else self._missed.get(spare, _DROPPED_AFTER) + 1
            for spare, answer in zip(spares, answers, strict=True)
        }
        return tuple(spare for spare in spares if self._missed[spare] < _DROPPED_AFTER)
