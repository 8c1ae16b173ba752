"""Imports: writes in numbered parts, which can be resumed, and which hold off snapshots until they end."""

import math
import time

import msgspec

from medoid.api.collections import BeginImport, ImportInfo
from medoid.catalog.data import COLLECTIONS, FINISHED_IMPORTS, IMPORT_ENDS, IMPORTS, PARTS, Collection, Import
from medoid.catalog.etcd import Op
from medoid.coordinator.context import Context
from medoid.coordinator.data.quota import RECORD_BYTES, Quota
from medoid.coordinator.data.sealer import Sealer
from medoid.errors import NotFound, TooLarge

MAX_UNFINISHED = 100


def import_id_of(collection: Collection, number: int) -> str:
    return f"{collection.uid[:6]}-{number}"


def import_number(collection: Collection, import_id: str) -> int:
    prefix, _, number = import_id.partition("-")
    if prefix != collection.uid[:6] or not number.isdecimal() or len(number) > 6:
        raise no_such_import(collection, import_id)
    return int(number)


def no_such_import(collection: Collection, import_id: str) -> NotFound:
    return NotFound(f"{collection.name!r} has no unfinished import {import_id[:64]!r}")


class Imports:
    def __init__(self, context: Context, sealer: Sealer, quota: Quota) -> None:
        self._quota = quota
        self._etcd = context.etcd
        self._window = context.config.request_ttl
        self._sealer = sealer

    async def begin(self, collection: Collection, request: BeginImport) -> ImportInfo:
        while True:
            stored = await COLLECTIONS.get(self._etcd, collection.name)
            if stored is None or stored.record.uid != collection.uid:
                raise NotFound(f"collection {collection.name!r} has been dropped")
            unfinished = await IMPORTS.scan(self._etcd, collection.uid + "/")
            for known in unfinished:
                if known.record.fingerprint == request.fingerprint:
                    return await self._progress(collection, known.record)
            if len(unfinished) >= MAX_UNFINISHED:
                raise TooLarge(f"{collection.name!r} has {MAX_UNFINISHED} unfinished imports: abandon some")
            self._quota.admit(collection.owner, catalog=RECORD_BYTES)
            number = stored.record.imports + 1
            new = Import(
                number=number, fingerprint=request.fingerprint, source=request.source, started=time.time()
            )
            ops = [
                COLLECTIONS.put(collection.name, msgspec.structs.replace(stored.record, imports=number)),
                IMPORTS.put(_key(collection, number), new),
            ]
            if (await self._etcd.txn([COLLECTIONS.unchanged(stored)], ops)).succeeded:
                return _info(collection, new)

    async def unfinished(self, collection: Collection) -> list[ImportInfo]:
        found = await IMPORTS.scan(self._etcd, collection.uid + "/")
        return [await self._progress(collection, stored.record) for stored in found]

    async def finish(self, collection: Collection, import_id: str) -> ImportInfo:
        """Seal the import's rows, count those that replaced others, and let snapshots be taken again."""
        key = _key(collection, import_number(collection, import_id))
        while stored := await IMPORTS.get(self._etcd, key):
            parts = await PARTS.scan(self._etcd, key + "/")
            head = (await self._sealer.seal(collection)).record
            done = msgspec.structs.replace(
                stored.record,
                rows=sum(part.record.rows for part in parts),
                replaced=head.replaced.get(stored.record.number, 0)
                + sum(part.record.repeated for part in parts),
            )
            lease = int((await self._etcd.call("lease/grant", {"TTL": math.ceil(self._window)}))["ID"])
            self._quota.tally(collection.owner, RECORD_BYTES + stored.size)
            last = max((part.revision for part in parts), default=0)
            await self._etcd.txn(
                [IMPORTS.unchanged(stored), PARTS.none_under(key + "/", written_after=last)],
                [*_ending(collection, key), FINISHED_IMPORTS.put(key, done, lease)],
            )
        if finished := await FINISHED_IMPORTS.get(self._etcd, key):
            return _info(collection, finished.record)
        raise no_such_import(collection, import_id)

    async def abandon(self, collection: Collection, import_id: str) -> None:
        """Accept no more parts. Those that are committed stay."""
        number = import_number(collection, import_id)
        if not 0 < number <= collection.imports:
            raise no_such_import(collection, import_id)
        key = _key(collection, number)
        await self._etcd.txn([IMPORTS.exists(key)], _ending(collection, key))

    async def _progress(self, collection: Collection, record: Import) -> ImportInfo:
        parts = await PARTS.scan(self._etcd, _key(collection, record.number) + "/")
        return msgspec.structs.replace(
            _info(collection, record),
            rows=sum(part.record.rows for part in parts),
            parts=sorted(int(part.key.rpartition("/")[2]) for part in parts),
        )


def _key(collection: Collection, number: int) -> str:
    return f"{collection.uid}/{import_id_of(collection, number)}"


def _ending(collection: Collection, key: str) -> list[Op]:
    return [IMPORTS.delete(key), PARTS.delete_under(key + "/"), IMPORT_ENDS.put(collection.uid + "/", key)]


def _info(collection: Collection, record: Import) -> ImportInfo:
    return ImportInfo(
        import_id=import_id_of(collection, record.number),
        collection=collection.name,
        fingerprint=record.fingerprint,
        source=record.source,
        started=record.started,
        rows=record.rows,
        replaced=record.replaced,
    )
