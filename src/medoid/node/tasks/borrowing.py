"""The shares of a task that `borrows`: it reads any partition from its holders, if it comes to need it."""

import asyncio
from collections.abc import Callable, Sequence

import pyarrow as pa
from msgspec.structs import replace

from medoid.node.shelf import Shelf
from medoid.node.tasks.loading import Loader, within
from medoid.protocol.files import PartitionRef
from medoid.rows.ipc import decode_table, encode_table


class Borrowed:
    """Made on the event loop, and called by the task's thread. It keeps nothing."""

    def __init__(self, shelf: Shelf, rows: Sequence[int], whole: Callable[[], PartitionRef | None]) -> None:
        """`whole` says where all of the snapshot is now."""
        self._shelf, self._rows, self._whole = shelf, rows, whole
        self._loop = asyncio.get_running_loop()
        self.nbytes = 0

    def __call__(self, partition: int) -> pa.Table:
        return asyncio.run_coroutine_threadsafe(self._read(partition), self._loop).result()

    async def _read(self, partition: int) -> pa.Table:
        whole, only, count = self._whole(), range(partition, partition + 1), len(self._rows)
        assert whole
        joins = tuple(replace(join, pieces=tuple(within(join.pieces, only, count))) for join in whole.joins)
        # With no size its files are fetched first, so the shelf's thread waits for nothing.
        own = replace(whole, pieces=tuple(within(whole.pieces, only, count)), joins=joins, size=0)
        copy = await Loader(self._shelf, own, self._rows).run(
            lambda read: self._shelf.work(lambda: encode_table(read(only, None)))
        )
        self.nbytes += len(copy)
        return decode_table(copy)
