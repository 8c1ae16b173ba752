"""The kept jobs of a backup, which may be too many to read in the time that it has to hold its files."""

from typing import NamedTuple

from medoid.catalog.data import BLOBS, File
from medoid.catalog.etcd import Etcd, Unreachable
from medoid.catalog.jobs import JOBS, JobRecord, job_blob, job_of_blob, list_kept
from medoid.errors import Unavailable
from medoid.net.loops import breathing

_FEW = 500  # are read in less time than it takes to learn what has changed


class KeptJob(NamedTuple):
    record: JobRecord
    blobs: dict[str, File]


class KeptJobs:
    def __init__(self, store: Etcd) -> None:
        self._etcd = store
        self._revision = 0
        self._known: dict[str, KeptJob] = {}

    async def read_ahead(self) -> None:
        """So that `at` has to read only those that have changed since."""
        revision = (await self._etcd.txn((), ())).revision
        if len(jobs := await list_kept(self._etcd, revision)) >= _FEW:
            self._known, self._revision = await self._read(jobs, revision), revision

    async def at(self, revision: int) -> list[KeptJob]:
        """Newest first."""
        found = await self._unchanged()
        jobs = await list_kept(self._etcd, revision)
        found |= await self._read([job for job in jobs if job not in found], revision)
        return [found[job] for job in jobs if job in found]

    async def _unchanged(self) -> dict[str, KeptJob]:
        """Those whose records and files have stayed as they were read, until now."""
        if not self._known:
            return {}
        try:
            records = await self._etcd.history(JOBS.prefix, self._revision)
            blobs = await self._etcd.history(BLOBS.prefix, self._revision)
        except Unreachable:
            raise
        except Unavailable:  # the history is gone, or the catalog is full
            return {}
        changed = {job_of_blob(key.removeprefix(BLOBS.prefix)) for key in blobs}
        changed |= {key.removeprefix(JOBS.prefix) for key in records}
        return {job: kept for job, kept in self._known.items() if job not in changed}

    async def _read(self, jobs: list[str], revision: int) -> dict[str, KeptJob]:
        records = [stored.record for stored in await JOBS.get_many(self._etcd, jobs, revision)]
        folders = [BLOBS.prefix + job_blob(record.info, "") for record in records]
        pairs = zip(records, await self._etcd.scan_many(folders, revision), strict=True)
        return {
            record.info.job: KeptJob(record, {it.key: it.record for it in map(BLOBS.decode, files)})
            async for record, files in breathing(pairs)
        }
