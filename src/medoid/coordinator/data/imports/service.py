"""Beginning, resuming, listing and abandoning imports."""

import asyncio
import contextlib
from functools import partial
from itertools import starmap

import msgspec
from msgspec import UNSET
from msgspec.structs import replace

from medoid.api.collections import EVERY_FILE, BeginImport, ColumnsRead, ImportInfo, MadeIds, Original
from medoid.api.importing import CLAIMS_A_PAGE, files_in
from medoid.catalog.answers import Concluding
from medoid.catalog.clock import Clock
from medoid.catalog.data import (
    COLLECTIONS,
    FINISHED_IMPORTS,
    ID_CLAIMS,
    IMPORT_DELETES,
    IMPORTS,
    LEFT_IMPORTS,
    PARTS,
    SNAPSHOTS,
    Collection,
    Import,
)
from medoid.catalog.etcd import Compare, Op, Outdated
from medoid.catalog.tables import Stored
from medoid.coordinator import upgrade
from medoid.coordinator.context import Context
from medoid.coordinator.data.imports import claims, earlier, stages
from medoid.coordinator.data.imports.known_files import refuse_rerun
from medoid.coordinator.data.imports.stages import NAMED, Open, id_in, info_of, stage_of
from medoid.coordinator.data.imports.turns import Turns, turn_mark
from medoid.coordinator.data.layouts import Layouts
from medoid.coordinator.data.quota import RECORD_BYTES, Quota, collection_bytes
from medoid.coordinator.data.search import Search
from medoid.coordinator.data.writes.overtaking import Overtaking
from medoid.coordinator.data.writes.sealer import Sealer
from medoid.errors import Conflict, Error, NotFound, TooLarge

MAX_UNFINISHED = 100
_NAMES_AT_ONCE = 100_000  # that each tablet is asked for


class Imports:
    def __init__(
        self,
        context: Context,
        clock: Clock,
        layouts: Layouts,
        sealer: Sealer,
        quota: Quota,
        search: Search,
        overtaking: Overtaking,
    ) -> None:
        self._context = context
        self._etcd = context.etcd
        self._clock = clock
        self._layouts = layouts
        self._sealer = sealer
        self._quota = quota
        self._search = search
        self.turns = Turns(context, clock, quota, overtaking)

    async def begin(
        self,
        collection: Collection,
        request: BeginImport,
        columns: ColumnsRead | None = None,
        concluding: Concluding = lambda _: [],
        submitted: int = 0,
    ) -> ImportInfo:
        """Give the request's turn a stage, or join the unfinished import of the same files.

        If that one has been finished since the turn was taken, it is the answer. A transfer gives the
        revision at which it was `submitted`, since its turn is gone if an earlier driver has joined that one.
        """
        name, made, mark = collection.name, request.made_ids, earlier.mark_of(request.fingerprint)
        await refuse_rerun(self._etcd, collection, {mark: mark})
        if made and len(made.files) > CLAIMS_A_PAGE:
            await upgrade.require_finished(self._context, "a claim on so many files", to=8)
        turn = request.turn or await self._turn_for(collection, request)
        try:
            with_rows = await self._with_stray_rows(collection, made) if made else set()
            claimant = claims.Claimant(self._etcd, request, with_rows)
            async with self.turns.one_by_one(name):
                while True:
                    if info := await self._begin(
                        collection, request, turn, claimant, columns or ColumnsRead(), concluding, submitted
                    ):
                        return info
        except Error:
            if not request.turn:
                with contextlib.suppress(Error):
                    await self.turns.give_back(name, turn)
            raise

    async def _turn_for(self, collection: Collection, request: BeginImport) -> str:
        try:
            return (await self.turns.take(collection.name, collection.uid, collection.owner)).import_id
        except TooLarge:  # a limit on new imports stops none from resuming
            for each in await IMPORTS.scan(self._etcd, collection.uid + "/"):
                if each.record.stage and _is_same(each.record, request):
                    return id_in(each)
            raise

    async def _with_stray_rows(self, collection: Collection, made: MadeIds) -> set[str]:
        """The unclaimed files whose IDs rows have, as those of an imported export do."""
        held, unfinished = await claims.with_unfinished(self._etcd, claims.keys_for(collection.uid, made))
        names = await asyncio.to_thread(claims.unclaimed, held, unfinished, made)
        if collection.schema.id_type != "string" or not names:
            return set()
        head = (await self._sealer.seal(collection)).record
        among = partial(self._search.made_from, collection, head, made.prefix)
        if len(names) > CLAIMS_A_PAGE and not await among([EVERY_FILE]):
            return set()
        found = set[str]()
        for start in range(0, len(names), _NAMES_AT_ONCE):
            found |= await among(names[start : start + _NAMES_AT_ONCE])
        return found

    async def _begin(
        self,
        collection: Collection,
        request: BeginImport,
        turn: str,
        claimant: claims.Claimant,
        columns: ColumnsRead,
        concluding: Concluding,
        submitted: int,
    ) -> ImportInfo | None:
        """None if the catalog has changed meanwhile."""
        stored = await COLLECTIONS.get(self._etcd, collection.name)
        if stored is None or stored.record.uid != collection.uid:
            raise NotFound(f"collection {collection.name!r} has been dropped")
        collection, seen = stored.record, self._etcd.revision
        unfinished = await IMPORTS.scan(self._etcd, collection.uid + "/")
        own = next((each for each in unfinished if id_in(each) == turn), None)
        begun = sorted(
            (each for each in unfinished if each.record.stage), key=lambda each: -each.record.number
        )
        known = next((each for each in begun if _is_same(each.record, request)), None)
        is_bare = own is not None and not own.record.stage
        # After that scan, so that an import which ends just now is found by one or the other.
        since = own.created if own else submitted
        if not known and (finished := await self._finished_beside(collection, request, turn, since)):
            await self.turns.give_back(collection.name, turn)
            return info_of(collection, finished)
        number, others = stages.import_number(collection, turn), [each.record for each in unfinished]
        taking = await claimant.taking(collection, number, others, known.record if known else None, seen)
        replaces = bool(request.made_ids and request.made_ids.replace)
        # Each beginning writes the collection's record again, so that of two at once, one sees the other.
        when, ops = [COLLECTIONS.unchanged(stored)], [COLLECTIONS.put(collection.name, collection)]
        if known and taking.resumes:
            stages.refuse_lost(collection, known)
            if known.record.replaces and not replaces:
                await self._refuse_staged_deletes(known)
            running, record = known, replace(known.record, replaces=known.record.replaces or replaces)
            if own and is_bare:
                ops += stages.discarding(own, None)[1]
        elif own and is_bare:
            if len(begun) >= MAX_UNFINISHED:
                raise TooLarge(f"{collection.name!r} has {MAX_UNFINISHED} unfinished imports: abandon some")
            stages.refuse_lost(collection, own)
            if taking.pages and own.record.claim != taking.key:  # so that they go if it never begins
                noted = IMPORTS.put(own.key, replace(own.record, claim=taking.key))
                await self._etcd.txn([IMPORTS.unchanged(own)], [noted])
                return None
            running, record = (
                own,
                replace(
                    own.record,
                    fingerprint=request.fingerprint,
                    source=request.source,
                    claim=taking.key or own.record.claim,
                    replaces=replaces,
                    plan=request.plan or UNSET,
                    stage=stages.stage_name(collection, turn),
                    draft=UNSET,
                    id_columns=columns.ids,
                    left_out_columns=columns.left_out,
                ),
            )
            ops += starmap(ID_CLAIMS.put, taking.records.items())
            if not (taking.is_admitted or await self._admit(collection, own, taking, request)):
                return None
            if request.copy_of and not await self._copy_claims(request.copy_of, stored):
                return None
        else:
            raise Conflict(f"import {turn} has been abandoned, or has begun on other files: run this again")
        if stage := await stage_of(self._etcd, running.record):
            info = await self._resumed(collection, Open(running, stage))
        else:
            info = replace(info_of(collection, record), restaged=running is known)
            ops += await self._new_stage(collection, record)
        info = replace(info, outdated=taking.outdated, superseded=False)
        ops.append(IMPORTS.put(running.key, replace(record, used=await self._clock.now(), superseded=False)))
        when += map(IMPORTS.unchanged, [running, *([own] if own and own is not running else [])])
        return info if (await self._etcd.txn(when, ops + concluding(info))).succeeded else None

    async def _admit(
        self, collection: Collection, own: Stored[Import], taking: claims.Taking, request: BeginImport
    ) -> bool:
        """False if its turn's record has changed meanwhile."""
        size = RECORD_BYTES + len(msgspec.json.encode([taking.records, taking.pages, request.plan]))
        withdraw = await self._quota.reserve(collection.owner, catalog=size)
        try:
            await self._etcd.in_batches(
                starmap(ID_CLAIMS.put, taking.pages.items()), [IMPORTS.unchanged(own)]
            )
            taking.is_admitted = True
        except Outdated:
            withdraw()
        return taking.is_admitted

    async def _refuse_staged_deletes(self, running: Stored[Import]) -> None:
        """Before a run without --replace, which would not have made them, joins the import."""
        stage = await stage_of(self._etcd, running.record)
        if (
            stage
            and not (await self._etcd.txn([IMPORT_DELETES.none_under(stage.record.uid + "/")], ())).succeeded
        ):
            raise Conflict(
                f"import {id_in(running)} of these files was begun with --replace, and deletes other rows: "
                "add --replace to complete it, or abandon it"
            )

    async def begin_save(self, draft: Collection, record: Import, still_running: list[Compare]) -> None:
        """The import of a job's verdicts, unless it has begun. Its commit creates the annotation."""
        import_id = stages.import_id_of(draft.uid, record)
        record = replace(record, draft=draft, stage=stages.stage_name(draft, import_id))
        key = stages.key_of(draft, import_id)
        if not await IMPORTS.get(self._etcd, key):
            ops = [IMPORTS.put(key, record), *await self._new_stage(draft, record)]
            await self._etcd.txn([IMPORTS.absent(key), *still_running], ops)

    async def begin_update(self, annotation: Collection, record: Import, still_running: list[Compare]) -> str:
        """The same for an annotation that exists, in the job's turn if it has one. Returns its ID."""
        mark = turn_mark()

        async def in_own_turn(stored: Stored[Collection], held: Stored[Import]) -> str | None:
            stages.refuse_lost(stored.record, held)
            turn = {
                name: getattr(held.record, name)
                for name in ("number", "tag", "used", "after_purges", "yields_to")
            }
            own = replace(record, stage=stages.stage_name(stored.record, id_in(held)), **turn)
            when = [COLLECTIONS.unchanged(stored), IMPORTS.unchanged(held), *still_running]
            ops = [IMPORTS.put(held.key, own), *await self._new_stage(stored.record, own)]
            return id_in(held) if (await self._etcd.txn(when, ops)).succeeded else None

        async def attempt() -> str | None:
            if not (await self._etcd.txn(still_running, ())).succeeded:
                raise Conflict("the job has ended meanwhile")
            stored = await COLLECTIONS.get(self._etcd, annotation.name)
            if stored is None or stored.record.uid != annotation.uid:
                raise NotFound(f"collection {annotation.name!r} has been dropped")
            if begun := await self.of_job(annotation.uid, record):
                return id_in(begun) if begun.record.stage else await in_own_turn(stored, begun)
            now = stored.record.in_turn(stored.record.imports + 1)
            import_id = stages.import_id_of(now.uid, own := replace(record, number=now.turn))
            own = replace(own, stage=stages.stage_name(now, import_id))
            key, when = stages.key_of(now, import_id), [COLLECTIONS.unchanged(stored), *still_running]
            ops = [COLLECTIONS.put(now.name, now), IMPORTS.put(key, own), *await self._new_stage(now, own)]
            return import_id if await self.turns.record(key, mark, when, ops) else None

        return await self.turns.in_line(annotation.name, attempt)

    async def of_job(self, uid: str, like: Import) -> Stored[Import] | None:
        found = await IMPORTS.scan(self._etcd, uid + "/")
        return next(
            (it for it in found if (it.record.job, it.record.started) == (like.job, like.started)), None
        )

    async def _new_stage(self, collection: Collection, record: Import) -> list[Op]:
        await self._quota.reserve(collection.owner, catalog=collection_bytes(collection.schema))
        head = None if record.creates else await self._layouts.head(collection)
        return stages.new_stage(
            collection, collection.partitions_of(head.record) if head else collection.partitions, record
        )

    async def _resumed(self, collection: Collection, open_one: Open) -> ImportInfo:
        parts = await stages.parts_of(self._etcd, open_one.under)
        bodies = {number: each.record.body for number, each in parts.items()}
        named = {
            number: body.removeprefix(NAMED) for number, body in bodies.items() if body.startswith(NAMED)
        }
        return replace(info_of(collection, open_one.running.record, parts), request_ids=named)

    async def _finished_beside(
        self, collection: Collection, request: BeginImport, turn: str, since: int
    ) -> Import | None:
        """The import of the same files that another run has finished while this one was examining them."""
        for each in await FINISHED_IMPORTS.scan(self._etcd, collection.uid + "/") if request.turn else ():
            if _is_same(each.record, request) and (id_in(each) == turn or 0 < since < each.created):
                return each.record
        return None

    async def _copy_claims(self, original: Original, copy: Stored[Collection]) -> bool:
        """False if the copy's record has changed meanwhile."""
        found = await COLLECTIONS.get(self._etcd, original.collection)
        snapshot = found and await SNAPSHOTS.get(self._etcd, f"{found.record.uid}/{original.snapshot}")
        if not (found and snapshot):
            raise NotFound(f"there is no snapshot {original.collection}@{original.snapshot}")
        unfinished = {each.record.number for each in await IMPORTS.scan(self._etcd, found.record.uid + "/")}
        held = await ID_CLAIMS.scan(self._etcd, found.record.uid + "/")
        await self._quota.reserve(copy.record.owner, catalog=sum(each.size for each in held))
        ops = claims.copied(held, unfinished, copy.record.uid, snapshot)
        try:
            await self._etcd.in_batches(ops, [COLLECTIONS.unchanged(copy)])
        except Outdated:
            return False
        return True

    async def unfinished(self, collection: Collection) -> list[ImportInfo]:
        """Oldest first, and without those that have only taken their turn."""
        found = []
        for each in sorted(
            await IMPORTS.scan(self._etcd, collection.uid + "/"), key=lambda it: it.record.number
        ):
            if each.record.fingerprint:
                stage = await stage_of(self._etcd, each.record)
                under = Open(each, stage).under if stage else each.key + "/"
                found.append(info_of(collection, each.record, await stages.parts_of(self._etcd, under)))
        return found

    async def abandon(self, collection: Collection, import_id: str, only_if_empty: bool = False) -> None:
        """Discard it, with all that it has staged."""
        number, key = stages.import_number(collection, import_id), stages.key_of(collection, import_id)
        unfinished = await IMPORTS.scan(self._etcd, collection.uid + "/")
        # A repeat finds the import gone, and succeeds. A wrong ID must not, while the one it is like goes on.
        is_wrong = any(each.record.number == number and each.key != key for each in unfinished)
        if is_wrong or not 0 < number <= collection.imports:
            raise stages.no_such_import(collection, import_id)
        await earlier.refuse_beside_save(self._etcd, collection)  # or it would pass for whole
        while running := await IMPORTS.get(self._etcd, key):
            when, ops = stages.discarding(running, stage := await stage_of(self._etcd, running.record))
            if only_if_empty and stage:
                empty = [table.none_under(Open(running, stage).under) for table in (PARTS, IMPORT_DELETES)]
                await self._etcd.txn([*when, *empty], ops)
                return
            if (
                await self._etcd.txn(when, ops if running.record.is_staged else earlier.abandoning(running))
            ).succeeded:
                return
        if await FINISHED_IMPORTS.get(self._etcd, key) and not only_if_empty:
            raise Conflict(f"import {import_id} has been finished, so its rows are in {collection.name!r}")
        await self._etcd.txn([LEFT_IMPORTS.exists(key)], [LEFT_IMPORTS.delete(key)])


def _is_same(record: Import, request: BeginImport) -> bool:
    """A sender with no plan would not follow another's way of cutting parts."""
    if not request.plan:
        return record.fingerprint == request.fingerprint
    plans = record.plan or None, request.plan
    own, asked = (plan and plan.table and plan.input for plan in plans)  # which says whose rows it deletes
    are_same_files = files_in(record.fingerprint) == files_in(request.fingerprint)
    # A fingerprint has only the files that are read, and those that are passed over decide which rows win.
    is_whole = not any(plan and plan.passed for plan in plans)
    return record.plan == request.plan or (are_same_files and is_whole and own == asked)
