"""An export by the nodes. Its files are its only state, so another driver goes on from those."""

import asyncio
import contextlib
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from medoid.api.export import UNFINISHED, Contents, Count, User, no_row_passes
from medoid.api.jobs import Cited
from medoid.api.locations import LOCAL, origin_of
from medoid.catalog.data import Relative
from medoid.catalog.transfers import RUNNING
from medoid.catalog.unfinished_exports import UNFINISHED_EXPORTS, Exported, UnfinishedExport, under
from medoid.coordinator.data.export import runs, selected
from medoid.coordinator.data.snapshots import Snapshot
from medoid.coordinator.transfers.run import Run, without_report
from medoid.coordinator.upgrade import is_finished
from medoid.errors import BadRequest, Conflict, Error, NotFound, Unavailable
from medoid.net.loops import all_of, first_of
from medoid.net.wire import Rpc
from medoid.protocol.exports import (
    BEGIN,
    DISCARD,
    HOLDER,
    LANDMARKS,
    PUBLISH,
    WITHDRAW,
    WRITE_PARTS,
    Target,
    WriteParts,
    table_bytes,
)
from medoid.protocol.fetching import deadline
from medoid.protocol.files import PartitionRef
from medoid.protocol.transfers import Reach
from medoid.rows.selection import Selection

T = TypeVar("T")

_A_FILE = 256 << 10  # bytes of rows that take as long to write as an empty file
_LEAST_ORDER, _LARGEST_ORDER = 4 << 20, 256 << 20
_ORDERS_A_PLACE = 3
_LONGEST_WAIT = 600.0  # seconds, for a node's turn or for the store
_LOOK_EVERY = 1.0


class ExportRequest(msgspec.Struct, frozen=True, tag=True):
    folder: str
    """A plain URL."""
    uid: str
    annotations: list[Cited]
    selection: Selection
    contents: Contents
    token: str = ""
    """Its digest."""
    user: User | None = None


async def run_export(run: Run, request: ExportRequest, reach: Reach) -> None:
    snapshots, target = (
        run.data.snapshots,
        Target(
            reach.at([origin_of(request.folder)]),
            request.folder,
            request.contents,
            run.info.transfer,
            user=request.user,
        ),
    )

    async def read() -> Snapshot:
        own = await snapshots.cited(run.info.collection, request.uid, run.info.snapshot)
        return await snapshots.with_cited(own, request.annotations)

    try:
        await _Export(run, request, target, await read()).run()
    except BadRequest:
        try:
            await read()
        except NotFound as retired:  # so the files may hold purged rows, and no rerun can finish them
            try:
                await _on_any_node(run, DISCARD, target)
            except BadRequest as error:
                retired.add_note(f"delete any files that it has left: {error}")
            raise retired from None
        raise


async def _on_any_node(run: Run, step: Rpc[Target, T], target: Target) -> T:
    async def take_on(url: str) -> T:
        await run.check_running()
        return await run.data.context.peers.call(url, step, target, timeout=_LONGEST_WAIT)

    return await run.dealer.run(take_on, target.folder)


class _Export:
    def __init__(self, run: Run, request: ExportRequest, target: Target, snapshot: Snapshot) -> None:
        self._run, self._info, self._context = run, run.info, run.data.context
        self._request, self._snapshot = request, snapshot
        self._target = target
        self._located: list[PartitionRef] = []
        self._count, self._rows_read = Count(), 0

    async def run(self) -> None:
        await self._locate()
        found = await self._begin()
        await self._note_begun()

        async def found_first() -> set[int]:
            return found

        trusted = found - await self._run.decided("found", set[int], found_first)
        most = sum(map(_cost, self._located)) / (_ORDERS_A_PLACE * max(sum(self._run.places().values()), 1))
        orders = runs(self._located, min(max(most, _LEAST_ORDER), _LARGEST_ORDER), _cost)
        try:
            await first_of(all_of(self._write(each, found, trusted) for each in orders), self._follow())
            await self._locate()
        except Error as error:
            error.add_note(UNFINISHED)
            raise
        if (where := self._request.selection.where) and not self._count.rows:
            await _on_any_node(self._run, WITHDRAW, self._target)
            raise no_row_passes(where)
        self._request.contents.check(self._count, self._request.folder)
        await _on_any_node(self._run, PUBLISH, self._target)
        await self._context.etcd.txn((), [UNFINISHED_EXPORTS.delete_under(under(self._request.folder))])

    async def _note_begun(self) -> None:
        """Before the first row is written, so that purges find the files however it stops."""
        contents, read = self._request.contents, [self._snapshot, *self._snapshot.joined[1:]]
        can_tell = self._request.folder.startswith(LOCAL) and await is_finished(self._context, to=8)
        export = UnfinishedExport(
            info=without_report(self._info),
            contents=replace(contents, schema=replace(contents.schema, attributes={})),
            read=[Exported(each.uid, each.digest, _kin_of(each)) for each in read],
            landmarks=await _on_any_node(self._run, LANDMARKS, self._target) if can_tell else None,
        )
        await self._context.etcd.txn((), [UNFINISHED_EXPORTS.put(export.key, export)])

    async def _begin(self) -> set[int]:
        """A folder may have several names, so its own claim says who has it."""
        holder = await _on_any_node(self._run, HOLDER, self._target)
        while True:
            ended = "" if holder and await RUNNING.get(self._context.etcd, holder) else holder
            try:
                return await _on_any_node(self._run, BEGIN, replace(self._target, ended=ended))
            except Conflict:
                earlier, holder = holder, await _on_any_node(self._run, HOLDER, self._target)
                if holder == earlier:
                    raise

    async def _locate(self) -> None:
        """It fails once a purge has retired a snapshot."""
        self._located = await self._run.data.snapshots.partitions(self._snapshot)

    async def _follow(self) -> list[None]:
        while True:
            await asyncio.sleep(_LOOK_EVERY)
            with contextlib.suppress(Unavailable):
                await self._locate()

    async def _write(self, some: slice, found: set[int], trusted: set[int]) -> None:
        own, nodes = frozenset(range(some.start, some.stop)), self._context.members.nodes

        async def write_on(url: str) -> Count:
            await self._run.check_running()
            order = WriteParts(
                target=self._target,
                selected=selected(self._located[some], self._request.selection),
                rows=self._snapshot.rows[some],
                found=own & found,
                trusted=own & trusted,
            )
            timeout = _LONGEST_WAIT + deadline(sum(map(_cost, self._located[some])))
            return await self._context.peers.call(url, WRITE_PARTS, order, timeout=timeout)

        holders = [nodes[name].url for name in self._located[some.start].holders if name in nodes]
        written = await self._run.dealer.run(write_on, f"partition {some.start}", holders=holders)
        self._count += written
        self._info.rows = max(self._info.rows, self._count.rows)  # an earlier driver may have got further
        self._info.resumed = self._count.resumed
        self._rows_read += sum(self._snapshot.rows[some])
        if self._rows_read:
            self._info.expected_rows = self._count.rows * self._request.contents.rows_read // self._rows_read


def _kin_of(snapshot: Snapshot) -> list[Relative]:
    own = Relative(snapshot.collection, snapshot.uid, snapshot.owner)
    return [own, *(each.whole for _, each in snapshot.relatives)]


def _cost(partition: PartitionRef) -> int:
    return table_bytes(partition) + sum(join.size for join in partition.joins) + _A_FILE
