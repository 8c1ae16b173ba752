"""Having the nodes write every part of an import. A *feed* is a run of shards, which one node reads."""

import asyncio
import contextlib
import secrets
from collections import defaultdict
from collections.abc import Iterator
from functools import partial

from msgspec.structs import replace

from medoid.api.collections import Write
from medoid.api.importing import PARTS_A_FEED, other_files
from medoid.api.transfers import MAX_LISTED
from medoid.catalog.data import PARTS, Collection, Receipt
from medoid.catalog.tables import Stored
from medoid.coordinator.data.imports import NAMED
from medoid.coordinator.data.intake import ByNode
from medoid.coordinator.transfers.run import Run
from medoid.coordinator.transfers.waves import Waves
from medoid.errors import Error
from medoid.net.loops import all_of, running
from medoid.net.peers import patiently
from medoid.protocol.files import Taken
from medoid.protocol.grid import WIDE
from medoid.protocol.transfers import BatchOrder, Reach
from medoid.readers.headers import ShardHeader
from medoid.readers.orders import READ_PART, Input, Part, ReadPart

_LEAST_PART, _MOST_PART = 16 << 20, 128 << 20
_PARTS_IN_MEMORY = 24
_LONGEST = 3600.0
_COMMITS_AT_ONCE = 16  # each more would need connections of its own to etcd


def part_bytes_for(files: Input, memory: int) -> int:
    """A seal pulls a piece of every part for each tablet, so a large import needs large parts.

    A small one needs enough of them for all the nodes. `memory` is the least of any box.
    """
    size = _LEAST_PART * (sum(_size(files, shard) for shard in files.shards) / 1e9) ** 0.25
    return int(max(min(size, _MOST_PART, memory // _PARTS_IN_MEMORY), _LEAST_PART))


def _size(files: Input, shard: ShardHeader) -> int:
    """About the bytes of its rows."""
    return shard.rows * (files.recipe.vector_bytes + 16 + 8 * len(files.recipe.schema.attributes))


class Feeds:
    def __init__(
        self, run: Run, stored: Stored[Collection], files: Input, part_bytes: int, reach: Reach
    ) -> None:
        self._run, self._data, self._info = run, run.data, run.info
        self._stored, self._files, self._part_bytes, self._reach = stored, files, part_bytes, reach
        total = sum(_size(files, shard) for shard in files.shards)
        self._commits, self._gate = asyncio.Semaphore(_COMMITS_AT_ONCE), asyncio.Lock()
        self._landed = defaultdict[int, dict[int, Receipt]](dict)
        self._names = {node.url: node.name for node in run.data.context.members.nodes.values()}
        self._waves = Waves(partial(run.data.sealer.seal, stored.record), total, part_bytes, len(self._names))

    async def write_all(self) -> None:
        info, under = self._info, f"{self._stored.record.uid}/{self._info.import_id}/"
        for each in await PARTS.scan(self._data.context.etcd, under):
            feed, number = divmod(int(each.key.removeprefix(under)), PARTS_A_FEED)
            self._landed[feed][number] = each.record
        info.rows = sum(part.rows for parts in self._landed.values() for part in parts.values())
        info.skipped_rows, info.skipped = 0, []
        async with running(self._waves.run()):
            await all_of(self._feed(*each) for each in enumerate(self._runs()))
        if (read := info.rows + info.skipped_rows) != info.expected_rows:
            raise Error(f"{read:,} rows were read, and not {info.expected_rows:,}")
        info.skipped.sort(key=lambda bad: (bad.file or "", bad.row))

    def _runs(self) -> Iterator[list[ShardHeader]]:
        shards, size = list[ShardHeader](), 0
        for shard in (each for each in self._files.shards if each.rows):
            if shards and size + _size(self._files, shard) > self._part_bytes:
                yield shards
                shards, size = [], 0
            shards.append(shard)
            size += _size(self._files, shard)
        if shards:
            yield shards

    async def _feed(self, feed: int, shards: list[ShardHeader]) -> None:
        if sum(part.rows for part in self._landed[feed].values()) == sum(shard.rows for shard in shards):
            return
        files = [file for shard in shards for file in shard.files]
        order: ReadPart | None = ReadPart(
            reach=self._reach.at(file.origin for file in files),
            recipe=self._files.recipe,
            shards=shards,
            starts_input=shards[0] is self._files.shards[0],
            part_bytes=self._part_bytes,
            feed=secrets.token_hex(8),
        )

        async def read_on(url: str) -> None:
            nonlocal order
            while order:
                # In a task of its own, with whose end its claim on the quota ends.
                part = await asyncio.create_task(self._part(url, feed, order))
                self._count(part, is_new=order.number not in self._landed[feed])
                order = None if part.is_last else replace(order, number=order.number + 1)

        await self._run.dealer.run(
            read_on, files[0].name, near=files[0].origin, got_to=lambda: order and order.number
        )

    async def _part(self, url: str, feed: int, order: ReadPart) -> Part:
        call, parts = partial(self._data.context.peers.call, url, READ_PART, timeout=_LONGEST), list[Part]()
        if landed := self._landed[feed].get(order.number):
            if NAMED + (part := await call(order)).name != landed.body:
                raise other_files()
            return part

        async def ask(batch: BatchOrder) -> tuple[Taken | None, str]:
            await committing.aclose()
            async with self._gate:  # one start for each turn of the event loop, which also keeps the lease
                await asyncio.sleep(0)
            with patiently(len(self._names) >= WIDE):
                parts.append(part := await call(replace(order, batch=batch)))
            await committing.enter_async_context(self._commits)
            return part.taken, part.name

        write = Write(import_id=self._info.import_id, part=feed * PARTS_A_FEED + order.number)
        size = min(order.part_bytes, sum(_size(self._files, shard) for shard in order.shards))
        async with self._waves.part(), contextlib.AsyncExitStack() as committing:
            recent = self._data.collections.recent.get(self._stored.key, self._stored)
            stored = recent if recent.record.uid == self._stored.record.uid else self._stored
            with self._run.fenced():
                await self._data.intake.write(stored, write, ByNode(self._names.get(url, ""), ask), size, "")
        return parts[-1]

    def _count(self, part: Part, is_new: bool) -> None:
        info = self._info
        info.rows += part.rows * is_new
        info.bytes_written += part.taken.size if part.taken else 0
        info.skipped_rows += part.skipped_rows
        info.skipped += part.skipped[: MAX_LISTED - len(info.skipped)]
        info.notes += part.doubts
        self._run.dealer.progressed()
