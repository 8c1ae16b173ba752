"""The first step of a write: a whole batch goes to three nodes, and then into the catalog."""

import asyncio
import contextlib
import secrets
from collections import Counter
from collections.abc import Awaitable, Callable, Sequence
from functools import partial
from typing import NamedTuple, TypeGuard

import msgspec
from msgspec import UNSET, UnsetType
from xxhash import xxh3_128_hexdigest

from medoid.api.collections import Write
from medoid.api.importing import other_rows
from medoid.catalog.clock import Clock, floor_allows, horizon_allows, sortable
from medoid.catalog.data import (
    COLLECTIONS,
    HEADS,
    IMPORT_DELETES,
    IMPORTS,
    PARTS,
    RECEIPTS,
    UNTIMED_RECEIPTS,
    Collection,
    File,
    Import,
    Receipt,
)
from medoid.catalog.etcd import Compare, Op, conditions_of_this_task, traces_of_this_task
from medoid.catalog.losses import BEFORE_A_LOSS, BLOCKED, PRINTS_KIND, ROWS_GONE
from medoid.catalog.tables import Stored, Table
from medoid.coordinator.context import Context
from medoid.coordinator.data.collections import Collections
from medoid.coordinator.data.imports.bars import Bars
from medoid.coordinator.data.imports.earlier import refuse_beside_save
from medoid.coordinator.data.imports.stages import NAMED, id_in, still_open
from medoid.coordinator.data.quota import Quota, collection_bytes
from medoid.coordinator.data.replicas.files import Replicas
from medoid.coordinator.data.writes.backlog import Backlog
from medoid.coordinator.data.writes.group_commit import MOST_BYTES, GroupCommit, Joiner, listing
from medoid.coordinator.data.writes.overtaking import Hindered, Overtaking
from medoid.coordinator.data.writes.tombstones import Tombstones
from medoid.coordinator.data.writes.write_leader import UNSAID, Mark
from medoid.coordinator.data.writes.yielding import CheckOutdated
from medoid.errors import BadRequest, Conflict, NotFound, TooLarge, Unavailable
from medoid.net.loops import for_callers
from medoid.protocol.fetching import fetch_slices
from medoid.protocol.files import Taken
from medoid.protocol.transfers import BatchOrder
from medoid.rows.attributes import attributes_of, merge_attributes
from medoid.rows.origins import after_write, origins_in
from medoid.rows.placement import Span, hash_ids
from medoid.rows.schema import HASH, ID, Schema
from medoid.storage.container import Packed
from medoid.storage.part_origins import origin_of, origin_of_write
from medoid.storage.preparing import (
    ArrowRows,
    Check,
    IdsToDelete,
    Prepared,
    Shape,
    id_set_of,
    prepare,
    with_ids,
)

_CHECKED_INLINE = 16 << 10
_HANDED_OVER = range(1 << 20, 64 << 20)  # bytes of Arrow that a node checks; its memory is for jobs
_MOST_GROWTH = 4  # of such a body as it unfolds
_SMALL = 256 << 10  # bytes of a body that may share a batch
_MOST_NOTED = 128 << 10  # bytes of a batch's fingerprints in the catalog
_ATTEMPTS = 20
_HOLDS_FLOOR = 10.0  # seconds, while a node reads a part
_SEALED_KEY_BYTES = 24  # that a row has more in a segment than in its batch
_RECEIPT_BYTES = 256  # in the catalog
_OF_IMPORTS = PARTS, IMPORT_DELETES


class _Staging(NamedTuple):
    """The import whose stage a write goes to."""

    collection: Collection
    running: Stored[Import]


class _Once(NamedTuple):
    """Where a write's receipt goes, and what must hold for its absence to prove that the write is new."""

    table: Table[Receipt]
    key: str
    guard: Compare
    lease: int = 0
    part: int | None = None
    staging: _Staging | None = None
    by_name: str | None = None
    """Where a second receipt goes, which outlives the collection and so guards a later one of its name."""
    along: tuple[Sequence[Compare], Sequence[Op]] = (), ()
    seen: int = UNSAID
    size: int = 0
    """Of the request's body."""
    upload: float = 0.0
    request_id: str | None = None
    purge: str | UnsetType = UNSET
    is_admitted: bool = False
    claimed: int = 0
    """The bytes of rows that it counts as."""
    tombstones: int = 0
    """Those that a delete adds."""
    withdraw: Callable[[], None] = lambda: None

    @property
    def needs_fingerprints(self) -> bool:
        """A staged write has outdated nothing. A purge lists its IDs itself, and must leave no other sign."""
        return not (self.staging or self.along[1])

    def origin(self, collection: Collection) -> int:
        """A purge's delete needs no turn, since its bar keeps imports out."""
        if self.part is not None:
            return origin_of(collection.turn, self.part)
        return 0 if self.along[1] else origin_of_write(collection.turn)

    def leader(self, collection: Collection) -> str:
        """The uid under which its IDs are remembered. So a late write cannot overtake a part either."""
        return (
            self.staging.collection.uid
            if self.staging and not self.staging.running.record.creates
            else collection.uid
        )

    @property
    def keys(self) -> list[str]:
        return [self.key, self.by_name] if self.by_name else [self.key]

    def mark(self, id_set: bytes, body: str) -> Mark:
        """A write that is asked anew may have another key, as it has if its sender gives it no ID."""
        asked_as = self.key if self.seen == UNSAID else self.request_id
        name = f"{asked_as}/{body}/{xxh3_128_hexdigest(id_set)}"
        stage = self.staging.running.key if self.staging and self.part is not None else ""
        return Mark(name, id_set, self.seen, self.table.prefix + self.key, self.size, self.upload, stage)


class ByNode(NamedTuple):
    """In place of a `Check`: rows that a node has, and writes itself."""

    node: str
    ask: Callable[[BatchOrder], Awaitable[tuple[Taken | None, str]]]
    """Gives the batch, unless there are no rows, and a name for the rows."""
    rows_read: Callable[[], int] = lambda: 0
    """Those that it had when it was last asked, barred ones included."""
    in_turn: Callable[[Callable[[], Awaitable[Prepared]]], Awaitable[Prepared]] | None = None
    """Calls the function, which fetches a batch's IDs, and returns once the batch may be committed.

    So one that waits has no IDs here. If it waited any earlier, that could cost it its stamp.
    """


class Intake:
    def __init__(
        self,
        context: Context,
        clock: Clock,
        replicas: Replicas,
        backlog: Backlog,
        collections: Collections,
        quota: Quota,
        tombstones: Tombstones,
    ) -> None:
        self._quota = quota
        self._tombstones = tombstones
        self._collections = collections
        self._context = context
        self._etcd = context.etcd
        self._window = context.config.request_ttl
        self._clock = clock
        self._replicas = replicas
        self._backlog = backlog
        self._bars = Bars(context.etcd, replicas)
        self.overtaking = Overtaking(context)
        self._together = GroupCommit(self.overtaking, clock, replicas)
        self._small_writes = Counter[str]()

    async def write(
        self,
        stored: Stored[Collection],
        write: Write,
        check: Check | ByNode,
        size: int,
        body: str,
        by_name: bool = False,
        along: tuple[Sequence[Compare], Sequence[Op]] = ((), ()),
        unfolded: int = 0,
        during: str | None = None,
        seen: int = UNSAID,
        upload: float = 0.0,
        purge: str | UnsetType = UNSET,
    ) -> int:
        """Make the rows durable, once, and count them. `body` is a digest of the request's `size` bytes.

        `by_name` is for a request that has not said which collection of this name it means.
        `along` is more for the transaction that commits the write. `unfolded` is the rows' size, if larger.
        `during` names an import that stages the write, although it is no numbered part.
        `seen` is the last revision that its sender had seen, and `upload` the seconds that it took to arrive.
        """
        if (write.import_id is None) != (write.part is None):
            raise BadRequest("import_id and part go together")
        if import_id := write.import_id or during:
            stored, once = await self._once_in_stage(stored.record, import_id, write)
        elif not along[1]:
            await refuse_beside_save(self._etcd, stored.record)
        uid = stored.record.uid
        await self._backlog.wait_for_room(stored.record, size, is_part=write.part is not None)
        if not import_id:
            once = (await self._once(stored.record, write, by_name))._replace(seen=seen)
        once = once._replace(along=along, size=size, upload=upload, request_id=write.request_id, purge=purge)
        if isinstance(check, IdsToDelete) and write.part is None and not along[1]:
            own = once.staging.collection if once.staging else stored.record
            once = once._replace(tombstones=await self._tombstones.bytes_added(own, check.ids))
        body = "" if during else body  # a later run may find fewer of the IDs
        alone = partial(self._write_alone, stored, write, check, size, body, unfolded)
        if once.staging or any(along) or size > _SMALL or unfolded > 4 * MOST_BYTES:
            return await alone(once)
        self._small_writes[uid] += 1
        try:
            if self._small_writes[uid] > 1 and callable(check):
                once, rows = await self._write_together(stored, write, check, body, once)
                if rows:
                    return rows
            return await alone(once)
        finally:
            self._small_writes -= Counter([uid])

    async def receipt_of(self, collection: Collection, write: Write) -> Receipt | None:
        once = await self._once(collection, write, by_name=False)
        stored = await once.table.get(self._etcd, once.key)
        return stored.record if stored else None

    async def commit_without_rows(
        self, collection: Collection, write: Write, receipt: Receipt, when: list[Compare], ops: list[Op]
    ) -> None:
        """Once, as for a write, but the collection may have been dropped."""
        once = await self._once(collection, write, by_name=False)
        lease = await self._clock.window_lease(self._window) if once.table is UNTIMED_RECEIPTS else 0
        outcome = await self._etcd.txn(
            [once.table.absent(once.key), once.guard, *when],
            [once.table.put(once.key, receipt, lease), *ops],
            [once.table.read(once.key)],
        )
        if outcome.succeeded:
            return
        if not (earlier := once.table.one(outcome.reads[0])):
            await self._check_guard(write, once)
            raise CheckOutdated("the write was not made: what it was checked against has changed")
        if earlier.record.body != receipt.body:
            raise Conflict(f"request ID {write.request_id!r} was used for another write")

    async def _write_together(
        self, stored: Stored[Collection], write: Write, check: Check, body: str, once: _Once
    ) -> tuple[_Once, int]:
        """With the number of rows, or 0 if it must be written alone."""
        schema = stored.record.schema
        rows = await self._together.in_turn(partial(check, schema))
        attributes = merge_attributes(schema.attributes, attributes_of(rows.schema))
        if not len(rows) or after_write(schema, attributes, origins_in(rows)) != schema:
            return once, 0
        deletes = isinstance(check, IdsToDelete)
        once = await self._admit(stored.record, write, once, 0 if deletes else rows.nbytes)
        receipt = Receipt(rows=len(rows), repeated=0, body=body)  # only imports ask what was repeated
        joiner = Joiner(
            rows,
            once.key,
            [*map(once.table.absent, once.keys), once.guard, *conditions_of_this_task()],
            [*(once.table.put(key, receipt, once.lease) for key in once.keys), *traces_of_this_task()],
            once.mark(id_set_of(hash_ids(rows[ID], stored.record.placement_key)), body),
        )
        is_written = await self._together.write(stored, await self._shape(stored.record, 0), deletes, joiner)
        return once, len(rows) if is_written else 0

    async def _shape(self, collection: Collection, size: int) -> Shape:
        # Cutting by an earlier count is right too, but makes each partition pull more than its own.
        head = await HEADS.get(self._etcd, collection.uid) if collection.split_at and size > _SMALL else None
        return Shape(
            collection.schema,
            collection.partitions,
            head.record.splits if head else 0,
            collection.placement_key,
        )

    async def _write_alone(
        self,
        stored: Stored[Collection],
        write: Write,
        check: Check | ByNode,
        size: int,
        body: str,
        unfolded: int,
        once: _Once,
    ) -> int:
        uid, along, turns = stored.record.uid, once.along, 0
        name = NAMED + write.request_id if write.import_id and write.request_id else body
        for attempt in range(_ATTEMPTS):
            collection = stored.record
            shape = await self._shape(collection, size)
            shape = msgspec.structs.replace(shape, all_fingerprints=once.needs_fingerprints, with_id_set=True)
            if barred := once.staging and await self._bars.on(*once.staging):
                shape = barred.within(shape)
            async with contextlib.AsyncExitStack() as stamping:
                taken, stamp = None, await stamping.enter_async_context(self._clock.stamp())
                if isinstance(check, ByNode):
                    once = once if attempt else await self._admit(collection, write, once, size)
                    taken, name, stamp = await self._from_node(check, shape, stamp, stamping)
                elif is_handed_over(check, unfolded):
                    once = once if attempt else await self._admit(collection, write, once, size)
                    taken = await self._replicas.hand_over(uid, check, shape, stamp)
                if taken:
                    prepared = taken.prepared
                    once = await self._admit(collection, write, once, _sealed_size(prepared, taken.size))
                    file: File | None = File(taken.name, taken.size, taken.digest, taken.holders)
                elif isinstance(check, ByNode):
                    prepared, file = Prepared(rows=check.rows_read()), None
                else:
                    prepared, packed = await _prepare_here(check, shape, max(size, unfolded // _MOST_GROWTH))
                    added = _sealed_size(prepared, len(packed.data) if packed else 0)
                    once = await self._admit(collection, write, once, added)
                    file = packed and await self._replicas.write_batch(
                        uid, packed, stamp, only_deletes=not added
                    )
                receipt = Receipt(rows=prepared.rows, repeated=prepared.repeated, body=name, purge=once.purge)
                receipt = msgspec.structs.replace(receipt, differing=prepared.differing or UNSET)
                if barred and barred.is_of_table and prepared.barred is not None:
                    receipt = msgspec.structs.replace(receipt, barred=prepared.barred)
                has_waited = False
                while True:
                    await self._admit_attributes(stored.record, prepared)
                    if barred:
                        once = once._replace(along=([*along[0], barred.still_all], along[1]))
                    try:
                        earlier, now = await self._commit(stored, once, receipt, prepared, file, stamp)
                    except Hindered as hindered:
                        if (turns := turns + 1) > _ATTEMPTS:
                            raise Unavailable("the write was not made: it keeps missing its turn") from None
                        await stamping.aclose()  # the floor must not wait with it
                        await self.overtaking.await_turn(once.leader(collection), hindered.mark)
                        has_waited = True
                        continue
                    if earlier and earlier.body not in (body, name):
                        if write.import_id is not None:
                            raise other_rows(write.import_id, write.part)
                        raise Conflict(f"request ID {write.request_id!r} was used for another write")
                    if earlier:
                        return earlier.rows
                    if now is None or now.record.uid != uid:
                        await self._check_guard(write, once)
                        raise NotFound(f"collection {collection.name!r} has been dropped")
                    moved, expected, stored = now.revision != stored.revision, stored, now
                    if not once.staging:
                        self._collections.recent[collection.name] = now
                    before, barred = barred, once.staging and await self._bars.on(*once.staging)
                    if before and barred and barred.still_all != before.still_all:
                        # Or a stream of purges would starve a part that is slow to read.
                        if await asyncio.to_thread(barred.may_add, before, prepared.fingerprints or b""):
                            break
                    elif not moved:
                        break
                    if not _fits(prepared, now.record.schema):
                        break
            await self._check_guard(write, once)
            if along[0] and not (await self._etcd.txn(along[0], ())).succeeded:
                if once.purge and file:  # in its turn no import starts, which would outdate each check
                    await self.overtaking.await_turn(uid, once.mark(prepared.id_set, receipt.body))
                raise CheckOutdated("the write was not made: what it was checked against has changed")
            if write.ticket is None and write.import_id is None and not (moved or has_waited or barred):
                break
        raise Unavailable(f"the write was not made: {self._mismatch(expected, stored, stamp)}")

    async def _from_node(
        self, rows: ByNode, shape: Shape, stamp: int, stamping: contextlib.AsyncExitStack
    ) -> tuple[Taken | None, str, int]:
        """With the stamp that `stamping` holds afterwards.

        Every purge waits for the floor, so a slow read gives up its stamp, and its batch gets a new one.
        """
        targets = await self._replicas.targets_beside(rows.node)
        shape = msgspec.structs.replace(shape, leaves_ids=rows.in_turn is not None)
        reading = for_callers(rows.ask(BatchOrder(shape, self._clock.new_name("batch"), stamp, targets)))
        try:
            _, is_slow = await asyncio.wait([reading], timeout=_HOLDS_FLOOR)
            if is_slow:
                await stamping.aclose()
            taken, name = await reading
        finally:
            reading.cancel()
        if is_slow:
            stamp = await stamping.enter_async_context(self._clock.stamp())
        if taken:
            file = File(taken.name, taken.size, taken.digest, taken.holders)
            if is_slow:
                file = await self._replicas.restamped(file, stamp)
            else:
                file = await self._replicas.completed(file, stamp, targets, use_reserve=False)
            whole = partial(self._with_ids, taken.prepared, file)
            prepared = await (rows.in_turn(whole) if rows.in_turn else whole())
            taken = msgspec.structs.replace(taken, prepared=prepared, holders=file.holders)
        return taken, NAMED + name, stamp

    async def _with_ids(self, prepared: Prepared, batch: File) -> Prepared:
        if prepared.id_set:
            return prepared
        await self._replicas.know([batch])
        wanted, size = self._replicas.ref(batch), 8 * prepared.rows
        # Its first holder has just answered for it, so that connection is open.
        (rows,) = await fetch_slices(self._context.peers, {wanted: (Span(),)}, [HASH], size, True, turn=0)
        return with_ids(prepared, rows.lent(slice(0, prepared.rows)).full[HASH].to_numpy())

    def _mismatch(self, expected: Stored[Collection], found: Stored[Collection], stamp: int) -> str:
        """Why the last commit failed."""
        if found.revision != expected.revision:
            return (
                f"other writes keep changing the attributes of {found.key!r}. Its commit expected revision "
                f"{expected.revision}, and found {found.revision}"
            )
        time = self._clock.time
        if time.floor > stamp:
            detail = f"the floor at {stamp} or below, and found it at {time.floor}"
        else:
            detail = f"to come within {self._window:g} s, and found the horizon at {time.horizon}"
        return f"it was held up for too long. Its commit expected {detail}"

    async def _admit(self, collection: Collection, write: Write, once: _Once, added: int) -> _Once:
        """Count the write against its owner's quota. Returns `once`, with a lease if it needs one."""
        added = max(added, once.tombstones)
        if once.is_admitted and added <= once.claimed:
            return once
        once.withdraw()  # an estimate, which must not stand in the way of the real size
        sizes = {"catalog": _RECEIPT_BYTES * (2 if once.by_name else 1)}
        if added:  # a team with too many rows must still be able to delete some
            sizes["rows"] = added
        try:
            withdraw = await self._quota.reserve(collection.owner, **sizes)
        except TooLarge as refusal:
            if once.along[1] and write == Write():  # another team's purge, which reaches this annotation
                return once
            if await once.table.get(self._etcd, once.key):  # a retry, which stores nothing more
                return once
            if once.tombstones:
                raise TooLarge(
                    f"{refusal}. While an import is unfinished, deleted IDs are kept even if no row had "
                    "them: delete only rows that exist, or finish or abandon the import"
                ) from None
            raise
        once = once._replace(claimed=added, withdraw=withdraw)
        if once.is_admitted:
            return once
        if once.table not in _OF_IMPORTS:
            self._quota.tally(collection.owner, sizes["catalog"], write.ticket)
        if once.table is UNTIMED_RECEIPTS:
            once = once._replace(lease=await self._clock.window_lease(self._window))
        return once._replace(is_admitted=True)

    async def _admit_attributes(self, collection: Collection, prepared: Prepared) -> None:
        if prepared.attributes.keys() <= collection.schema.attributes.keys():
            return
        attributes = merge_attributes(collection.schema.attributes, prepared.attributes)
        wider = after_write(collection.schema, attributes, prepared.origins)
        if more := collection_bytes(wider) - collection_bytes(collection.schema):
            await self._quota.reserve(collection.owner, catalog=more)

    async def _commit(
        self,
        stored: Stored[Collection],
        once: _Once,
        receipt: Receipt,
        prepared: Prepared,
        file: File | None,
        stamp: int,
    ) -> tuple[Receipt | None, Stored[Collection] | None]:
        """The receipt that now stands for the write, if one does, and the collection."""
        collection = stored.record
        keys = once.keys
        (when, also), under = once.along, collection.uid + "/"
        ops = [*(once.table.put(key, receipt, once.lease) for key in keys), *also]
        if file:
            prints = await self._fingerprints(collection, once, prepared, stamp)
            ops += listing(collection.uid, file, prepared, stamp, once.origin(collection), prints)
            attributes = merge_attributes(collection.schema.attributes, prepared.attributes)
            schema = after_write(collection.schema, attributes, prepared.origins)
            if schema != collection.schema:
                ops.append(
                    COLLECTIONS.put(collection.name, msgspec.structs.replace(collection, schema=schema))
                )
        reads = await self.overtaking.commit_alone(
            once.leader(collection),
            once.mark(prepared.id_set, receipt.body) if file else None,
            [
                *map(once.table.absent, keys),
                once.guard,
                floor_allows(stamp),
                COLLECTIONS.unchanged(stored),
                BLOCKED.absent(under),
                *when,
            ],
            ops,
            [
                BLOCKED.read(under),
                ROWS_GONE.read(under),
                COLLECTIONS.read(collection.name),
                *map(once.table.read, keys),
            ],
        )
        if reads is None:
            return receipt, stored
        blocked, rows_gone, now, own, *by_name = reads
        why = cause.record.why if (cause := BLOCKED.one(blocked)) else ""
        earlier = once.table.one(own)
        if earlier and (
            why
            or earlier.record.body == BEFORE_A_LOSS
            or (rows_gone and earlier.created < rows_gone[0].revision)
        ):
            raise Conflict(
                "rows have been lost since an earlier attempt at this write, so it is no longer known "
                f"whether that is among them; this one did not take effect. {why or 'Use a new request ID.'}"
            )
        if why:
            raise Conflict(f"the write was not made, as it could never be sealed. {why}")
        if any(by_name) and not own:
            raise Conflict(
                f"this request ID was used on an earlier collection named {collection.name!r}, so this may "
                "be a late copy of that write, and was not made: use a new ID"
            )
        return earlier.record if earlier else None, COLLECTIONS.one(now)

    async def _fingerprints(
        self, collection: Collection, once: _Once, prepared: Prepared, stamp: int
    ) -> bytes | File | None:
        """They tell which rows are outdated if the batch is lost. Many go to a file of their own."""
        if not (once.needs_fingerprints and prepared.kind and (prints := prepared.fingerprints)):
            return None
        if len(prints) <= _MOST_NOTED and self._backlog.may_note(collection, len(prints)):
            return prints
        return await self._replicas.write(PRINTS_KIND, prints, stamp)

    async def _once(self, collection: Collection, write: Write, by_name: bool) -> _Once:
        uid, now = collection.uid, await self._clock.now()
        named = f"@{collection.name}/{write.request_id}" if by_name and write.request_id else None
        if write.request_id is not None and write.ticket is None:
            return _Once(
                UNTIMED_RECEIPTS,
                f"{uid}/{write.request_id}",
                horizon_allows(now),
                by_name=named,
            )
        # A write without a request ID gets one too: the commit itself may be sent twice.
        ticket = now if write.ticket is None else write.ticket
        if ticket > now + max(self._window, 60):
            raise BadRequest(f"ticket {ticket} was not issued by this cluster")
        key = f"{sortable(ticket)}/{uid}/{write.request_id or secrets.token_hex(12)}"
        return _Once(RECEIPTS, key, horizon_allows(ticket), by_name=named and f"{sortable(ticket)}/{named}")

    async def _once_in_stage(
        self, collection: Collection, import_id: str, write: Write
    ) -> tuple[Stored[Collection], _Once]:
        """Its receipt lasts as long as the stage."""
        found = await still_open(self._etcd, collection, import_id)
        table, name = (
            (IMPORT_DELETES, write.request_id or secrets.token_hex(12))
            if write.part is None
            else (PARTS, write.part)
        )
        once = _Once(table, f"{found.under}{name}", IMPORTS.exists(found.running.key), part=write.part)
        return found.stage, once._replace(staging=_Staging(collection, found.running))

    async def _check_guard(self, write: Write, once: _Once) -> None:
        await self._clock.refresh()
        if once.staging:
            await still_open(self._etcd, once.staging.collection, id_in(once.staging.running))
        elif write.ticket is not None and write.ticket < self._clock.time.horizon:
            raise Conflict(
                f"the write's ticket is over {self._window:g} s old or from before a restore, so it is no "
                "longer known whether an earlier attempt took effect; this one did not"
            )


def _sealed_size(prepared: Prepared, size: int) -> int:
    """What a batch of that size adds to its owner's rows."""
    return size + _SEALED_KEY_BYTES * (prepared.rows - prepared.repeated) if prepared.adds_rows else 0


def is_handed_over(check: Check, unfolded: int) -> TypeGuard[ArrowRows]:
    """Whether a node checks the rows, and not this coordinator."""
    size = len(check.body) if isinstance(check, ArrowRows) else 0
    return size in _HANDED_OVER and unfolded <= _MOST_GROWTH * size


async def _prepare_here(check: Check, shape: Shape, size: int) -> tuple[Prepared, Packed | None]:
    if size <= _CHECKED_INLINE:
        return prepare(check, shape)
    return await asyncio.to_thread(prepare, check, shape)


def _fits(prepared: Prepared, schema: Schema) -> bool:
    """False if another write has just given one of the new attributes another type."""
    return all(schema.attributes.get(name, kind) == kind for name, kind in prepared.attributes.items())
