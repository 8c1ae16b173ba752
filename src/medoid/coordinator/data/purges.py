"""Starting a purge, and looking one up. The steward does the work."""

import asyncio
import contextlib
import secrets
from collections.abc import AsyncIterator

import pyarrow as pa
from msgspec.structs import replace

from medoid.api.collections import Write
from medoid.api.purges import PurgeInfo
from medoid.catalog import records
from medoid.catalog.data import HEADS, Collection
from medoid.catalog.etcd import Compare, Op
from medoid.catalog.gaps import ASK_AGAIN
from medoid.catalog.layout import digest_of
from medoid.catalog.purges import FINISHED_PURGES, PURGES, RECORD_KEY, Purge, Remade, ids_name
from medoid.catalog.tables import Table
from medoid.coordinator.context import Context
from medoid.coordinator.data.blobs import Blobs
from medoid.coordinator.data.quota import RECORD_BYTES, Quota
from medoid.coordinator.upgrade import RELEASE_0_3, require_upgraded
from medoid.errors import Busy, NotFound, Unavailable
from medoid.rows.ipc import encode_table
from medoid.rows.placement import arrange
from medoid.rows.schema import ID

MAX_UNFINISHED = 100
_STARTING = Table("starting-purges/", str)  # uid/purge/lease, until its commit is made or given up
_CLAIMED_FOR = 120  # seconds


def purge_id(write: Write, body: str) -> str:
    """The same for every copy of a request that has an ID. `body` is its digest."""
    return digest_of(write.ticket, write.request_id or secrets.token_hex(), body)[:16]


async def new_purge(
    collection: Collection, purge: str, ids: pa.Array, through: int
) -> tuple[Purge, pa.Table]:
    """Its record, and its IDs with their hashes, in order."""
    wanted, _ = await asyncio.to_thread(arrange, pa.table({ID: ids}), 1, collection.placement_key)
    info = PurgeInfo(purge=purge, collection=collection.name, state="erasing", ids=len(wanted))
    return Purge(info=info, uid=collection.uid, owner=collection.owner, through=through, at=0), wanted


class Purges:
    def __init__(self, context: Context, blobs: Blobs, quota: Quota) -> None:
        self._context = context
        self._etcd = context.etcd
        self._blobs = blobs
        self._quota = quota

    @contextlib.asynccontextmanager
    async def starting(
        self, collection: Collection, purge: str, ids: pa.Array, remade: Remade | None = None
    ) -> AsyncIterator[tuple[list[Compare], list[Op]]]:
        """What the transaction that commits the delete must also do."""
        await require_upgraded(self._context, "a purge", RELEASE_0_3, nodes=True)
        key = f"{collection.uid}/{purge}"
        async with self._place(collection, key) as still_claimed:
            await self._quota.reserve(collection.owner, catalog=RECORD_BYTES)
            self._quota.tally(collection.owner, RECORD_BYTES)
            head = await HEADS.get(self._etcd, collection.uid)
            record, wanted = await new_purge(collection, purge, ids, head.record.epoch if head else 0)
            record = replace(record, remade=remade)
            file = encode_table(wanted.replace_schema_metadata({RECORD_KEY: records.encode(record)}))
            async with self._blobs.staged({ids_name(key): file}) as (in_time, named):
                yield (
                    [still_claimed, *in_time],
                    [PURGES.put(key, record), ASK_AGAIN.delete(record.uid), *named],
                )

    @contextlib.asynccontextmanager
    async def _place(self, collection: Collection, key: str) -> AsyncIterator[Compare]:
        """Claim and count in one step, so that of two purges that want the last place, one sees the other."""
        lease = int((await self._etcd.call("lease/grant", {"TTL": _CLAIMED_FOR}))["ID"])
        claim, under = f"{key}/{lease}", collection.uid + "/"
        try:
            found = await self._etcd.txn((), [_STARTING.put(claim, key, lease), _STARTING.read_under(under)])
            keys = {_STARTING.decode(entry).record for entry in found.reads[0]}
            if len(keys | {stored.key for stored in await PURGES.scan(self._etcd, under)}) > MAX_UNFINISHED:
                raise Busy(f"{collection.name!r} has {MAX_UNFINISHED} unfinished purges, which is the limit")
            yield _STARTING.exists(claim)
        finally:
            with contextlib.suppress(Unavailable):
                await self._etcd.call("lease/revoke", {"ID": str(lease)}, patience=0)

    async def get(self, uid: str, purge: str) -> PurgeInfo:
        key = f"{uid}/{purge}"
        unfinished, finished = (await self._etcd.txn((), [PURGES.read(key), FINISHED_PURGES.read(key)])).reads
        if stored := PURGES.one(unfinished or finished):
            return stored.record.info
        raise NotFound(f"there is no purge {purge[:64]!r}: unless it was seen to be done, ask for it again")
