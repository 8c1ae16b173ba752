"""Keep a member's file small, and lift the alarm that stops all writes when it has not been."""

import contextlib
import logging
import time
from typing import Any

from medoid.catalog.etcd import Etcd, Refused
from medoid.catalog.member.config import MemberConfig, client_url
from medoid.keeper.disk import Disk
from medoid.keeper.leading import LeaderWatch
from medoid.keeper.seats import Seat

log = logging.getLogger(__name__)

_TURN = 10  # seconds
_WORTH_FREEING = 1 / 32  # of the quota


class Upkeep:
    def __init__(self, config: MemberConfig, store: Etcd, seat: Seat, disk: Disk, watch: LeaderWatch) -> None:
        self._watch = watch
        self._config = config
        self._etcd = store
        self._seat = seat
        self._disk = disk

    async def step(self) -> None:
        status = await self._call("maintenance/status", {})
        if any("NOSPACE" in error for error in status.get("errors", ())):
            return await self._make_room(status)
        size, used = int(status["dbSize"]), int(status["dbSizeInUse"])
        if size - used > max(used, self._config.quota * _WORTH_FREEING) and await self._may_step_out():
            log.info("defragmenting: %d of %d bytes are in use", used, size)
            await self._defragment()
        began = time.monotonic()
        await self._seat.record_progress(int(status["raftIndex"]))
        self._watch.note_write(time.monotonic() - began)

    async def report(self) -> None:
        """All that a learner does of a step."""
        await self._seat.record_progress(int((await self._call("maintenance/status", {}))["raftIndex"]))

    async def _defragment(self) -> None:
        with self._disk.defragmenting(int((await self._call("maintenance/status", {}))["raftAppliedIndex"])):
            await self._call("maintenance/defragment", {}, timeout=300)

    async def _may_step_out(self) -> bool:
        """Defragmenting blocks a member, so members take turns, and only while both others answer."""
        members = sorted(self._seat.roster.members)
        if members[int(time.time() / _TURN) % len(members)] != self._config.address:
            return False
        for other in self._seat.others:
            await self._etcd.call_member(client_url(other), "maintenance/status", {}, 1)
        return True

    async def _make_room(self, status: dict[str, Any]) -> None:
        # The steward cannot compact now: to be steward at all it must write.
        with contextlib.suppress(Refused):  # another keeper was first
            await self._call(
                "kv/compaction", {"revision": status["header"]["revision"], "physical": True}, 300
            )
        await self._defragment()
        size = int((await self._call("maintenance/status", {}))["dbSize"])
        if size > 0.9 * self._config.quota:
            log.error("the catalog holds %d bytes and is full: raise --quota", size)
            return
        log.warning("the catalog was full, and now holds %d bytes", size)
        # Each keeper lifts all alarms; a member that is still too full raises its own again.
        for alarm in (await self._call("maintenance/alarm", {"action": "GET"})).get("alarms", ()):
            if alarm["alarm"] == "NOSPACE":
                await self._call("maintenance/alarm", {**alarm, "action": "DEACTIVATE"})

    async def _call(self, path: str, body: dict[str, Any], timeout: float = 5) -> dict[str, Any]:
        return await self._etcd.call_member(client_url(self._config.address), path, body, timeout)
