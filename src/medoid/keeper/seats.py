"""A machine's seat in the cluster, changed through the other members."""

import asyncio
import contextlib
import time
from typing import Any

from msgspec.structs import replace

from medoid.catalog import etcd, records
from medoid.catalog.etcd import Compare, Etcd, Refused
from medoid.catalog.member.config import MEMBERS, MemberConfig, client_url, name_of, raft_url
from medoid.catalog.member.roster import DEPUTIES, ROSTER, Handover, Roster
from medoid.catalog.tables import InBackup, Stored, Table
from medoid.errors import Error, Unavailable
from medoid.keeper.disk import Contents, Disk
from medoid.net.addresses import Address

PROGRESS = Table("etcd-progress/", int, InBackup.REBUILT).prefix
"""How far each member's log has been seen to reach: the evidence, kept off its disk, that a disk is old."""
COMMIT = "kv/txn", {"success": [etcd.delete("never-written")]}

_LOG_KEPT = 5000  # entries; etcd may send its database to a member that is further behind

Member = dict[str, Any]


class Unseated(Error):
    """Another machine has this one's seat."""


class Seat:
    def __init__(self, config: MemberConfig, store: Etcd, disk: Disk) -> None:
        self._config = config
        self._etcd = store
        self._disk = disk
        self._progress = PROGRESS + name_of(config.address)
        saved, contents = disk.read_roster(), disk.read()
        self.has_strange_disk = bool(saved and set(saved.members).isdisjoint(config.members))
        """It names none of the machines that may have a seat, so nothing on it is believed."""
        if saved is None or self.has_strange_disk:
            saved = Roster(config.members[:MEMBERS])
        if contents and contents.cluster not in ("", saved.cluster):
            saved = Roster(saved.members, cluster=contents.cluster)
        self.saved = saved
        """The roster that this machine would know after a crash."""
        self.voters: dict[str, Address] = {}
        """By ID, at the last refresh."""
        self.believe(saved)

    @property
    def others(self) -> list[Address]:
        return self.roster.others(self._config.address)

    def believe(self, roster: Roster) -> None:
        self.roster = roster
        self._etcd.prefer([client_url(other) for other in self.others])

    async def refresh(self) -> Roster:
        """Commit through the others, carry out what they have decided, and return the roster."""
        while True:
            # In this order: a member that the roster lacks was then not added after it was read.
            listing = await self._etcd.call("cluster/member/list", {})
            self.voters = {each["ID"]: _at(each) for each in listing["members"] if not each.get("isLearner")}
            stored = await ROSTER.get(self._etcd, "")
            if stored is None or stored.record.cluster != listing["header"]["cluster_id"]:
                await self._first_roster(stored)
                continue
            roster = stored.record
            self._remember(roster)
            if (handover := roster.handover) and await self._all_commit(roster.others(handover.leaving)):
                await self._remove([each for each in await self._members() if _at(each) == handover.leaving])
                await self._etcd.txn([ROSTER.unchanged(stored)], [ROSTER.put("", roster.after(handover))])
                continue
            # A machine that lost its seat may have been asking for a new one at that moment.
            await self._remove([each for each in listing["members"] if _at(each) not in roster.members])
            return roster

    async def claim(self, roster: Roster, leaving: Address, *provided: Compare) -> bool:
        """Decide that this machine takes another's seat, unless the roster has changed."""
        if roster.handover and roster.handover.leaving == leaving:
            return False
        claimed = replace(roster, handover=Handover(leaving, self._config.address))
        unchanged = etcd.holds(ROSTER.prefix, records.encode(roster))
        changes = [ROSTER.put("", claimed), DEPUTIES.delete(name_of(leaving))]
        return (await self._etcd.txn([unchanged, *provided], changes)).succeeded

    async def is_current(self, disk: Contents | None) -> bool:
        """Commit through the others, and say whether they find nothing against this disk."""
        seen = await self._etcd.get(self._progress)
        if disk is None or (seen and disk.position.entry < records.decode(seen.value, int)):
            return False
        if (
            int((await self._etcd.call("maintenance/status", {}))["raftIndex"])
            > disk.position.entry + _LOG_KEPT
        ):
            return False
        return any(
            int(member["ID"]) == disk.member_id and not member.get("isLearner")
            for member in await self._members()
        )

    async def record_progress(self, entry: int) -> None:
        # Not a compare-and-swap: a late, lower figure only makes the evidence weaker for a moment.
        await self._etcd.txn([], [etcd.put(self._progress, records.encode(entry))])

    async def check_seated(self) -> None:
        if self._config.address not in (await self.refresh()).members:
            raise Unseated("another machine has taken this one's seat")

    async def retake_as_learner(self) -> tuple[str, dict[str, str]]:
        """Give up the old seat for one without a vote. Returns its ID, and the members' Raft URLs."""
        await self.check_seated()
        address, members = self._config.address, await self._members()
        await self._remove([member for member in members if _at(member) == address])
        added = await self._etcd.call(
            "cluster/member/add", {"peerURLs": [raft_url(address)], "isLearner": True}
        )
        return added["member"]["ID"], {name_of(_at(each)): each["peerURLs"][0] for each in added["members"]}

    async def promote(self, member_id: str) -> None:
        """Return once the learner has a vote, which etcd grants only when it has caught up."""
        while True:
            try:
                await self.check_seated()
                seats = {member["ID"]: member for member in await self._members()}
                if member_id in seats and not seats[member_id].get("isLearner"):
                    return
                await self._etcd.call("cluster/member/promote", {"ID": member_id})
            except (Refused, Unavailable):
                await asyncio.sleep(0.1)

    def _remember(self, roster: Roster) -> None:
        settled = replace(roster, handover=None)
        self.believe(settled)
        if settled != self.saved:
            with contextlib.suppress(OSError):  # a newcomer then waits for its vote
                self._disk.write_roster(settled)
                self.saved = settled

    async def _first_roster(self, stale: Stored[Roster] | None) -> None:
        listing = await self._etcd.call("cluster/member/list", {})
        members = set(map(_at, listing["members"]))
        if len(members) < MEMBERS and self._config.address in self.roster.members:
            members.add(self._config.address)  # it was between its old seat and a new one
        if len(members) != MEMBERS:
            raise Unavailable("etcd's members are changing")
        # From the clock, so that it outranks what any machine remembers of an earlier, lost catalog.
        epoch = max(int(time.time()), self.roster.epoch + 1)
        first = Roster(tuple(sorted(members)), epoch, listing["header"]["cluster_id"])
        unchanged = ROSTER.unchanged(stale) if stale else ROSTER.absent("")
        await self._etcd.txn([unchanged], [ROSTER.put("", first)])

    async def _all_commit(self, members: list[Address]) -> bool:
        calls = (self._etcd.call_member(client_url(member), *COMMIT, 2) for member in members)
        return all(isinstance(reply, dict) for reply in await asyncio.gather(*calls, return_exceptions=True))

    async def _remove(self, members: list[Member]) -> None:
        """By ID, which etcd never uses again, so a late or repeated request removes no one else."""
        for member in members:
            try:
                await self._etcd.call("cluster/member/remove", {"ID": member["ID"]})
            except Refused as error:
                if "member not found" not in str(error):  # another keeper was first
                    raise

    async def _members(self) -> list[Member]:
        return (await self._etcd.call("cluster/member/list", {}))["members"]


def _at(member: Member) -> Address:
    return Address.parse(member["peerURLs"][0]).plus(-1)
