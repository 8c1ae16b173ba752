"""A partition's rows at a snapshot, from this node's files and from those of others."""

import contextlib
from collections.abc import AsyncIterator
from functools import partial

import pyarrow as pa

from medoid.errors import Unavailable
from medoid.net.wire import WithBulk
from medoid.node.reading import from_keys, reading
from medoid.node.shelf import Shelf
from medoid.protocol.fetching import fetch_rows
from medoid.protocol.files import Count, PartitionRef, Rows
from medoid.rows.ipc import encode_table
from medoid.storage import segment


class Shares:
    def __init__(self, shelf: Shelf) -> None:
        self._shelf = shelf

    @contextlib.asynccontextmanager
    async def share(self, partition: PartitionRef) -> AsyncIterator[pa.Table]:
        """A partition's rows at a snapshot, or Unavailable.

        The table may be backed by files, so they are verified again at the end of the block: nothing that
        was computed from it may be used unless the block ends without an error.
        """
        async with contextlib.AsyncExitStack() as stack:
            first, *others = wanted = partition.wanted
            if others:  # it has been split since, and its parts' files may hold far more than its rows
                share = await self._shelf.work(
                    pa.Table.combine_chunks, await fetch_rows(self._shelf.peers, wanted)
                )
            else:
                share = await stack.enter_async_context(self._mapped(first))
            if share.num_rows != partition.rows:
                raise Unavailable(f"partition {partition.index} no longer has the rows of that snapshot")
            yield share

    async def rows(self, wanted: Rows, _: memoryview) -> WithBulk[None]:
        async with self._mapped(wanted) as rows:
            return WithBulk(None, [await self._shelf.work(encode_table, rows)])

    async def count(self, order: Count, _: memoryview) -> list[int]:
        count = partial(segment.count_live, epoch=order.epoch, span=order.piece.span)
        return await from_keys(self._shelf, order.piece, count)

    @contextlib.asynccontextmanager
    async def _mapped(self, wanted: Rows) -> AsyncIterator[pa.Table]:
        async with reading(self._shelf, ()) as opened:

            async def load() -> pa.Table:
                await opened.turn_to([wanted.piece])
                return await self._shelf.work(
                    lambda: opened.live(wanted.piece, wanted.epoch).table(wanted.schema)
                )

            yield await opened.retried(load)
