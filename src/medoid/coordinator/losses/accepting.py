"""`collection accept-loss`: giving up a collection's lost files, so that it seals again.

Each step compares the records that it changes, and adds what went to the report in the same transaction. So a
request that is cut short, sent twice or late finds only what is left to do.
"""

import asyncio
from collections.abc import Callable, Iterable, Sequence
from functools import partial
from typing import Any, NamedTuple

import pyarrow as pa
from msgspec.structs import replace

from medoid.api.collections import AUTOMATIC
from medoid.api.losses import AcceptedLoss, LostWrite
from medoid.api.operations import some_of
from medoid.catalog import etcd
from medoid.catalog.answers import Concluding
from medoid.catalog.clock import floor_allows
from medoid.catalog.data import (
    BATCHES,
    BLOBS,
    COLLECTIONS,
    HEADS,
    IMPORTS,
    LAST_JOBS,
    PARTS,
    RETIRED,
    RETIRED_BY_LOSS,
    SNAPSHOTS,
    Batch,
    Collection,
    File,
    Head,
    forgetting,
)
from medoid.catalog.etcd import Compare, Etcd, Op
from medoid.catalog.fallbacks import releasing
from medoid.catalog.jobs import JOBS, LOST, job_blob, job_of_blob, refusing, unrepeatable
from medoid.catalog.layout import Layout
from medoid.catalog.losses import ACCEPTED, CONTENTS, ROWS_GONE, UNREPORTED, Accepted, RowsGone
from medoid.catalog.purges import PURGES, ids_name
from medoid.catalog.tables import Stored
from medoid.catalog.transfers import KNOWN_FILES
from medoid.catalog.turns import Turns
from medoid.coordinator.data.imports.known_files import by_import
from medoid.coordinator.data.imports.stages import id_in
from medoid.coordinator.data.plane import Data
from medoid.coordinator.data.replicas.fallbacks import fingerprints_of
from medoid.coordinator.losses.finding import Missing
from medoid.coordinator.losses.precautions import Remains
from medoid.coordinator.losses.relisting import relist
from medoid.coordinator.losses.replaying import Replay
from medoid.coordinator.losses.segments import ListLost, Salvage
from medoid.coordinator.losses.stand_ins import delete_of, dropped_by, touched
from medoid.coordinator.losses.watch import LossWatch
from medoid.coordinator.upkeep.survey import Listing, Survey
from medoid.errors import Conflict, Unavailable
from medoid.rows.ipc import decode_table
from medoid.rows.schema import ID
from medoid.storage.part_origins import as_part, import_in
from medoid.storage.segment import STAGED

_ROUNDS = 30
_MOST_NAMED = 1000  # in each list of the report, which is one record
_LAYOUT_GRACE = 3.0  # seconds in which a steward that has the layout in memory writes it again


class _Overtaken(Exception):
    """The catalog has changed since it was surveyed."""


class Acceptor:
    def __init__(self, data: Data, survey: Survey) -> None:
        self._data = data
        self._survey = survey
        self._watch = LossWatch(data, survey)
        self._lock = Turns()

    async def accept(
        self, collection: Collection | str, keep_outdated: bool, concluding: Concluding
    ) -> AcceptedLoss:
        """It includes the dropped collections of the same name. A bare name means only those."""
        async with self._lock:
            for _ in range(_ROUNDS):
                try:
                    if isinstance(collection, str):
                        return await self._of_dropped(collection, concluding)
                    if done := await self._round(collection, keep_outdated, concluding):
                        return done
                except _Overtaken:
                    await self._data.clock.refresh()
        raise Unavailable("the collection's files keep changing: try again")

    async def _missing(self, listing: Listing, name: str, uid: str = "") -> list[Missing]:
        found = await self._watch.look(listing)
        own = [m for m in found if m.owner.uid == uid or (m.is_dropped and m.collection.name == name)]
        _refuse_if_any(name, (node for each in own if each.files for node in each.silent))
        return own

    async def _of_dropped(self, name: str, concluding: Concluding) -> AcceptedLoss:
        own = await self._missing(await self._survey.take(), name)
        store = self._data.context.etcd

        async def so_far() -> tuple[AcceptedLoss, Compare]:
            if known := await UNREPORTED.get(store, name):
                return known.record, UNREPORTED.unchanged(known)
            return AcceptedLoss(collection=name, uid=own[0].collection.uid if own else ""), UNREPORTED.absent(
                name
            )

        for blob in (blob for each in own for blob in each.job_files):
            while step := await _without_job_file(store, blob):
                went, same = await so_far()
                went = replace(went, files=went.files + 1, jobs=sorted({*went.jobs, step.job})[:_MOST_NAMED])
                await store.txn([same, *step.when], [UNREPORTED.put(name, went), *step.ops])
        went, same = await so_far()
        if (
            went.files
            and not (await store.txn([same], [UNREPORTED.delete(name), *concluding(went)])).succeeded
        ):
            raise _Overtaken
        return went

    async def _round(
        self, collection: Collection, keep_outdated: bool, concluding: Concluding
    ) -> AcceptedLoss | None:
        known = await ACCEPTED.get(self._data.context.etcd, collection.uid + "/")
        steps, listing = _Steps(self._data, collection, known), await self._survey.take()
        own = await self._missing(listing, collection.name, collection.uid)
        await self._data.layouts.head(collection)  # refuses if it has been dropped
        if (missing := next((each for each in own if each.files), None)) is None:
            for each in own:
                await self._watch.remake(each)
            return await steps.finish(concluding)
        if missing.collection.stage_of:
            await steps.stage(missing)
            return None
        remains = Remains(self._data, self._survey, listing, partial(_refuse_if_any, collection.name))
        if missing.lacks_layout and (spare := await remains.layout(missing.head)):
            await steps.spare_layout(missing.head, spare)
        elif missing.lacks_layout:
            await steps.layout(missing, self._survey, listing, remains, keep_outdated)
        elif missing.segments and (replay := await Replay.find(self._data, self._survey, missing)):
            await steps.fall_back(missing, replay, remains, keep_outdated)
        elif missing.segments:
            replay = await Replay.find(self._data, self._survey, missing, or_empty=True)
            try:
                await steps.segments(missing, remains, needs_lists=replay is not None)
            except ListLost:  # one from an outage has no more copies than its segment
                assert replay
                await steps.fall_back(missing, replay, remains, keep_outdated)
        else:
            for blob in missing.purge_lists:
                await steps.purge_list(blob)
            for batch in sorted(missing.batches, key=lambda batch: batch.created):
                await steps.batch(batch, keep_outdated)
            for blob in missing.job_files:
                await steps.job_file(blob)
        return None


def _silent(survey: Survey) -> list[str]:
    return [name for name, held in survey.holdings.items() if not held.answers]


def _refuse_if_any(collection: str, silent: Iterable[str]) -> None:
    if nodes := sorted(set(silent)):
        raise Conflict(
            f"{collection!r} lacks files that the silent {some_of(nodes)} may have, so they are "
            "not given up. Start them or, if they are gone for good, run `medoid nodes remove NAME`"
        )


def _unknown_ids(collection: Collection) -> Conflict:
    return Conflict(
        f"the IDs of a lost write to {collection.name!r} are not known, so rows that it deleted or "
        "replaced would be served again. To go on, and then send that write again, add "
        "--keep-outdated (keep_outdated in Python and over HTTP)"
    )


class _JobStep(NamedTuple):
    job: str
    when: list[Compare]
    ops: list[Op]


async def _without_job_file(store: Etcd, blob: Stored[File]) -> _JobStep | None:
    """A job keeps its result if only another file is lost, unless that is a part of its verdicts."""
    job, now = await JOBS.get(store, job_of_blob(blob.key) or ""), await BLOBS.get(store, blob.key)
    if job is None or now is None or now.revision != blob.revision:
        return None
    record, ops = job.record, [BLOBS.delete(blob.key)]
    if record.info.state == "running" or record.info.options or blob.key == job_blob(record.info, "result"):
        ops = refusing(record, LOST)
    elif record.info.state == "done":
        ops.append(JOBS.put(job.key, unrepeatable(record)))
    return _JobStep(job.key, [JOBS.unchanged(job), BLOBS.unchanged(blob)], ops)


class _Steps:
    def __init__(self, data: Data, collection: Collection, known: Stored[Accepted] | None) -> None:
        self._data = data
        self._etcd = data.context.etcd
        self._collection = collection
        self._under = collection.uid + "/"
        self._known = known

    async def finish(self, concluding: Concluding) -> AcceptedLoss:
        if self._known is None:
            return self._so_far()
        if self._known.record.finished:
            return replace(self._known.record.last, earlier=True)
        known = self._known.record
        return (await self._write(replace(known, finished=True), [], concluding(known.last))).last

    async def spare_layout(self, head: Stored[Head], spare: Layout) -> None:
        """The next round sees to any of its segments that are lost too."""
        async with self._data.clock.stamp() as stamp:
            await self._publish(
                head, head.record, spare, lambda _: True, stamp, has_every_write=True, files=1
            )

    async def layout(
        self, missing: Missing, survey: Survey, listing: Listing, remains: Remains, keep_outdated: bool
    ) -> None:
        data, collection, old = self._data, self._collection, missing.head
        found = await relist(data, survey, listing, collection, old.record)
        snapshots = await data.snapshots.stored(collection.uid)
        if found.unproven or any(each.record.epoch not in found.whole for each in snapshots):
            _refuse_if_any(collection.name, _silent(survey))  # only the layout knew who has the segments
        if found.unproven:
            await asyncio.sleep(_LAYOUT_GRACE)
            if replay := await Replay.find(data, survey, missing, found):
                return await self.fall_back(missing, replay, remains, keep_outdated)
        for purge in (purges := await PURGES.scan(self._etcd, self._under)):
            if purge.record.info.state != "erasing":  # it would miss a replaced file that is listed again
                await self._end_purge(purge.key, [HEADS.unchanged(old)], files=0)
        head, layout, whole = old.record, found.layout, found.whole
        async with data.clock.stamp() as stamp:
            if found.unproven:
                left = await Salvage(data, collection, head, stamp).proven(found, bool(purges))
                head, layout, whole = left.head, left.layout, set(filter(left.is_whole, whole))
            await self._publish(
                old, head, layout, whole.__contains__, stamp, files=1, partitions=found.unproven
            )

    async def fall_back(
        self, missing: Missing, replay: Replay, remains: Remains, keep_outdated: bool
    ) -> None:
        """Only the writes that had too few copies go, with the rows that they touched."""
        data, old, head = self._data, missing.head, missing.head.record
        if replay.may_revive and not keep_outdated:
            raise _unknown_ids(self._collection)
        for key in missing.fallback.purges if missing.fallback else ():  # their rows are in the files again
            await self._end_purge(key, [HEADS.unchanged(old)], files=0)
        async with data.clock.stamp() as stamp:
            layout, mended, whole = await replay.run(stamp)
            went: dict[str, Any] = {"files": missing.lacks_layout + len(missing.segments)}
            if head.epoch not in whole:
                salvage = Salvage(data, self._collection, head, stamp)
                left = await salvage.replayed(
                    layout, mended, remains, replay.may_revive, await replay.outdated()
                )
                head, layout = left.head, left.layout
                went |= {"partitions": left.partitions, "doubtful": left.doubtful}
            await self._publish(
                old,
                head,
                layout,
                whole.__contains__,
                stamp,
                replay.has_every_write,
                undone=replay.may_revive,
                **went,
            )

    async def segments(self, missing: Missing, remains: Remains, needs_lists: bool) -> None:
        data, collection, surveyed = self._data, self._collection, missing.layout
        assert surveyed
        async with data.clock.stamp() as stamp:
            salvage = Salvage(data, collection, missing.head.record, stamp)
            left = await salvage.without(surveyed, missing.segments, remains, needs_lists)
            went: dict[str, Any] = {"files": len(missing.segments), "partitions": left.partitions}
            went["doubtful"] = left.doubtful
            # Repair is busy after a loss, and changes the layout faster than a large one is counted again.
            for _ in range(_ROUNDS):
                now = await data.layouts.head(collection)
                if now.record.epoch != missing.head.record.epoch:
                    break
                layout = left.applied(surveyed, await data.layouts.load(collection.uid, now.record))
                if layout is None:
                    break
                head = replace(left.head, sealed_through=now.record.sealed_through)
                try:
                    unharmed_before = 0 if left.doubtful else left.whole_before
                    return await self._publish(
                        now, head, layout, left.is_whole, stamp, False, unharmed_before, **went
                    )
                except _Overtaken:
                    if (await data.layouts.head(collection)).revision == now.revision:
                        break
        raise _Overtaken

    async def _publish(
        self,
        old: Stored[Head],
        head: Head,
        layout: Layout,
        is_whole: Callable[[int], bool],
        stamp: int,
        has_every_write: bool = False,
        unharmed_before: float = 0,
        **went: Any,
    ) -> None:
        """Snapshots are retired before their rows go, so that none ever changes.

        Checksums cover only live rows, so they cannot show that a delete of absent IDs is still there.
        """
        as_of, same = self._etcd.revision, HEADS.unchanged(old)
        await self._retire(is_whole, same)
        when = [same, floor_allows(stamp), SNAPSHOTS.none_under(self._under, as_of)]
        _, ops = await self._data.layouts.staged(self._collection.uid, old.record, head, layout, stamp)
        takes_rows = head.epoch > old.record.epoch
        if takes_rows or not has_every_write:
            # An import's epochs end where those of the next begin, if not sooner.
            begun = sorted((shift + STAGED, turn) for turn, shift in old.record.shifts.items())
            unharmed = [turn for epoch, turn in begun if epoch < unharmed_before][:-1]
            still, more = await self._consequences(
                old, takes_rows, lambda turn: turn not in unharmed, bool(went.get("undone"))
            )
            when, ops = when + still, ops + more
        if takes_rows:
            when.append(PURGES.none_under(self._under, self._etcd.revision))
            ops.append(ROWS_GONE.put(self._under, RowsGone()))
            ops += releasing(self._collection.uid)  # it would bring back what goes here
            for purge in await PURGES.scan(self._etcd, self._under):
                if purge.record.bounded and not purge.record.is_sealed_by(old.record.epoch):
                    # Its delete was to start the next epoch, and now starts the one after.
                    ops.append(PURGES.put(purge.key, replace(purge.record, bounded=False)))
        await self._commit(when, ops, rows=max(old.record.rows - head.rows, 0), **went)

    async def _consequences(
        self, old: Stored[Head], takes_rows: bool, is_harmed: Callable[[int], bool], revives: bool = False
    ) -> tuple[list[Compare], list[Op]]:
        """Of any lost write, for the transaction that gives it up. Rows change in the epoch after `old`.

        `is_harmed` says whether rows may go that the import of a turn has written.
        """
        same, uid = HEADS.unchanged(old), self._collection.uid
        await self._stop_imports(same)
        if not takes_rows:
            return [], []
        when, ops = [], await self._forgetting_files(is_harmed)
        for stored in await COLLECTIONS.scan(self._etcd):
            if not (judged := (each := stored.record).judged) or not judged.epoch:
                continue
            if each.uid == uid:
                when.append(COLLECTIONS.unchanged(stored))
                voided = judged.voided(since=old.record.epoch + 1)
                ops.append(COLLECTIONS.put(stored.key, replace(each, judged=voided)))
            elif (revives and uid == each.links[ID].uid) or (judged.recipe and uid in judged.recipe.epochs):
                # An epoch no longer says when a row became current.
                voiding = COLLECTIONS.put(stored.key, replace(each, judged=judged.voided()))
                await self._commit([same, COLLECTIONS.unchanged(stored)], [voiding])
        return when, ops

    async def _forgetting_files(self, is_harmed: Callable[[int], bool]) -> list[Op]:
        """So that `--skip-known` reads them again. That undoes corrections, so unharmed ones stay known."""
        imports = await by_import(self._etcd, self._collection)
        harmed = [key for key, noted in imports.items() if is_harmed(noted.turn)]
        if len(harmed) > etcd.MAX_OPS // 4:
            return [KNOWN_FILES.delete_under(self._under)]
        return [KNOWN_FILES.delete_under(key + "/") for key in harmed]

    async def _stop_imports(self, same: Compare) -> None:
        """The unfinished ones could no longer give way to a lost write."""
        for each in await IMPORTS.scan(self._etcd, self._under):
            if not each.record.lost_rows:
                stopped = IMPORTS.put(each.key, replace(each.record, lost_rows=True))
                names = [id_in(each)] * bool(each.record.fingerprint)
                await self._commit([same, IMPORTS.unchanged(each)], [stopped], imports=names)

    async def stage(self, missing: Missing) -> None:
        """No row of the collection goes with it. Its import keeps its turn, and sends all its parts again."""
        stage, names = missing.collection, []
        when, ops = [HEADS.unchanged(missing.head)], forgetting(stage)
        parts = await PARTS.scan(self._etcd, stage.uid + "/")
        for each in await IMPORTS.scan(self._etcd, self._under):
            if each.record.stage == stage.name:
                owed = max(each.record.owed, sum(part.record.rows for part in parts))
                when.append(IMPORTS.unchanged(each))
                ops.append(IMPORTS.put(each.key, replace(each.record, owed=owed)))
                names.append(id_in(each))
        when.append(PARTS.none_under(stage.uid + "/", max((each.revision for each in parts), default=0)))
        await self._commit(when, ops, files=missing.files, imports=names)

    async def _retire(self, is_whole: Callable[[int], bool], same: Compare) -> None:
        going = [
            each
            for each in await self._data.snapshots.stored(self._collection.uid)
            if not is_whole(each.record.epoch)
        ]
        for start in range(0, len(going), step := etcd.MAX_OPS // 4):
            some = going[start : start + step]
            ops = [table.delete(each.key) for each in some for table in (SNAPSHOTS, LAST_JOBS)]
            shown = [each for each in some if not each.record.deleted]
            named = [each for each in shown if not each.record.name.startswith(AUTOMATIC)]
            ops += [RETIRED.put(each.key, RETIRED_BY_LOSS) for each in named]
            names = [each.record.name for each in named]
            await self._commit([same], ops, snapshots=names, automatic_snapshots=len(shown) - len(named))

    async def batch(self, batch: Stored[Batch], keep_outdated: bool) -> None:
        """A delete of the rows that it touched takes its place in the order of commits."""
        data, collection = self._data, self._collection
        head = await data.sealer.seal_before(collection, batch.created)
        if head.record.sealed_through >= batch.created:
            raise _Overtaken
        contents = stored.record if (stored := await CONTENTS.get(self._etcd, batch.key)) else None
        ids, turns = await self._purged_by(batch), None
        if ids is None and contents and (prints := await fingerprints_of(data.replicas, contents)):
            layout = await data.layouts.load(collection.uid, head.record, collection.partitions)
            ids, turns = await touched(data, head.record, layout, prints)
        if (now := await data.layouts.head(collection)).record.epoch == head.record.epoch:
            head = now  # only repair has changed it
        when = [HEADS.unchanged(head), BATCHES.unchanged(batch)]
        ops = [ROWS_GONE.put(self._under, RowsGone())]
        passed_over = [
            BATCHES.delete(batch.key),
            CONTENTS.delete(batch.key),
            HEADS.put(head.key, replace(head.record, sealed_through=batch.created)),
        ]
        rows = contents.rows if contents else None
        if as_part(batch.record.origin) and any(
            each.record.number == import_in(batch.record.origin)
            for each in await IMPORTS.scan(self._etcd, self._under)
        ):  # of an earlier release's import, which has acknowledged nothing yet
            await self._stop_imports(when[0])
            write = LostWrite(kind="part", rows=rows, dropped=None)
            return await self._commit(when, ops + passed_over, files=1, writes=[write])
        if ids is None and head.record.rows and not keep_outdated:
            raise _unknown_ids(collection)
        # A delete's stand-in does just what it would have done.
        takes_rows = bool(ids) and not (contents and contents.deletes)
        still, more = await self._consequences(head, takes_rows, lambda turn: turns is None or turn in turns)
        when, ops = when + still, ops + more
        kind: Any = "unknown" if contents is None else "delete" if contents.deletes else "insert"
        write = LostWrite(kind=kind, rows=rows, dropped=None if ids is None else len(ids))
        if not ids:
            return await self._commit(when, ops + passed_over, undone=ids is None, files=1, writes=[write])
        async with data.clock.stamp() as stamp:
            delete = await delete_of(data, collection, head.record, ids, batch.record.origin, stamp)
            if as_part(delete.origin):
                listed = Stored(batch.key, delete, batch.revision, batch.created)
                write = replace(write, dropped=await dropped_by(data, collection, head.record, listed, stamp))
            ops.append(BATCHES.put(batch.key, delete))
            await self._commit([*when, floor_allows(stamp)], ops, files=1, writes=[write])

    async def _purged_by(self, batch: Stored[Batch]) -> pa.ChunkedArray | None:
        """The IDs of the purge that was committed with it, unless their list is lost too."""
        for purge in await PURGES.scan(self._etcd, self._under):
            if purge.created == batch.created and (blob := await BLOBS.get(self._etcd, ids_name(purge.key))):
                return decode_table(await self._data.replicas.read(blob.record))[ID]
        return None

    async def purge_list(self, blob: Stored[File]) -> None:
        await self._end_purge(blob.key.removeprefix(ids_name("")), [BLOBS.unchanged(blob)], files=1)

    async def _end_purge(self, key: str, when: list[Compare], files: int) -> None:
        ops = [BLOBS.delete(ids_name(key)), PURGES.delete(key)]
        await self._commit(when, ops, files=files, purges=[key.partition("/")[2]])

    async def job_file(self, blob: Stored[File]) -> None:
        if step := await _without_job_file(self._etcd, blob):
            await self._commit(step.when, step.ops, files=1, jobs=[step.job])

    def _so_far(self) -> AcceptedLoss:
        if self._known and not self._known.record.finished:
            return self._known.record.last
        return AcceptedLoss(collection=self._collection.name, uid=self._collection.uid)

    async def _commit(self, when: Sequence[Compare], ops: Sequence[Op], undone: int = 0, **went: Any) -> None:
        """`went` is added to the report."""
        last, totals = self._so_far(), {}
        for name, more in went.items():
            total = getattr(last, name) + more
            if isinstance(total, list):
                total = (total if name == "writes" else list(dict.fromkeys(total)))[:_MOST_NAMED]
            totals[name] = total
        undone += self._known.record.undone if self._known else 0
        await self._write(Accepted(last=replace(last, **totals), undone=undone), when, ops)

    async def _write(self, new: Accepted, when: Sequence[Compare], ops: Sequence[Op]) -> Accepted:
        same = ACCEPTED.unchanged(self._known) if self._known else ACCEPTED.absent(self._under)
        outcome = await self._etcd.txn(
            [same, HEADS.exists(self._collection.uid), *when], [ACCEPTED.put(self._under, new), *ops]
        )
        if not outcome.succeeded:
            raise _Overtaken
        self._known = Stored(self._under, new, outcome.revision, 0)
        return new
