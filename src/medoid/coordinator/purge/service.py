"""Starting a purge, and looking one up. The steward does the work."""

import asyncio
import contextlib
import math
import secrets
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping, Sequence

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from medoid.api.collections import Write
from medoid.api.purges import MOST_NAMED, PurgeInfo
from medoid.catalog import records
from medoid.catalog.clock import TIME
from medoid.catalog.data import BLOBS, COLLECTIONS, HEADS, Collection, File, Receipt
from medoid.catalog.etcd import Compare, Op
from medoid.catalog.holds import HOLDS, Identity, Label, decode_hold
from medoid.catalog.layout import digest_of
from medoid.catalog.links import columns_reached, each_link
from medoid.catalog.purges import (
    ERASED_BY,
    FINISHED_PURGES,
    LISTS,
    PURGED_LISTS,
    PURGES,
    RECORD_KEY,
    Aim,
    Purge,
    erased_by,
    ids_name,
    mark_of,
)
from medoid.catalog.rolls import ASK_AGAIN, MISSED
from medoid.catalog.tables import Stored
from medoid.coordinator.data.cache import Cache
from medoid.coordinator.data.imports.bars import barring, barring_reserved, check_purge
from medoid.coordinator.data.plane import Data
from medoid.coordinator.data.quota import RECORD_BYTES
from medoid.coordinator.data.writes.yielding import STARTING, CheckOutdated
from medoid.coordinator.purge.reports import erase_reports
from medoid.coordinator.purge.unreached import with_unreached
from medoid.errors import Busy, NotFound, Unavailable
from medoid.net.loops import all_of, every
from medoid.rows.ids import spelled_alike
from medoid.rows.ipc import encode_table
from medoid.rows.placement import arrange
from medoid.rows.schema import ID

MAX_UNFINISHED = 100
AS_PURGE = "-purge"  # ends the digest in its receipt, so that no plain delete is taken for a copy
_CLAIMED_FOR, _RENEW_EVERY = 20, 2.0  # seconds
_MOST_CHECKS = 20
_MOST_FORMERS = 30  # that fit one transaction. The purge waits for the backups of any others
_REMEMBERED, _FORGOTTEN_AT_ONCE = 4096, 4  # lists of a team
_STATES = "erasing", "collecting", "waiting", "done"
_WAITS = "waits_for_nodes", "waits_for_backups", "waits_for_collections", "waits_for_work"

Along = tuple[list[Compare], list[Op]]


def new_purge_id(write: Write, body: str) -> str:
    """Never an earlier purge's, though a request's ID may be used again once its receipt has gone."""
    return secrets.token_hex(8) if write.ticket is None or not write.request_id else _by_request(write, body)


def purge_begun(receipt: Receipt | None, write: Write, body: str) -> str | None:
    """By an earlier copy of the request whose digest is `body`. Only its receipt can tell."""
    if receipt is None or receipt.body != body + AS_PURGE:
        return None
    return receipt.purge or _by_request(write, body)


def _by_request(write: Write, body: str) -> str:
    """How release 0.6.0 names every purge. It neither writes nor reads the name in a receipt."""
    return digest_of(write.ticket, write.request_id, body)[:16]


async def new_purge(
    collection: Collection, purge: str, ids: pa.Array, through: int
) -> tuple[Purge, pa.Table]:
    """Its record, and its IDs with their hashes, in order."""
    wanted, _ = await asyncio.to_thread(arrange, pa.table({ID: ids}), 1, collection.placement_key)
    info = PurgeInfo(purge=purge, collection=collection.name, state="erasing", ids=len(wanted))
    return Purge(info=info, uid=collection.uid, owner=collection.owner, through=through, at=0), wanted


def _with_lists(wanted: pa.Table, ids: pa.Array, sizes: Sequence[int]) -> pa.Table:
    numbered = pa.table({ID: ids, LISTS: np.repeat(np.arange(len(sizes), dtype=np.int32), sizes)})
    by_id = numbered.group_by(ID, use_threads=False).aggregate([(LISTS, "distinct")])
    places = pc.index_in(wanted[ID], by_id[ID].combine_chunks())
    return wanted.append_column(LISTS, by_id[f"{LISTS}_distinct"].take(places))


async def former_purges(
    purge: Purge, wanted: pa.Table, formers: Mapping[str, Identity]
) -> list[tuple[Purge, pa.Table]]:
    """As `new_purge`, for each dropped collection that could have had any of the IDs."""
    tables = {uid: await asyncio.to_thread(ids_for, wanted[ID], former) for uid, former in formers.items()}
    info = replace(purge.info, unmatched_lists=[])
    part = Purge(info=info, uid="", owner=purge.owner, through=0, at=0, part_of=purge.key)
    return [
        (replace(part, uid=uid, successor=purge.successor), ids) for uid, ids in tables.items() if len(ids)
    ]


def ids_for(ids: pa.Array | pa.ChunkedArray, other: Identity) -> pa.Table:
    """Those that another collection could have, with its hashes, in order."""
    return arrange(pa.table({ID: spelled_alike(ids, other.id_type)}), 1, other.placement_key)[0]


def encode_list(purge: Purge, ids: pa.Table) -> pa.Buffer:
    return encode_table(ids.replace_schema_metadata({RECORD_KEY: records.encode(purge)}))


async def _list_key(collection: Collection, ids: pa.Array) -> str:
    """The same for the same IDs in any order. Its 32 bits tell nothing to one who cannot guess them all."""
    digest = await asyncio.to_thread(lambda: digest_of(collection.uid, ids.unique().sort().to_pylist()))
    return f"{collection.owner}/{digest[:8]}"


class Purges:
    def __init__(self, data: Data) -> None:
        self._rolls = data.rolls
        self._context = data.context
        self._etcd = data.context.etcd
        self._blobs = data.blobs
        self._quota = data.quota
        self._overtaking = data.intake.overtaking
        self._labels: Cache[Label] = Cache(500_000, lambda label: len(label.epochs) + 100)

    async def check_allowed(self) -> None:
        """Refuses a purge while the recovery location cannot record it, since a restore could undo it."""
        await self._rolls.location()

    async def start(
        self,
        collection: Collection,
        purge: str,
        ids: pa.Array,
        delete: Callable[[Along, float], Awaitable[object]],
        list_sizes: Sequence[int] = (),
    ) -> None:
        """It keeps its place while it checks again. `delete` also gets the seconds that the check took."""
        async with self._place(collection, f"{collection.uid}/{purge}"):
            for left in reversed(range(_MOST_CHECKS)):
                began = time.monotonic()
                with contextlib.suppress(*(CheckOutdated,) if left else ()):
                    async with self.starting(collection, purge, ids, list_sizes) as along:
                        await delete(along, time.monotonic() - began)
                        break
        if stored := await PURGES.get(self._etcd, f"{collection.uid}/{purge}"):
            await erase_reports(self._etcd, stored)

    @contextlib.asynccontextmanager
    async def starting(
        self, collection: Collection, purge: str, ids: pa.Array, list_sizes: Sequence[int] = ()
    ) -> AsyncIterator[Along]:
        """What the transaction that commits the delete must also do."""
        await self.check_allowed()
        await self._outdate_entries(collection)
        key = f"{collection.uid}/{purge}"
        async with contextlib.AsyncExitStack() as stack:
            head = await HEADS.get(self._etcd, collection.uid)
            record, wanted = await new_purge(collection, purge, ids, head.record.epoch if head else 0)
            still_checked, bar = await stack.enter_async_context(
                self._beside_imports(collection, key, wanted)
            )
            record, formers = await self.widened(record)
            files, ops = {}, [MISSED.delete(collection.uid), *bar]
            if list_sizes and not await ASK_AGAIN.get(self._etcd, collection.uid):  # then any may be a repeat
                wanted = await asyncio.to_thread(_with_lists, wanted, ids, list_sizes)
                record = replace(record, info=replace(record.info, unmatched_lists=[*range(len(list_sizes))]))
            else:
                ops += await self.remembering(collection, ids)
            for each, its_ids in (record, wanted), *await former_purges(record, wanted, formers):
                files[ids_name(each.key)] = encode_list(each, its_ids)
                ops += [PURGES.put(each.key, each), ASK_AGAIN.delete(each.uid)]
            await self._quota.reserve(collection.owner, catalog=RECORD_BYTES * len(files))
            self._quota.tally(collection.owner, RECORD_BYTES * len(files))
            async with self._blobs.staged(files) as (in_time, named):
                yield [*still_checked, *in_time], [*ops, *named]

    async def _outdate_entries(self, collection: Collection) -> None:
        """An entry that lands after the delete is spared, so none that was sent before this call may."""
        aim = Aim(collection.name, collection.owner, frozenset())
        await all_of(
            self._overtaking.outdate_requests(each.record.uid)
            for each in await COLLECTIONS.scan(self._etcd)
            if not each.record.stage_of and columns_reached(each_link(each.record.links), aim)
        )

    @contextlib.asynccontextmanager
    async def _beside_imports(
        self, collection: Collection, key: str, wanted: pa.Table
    ) -> AsyncIterator[Along]:
        """What a purge's transaction must do so that no import undoes it."""
        if await COLLECTIONS.get(self._etcd, collection.name):
            barred = barring(self._etcd, self._blobs, collection, key, wanted[ID])
        else:
            barred = barring_reserved(self._etcd, self._blobs, collection, key.partition("/")[2], wanted[ID])
        async with self._place(collection, key) as still_claimed, barred as (none_since, bar):
            await check_purge(self._etcd, collection, len(wanted))
            yield [still_claimed, *none_since], bar

    async def widened(self, purge: Purge) -> tuple[Purge, dict[str, Identity]]:
        """A new record with its `formers`. The steward names a backup with one that is missed here."""
        name, formers = purge.info.collection, dict[str, Identity]()
        for label in await self.labels():
            formers |= label.namesakes(name, purge.owner, purge.uid)
        present = await COLLECTIONS.get(self._etcd, name)
        if present and present.record.owner == purge.owner and present.record.uid != purge.uid:
            purge = replace(purge, successor=present.record.uid)
            formers.pop(purge.successor, None)
        formers = dict(list(formers.items())[-_MOST_FORMERS:])  # the oldest backups are released first
        now = await self._etcd.txn((), [TIME.read("")])
        asked = (clock.record.now, now.revision) if (clock := TIME.one(now.reads[0])) else None
        return replace(purge, formers=list(formers), asked=asked), formers

    async def labels(self) -> list[Label]:
        """Of the kept backups that are within reach."""
        found = []
        for hold in await BLOBS.scan(self._etcd, HOLDS):
            with contextlib.suppress(Unavailable, NotFound):
                found.append(await self._label(hold))
        return found

    async def _label(self, hold: Stored[File]) -> Label:
        async def read() -> Label:
            return (await asyncio.to_thread(decode_hold, await self._blobs.read(hold.key))).label

        return await self._labels.get(hold.record.name, read)

    @contextlib.asynccontextmanager
    async def _place(self, collection: Collection, key: str) -> AsyncIterator[Compare]:
        """Claim and count in one step, so that of two purges that want the last place, one sees the other."""
        lease = int((await self._etcd.call("lease/grant", {"TTL": _CLAIMED_FOR}))["ID"])
        claim, under = f"{key}/{lease}", collection.uid + "/"

        async def renew_claim() -> None:
            await self._etcd.call("lease/keepalive", {"ID": str(lease)})

        renewing = asyncio.create_task(every(_RENEW_EVERY, renew_claim))
        try:
            found = await self._etcd.txn((), [STARTING.put(claim, key, lease), STARTING.read_under(under)])
            keys = {STARTING.decode(entry).record for entry in found.reads[0]}
            if len(keys | {stored.key for stored in await PURGES.scan(self._etcd, under)}) > MAX_UNFINISHED:
                raise Busy(f"{collection.name!r} has {MAX_UNFINISHED} unfinished purges, which is the limit")
            yield STARTING.exists(claim)
        finally:
            renewing.cancel()
            with contextlib.suppress(Unavailable):
                await self._etcd.call("lease/revoke", {"ID": str(lease)}, patience=0)

    async def is_repeat(self, collection: Collection, ids: pa.Array) -> bool:
        """Also if a restore cannot tell. With no IDs, whether the collection has had any purge."""
        if await ASK_AGAIN.get(self._etcd, uid := collection.uid):
            return True
        if not len(ids):  # a purge leaves its mark before its record goes, hence the order
            unfinished = await PURGES.scan(self._etcd, uid + "/")
            marks = {each.key: each.record for each in await ERASED_BY.scan(self._etcd, mark_of(uid))}
            return bool(unfinished) or erased_by(marks, uid) >= 0
        return await self.is_remembered(collection, ids)

    async def is_remembered(self, collection: Collection, ids: pa.Array) -> bool:
        return await PURGED_LISTS.get(self._etcd, await _list_key(collection, ids)) is not None

    async def remembering(self, collection: Collection, *lists: pa.Array) -> list[Op]:
        keys = {await _list_key(collection, ids) for ids in lists}
        known = await PURGED_LISTS.scan(self._etcd, collection.owner + "/")
        others = sorted((each for each in known if each.key not in keys), key=lambda each: -each.revision)
        oldest = others[max(_REMEMBERED - len(keys), 0) :][-_FORGOTTEN_AT_ONCE - len(keys) :]
        return [
            *(PURGED_LISTS.put(key, True) for key in keys),
            *(PURGED_LISTS.delete(it.key) for it in oldest),
        ]

    async def find(self, name: str, purge: str) -> PurgeInfo:
        """Of whichever collection had that name, since it may have been dropped or replaced by now."""
        for table in PURGES, FINISHED_PURGES:  # a record goes from the first to the second
            for stored in await table.scan(self._etcd):
                info = stored.record.info
                if (info.collection, info.purge) == (name, purge) and not stored.record.part_of:
                    return await self.get(stored.record.uid, purge)
        raise _unknown(purge)

    async def get(self, uid: str, purge: str) -> PurgeInfo:
        key = f"{uid}/{purge}"
        unfinished, finished = (await self._etcd.txn((), [PURGES.read(key), FINISHED_PURGES.read(key)])).reads
        if stored := PURGES.one(unfinished or finished):
            keys = [f"{former}/{purge}" for former in stored.record.formers]
            parts = await PURGES.get_many(self._etcd, keys) if keys else []
            if stored.record.info.annotations:
                parts = [each for each in await PURGES.scan(self._etcd) if each.record.part_of == key]
            info = _joined([_as_told(each.record) for each in (stored, *parts)])
            return await with_unreached(self._context, info, math.inf if unfinished else stored.created)
        raise _unknown(purge)


def _unknown(purge: str) -> NotFound:
    return NotFound(f"there is no purge {purge[:64]!r}: unless it was seen to be done, ask for it again")


def _as_told(purge: Purge) -> PurgeInfo:
    if not purge.held_up_by:
        return purge.info
    backups = sorted({*purge.info.waits_for_backups, *purge.held_up_by})[:MOST_NAMED]
    return replace(purge.info, state="waiting", waits_for_backups=backups)


def _joined(parts: list[PurgeInfo]) -> PurgeInfo:
    """The first has counted for all, and is no further than any."""
    waits = {
        name: sorted({one for each in parts for one in getattr(each, name)})[:MOST_NAMED] for name in _WAITS
    }
    state = min((each.state for each in parts), key=_STATES.index)
    return replace(parts[0], state=state, **waits) if parts[1:] else parts[0]
