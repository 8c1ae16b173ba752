"""A member's seat in the cluster, changed through the other two."""

import asyncio
from typing import Any

from medoid.catalog import etcd, records
from medoid.catalog.etcd import Etcd, Refused
from medoid.catalog.member.config import MEMBERS, MemberConfig, name_of, raft_url
from medoid.catalog.member.disk import Contents
from medoid.errors import Conflict, Unavailable

PROGRESS = "etcd-progress/"
"""How far each member's log has been seen to reach: the evidence, kept off its disk, that a disk is old."""


class Seat:
    def __init__(self, config: MemberConfig, others: Etcd) -> None:
        self._config = config
        self._others = others
        self._progress = PROGRESS + name_of(config.address)

    async def is_current(self, disk: Contents | None) -> bool:
        """Commit through the others, and say whether they find nothing against this disk."""
        seen = await self._others.get(self._progress)
        if disk is None or (seen and disk.position.entry < records.decode(seen.value, int)):
            return False
        return any(
            int(member["ID"]) == disk.member_id and not member.get("isLearner")
            for member in await self._members()
        )

    async def record_progress(self, entry: int) -> None:
        # Not a compare-and-swap: a late, lower figure only makes the evidence weaker for a moment.
        await self._others.txn([], [etcd.put(self._progress, records.encode(entry))])

    async def retake_as_learner(self) -> tuple[str, dict[str, str]]:
        """Give up the old seat for one without a vote. Returns its ID, and the members' Raft URLs."""
        config = self._config
        given_up = {raft_url(address) for address in (config.address, config.replaces) if address}
        members = await self._members()
        staying = [member for member in members if given_up.isdisjoint(member["peerURLs"])]
        if len(staying) >= MEMBERS:
            raise Conflict(
                f"{config.address} is not one of etcd's members: to take the seat of one that is gone, "
                "name it with --replaces"
            )
        for member in members:
            if member not in staying:
                await self._others.call("cluster/member/remove", {"ID": member["ID"]})
        url = raft_url(config.address)
        added = await self._others.call("cluster/member/add", {"peerURLs": [url], "isLearner": True})
        cluster = {member.get("name") or member["ID"]: member["peerURLs"][0] for member in staying}
        return added["member"]["ID"], {**cluster, name_of(config.address): url}

    async def promote(self, member_id: str) -> None:
        """Return once the learner has a vote, which etcd grants only when it has caught up."""
        while True:
            try:
                seats = {member["ID"]: member for member in await self._members()}
                if member_id in seats and not seats[member_id].get("isLearner"):
                    return
                await self._others.call("cluster/member/promote", {"ID": member_id})
            except (Refused, Unavailable):
                await asyncio.sleep(0.1)

    async def _members(self) -> list[dict[str, Any]]:
        return (await self._others.call("cluster/member/list", {}))["members"]
