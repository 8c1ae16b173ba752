"""The records of jobs.

jobs/ID                 the job: written when it is accepted, and once more when it ends
running/ID              its team, while it runs
drivers/ID              the URL of the coordinator that drives it, under that coordinator's lease
history/AGE-ID          its team; these keys sort newest first
teams/TEAM/AGE-ID       the same, for listing one team's jobs
kept/history/, kept/teams/   the same, for the jobs that are kept
deleted-jobs/ID         for the request window, so that a late copy of its submission cannot start it again
results/DIGEST          the ID of the last job that answered this very request

Two coordinators may drive one job for a while. They compute the same answer, and only one can end the record.
"""

import contextlib
import time
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import NamedTuple

import msgspec

from medoid.api.jobs import Cited, Failure, JobInfo, Priority, State
from medoid.catalog import etcd, records
from medoid.catalog.data import BLOBS, PINS, SNAPSHOTS
from medoid.catalog.etcd import Compare, Entry, Etcd, Op
from medoid.catalog.tables import InBackup, Stored, Table
from medoid.catalog.turns import Turns
from medoid.errors import Busy, Conflict, NotFound
from medoid.jobs.match.against import AGAINST
from medoid.jobs.request import OUTSIDE
from medoid.rows.annotating import NEAREST

MAX_JOBS_OF_TEAM = 100
MAX_JOBS = 2_000
_END_OF_TIME = 10**13  # milliseconds
REQUEST, REASON = "request", "reason"  # among a job's files: a long request, and why it was refused
ROWS = "rows-"  # starts the name of each part of its verdicts
ERASED = Failure("the job's result was erased by a purge, as its snapshot held purged rows", NotFound.status)
LOST = Failure("the job's files were lost, and given up by `medoid collection accept-loss`", NotFound.status)


class Source(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A team's collection whose IDs a job's files may hold."""

    name: str
    owner: str
    column: str
    through: str
    """The uid of what the job read them from: that collection, or an annotation. Empty for a file."""
    uid: str = ""
    """The collection's, if that is known. Release 0.5.0 records none."""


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
    """Of all that the picks depend on, then "-" and that of the columns."""
    request_in_file: bool = False
    """`info` has only an outline of the request, which is long."""
    paces: dict[str, float] = {}
    """While it runs: the slow boxes of the job before it. Whoever drives it then places its leaves alike."""
    accepted: float | None = None
    """The cluster's clock. Release 0.3.0 records none."""
    sources: tuple[Source, ...] | msgspec.UnsetType = msgspec.UNSET
    epoch: int = 0
    """Of its snapshot, which may be gone. Release 0.5.0 records none."""
    token: str = ""
    """While it runs: the digest of the one that submitted it."""
    allow_unjudged: bool | msgspec.UnsetType = msgspec.UNSET
    given_list: bool | None = None
    """As in its result."""
    pinned: list[Cited] | msgspec.UnsetType = msgspec.UNSET
    """Likewise."""
    priority: Priority | msgspec.UnsetType = msgspec.UNSET

    @property
    def work(self) -> str:
        """Its name for `permit_of`, which no later job of its ID has."""
        return f"{self.info.job}@{self.info.submitted}"

    @property
    def least_format(self) -> int:
        """A release that cannot keep jobs would let a kept one expire."""
        info = self.info
        if info.updated or info.request.refresh or any(getattr(info.request, role) for role in OUTSIDE):
            return 7
        return 5 if self.sources or info.options or info.reads or info.save_as else 2 if info.kept else 1

    @property
    def exports(self) -> list[Source]:
        """The collections of which it was sent exports."""
        return [each for each in self.sources or () if not each.through]

    @property
    def outside_sources(self) -> list[Source]:
        """The collections whose rows it has copied as outside sets, from snapshots or from exports."""
        return [it for it in self.sources or () if it.column == NEAREST and it.through in ("", it.uid)]

    @property
    def uids(self) -> list[str]:
        """Of the collections whose rows it reads."""
        return [key.partition("/")[0] for key in snapshot_keys(self)]

    @property
    def snapshot_key(self) -> str:
        return _snapshot_key(self)


class _Brief(msgspec.Struct, frozen=True, gc=False):
    job: str
    team: str
    collection: str
    snapshot: str
    state: State
    submitted: float
    seconds: float
    kept: bool = False
    failure: Failure | None = None
    reads: tuple[Cited, ...] = ()


class Outline(msgspec.Struct, frozen=True, gc=False):
    """The few fields of a JobRecord that the steward holds in memory, for every job."""

    info: _Brief
    collection_uid: str
    digest: str
    sources: tuple[Source, ...] = ()
    epoch: int = 0

    @property
    def snapshot_key(self) -> str:
        return _snapshot_key(self)


JOBS = Table("jobs/", JobRecord, InBackup.SAVED_APART)
OUTLINES = Table("jobs/", Outline, InBackup.SAVED_APART)
DELETED_JOBS = Table("deleted-jobs/", str, InBackup.DROPPED)
_RUNNING = Table("running/", str, InBackup.DROPPED).prefix
_DRIVERS = Table("drivers/", str, InBackup.DROPPED).prefix
_RESULTS = Table("results/", str, InBackup.DROPPED).prefix
_HISTORY = Table("history/", str, InBackup.REBUILT).prefix
_TEAMS = Table("teams/", str, InBackup.REBUILT).prefix
_KEPT = Table("kept/", str, InBackup.REBUILT).prefix


@dataclass(frozen=True)
class Running:
    team: str
    driver: str | None


def _age(submitted: float) -> str:
    return f"{_END_OF_TIME - round(submitted * 1000):013d}"


def _folder(info: JobInfo | _Brief) -> str:
    """It differs from that of any other submission under the same ID."""
    return f"{_age(info.submitted)}-{info.job}"


def job_blob(info: JobInfo | _Brief, part: str) -> str:
    """The name of one of a job's files: "result", "request", or a list of IDs."""
    return f"jobs/{_folder(info)}/{part}"


def part_name(index: int) -> str:
    return f"{ROWS}{index:05}"


def job_of_blob(name: str) -> str | None:
    return name.split("/")[1].partition("-")[2] if name.startswith("jobs/") else None


def _history_key(info: JobInfo | _Brief) -> str:
    return f"{_HISTORY}{_folder(info)}"


def _listing_keys(info: JobInfo | _Brief) -> list[str]:
    keys = [_history_key(info), f"{_TEAMS}{info.team}/{_folder(info)}"]
    return keys + [_KEPT + key for key in keys if info.kept]


def _snapshot_key(job: JobRecord | Outline) -> str:
    return f"{job.collection_uid}/{job.info.snapshot}"


def snapshot_keys(job: JobRecord | Outline) -> list[str]:
    """Of all that it reads, each once."""
    others = (f"{each.uid}/{each.snapshot}" for each in job.info.reads or ())
    return list(dict.fromkeys([job.snapshot_key, *others]))


def unpinning(job: JobRecord) -> list[Op]:
    """Lets go of the snapshots that it needs while it runs."""
    return [PINS.delete(f"{key}/{job.info.job}") for key in snapshot_keys(job)]


async def any_running(store: Etcd) -> bool:
    return bool(await store.scan(_RUNNING))


def still_running(info: JobInfo) -> list[Compare]:
    """The history key tells this job from a later one that was given its ID."""
    return [etcd.exists(f"{_RUNNING}{info.job}"), etcd.exists(_history_key(info))]


def _kept_pins(job: JobRecord | Outline) -> list[str]:
    return [f"{key}/{job.info.job}/kept" for key in snapshot_keys(job)]


def storing(record: JobRecord) -> list[Op]:
    """Writes a job's record, lists it and, if it is kept, pins its snapshot."""
    info = record.info
    ops = [
        JOBS.put(info.job, record),
        *(etcd.put(key, records.encode(info.team)) for key in _listing_keys(info)),
    ]
    return ops + [
        PINS.put(key, f"{info.job} of team {info.team!r}") for key in _kept_pins(record) if info.kept
    ]


def driven_by(job: str, url: str) -> Compare:
    return etcd.holds(f"{_DRIVERS}{job}", records.encode(url))


def driving(job: str, url: str, lease: int) -> Op:
    return etcd.put(f"{_DRIVERS}{job}", records.encode(url), lease)


def erasing(job: JobRecord | Outline) -> list[Op]:
    """Removes all of an ended job but its record."""
    result = f"{_RESULTS}{job.digest}"
    return [
        *map(etcd.delete, _listing_keys(job.info)),
        BLOBS.delete_under(job_blob(job.info, "")),
        *map(PINS.delete, _kept_pins(job)),
        etcd.only_if([etcd.holds(result, records.encode(job.info.job))], [etcd.delete(result)]),
    ]


def erased(job: JobRecord, failure: Failure = ERASED) -> JobRecord:
    """The record of a job that has lost its result, by default to a purge."""
    seconds = max(0, time.time() - job.info.submitted)  # so that its reason stays for a while
    info = msgspec.structs.replace(job.info, state="refused", failure=failure, kept=False, seconds=seconds)
    return msgspec.structs.replace(job, info=_without_groups(info), request_in_file=False)


def _without_groups(info: JobInfo) -> JobInfo:
    """Release 0.5.0 kept their names in the record."""
    request = msgspec.structs.replace(info.request, group_parameters=msgspec.UNSET)
    return msgspec.structs.replace(info, request=request)


def refusing(old: JobRecord, failure: Failure) -> list[Op]:
    """Makes the job a refused one with no files."""
    job, new = old.info.job, erased(old, failure)
    gone = [f"{_RUNNING}{job}", f"{_DRIVERS}{job}", *(_KEPT + key for key in _listing_keys(new.info))]
    return [
        JOBS.put(job, new),
        *map(etcd.delete, gone),
        *unpinning(old),
        *map(PINS.delete, _kept_pins(old)),
        BLOBS.delete_under(job_blob(old.info, "")),
    ]


def unrepeatable(job: JobRecord) -> JobRecord:
    """The record of a kept job that has lost its snapshot and its lists to a purge."""
    info = msgspec.structs.replace(job.info, repeatable=False)
    return msgspec.structs.replace(job, info=_without_groups(info), attachments={})


async def list_kept(store: Etcd, revision: int) -> list[str]:
    """The jobs that were kept at a revision, newest first."""
    return list(map(_job_of, await store.scan(_KEPT + _HISTORY, revision)))


def _job_of(history: Entry) -> str:
    return history.key.rpartition("/")[2].partition("-")[2]


class _Load(NamedTuple):
    """The team of each job that was running at a revision. It may also have some that had ended."""

    revision: int
    teams: dict[str, str]

    @classmethod
    def of(cls, revision: int, running: list[Entry]) -> "_Load":
        teams = {entry.key.removeprefix(_RUNNING): records.decode(entry.value, str) for entry in running}
        return cls(revision, teams)

    def refusal(self, job: str, team: str) -> Busy | None:
        teams = [each for other, each in self.teams.items() if other != job]
        if teams.count(team) >= MAX_JOBS_OF_TEAM:
            return Busy(
                f"the team {team!r} already has {MAX_JOBS_OF_TEAM} unfinished jobs, which is the limit"
            )
        if len(teams) >= MAX_JOBS:
            return Busy(f"the cluster already has {MAX_JOBS:,} unfinished jobs, which is the limit")
        return None


class JobCatalog:
    def __init__(self, store: Etcd) -> None:
        self._etcd = store
        self._creating = Turns()  # or a burst's submissions would all fail each other's compares
        self._load = _Load(0, {})

    async def get_or_check_room(self, job: str, team: str) -> JobRecord | None:
        """The job, if it exists. Otherwise refuse one that was deleted, or would pass a limit."""
        reads = [JOBS.read(job), DELETED_JOBS.read(job), etcd.read(_RUNNING, True)]
        _, revision, (found, deleted, running) = await self._etcd.txn((), reads)
        self._load = _Load.of(revision, running)
        if stored := JOBS.one(found):
            return stored.record
        if deleted:
            raise Conflict(f"the job {job!r} was deleted: submit it under another ID")
        if refusal := self._load.refusal(job, team):
            raise refusal
        return None

    async def create(self, record: JobRecord, when: Sequence[Compare], also: Sequence[Op]) -> bool:
        """False if its ID is taken, or `when` fails."""
        job, team = record.info.job, record.info.team
        writes = [*storing(record), etcd.put(f"{_RUNNING}{job}", records.encode(team)), *also]
        allowed, recount = [JOBS.absent(job), DELETED_JOBS.absent(job), *when], [etcd.read(_RUNNING, True)]
        async with self._creating:
            load = self._load
            if load.refusal(job, team):  # some may have ended since
                _, revision, (running,) = await self._etcd.txn((), recount)
                load = _Load.of(revision, running)
            while not (refusal := load.refusal(job, team)):
                counted = load.revision
                still_room = etcd.none_written_after(_RUNNING, counted)
                created, revision, reads = await self._etcd.txn([*allowed, still_room], writes, recount)
                if created:
                    self._load = _Load(revision, load.teams | {job: team})
                    return True
                if all(entry.revision <= counted for entry in reads[0]):
                    return False
                load = _Load.of(revision, reads[0])
            raise refusal

    async def get(self, job: str) -> JobRecord | None:
        return stored.record if (stored := await JOBS.get(self._etcd, job)) else None

    async def keep(self, stored: Stored[JobRecord]) -> bool:
        """False if the job has changed, or a snapshot that it read is gone."""
        kept = msgspec.structs.replace(
            stored.record, info=msgspec.structs.replace(stored.record.info, kept=True)
        )
        when = [JOBS.unchanged(stored), *map(SNAPSHOTS.exists, snapshot_keys(kept))]
        return (await self._etcd.txn(when, storing(kept))).succeeded

    async def delete(self, stored: Stored[JobRecord], lease: int) -> bool:
        """False if the job, which must have ended, has changed."""
        job = stored.key
        ops = [
            JOBS.delete(job),
            *erasing(stored.record),
            DELETED_JOBS.put(job, stored.record.info.team, lease),
        ]
        return (await self._etcd.txn([JOBS.unchanged(stored)], ops)).succeeded

    async def erase(self, jobs: Mapping[str, str], kept: bool, when: Sequence[Compare] = ()) -> None:
        """Make each job a refused one with no files, if that snapshot is gone and it is `kept` or not."""

        def refuse(stored: Stored[JobRecord]) -> Op:
            still = [JOBS.unchanged(stored), SNAPSHOTS.absent(jobs[stored.key])]
            return etcd.only_if(still, refusing(stored.record, ERASED))

        found = await JOBS.get_many(self._etcd, list(jobs))
        with contextlib.suppress(etcd.Outdated):
            await self._etcd.in_batches(
                (refuse(each) for each in found if each.record.info.kept == kept), when
            )

    async def mark_unrepeatable(self, job: str, when: Sequence[Compare], also: Sequence[Op]) -> None:
        if stored := await JOBS.get(self._etcd, job):
            old = stored.record
            lists = [BLOBS.delete(job_blob(old.info, name)) for name in old.attachments]
            lists.append(BLOBS.delete_under(job_blob(old.info, AGAINST)))
            await self._etcd.txn(
                [JOBS.unchanged(stored), *when],
                [JOBS.put(job, unrepeatable(old)), *lists, *also],
            )

    async def end(self, record: JobRecord, when: Sequence[Compare], also: Sequence[Op]) -> bool:
        """Store a job's last state, unless it has already ended."""
        job = record.info.job
        writes = [
            etcd.put(f"jobs/{job}", records.encode(record)),
            etcd.delete(f"{_RUNNING}{job}"),
            etcd.delete(f"{_DRIVERS}{job}"),
        ]
        if record.info.state == "done":
            writes.append(etcd.put(f"{_RESULTS}{record.digest}", records.encode(job)))
        outcome = await self._etcd.txn([*still_running(record.info), *when], [*writes, *also])
        return outcome.succeeded

    async def claim(self, job: str, url: str, lease: int) -> bool:
        """Become a running job's driver, if it has none."""
        key = f"{_DRIVERS}{job}"
        outcome = await self._etcd.txn(
            [etcd.exists(f"{_RUNNING}{job}"), etcd.at_revision(key, 0)],
            [driving(job, url, lease)],
            [etcd.read(key)],
        )
        return outcome.succeeded or any(entry.lease == lease for entry in outcome.reads[0])

    async def resign(self, job: str, url: str) -> None:
        await self._etcd.txn([driven_by(job, url)], [etcd.delete(f"{_DRIVERS}{job}")])

    async def driver(self, job: str) -> str | None:
        entry = await self._etcd.get(f"{_DRIVERS}{job}")
        return records.decode(entry.value, str) if entry else None

    async def running(self) -> dict[str, Running]:
        reads = [etcd.read(_RUNNING, True), etcd.read(_DRIVERS, True)]
        jobs, drivers = (await self._etcd.txn((), reads)).reads
        urls = {entry.key.removeprefix(_DRIVERS): records.decode(entry.value, str) for entry in drivers}
        teams = {entry.key.removeprefix(_RUNNING): records.decode(entry.value, str) for entry in jobs}
        return {job: Running(team, urls.get(job)) for job, team in teams.items()}

    async def answered(self, digest: str) -> JobRecord | None:
        """A finished job with this digest, or else one with the same picks and other columns."""
        reads = [
            etcd.read(f"{_RESULTS}{digest}"),
            etcd.read(f"{_RESULTS}{digest.partition('-')[0]}-", True, 1),
        ]
        entry = next((entry for read in (await self._etcd.txn((), reads)).reads for entry in read), None)
        record = await self.get(records.decode(entry.value, str)) if entry else None
        is_same = record and entry and entry.key == f"{_RESULTS}{record.digest}"
        return (
            record if record and is_same and record.info.state == "done" and record.info.repeatable else None
        )

    async def newest(self, limit: int, team: str | None, kept: bool = False) -> list[JobRecord]:
        prefix = _KEPT * kept + (_HISTORY if team is None else f"{_TEAMS}{team}/")
        (entries,) = (await self._etcd.txn((), [etcd.read(prefix, True, limit)])).reads
        return [stored.record for stored in await JOBS.get_many(self._etcd, list(map(_job_of, entries)))]
