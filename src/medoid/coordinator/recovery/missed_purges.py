"""Noticing a purge that a restore missed, when a disk joins with a later roll than the restore followed."""

from msgspec.structs import replace

from medoid.catalog import records
from medoid.catalog.data import COLLECTIONS
from medoid.catalog.purges import FINISHED_PURGES, PURGES, NameMarks, erased_by, ids_name
from medoid.catalog.rolls import ASK_AGAIN, GAPS, Gap, Roll, is_roll
from medoid.coordinator.data.fencing.whereabouts import read_named
from medoid.coordinator.data.plane import Data
from medoid.coordinator.upkeep.survey import Survey
from medoid.errors import Error, Unavailable


class MissedPurges:
    def __init__(self, data: Data, survey: Survey) -> None:
        self._data = data
        self._etcd = data.context.etcd
        self._survey = survey
        self._seen: set[str] = set()

    async def look(self) -> set[str]:
        """Call it before garbage is collected. Returns the nodes whose rolls could not be read."""
        if not ((gaps := await GAPS.get(self._etcd, "")) and gaps.record):
            return set()
        holdings, unread = self._survey.holdings.items(), set[str]()
        shown = [
            (name, node) for node, held in holdings if held.answers for name in held.names if is_roll(name)
        ]
        self._seen.intersection_update(name for name, _ in shown)
        for name, node in (each for each in shown if each[0] not in self._seen):
            try:
                await self._take_in(name, node)
                self._seen.add(name)
            except Unavailable:
                unread.add(node)
        return unread

    async def _take_in(self, name: str, node: str) -> None:
        _, content = await read_named(self._data.context, self._data.replicas, name, [node])
        try:
            roll = records.decode(content, Roll)
        except (Error, ValueError):  # another file has taken its place
            return
        if roll.catalog != self._data.clock.time.catalog or not (gaps := await GAPS.get(self._etcd, "")):
            return
        if missed := [gap for gap in gaps.record if gap.after < roll.at < (gap.before, 0)]:
            await self._etcd.in_batches(
                ASK_AGAIN.put(uid, True) for uid in await self._purged(roll, missed[0])
            )
            # Narrowed, or this roll would name them again once their purges had been asked for.
            left = [replace(gap, after=roll.at) if gap in missed else gap for gap in gaps.record]
            await self._etcd.txn([GAPS.unchanged(gaps)], [GAPS.put("", left)])

    async def _purged(self, roll: Roll, gap: Gap) -> list[str]:
        """The collections that it says were purged in the gap, by uid."""
        carried_on = {
            each.key for table in (PURGES, FINISHED_PURGES) for each in await table.scan(self._etcd)
        }
        unfinished = {key.partition("/")[0] for key in roll.under(ids_name("")).keys() - carried_on}
        marks, named = roll.erased_by, NameMarks(roll.erased_by)
        return [
            each.uid
            for each in (
                stored.record for stored in await COLLECTIONS.scan(self._etcd) if not stored.record.stage_of
            )
            if each.uid in unfinished
            or max(erased_by(marks, each.uid), named.of(each.name, each.uid, each.owner)) >= int(gap.after[0])
        ]
