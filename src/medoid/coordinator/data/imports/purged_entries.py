"""Which imports into an annotation come before a purge of the rows that it names, and what they lose."""

from medoid.catalog.data import SNAPSHOTS, Collection, Head, Import
from medoid.catalog.etcd import Etcd
from medoid.catalog.jobs import JOBS
from medoid.catalog.purges import Purge
from medoid.catalog.tables import Stored
from medoid.coordinator.data.imports.erasing import StageEraser
from medoid.coordinator.data.imports.stages import Open
from medoid.coordinator.data.writes.withdrawals import Withdrawals, mark_for
from medoid.errors import Conflict


async def is_later(store: Etcd, running: Stored[Import], purge: Stored[Purge]) -> bool:
    """Whether the purge spares it. A job's counts from when the job read its rows."""
    if running.created < purge.created or not running.record.job:
        return running.created > purge.created or purge.record.info.purge in running.record.after_purges
    job, uid = await JOBS.get(store, running.record.job), purge.record.uid
    if not job or job.created < purge.created or job.record.info.state != "running":
        return False
    keys = list({f"{uid}/{each.snapshot}" for each in job.record.info.reads or () if each.uid == uid})
    epochs = [each.record.epoch for each in await SNAPSHOTS.get_many(store, keys)] if keys else []
    own = [job.record.epoch] * (job.record.collection_uid == uid)
    return len(epochs) == len(keys) and all(map(purge.record.is_sealed_by, epochs + own))


class PurgedEntries:
    def __init__(self, store: Etcd, withdrawals: Withdrawals, eraser: StageEraser) -> None:
        self._etcd = store
        self._withdrawals = withdrawals
        self._eraser = eraser

    async def first_head(self, draft: Collection) -> Head:
        """Of an annotation that a commit creates. It has no entries to withdraw."""
        marks = (mark for each in await self._withdrawals.reaching(draft) for mark in each.marks)
        return Head(schema=draft.schema, withdrawn=dict.fromkeys(marks, 0))

    async def erase(self, annotation: Collection, head: Head, open_one: Open) -> None:
        """Before a commit after `head`, since a purge erases nothing that follows its withdrawal."""
        for purge, columns in await self._withdrawals.reaching(annotation) if head.withdrawn else ():
            marks = (head.withdrawn.get(mark_for(purge.key, name)) for name in columns)
            if (through := max((each for each in marks if each is not None), default=None)) is None:
                continue
            if await is_later(self._etcd, open_one.running, purge):
                await self._require_read_after(annotation, open_one.running.record, through)
            elif ids := await self._withdrawals.ids_of(purge):
                await self._eraser.erase_entries(open_one.stage.record, ids, columns)

    async def _require_read_after(self, annotation: Collection, running: Import, through: int) -> None:
        """An update takes IDs from the entries that it has read, too."""
        job = await JOBS.get(self._etcd, running.job) if running.job else None
        if job and (updated := job.record.info.updated):
            read = await SNAPSHOTS.get(self._etcd, f"{updated.uid}/{updated.snapshot}")
            if not read or (read.record.rows and read.record.epoch <= through):
                raise Conflict(f"a purge has changed {annotation.name!r} meanwhile, so update it again")
