"""What follows from missing files without anyone's say: writes are refused, and derived files made again."""

import asyncio
import logging
from itertools import chain

import numpy as np

from medoid.api.losses import Loss
from medoid.api.operations import Health, some_of
from medoid.catalog import etcd, records
from medoid.catalog.backups import is_being_restored
from medoid.catalog.clock import floor_allows
from medoid.catalog.data import BATCHES, BLOBS, HEADS, Head, SnapshotRecord
from medoid.catalog.layout import Manifest, manifest_name
from medoid.catalog.losses import ACCEPTED, BLOCKED, Blocked
from medoid.catalog.rolls import is_roll
from medoid.coordinator.data.plane import Data
from medoid.coordinator.data.recounts import Recounter
from medoid.coordinator.losses.finding import Missing, explain, find_missing, report
from medoid.coordinator.losses.replaying import Replay
from medoid.coordinator.upkeep.survey import Listing, Survey
from medoid.errors import Error

log = logging.getLogger(__name__)

_MOST_EXPLAINED = 8


class LossWatch:
    def __init__(self, data: Data, survey: Survey) -> None:
        self._data = data
        self._etcd = data.context.etcd
        self._survey = survey
        self._in_vain: dict[str, int] = {}
        """For a collection, the epoch at which a replay did not give its rows."""

    async def look(self, listing: Listing) -> list[Missing]:
        """Block the collections that have lost what a seal needs, until they have all of that in reach."""
        found = await find_missing(self._etcd, self._survey, listing)
        lost = {f"{each.collection.uid}/": each for each in found if each.is_lost and each.stops_seals}
        known = {each.key: each for each in await BLOCKED.scan(self._etcd)}
        if not (lost or known) or await is_being_restored(self._etcd):
            return found
        # A holder that had no copy may have fallen silent since, and that brings nothing back.
        lacking = {f"{each.collection.uid}/" for each in found if each.stops_seals}
        ops = [
            etcd.only_if([BLOCKED.not_written_after(key, listing.revision)], [BLOCKED.delete(key)])
            for key in known.keys() - lacking
        ]
        for key, missing in lost.items():
            blocked = Blocked(explain(await report(self._etcd, missing)))
            if key not in known or known[key].record != blocked:
                still = [HEADS.unchanged(missing.head), *map(BATCHES.unchanged, missing.batches[:1])]
                ops.append(etcd.only_if(still, [BLOCKED.put(key, blocked)]))
        await self._etcd.in_batches(ops)
        return found

    async def tend(self, listing: Listing) -> None:
        """The steward's part."""
        for name, copies in (await self._survey.short(listing)).items():
            if not copies and is_roll(name):
                self._data.rolls.note_lost(name)
        for missing in await self.look(listing):
            try:
                await self.remake(missing)
            except Error as error:
                log.warning("files of %s cannot be made again yet: %s", missing.collection.name, error)

    async def remake(self, missing: Missing) -> None:
        """A layout that is still in memory is written again at once, before this process can end."""
        if missing.has_layout_file and missing.layout:
            async with self._data.clock.stamp() as stamp:
                await self._data.layouts.update(missing.collection, lambda *same: same, stamp)
        elif missing.fallback and not missing.fallback.purges:
            await self._fall_back(missing)
        if missing.is_lost and missing.derived and not missing.stops_seals:
            await self._remake_derived(missing)

    async def _fall_back(self, missing: Missing) -> None:
        """Make its files again, if that loses nothing."""
        data, uid, head = self._data, missing.collection.uid, missing.head.record
        if self._in_vain.get(uid) == head.epoch:
            return
        if (replay := await Replay.find(data, self._survey, missing)) and replay.has_every_write:
            async with data.clock.stamp() as stamp:
                layout, _, whole = await replay.run(stamp)
                if whole >= {head.epoch, *(each.record.epoch for each in await data.snapshots.stored(uid))}:
                    _, ops = await data.layouts.staged(uid, head, head, layout, stamp)
                    await self._etcd.txn([HEADS.unchanged(missing.head), floor_allows(stamp)], ops)
                else:
                    self._in_vain[uid] = head.epoch

    async def _remake_derived(self, missing: Missing) -> None:
        """Manifests are counted again. A frame is only dropped, since the next job makes it."""
        data, uid = self._data, missing.collection.uid
        named: dict[int, Head | SnapshotRecord] = {
            each.record.epoch: each.record for each in await data.snapshots.stored(uid)
        }
        head, blobs = missing.head.record, {each.key: each for each in missing.derived}
        named[head.epoch] = head
        wanted = {epoch: named[epoch] for epoch in sorted(named) if manifest_name(uid, epoch) in blobs}
        if wanted and missing.layout:
            recounter = Recounter(data.context.peers, data.replicas)
            totals = list(chain(*await recounter.recount(missing.layout.tablets, list(wanted))))
            for at, (epoch, record) in enumerate(wanted.items()):
                blob, count = blobs[manifest_name(uid, epoch)], missing.collection.partitions_of(record)
                rows = np.reshape([each.rows[at] for each in totals], (count, -1)).sum(axis=1).tolist()
                if sum(rows) == record.rows:  # or else the snapshot has just gone, and its rows with it
                    async with data.clock.stamp() as stamp:
                        content = records.encode(Manifest(tuple(rows), (epoch,) * count))
                        file = await data.replicas.write("manifest", content, stamp)
                        when = [BLOBS.unchanged(blob), floor_allows(stamp)]
                        await self._etcd.txn(when, [BLOBS.put(blob.key, file)])
        await self._etcd.in_batches(
            etcd.only_if([BLOBS.unchanged(blob)], [BLOBS.delete(key)])
            for key, blob in blobs.items()
            if not key.startswith("epochs/")
        )

    async def check(self, listing: Listing, health: Health) -> None:
        """For `status`. Once that names a loss, the collection takes no writes."""
        found, _ = await asyncio.gather(self.look(listing), self.note_accepted(health))
        losses: list[Loss] = [await report(self._etcd, each) for each in found if each.files]
        health.losses += losses
        health.problems += map(explain, losses[:_MOST_EXPLAINED])
        if others := sorted({each.collection for each in losses[_MOST_EXPLAINED:]}):
            health.problems.append(f"Files of {some_of(others)} are missing too: see `medoid status --json`.")

    async def note_accepted(self, health: Health) -> None:
        accepted = [each.record for each in await ACCEPTED.scan(self._etcd)]
        if names := sorted(each.last.collection for each in accepted if each.undone):
            health.notes.append(
                f"writes with unknown IDs were given up in {some_of(names)}, so rows that they deleted or "
                "replaced may be there as they were before"
            )
