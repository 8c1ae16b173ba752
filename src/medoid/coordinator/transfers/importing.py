"""An import by the nodes, from its paths to its end. Any step may be taken again by another driver."""

import asyncio
from functools import partial
from itertools import takewhile

import msgspec
import pyarrow as pa
from msgspec.structs import asdict

from medoid.api import importing
from medoid.api.collections import BeginImport, CreateCollection, Write
from medoid.api.transfers import ImportFiles
from medoid.catalog.data import COLLECTIONS, FINISHED_IMPORTS, IMPORTS, Collection
from medoid.catalog.tables import Stored
from medoid.catalog.transfers import RUNNING, TRANSFERS
from medoid.coordinator.data.export import export_rows
from medoid.coordinator.data.imports import still_writing
from medoid.coordinator.transfers.feeds import Feeds, part_bytes_for
from medoid.coordinator.transfers.run import Run
from medoid.errors import BadRequest, Conflict, Error, Forbidden, NotFound, TooLarge
from medoid.net.peers import patiently
from medoid.protocol.grid import WIDE
from medoid.protocol.transfers import Reach
from medoid.readers.orders import EXAMINE, Examine, Examined, Input
from medoid.readers.outdated import Outdated
from medoid.readers.source import read_options
from medoid.rows.schema import ID
from medoid.storage.preparing import IdsToDelete

_DELETED_AT_ONCE = 20_000


class ImportRequest(msgspec.Struct, frozen=True, tag=True):
    asked: ImportFiles
    uid: str | None
    """Of the collection, if there was one."""
    by_admin: bool


class _Plan(msgspec.Struct, frozen=True):
    uid: str
    import_id: str
    part_bytes: int
    resumed: int
    outdated: dict[str, int | None]


async def run_import(run: Run, request: ImportRequest, reach: Reach) -> None:
    await _Import(run, request, reach).run()


class _Import:
    def __init__(self, run: Run, request: ImportRequest, reach: Reach) -> None:
        self._run, self._data, self._info = run, run.data, run.info
        self._etcd = run.data.context.etcd
        self._request, self._reach = request, reach
        self._options = asdict(request.asked)

    async def run(self) -> None:
        info, found = self._info, await self._run.decided("files", Examined, self._examine)
        info.known_files = found.known_files
        if (files := found.new) is None:
            return
        info.files, info.expected_rows = len(files.shards), files.recipe.rows
        info.notes, info.ignored_columns = list(files.notes), files.ignored_columns
        plan = await self._run.decided("plan", _Plan, partial(self._begin, files))
        info.import_id, info.resumed = plan.import_id, plan.resumed
        await self._run.report()
        stored = await self._data.collections.get(info.collection, plan.uid)
        try:
            await self._write(stored, files, plan)
            done = await self._data.imports.finish(stored.record, plan.import_id)
        except Error as error:
            error.add_note(await self._what_is_left(stored.record, plan.import_id, error))
            raise
        info.rows, info.replaced = done.rows, done.replaced or 0
        info.skipped_rows = info.expected_rows - info.rows
        for other in await self._data.imports.unfinished(stored.record):
            if importing.supersedes(done, other):
                await self._data.imports.abandon(stored.record, other.import_id)
                info.notes += [importing.closed_note(other)] if other.rows else []

    async def _examine(self) -> Examined:
        asked, collection = self._request.asked, await self._existing()
        known = await self._data.known_files.of(collection) if collection and asked.skip_known else {}

        async def examine_on(url: str) -> Examined:
            order = Examine(
                reach=self._reach,
                paths=asked.paths,
                options=read_options(self._options),
                into=collection.schema if collection else None,
                replace=asked.replace,
                known=known,
                helpers=self._run.places() or {url: 1},
            )
            with patiently(len(order.helpers) >= WIDE):
                return await self._data.context.peers.call(url, EXAMINE, order, timeout=None)

        return await self._run.dealer.run(examine_on, asked.paths[0])

    async def _existing(self) -> Collection | None:
        name, request = self._info.collection, self._request
        if not request.uid and not await COLLECTIONS.get(self._etcd, name):
            return None
        collection = (await self._data.collections.get(name, request.uid)).record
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
                return await self._data.collections.create(wanted, self._info.team)
            except Conflict:  # another import has just created it
                if (collection := await self._existing()) is None:
                    raise
        partitions = collection.partitions_of((await self._data.layouts.head(collection)).record)
        may_split = bool(collection.split_at)
        importing.check_placing(name, self._options, partitions, may_split, collection.placement_key)
        return collection

    async def _begin(self, files: Input) -> _Plan:
        collection = await self._collection(files)
        memory = min(node.memory or 1 << 40 for node in self._data.context.members.nodes.values())
        part_bytes = part_bytes_for(files, memory)
        begin = BeginImport(
            fingerprint=f"{files.fingerprint} in parts of {part_bytes}",
            source=f"{importing.describe_input(self._request.asked.paths, self._options)} (by the nodes)",
            made_ids=files.made_ids,
        )
        begun = await self._data.imports.begin(collection, begin, files.id_columns)
        return _Plan(collection.uid, begun.import_id, part_bytes, begun.rows, begun.outdated)

    async def _write(self, stored: Stored[Collection], files: Input, plan: _Plan) -> None:
        """An earlier driver, or another transfer of the same files, may have finished the import."""
        key = f"{plan.uid}/{plan.import_id}"
        await self._let_earlier_ones_end()
        try:
            await still_writing(self._etcd, stored.record, plan.import_id)
            await self._data.known_files.note(stored.record, plan.import_id, files.marks)
            await Feeds(self._run, stored, files, plan.part_bytes, self._reach).write_all()
            if plan.outdated:
                await self._delete_outdated(stored, files, plan)
        except NotFound:
            if not await FINISHED_IMPORTS.get(self._etcd, key):
                raise

    async def _delete_outdated(self, stored: Stored[Collection], files: Input, plan: _Plan) -> None:
        data, info = self._data, self._info

        async def delete(ids: pa.Array) -> None:
            for start in range(0, len(ids), _DELETED_AT_ONCE):
                some = IdsToDelete(ids[start : start + _DELETED_AT_ONCE].cast(pa.large_string()))
                await data.intake.write(stored, Write(), some, some.ids.nbytes, "", during=plan.import_id)

        if info.skipped_rows > len(info.skipped):
            raise TooLarge("too many rows are bad to delete those that they replace: add --read-by client")
        outdated = Outdated(files.recipe.id_from_path or "", files.stems, plan.outdated, info.notes.append)
        for ids in outdated.counted(info.skipped):
            await delete(ids)
        if outdated.needs_search:
            record = await data.snapshots.create(stored.record, None, partial=True, team=info.team)
            snapshot = await data.snapshots.open(stored.record, record)
            async for rows in export_rows(
                data.context.peers, data.snapshots, snapshot, range(len(snapshot.rows))
            ):
                await delete(await asyncio.to_thread(outdated.among, rows[ID]))
            outdated.end_search()

    async def _let_earlier_ones_end(self) -> None:
        """A command that is run again while its transfer goes on must not double the work."""
        own = self._info
        while True:
            names = [
                each.key for each in sorted(await RUNNING.scan(self._etcd), key=lambda each: each.created)
            ]
            earlier = await TRANSFERS.get_many(self._etcd, list(takewhile(own.transfer.__ne__, names)))
            if not (same := [each.record for each in earlier if each.record.import_id == own.import_id]):
                return
            own.rows = own.resumed = same[0].rows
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
