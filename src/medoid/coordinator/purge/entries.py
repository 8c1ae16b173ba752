"""A purge's way to the annotations: the versions that name a purged row are purged in turn.

Those of a purged ID go. Those that have one as a value become tombstones where they stand, so an entry's
other versions stay. The first purge stays "erasing", and keeps its list, until these are past that.
"""

import asyncio
import logging
import math
from collections import defaultdict
from collections.abc import Sequence
from typing import NamedTuple

import pyarrow as pa
from msgspec.structs import replace

from medoid.api.collections import Write
from medoid.api.purges import MOST_NAMED, PurgeInfo
from medoid.catalog.data import COLLECTIONS, Collection, Relative
from medoid.catalog.holds import Identity
from medoid.catalog.layout import Layout, digest_of
from medoid.catalog.links import DECLARED, columns_reached, each_link
from medoid.catalog.purges import EVERY_EPOCH, PURGES, Purge, ids_name
from medoid.catalog.tables import Stored
from medoid.coordinator import upgrade
from medoid.coordinator.data.lineage import Lineage
from medoid.coordinator.data.plane import Data
from medoid.coordinator.data.writes.withdrawals import mark_for
from medoid.coordinator.purge.reach import Kept
from medoid.coordinator.purge.service import encode_list, ids_for
from medoid.errors import Error, Unavailable
from medoid.rows.annotating import NEAREST
from medoid.rows.schema import ID
from medoid.storage.preparing import IdsToDelete

log = logging.getLogger(__name__)


class _Annotation(NamedTuple):
    uid: str
    identity: Identity
    columns: list[str]
    """Those with IDs of the purged collection, which may include its own ID."""
    stored: Stored[Collection] | None
    """None if only backups have it."""


class _Part(NamedTuple):
    """Versions for one purge."""

    wanted: pa.Table
    through: int
    """The epoch before their withdrawal, or EVERY_EPOCH if there has been none."""
    columns: list[str]
    """Those in which the IDs are values, if they are."""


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
                losing += [each.identity.name] * bool(await self._find(purge, each))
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
                if each.stored and so_far is None:  # it may have been linked since the purge began
                    await self._data.intake.overtaking.outdate_requests(each.uid)
                for part in await self._find(stored.record, each):
                    stored = await self._follow(stored, each, part)
                    left.add(each.uid)
                if so_far is None:
                    # A commit may have erased its own stage, or a merge dropped the entries.
                    watched = sorted({*stored.record.staged_in, each.uid})
                    followed = [*stored.record.followed, each.uid]
                    stored = await self._note(stored, followed=followed, staged_in=watched)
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
        known, links = dict[str, Identity](), defaultdict[str, list[tuple[str, Relative]]](list)
        has_epochs = upgrade.is_known_finished(self._data.context, to=8)
        for held in self._holds:
            if its := held.label.collections.get(held.uid):
                known[held.uid], last = its, held.label.epochs.get(held.uid) if has_epochs else None
                links[held.uid] += (_up_to(last, *each) for each in each_link(its.relatives))
        known |= {uid: Identity.of(each.record) for uid, each in live.items()}
        lineage = await Lineage.read(self._etcd)
        for uid in known.keys() & lineage.by_uid.keys():
            links[uid] += each_link(lineage.by_uid[uid].relatives)
        for declared in await DECLARED.scan(self._etcd):  # one may have been linked since its backup
            links[declared.key] += ((NEAREST, each) for each in declared.record if declared.key not in live)
        aim = lineage.aim_of(purge, asked_at)
        return [
            _Annotation(uid, identity, columns, live.get(uid))
            for uid, identity in known.items()
            if (columns := columns_reached(links[uid], aim))
        ]

    async def _find(self, purge: Purge, annotation: _Annotation) -> list[_Part]:
        """What it has that names a row, in any version or backup."""
        search, (layouts, withdrawn) = self._data.search, await self._layouts(annotation)
        parts, values = [], defaultdict[int, list[str]](list)
        for column in annotation.columns:
            through = withdrawn.get(mark_for(purge.key, column), EVERY_EPOCH)
            if column != ID:
                values[through].append(column)
                continue
            own, places = await asyncio.to_thread(ids_for, self._wanted[ID], annotation.identity), set[int]()
            for layout in layouts:
                places.update((await search.trace(layout, own, through, set())).matched)
            parts += [_Part(own.take(sorted(places)), through, [])] if places else []
        for through, columns in values.items():
            for layout in layouts:
                if await search.is_naming(layout, columns, self._wanted.select([ID])):
                    parts.append(_Part(self._wanted, through, columns))
                    break
        return parts

    async def _layouts(self, annotation: _Annotation) -> tuple[list[Layout], dict[str, int]]:
        """Its own and its backups', and its head's `withdrawn`."""
        data, layouts, withdrawn = self._data, [], {}
        if annotation.stored:
            head = (await data.sealer.seal(annotation.stored.record)).record
            layouts, withdrawn = [await data.layouts.load(annotation.uid, head)], head.withdrawn
        own = (each for each in self._holds if each.uid == annotation.uid)
        by_name = {name: held for held in own for name in held.files if "-layout-" in name}
        layouts += [await self._kept.layout(held, name) for name, held in by_name.items()]
        return layouts, withdrawn

    async def _follow(self, stored: Stored[Purge], annotation: _Annotation, found: _Part) -> Stored[Purge]:
        """Start a purge of the entries, and note that, in one step."""
        if found.columns:
            await upgrade.require_finished(self._data.context, "erasing its entries", to=8)
        withdraws = await upgrade.is_finished(self._data.context, to=8)
        purge, identity = stored.record, annotation.identity
        names = sorted({*purge.info.annotations, identity.name})[:MOST_NAMED]
        purge = replace(purge, info=replace(purge.info, annotations=names))
        name = digest_of(stored.key, stored.revision, purge.at)[:16]
        part = Purge(
            info=PurgeInfo(purge=name, collection=identity.name, state="erasing", ids=len(found.wanted)),
            uid=annotation.uid,
            owner=identity.owner,
            through=found.through,
            at=0,
            part_of=stored.key,
            withdraws=withdraws,
            columns=found.columns,
        )
        listed = encode_list(part, found.wanted)  # unbounded, for a backup from before the withdrawal
        part = replace(part, bounded=found.through < EVERY_EPOCH)
        async with self._data.blobs.staged({ids_name(part.key): listed}) as (in_time, named):
            ops = [PURGES.put(stored.key, purge), PURGES.put(part.key, part), *named]
            along = [PURGES.unchanged(stored), *in_time], ops
            if annotation.stored and not withdraws:  # a purge of IDs, as release 0.7.0 knows it
                delete = IdsToDelete(found.wanted[ID])
                await self._data.intake.write(annotation.stored, Write(), delete, 0, "", along=along)
            elif not (await self._etcd.txn(*along)).succeeded:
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


def _up_to(last: int | None, column: str, link: Relative) -> tuple[str, Relative]:
    """A backup's link says nothing of the epochs after its `last`."""
    return column, link if last is None or column != NEAREST or link.until else replace(link, until=last + 1)
