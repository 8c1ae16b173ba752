"""Snapshots: names for epochs, and the files that hold their rows today."""

import asyncio
import secrets
import time
from collections import Counter
from collections.abc import Iterable, Sequence

import msgspec

from medoid.api.collections import AUTOMATIC
from medoid.api.jobs import UNREPEATABLE, Cited, Role
from medoid.catalog import records
from medoid.catalog.backups import LEAP, RESTORE
from medoid.catalog.clock import Clock
from medoid.catalog.data import (
    BATCHES,
    COLLECTIONS,
    HEADS,
    IMPORTS,
    LAST_JOBS,
    PINS,
    RETIRED,
    RETIRED_BY_LOSS,
    RETIRED_BY_PURGE,
    SCHEMAS,
    SNAPSHOTS,
    Collection,
    Head,
    Import,
    Judged,
    Recipe,
    Relative,
    SnapshotRecord,
    in_the_way,
)
from medoid.catalog.etcd import Compare, Entry, Op
from medoid.catalog.holds import Identity
from medoid.catalog.jobs import JobRecord, Source
from medoid.catalog.layout import Manifest, digest_of, manifest_name
from medoid.catalog.links import each_link
from medoid.catalog.purges import PURGES
from medoid.catalog.tables import Mirror, Stored
from medoid.coordinator.context import Context
from medoid.coordinator.data.annotated import with_joins
from medoid.coordinator.data.cache import Cache
from medoid.coordinator.data.collections import Collections
from medoid.coordinator.data.imports.earlier import refuse_beside_save
from medoid.coordinator.data.layouts import Layouts
from medoid.coordinator.data.quota import RECORD_BYTES, Quota
from medoid.coordinator.data.replicas.blobs import Blobs
from medoid.coordinator.data.replicas.files import Replicas
from medoid.coordinator.data.replicas.locating import locate
from medoid.coordinator.data.writes.sealer import Sealer
from medoid.errors import BadRequest, Conflict, Forbidden, NotFound, TooLarge, Unavailable
from medoid.net.loops import breathing
from medoid.protocol.files import PartitionRef
from medoid.rows.annotating import Names, joined_schema, names_of, short_names
from medoid.rows.digest import rows_digest
from medoid.rows.filters import columns_in
from medoid.rows.schema import ID, Schema

MAX_JOINED = 8
_REMEMBERED = 1000
_WIDE = 512  # bytes of a schema that is not repeated in each snapshot's record
_RETIRED_SINCE = {
    RETIRED_BY_PURGE: "held purged rows, and was retired",
    RETIRED_BY_LOSS: "lacks rows that were lost, and was retired by `medoid collection accept-loss`",
}


class Snapshot(msgspec.Struct, frozen=True, kw_only=True):
    collection: str
    uid: str
    """The collection's, which is never reused."""
    name: str
    epoch: int
    digest: str
    schema: Schema
    rows: tuple[int, ...]
    """Live rows in each partition."""
    placement_key: int
    joined: tuple["Snapshot", ...] = ()
    """If it is read with annotations: itself without them, and then theirs. `schema` has all columns."""
    has_frame: bool = False
    """One has been made for it."""
    owner: str = ""
    relatives: tuple[tuple[str, Relative], ...] = ()
    all_judged: tuple[Judged, ...] = ()
    recipe: Recipe | None = None
    """That of the last job, whose options all had."""
    died: int | None = None
    plain: "Snapshot | None" = None
    """If it has `extras`: itself without them."""
    extras: tuple["Extra", ...] = ()

    @property
    def judged(self) -> Judged | None:
        return next(iter(self.all_judged), None)

    def with_extras(self, extras: Sequence["Extra"]) -> "Snapshot":
        added = {
            name: each.snapshot.schema.attributes[own] if each.since is None else "bool"
            for each in extras
            for name, own in each.names.items()
        }
        origins = {
            name: each.snapshot.schema.origins[own]
            for each in extras
            for name, own in each.names.items()
            if own in each.snapshot.schema.origins
        }
        schema = msgspec.structs.replace(
            self.schema, attributes=self.schema.attributes | added, origins=self.schema.origins | origins
        )
        return msgspec.structs.replace(self, schema=schema, plain=self, extras=tuple(extras))

    def without_vectors(self) -> "Snapshot":
        """Of one with extras."""
        return msgspec.structs.replace(self, schema=msgspec.structs.replace(self.schema, dim=0))

    def sources(self, ids_as: str) -> list[Source]:
        """For a job whose answer has this snapshot's IDs in that column."""
        return [Source(self.collection, self.owner, ids_as, self.uid, self.uid)] + [
            Source(relative.name, relative.owner, column, each.uid, relative.uid)
            for each in self.joined
            for column, relative in each.relatives
            if column != ID
        ]

    @property
    def short_names(self) -> Names:
        return short_names({each.collection: each.schema for each in self.joined})

    def cited_as(self, role: Role) -> Cited:
        return Cited(
            role=role, collection=self.collection, uid=self.uid, snapshot=self.name, digest=self.digest
        )


class Extra(msgspec.Struct, frozen=True):
    """Columns that a job reads for its own use, by ID from another snapshot. The fields are as in Join."""

    snapshot: Snapshot
    names: Names
    since: int | None = None
    at: int | None = None
    """Another epoch than the snapshot's, which merges keep."""

    @property
    def looks_ahead(self) -> bool:
        return max(self.since or 0, self.at or 0) > self.snapshot.epoch


class Snapshots:
    def __init__(
        self,
        context: Context,
        clock: Clock,
        replicas: Replicas,
        layouts: Layouts,
        sealer: Sealer,
        blobs: Blobs,
        collections: Collections,
        quota: Quota,
    ) -> None:
        self._etcd = context.etcd
        self._context = context
        self._members = context.members
        self._renew_after = min(context.config.snapshot_ttl / 10, 60)
        self._clock = clock
        self._replicas = replicas
        self._layouts = layouts
        self._sealer = sealer
        self._blobs = blobs
        self._collections = collections
        self._quota = quota
        self.mirror = Mirror(context.etcd, SNAPSHOTS)
        self._automatic: dict[str, str] = {}
        """Each collection's last automatic snapshot, which the next is likely to be."""
        self._schemas: Cache[Schema] = Cache(50_000, lambda schema: len(schema.attributes))
        self._manifests: Cache[Manifest] = Cache(500_000, lambda manifest: len(manifest.rows) + 100)
        self._refs: Cache[list[PartitionRef]] = Cache(50_000, lambda refs: len(refs) + 100)
        self._joins: Cache[list[list[PartitionRef]]] = Cache(
            200_000, lambda lists: sum(map(len, lists)) + 100
        )

    async def take(
        self, collection: str, name: str | None, partial: bool = False, uid: str | None = None, team: str = ""
    ) -> Snapshot:
        """The named snapshot or, without a name, one for `team` with every write acknowledged so far."""
        last = self._collections.recent.get(collection)
        guess = uid or (last.record.uid if last else "")
        asked = self._first_look(guess, None) if name is None else [SNAPSHOTS.read(f"{guess}/{name}")]
        stored, reads = await self._collections.get_with(collection, uid, asked)
        if (found := stored.record).uid != guess:
            return await self.take(collection, name, partial, found.uid, team)
        if name is None:
            record = await self._create(found, None, partial, secrets.token_hex(8), team, reads)
            if found.annotates:  # that may have waited for an update's commit
                found = (await self._collections.get(collection, found.uid)).record
        else:
            record = await self._undeleted(found, name, SNAPSHOTS.one(reads[0]))
        return await self.open(found, record)

    async def annotated(self, snapshot: Snapshot, names: Sequence[str], partial: bool, team: str) -> Snapshot:
        """With the columns of each annotation NAME or NAME@SNAPSHOT."""
        if len(names) > MAX_JOINED:
            raise TooLarge(f"--with may name {MAX_JOINED} annotations")
        others: list[Snapshot] = []
        for name, at, version in (each.partition("@") for each in names):
            found = (await self._collections.get(name)).record
            if not found.annotates or found.annotates.uid != snapshot.uid:
                is_namesake = found.annotates and found.annotates.name == snapshot.collection
                but = ", but of an earlier collection of that name" if is_namesake else ""
                raise BadRequest(f"{name!r} is no annotation of {snapshot.collection!r}{but}")
            if any(each.uid == found.uid for each in others):
                raise BadRequest(f"--with names {name!r} more than once")
            others.append(await self.take(name, version if at else None, partial, found.uid, team))
        return _joining(snapshot, others)

    async def of_job(self, job: JobRecord) -> Snapshot:
        """The snapshot that a job names, even if its name has been deleted since."""
        if not (info := job.info).repeatable:
            raise NotFound(UNREPEATABLE)
        own = await self.cited(info.collection, job.collection_uid, info.snapshot)
        return await self.with_cited(own, [each for each in info.reads or () if each.role == "with"])

    async def with_cited(self, own: Snapshot, annotations: Sequence[Cited]) -> Snapshot:
        return _joining(
            own, [await self.cited(each.collection, each.uid, each.snapshot) for each in annotations]
        )

    async def cited(self, collection: str, uid: str, name: str) -> Snapshot:
        reads = (
            await self._etcd.txn((), [COLLECTIONS.read(collection), SNAPSHOTS.read(f"{uid}/{name}")])
        ).reads
        found, stored = COLLECTIONS.one(reads[0]), SNAPSHOTS.one(reads[1])
        if found is None or found.record.uid != uid:
            raise NotFound(f"the collection {collection!r} was dropped")
        if stored is None:
            raise await self._gone(collection, uid, name)
        return await self.open(found.record, stored.record)

    async def get(self, collection: Collection, name: str) -> SnapshotRecord:
        return await self._undeleted(
            collection, name, await SNAPSHOTS.get(self._etcd, f"{collection.uid}/{name}")
        )

    async def _undeleted(
        self, collection: Collection, name: str, stored: Stored[SnapshotRecord] | None
    ) -> SnapshotRecord:
        if stored is None or stored.record.deleted:
            raise await self._gone(collection.name, collection.uid, name)
        return stored.record

    async def _gone(self, collection: str, uid: str, name: str) -> NotFound:
        retired = await RETIRED.get(self._etcd, f"{uid}/{name}")
        if retired and (cause := _RETIRED_SINCE.get(retired.record)):
            return NotFound(f"snapshot {name!r} of {collection!r} {cause}")
        return _missing(collection, name)

    async def stored(self, uid: str) -> list[Stored[SnapshotRecord]]:
        """A collection's records, those of deleted snapshots included."""
        return [
            stored async for stored in breathing(await self.mirror.refresh()) if stored.key.startswith(uid)
        ]

    async def all(self, collection: Collection) -> list[SnapshotRecord]:
        found = await self.stored(collection.uid)
        return [each.record for each in sorted(found, key=_age) if not each.record.deleted]

    async def lasting(self, collection: Collection) -> list[SnapshotRecord]:
        """As `all`, and the deleted ones that a job pins: one may be kept after its snapshot was deleted."""
        under = collection.uid + "/"
        pinned = {under + pin.key.split("/")[1] for pin in await PINS.scan(self._etcd, under)}
        found = sorted(await self.stored(collection.uid), key=_age)
        return [each.record for each in found if not each.record.deleted or each.key in pinned]

    async def schema(self, collection: Collection, record: SnapshotRecord) -> Schema:
        async def read() -> Schema:
            if stored := await SCHEMAS.get(self._etcd, f"{collection.uid}/{record.schema}"):
                return stored.record
            raise _missing(collection.name, record.name)

        return (
            await self._schemas.get(record.schema, read) if isinstance(record.schema, str) else record.schema
        )

    async def open(self, collection: Collection, record: SnapshotRecord) -> Snapshot:
        if collection.annotates:
            await self._await_resumed_purges(collection)
        return Snapshot(
            collection=collection.name,
            uid=collection.uid,
            name=record.name,
            epoch=record.epoch,
            digest=record.digest,
            schema=await self.schema(collection, record),
            rows=(await self._manifest(collection.uid, record.epoch, collection.partitions_of(record))).rows,
            placement_key=collection.placement_key,
            has_frame=bool(record.frame),
            owner=collection.owner,
            relatives=tuple(each_link(collection.relatives)),
            all_judged=collection.judged_at(record.epoch),
            recipe=collection.recipe,
            died=record.died,
        )

    async def create(
        self,
        collection: Collection,
        name: str | None,
        partial: bool,
        request_id: str | None = None,
        team: str = "",
    ) -> SnapshotRecord:
        """Name the present. Automatic snapshots of one epoch are one snapshot."""
        if name is not None and name.startswith(AUTOMATIC):
            raise BadRequest(f"names that start with {AUTOMATIC!r} are kept for automatic snapshots")
        reads = (await self._etcd.txn((), self._first_look(collection.uid, name))).reads
        return await self._create(collection, name, partial, request_id or secrets.token_hex(8), team, reads)

    def _first_look(self, uid: str, name: str | None) -> list[Op]:
        return [*_look(uid, name or self._automatic.get(uid, "")), BATCHES.read_under(uid + "/", limit=1)]

    async def _create(
        self,
        collection: Collection,
        name: str | None,
        partial: bool,
        request_id: str,
        team: str,
        first_look: Sequence[list[Entry]],
    ) -> SnapshotRecord:
        uid, reads, waiting = collection.uid, first_look, first_look[-1]
        while True:
            head, known = HEADS.one(reads[0]), SNAPSHOTS.one(reads[1])
            if head is None:
                raise NotFound(f"collection {collection.name!r} has been dropped")
            if name and known and known.record.request_id == request_id and not known.record.deleted:
                return known.record
            if name and (known or reads[2]):
                state = (
                    "was deleted, and a snapshot's name is never used again" if reads[2] else "exists already"
                )
                raise Conflict(f"snapshot {name!r} of {collection.name!r} {state}")
            unfinished = [IMPORTS.decode(each) for each in reads[3]]
            await self._refuse_beside(collection, unfinished, name, partial)
            if is_new := bool(waiting or await self._sealer.withdrawals.due(collection, head.record)):
                head, waiting = await self._sealer.seal(collection), []
            record = _record(collection, name, head.record, await self._clock.now(), request_id, team)
            before = (each.record.number - 1 for each in unfinished)
            record = msgspec.structs.replace(record, imports=min([record.imports, *before]))
            key = f"{uid}/{record.name}"
            if not name:
                if len(self._automatic) > _REMEMBERED:
                    self._automatic.clear()
                self._automatic[uid] = record.name
            if known and known.key == key and (renewed := await self._renew(known, team)):
                return renewed
            if name or not await SNAPSHOTS.get(self._etcd, key):  # taking one again costs nothing
                await self._quota.reserve(
                    team if team and not name else collection.owner, catalog=RECORD_BYTES, jobs=0
                )
            record = await self._with_wide_schema_aside(uid, record, head.record.schema)
            # Only the current epoch may get a name: compaction drops what the older ones alone could see.
            when = [HEADS.unchanged(head), SNAPSHOTS.absent(key)]
            when += [RETIRED.absent(key)] if name else []
            if not (partial or collection.turn):  # an earlier release's import writes rows at once
                when.append(
                    IMPORTS.none_under(uid + "/", max((each.revision for each in unfinished), default=0))
                )
            if (await self._etcd.txn(when, [SNAPSHOTS.put(key, record)])).succeeded:
                if is_new and (layout := self._layouts.in_memory(uid, head.record)):
                    self._manifests.put((uid, record.epoch), Manifest.of(layout))
                return record
            reads = (await self._etcd.txn((), _look(uid, record.name))).reads

    async def _refuse_beside(
        self, collection: Collection, unfinished: list[Stored[Import]], name: str | None, partial: bool
    ) -> None:
        """A name is likely meant for the rows of an import too, which it would lack."""
        for each in unfinished:
            record = each.record
            if not record.is_staged:
                await refuse_beside_save(self._etcd, collection)
            is_awaited = name and record.stage and not (record.superseded or record.job)
            if (is_awaited or not record.is_staged) and not partial:
                raise Conflict(
                    f"import {each.key.partition('/')[2]} into {collection.name!r} is unfinished: "
                    "run it again to finish it, abandon it, or ask for a partial snapshot (--partial)"
                )

    async def delete(self, collection: Collection, name: str) -> None:
        """Take the name away. The steward removes the snapshot once no result names it."""
        key = f"{collection.uid}/{name}"
        while (stored := await SNAPSHOTS.get(self._etcd, key)) and not stored.record.deleted:
            marked = msgspec.structs.replace(stored.record, deleted=True)
            outcome = await self._etcd.txn(
                [SNAPSHOTS.unchanged(stored), PINS.none_under(key + "/")],
                [SNAPSHOTS.put(key, marked), RETIRED.put(key, name)],
                [PINS.read_under(key + "/", limit=1)],
            )
            if outcome.succeeded:
                return
            if pin := PINS.one(outcome.reads[0]):
                raise in_the_way(pin, f"snapshot {name!r}")
        if not await RETIRED.get(self._etcd, key):
            raise _missing(collection.name, name)

    async def let_go(self, collection: Collection, name: str, team: str) -> None:
        """The team no longer pays for an automatic snapshot that it took. It stays for others that did."""
        while stored := await SNAPSHOTS.get(self._etcd, f"{collection.uid}/{name}"):
            if stored.record.deleted:
                return
            if team not in (takers := _takers(stored.record)):
                raise Forbidden(
                    f"only a team that took snapshot {name!r}, team {collection.owner!r} or an admin may "
                    "delete it"
                )
            left = _taken_by(stored.record, [each for each in takers if each != team])
            pins = stored.key + "/"
            outcome = await self._etcd.txn(
                [SNAPSHOTS.unchanged(stored), *[PINS.none_under(pins)] * left.deleted],
                [SNAPSHOTS.put(stored.key, left)],
                [PINS.read_under(pins, limit=1)],
            )
            if outcome.succeeded:
                return
            if left.deleted and (pin := PINS.one(outcome.reads[0])):
                raise in_the_way(pin, f"snapshot {name!r}")
        raise _missing(collection.name, name)

    async def partitions(self, snapshot: Snapshot, with_later: bool = False) -> list[PartitionRef]:
        """Where the snapshot's rows are now. Files that are later replaced stay for half a minute.

        `with_later` adds the files that have only what was written since.
        """
        if snapshot.plain:
            return await self._partitions_with_extras(snapshot, await self.partitions(snapshot.plain))
        if snapshot.joined:
            return await self._joined_partitions(snapshot)
        uid, count = snapshot.uid, len(snapshot.rows)
        reads = (await self._etcd.txn((), [HEADS.read(uid), SNAPSHOTS.read(f"{uid}/{snapshot.name}")])).reads
        head = HEADS.one(reads[0])
        if head is None or not reads[1]:
            raise await self._gone(snapshot.collection, uid, snapshot.name)

        async def build() -> list[PartitionRef]:
            manifest = await self._manifest(uid, snapshot.epoch, count)
            layout = await self._layouts.load(uid, head.record, count)
            await self._replicas.know(segment.file for segment, _ in layout.stored())
            return await locate(
                self._replicas,
                self._members,
                uid,
                layout,
                manifest,
                snapshot.epoch,
                snapshot.schema,
                with_later,
            )

        key = uid, snapshot.epoch, head.revision, self._replicas.version, with_later
        return await self._refs.get(key, build)

    @staticmethod
    def pin(snapshots: list[Snapshot], job: str, as_of: int) -> tuple[list[Compare], list[Op]]:
        """For the transaction that records a job: the snapshots cannot go until they are unpinned.

        That fails if one has been deleted since the revision `as_of`, from before it was looked up.
        """
        when, ops = [], []
        for key in {f"{snapshot.uid}/{snapshot.name}" for snapshot in snapshots}:
            when += [SNAPSHOTS.exists(key), RETIRED.not_written_after(key, as_of)]
            ops += [PINS.put(f"{key}/{job}", job), LAST_JOBS.put(key, job)]
        return when, ops

    async def _joined_partitions(self, snapshot: Snapshot) -> list[PartitionRef]:
        located = [await self.partitions(each) for each in snapshot.joined]
        own, *names = names_of({each.collection: each.schema for each in snapshot.joined}).values()
        # A column of the parent's that has another name here is read as an annotation's is.
        renamed = {name: stored for name, stored in own.items() if name != stored}
        others = [(*each, None, None) for each in zip(located, [renamed, *names], strict=True) if each[1]]

        async def build() -> list[list[PartitionRef]]:
            return [await asyncio.to_thread(with_joins, located[0], others, snapshot.schema), *located]

        return (await self._joins.get(tuple(map(id, located)), build))[0]  # it keeps those lists alive

    async def _partitions_with_extras(
        self, snapshot: Snapshot, own: list[PartitionRef]
    ) -> list[PartitionRef]:
        others = [
            (await self.partitions(it.snapshot, it.looks_ahead), it.names, it.since, it.at)
            for it in snapshot.extras
        ]

        async def build() -> list[list[PartitionRef]]:
            joined = await asyncio.to_thread(with_joins, own, others, snapshot.schema)
            return [joined, own, *(located for located, *_ in others)]

        key = (
            id(own),
            *((id(located), *names, *rest) for located, names, *rest in others),
            snapshot.schema.dim,
        )
        return (await self._joins.get(key, build))[0]

    async def _await_resumed_purges(self, annotation: Collection) -> None:
        """A restore hides an unfinished purge's rows at once, but their entries take a search."""
        restore, identity = await RESTORE.get(self._etcd, ""), Identity.of(annotation)
        for each in await PURGES.scan(self._etcd) if restore else ():
            is_resumed = restore and each.created <= restore.revision and each.record.info.state == "erasing"
            if is_resumed and identity.columns_naming(each.record.info.collection, each.record.owner):
                raise Unavailable(f"since the restore, a purge has yet to reach {annotation.name!r}")

    async def _with_wide_schema_aside(
        self, uid: str, record: SnapshotRecord, schema: Schema
    ) -> SnapshotRecord:
        if len(msgspec.json.encode(schema)) <= _WIDE:
            return record
        digest = digest_of(schema)
        key = f"{uid}/{digest}"
        await self._etcd.txn([HEADS.exists(uid), SCHEMAS.absent(key)], [SCHEMAS.put(key, schema)])
        return msgspec.structs.replace(record, schema=digest)

    async def _renew(self, stored: Stored[SnapshotRecord], team: str) -> SnapshotRecord | None:
        """An automatic snapshot, taken again. None if its record has changed meanwhile."""
        now, record = await self._clock.now(), stored.record
        takers = [team] if record.deleted else _takers(record)
        if team and team not in takers:
            takers = [*takers, team]
        renewed = _taken_by(record, takers)
        if now - record.used <= self._renew_after and renewed == record:
            return record
        renewed = msgspec.structs.replace(renewed, used=now)
        outcome = await self._etcd.txn([SNAPSHOTS.unchanged(stored)], [SNAPSHOTS.put(stored.key, renewed)])
        return renewed if outcome.succeeded else None

    async def _manifest(self, uid: str, epoch: int, partitions: int) -> Manifest:
        async def read() -> Manifest:
            if not epoch:
                return Manifest((0,) * partitions, (0,) * partitions)
            return records.decode(bytes(await self._blobs.read(manifest_name(uid, epoch))), Manifest)

        return await self._manifests.get((uid, epoch), read)


def _look(uid: str, name: str) -> list[Op]:
    key = f"{uid}/{name}"
    return [HEADS.read(uid), SNAPSHOTS.read(key), RETIRED.read(key), IMPORTS.read_under(uid + "/")]


def refuse_shared_names(snapshot: Snapshot, filters: Iterable[str | None], columns: Iterable[str]) -> None:
    """Of a column that several joined collections have. `id` and `vector` would else mean the row's own."""
    having = Counter(name for each in snapshot.joined for name in each.schema.attributes)
    if shared := {name for name, count in having.items() if count > 1}:
        named = {*columns, *(name for each in filters if each for name in columns_in(each))}
        for name in sorted(shared & named):
            choices = (
                f"'{each.collection}.{name}'" for each in snapshot.joined if name in each.schema.attributes
            )
            raise BadRequest(f"several columns are named {name!r}: write {' or '.join(choices)}")


def _joining(own: Snapshot, others: list[Snapshot]) -> Snapshot:
    if not others:
        return own
    schema = joined_schema({each.collection: each.schema for each in (own, *others)})
    return msgspec.structs.replace(own, schema=schema, joined=(own, *others))


def _record(
    collection: Collection, name: str | None, head: Head, now: int, request_id: str, team: str
) -> SnapshotRecord:
    digest = rows_digest(head.schema, collection.partitions_of(head), head.rows, head.checksum)
    mark = f"-{digest[:8]}" if now >= LEAP else ""  # a restore gives an epoch's number to other rows
    return SnapshotRecord(
        name=name or f"{AUTOMATIC}{collection.uid[:6]}-{head.epoch}{mark}",
        epoch=head.epoch,
        splits=head.splits,
        schema=head.schema,
        rows=head.rows,
        died=head.died,
        weights=head.weights,
        imports=collection.imports,
        tables=head.tables,
        digest=digest,
        created=time.time(),
        used=now,
        request_id=request_id,
        taken_by=team,
    )


def _takers(snapshot: SnapshotRecord) -> list[str]:
    return [snapshot.taken_by, *snapshot.also_taken_by]


def _taken_by(snapshot: SnapshotRecord, teams: list[str]) -> SnapshotRecord:
    if not teams:
        return msgspec.structs.replace(snapshot, deleted=True)
    return msgspec.structs.replace(snapshot, deleted=False, taken_by=teams[0], also_taken_by=tuple(teams[1:]))


def _age(snapshot: Stored[SnapshotRecord]) -> tuple[int, int, float]:
    """A restore writes many in one revision."""
    return snapshot.record.epoch, snapshot.created, snapshot.record.created


def _missing(collection: str, name: str) -> NotFound:
    hint = (
        " (automatic snapshots expire, and a purge or lost rows retire them)"
        if name.startswith(AUTOMATIC)
        else ""
    )
    return NotFound(f"{collection!r} has no snapshot {name[:200]!r}{hint}")
