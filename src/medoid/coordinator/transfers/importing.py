"""An import by the nodes, from its paths to its end. Any step may be taken again by another driver."""

import asyncio
from functools import partial

import msgspec
import pyarrow as pa
from msgspec.structs import asdict, replace

from medoid.api import importing
from medoid.api.collections import (
    BeginImport,
    ColumnsRead,
    CreateCollection,
    ImportInfo,
    Sent,
    Write,
)
from medoid.api.transfers import ImportFiles
from medoid.catalog.data import COLLECTIONS, DROPPED, FINISHED_IMPORTS, IMPORTS, Collection
from medoid.catalog.etcd import Compare, Fence, Fenced, Op
from medoid.catalog.tables import Stored
from medoid.catalog.transfers import RUNNING, TRANSFERS, Transfer
from medoid.coordinator.data.export import export_rows
from medoid.coordinator.data.imports import claims
from medoid.coordinator.data.imports.followed import tables_of
from medoid.coordinator.data.plane import Data
from medoid.coordinator.transfers.feeds import Feeds, part_bytes_for
from medoid.coordinator.transfers.run import Run
from medoid.coordinator.upgrade import is_finished
from medoid.errors import BadRequest, Conflict, Error, Forbidden, NotFound, TooLarge
from medoid.net.peers import patiently
from medoid.protocol.grid import WIDE
from medoid.protocol.transfers import Reach
from medoid.readers.options import import_options
from medoid.readers.orders import EXAMINE, Examine, Examined, Input
from medoid.readers.outdated import Outdated
from medoid.rows.columns import refuse_guess
from medoid.rows.schema import ID
from medoid.storage.preparing import IdsToDelete


class ImportRequest(msgspec.Struct, frozen=True, tag=True):
    asked: ImportFiles
    uid: str | None
    """Of the collection, if there was one."""
    by_admin: bool
    token: str = ""
    """Its digest."""
    turn: str = ""
    """Release 0.6.0 took none."""


class _Plan(msgspec.Struct, frozen=True):
    uid: str
    import_id: str
    part_bytes: int
    resumed: int
    outdated: dict[str, int | None]


async def run_import(run: Run, request: ImportRequest, reach: Reach) -> None:
    await _Import(run, request, reach).run()


async def imports_beside(data: Data, own: Transfer) -> list[Transfer]:
    """The running imports into its collection, with itself, oldest first."""
    store = data.context.etcd
    names = [each.key for each in sorted(await RUNNING.scan(store), key=lambda each: each.created)]
    found = (each.record for each in await TRANSFERS.get_many(store, names))
    return [each for each in found if (each.kind, each.collection) == ("import", own.collection)]


class _Import:
    def __init__(self, run: Run, request: ImportRequest, reach: Reach) -> None:
        self._run, self._data, self._info = run, run.data, run.info
        self._etcd = run.data.context.etcd
        self._request, self._reach = request, reach
        self._options = asdict(request.asked)
        self._submitted = 0
        """The catalog's revision at the time."""

    async def run(self) -> None:
        if not (running := await RUNNING.get(self._etcd, self._info.transfer)):
            return
        self._submitted = running.created
        if not self._request.turn:
            raise Conflict("release 0.6.0 started this import, which cannot go on in this one: run it again")
        info, found = self._info, await self._run.decided("files", Examined, self._examine)
        info.known_files = found.known_files
        if (files := found.new) is None:
            return await self._data.imports.turns.give_back(info.collection, self._request.turn)
        info.files, info.expected_rows = len(files.shards), files.recipe.rows
        info.table = files.plan.table.new.table if files.plan and files.plan.table else None
        info.notes, info.ignored_columns = list(files.notes), files.ignored_columns
        plan = await self._run.decided("plan", _Plan, partial(self._begin, files))
        info.import_id, info.resumed = plan.import_id, plan.resumed
        await self._run.report()
        stored = await self._data.collections.get(info.collection, plan.uid)
        feeds = Feeds(self._run, stored, files, plan.part_bytes, self._reach)
        try:
            await self._write(stored, files, plan, feeds)
            await self._finish(stored, plan, feeds)
        except Error as error:
            error.add_note(await self._what_is_left(stored.record, plan.import_id, error))
            raise

    async def _finish(self, stored: Stored[Collection], plan: _Plan, feeds: Feeds) -> None:
        """The transfer ends in the same commit, or a cancel could ask for a rerun with nothing to resume."""
        info, has_ended = self._info, False

        async def apply(when: list[Compare], ops: list[Op], done: ImportInfo) -> bool:
            nonlocal has_ended
            if not (has_ended := await self._run.end(replace(_counted(info, done), state="done"), when, ops)):
                await self._run.check_running()
            return has_ended

        sent = Sent(info.rows, distinct=bool(info.table) and not self._request.asked.as_given)
        done = await self._data.commits.commit(stored.record, plan.import_id, sent, apply, feeds.skipped)
        if not has_ended and done.rows + info.skipped_rows < info.expected_rows:  # another run has read them
            await feeds.find_bad_rows()
        self._run.info = _counted(info, done)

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

        tables = await tables_of(self._etcd, collection) if collection else []
        is_upgraded = await is_finished(self._data.context, to=8)

        async def examine_on(url: str) -> Examined:
            order = Examine(
                reach=self._reach,
                paths=asked.paths,
                options=import_options(self._options, self._info.collection),
                into=collection.schema if collection else None,
                replace=asked.replace,
                known=known,
                helpers=self._run.places() or {url: 1},
                skip_known=asked.skip_known,
                plans=[each.record.plan for each in unfinished if each.record.plan],
                claimed=claimed,
                tables=tables,
                is_upgraded=is_upgraded,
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
        collection = await self._collection(files)
        if not (files.stamp or self._request.asked.id_column):
            others = *files.recipe.schema.attributes, *files.ignored_columns
            refuse_guess(files.recipe.id_column, others, collection.id_columns)
        memory = min(node.memory or 1 << 40 for node in self._data.context.members.nodes.values())
        begin = BeginImport(
            fingerprint=importing.in_parts(files.fingerprint, part_bytes_for(files, memory)),
            source=importing.describe_input(self._request.asked.paths, self._options)
            + importing.BY_THE_NODES,
            made_ids=files.made_ids,
            plan=files.plan,
            turn=self._request.turn,
        )
        begun = await self._data.imports.begin(
            collection,
            begin,
            ColumnsRead(files.id_columns, files.left_out_columns),
            submitted=self._submitted,
        )
        self._info.notes += [importing.restaged_note(begun.import_id)] * begun.restaged
        part_bytes = importing.part_bytes_in(begun.fingerprint)
        return _Plan(collection.uid, begun.import_id, part_bytes, begun.rows, begun.outdated)

    async def _write(self, stored: Stored[Collection], files: Input, plan: _Plan, feeds: Feeds) -> None:
        """An earlier driver, or another transfer of the same files, may have finished the import."""
        key = f"{plan.uid}/{plan.import_id}"
        await self._let_earlier_ones_end()
        try:
            await self._data.known_files.note(stored.record, plan.import_id, files.marks, files.passed)
            await feeds.write_all(self._submitted)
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

    async def _let_earlier_ones_end(self) -> None:
        """A command that is run again while its transfer goes on must not double the work."""
        own = self._info
        while True:
            same = [each for each in await imports_beside(self._data, own) if each.import_id == own.import_id]
            if not same or same[0].transfer == own.transfer:
                return
            own.rows = own.resumed = same[0].rows
            await asyncio.sleep(0.5)

    async def _what_is_left(self, collection: Collection, import_id: str, error: Error) -> str:
        if isinstance(error, BadRequest):
            unfinished = {each.import_id: each for each in await self._data.imports.unfinished(collection)}
            if import_id not in unfinished:
                return "it has been abandoned"
            # After such a refusal the client may read the files itself, in the same turn.
            if not unfinished[import_id].rows and not (
                isinstance(error, Forbidden) and self._request.asked.turn
            ):
                await self._data.imports.abandon(collection, import_id, only_if_empty=True)
                if not await IMPORTS.get(self._etcd, f"{collection.uid}/{import_id}"):
                    return importing.NOTHING_WRITTEN
        return importing.unfinished_note(import_id)


def _counted(info: Transfer, done: ImportInfo) -> Transfer:
    rows, replaced = min(done.rows, info.expected_rows), done.replaced or 0
    return replace(
        info,
        rows=rows,
        replaced=replaced,
        gave_way=done.gave_way,
        deleted=done.deleted,
        skipped_rows=info.expected_rows - rows,
    )


def _dropped(name: str) -> NotFound:
    return NotFound(f"collection {name!r} has been dropped since this import was started")
