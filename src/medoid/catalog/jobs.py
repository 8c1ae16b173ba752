"""The records of jobs.

jobs/ID                 the job: written when it is accepted, and once more when it ends
running/ID              its team, while it runs
drivers/ID              the URL of the coordinator that drives it, under that coordinator's lease
history/AGE-ID          its team; these keys sort newest first
teams/TEAM/AGE-ID       the same, for listing one team's jobs
results/DIGEST          the ID of the last job that answered this very request

Two coordinators may drive one job for a while. They compute the same answer, and only one can end the record.
"""

import time
from collections.abc import Sequence
from dataclasses import dataclass

import msgspec

from medoid.api.jobs import JobInfo, State
from medoid.catalog import etcd, records
from medoid.catalog.etcd import Compare, Entry, Etcd, Op
from medoid.catalog.tables import Table

_END_OF_TIME = 10**13  # milliseconds


class JobRecord(msgspec.Struct, frozen=True, kw_only=True):
    info: JobInfo
    submission: str
    """Digest of what was submitted, to tell a retry from another job with the same ID."""
    collection_uid: str
    algorithm: int
    attachments: dict[str, int]
    """The length of each list of IDs."""
    lists: dict[str, str]
    """The size and digest of each list of IDs."""
    recompute: bool
    timeout: float | None
    digest: str
    """Of all that the result depends on."""
    request_in_file: bool = False
    """`info` has only an outline of the request, which is long."""


class _Brief(msgspec.Struct, frozen=True, gc=False):
    team: str
    snapshot: str
    state: State


class Outline(msgspec.Struct, frozen=True, gc=False):
    """The few fields of a JobRecord that the steward holds in memory, for every job."""

    info: _Brief
    collection_uid: str

    @property
    def snapshot_key(self) -> str:
        return f"{self.collection_uid}/{self.info.snapshot}"


OUTLINES = Table("jobs/", Outline)


@dataclass(frozen=True)
class Running:
    team: str
    driver: str | None


def _age(submitted: float) -> str:
    return f"{_END_OF_TIME - round(submitted * 1000):013d}"


def _folder(info: JobInfo) -> str:
    """It differs from that of any other submission under the same ID."""
    return f"{_age(info.submitted)}-{info.job}"


def job_blob(info: JobInfo, part: str) -> str:
    """The name of one of a job's files: "result", "request", or a list of IDs."""
    return f"jobs/{_folder(info)}/{part}"


def _history_key(info: JobInfo) -> str:
    return f"history/{_folder(info)}"


def _team_key(info: JobInfo) -> str:
    return f"teams/{info.team}/{_folder(info)}"


def _job_of(history: Entry) -> str:
    return history.key.rpartition("/")[2].partition("-")[2]


class JobCatalog:
    def __init__(self, store: Etcd) -> None:
        self._etcd = store

    async def create(self, record: JobRecord, when: Sequence[Compare], also: Sequence[Op]) -> bool:
        info = record.info
        team = records.encode(info.team)
        writes = [
            etcd.put(f"jobs/{info.job}", records.encode(record)),
            etcd.put(f"running/{info.job}", team),
            etcd.put(_history_key(info), team),
            etcd.put(_team_key(info), team),
        ]
        is_new = etcd.at_revision(f"jobs/{info.job}", 0)
        return (await self._etcd.txn([is_new, *when], [*writes, *also])).succeeded

    async def get(self, job: str) -> JobRecord | None:
        entry = await self._etcd.get(f"jobs/{job}")
        return records.decode(entry.value, JobRecord) if entry else None

    async def end(self, record: JobRecord, when: Sequence[Compare], also: Sequence[Op]) -> None:
        """Store a job's last state, unless it has already ended."""
        job = record.info.job
        writes = [
            etcd.put(f"jobs/{job}", records.encode(record)),
            etcd.delete(f"running/{job}"),
            etcd.delete(f"drivers/{job}"),
        ]
        if record.info.state == "done":
            writes.append(etcd.put(f"results/{record.digest}", records.encode(job)))
        # The history key tells this job from a later one that was given its ID.
        await self._etcd.txn(
            [etcd.exists(f"running/{job}"), etcd.exists(_history_key(record.info)), *when], [*writes, *also]
        )

    async def claim(self, job: str, url: str, lease: int) -> bool:
        """Become a running job's driver, if it has none."""
        key = f"drivers/{job}"
        outcome = await self._etcd.txn(
            [etcd.exists(f"running/{job}"), etcd.at_revision(key, 0)],
            [etcd.put(key, records.encode(url), lease)],
            [etcd.read(key)],
        )
        return outcome.succeeded or any(entry.lease == lease for entry in outcome.reads[0])

    async def resign(self, job: str, url: str) -> None:
        key = f"drivers/{job}"
        await self._etcd.txn([etcd.holds(key, records.encode(url))], [etcd.delete(key)])

    async def driver(self, job: str) -> str | None:
        entry = await self._etcd.get(f"drivers/{job}")
        return records.decode(entry.value, str) if entry else None

    async def running(self) -> dict[str, Running]:
        reads = [etcd.read("running/", True), etcd.read("drivers/", True)]
        jobs, drivers = (await self._etcd.txn((), reads)).reads
        urls = {entry.key.removeprefix("drivers/"): records.decode(entry.value, str) for entry in drivers}
        teams = {entry.key.removeprefix("running/"): records.decode(entry.value, str) for entry in jobs}
        return {job: Running(team, urls.get(job)) for job, team in teams.items()}

    async def answered(self, digest: str) -> JobRecord | None:
        """A finished job with this digest."""
        entry = await self._etcd.get(f"results/{digest}")
        record = await self.get(records.decode(entry.value, str)) if entry else None
        return record if record and record.digest == digest and record.info.state == "done" else None

    async def newest(self, limit: int, team: str | None) -> list[JobRecord]:
        return await self._listed("history/" if team is None else f"teams/{team}/", limit)

    async def folders(self) -> set[str]:
        return {entry.key.removeprefix("history/") for entry in await self._etcd.scan("history/")}

    async def older_than(self, seconds: float) -> list[JobRecord]:
        """Some of the jobs that were submitted that long ago."""
        return await self._listed("history/", 500, _age(time.time() - seconds))

    async def forget(self, record: JobRecord) -> None:
        job, result = record.info.job, f"results/{record.digest}"
        await self._etcd.txn([etcd.holds(result, records.encode(job))], [etcd.delete(result)])
        await self._etcd.txn(
            [etcd.exists(_history_key(record.info)), etcd.at_revision(f"running/{job}", 0)],
            [etcd.delete(key) for key in (f"jobs/{job}", _history_key(record.info), _team_key(record.info))],
        )

    async def _listed(self, prefix: str, limit: int, start: str = "") -> list[JobRecord]:
        (entries,) = (await self._etcd.txn((), [etcd.read(prefix, True, limit, start)])).reads
        return await self._get_many([_job_of(entry) for entry in entries])

    async def _get_many(self, jobs: Sequence[str]) -> list[JobRecord]:
        found = []
        for start in range(0, len(jobs), etcd.MAX_OPS):
            outcome = await self._etcd.txn(
                (), [etcd.read(f"jobs/{job}") for job in jobs[start : start + etcd.MAX_OPS]]
            )
            found += [records.decode(entry.value, JobRecord) for read in outcome.reads for entry in read]
        return found
