"""A purge's way to the annotations: each entry that names a purged row is purged in turn.

So an annotation's snapshots, jobs, files and backups need no code of their own. The first purge stays
"erasing", and keeps its list, until those that it has started are past that.
"""

import asyncio
import logging
from typing import NamedTuple

import pyarrow as pa
from msgspec.structs import replace

from medoid.api.collections import MAX_DELETE, Write
from medoid.api.purges import MOST_NAMED, PurgeInfo
from medoid.catalog.data import COLLECTIONS, Collection
from medoid.catalog.holds import Identity
from medoid.catalog.layout import Layout, digest_of
from medoid.catalog.purges import EVERY_EPOCH, PURGES, Purge, ids_name
from medoid.catalog.tables import Stored
from medoid.coordinator.data.plane import Data
from medoid.coordinator.data.purges import encode_list, ids_for
from medoid.coordinator.data.whereabouts import whereabouts
from medoid.coordinator.steward.held import Held
from medoid.coordinator.steward.reach import layout_in
from medoid.errors import Error, Unavailable
from medoid.rows.schema import ARROW_TYPES, ID
from medoid.storage.preparing import IdsToDelete

log = logging.getLogger(__name__)


class _Annotation(NamedTuple):
    uid: str
    identity: Identity
    columns: list[str]
    """Those with IDs of the purged collection, which may include its own ID."""
    stored: Stored[Collection] | None
    """None if only backups have it."""


class Entries:
    def __init__(self, data: Data, wanted: pa.Table, holds: list[Held]) -> None:
        self._data = data
        self._etcd = data.context.etcd
        self._wanted = wanted
        self._holds = holds

    async def names(self, purge: Purge) -> list[str]:
        """For a dry run: the annotations that would lose entries."""
        return [each.identity.name for each in await self._concerned(purge) if len(await self._find(each))]

    async def step(self, stored: Stored[Purge]) -> tuple[Stored[Purge], bool]:
        """The purge's record as it is afterwards, and whether any annotation may still have such entries.

        Call it once the snapshots with the rows are retired: from then on no job can save an entry of theirs.
        """
        if not (concerned := await self._concerned(stored.record)):
            return stored, False
        parts = [each.record for each in await PURGES.scan(self._etcd) if each.record.part_of == stored.key]
        left, stuck = {each.uid for each in parts if each.info.state == "erasing"}, []
        left &= {each.uid for each in concerned}
        for each in concerned:
            if each.uid in left or each.uid in stored.record.followed:
                continue
            try:
                entries = await self._find(each)
                stored = await self._follow(stored, each, entries)
                left |= {each.uid} if len(entries) else set()
            except Error as error:
                log.warning("a purge must wait for the annotation %s: %s", each.identity.name, error)
                stuck.append(each.identity.name)
        if (stuck := sorted(stuck)[:MOST_NAMED]) != stored.record.info.waits_for_annotations:
            record = replace(stored.record, info=replace(stored.record.info, waits_for_annotations=stuck))
            await self._etcd.txn([PURGES.unchanged(stored)], [PURGES.put(stored.key, record)])
            stored = await self._as_written(record)
        return stored, bool(left or stuck)

    async def _concerned(self, purge: Purge) -> list[_Annotation]:
        if purge.part_of:
            return []
        live = {each.record.uid: each for each in await COLLECTIONS.scan(self._etcd)}
        known = {each.uid: its for each in self._holds if (its := each.label.collections.get(each.uid))}
        known |= {uid: Identity.of(each.record) for uid, each in live.items()}
        return [
            _Annotation(uid, identity, columns, live.get(uid))
            for uid, identity in known.items()
            if (columns := identity.columns_naming(purge.info.collection, purge.owner))
        ]

    async def _find(self, annotation: _Annotation) -> pa.Array:
        """The IDs of its entries that name a row in any version or backup; as many as a purge takes."""
        search, found = self._data.search, list[pa.Array]()
        own = await asyncio.to_thread(ids_for, self._wanted[ID], annotation.identity)
        others = [name for name in annotation.columns if name != ID]
        for layout in await self._layouts(annotation):
            if ID in annotation.columns:
                places = (await search.trace(layout, own, EVERY_EPOCH, set())).matched
                found += own[ID].take(pa.array(places, pa.int64())).chunks
            if others:
                found += await search.naming(layout, others, self._wanted.select([ID]), MAX_DELETE)
        ids = pa.chunked_array(found, ARROW_TYPES[annotation.identity.id_type])
        return (await asyncio.to_thread(ids.unique))[:MAX_DELETE]

    async def _layouts(self, annotation: _Annotation) -> list[Layout]:
        data, layouts = self._data, []
        if annotation.stored:
            head = await data.sealer.seal(annotation.stored.record)
            layouts.append(await data.layouts.load(annotation.uid, head.record))
        if own := [each for each in self._holds if each.uid == annotation.uid]:
            places = await whereabouts(data.context)
            by_name = {name: held for held in own for name in held.files if "-layout-" in name}
            layouts += [await layout_in(data, held, name, places) for name, held in by_name.items()]
        return layouts

    async def _follow(
        self, stored: Stored[Purge], annotation: _Annotation, entries: pa.Array
    ) -> Stored[Purge]:
        """Start a purge of the entries, and note that, in one step."""
        purge, identity = stored.record, annotation.identity
        if len(entries) < MAX_DELETE:
            purge = replace(purge, followed=[*purge.followed, annotation.uid])
        if not len(entries):
            await self._etcd.txn([PURGES.unchanged(stored)], [PURGES.put(stored.key, purge)])
            return await self._as_written(purge)
        names = sorted({*purge.info.annotations, identity.name})[:MOST_NAMED]
        purge = replace(purge, info=replace(purge.info, annotations=names))
        name = digest_of(stored.key, stored.revision, purge.at)[:16]
        info = PurgeInfo(purge=name, collection=identity.name, state="erasing", ids=len(entries))
        part = Purge(info=info, uid=annotation.uid, owner=identity.owner, through=0, at=0, part_of=stored.key)
        listed = encode_list(part, await asyncio.to_thread(ids_for, entries, identity))
        async with self._data.blobs.staged({ids_name(part.key): listed}) as (in_time, named):
            when = [PURGES.unchanged(stored), *in_time]
            ops = [PURGES.put(stored.key, purge), PURGES.put(part.key, part), *named]
            if annotation.stored:
                delete = IdsToDelete(entries)
                await self._data.intake.write(annotation.stored, Write(), delete, 0, "", along=(when, ops))
            else:
                await self._etcd.txn(when, ops)
        return await self._as_written(purge)

    async def _as_written(self, purge: Purge) -> Stored[Purge]:
        stored = await PURGES.get(self._etcd, purge.key)
        if stored is None or stored.record != purge:
            raise Unavailable("its record has changed meanwhile")
        return stored
