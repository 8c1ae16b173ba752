"""The routes about collections, their rows, snapshots and imports."""

import asyncio
import contextlib
import logging
import re
from collections.abc import Awaitable, Callable
from functools import partial
from typing import Any

import msgspec
import numpy as np
import pyarrow as pa
from msgspec import UNSET, UnsetType
from xxhash import xxh3_64_hexdigest

from medoid.api import collections as api
from medoid.api.headers import ID_COLUMNS, LEFT_OUT_COLUMNS, SENT
from medoid.api.jobs import ARROW
from medoid.api.losses import AcceptedLoss, AcceptLoss
from medoid.api.purges import PurgeInfo
from medoid.api.results import as_json
from medoid.catalog.answers import Concluding
from medoid.catalog.data import (
    COLLECTIONS,
    DROPPED,
    IMPORT_ENDS,
    IMPORTS,
    SNAPSHOTS,
    Collection,
    Head,
    Receipt,
    SnapshotRecord,
)
from medoid.catalog.links import links_of
from medoid.catalog.tables import Stored
from medoid.coordinator import members, upgrade
from medoid.coordinator.data.dropped import stand_ins
from medoid.coordinator.data.plane import Data
from medoid.coordinator.data.snapshots import Snapshot
from medoid.coordinator.data.writes.intake import is_handed_over
from medoid.coordinator.data.writes.write_leader import UNSAID
from medoid.coordinator.http.allowance import UNFOLDING, Pace
from medoid.coordinator.http.bodies import UPLOAD_SECONDS
from medoid.coordinator.http.meaning import collection_to_change, is_untimed, mean_as_it_was
from medoid.coordinator.http.messages import MAX_JSON, read_json
from medoid.coordinator.http.routes import Call, Route
from medoid.coordinator.purge.service import AS_PURGE, Along, Purges, new_purge_id, purge_begun
from medoid.errors import BadRequest, Conflict, Error, Forbidden, NotFound, TooLarge, Unavailable
from medoid.net.loops import Lingering, breathing
from medoid.net.wire import UNREADABLE
from medoid.rows.attributes import MAX_ATTRIBUTES
from medoid.rows.batches import from_json_rows
from medoid.rows.checks import check_rows
from medoid.rows.ids import cast_ids
from medoid.rows.ipc_limits import MAX_UNFOLDED_BYTES, unfolded_size
from medoid.rows.placement import hash_ids
from medoid.rows.schema import Schema
from medoid.storage.preparing import ArrowRows, Check, IdsToDelete

log = logging.getLogger(__name__)

_MEASURED_INLINE = 16 << 10
_COPIES = 6  # of the rows while they become a batch: decoded, cast, sorted, serialized, packed and sent
_SMALL_INSERT = 1 << 20
_AUTOMATIC_NAMED = 100
_MOST_ROWS_AWAITED = 50_000_000  # with more, the frame is a small part of any job that reads it

Prepare = Callable[[Snapshot], Awaitable[object]]
"""Does the work that all jobs on a new snapshot share."""
DryRun = Callable[[Collection, pa.Array], Awaitable[PurgeInfo]]
Accept = Callable[[Collection | str, bool, Concluding], Awaitable[AcceptedLoss]]


def collection_routes(data: Data, prepare: Prepare, dry_run: DryRun, accept: Accept) -> list[Route]:
    on, every = _Handlers(data, prepare, dry_run, accept), "/v1/collections"
    one = every + "/{collection}"
    snapshots, imports = one + "/snapshots", one + "/imports"

    return [
        Route(
            "POST", every, on.create_collection, "write", body=api.CreateCollection, reply=api.CollectionInfo
        ),
        Route("GET", every, on.list_collections, "read", reply=list[api.CollectionInfo]),
        Route("GET", one, on.get_collection, "read", query=api.Find, reply=api.CollectionInfo),
        Route("DELETE", one, on.drop_collection, "write", query=api.Drop),
        Route("POST", one + "/link", on.link_nearest, "write", body=api.Link),
        Route("POST", one + "/accept-loss", on.accept_loss, "admin", query=AcceptLoss, reply=AcceptedLoss),
        Route(
            "POST",
            one + "/rows",
            on.insert_rows,
            "write",
            body=api.Rows,
            reply=api.Written,
            query=api.Write,
            bulk=True,
            own_receipt=True,
        ),
        Route(
            "POST",
            one + "/deletes",
            on.delete_rows,
            "write",
            body=api.Delete,
            reply=api.Deleted,
            query=api.Write,
            own_receipt=True,
        ),
        Route("GET", one + "/purges/{purge}", on.get_purge, "read", reply=PurgeInfo),
        Route(
            "POST", snapshots, on.create_snapshot, "write", body=api.CreateSnapshot, reply=api.SnapshotInfo
        ),
        Route("GET", snapshots, on.list_snapshots, "read", query=api.Named, reply=list[api.SnapshotInfo]),
        Route(
            "GET", one + "/fresh-snapshot", on.fresh_snapshot, "read", query=api.Fresh, reply=api.SnapshotInfo
        ),
        Route("DELETE", snapshots + "/{snapshot}", on.delete_snapshot, "read"),
        Route("POST", one + "/turns", on.take_turn, "write", body=api.TakeTurn, reply=api.Turn),
        Route("DELETE", one + "/turns/{import_id}", on.give_turn_back, "write"),
        Route("POST", imports, on.begin_import, "write", body=api.BeginImport, reply=api.ImportInfo),
        Route("GET", imports, on.list_imports, "read", reply=list[api.ImportInfo]),
        Route("POST", imports + "/{import_id}/finish", on.finish_import, "write", reply=api.ImportInfo),
        Route(
            "POST",
            imports + "/{import_id}/finish-skipping",
            on.finish_skipping,
            "write",
            body=api.Skipped,
            reply=api.ImportInfo,
        ),
        Route("DELETE", imports + "/{import_id}", on.abandon_import, "write"),
    ]


class _Handlers:
    def __init__(self, data: Data, prepare: Prepare, dry_run: DryRun, accept: Accept) -> None:
        self._accept = accept
        self._data = data
        self._purges = Purges(data)
        self._prepare = prepare
        self._creating = Pace("makes new collections", at_once=20, every=1.5)
        self._preparing = Lingering[None](0)
        self._dry_run = dry_run

    async def create_collection(self, call: Call) -> api.CollectionInfo:
        """Create a collection, which the caller's team then owns."""
        if call.caller.role != "admin" and not await COLLECTIONS.get(self._data.context.etcd, call.body.name):
            self._creating.count(call.caller.team)
        call.means(f"{DROPPED.prefix}{call.body.name}/")
        call.concludes_on(COLLECTIONS, call.body.name, lambda new: self._info(new, Head(schema=new.schema)))
        created = await self._data.collections.create(_named(call), call.caller.team, call.uid)
        await self._data.rolls.publish_first()
        return await self._info(created)

    async def list_collections(self, _: Call) -> list[api.CollectionInfo]:
        """List every team's collections."""
        return [await self._info(*each) async for each in breathing(await self._data.collections.all())]

    async def get_collection(self, call: Call) -> api.CollectionInfo:
        """Describe a collection."""
        if not (call.uid or call.query.dropped):
            return await self._info(await self._find(call))
        found = await (self._dropped(call) if call.query.dropped else self._or_dropped(call, self._stored))
        if isinstance(found, Collection):
            return await self._info(found, Head(schema=found.schema))
        return await self._info(found.record)

    async def drop_collection(self, call: Call) -> None:
        """Drop a collection with all its snapshots. This is refused while a job runs on it."""
        uid = call.query.uid or call.uid
        try:
            stored = await collection_to_change(self._data, call, call.path["collection"], uid)
        except NotFound:
            if uid is None:
                raise
            return
        await mean_as_it_was(self._data, call, (collection := owned(stored, call).record).uid)
        call.means(f"{SNAPSHOTS.prefix}{collection.uid}/")
        await self._data.collections.drop(collection, call.concluding(None))

    async def link_nearest(self, call: Call) -> None:
        """Say whose IDs an annotation's column `nearest` holds, so that their purges reach its entries."""
        call.concludes_on(COLLECTIONS, call.path["collection"])
        may_add = partial(upgrade.require_finished, self._data.context, "a second link", to=8)
        await self._data.collections.link(await self._find_own(call), call.body.to, call.body.uid, may_add)

    async def accept_loss(self, call: Call) -> AcceptedLoss:
        """Give up the collection's files with no copy on any node that is not removed, and say what went."""
        call.means(members.RECORDS)  # so that a late copy does not accept a later loss
        try:
            collection = await self._find(call)
        except NotFound:  # but the results of its jobs outlast it
            name = call.path["collection"]
            if not call.uid and (went := await self._accept(name, False, call.concluding)).files:
                return went
            raise
        return await self._accept(collection, call.query.keep_outdated, call.concluding)

    async def insert_rows(self, call: Call) -> api.Written:
        """Insert or replace rows, sent as JSON or as an Arrow stream. They are durable on return."""
        write, body = call.query, call.body
        is_arrow = call.request.content_type == ARROW
        if not is_arrow:
            _refuse_column_names(write)
        if not is_arrow and len(body) > MAX_JSON:
            raise TooLarge(f"JSON rows may take {MAX_JSON:,} bytes: send fewer at a time, or send {ARROW}")

        def check_json(schema: Schema) -> pa.Table:
            try:
                rows = read_json(body, api.Rows).rows
            except UNREADABLE as error:
                raise BadRequest(
                    f"the body is not valid JSON rows (nor marked as {ARROW}): {error}"
                ) from None
            if 8 * len(rows) * len({name for row in rows for name in row}) > MAX_UNFOLDED_BYTES:
                raise TooLarge("these rows have too many attributes between them: send fewer at a time")
            return check_rows(from_json_rows(rows, bool(schema.dim)), schema)

        check: Check = ArrowRows(body, write.id_column, write.vector_column) if is_arrow else check_json

        async def insert(stored: Stored[Collection]) -> api.Written:
            stored, measure = owned(stored, call), unfolded_size if is_arrow else _unfolded_json
            is_small = len(body) <= _MEASURED_INLINE
            unfolded = measure(body) if is_small else await asyncio.to_thread(measure, body)
            memory = 0 if is_handed_over(check, unfolded) else _COPIES * unfolded
            async with UNFOLDING.turn(call.caller.team, memory):
                is_brief = len(body) <= _SMALL_INSERT
                digest = (
                    xxh3_64_hexdigest(body) if is_brief else await asyncio.to_thread(xxh3_64_hexdigest, body)
                )
                rows = await self._data.intake.write(
                    stored,
                    write,
                    check,
                    len(body),
                    digest,
                    by_name=not call.uid,
                    unfolded=unfolded,
                    seen=seen_by(call),
                    upload=call.request[UPLOAD_SECONDS],
                )
            return api.Written(rows=rows, ticket=await self._data.clock.now())

        # A small insert saves a trip to etcd. The collection that it remembers may have been replaced.
        recent = self._data.collections.recent.get(call.path["collection"])
        if recent and call.uid == recent.record.uid and len(body) <= _SMALL_INSERT and not is_untimed(call):
            with contextlib.suppress(BadRequest):
                return await insert(recent)
        return await insert(await self._stored(call))

    async def delete_rows(self, call: Call) -> api.Deleted:
        """Delete rows by ID. Without `purge`, snapshots keep them, and the reply names those that do."""
        found = await (self._or_dropped(call, self._find_own) if call.body.purge else self._find_own(call))
        collection, purges = found if isinstance(found, Collection) else found.record, self._purges
        _refuse_column_names(call.query)
        if call.query.import_id is not None:
            raise BadRequest("an import cannot delete rows")
        if (sizes := call.body.list_sizes) and not (call.body.purge and sum(sizes) == len(call.body.ids)):
            raise BadRequest("`list_sizes` is for a purge, and must add up to the number of its IDs")
        if call.body.purge and call.body.during:
            raise BadRequest("a purge takes effect at once, so no import can stage it")
        ids, body = await asyncio.to_thread(_ids_to_delete, call.body.ids, collection.schema)
        digest = xxh3_64_hexdigest(body)

        async def write(
            digest: str, along: Along | None = None, checked_for: float = 0, purge: str | UnsetType = UNSET
        ) -> int:
            if isinstance(found, Collection):  # which has no rows to delete
                receipt = Receipt(rows=len(ids), repeated=0, body=digest, purge=purge)
                await self._data.intake.commit_without_rows(found, call.query, receipt, *along or ([], []))
                return 0
            asked = found, call.query, IdsToDelete(ids), len(body), digest, not call.uid
            return await self._data.intake.write(
                *asked,
                along or ([], []),
                during=call.body.during,
                seen=seen_by(call),
                upload=call.request[UPLOAD_SECONDS] + checked_for,  # its turn must last for another check
                purge=purge,
            )

        async def begun() -> str | None:
            return purge_begun(await self._data.intake.receipt_of(collection, call.query), call.query, digest)

        never = call.body.purge and not await purges.is_repeat(collection, ids)
        if call.body.dry_run:
            if not call.body.purge:
                raise BadRequest("only a purge has a dry run")
            told = [await self._dry_run(collection, ids)] if len(ids) else []
            return api.Deleted(rows=0, ticket=await self._data.clock.now(), purges=told, never_purged=never)
        if call.body.purge and len(ids):
            if not (purge := await begun()):  # a late copy must not put the IDs on the disks again
                purge = new_purge_id(call.query, digest)
                delete = partial(write, digest + AS_PURGE, purge=purge)
                await purges.start(collection, purge, ids, delete, call.body.list_sizes)
                purge = await begun() or purge  # another copy may have come first
            info = await purges.get(collection.uid, purge)
            await self._data.rolls.publish(purge)
            now = await self._data.clock.now()
            return api.Deleted(rows=len(ids), ticket=now, purges=[info], never_purged=never)
        deleted = api.Deleted(rows=await write(digest), ticket=await self._data.clock.now())
        if call.body.during or not (call.body.find_snapshots and deleted.rows):
            return deleted
        return await self._with_snapshots(deleted, collection, ids)

    async def get_purge(self, call: Call) -> PurgeInfo:
        """Show how far a purge is. A finished one is known for the request window."""
        info = await self._purge(call)
        await call.confirm()
        return info

    async def _purge(self, call: Call) -> PurgeInfo:
        purges, purge = self._purges, call.path["purge"]
        if call.uid:
            return await purges.get(call.uid, purge)
        try:
            return await purges.get((await self._find(call)).uid, purge)
        except NotFound:
            return await purges.find(call.path["collection"], purge)

    async def create_snapshot(self, call: Call) -> api.SnapshotInfo:
        """Name the collection as it is now, with every write that has been acknowledged."""
        request: api.CreateSnapshot = _named(call)
        collection = (await self._find_own(call)).record if request.name else await self._find(call)
        if request.name:
            call.concludes_on(
                SNAPSHOTS, f"{collection.uid}/{request.name}", partial(self._snapshot_info, collection)
            )
        record = await self._data.snapshots.create(
            collection, request.name, request.partial, request.request_id, call.caller.team
        )
        if request.name and record.rows and not collection.annotates:
            prepare = partial(self._try_to_prepare, collection, record)
            if record.rows > _MOST_ROWS_AWAITED:
                self._preparing.start(collection.uid, prepare)  # one at a time, as nothing slows the callers
            else:
                await prepare()
        return await self._snapshot_info(collection, record)

    async def _try_to_prepare(self, collection: Collection, record: SnapshotRecord) -> None:
        try:
            await self._prepare(await self._data.snapshots.open(collection, record))
        except Error as error:  # the snapshot stands, so this is no refusal
            log.warning("%s@%s is left for its first job to prepare: %s", collection.name, record.name, error)

    async def fresh_snapshot(self, call: Call) -> api.SnapshotInfo:
        """Take an automatic snapshot in order to read it, as a job does that names none."""
        await call.confirm()
        collection = await self._find(call)
        record = await self._data.snapshots.create(
            collection, None, call.query.partial, team=call.caller.team
        )
        return await self._snapshot_info(collection, record)

    async def list_snapshots(self, call: Call) -> list[api.SnapshotInfo]:
        """List a collection's snapshots, oldest first."""
        collection = await self._find(call)
        if call.query.name is not None:
            return [
                await self._snapshot_info(
                    collection, await self._data.snapshots.get(collection, call.query.name)
                )
            ]
        return [
            await self._snapshot_info(collection, record)
            async for record in breathing(await self._data.snapshots.all(collection))
        ]

    async def delete_snapshot(self, call: Call) -> None:
        """Delete a snapshot. Its name is never used again. This is refused while a job runs on it.

        That takes the owner's `write` token. Any other lets go of an automatic snapshot that its team took.
        """
        stored, name, caller = await self._stored(call), call.path["snapshot"], call.caller
        collection = stored.record
        call.means(f"{SNAPSHOTS.prefix}{collection.uid}/{name}")
        call.concludes_on(SNAPSHOTS, f"{collection.uid}/{name}")
        if caller.role == "admin" or (caller.role, caller.team) == ("write", collection.owner):
            await self._data.snapshots.delete(collection, name)
        elif name.startswith(api.AUTOMATIC):
            await self._data.snapshots.let_go(collection, name, caller.team)
        else:
            owned(stored, call)
            raise Forbidden("deleting a named snapshot needs a token with the role 'write'")

    async def take_turn(self, call: Call) -> api.Turn:
        """Take an import's place in the order of changes, before it examines its files."""
        data, name, team = self._data, call.path["collection"], call.caller.team
        uid, draft = await own_uid_if_any(data, call), None
        if call.body.annotates and not uid:
            parent = (await data.collections.get(call.body.annotates)).record
            draft = await data.collections.draft_annotation(name, parent, team, "", {})
        return await data.imports.turns.take(name, uid, team, draft, call.concluding)

    async def give_turn_back(self, call: Call) -> None:
        """Give up a turn in which no import has begun."""
        await own_uid_if_any(self._data, call)
        await self._data.imports.turns.give_back(call.path["collection"], call.path["import_id"])

    async def begin_import(self, call: Call) -> api.ImportInfo:
        """Begin an import, or resume the unfinished one with the same fingerprint."""
        collection = (await self._find_own(call)).record
        if not call.body.turn:  # or a late copy would take a new one
            call.means(f"{IMPORT_ENDS.prefix}{collection.uid}/")
        noted = (call.header(name, list[str], "list of names") for name in (ID_COLUMNS, LEFT_OUT_COLUMNS))
        return await self._data.imports.begin(collection, call.body, api.ColumnsRead(*noted), call.concluding)

    async def list_imports(self, call: Call) -> list[api.ImportInfo]:
        """List a collection's unfinished imports."""
        return await self._data.imports.unfinished(await self._find(call))

    async def finish_import(self, call: Call) -> api.ImportInfo:
        """Commit what an import has staged, and say how many of its rows replaced others or gave way."""
        collection, sent = (
            (await self._find_own(call)).record,
            call.header(SENT, api.Sent, "object with rows"),
        )
        skipped = [await asyncio.to_thread(_hashes_of, call.body.ids, collection)] if call.body else []
        return await self._data.commits.finish(
            collection, call.path["import_id"], sent, call.concluding, skipped
        )

    async def finish_skipping(self, call: Call) -> api.ImportInfo:
        """Finish a table's import that has left out bad rows. The collection keeps its rows of those IDs."""
        return await self.finish_import(call)

    async def abandon_import(self, call: Call) -> None:
        """Give up an import, and discard what it has staged."""
        collection = (await self._find_own(call)).record
        call.concludes_on(IMPORTS, f"{collection.uid}/{call.path['import_id']}")
        await self._data.imports.abandon(collection, call.path["import_id"])

    async def _stored(self, call: Call) -> Stored[Collection]:
        if call.request.method == "GET":
            return await self._data.collections.get(call.path["collection"], call.uid)
        return await collection_to_change(self._data, call, call.path["collection"], call.uid)

    async def _or_dropped(
        self, call: Call, find: Callable[[Call], Awaitable[Stored[Collection]]]
    ) -> Stored[Collection] | Collection:
        try:
            return await find(call)
        except NotFound:
            with contextlib.suppress(NotFound):
                return await self._dropped(call)
            raise

    async def _dropped(self, call: Call) -> Collection:
        name, caller = call.path["collection"], call.caller
        found = await stand_ins(self._data.context.etcd, name, await self._purges.labels())
        found = [each for each in found if call.uid in (None, each.uid)]
        own = [each for each in found if each.owner == caller.team]
        if len(found := own or found * (caller.role == "admin")) > 1:
            raise Conflict(f"several teams have dropped a collection {name!r}: use the token of one of them")
        if not found:
            raise NotFound(f"the team has dropped no collection {name[:200]!r}")
        return found[0]

    async def _find(self, call: Call) -> Collection:
        return (await self._stored(call)).record

    async def _find_own(self, call: Call) -> Stored[Collection]:
        return owned(await self._stored(call), call)

    async def _info(self, collection: Collection, head: Head | None = None) -> api.CollectionInfo:
        head = head or (await self._data.layouts.head(collection)).record
        return api.CollectionInfo(
            name=collection.name,
            uid=collection.uid,
            owner=collection.owner,
            schema=collection.schema,
            partitions=collection.partitions_of(head),
            split_at=collection.split_at,
            placement_key=collection.placement_key,
            created=collection.created,
            rows=head.rows,
            ticket=await self._data.clock.now(),
            request_window=self._data.context.config.request_ttl,
            id_columns=collection.id_columns,
            left_out_columns=collection.left_out_columns,
            annotates=collection.annotates.name if collection.annotates else None,
            linked_to=next((each.name for each in links_of(collection) if not each.until), None),
            annotates_uid=collection.annotates.uid if collection.annotates else None,
            against_note=recipe.against_note if (recipe := collection.recipe) else None,
        )

    async def _snapshot_info(self, collection: Collection, record: SnapshotRecord) -> api.SnapshotInfo:
        return api.SnapshotInfo(
            name=record.name,
            collection=collection.name,
            epoch=record.epoch,
            rows=record.rows,
            digest=record.digest,
            schema=await self._data.snapshots.schema(collection, record),
            partitions=collection.partitions_of(record),
            automatic=record.name.startswith(api.AUTOMATIC),
            created=record.created,
            tables=record.tables,
        )

    async def _with_snapshots(
        self, deleted: api.Deleted, collection: Collection, ids: pa.Array
    ) -> api.Deleted:
        if not (snapshots := await self._data.snapshots.lasting(collection)):
            return deleted
        try:
            counts = await self._data.search.count_at(collection, ids, [record.epoch for record in snapshots])
        except Unavailable:
            return msgspec.structs.replace(deleted, unchecked=_newest([record.name for record in snapshots]))
        holding = {record.name: count for record, count in zip(snapshots, counts, strict=True) if count}
        named = {name: holding[name] for name in _newest(list(holding))}
        return msgspec.structs.replace(deleted, snapshots=named, more_automatic=len(holding) - len(named))


def _unfolded_json(body: memoryview) -> int:
    """At most: its objects, and a cell in each row for every key."""
    text = bytes(body)
    cells = text.count(b"{") * min(text.count(b":"), MAX_ATTRIBUTES + 2)
    return 8 * len(text) + min(8 * cells, MAX_UNFOLDED_BYTES)


def _hashes_of(ids: list[int | str] | pa.Array, collection: Collection) -> np.ndarray:
    return hash_ids(cast_ids(ids, collection.schema.id_type), collection.placement_key)


def _ids_to_delete(ids: Any, schema: Schema) -> tuple[pa.Array, bytes]:
    """In the collection's type, and as the text that tells one request from another."""
    return cast_ids(ids, schema.id_type), as_json(ids)


def _refuse_column_names(write: api.Write) -> None:
    if write.id_column not in (None, "id") or write.vector_column not in (None, "vector"):
        raise BadRequest(
            'id_column and vector_column apply only to Arrow rows; JSON rows use "id" and "vector"'
        )


def _newest(names: list[str]) -> list[str]:
    """The names, less all but the newest automatic ones."""
    older = set([name for name in names if name.startswith(api.AUTOMATIC)][:-_AUTOMATIC_NAMED])
    return [name for name in names if name not in older]


def seen_by(call: Call) -> int:
    return call.fence.as_of if call.fence else UNSAID


def _named(call: Call) -> Any:
    """Its body, with an ID by which one copy of the request knows what another has made."""
    return msgspec.structs.replace(call.body, request_id=call.body.request_id or call.request_id)


async def own_uid_if_any(data: Data, call: Call) -> str | None:
    """Of the collection that an import is for. None if it has yet to be created."""
    if not re.match(api.NAME_PATTERN, name := call.path["collection"]):
        raise BadRequest(f"{name[:200]!r} cannot name a collection")
    try:
        return owned(await collection_to_change(data, call, name, call.uid), call).record.uid
    except NotFound:
        if call.uid:
            raise
        call.means(f"{DROPPED.prefix}{name}/")
        return None


def owned(stored: Stored[Collection], call: Call) -> Stored[Collection]:
    collection = stored.record
    if call.caller.role != "admin" and call.caller.team != collection.owner:
        raise Forbidden(f"only team {collection.owner!r} or an admin may change {collection.name!r}")
    return stored
