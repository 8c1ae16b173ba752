"""An import's last step: one transaction makes its rows, attributes, files and claims count."""

import asyncio
import math
from collections.abc import Awaitable, Callable, Sequence
from typing import NoReturn

import msgspec
import numpy as np
from msgspec import UNSET
from msgspec.structs import replace

from medoid.api.collections import ImportInfo, Sent
from medoid.api.headers import MAX_NOTED_COLUMNS
from medoid.api.importing import NOT_WHOLE, is_same_source, lacks_rows, no_order
from medoid.catalog.answers import Concluding
from medoid.catalog.backups import no_restore
from medoid.catalog.clock import Clock
from medoid.catalog.data import (
    BATCHES,
    BLOBS,
    COLLECTIONS,
    FINISHED_IMPORTS,
    HEADS,
    IMPORT_DELETES,
    IMPORTS,
    PARTS,
    Collection,
    Head,
    Import,
)
from medoid.catalog.etcd import Compare, Op, only_if
from medoid.catalog.fallbacks import FALLBACKS
from medoid.catalog.links import after_update, declared_for
from medoid.catalog.losses import BLOCKED
from medoid.catalog.purges import BARS, PURGES, ids_name
from medoid.catalog.segment_names import OLD_SEGMENTS
from medoid.catalog.tables import Stored
from medoid.coordinator.context import Context
from medoid.coordinator.data.imports import claims, stages
from medoid.coordinator.data.imports.erasing import StageEraser
from medoid.coordinator.data.imports.grafting import Graft, Grafter, Sealed
from medoid.coordinator.data.imports.passed_files import passing_of
from medoid.coordinator.data.imports.purged_entries import PurgedEntries
from medoid.coordinator.data.imports.stages import Open
from medoid.coordinator.data.imports.table_bars import TableBars
from medoid.coordinator.data.imports.tables import Succession, succession_of
from medoid.coordinator.data.layouts import Layouts
from medoid.coordinator.data.quota import RECORD_BYTES, Quota
from medoid.coordinator.data.replicas.blobs import Blobs
from medoid.coordinator.data.replicas.files import Replicas
from medoid.coordinator.data.writes.sealer import Sealer
from medoid.coordinator.upgrade import is_finished
from medoid.errors import BadRequest, Conflict, Error, NotFound, Unavailable
from medoid.rows.attributes import merge_attributes
from medoid.rows.ipc import decode_table
from medoid.rows.origins import after_write
from medoid.rows.schema import HASH, ID, Schema

_ATTEMPTS = 8
_MOST_SUPERSEDED = 16  # that fit the transaction
_TABLE_CHANGED = f"another import has changed this table's rows meanwhile: {NOT_WHOLE}"

Apply = Callable[[list[Compare], list[Op], ImportInfo], Awaitable[bool]]
"""Makes the commit's transaction, with whatever else ends in it. False if its compares do not hold."""


class Commits:
    def __init__(
        self,
        context: Context,
        clock: Clock,
        replicas: Replicas,
        layouts: Layouts,
        sealer: Sealer,
        quota: Quota,
        eraser: StageEraser,
    ) -> None:
        self._context = context
        self._etcd = context.etcd
        self._window = context.config.request_ttl
        self._clock = clock
        self._replicas = replicas
        self._layouts = layouts
        self._sealer = sealer
        self._quota = quota
        self._eraser = eraser
        self._purged_entries = PurgedEntries(context.etcd, sealer.withdrawals, eraser)
        self._table_bars = TableBars(context.etcd, Blobs(context.etcd, clock, replicas), replicas)
        self._grafter = Grafter(context, clock, replicas)

    async def finish(
        self,
        collection: Collection,
        import_id: str,
        sent: Sent | None = None,
        concluding: Concluding = lambda _: [],
        skipped: Sequence[np.ndarray] = (),
    ) -> ImportInfo:
        async def apply(when: list[Compare], ops: list[Op], done: ImportInfo) -> bool:
            return (await self._etcd.txn(when, [*ops, *concluding(done)])).succeeded

        return await self.commit(collection, import_id, sent, apply, skipped)

    async def commit(
        self,
        collection: Collection,
        import_id: str,
        sent: Sent | None,
        apply: Apply,
        skipped: Sequence[np.ndarray] = (),
    ) -> ImportInfo:
        """If another run has finished the import, that is the answer, and `apply` is not called.

        `skipped` has the hashes of the IDs of a table's bad rows, which its import does not delete.
        """
        erased, spared = set[str](), np.sort(np.concatenate([np.zeros(0, np.uint64), *skipped]))
        try:
            for _ in range(_ATTEMPTS):
                open_one = await stages.still_open(self._etcd, collection, import_id)
                if done := await self._attempt(collection, open_one, sent, spared, erased, apply):
                    return done
                await self._clock.refresh()
        except NotFound:
            if finished := await FINISHED_IMPORTS.get(self._etcd, stages.key_of(collection, import_id)):
                return stages.info_of(collection, finished.record)
            raise stages.no_such_import(collection, import_id) from None
        raise Unavailable(f"import {import_id} is not finished yet, as {collection.name!r} keeps changing")

    async def _attempt(
        self,
        collection: Collection,
        open_one: Open,
        sent: Sent | None,
        spared: np.ndarray,
        erased: set[str],
        apply: Apply,
    ) -> ImportInfo | None:
        running, stage = open_one.running.record, open_one.stage.record
        parts = list((await stages.parts_of(self._etcd, open_one.under)).values())
        deletes = await IMPORT_DELETES.scan(self._etcd, open_one.under)
        rows = sum(each.record.rows for each in parts)
        if rows < (due := max(sent.rows if sent else 0, running.owed)):
            await stages.still_open(
                self._etcd, collection, stages.id_in(open_one.running)
            )  # unless it has ended
            raise lacks_rows(rows, due)
        last = max((each.revision for each in (*parts, *deletes)), default=0)
        no_more = [table.none_under(open_one.under, written_after=last) for table in (PARTS, IMPORT_DELETES)]
        await self._refuse_blocked(collection, stage)
        # All that was written before its turn must be sealed. Later writes win whenever they are.
        await asyncio.gather(*map(self._sealer.seal, [stage] if running.creates else [stage, collection]))
        await self._erase_purged(collection, open_one, erased)
        async with self._sealer.holding_off(collection), self._clock.stamp() as stamp:
            await self._erase_purged(collection, open_one, erased)
            own = await self._sealed(collection, running)
            await self._purged_entries.erase(collection, own.head, open_one)
            staged = await self._sealed(stage)
            if sent and sent.distinct and (staged.head.differing or any(it.record.differing for it in parts)):
                await self._discard(open_one, no_order("the table would lose some of its rows"))
            graft, is_upgraded = None, await is_finished(self._context, to=8)
            if (passing := await passing_of(self._etcd, collection, open_one.running)).refusal:
                await self._discard(open_one, passing.refusal)
            follows = await succession_of(
                self._etcd, collection, running, is_upgraded, len(spared) > 0, passing.turns
            )
            if follows.is_baseless:
                await self._discard(open_one, Conflict(_TABLE_CHANGED))
            if (follows.ahead or (follows.ends and len(spared))) and not is_upgraded:
                raise Unavailable("this import must wait until the upgrade is finished: then run it again")
            has_rows = any(tablet.segments for tablet in staged.layout.tablets)
            if has_rows or (follows.needs_epoch and own.head.layout):
                graft = await self._grafter.prepare(
                    collection,
                    running.number,
                    own,
                    staged,
                    stamp,
                    follows.ends,
                    ahead=follows.ahead,
                    spared=spared,
                    yields_to=running.yields_to,
                )
            patches, lease = graft.patches if graft else [], await self._lease()
            ended = sum(each.ended for each in patches)
            if refusal := follows.refusal(sum(each.kept for each in patches), ended):
                await self._discard(open_one, refusal)
            if follows.is_partly_ahead and ended:
                await self._discard(open_one, Conflict(_TABLE_CHANGED))
            if follows.new and is_upgraded:
                receipts = [each.record for each in parts]
                await self._table_bars.carry_on(collection, open_one.running, receipts, len(spared) > 0)
            repeated = staged.head.replaced.get(running.number, 0) + sum(
                each.record.repeated for each in parts
            )
            done = replace(
                running,
                rows=rows,
                replaced=repeated + sum(each.replacing for each in patches),
                gave_way=sum(each.gave_way for each in patches) + (ended if follows.ahead else 0),
                deleted=0 if follows.ahead else ended,
                plan=UNSET,
                draft=UNSET,
                judged=UNSET,
            )
            info, record = (
                stages.info_of(collection, done),
                FINISHED_IMPORTS.put(open_one.running.key, done, lease),
            )
            for _ in range(_ATTEMPTS):  # repair and other imports need not make it compare again
                step = await self._step(
                    collection, open_one, own.head, staged.head.epoch, graft, follows, erased, stamp
                )
                if step is None or not (await self._etcd.txn(no_more, ())).succeeded:
                    return None
                when = [*step[0], *no_more, *follows.when, *passing.when]
                if await apply(when, [*step[1], *follows.ops, *passing.ops, record], info):
                    self._quota.tally(collection.owner, RECORD_BYTES + open_one.running.size)
                    return info
        return None

    async def _discard(self, open_one: Open, refusal: Error) -> NoReturn:
        await self._etcd.txn(*stages.discarding(open_one.running, open_one.stage))
        raise refusal

    async def _refuse_blocked(self, *collections: Collection) -> None:
        """Rows must not be acknowledged once their files are known to be lost."""
        for blocked in await BLOCKED.get_many(self._etcd, [each.uid + "/" for each in collections]):
            raise Unavailable(blocked.record.why)

    async def _lease(self) -> int:
        return int((await self._etcd.call("lease/grant", {"TTL": math.ceil(self._window)}))["ID"])

    async def _head(self, collection: Collection, running: Import | None = None) -> Stored[Head]:
        if running and running.creates:  # the annotation has yet to be created
            return Stored(collection.uid, await self._purged_entries.first_head(collection), 0, 0)
        return await self._layouts.head(collection)

    async def _sealed(self, collection: Collection, running: Import | None = None) -> Sealed:
        head = (await self._head(collection, running)).record
        return Sealed(head, await self._layouts.load(collection.uid, head))

    async def _erase_purged(self, collection: Collection, open_one: Open, erased: set[str]) -> None:
        """A purge erases only what was there before its delete, and the staged rows will come after that.

        They come before a delete that is not sealed yet, so there they must still be whole.
        """
        found = await PURGES.scan(self._etcd, collection.uid + "/")
        head = (await self._head(collection, open_one.running.record)).record
        purges = [
            each.key
            for each in found
            if each.record.info.state == "erasing"
            and not await self._is_waiting(collection.uid, each.created, head)
        ]
        for key in (key for key in purges if key not in erased):
            bar, ids = await BARS.get(self._etcd, key), await BLOBS.get(self._etcd, ids_name(key))
            if bar and ids and bar.record.binds(open_one.running.record.number):
                wanted = decode_table(await self._replicas.read(ids.record)).select([ID, HASH])
                await self._eraser.erase(open_one.stage.record, wanted.replace_schema_metadata())
            erased.add(key)

    async def _step(
        self,
        collection: Collection,
        open_one: Open,
        head: Head,
        staged_epoch: int,
        graft: Graft | None,
        follows: Succession,
        erased: set[str],
        stamp: int,
    ) -> tuple[list[Compare], list[Op]] | None:
        """The transaction, from the records as they are now. None if the graft is out of date."""
        uid, stage, epoch = collection.uid, open_one.stage.record, head.epoch
        running, staging = now = await stages.still_open(
            self._etcd, collection, stages.id_in(open_one.running)
        )
        old, staged = await self._head(collection, running.record), await self._head(stage)
        if (old.record.epoch, staged.record.epoch, staging.record.uid) != (epoch, staged_epoch, stage.uid):
            return None
        if old.record.withdrawn != head.withdrawn:  # an empty annotation's take no epoch
            return None
        when, ops = stages.ending(running, staging)
        own, same, writing = await self._collection(collection, now, epoch, graft.epoch if graft else epoch)
        when += [same, HEADS.unchanged(staged), await no_restore(self._etcd)]
        when += [BLOCKED.absent(each + "/") for each in (uid, stage.uid)]
        ops += [*writing, *await self._superseding(running)]
        if running.record.claim:  # a later one is made with the collection's record, which is compared
            ops.append(await claims.committing(self._etcd, running.record.claim))
        if graft:
            before = await self._layouts.load(uid, old.record)
            grafted = graft.onto(
                Sealed(old.record, before), await self._layouts.load(stage.uid, staged.record)
            )
            if grafted is None:
                return None
            splits = grafted.layout.partitions.bit_length() - own.partitions.bit_length()
            tables = follows.versions_after(grafted.head.tables)
            new = replace(grafted.head, schema=own.schema, splits=splits, tables=tables), grafted.layout
            fallback = await FALLBACKS.get(self._etcd, uid + "/")
            _, in_place, listing = await self._layouts.replacing(own, old, fallback, before, new, stamp)
            when, ops = when + in_place, ops + listing
        elif running.record.creates:
            ops.append(HEADS.put(uid, old.record))
        # Last, as any step of a purge fails the compare. One that is not bounded yet erases the rows itself.
        purges = await PURGES.scan(self._etcd, uid + "/")
        when.append(PURGES.none_under(uid + "/", max((each.revision for each in purges), default=0)))
        for each in purges:
            if each.record.info.state == "erasing" and each.record.bounded:
                is_next = each.record.through == epoch and await self._is_waiting(
                    uid, each.created, old.record
                )
                if is_next or each.key not in erased:
                    return None
        return when, ops

    async def _is_waiting(self, uid: str, revision: int, head: Head) -> bool:
        """Whether a batch that was committed at that revision has yet to be sealed."""
        waiting = await BATCHES.scan(self._etcd, uid + "/") if revision > head.sealed_through else ()
        return any(each.created == revision for each in waiting)

    async def _collection(
        self, collection: Collection, open_one: Open, before: int, epoch: int
    ) -> tuple[Collection, Compare, list[Op]]:
        """Its record with the import's attributes, and what writes that. It ends at `epoch`."""
        running, stored = open_one.running.record, await COLLECTIONS.get(self._etcd, collection.name)
        if running.creates and stored:
            raise stages.name_taken(collection.name)
        if not (running.creates or (stored and stored.record.uid == collection.uid)):
            raise NotFound(f"collection {collection.name!r} has been dropped")
        old = stored.record if stored else collection
        schema = _with_attributes(old.schema, open_one.stage.record.schema)
        new = replace(
            old,
            schema=schema,
            noted_id_columns=_united(old.id_columns, running.id_columns),
            noted_left_out=_united(old.left_out_columns, running.left_out_columns),
        )
        if running.judged and (not old.judged or old.judged.bare != running.judged.earlier[-1]):
            raise stages.updated_meanwhile(old.name)
        if judged := running.judged or (running.creates and old.judged):
            new = after_update(new, judged.recipe, before + 1, await declared_for(self._etcd, old))
            new = replace(new, judged=judged.committed(before, epoch))
        put = COLLECTIONS.put(new.name, new)
        if stored:
            return new, COLLECTIONS.unchanged(stored), [put] * (new != old)
        return new, COLLECTIONS.absent(new.name), [put, OLD_SEGMENTS.put(new.uid, [])]

    async def _superseding(self, running: Stored[Import]) -> list[Op]:
        """Runs on the same paths before their files were mended. They stay open, as one may only be slow."""
        own, found = running.record, await IMPORTS.scan(self._etcd, running.key.partition("/")[0] + "/")
        earlier = [each for each in found if each.record.number < own.number and not each.record.superseded]
        return [
            only_if([IMPORTS.unchanged(each)], [IMPORTS.put(each.key, replace(each.record, superseded=True))])
            for each in earlier
            if is_same_source(own.source, each.record.source)
        ][:_MOST_SUPERSEDED]


def _with_attributes(schema: Schema, staged: Schema) -> Schema:
    try:
        attributes = merge_attributes(schema.attributes, staged.attributes)
    except BadRequest as clash:
        raise Conflict(f"the import no longer fits what has been written since it began: {clash}") from None
    return after_write(
        schema, attributes, {name: staged.origins.get(name, "unknown") for name in staged.attributes}
    )


def _united(earlier: list[str] | None, more: list[str] | None) -> list[str] | None:
    noted = None if earlier is None or more is None else sorted({*earlier, *more})
    return noted if len(msgspec.json.encode(noted)) <= MAX_NOTED_COLUMNS else None
