"""A backup of the catalog: the records that say which files make up each collection, snapshot and kept job.

It holds records and not etcd's own snapshot, so it does not depend on etcd's version, and it leaves out what
would be wrong later: leases, other jobs, and writes that are not sealed.
"""

import asyncio
from collections.abc import Iterable, Iterator
from typing import Any

import msgspec
from msgspec.structs import replace

from medoid.api.collections import AUTOMATIC
from medoid.api.operations import DEFAULT_KEEP, TokenInfo
from medoid.catalog import etcd, records
from medoid.catalog.clock import Time
from medoid.catalog.data import (
    BATCHES,
    BLOBS,
    COLLECTIONS,
    HEADS,
    IMPORTED_TABLES,
    IMPORTS,
    RETIRED_BY_PURGE,
    UNTIMED_RECEIPTS,
    USED_NAMES,
    Collection,
    Dropped,
    File,
    Head,
    Import,
    Receipt,
    Relative,
    SnapshotRecord,
    name_bucket,
)
from medoid.catalog.departures import DEPARTED
from medoid.catalog.etcd import Compare, Etcd, Op
from medoid.catalog.foreign import ABANDONED
from medoid.catalog.holds import HOLDS, Identity, Label, Pieces, Since, begun_at
from medoid.catalog.jobs import (
    JOBS,
    REQUEST,
    JobRecord,
    erased,
    erasing,
    job_blob,
    job_of_blob,
    storing,
    unrepeatable,
)
from medoid.catalog.kept_jobs import KeptJobs
from medoid.catalog.layout import digest_of, manifest_name
from medoid.catalog.losses import BEFORE_A_LOSS, ROWS_GONE
from medoid.catalog.mends import MENDS, Mend
from medoid.catalog.purges import BAR_FILES, BARS, PURGES, Bar, Moment, Purge, ids_name
from medoid.catalog.rolls import ASK_AGAIN
from medoid.catalog.tables import TABLES, InBackup, Stored, Table
from medoid.catalog.used_names import add_marks, was_used
from medoid.errors import BadRequest, Conflict, Error, Unavailable
from medoid.jobs.match.against import AGAINST
from medoid.jobs.request import OUTSIDE
from medoid.protocol.nodes import NodeInfo
from medoid.rows.digest import MODULUS
from medoid.rows.schema import Schema
from medoid.storage.barred import DIGEST_BYTES

LEAP = 10**8
"""Seconds by which a restore puts the clock forward: past every file and ticket issued after the backup."""
_EPOCHS = "epochs/"
_UNDOING = "-"  # in place of a plan
_Tables = dict[str, dict[str, msgspec.Raw]]
"""The saved tables that have no field of their own: by prefix, then by key, each record as it is stored."""


class Saved(msgspec.Struct, kw_only=True):
    """One collection. The dicts are by key, in the order in which their records were created."""

    collection: Collection
    head: Head
    schemas: dict[str, Schema] = {}
    snapshots: dict[str, SnapshotRecord] = {}
    retired: dict[str, str] = {}
    imports: dict[str, Import] = {}
    parts: dict[str, Receipt] = {}
    """Those of the imports whose rows it has."""
    receipts: dict[str, Receipt] = {}
    """Those of its writes with a request ID and no ticket, whose retries cannot be refused as old."""
    blobs: dict[str, File] = {}
    """Its manifests, and its kept jobs' files."""
    jobs: list[JobRecord] = []
    claims: dict[str, dict[str, str]] = {}
    purges: dict[str, Purge] = {}
    """The unfinished ones whose deletes it has."""
    lacks_writes: bool = False
    """Some could not be sealed, since they were on no running node."""
    has_used_name: bool = False
    """An earlier collection may have had it."""
    tables: _Tables = {}

    @property
    def needs_bars(self) -> bool:
        """Whether a later purge must keep its rows out of imports, or out of followed tables."""
        return bool(self.imports or self.tables.get(IMPORTED_TABLES.prefix))

    def since(self, purge: Purge) -> Since:
        later = {key for key, each in self.snapshots.items() if each.epoch > purge.through}
        spared = (job for job in self.jobs if job.snapshot_key in later or job.epoch > purge.through)
        jobs = {job.info.job for job in spared}
        return Since(purge.through, [it.name for key, it in self.blobs.items() if job_of_blob(key) in jobs])

    def pieces_by_job(self) -> dict[str, list[str]]:
        """The blobs with the outside rows that each was sent."""
        having = (job.info for job in self.jobs if any(getattr(job.info.request, role) for role in OUTSIDE))
        starts, found = {info.job: job_blob(info, AGAINST) for info in having}, dict[str, list[str]]()
        for key in self.blobs:
            if (job := job_of_blob(key) or "") in starts and key.startswith(starts[job]):
                found.setdefault(job, []).append(key)
        return found

    @property
    def pieces(self) -> list[Pieces]:
        by_job = self.pieces_by_job()
        sent = ((job, keys) for job in self.jobs if (keys := by_job.get(job.info.job)))
        return [
            Pieces(
                [self.blobs[key].name for key in keys],
                [Relative(it.name, it.uid, it.owner) for it in job.outside_sources],
            )
            for job, keys in sent
        ]

    @property
    def requests(self) -> dict[str, str]:
        """As in `Label.requests`."""
        naming = (job.info for job in self.jobs if job.info.request.group_parameters)
        files = ([self.blobs.get(job_blob(info, part)) for part in (REQUEST, "result")] for info in naming)
        return {request.name: result.name for request, result in files if request and result}


class Backup(msgspec.Struct, kw_only=True):
    id: str
    created: float
    time: Time
    collections: list[Saved]
    tokens: dict[str, TokenInfo]
    keep: int = DEFAULT_KEEP
    """The most later backups that this one, or any before it, was to outlast."""
    nodes: list[NodeInfo] = []
    """For a restore that finds no roll."""
    departed: list[NodeInfo] = []
    stand_ins: list[str] = []
    """Likewise."""
    recovery: str | None = None
    """The recovery location that has the later purges, or "". None before the upgrade to release 0.5.0."""
    used_names: dict[str, str] | None = None
    """None up to release 0.3.0, which saved no receipts either."""
    dropped: dict[str, Dropped | str] = {}
    """With these and the used names, a late request for a dropped collection is still refused."""
    tables: _Tables = {}

    @property
    def begun(self) -> Moment:
        return self.time.now, begun_at(self.id)

    @property
    def label(self) -> Label:
        epochs = {saved.collection.uid: saved.head.epoch for saved in self.collections}
        purges = {key: saved.since(each) for saved in self.collections for key, each in saved.purges.items()}
        identities = {saved.collection.uid: Identity.of(saved.collection) for saved in self.collections}
        importing = [it.collection.uid for it in self.collections if it.needs_bars]
        requests = {name: result for saved in self.collections for name, result in saved.requests.items()}
        return Label(
            epochs,
            purges,
            withdrawn={it.collection.uid: it.head.withdrawn for it in self.collections if it.head.withdrawn},
            collections=identities,
            begun=self.begun,
            importing=importing,
            requests=requests,
            pieces=[each for saved in self.collections for each in saved.pieces],
        )


class _Sealed(msgspec.Struct):
    digest: str
    backup: msgspec.Raw
    least_format: int = 1


class Done(msgspec.Struct, frozen=True):
    """What a restore has to tell, for a rerun. Collections are given by their places in the backup."""

    lost: list[int]
    purge_again: list[int]
    with_tokens: bool
    is_fenced: bool = True


class Progress(msgspec.Struct, frozen=True):
    backup: str
    finished_by: str | None = None
    """The ID of the request that finished it."""
    plan: str = ""
    """Stands for what the last attempt found, and is writing."""
    done: Done | None = None


RESTORE = Table("restore", Progress, InBackup.REBUILT)
RUN_AGAIN = "If it was cut short, run `medoid catalog restore FILE` again."


def encode(backup: Backup) -> bytes:
    parts: Iterable[Any] = (
        part
        for saved in backup.collections
        for part in (saved.collection, saved.head, *saved.snapshots.values(), *saved.imports.values())
    )
    latest = max((part.least_format for part in parts), default=1)
    # An earlier release would pass over these, and over the purges in a recovery location.
    has_annotations = any(saved.collection.annotates for saved in backup.collections)
    if any(each.tables for each in _with_tables(backup)) or has_annotations or backup.recovery:
        latest = max(latest, 5)
    if any(saved.pieces for saved in backup.collections):
        latest = max(latest, 8)
    content = msgspec.Raw(msgspec.json.encode(backup))
    return records.encode(_Sealed(digest_of(content), content, latest))


def decode(file: bytes) -> Backup:
    try:
        sealed = records.decode(file, _Sealed)
        if digest_of(sealed.backup) == sealed.digest:
            return msgspec.json.decode(sealed.backup, type=Backup)
        cause = "it has been changed or damaged"
    except (Error, ValueError, RecursionError) as error:
        cause = str(error)
    raise BadRequest(f"this is not a whole backup of a catalog: {cause}")


def is_whole(file: bytes) -> bool:
    try:
        sealed = records.decode(file, _Sealed)
    except (Error, ValueError, RecursionError):
        return False
    return digest_of(sealed.backup) == sealed.digest


def _with_tables(backup: Backup) -> list[Backup | Saved]:
    return [backup, *backup.collections]


def _saved_tables(by_uid: bool) -> list[Table]:
    return [table for table in TABLES if table.in_backup is InBackup.SAVED and table.by_uid == by_uid]


def _save(into: Backup | Saved, table: Table, stored: Stored) -> None:
    if table.field:
        getattr(into, table.field)[stored.key] = stored.record
    else:
        into.tables.setdefault(table.prefix, {})[stored.key] = msgspec.Raw(records.encode(stored.record))


def _records_of(saved: Backup | Saved, table: Table) -> dict[str, Any]:
    if table.field:
        return getattr(saved, table.field)
    stored = saved.tables.get(table.prefix, {})
    return {key: records.decode(bytes(value), table.kind) for key, value in stored.items()}


async def _in_order(store: Etcd, table: Table, revision: int, under: str = "") -> list[Stored]:
    """In pages: one transaction over a week's snapshots would time out, and hold up every write meanwhile."""
    return sorted(await table.scan(store, under, revision), key=lambda stored: stored.created)


async def read_into(store: Etcd, backup: Backup, kept: KeptJobs | None = None) -> None:
    """Fill a new backup with the records as they are at one moment."""
    revision = (await store.txn((), ())).revision
    backup.collections = await read_collections(store, revision, kept)
    backup.departed = [each.record.node for each in await DEPARTED.scan(store, revision=revision)]
    backup.used_names = {each.key: each.record for each in await USED_NAMES.scan(store, revision=revision)}
    for table in _saved_tables(by_uid=False):
        for stored in await _in_order(store, table, revision):
            _save(backup, table, stored)


async def read_collections(store: Etcd, revision: int = 0, kept: KeptJobs | None = None) -> list[Saved]:
    """All of them as they are at one moment."""
    revision = revision or (await store.txn((), ())).revision
    jobs = await (kept or KeptJobs(store)).at(revision)
    head_of = {head.key: head.record for head in await HEADS.scan(store, revision=revision)}
    marks = {each.key: each for each in await USED_NAMES.scan(store, revision=revision)}
    saved = {
        each.record.uid: Saved(
            collection=each.record,
            head=head_of[each.record.uid],
            has_used_name=was_used(each, marks.get(name_bucket(each.key))),
        )
        for each in await _in_order(store, COLLECTIONS, revision)
        if not each.record.stage_of
    }
    owners = saved | {f"@{each.collection.name}": each for each in saved.values()}
    unsealed = {
        batch.created
        for batch in await BATCHES.scan(store, revision=revision)
        if (head := head_of.get(batch.key.partition("/")[0])) and batch.created > head.sealed_through
    }

    async def owned(table: Table, under: str = "") -> list[tuple[Saved, Stored]]:
        return [
            (owner, stored)
            for stored in await _in_order(store, table, revision, under)
            if (owner := owners.get(stored.key.removeprefix(under).partition("/")[0]))
            # A receipt is written with its batch, and the backup lacks the rows of an unsealed one.
            and not (isinstance(stored.record, Receipt) and stored.created in unsealed)
        ]

    tables = _saved_tables(by_uid=True)
    receipts, purges, manifests, bars, *parts = await asyncio.gather(
        owned(UNTIMED_RECEIPTS),
        owned(PURGES),
        owned(BLOBS, _EPOCHS),
        owned(BLOBS, BAR_FILES),
        *map(owned, tables),
    )
    for table, part in zip(tables, parts, strict=True):
        for its, stored in part:
            _save(its, table, _after(purges, stored) if table is IMPORTS else stored)
    lost_at = {each.key: each.revision for each in await ROWS_GONE.scan(store, revision=revision)}
    for its, stored in receipts:
        is_void = stored.created < lost_at.get(its.collection.uid + "/", 0)
        its.receipts[stored.key] = replace(stored.record, body=BEFORE_A_LOSS) if is_void else stored.record
    for its, stored in purges:
        if stored.record.is_sealed_by(its.head.epoch):
            its.purges[stored.key] = stored.record
    for its, stored in manifests + bars:
        its.blobs[stored.key] = stored.record
    for job, blobs in jobs:
        # Its pin keeps its collection, unless a restore by release 0.3.0 lost that to another of its name.
        if owner := saved.get(job.collection_uid):
            owner.jobs.append(job)
            owner.blobs |= blobs
    return list(saved.values())


def _after(purges: list[tuple[Saved, Stored[Purge]]], running: Stored[Import]) -> Stored[Import]:
    earlier = {each.record.info.purge for _, each in purges if each.created < running.created}
    names = () if running.record.job else tuple(sorted(earlier.union(running.record.after_purges)))
    return replace(running, record=replace(running.record, after_purges=names))


def mended(saved: Saved, mend: Mend) -> Saved:
    """The collection as the purges since its backup would have left it."""
    head, uid = saved.head, saved.collection.uid
    blobs = {key: new for key, file in saved.blobs.items() if (new := mend.replaced.get(file.name, file))}
    if head.layout and mend.manifest:  # other rows make another epoch
        head = replace(
            head,
            epoch=head.epoch + 1,
            layout=mend.replaced[head.layout.name],
            rows=head.rows - mend.removed_at(head.epoch),
            checksum=(head.checksum - mend.checksum) % MODULUS,
            range_checksums=b"",
            grown_from={},
        )
        blobs[manifest_name(uid, head.epoch)] = mend.manifest
    snapshots = {key: each for key, each in saved.snapshots.items() if not mend.removed_at(each.epoch)}
    named = [key for key in saved.snapshots if key not in snapshots and f"/{AUTOMATIC}" not in key]
    jobs, pieces = [], saved.pieces_by_job()
    for job in saved.jobs:
        result, lists = job_blob(job.info, "result"), [job_blob(job.info, name) for name in job.attachments]
        if result not in blobs:
            job, lists = erased(job), [*lists, job_blob(job.info, "request")]
        elif saved.blobs[result] != blobs[result] or not blobs.keys() >= set(lists):
            job = unrepeatable(job)
        else:
            lists = []
        if not job.info.repeatable or result not in blobs:
            lists += pieces.get(job.info.job, ())
        jobs.append(job)
        for key in lists:
            blobs.pop(key, None)
    retired = saved.retired | dict.fromkeys(named, RETIRED_BY_PURGE)
    now = replace(saved, head=head, snapshots=snapshots, retired=retired, blobs=blobs, jobs=jobs)
    now.tables = {prefix: dict(table) for prefix, table in saved.tables.items()}
    for purge, file in mend.bars.items():
        key, columns = f"{uid}/{file.name}", mend.barred_columns.get(purge, ())
        later = (each.number for each in saved.imports.values() if purge.split("/")[1] in each.after_purges)
        aim = mend.barred_if.get(purge, msgspec.UNSET)
        bar = Bar(saved.collection.imports, file.size // DIGEST_BYTES, columns, aim, tuple(later))
        now.blobs[BAR_FILES + key] = file
        _save(now, BARS, Stored(key, bar, 0, 0))
    return now


async def begin_restore(store: Etcd, backup: Backup, catalog: str, plan: str) -> Stored[Progress]:
    """Claim an unused catalog for this backup, or take over from an earlier attempt.

    If that one found other things on the nodes, all that it wrote goes first.
    """
    known = {table.prefix for table in TABLES if table.in_backup is InBackup.SAVED}
    if unknown := {prefix for each in _with_tables(backup) for prefix in each.tables} - known:
        raise BadRequest(f"this backup has records under {min(unknown)!r}, which need a later release")
    claim = [RESTORE.put("", Progress(backup.id, plan=plan))] if catalog != backup.time.catalog else []
    unused = [RESTORE.absent(""), COLLECTIONS.none_under(""), ABANDONED.absent(backup.time.catalog)]
    step = unused, claim
    while True:
        outcome = await store.txn(step[0], [*step[1], RESTORE.read("")], [RESTORE.read("")])
        progress = RESTORE.one(outcome.reads[0])
        if progress is None or progress.record.backup != backup.id:
            raise in_use()
        # Release 0.3.0 had no plan, and let others write meanwhile.
        if progress.record.finished_by is not None or progress.record.plan in (plan, ""):
            return progress
        same, is_undoing = [RESTORE.unchanged(progress)], progress.record.plan == _UNDOING
        if is_undoing:
            await store.in_batches(_undoing(backup), same)
        step = same, [RESTORE.put("", Progress(backup.id, plan=plan if is_undoing else _UNDOING))]


def _undoing(backup: Backup) -> Iterator[Op]:
    yield from (table.delete_under("") for table in (COLLECTIONS, HEADS, PURGES, ASK_AGAIN))
    yield from (table.delete_under("") for table in TABLES if table.by_uid)
    yield from map(BLOBS.delete_under, (_EPOCHS, BAR_FILES, HOLDS, MENDS, ids_name("")))
    for job in (job for saved in backup.collections for job in saved.jobs):
        yield etcd.only_if([], [JOBS.delete(job.info.job), *erasing(job)])


async def is_being_restored(store: Etcd) -> bool:
    progress = await RESTORE.get(store, "")
    return progress is not None and progress.record.finished_by is None


async def no_restore(store: Etcd) -> Compare:
    """Refuses while a restore is unfinished. The compare fails if one has begun since."""
    return none_unfinished(await RESTORE.get(store, ""))


def none_unfinished(progress: Stored[Progress] | None) -> Compare:
    if progress and progress.record.finished_by is None:
        raise Unavailable(f"this must wait until the restore is finished. {RUN_AGAIN}")
    return RESTORE.unchanged(progress) if progress else RESTORE.absent("")


def in_use() -> Conflict:
    return Conflict("a backup is restored only into a new catalog, and this one has been used")


async def write_receipts(store: Etcd, backup: Backup, guard: Compare, lease: int) -> None:
    """They last for a whole request window again."""
    if receipts := {key: each for saved in backup.collections for key, each in saved.receipts.items()}:
        await store.in_batches((UNTIMED_RECEIPTS.put(*each, lease) for each in receipts.items()), [guard])


async def _add(store: Etcd, table: Table, part: dict[str, Any], guard: Compare, leap: int = 0) -> None:
    """Write what is not there yet, so that an interrupted restore can simply run again."""
    leapt = ((key, each.leapt(leap) if hasattr(each, "leapt") else each) for key, each in part.items())
    new = (etcd.only_if([table.absent(key)], [table.put(key, each)]) for key, each in leapt)
    await store.in_batches(new, [guard])


async def write_shared(store: Etcd, backup: Backup, guard: Compare, leap: int) -> None:
    """The records of no one collection. Call it after those: a mark counts only against newer collections."""
    await add_marks(store, (backup.used_names or {}).items(), guard)
    for table in _saved_tables(by_uid=False):
        await _add(store, table, _records_of(backup, table), guard, leap)


async def write_collection(store: Etcd, saved: Saved, guard: Compare, leap: int = LEAP) -> None:
    # Kept jobs come before their snapshots, which could otherwise expire.
    await store.in_batches(
        (etcd.only_if([JOBS.absent(job.info.job)], storing(job)) for job in saved.jobs), [guard]
    )
    # Snapshots come before the head, or compaction would drop the rows that only they can see.
    for table in _saved_tables(by_uid=True):
        await _add(store, table, _records_of(saved, table), guard, leap)
    collection = saved.collection
    head = replace(saved.head, sealed_through=0)  # revisions start again in a new etcd
    await _add(store, HEADS, {collection.uid: head}, guard)  # apart: each has the schema, which may be long
    await _add(store, COLLECTIONS, {collection.name: collection}, guard)
    await _add(store, BLOBS, saved.blobs, guard)
