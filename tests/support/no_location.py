"""The rolls of a cluster that has no recovery location, as release 0.6.0 wrote them.

Such a cluster's backups must still restore, and it must be able to get a location. Run as a program, this is
`medoid` with such rolls. Its coordinator finds its generation in `FOLDER`, which gets no roll.
"""

import runpy
from unittest import mock

from msgspec.structs import replace

from medoid.catalog import records
from medoid.catalog.clock import floor_allows
from medoid.catalog.data import BLOBS
from medoid.catalog.layout import digest_of
from medoid.catalog.rolls import ELECTORATE, ROLL_KIND, Electorate
from medoid.coordinator.data.fencing.generations import vouching
from medoid.coordinator.data.fencing.roll import Rolls

FOLDER = "no-rolls"


class RollsOnNodes(Rolls):
    async def location(self):
        return ""

    async def bring_back(self, blob):
        return False

    async def _publish(self, purge):
        while not await self._to_nodes():
            pass

    async def _to_nodes(self):
        can_be_cut_in_two = len({node.machine for node in self._context.members.nodes.values()}) >= 4
        if (draft := await self._draft()) is None or not (draft.files or draft.on_nodes or can_be_cut_in_two):
            return True
        old, before, roll = draft.on_nodes, draft.electorate, await self._completed(draft.roll)
        now = replace(Electorate.of(roll.nodes), has_location=False)
        if now == before:  # only then does the next roll go to this one's machines
            machines = len(now.machines)
            roll = replace(roll, may_be_away=min(max(1, machines // 16), vouching(machines, False) - 2))
        key = f"roll/{digest_of(draft.digest, roll.may_be_away)}"
        if old and old.key == key and not draft.is_lost:
            return True
        await self._clock.refresh()
        async with self._clock.stamp() as stamp:
            file = await self._replicas.write(ROLL_KIND, records.encode(roll), stamp)
            if before:
                await self._hand_down(file, stamp, before)
            await self._replicas.scatter(file, stamp, vouching(len(now.machines), False))
            same = BLOBS.unchanged(old) if old else BLOBS.none_under("roll/")
            ops = [ELECTORATE.put("", now), BLOBS.put(key, file)]
            ops += [BLOBS.delete(old.key)] if old and old.key != key else []
            return (await self._etcd.txn([same, floor_allows(stamp)], ops)).succeeded


if __name__ == "__main__":
    with (
        mock.patch("medoid.coordinator.data.plane.Rolls", RollsOnNodes),
        mock.patch("medoid.coordinator.http.standing.is_only_on_nodes", mock.AsyncMock(return_value=False)),
    ):
        runpy.run_module("medoid", run_name="__main__")
