"""A purge's way to the annotations: each entry that names a purged row is purged in turn.

So an annotation's snapshots, jobs, files and backups need no code of their own. The first purge stays
"erasing", and keeps its list, until those that it has started are past that.
"""

import asyncio
import contextlib
import logging
import math
from collections.abc import Sequence
from typing import NamedTuple

import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from medoid.api.collections import MAX_DELETE, Write
from medoid.api.purges import MOST_NAMED, PurgeInfo
from medoid.catalog.data import COLLECTIONS, Collection
from medoid.catalog.holds import Identity
from medoid.catalog.layout import Layout, digest_of
from medoid.catalog.purges import EVERY_EPOCH, PURGES, Purge, Scope, ids_name
from medoid.catalog.tables import Stored
from medoid.coordinator.data.lineage import Aim, Lineage
from medoid.coordinator.data.plane import Data
from medoid.coordinator.purge.reach import Kept
from medoid.coordinator.purge.service import Purges, encode_list, ids_for
from medoid.errors import Error, Unavailable
from medoid.rows.schema import ARROW_TYPES, ID
from medoid.storage.preparing import IdsToDelete
from medoid.storage.segment import EPOCH, last_epochs

log = logging.getLogger(__name__)

_LIVE = ""  # in place of a backup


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
    scope: Scope | None = None


class Entries:
    def __init__(self, data: Data, wanted: pa.Table, kept: Kept) -> None:
        self._data = data
        self._etcd = data.context.etcd
        self._wanted = wanted
        self._kept = kept
        self._holds = kept.holds

    async def told(self, purge: Purge) -> PurgeInfo:
        """For a dry run: with the annotations that would lose entries, and those that cannot be searched."""
        losing, stuck = [], []
        for each in sorted(await self._concerned(purge, math.inf), key=lambda each: each.identity.name):
            try:
                losing += [each.identity.name] * bool(await self._find(each))
            except Unavailable:
                stuck.append(each.identity.name)
        return replace(purge.info, annotations=losing[:MOST_NAMED], waits_for_annotations=stuck[:MOST_NAMED])

    async def step(
        self, stored: Stored[Purge], so_far: set[str] | None = None, staging: Sequence[str] = ()
    ) -> tuple[Stored[Purge], bool]:
        """The purge's record as it is afterwards, and whether any annotation may still have such entries.

        No job can save an entry of the rows once their snapshots are retired and the earlier jobs have ended.
        Before that, give `so_far`. It gains the annotations that have been searched, and the record does not.
        `staging` names those whose imports have yet to be erased.
        """
        concerned = await self._concerned(stored.record, stored.created)
        if not (concerned or staging or stored.record.info.waits_for_annotations):
            return stored, False
        parts = [each.record for each in await PURGES.scan(self._etcd) if each.record.part_of == stored.key]
        left, stuck = {each.uid for each in parts if each.info.state == "erasing"}, [*staging]
        left &= {each.uid for each in concerned}
        for each in concerned:
            if each.uid in left or each.uid in stored.record.followed or each.uid in (so_far or ()):
                continue
            try:
                for part in (found := await self._find(each)):
                    stored = await self._follow(stored, each, part)
                    left.add(each.uid)
                if sum(len(part.ids) for part in found) >= MAX_DELETE:
                    continue
                if so_far is None:
                    stored = await self._note(stored, followed=[*stored.record.followed, each.uid])
                else:
                    so_far.add(each.uid)
            except Error as error:
                log.warning("a purge must wait for the annotation %s: %s", each.identity.name, error)
                stuck.append(each.identity.name)
        if (stuck := sorted(set(stuck))[:MOST_NAMED]) != stored.record.info.waits_for_annotations:
            stored = await self._note(stored, info=replace(stored.record.info, waits_for_annotations=stuck))
        return stored, bool(left or stuck)

    async def _concerned(self, purge: Purge, asked_at: float) -> list[_Annotation]:
        if purge.part_of:
            return []
        live = {each.record.uid: each for each in await COLLECTIONS.scan(self._etcd)}
        known = {each.uid: its for each in self._holds if (its := each.label.collections.get(each.uid))}
        known |= {uid: Identity.of(each.record) for uid, each in live.items()}
        lineage = await Lineage.read(self._etcd)
        for uid in known.keys() & lineage.by_uid.keys():  # one may have been linked since its backup
            known[uid] = replace(known[uid], relatives=known[uid].relatives | lineage.by_uid[uid].relatives)
        aim = lineage.aim_of(purge, asked_at)
        return [
            _Annotation(uid, identity, columns, live.get(uid))
            for uid, identity in known.items()
            if (columns := _columns_reached(identity, aim))
        ]

    async def _find(self, annotation: _Annotation) -> list[_Part]:
        """Its entries that name a row in any version or backup: all, or as many as a purge takes."""
        search, doomed, layouts = self._data.search, list[pa.Array](), await self._layouts(annotation)
        own = await asyncio.to_thread(ids_for, self._wanted[ID], annotation.identity)
        for layout, _ in layouts if ID in annotation.columns else ():
            places = (await search.trace(layout, own, EVERY_EPOCH, set())).matched
            doomed += own[ID].take(pa.array(places, pa.int64())).chunks
        ids = await asyncio.to_thread(
            pa.chunked_array(doomed, ARROW_TYPES[annotation.identity.id_type]).unique
        )
        # Layouts that agree share their purges, so that a file which they share is written once.
        alike: list[tuple[list[_Part], list[str]]] = []
        for layout, holders in layouts:
            parts = await self._by_value(annotation, layout, ids)
            if same := next((its for found, its in alike if found == parts), None):
                same += holders
            else:
                alike.append((parts, holders))
        found, backups = [_Part(ids)] * bool(len(ids)), {each.backup for each in self._holds}
        for parts, holders in alike:
            live = _LIVE in holders
            scope = Scope(live, sorted(backups.difference(holders)) if live else holders)
            found += [part._replace(scope=scope) for part in parts]
        return found

    async def _by_value(self, annotation: _Annotation, layout: Layout, doomed: pa.Array) -> list[_Part]:
        """One layout's entries that have a row in a column, but for those that go anyway."""
        search, columns = self._data.search, [name for name in annotation.columns if name != ID]
        if not (
            naming := columns and await search.naming(layout, columns, self._wanted.select([ID]), MAX_DELETE)
        ):
            return []
        if not (named := await asyncio.to_thread(_others, naming, doomed)):
            return []
        (written,) = await search.naming(layout, [ID], named.select([ID]), len(named) + 1)
        return await asyncio.to_thread(_sorted_out, named, written)

    async def _layouts(self, annotation: _Annotation) -> list[tuple[Layout, list[str]]]:
        """Each with the backups that have it."""
        data, layouts = self._data, []
        if annotation.stored:
            head = await data.sealer.seal(annotation.stored.record)
            layouts.append((await data.layouts.load(annotation.uid, head.record), [_LIVE]))
        if own := [each for each in self._holds if each.uid == annotation.uid]:
            by_name = {name: held for held in own for name in held.files if "-layout-" in name}
            for name, held in by_name.items():
                holders = [each.backup for each in own if name in each.files]
                layouts.append((await self._kept.layout(held, name), holders))
        return layouts

    async def _follow(self, stored: Stored[Purge], annotation: _Annotation, found: _Part) -> Stored[Purge]:
        """Start a purge of the entries, and note that, in one step."""
        purge, identity, entries = stored.record, annotation.identity, found.ids
        names = sorted({*purge.info.annotations, identity.name})[:MOST_NAMED]
        purge = replace(purge, info=replace(purge.info, annotations=names))
        name = digest_of(stored.key, stored.revision, purge.at)[:16]
        info = PurgeInfo(purge=name, collection=identity.name, state="erasing", ids=len(entries))
        part = Purge(info=info, uid=annotation.uid, owner=identity.owner, through=0, at=0, part_of=stored.key)
        part = replace(part, scope=found.scope)
        if not part.reaches_live:
            part = replace(part, through=found.through or EVERY_EPOCH, bounded=True)
        wanted = await asyncio.to_thread(ids_for, entries, identity)
        listed = encode_list(part, wanted)
        if found.through is not None:  # but not in the list: a restore that cannot search again must delete
            part = replace(part, through=found.through, bounded=True)
        async with contextlib.AsyncExitStack() as stack:
            when = [PURGES.unchanged(stored)]
            ops = [PURGES.put(stored.key, purge), PURGES.put(part.key, part)]
            if annotation.stored and not part.bounded:
                checked = Purges(self._data).beside_imports(
                    annotation.stored.record, part.key, wanted, is_asked_for=False
                )
                still_checked, barring = await stack.enter_async_context(checked)
                when, ops = when + still_checked, ops + barring
            staged = self._data.blobs.staged({ids_name(part.key): listed})
            in_time, named = await stack.enter_async_context(staged)
            when, ops = when + in_time, ops + named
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


def _columns_reached(annotation: Identity, aim: Aim) -> list[str]:
    return [column for column, its in annotation.relatives.items() if aim.takes(its.name, its.uid, its.owner)]


def _others(naming: list[pa.Table], doomed: pa.Array) -> pa.Table:
    named = last_epochs(naming)
    return named.filter(pc.invert(pc.is_in(named[ID], doomed))).sort_by(ID)[:MAX_DELETE]


def _sorted_out(named: pa.Table, written: pa.Table) -> list[_Part]:
    """A part for the entries that still name a row, and the fewest parts for those that no longer do.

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
    return [_Part(current.combine_chunks()), *parts] if len(current) else parts
