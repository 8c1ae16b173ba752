"""The node as a store: what its tasks read, and the calls that it answers about files."""

import asyncio
import contextlib
import logging
import random
import secrets
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import numpy.ma
import pyarrow as pa
from aiohttp import web

from medoid.errors import Error, Unavailable
from medoid.net.loops import all_of, every
from medoid.net.peers import Peers
from medoid.net.server import serve
from medoid.net.wire import WithBulk
from medoid.node.box.board import Board
from medoid.node.computing import compute
from medoid.node.config import NodeConfig
from medoid.node.lots import Lots
from medoid.node.recounts import Recounts
from medoid.node.segments import Segments, can_hold
from medoid.node.shares import Shares
from medoid.node.shelf import Shelf
from medoid.protocol import files as calls
from medoid.protocol.annotations import COUNT_UNJUDGED
from medoid.protocol.fetching import fetch, lay_out
from medoid.protocol.files import FileRef, Inventory
from medoid.rows.ipc import encode_table
from medoid.rows.placement import Span
from medoid.storage import reads
from medoid.storage.container import repack
from medoid.storage.preparing import ArrowRows, prepare

log = logging.getLogger(__name__)

_SCRUB_RATE = 4e6  # bytes a second; faster only if a pass would otherwise take over a day
_SCRUB_REST = 20.0
_RECHECK_REST = 5.0
_LEAST_SCRUBBED = 40_000  # opening a file counts as this many bytes
_RESCAN_REST = 50  # times as long as the last one took
_REMEMBERED = 4  # inventories, so that each coordinator gets only the changes since it last asked


class Files:
    def __init__(
        self, config: NodeConfig, peers: Peers, board: Board, spilled: Callable[[], int] = int
    ) -> None:
        self._spilled = spilled
        self._shelf = Shelf(config, peers)
        self._board = board
        self._shares = Shares(self._shelf)
        self.shelf = self._shelf
        self._disk = self._shelf.disk
        self._folder = config.data_dir
        self._next_rescan = 0.0
        # A survey that queued behind seals and merges would take a busy node for a dead one.
        self._lookers = ThreadPoolExecutor(_REMEMBERED, "inventory")
        self._deleter = ThreadPoolExecutor(1, "delete")  # or reads that hang would hold up every purge
        self._inventories: dict[str, frozenset[str]] = {}

    def add_routes(self, app: web.Application) -> None:
        segments, lots = Segments(self._shelf, self._board), Lots(self._shelf, self._board)
        serve(app, calls.PUT, self._shelf.put, if_large=self._shelf.receive)
        serve(app, calls.SPREAD, self._shelf.spread)
        serve(app, calls.TAKE_IN, self._take_in)
        serve(app, calls.READ, self._read)
        serve(app, calls.SLICES, self._slices)
        serve(app, calls.GATHER, lots.gather)
        serve(app, calls.READ_LOT, lots.read)
        serve(app, calls.DROP_LOT, lots.drop)
        serve(app, calls.LOOK_UP, segments.look_up)
        serve(app, calls.READ_PART, self._read_part)
        serve(app, calls.COPY, self._copy)
        serve(app, calls.IDENTIFY, self._identify)
        serve(app, calls.REMOVE, self._remove)
        serve(app, calls.LIFETIMES, segments.lifetimes)
        serve(app, calls.MADE_FROM, segments.made_from)
        serve(app, calls.TRACE, segments.trace)
        serve(app, calls.ERASE, segments.erase)
        serve(app, calls.SEAL, segments.seal)
        serve(app, calls.COMPACT, segments.compact)
        serve(app, calls.THIN, segments.thin)
        serve(app, calls.ROWS, self._shares.rows)
        serve(app, COUNT_UNJUDGED, self._shares.count_unjudged)
        Recounts(self._shelf).add_routes(app)

    async def background(self) -> None:
        await all_of([self._stay_in_place(), self._scrub(), every(_RECHECK_REST, self._recheck)])

    async def _stay_in_place(self) -> None:
        """End the process if its folder goes: whatever is at that path later is another disk."""
        while True:
            await asyncio.sleep(1)
            with contextlib.suppress(OSError):
                if not await self._shelf.work(self._disk.is_in_place):
                    raise Unavailable(f"{self._folder} has been moved, deleted or unmounted: the node stops")

    async def _scrub(self) -> None:
        """Read every file now and then, so that rot is found while other copies are sound."""
        total = 0
        while True:
            await asyncio.sleep(random.uniform(0.5, 1) * min(_SCRUB_REST + 20 * total / _SCRUB_RATE, 86_400))
            sizes = self._disk.sizes()
            total = sum(sizes.values()) + _LEAST_SCRUBBED * len(sizes)
            for name, size in sizes.items():
                try:
                    await self._shelf.work(self._disk.verify, name)
                except Error as error:
                    if name in self._disk.damaged():  # and not just deleted meanwhile
                        log.warning("%s", error)
                except MemoryError:
                    log.warning("no memory to check %s: the next pass will", name)
                await asyncio.sleep((size + _LEAST_SCRUBBED) / max(_SCRUB_RATE, total / 86_400))

    async def _recheck(self) -> None:
        """Repair cannot replace a copy if the same passing error has met all the others."""
        for name in self._disk.damaged():
            size = await self._shelf.work(self._disk.recheck, name)
            if not self._disk.has(name):
                await asyncio.sleep((size + _LEAST_SCRUBBED) / _SCRUB_RATE)

    async def read(self, file: FileRef) -> pa.Buffer:
        """The bytes of a blob."""
        (data,) = await self._shelf.read(file)
        return pa.py_buffer(data)

    async def _take_in(self, order: calls.TakeIn, body: memoryview) -> calls.Taken | None:
        rows = ArrowRows(body, order.id_column, order.vector_column)
        prepared, file = await compute(prepare, rows, order.shape)
        if file is None or len(file.data) > order.most:
            return None
        put = calls.Put(order.name, file.digest, order.stamp, use_reserve=False)
        holders = await self._shelf.spread(calls.Spread(put, order.targets), file.data)
        return calls.Taken(prepared, put.name, len(file.data), file.digest, tuple(holders))

    async def _read(self, read: calls.Read, _: memoryview) -> WithBulk[list[list[int]]]:
        files = await self._shelf.work(lambda: [self._disk.read(*file, read.sections) for file in read.files])
        sizes = [[len(section) for section in sections] for sections in files]
        return WithBulk(sizes, lay_out(section for sections in files for section in sections))

    async def _slices(self, asked: calls.Slices, _: memoryview) -> WithBulk[list[int]]:
        def encoded(name: str, digest: str, spans: tuple[Span, ...]) -> pa.Buffer:
            file = self._disk.rows(name, digest, asked.are_batches)
            cuts = [file.rows_of(span) for span in spans]
            rows = slice(cuts[0].start, cuts[-1].stop)
            if len(cuts) > 1:
                only = np.concatenate([np.arange(each.start, each.stop) for each in cuts]) - rows.start
                table = encode_table(file.copied(rows, asked.columns, only).folded())
            else:
                with file.copying(rows, asked.columns) as own:
                    table = encode_table(own.folded())
            file.settle()
            return table

        tables = await self._shelf.work(lambda: [encoded(*file) for file in asked.files])
        return WithBulk([len(table) for table in tables], lay_out(tables))

    async def _read_part(self, part: calls.ReadPart, _: memoryview) -> WithBulk[None]:
        data = await self._shelf.work(self._disk.read_part, part.name, part.digest, part.offset, part.size)
        return WithBulk(None, [data])

    async def _copy(self, copy: calls.Copy, _: memoryview) -> None:
        file = copy.file
        if await self._shelf.work(self._disk.keep, file.name, copy.stamp, file.digest):
            return
        put = calls.Put(file.name, file.digest, copy.stamp, copy.use_reserve)
        if not can_hold(self._board, file.size):
            async with self._shelf.downloaded(file) as draft:
                return await self._shelf.put(put, draft)
        async with self._board.room(2 * file.size):
            packed = await compute(repack, await fetch(self._shelf.peers, file), file.digest)
            await self._shelf.put(put, packed.data)

    async def _identify(self, name: str, _: memoryview) -> tuple[int, str]:
        return await self._shelf.work(self._disk.identify, name)

    async def _remove(self, remove: calls.Remove, _: memoryview) -> None:
        await asyncio.get_running_loop().run_in_executor(
            self._deleter, self._disk.delete, remove.names, remove.stamped_before
        )

    async def inventory(self, since: str, _: object = None) -> Inventory:
        before = self._inventories.pop(since, None)

        def look() -> tuple[frozenset[str], Inventory]:
            if time.monotonic() >= self._next_rescan:
                start = time.thread_time()
                self._disk.rescan()
                rest = min(_RESCAN_REST * (time.thread_time() - start), 60)
                self._next_rescan = time.monotonic() + random.uniform(0.5, 1) * rest  # a box's nodes in turn
            full, names = self._disk.is_full(), frozenset(self._disk.sizes())
            return names, Inventory(
                version=secrets.token_hex(8),
                whole=before is None,
                added=list(names.difference(before or ())),
                removed=list(before - names) if before else [],
                damaged=self._disk.damaged(),
                stuck=self._disk.stuck(),
                hangs=reads.any_hangs(),
                full=full,
                space=calls.Space(
                    *self._disk.space(), self._spilled(), self._disk.owed(), self._disk.reserve()
                ),
                latest_stamp=self._disk.latest_stamp() if before is None else 0,
            )

        try:
            names, inventory = await asyncio.get_running_loop().run_in_executor(self._lookers, look)
        except OSError as error:
            raise Unavailable(f"its files cannot be listed: {error.strerror}") from None
        self._inventories[inventory.version] = names
        if len(self._inventories) > _REMEMBERED:
            del self._inventories[next(iter(self._inventories))]
        return inventory
