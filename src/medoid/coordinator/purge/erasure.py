"""The first half of a purge: afterwards neither the catalog nor a backup names anything with the rows.

Each step starts from what is left, so any steward can carry on, and a late one finds nothing to do. Only
one order matters: a snapshot is retired before its rows go, so that none ever changes.
"""

import dataclasses
from collections.abc import Sequence

import pyarrow as pa
from msgspec.structs import replace

from medoid.api.collections import AUTOMATIC
from medoid.api.purges import MOST_NAMED
from medoid.catalog import etcd
from medoid.catalog.data import BLOBS, HEADS, LAST_JOBS, RETIRED, RETIRED_BY_PURGE, SNAPSHOTS
from medoid.catalog.jobs import JobCatalog
from medoid.catalog.layout import digest_of
from medoid.catalog.lending import retire_epochs
from medoid.catalog.purges import PURGES, Purge
from medoid.catalog.tables import Stored
from medoid.coordinator.data.plane import Data
from medoid.coordinator.data.search import live_at
from medoid.coordinator.purge.reach import Reach
from medoid.coordinator.purge.reports import erase_reports
from medoid.errors import Unavailable
from medoid.rows.schema import ID


class Overtaken(Unavailable):
    """The catalog has changed since the step began, so the next may well succeed."""


class Erasure:
    """One step of one purge, before and after the files are written again."""

    def __init__(self, data: Data, stored: Stored[Purge], wanted: pa.Table, reach: Reach) -> None:
        self._data = data
        self._etcd = data.context.etcd
        self._at_first = stored.record
        self.stored = stored
        self.wanted = wanted
        self.reach = reach

    @property
    def kind(self) -> str:
        """The same for those that may change the same layouts, and so can share the files of those."""
        purge, reach = self.stored.record, self.reach
        values = purge.columns and [*purge.columns, str(self.wanted[ID].type)]
        return digest_of(purge.scope, purge.remade, values, bool(reach.collection), sorted(reach.unsearched))

    async def prepare(self) -> None:
        """Afterwards no snapshot has the rows, so they may leave the files."""
        purge = self.stored.record
        if purge.is_uncounted and (told := self.reach.told(purge.info)) != purge.info:
            await self._note(info=told)
        await self._retire()
        await self._erase_results()

    async def conclude(self, has_mended: bool, cramped_nodes: set[str]) -> bool:
        """Move the purge on if nothing was left. False if it must wait."""
        reach, purge, clock = self.reach, self._at_first, self._data.clock
        cramped = sorted(cramped_nodes)[:MOST_NAMED] if reach.in_catalog and not purge.erased else []
        jobs, info = sorted(reach.unsearched_jobs)[:MOST_NAMED], self.stored.record.info
        work = sorted(reach.awaited)[:MOST_NAMED]
        if (
            waiting := replace(info, waits_for_space=cramped, waits_for_jobs=jobs, waits_for_work=work)
        ) != info:
            await self._note(info=waiting)
        if cleared := reach.clear_backups:
            await self._note(cleared=[*purge.cleared, *cleared])
        # Its annotations' purges are held up as it is, and say so themselves.
        is_rest_erased = not (
            dataclasses.replace(reach, in_annotations=False).in_catalog or reach.awaited or has_mended
        )
        held_up_by = reach.unlisted * (is_rest_erased and not (purge.erased or info.waits_for_annotations))
        if held_up_by != purge.held_up_by:
            await self._note(held_up_by=held_up_by)
        if not (purge.erased or reach.in_catalog or reach.awaited or reach.unlisted or has_mended):
            await erase_reports(self._etcd, self.stored)  # again, for exports that began meanwhile
            await clock.refresh()
            info = replace(self.stored.record.info, state="collecting")
            await self._note(info=info, at=await clock.now(), erased=self._etcd.revision)
        has_erased = any([reach.snapshots, reach.kept, reach.lists, reach.pieces])
        return self.stored.record != purge or has_erased or has_mended

    async def _retire(self) -> None:
        holding, uid = self.reach.snapshots, self.stored.record.uid
        # The names first, so that none is ever free for other rows.
        named = (each for each in holding if not each.record.name.startswith(AUTOMATIC))
        await self._etcd.in_batches(
            (RETIRED.put(each.key, RETIRED_BY_PURGE) for each in named), [HEADS.exists(uid)]
        )
        await self._etcd.in_batches(
            etcd.only_if([], [SNAPSHOTS.delete(each.key), LAST_JOBS.delete(each.key)]) for each in holding
        )
        await self._etcd.in_batches(
            etcd.only_if([BLOBS.unchanged(each)], [BLOBS.delete(each.key)]) for each in self.reach.frames
        )
        purge, reach = self.stored.record, self.reach
        # No verdict rests on the entry of a row that has itself been purged.
        if reach.collection and reach.collection.annotates and (purge.columns or not purge.part_of):
            changes = reach.segments.changes()

            def loses_entries(epoch: int) -> bool:
                return epoch <= purge.through and any([reach.obstacle, *live_at(changes, [epoch])])

            await retire_epochs(self._etcd, uid, loses_entries)

    async def _erase_results(self) -> None:
        """Each compares with what was searched: a job that has been kept since waits for the next step."""
        jobs, reach = JobCatalog(self._etcd), self.reach
        await jobs.erase({job: reach.gone[job] for job in reach.results + reach.refusals}, kept=False)
        await self._etcd.in_batches(map(BLOBS.delete_under, reach.pieces))
        for blob, content in reach.lists:  # first, since a backup's request is found through its result
            async with self._data.blobs.staged({blob.key: content}) as (in_time, named):
                await self._etcd.txn([BLOBS.unchanged(blob), *in_time], named)
        for job, (result, rest) in reach.kept.items():
            if rest is None:
                await jobs.erase({job: reach.gone[job]}, kept=True, when=[BLOBS.unchanged(result)])
            else:
                async with self._data.blobs.staged({result.key: rest}) as (in_time, named):
                    await jobs.mark_unrepeatable(
                        job, [BLOBS.unchanged(result), SNAPSHOTS.absent(reach.gone[job]), *in_time], named
                    )

    async def _note(self, **facts: object) -> None:
        await note_together(self._etcd, {self: replace(self.stored.record, **facts)})


async def note_together(
    store: etcd.Etcd,
    noted: dict[Erasure, Purge],
    when: Sequence[etcd.Compare] = (),
    also: Sequence[etcd.Op] = (),
) -> None:
    outcome = await store.txn(
        [*(PURGES.unchanged(each.stored) for each in noted), *when],
        [*(PURGES.put(each.stored.key, record) for each, record in noted.items()), *also],
    )
    if not outcome.succeeded:
        raise Overtaken("its record, or a backup's, has changed meanwhile")
    for each, record in noted.items():
        each.stored = replace(each.stored, record=record, revision=outcome.revision)
