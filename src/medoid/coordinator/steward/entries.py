"""A purge's way to the annotations: each entry that names a purged row is purged in turn.

So an annotation's snapshots, jobs, files and backups need no code of their own. The first purge stays
"erasing", and keeps its list, until those that it has started are past that.
"""

import asyncio
import logging
from typing import NamedTuple

import pyarrow as pa
import pyarrow.compute as pc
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
from medoid.storage.segment import EPOCH, last_epochs

log = logging.getLogger(__name__)


class _Annotation(NamedTuple):
    uid: str
    identity: Identity
    columns: list[str]
    """Those with IDs of the purged collection, which may include its own ID."""
    stored: Stored[Collection] | None
    """None if only backups have it."""


class _Part(NamedTuple):
    """Entries for one purge."""

    ids: pa.Array
    through: int | None = None
    """If given, all were written again after this epoch. Then none is deleted, and only older versions go."""


class Entries:
    def __init__(self, data: Data, wanted: pa.Table, holds: list[Held]) -> None:
        self._data = data
        self._etcd = data.context.etcd
        self._wanted = wanted
        self._holds = holds

    async def names(self, purge: Purge) -> list[str]:
        """For a dry run: the annotations that would lose entries."""
        return [each.identity.name for each in await self._concerned(purge) if await self._find(each)]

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
                for part in (found := await self._find(each)):
                    stored = await self._follow(stored, each, part)
                    left.add(each.uid)
                if sum(len(part.ids) for part in found) < MAX_DELETE:
                    stored = await self._note(stored, followed=[*stored.record.followed, each.uid])
            except Error as error:
                log.warning("a purge must wait for the annotation %s: %s", each.identity.name, error)
                stuck.append(each.identity.name)
        if (stuck := sorted(stuck)[:MOST_NAMED]) != stored.record.info.waits_for_annotations:
            stored = await self._note(stored, info=replace(stored.record.info, waits_for_annotations=stuck))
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

    async def _find(self, annotation: _Annotation) -> list[_Part]:
        """Its entries that name a row in any version or backup: all, or as many as a purge takes."""
        search, doomed, naming = self._data.search, list[pa.Array](), list[pa.Table]()
        own = await asyncio.to_thread(ids_for, self._wanted[ID], annotation.identity)
        others, replaced = [name for name in annotation.columns if name != ID], list[_Part]()
        for layout in (layouts := await self._layouts(annotation)):
            if ID in annotation.columns:
                places = (await search.trace(layout, own, EVERY_EPOCH, set())).matched
                doomed += own[ID].take(pa.array(places, pa.int64())).chunks
            if others:
                naming += await search.naming(layout, others, self._wanted.select([ID]), MAX_DELETE)
        if naming:
            named, written = (await asyncio.to_thread(last_epochs, naming))[:MAX_DELETE], []
            if annotation.stored:
                written = await search.naming(layouts[0], [ID], named.select([ID]), len(named) + 1)
            current, replaced = await asyncio.to_thread(_sorted_out, named, *written or [named])
            doomed += current.chunks
        ids = pa.chunked_array(doomed, ARROW_TYPES[annotation.identity.id_type])
        deleted = (await asyncio.to_thread(ids.unique))[:MAX_DELETE]
        return [_Part(deleted), *replaced] if len(deleted) else replaced

    async def _layouts(self, annotation: _Annotation) -> list[Layout]:
        """The present one first, unless it has been dropped."""
        data, layouts = self._data, []
        if annotation.stored:
            head = await data.sealer.seal(annotation.stored.record)
            layouts.append(await data.layouts.load(annotation.uid, head.record))
        if own := [each for each in self._holds if each.uid == annotation.uid]:
            places = await whereabouts(data.context)
            by_name = {name: held for held in own for name in held.files if "-layout-" in name}
            layouts += [await layout_in(data, held, name, places) for name, held in by_name.items()]
        return layouts

    async def _follow(self, stored: Stored[Purge], annotation: _Annotation, found: _Part) -> Stored[Purge]:
        """Start a purge of the entries, and note that, in one step."""
        purge, identity, entries = stored.record, annotation.identity, found.ids
        names = sorted({*purge.info.annotations, identity.name})[:MOST_NAMED]
        purge = replace(purge, info=replace(purge.info, annotations=names))
        name = digest_of(stored.key, stored.revision, purge.at)[:16]
        info = PurgeInfo(purge=name, collection=identity.name, state="erasing", ids=len(entries))
        part = Purge(info=info, uid=annotation.uid, owner=identity.owner, through=0, at=0, part_of=stored.key)
        listed = encode_list(part, await asyncio.to_thread(ids_for, entries, identity))
        if found.through is not None:  # but not in the list: an older backup's restore needs the delete
            part = replace(part, through=found.through, bounded=True)
        async with self._data.blobs.staged({ids_name(part.key): listed}) as (in_time, named):
            when = [PURGES.unchanged(stored), *in_time]
            ops = [PURGES.put(stored.key, purge), PURGES.put(part.key, part), *named]
            if annotation.stored and not part.bounded:
                delete = IdsToDelete(entries)
                await self._data.intake.write(annotation.stored, Write(), delete, 0, "", along=(when, ops))
            elif not (await self._etcd.txn(when, ops)).succeeded:
                raise Unavailable("its list came too late, or its record has changed meanwhile")
        return await self._as_written(purge)

    async def _note(self, stored: Stored[Purge], **facts: object) -> Stored[Purge]:
        purge = replace(stored.record, **facts)
        await self._etcd.txn([PURGES.unchanged(stored)], [PURGES.put(stored.key, purge)])
        return await self._as_written(purge)

    async def _as_written(self, purge: Purge) -> Stored[Purge]:
        stored = await PURGES.get(self._etcd, purge.key)
        if stored is None or stored.record != purge:
            raise Unavailable("its record has changed meanwhile")
        return stored


def _sorted_out(named: pa.Table, written: pa.Table) -> tuple[pa.ChunkedArray, list[_Part]]:
    """The entries that still name a row, and the fewest parts for those that no longer do.

    The tables have the last epoch in which each named one, and in which it was written.
    """
    last = written[EPOCH].take(pc.index_in(named[ID], written[ID].combine_chunks())).fill_null(0).to_numpy()
    epochs, parts = named[EPOCH].to_numpy(), []
    left = last > epochs
    current = named[ID].filter(~left)
    while left.any():
        taken = left & (epochs < last[left].min())
        parts.append(_Part(named[ID].filter(taken).combine_chunks(), int(epochs[taken].max())))
        left &= ~taken
    return current, parts
