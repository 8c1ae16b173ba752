"""A purge's way to what unfinished imports have staged: in its own collection, and in annotations."""

import logging
from collections import defaultdict
from typing import NamedTuple

import pyarrow as pa
from msgspec.structs import replace

from medoid.catalog.data import COLLECTIONS, IMPORTED_TABLES, IMPORTS, Collection, Import
from medoid.catalog.links import after_update, columns_reached, declared_for, each_link
from medoid.catalog.purges import BARS, PURGES, Purge
from medoid.catalog.tables import Stored
from medoid.coordinator.data.imports.bars import bar_from_annotation, bar_from_tables
from medoid.coordinator.data.imports.purged_entries import is_later
from medoid.coordinator.data.imports.stages import drop_stray_stages, stage_of
from medoid.coordinator.data.lineage import Lineage
from medoid.coordinator.data.plane import Data
from medoid.coordinator.upgrade import is_finished
from medoid.errors import Error, Unavailable
from medoid.rows.annotating import NEAREST, open_columns
from medoid.rows.schema import ID

log = logging.getLogger(__name__)

_NOT_YET = 1 << 63  # the revision of a purge that is only tried


class _Reached(NamedTuple):
    annotation: Collection
    columns: list[str]
    imports: list[Stored[Import]]


class Staged:
    def __init__(self, data: Data, wanted: pa.Table) -> None:
        self._data = data
        self._etcd = data.context.etcd
        self._wanted = wanted

    async def matched(self, purge: Purge) -> list[int]:
        """The places of its IDs that the stages of its own collection have."""
        stages = await self._stages(await IMPORTS.scan(self._etcd, purge.uid + "/"))
        return [place for stage in stages for place in await self._data.stages.find(stage, self._wanted)]

    async def annotations(self, purge: Purge) -> list[str]:
        """For a dry run: those whose stages have entries that name the rows."""
        found, ids = [], self._wanted.select([ID])
        for each in await self._reached(Stored(purge.key, purge, _NOT_YET, _NOT_YET)):
            for stage in await self._stages(each.imports):
                found += [each.annotation.name] * await self._data.stages.naming(stage, ids, each.columns)
        return found

    async def erase(self, stored: Stored[Purge], clean: set[str]) -> tuple[Stored[Purge], list[str]]:
        """Call it before the annotations are searched, into which a commit may move a stage at any moment.

        `clean` gains the stages that are done, by uid. Also returns the annotations that must be tried again.
        """
        purge, eraser = stored.record, self._data.stages
        if not purge.part_of:
            await drop_stray_stages(self._etcd)
        if bar := await BARS.get(self._etcd, stored.key):
            own = await IMPORTS.scan(self._etcd, purge.uid + "/")
            for stage in await self._stages(
                [each for each in own if bar.record.binds(each.record.number)], clean
            ):
                await eraser.erase(stage, self._wanted)
                clean.add(stage.uid)
        await self._bar_unlinked(stored)  # first, so that an import which links meanwhile meets one or both
        await self._bar_tables(stored)
        stuck = []
        for each in await self._reached(stored):
            stored = await self._noting(stored, each.annotation)
            try:
                await self._erase_entries(stored, each, clean)
            except Error as error:
                log.warning("a purge must wait for an import of %s: %s", each.annotation.name, error)
                stuck.append(each.annotation.name)
        return stored, stuck

    async def _erase_entries(self, stored: Stored[Purge], reached: _Reached, clean: set[str]) -> None:
        (annotation, columns, imports), ids = reached, self._wanted[ID]
        await bar_from_annotation(self._etcd, self._data.blobs, annotation, imports, stored, ids, columns)
        for stage in await self._stages(imports, clean):
            await self._data.stages.erase_entries(stage, self._wanted, columns)
            clean.add(stage.uid)

    async def _noting(self, stored: Stored[Purge], annotation: Collection) -> Stored[Purge]:
        """So that it waits for the replaced files, which bear the annotation's name."""
        if annotation.uid in stored.record.staged_in:
            return stored
        purge = replace(stored.record, staged_in=[*stored.record.staged_in, annotation.uid])
        outcome = await self._etcd.txn([PURGES.unchanged(stored)], [PURGES.put(stored.key, purge)])
        if not outcome.succeeded:
            raise Unavailable("its record has changed meanwhile")
        return replace(stored, record=purge, revision=outcome.revision)

    async def _stages(self, imports: list[Stored[Import]], but: set[str] | None = None) -> list[Collection]:
        found = [await stage_of(self._etcd, each.record) for each in imports]
        return [each.record for each in found if each and each.record.uid not in (but or ())]

    async def _bar_tables(self, stored: Stored[Purge]) -> None:
        """An annotation that follows a table would get the entries back from it."""
        if stored.record.part_of or not await is_finished(self._data.context, to=8):
            return
        revision = (await self._etcd.txn((), ())).revision
        uids = {each.key.partition("/")[0] for each in await IMPORTED_TABLES.scan(self._etcd, "", revision)}
        found = await COLLECTIONS.scan(self._etcd, "", revision) if uids else ()
        if annotations := [it.record for it in found if it.record.uid in uids and it.record.annotates]:
            aim = (await Lineage.read(self._etcd)).aim_of(stored.record, stored.created)
            for each in annotations:
                if each.annotates and aim.takes(
                    each.annotates.name, each.annotates.uid, each.annotates.owner
                ):
                    await bar_from_tables(
                        self._etcd, self._data.blobs, each, revision, stored, self._wanted[ID]
                    )

    async def _bar_unlinked(self, stored: Stored[Purge]) -> None:
        """An import learns whose IDs its `nearest` holds by examining its files, and links it only then."""
        if not (found := await self._earlier(stored)):
            return
        aim, ids = (await Lineage.read(self._etcd)).aim_of(stored.record, stored.created), self._wanted[ID]
        for annotation, imports in found:
            examining = [each for each in imports if _is_examining(each)]
            if examining and NEAREST not in open_columns(columns_reached(each_link(annotation.links), aim)):
                await bar_from_annotation(
                    self._etcd, self._data.blobs, annotation, examining, stored, ids, [NEAREST], aim
                )

    async def _reached(self, stored: Stored[Purge]) -> list[_Reached]:
        if not (found := await self._earlier(stored)):
            return []
        aim, reached = (await Lineage.read(self._etcd)).aim_of(stored.record, stored.created), []
        for annotation, imports in found:
            by_columns = defaultdict[tuple[str, ...], list[Stored[Import]]](list)
            declared = await declared_for(self._etcd, annotation)
            for each in imports:  # an update's commit may change the links
                recipe = each.record.judged.recipe if each.record.judged else None
                after = after_update(annotation, recipe, 1, declared)
                by_columns[tuple(open_columns(columns_reached(each_link(after.links), aim)))].append(each)
            reached += [_Reached(annotation, list(its), some) for its, some in by_columns.items() if its]
        return reached

    async def _earlier(self, stored: Stored[Purge]) -> list[tuple[Collection, list[Stored[Import]]]]:
        """The annotations with imports that the purge does not spare."""
        by_uid = defaultdict[str, list[Stored[Import]]](list)
        for each in () if stored.record.part_of else await IMPORTS.scan(self._etcd):
            if not await is_later(self._etcd, each, stored):
                by_uid[each.key.partition("/")[0]].append(each)
        if not by_uid:
            return []
        known = {uid: each.record.draft for uid, its in by_uid.items() for each in its if each.record.draft}
        known |= {each.record.uid: each.record for each in await COLLECTIONS.scan(self._etcd)}
        return [(known[uid], its) for uid, its in by_uid.items() if uid in known and known[uid].annotates]


def _is_examining(running: Stored[Import]) -> bool:
    return running.record.is_staged and not running.record.stage
