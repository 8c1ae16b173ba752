"""Carrying every unfinished purge a step further."""

import contextlib
import itertools
import logging
import math
import time
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable, Container, Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from functools import partial

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from medoid.api.collections import MAX_DELETE
from medoid.api.operations import some_of
from medoid.api.purges import MOST_NAMED, PurgeInfo
from medoid.catalog.backups import RESTORE
from medoid.catalog.data import BLOBS, COLLECTIONS, Collection
from medoid.catalog.purges import EVERY_EPOCH, PURGES, Purge, ids_name
from medoid.catalog.rolls import ASK_AGAIN, MISSED
from medoid.catalog.tables import Stored
from medoid.coordinator.data.cache import Cache
from medoid.coordinator.data.imports.bars import check_purge
from medoid.coordinator.data.plane import Data
from medoid.coordinator.purge.earlier_work import earlier_jobs, stopped_exports
from medoid.coordinator.purge.entries import Entries
from medoid.coordinator.purge.erasure import Erasure, Overtaken
from medoid.coordinator.purge.held_imports import bar_in_backup, unbarred
from medoid.coordinator.purge.held_pieces import erase_pieces, unsearched_pieces
from medoid.coordinator.purge.memories import Memories
from medoid.coordinator.purge.orphans import add_orphans
from medoid.coordinator.purge.reach import Kept, Look, Reach, strangers
from medoid.coordinator.purge.remnants import Remnants
from medoid.coordinator.purge.rewriting import Rewriting
from medoid.coordinator.purge.service import Purges, former_purges, new_purge
from medoid.coordinator.purge.staged import Staged
from medoid.coordinator.purge.unchecked_lists import UncheckedLists
from medoid.coordinator.upkeep.duties import each_by_itself
from medoid.coordinator.upkeep.held import Held, HeldFiles, HoldOutOfReach, uncleared
from medoid.coordinator.upkeep.stock import Stocktaker
from medoid.coordinator.upkeep.survey import Survey
from medoid.coordinator.upkeep.throttle import Step
from medoid.errors import Error, NotFound, Unavailable
from medoid.rows.ipc import decode_table
from medoid.rows.schema import HASH, ID

log = logging.getLogger(__name__)

_CACHED_BYTES = 256 << 20
_PARTS_A_ROUND = 8
_MOST_TOGETHER = 50  # purges whose records change in one transaction
_CHECK_EVERY = 20.0  # seconds, for what a late write has left in the recovery location


@dataclass
class _Batch:
    """Purges of one collection that take a step together."""

    purges: list[Stored[Purge]] = field(default_factory=list)
    kept: Kept | None = None
    """All must see the same backups, or one would get a file that lacks rows which nobody has counted."""
    prepared: list[Erasure] = field(default_factory=list)


def _in_batches(purges: Iterable[Stored[Purge]], alone: Container[str]) -> Iterator[_Batch]:
    groups = defaultdict[str, list[Stored[Purge]]](list)
    for each in purges:
        groups[each.key if each.key in alone else each.record.uid].append(each)
    for its in groups.values():
        batch = _Batch()
        for each in its:
            ids = sum(one.record.info.ids for one in (*batch.purges, each))
            if batch.purges and (len(batch.purges) == _MOST_TOGETHER or ids > MAX_DELETE):
                yield batch
                batch = _Batch()
            batch.purges.append(each)
        yield batch


class Purger:
    def __init__(
        self,
        data: Data,
        survey: Survey,
        held: HeldFiles,
        stocktaker: Stocktaker,
        late: Mapping[str, set[str]],
    ) -> None:
        self._data = data
        self._etcd = data.context.etcd
        self._purges = Purges(data)
        self._survey = survey
        self._held = held
        self._stocktaker = stocktaker
        self._remnants = Remnants(data.context, survey, late, Memories(data.context))
        self._turns, self._had_turn = itertools.count(), dict[str, int]()
        self._ids: Cache[pa.Table] = Cache(_CACHED_BYTES, lambda ids: ids.nbytes)
        self._clean: dict[str, set[str]] = {}
        self._in_stages: dict[str, set[int]] = {}
        """For each purge, the places of the IDs that were staged, until it has counted them."""
        self._failed: set[str] = set()
        """Purges whose last rewriting failed. Each takes the next alone, so that none waits for another."""
        self._checked = -math.inf

    async def run(self) -> bool:
        """True if some purge has work that need not wait."""
        purges, busy = sorted(await PURGES.scan(self._etcd), key=lambda stored: stored.created), False
        self._clean = {stored.key: self._clean.get(stored.key, set()) for stored in purges}
        self._in_stages = {key: places for key, places in self._in_stages.items() if key in self._clean}
        self._failed &= self._clean.keys()
        if purges or time.monotonic() - self._checked > _CHECK_EVERY:
            await self._data.rolls.publish()  # so a restore knows of every purge that has erased anything
            await self._bring_back_holds()
            self._checked = time.monotonic()
        else:
            await self._data.rolls.publish_changes()
        erased = any(stored.record.info.state != "erasing" for stored in purges)
        listing = await self._survey.take() if erased else None
        self._remnants.note(purges, listing)
        if not purges:
            return False
        # A restore by release 0.3.0 may have left this catalog's rows under another name, and no word of it.
        is_restored = await RESTORE.get(self._etcd, "") is not None
        others = await self._survey.other_catalogs(listing) if listing and is_restored else []
        uncounted = {(it.key, uid) for it in purges if it.record.is_uncounted for uid in it.record.formers}
        # A restore searches for such entries anew, with the list of the purge that was asked for.
        needed = {each.record.part_of for each in purges if each.record.scope and not each.record.ids_file}

        async def step(stored: Stored[Purge], batch: _Batch) -> bool:
            purge, self._had_turn[stored.key] = stored.record, next(self._turns)
            if purge.info.state == "erasing":
                return await self._erase(await self._bounded(stored), batch)
            stored = replace(stored, record=replace(purge, erased=purge.erased or stored.revision))
            holds = (await self._kept(batch)).holds
            if not purge.ids_file and uncleared(stored.record, holds):
                return await self._erase(stored, batch)  # a backup was being made, or was out of reach
            return await watch(stored, holds)

        async def watch(stored: Stored[Purge], holds: list[Held]) -> bool:
            if listing:
                return await self._remnants.step(stored, listing, holds, others, stored.key in needed)
            return False

        async def rewrite(erasures: list[Erasure], batch: _Batch) -> bool:
            before, rewriting = [each.stored for each in erasures], Rewriting(self._data, erasures)
            self._failed.update(keys := {each.key for each in before})
            try:
                has_worked = await rewriting.run()
            except Overtaken:
                self._failed -= keys
                raise
            if not rewriting.has_failed:
                self._failed -= keys
            for stored in (each for each in before if each.record.info.state != "erasing" and not has_worked):
                await watch(stored, (await self._kept(batch)).holds)
            return has_worked

        async def attempt(batch: _Batch, work: Callable[[_Batch], Awaitable[bool]]) -> None:
            nonlocal busy
            try:
                busy |= await work(batch)
            except Error as error:
                log.warning("a purge of %s must wait: %s", batch.purges[0].record.info.collection, error)

        def steps(batch: _Batch) -> Iterator[Step]:
            yield from (partial(attempt, batch, partial(step, stored)) for stored in batch.purges)
            by_kind = defaultdict[str, list[Erasure]](list)
            for each in batch.prepared:  # once those steps have been taken
                by_kind[each.kind].append(each)
            for number, erasures in enumerate(by_kind.values()):
                if number == 0:
                    yield partial(attempt, batch, partial(rewrite, erasures))
                else:  # these look again, since the files and backups that they saw may have been replaced
                    yield from steps(_Batch([each.stored for each in erasures]))

        await self._bar_in_backups(purges)  # first, or a batch would write its files for an outdated mend
        # A dropped namesake keeps its rows until the purge that was asked for has counted them.
        ready = [each for each in purges if (each.record.part_of, each.record.uid) not in uncounted]
        batches = _in_batches(self._in_turn(ready), self._failed)
        await each_by_itself(each for batch in batches for each in steps(batch))
        return busy

    async def _kept(self, batch: _Batch) -> Kept:
        batch.kept = batch.kept or Kept(self._data, await self._held.read_in_reach())
        return batch.kept

    async def _bar_in_backups(self, purges: list[Stored[Purge]]) -> None:
        holds: list[Held] | None = None
        for stored in (each for each in purges if not (each.record.part_of or each.record.ids_file)):
            try:
                holds = await self._held.read_in_reach() if holds is None else holds
                for each in await unbarred(self._data.context, stored, holds):
                    holds = None
                    await bar_in_backup(self._data, each, (await self._wanted(stored))[ID])
                holds, clean = (
                    await self._held.read_in_reach() if holds is None else holds,
                    self._clean[stored.key],
                )
                if pieces := await unsearched_pieces(self._data, stored, holds, clean):
                    holds = None
                    await erase_pieces(self._data, pieces, (await self._wanted(stored))[ID], clean)
            except Error as error:
                log.warning("a purge of %s must wait: %s", stored.record.info.collection, error)

    async def _bring_back_holds(self) -> None:
        """While one is out of reach, no file is deleted."""
        tried = set[str]()
        with contextlib.suppress(Unavailable):
            while True:
                try:
                    await self._held.read()
                    return
                except HoldOutOfReach as error:
                    if error.blob.key in tried or not await self._data.rolls.bring_back(error.blob):
                        return
                    tried.add(error.blob.key)

    def _in_turn(self, purges: list[Stored[Purge]]) -> list[Stored[Purge]]:
        """All that were asked for. Of those that they started, a few for each collection, in rotation."""
        self._had_turn = {each.key: self._had_turn.get(each.key, -1) for each in purges}
        started, left_out = Counter[str](), set[str]()
        for each in sorted(purges, key=lambda each: self._had_turn[each.key]):
            if each.record.part_of and each.record.info.state == "erasing":
                started[each.record.uid] += 1
                if started[each.record.uid] > _PARTS_A_ROUND:
                    left_out.add(each.key)
        return [each for each in purges if each.key not in left_out]

    async def dry_run(self, collection: Collection, ids: pa.Array) -> PurgeInfo:
        await self._purges.check_allowed()
        with contextlib.suppress(NotFound):  # it may stand in for dropped ones
            await self._data.sealer.seal(collection)
        purge, wanted = await new_purge(collection, "", ids, EVERY_EPOCH)
        await check_purge(self._etcd, collection, len(wanted))
        staged = Staged(self._data, wanted)  # first, since a commit may move its rows into the collection
        in_stages, staging = await staged.matched(purge), await staged.annotations(purge)
        (purge, _), kept = await self._purges.widened(purge), await self._kept(_Batch())
        reach = await Look(self._data, purge, wanted, set()).take(self._stocktaker, kept)
        if reach.obstacle:
            raise reach.obstacle
        reach.matched[in_stages] = True
        await self._count_formers(reach, purge, wanted, kept)
        await add_orphans(reach, self._data, await self._stocktaker.take(), purge, wanted[ID], set())
        live = {stored.record.uid for stored in await COLLECTIONS.scan(self._etcd)}
        reach.unsearched += strangers(purge, math.inf, kept.holds, live).difference(reach.unsearched)
        told = await Entries(self._data, wanted, kept).told(purge)
        annotations = sorted({*told.annotations, *staging})[:MOST_NAMED]
        return reach.told(replace(told, state="dry-run", annotations=annotations))

    async def _count_formers(self, reach: Reach, purge: Purge, wanted: pa.Table, kept: Kept) -> None:
        """Add what the backups have of earlier collections of its name."""
        formers = {
            each.uid: identity
            for each in kept.holds
            if each.uid in purge.formers and (identity := each.label.collections.get(each.uid))
        }
        for former, ids in await former_purges(purge, wanted, formers):
            look = Look(self._data, replace(former, through=EVERY_EPOCH), ids, set())
            its = await look.take(self._stocktaker, kept)
            found = ids[ID].filter(its.matched).cast(wanted[ID].type).combine_chunks()
            reach.matched |= pc.is_in(wanted[ID], found).to_numpy()
            reach.formers_in |= {each.held.backup for each in its.backups if not each.is_clear}

    async def problems(self) -> list[str]:
        uids = {stored.key for table in (ASK_AGAIN, MISSED) for stored in await table.scan(self._etcd)}
        collections = await COLLECTIONS.scan(self._etcd) if uids else []
        if not (names := sorted(each.key for each in collections if each.record.uid in uids)):
            return []
        return [
            f"A restore may have brought purged rows back into {some_of(names)}: ask for those purges again."
        ]

    async def notes(self) -> list[str]:
        found = {stored.key: stored.record for stored in await PURGES.scan(self._etcd)}
        infos = [each.info for each in found.values() if each.part_of not in found]
        if not infos:
            return []
        collections = sorted({info.collection for info in infos})
        return [f"{len(infos):,} purges are unfinished, of {some_of(collections)}: {infos[0].explained()}"]

    async def _bounded(self, stored: Stored[Purge]) -> Stored[Purge]:
        """The record once its delete is sealed, which it is by the time that its rows have been counted."""
        purge = stored.record
        if not purge.is_uncounted:
            return stored
        known = await COLLECTIONS.get(self._etcd, purge.info.collection)
        if is_there := known is not None and known.record.uid == purge.uid:
            try:
                await self._data.sealer.seal(known.record)
            except Unavailable as error:
                await self._retire_in_reach(stored.key, known.record, error)
                raise
        if (now := await PURGES.get(self._etcd, stored.key)) is None:
            raise NotFound("another steward has finished it")
        if is_there or now.record.bounded:
            return now
        return replace(now, record=replace(now.record, through=EVERY_EPOCH))  # nothing followed the delete

    async def _retire_in_reach(self, key: str, collection: Collection, obstacle: Unavailable) -> None:
        head = (await self._data.layouts.head(collection)).record  # first, so an unbounded delete comes later
        if head.layout and (stored := await PURGES.get(self._etcd, key)) and stored.record.reaches_live:
            purge = stored.record if stored.record.bounded else replace(stored.record, through=head.epoch)
            look = Look(self._data, purge, await self._wanted(stored), set(), stored.created)
            layout = await self._data.layouts.load(collection.uid, head)
            reach = await look.take_in_reach(self._stocktaker, layout, obstacle)
            await self._erase_in_reach(stored, reach)

    async def _erase_in_reach(self, stored: Stored[Purge], reach: Reach) -> None:
        """Annotations and outlived results are searched for the IDs themselves, so they need not wait."""
        wanted, clean = await self._wanted(stored), self._clean[stored.key]
        kept = await self._kept(_Batch())
        stored = await self._check_lists(stored, reach, kept)
        stored, _ = await Entries(self._data, wanted, kept).step(
            stored, so_far=set() if kept.unlisted else clean
        )
        await self._add_orphans(stored, reach)
        await Erasure(self._data, stored, wanted, reach).prepare()

    async def _erase_staged(self, stored: Stored[Purge], reach: Reach) -> tuple[Stored[Purge], list[str]]:
        staged, clean = Staged(self._data, await self._wanted(stored)), self._clean[stored.key]
        try:
            if stored.record.is_uncounted and not stored.record.part_of:
                found = self._in_stages.setdefault(stored.key, set())
                found.update(await staged.matched(stored.record))
                reach.matched[list(found)] = True
            return await staged.erase(stored, clean)
        except Unavailable as error:
            reach.obstacle = reach.obstacle or error
            return await PURGES.get(self._etcd, stored.key) or stored, []

    async def _add_orphans(self, stored: Stored[Purge], reach: Reach) -> None:
        if not (stored.record.erased or stored.record.part_of):
            stock, ids = await self._stocktaker.take(), (await self._wanted(stored))[ID]
            await add_orphans(
                reach, self._data, stock, stored.record, ids, self._clean[stored.key], stored.created
            )

    async def _check_lists(self, stored: Stored[Purge], reach: Reach, kept: Kept) -> Stored[Purge]:
        if kept.unlisted or not stored.record.info.unmatched_lists:
            return stored

        async def is_named_elsewhere(places: np.ndarray) -> bool:
            some, its = (await self._wanted(stored)).take(places), Reach(reach.matched[places])
            await add_orphans(its, self._data, await self._stocktaker.take(), stored.record, some[ID], set())
            return bool(
                its.results or (await Entries(self._data, some, kept).told(stored.record)).annotations
            )

        lists = UncheckedLists(self._data, stored, await self._listed(stored))
        return await lists.step(reach.matched, is_named_elsewhere)

    async def _wanted(self, stored: Stored[Purge]) -> pa.Table:
        return (await self._listed(stored)).select([ID, HASH]).replace_schema_metadata()

    async def _listed(self, stored: Stored[Purge]) -> pa.Table:
        async def read() -> pa.Table:
            if (blob := await BLOBS.get(self._etcd, ids_name(stored.key))) is None:
                raise NotFound("another steward has finished it")
            return decode_table(await self._data.replicas.read(blob.record))

        return await self._ids.get(stored.key, read)

    async def _erase(self, stored: Stored[Purge], batch: _Batch) -> bool:
        """All but the rewriting of files, which is left to the batch."""
        purge, wanted = stored.record, await self._wanted(stored)
        kept = await self._kept(batch)
        jobs = await earlier_jobs(self._etcd, purge, stored.created)
        look = Look(self._data, purge, wanted, self._clean[stored.key], stored.created)
        reach = await look.take(self._stocktaker, kept)
        if purge.withdraws and any(any(each.live.counts) for each in reach.segments.traces.values()):
            # An accepted loss has brought entries back, so they must be withdrawn again.
            again = replace(purge, bounded=False, info=replace(purge.info, matched=None))
            return (
                await self._etcd.txn([PURGES.unchanged(stored)], [PURGES.put(stored.key, again)])
            ).succeeded
        stored, stuck = (stored, []) if purge.erased else await self._erase_staged(stored, reach)
        if reach.obstacle:
            await self._erase_in_reach(stored, reach)
            raise reach.obstacle
        if purge.is_uncounted:
            await self._count_formers(reach, purge, wanted, kept)
        stored = await self._check_lists(stored, reach, kept)
        if not (purge.erased or reach.snapshots):
            so_far = self._clean[stored.key] if jobs or stuck else None  # they may yet add entries
            so_far = set() if kept.unlisted else so_far  # those backups may have others
            entries = Entries(self._data, wanted, kept)
            stored, reach.in_annotations = await entries.step(stored, so_far, stuck)
        # Last, since an annotation may be dropped while its entries wait for their turn.
        if purge.is_uncounted or not reach.in_catalog:
            await self._add_orphans(stored, reach)
        if lacking := [
            *(each.held for each in await unbarred(self._data.context, stored, kept.holds)),
            *(
                held
                for held, _ in await unsearched_pieces(
                    self._data, stored, kept.holds, self._clean[stored.key]
                )
            ),
        ]:
            reach.in_annotations = True
            reach.unsearched += [each.backup for each in lacking]
        reach.unlisted = kept.unlisted
        reach.awaited = jobs + await stopped_exports(self._etcd, purge, stored.created)
        await (erasure := Erasure(self._data, stored, wanted, reach)).prepare()
        batch.prepared.append(erasure)
        return stored.record != purge
