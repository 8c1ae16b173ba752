"""An import by the nodes, from its paths to its end. Any step may be taken again by another driver."""

import asyncio
import itertools
from functools import partial

import msgspec
import pyarrow as pa
from msgspec.structs import asdict, replace

from medoid.api import importing
from medoid.api.collections import (
    BeginImport,
    CreateCollection,
    ImportInfo,
    ImportPlan,
    ImportsSeen,
    Sent,
    Write,
)
from medoid.api.transfers import waiting_note
from medoid.catalog.data import COLLECTIONS, DROPPED, FINISHED_IMPORTS, IMPORT_ENDS, IMPORTS, Collection
from medoid.catalog.etcd import Fence, Fenced
from medoid.catalog.tables import Stored
from medoid.catalog.transfers import RUNNING, TRANSFERS, Transfer, transfer_blob
from medoid.coordinator.data.export import export_rows
from medoid.coordinator.data.imports import claims, reruns
from medoid.coordinator.data.imports.service import still_writing
from medoid.coordinator.transfers.feeds import Feeds, part_bytes_for
from medoid.coordinator.transfers.run import Run
from medoid.coordinator.transfers.twins import ImportRequest, beside, with_same_request
from medoid.errors import BadRequest, Conflict, Error, Forbidden, NotFound, TooLarge
from medoid.net.peers import patiently
from medoid.protocol.grid import WIDE
from medoid.protocol.transfers import Reach
from medoid.readers.options import read_options
from medoid.readers.orders import EXAMINE, Examine, Examined, Input
from medoid.readers.outdated import Outdated
from medoid.rows.schema import ID
from medoid.storage.preparing import IdsToDelete


class _Plan(msgspec.Struct, frozen=True):
    uid: str
    import_id: str
    part_bytes: int
    resumed: int
    outdated: dict[str, int | None]
    excerpts: bytes = b""


async def run_import(run: Run, request: ImportRequest, reach: Reach) -> None:
    await _Import(run, request, reach).run()


class _Import:
    def __init__(self, run: Run, request: ImportRequest, reach: Reach) -> None:
        self._run, self._data, self._info = run, run.data, run.info
        self._etcd = run.data.context.etcd
        self._request, self._reach = request, reach
        self._options = asdict(request.asked)
        self._first_seen = request.seen
        self._submitted = 0
        """The catalog's revision at the time."""

    async def run(self) -> None:
        if not (running := await RUNNING.get(self._etcd, self._info.transfer)):
            return
        self._submitted = running.created
        for tried in itertools.count():  # after the last, only another run can make it begin again
            again = f"seen{tried + 1}"
            try:
                if not await self._data.blobs.find(transfer_blob(self._info.transfer, again)):
                    return await self._run_once(str(tried or ""), tried + 1 < importing.MOST_BEGINNINGS)
            except Conflict as refusal:
                if not importing.must_begin_again(refusal):
                    raise
            seen = await self._run.decided(again, ImportsSeen, self._seen_now)
            self._request = replace(self._request, seen=seen)
            self._info.import_id, self._info.files, self._info.expected_rows = None, 0, 0

    async def _seen_now(self) -> ImportsSeen:
        if (collection := await self._existing()) is None:
            raise _dropped(self._info.collection)
        unfinished = await IMPORTS.scan(self._etcd, collection.uid + "/")
        return ImportsSeen(collection.imports, [each.key.partition("/")[2] for each in unfinished])

    async def _run_once(self, attempt: str, in_turn: bool) -> None:
        info, found = self._info, await self._run.decided(f"files{attempt}", Examined, self._examine_in_turn)
        info.known_files = found.known_files
        if (files := found.new) is None:
            return
        info.files, info.expected_rows = len(files.shards), files.recipe.rows
        info.notes, info.ignored_columns = list(files.notes), files.ignored_columns
        plan = await self._run.decided(f"plan{attempt}", _Plan, partial(self._begin, files))
        info.may_begin_again |= info.import_id != plan.import_id
        info.import_id, info.resumed = plan.import_id, plan.resumed
        await self._run.report()
        stored = await self._data.collections.get(info.collection, plan.uid)
        try:
            await self._write(stored, files, plan, in_turn)
            await self._finish(stored, files, plan)
        except Error as error:
            error.add_note(await self._what_is_left(stored.record, plan.import_id, error))
            raise

    async def _finish(self, stored: Stored[Collection], files: Input, plan: _Plan) -> None:
        """The transfer ends in the same commit, or a cancel could ask for a rerun with nothing to resume."""
        info, imports, collection = self._info, self._data.imports, stored.record
        while step := await imports.last_step(collection, plan.import_id, Sent(info.rows)):
            await self._count(collection, step.done)
            # An earlier one that has yet to list the files might find others, and write these again too.
            earlier = await self._earlier_runs()
            key = f"{plan.uid}/{plan.import_id}"
            ops = [IMPORT_ENDS.put(reruns.end_key(plan.uid, each.transfer), key) for each in earlier]
            if await self._run.end(replace(info, state="done"), step.when, step.ops + ops):
                return
            await self._run.check_running()
        done = await imports.finished(collection, plan.import_id)
        if done.rows + info.skipped_rows < info.expected_rows:
            await self._feeds(stored, files, plan).find_bad_rows()
        await self._count(collection, done)

    def _feeds(self, stored: Stored[Collection], files: Input, plan: _Plan) -> Feeds:
        return Feeds(self._run, stored, files, plan.part_bytes, plan.excerpts, self._reach)

    async def _count(self, collection: Collection, done: ImportInfo) -> None:
        """It also closes the earlier runs whose rows this one has rewritten."""
        info = self._info
        info.rows, info.replaced = min(done.rows, info.expected_rows), done.replaced or 0
        info.skipped_rows = info.expected_rows - info.rows
        for other in await self._data.imports.unfinished(collection):
            if importing.supersedes(done, other) and all(
                each.import_id != other.import_id for each in await self._rivals()
            ):
                await self._data.imports.abandon(collection, other.import_id)
                info.notes += [importing.closed_note(other)] if other.rows else []

    async def _rivals(self) -> list[Transfer]:
        own = self._info.collection, self._request.asked.paths, self._options
        return [it for it in await beside(self._data, self._info, only_earlier=True) if it.is_rival(*own)]

    async def _earlier_runs(self) -> list[Transfer]:
        running = await beside(self._data, self._info, only_earlier=True)
        return await with_same_request(self._data, self._info, running)

    async def _examine_in_turn(self) -> Examined:
        """An earlier run that found other files would write its rows over the corrections in these."""
        while True:
            plans = await self._plans_under_way()  # one of these may end while the files are examined
            found = await self._examine()
            plans |= await self._plans_under_way()
            others = {transfer for transfer, plan in plans.items() if found.new and plan != found.new.plan}
            if not others:
                return found
            self._info.notes = [f"waiting for transfer {min(others)}, which found other files in these paths"]
            await self._run.report()
            while await RUNNING.get_many(self._etcd, list(others)):
                await asyncio.sleep(0.5)
            self._info.notes = []

    async def _plans_under_way(self) -> dict[str, ImportPlan]:
        """Those of this command's earlier transfers, by the transfers' names."""
        begun = [each for each in await self._earlier_runs() if each.import_id]
        if not begun or not (collection := await self._existing()):
            return {}
        plans = {each.key: each.record.plan for each in await IMPORTS.scan(self._etcd, collection.uid + "/")}
        found = {each.transfer: plans.get(f"{collection.uid}/{each.import_id}") for each in begun}
        return {transfer: plan for transfer, plan in found.items() if plan}

    async def _examine(self) -> Examined:
        asked, collection = self._request.asked, await self._existing()
        # In this order, so that an import which ends just now is seen in one or the other.
        unfinished = await IMPORTS.scan(self._etcd, collection.uid + "/") if collection else []
        known, claimed = dict[str, str](), set[str]()
        if collection and importing.makes_ids_of_urls(asked.paths, self._options):
            prefix = importing.claim_digest(asked.id_from_path or "")
            claimed = await claims.claimed_names(self._etcd, collection.uid, prefix)
        if collection and (asked.skip_known or claimed):
            known = await self._data.known_files.of(collection)
        marks = await self._data.known_files.unfinished(collection) if collection and unfinished else {}

        async def examine_on(url: str) -> Examined:
            order = Examine(
                reach=self._reach,
                paths=asked.paths,
                options=read_options(self._options),
                into=collection.schema if collection else None,
                replace=asked.replace,
                known=known,
                helpers=self._run.places() or {url: 1},
                skip_known=asked.skip_known,
                plans=[each.record.plan for each in unfinished if each.record.plan],
                unfinished=marks,
                claimed=claimed,
            )
            with patiently(len(order.helpers) >= WIDE):
                return await self._data.context.peers.call(url, EXAMINE, order, timeout=None)

        return await self._run.dealer.run(examine_on, asked.paths[0])

    async def _existing(self) -> Collection | None:
        name, request = self._info.collection, self._request
        if not request.uid and not await COLLECTIONS.get(self._etcd, name):
            return None
        collection = (await self._data.collections.get(name, request.uid)).record
        if any(each.revision > self._submitted for each in await DROPPED.scan(self._etcd, name + "/")):
            raise _dropped(name)
        if not request.by_admin and collection.owner != self._info.team:
            raise Forbidden(f"only team {collection.owner!r} or an admin may change {name!r}")
        if not collection.schema.dim:
            raise Forbidden(f"{name!r} is an annotation, whose files only a client reads")
        return collection

    async def _collection(self, files: Input) -> Collection:
        name, schema = self._info.collection, files.recipe.schema
        if (collection := await self._existing()) is None:
            fields = {key: getattr(schema, key) for key in ("dim", "id_type", "vector_type", "attributes")}
            fields |= importing.new_placing(self._options, files.recipe.rows, files.stamp)
            try:
                wanted = CreateCollection(name=name, request_id=self._info.transfer, **fields)
                with Fence([DROPPED.none_under(name + "/", written_after=self._submitted)], [], 0):
                    return await self._data.collections.create(wanted, self._info.team)
            except Fenced:
                raise _dropped(name) from None
            except Conflict:  # another import has just created it
                if (collection := await self._existing()) is None:
                    raise
        partitions = collection.partitions_of((await self._data.layouts.head(collection)).record)
        may_split = bool(collection.split_at)
        importing.check_placing(name, self._options, partitions, may_split, collection.placement_key)
        return collection

    async def _begin(self, files: Input) -> _Plan:
        await self._let_earlier_ones_begin()
        collection = await self._collection(files)
        memory = min(node.memory or 1 << 40 for node in self._data.context.members.nodes.values())
        begin = BeginImport(
            fingerprint=importing.in_parts(files.fingerprint, part_bytes_for(files, memory)),
            source=importing.describe_input(self._request.asked.paths, self._options)
            + importing.BY_THE_NODES,
            made_ids=files.made_ids,
            plan=files.plan,
            seen=self._first_seen,
        )
        rerun = await IMPORT_ENDS.get(self._etcd, reruns.end_key(collection.uid, self._info.transfer))
        if rerun and not await reruns.ended_meanwhile(self._etcd, collection, begin):
            raise reruns.overtaken_by(rerun)
        begun = await self._data.imports.begin(collection, begin, files.id_columns)
        if begun.in_place_of:
            self._info.notes.append(importing.started_over_note(begun.in_place_of))
        part_bytes = importing.part_bytes_in(begun.fingerprint)
        excerpts = begun.plan.excerpts if begun.plan else b""
        return _Plan(collection.uid, begun.import_id, part_bytes, begun.rows, begun.outdated, excerpts)

    async def _write(self, stored: Stored[Collection], files: Input, plan: _Plan, in_turn: bool) -> None:
        """An earlier driver, or another transfer of the same files, may have finished the import."""
        key = f"{plan.uid}/{plan.import_id}"
        await self._let_earlier_ones_end()
        try:
            await still_writing(self._etcd, stored.record, plan.import_id)
            seen = self._request.seen if self._request.asked.skip_known else None
            await self._data.known_files.note(stored.record, plan.import_id, files.marks, seen)
            if in_turn and self._request.seen:
                await self._data.known_files.require_turn(stored.record, plan.import_id, self._request.seen)
            await self._let_later_ones_begin()
            await self._feeds(stored, files, plan).write_all(self._submitted)
            if plan.outdated:
                await self._delete_outdated(stored, files, plan)
        except NotFound:
            if not await FINISHED_IMPORTS.get(self._etcd, key):
                raise

    async def _delete_outdated(self, stored: Stored[Collection], files: Input, plan: _Plan) -> None:
        data, info = self._data, self._info
        if info.skipped_rows > len(info.skipped):
            raise TooLarge("too many rows are bad to delete those that they replace: add --read-by client")
        outdated = Outdated(files.recipe.id_from_path or "", files.stems, plan.outdated, info.notes.append)
        if outdated.needs_search:
            record = await data.snapshots.create(stored.record, None, partial=True, team=info.team)
            snapshot = await data.snapshots.open(stored.record, record)
            async for rows in export_rows(
                data.context.peers, data.snapshots, snapshot, range(len(snapshot.rows))
            ):
                await asyncio.to_thread(outdated.search, rows[ID])
        for name, ids in outdated.deletes(plan.import_id, info.skipped):
            some, write = IdsToDelete(ids.cast(pa.large_string())), Write(request_id=name)
            await data.intake.write(stored, write, some, some.ids.nbytes, "", during=plan.import_id)

    async def _let_earlier_ones_begin(self) -> None:
        """Or one whose files take longer to examine would count as the later import, and win."""
        own = self._info
        for other in await self._rivals():
            if not other.is_examining:
                continue
            own.notes.append(waiting_note(other))
            await self._run.report()
            while (now := await TRANSFERS.get(self._etcd, other.transfer)) and now.record.is_examining:
                await asyncio.sleep(0.2)
            own.notes.pop()
            self._run.dealer.progressed()

    async def _let_later_ones_begin(self) -> None:
        if self._info.may_begin_again:
            self._info.may_begin_again = False
            await self._run.report()

    async def _let_earlier_ones_end(self) -> None:
        """A command that is run again while its transfer goes on must not double the work."""
        own = self._info
        while True:
            earlier = await beside(self._data, own, only_earlier=True)
            if not (same := [each for each in earlier if each.import_id == own.import_id]):
                return
            own.rows = own.resumed = same[0].rows
            await self._let_later_ones_begin()
            await asyncio.sleep(0.5)

    async def _what_is_left(self, collection: Collection, import_id: str, error: Error) -> str:
        if isinstance(error, BadRequest):
            unfinished = {each.import_id: each for each in await self._data.imports.unfinished(collection)}
            if import_id not in unfinished:
                return "it has been abandoned"
            if not unfinished[import_id].rows:
                await self._data.imports.abandon(collection, import_id, only_if_empty=True)
                if not await IMPORTS.get(self._etcd, f"{collection.uid}/{import_id}"):
                    return importing.NOTHING_WRITTEN
        return importing.unfinished_note(import_id)


def _dropped(name: str) -> NotFound:
    return NotFound(f"collection {name!r} has been dropped since this import was started")
