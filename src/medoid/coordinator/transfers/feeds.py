"""Having the nodes write every part of an import. A node reads a feed's parts in order."""

import asyncio
import contextlib
import logging
import secrets
from collections import defaultdict
from collections.abc import Awaitable, Callable
from functools import partial

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from medoid.api.collections import Write
from medoid.api.importing import PARTS_A_FEED, other_files
from medoid.api.transfers import MAX_LISTED
from medoid.catalog.data import Collection, Receipt
from medoid.catalog.tables import Stored
from medoid.coordinator.data.imports.stages import NAMED, parts_of, still_open
from medoid.coordinator.data.writes.intake import ByNode
from medoid.coordinator.transfers.racing import Feed, read_all
from medoid.coordinator.transfers.run import Run
from medoid.coordinator.transfers.slowest import Slowest
from medoid.coordinator.transfers.waves import Waves
from medoid.errors import Error
from medoid.net.loops import breathing, running
from medoid.net.peers import patiently
from medoid.protocol.files import Taken
from medoid.protocol.grid import WIDE
from medoid.protocol.transfers import BatchOrder, Reach
from medoid.readers.cutting import feeds_of, size_of
from medoid.readers.headers import ShardHeader
from medoid.readers.orders import READ_PART, Input, Part, ReadPart
from medoid.rows.placement import hash_ids
from medoid.storage.preparing import Prepared

log = logging.getLogger(__name__)

_LEAST_PART, _MOST_PART = 16 << 20, 128 << 20
_PARTS_IN_MEMORY = 24
_LONGEST = 3600.0
_COMMITS_AT_ONCE = 16  # each more would need connections of its own to etcd
_IDS_HELD = 16 << 20  # about 200 MB. At five million rows a second, a node has 3 s to send a part's


def part_bytes_for(files: Input, memory: int) -> int:
    """A seal pulls a piece of every part for each tablet, so a large import needs large parts.

    A small one needs enough of them for all the nodes. `memory` is the least of any box.
    """
    size = _LEAST_PART * (_size(files, files.shards) / 1e9) ** 0.25
    return int(max(min(size, _MOST_PART, memory // _PARTS_IN_MEMORY), _LEAST_PART))


def _size(files: Input, shards: list[ShardHeader]) -> int:
    return size_of(files.recipe, sum(shard.rows for shard in shards))


class Feeds:
    def __init__(
        self,
        run: Run,
        stored: Stored[Collection],
        files: Input,
        part_bytes: int,
        reach: Reach,
    ) -> None:
        self._run, self._data, self._info = run, run.data, run.info
        self._stored, self._files, self._part_bytes, self._reach = stored, files, part_bytes, reach
        self._most_bytes = part_bytes or files.recipe.batch_bytes
        self._checked, self._only_reads = set[int](), False
        self._commits, self._gate = asyncio.Semaphore(_COMMITS_AT_ONCE), asyncio.Lock()
        self._with_ids = asyncio.Semaphore(max(_IDS_HELD * size_of(files.recipe, 1) // self._most_bytes, 1))
        self._reads, self._seals = Slowest(), Slowest()
        self._at_nodes = set[str]()
        self._landed = defaultdict[int, dict[int, Receipt]](dict)
        self.skipped: list[np.ndarray] = []
        """The hashes of the IDs of a table's bad rows."""
        self._names = {node.url: node.name for node in run.data.context.members.nodes.values()}

    async def write_all(self, since: int) -> None:
        """The parts from before the revision `since` are compared with what the files hold now."""
        store, earlier = self._data.context.etcd, set[int]()
        found = await still_open(store, self._stored.record, self._info.import_id or "")
        for part, each in (await parts_of(store, found.under)).items():
            feed, number = divmod(part, PARTS_A_FEED)
            self._landed[feed][number] = each.record
            if each.created < since:
                earlier.add(feed)

        async def seal(tell: Callable[[int], None]) -> None:
            with self._seals.timing("a wave"):
                await self._data.sealer.seal(found.stage.record, tell)

        size = _size(self._files, self._files.shards)
        self._waves = Waves(seal, size, self._most_bytes, len(self._names))
        self._checked = self._landed.keys() - earlier
        async with running(self._waves.run()):
            await self._go_through()
        log.info("transfer %s's slowest reads: %s. Seals: %s", self._info.transfer, self._reads, self._seals)

    async def find_bad_rows(self) -> None:
        """Of an import that another run has finished."""
        self._only_reads = True
        await self._go_through()

    async def _go_through(self) -> None:
        info, shards = self._info, self._files.shards
        info.rows = sum(part.rows for parts in self._landed.values() for part in parts.values())
        info.skipped_rows, info.skipped = 0, []
        feeds = feeds_of(self._files.recipe, [shard.rows for shard in shards], self._part_bytes)
        found = (self._feed(feed, [shards[at] for at in own]) for feed, own in enumerate(feeds) if own)
        await read_all([feed async for feed in breathing(found) if feed], self._at_nodes)
        if (read := info.rows + info.skipped_rows) != info.expected_rows:
            raise Error(f"{read:,} rows were read, and not {info.expected_rows:,}")
        info.skipped.sort(key=lambda bad: (bad.file or "", bad.row))

    def _feed(self, feed: int, shards: list[ShardHeader]) -> Feed | None:
        """None if it has been read."""
        landed = sum(part.rows for part in self._landed[feed].values())
        if feed in self._checked and landed == sum(shard.rows_kept for shard in shards):
            return None
        files = [file for shard in shards for file in shard.files]
        order = ReadPart(
            reach=self._reach.at(file.origin for file in files),
            recipe=self._files.recipe,
            shards=shards,
            starts_input=shards[0] is next((each for each in self._files.shards if each.rows), None),
            part_bytes=self._part_bytes,
            feed=secrets.token_hex(8),
        )
        return Feed(self._run.dealer, order, partial(self._part, feed), partial(self._count, feed))

    async def _part(self, feed: int, url: str, order: ReadPart) -> Part:
        async def call(order: ReadPart) -> Part:
            self._at_nodes.add(order.feed)
            try:
                with self._reads.timing(f"part {order.number} of feed {feed} on {self._names.get(url, url)}"):
                    return await self._data.context.peers.call(url, READ_PART, order, timeout=_LONGEST)
            finally:
                self._at_nodes.discard(order.feed)

        parts = list[Part]()
        if self._only_reads:
            return await call(order)
        landed, number = self._landed[feed].get(order.number), feed * PARTS_A_FEED + order.number
        if landed:
            if NAMED + (part := await call(order)).name != landed.body:
                raise other_files()
            return part

        async def ask(batch: BatchOrder) -> tuple[Taken | None, str]:
            await committing.aclose()
            async with self._gate:  # one start for each turn of the event loop, which also keeps the lease
                await asyncio.sleep(0)
            with patiently(len(self._names) >= WIDE):
                parts.append(part := await call(replace(order, batch=batch)))
            return part.taken, part.name

        async def in_turn(with_ids: Callable[[], Awaitable[Prepared]]) -> Prepared:
            await committing.enter_async_context(self._with_ids)
            with patiently(len(self._names) >= WIDE):
                prepared = await with_ids()
            await committing.enter_async_context(self._commits)
            return prepared

        write = Write(import_id=self._info.import_id, part=number)
        size = min(self._most_bytes, _size(self._files, order.shards))
        async with self._waves.part(), contextlib.AsyncExitStack() as committing:
            with self._run.fenced():
                rows = ByNode(self._names.get(url, ""), ask, lambda: parts[-1].rows, in_turn)
                await self._data.intake.write(self._stored, write, rows, size, "")
        return parts[-1]

    def _count(self, feed: int, order: ReadPart, part: Part) -> None:
        info, landed = self._info, self._landed[feed]
        info.rows += part.rows * (order.number not in landed)
        landed[order.number] = Receipt(rows=part.rows, repeated=0, body=NAMED + part.name)
        info.bytes_written += part.taken.size if part.taken else 0
        info.skipped_rows += part.skipped_rows
        info.skipped += part.skipped[: MAX_LISTED - len(info.skipped)]
        if info.table and part.skipped_ids:
            self.skipped.append(hash_ids(pa.array(part.skipped_ids), self._stored.record.placement_key))
        info.notes += [doubt for doubt in part.doubts if doubt not in info.notes]
        self._run.dealer.progressed()
