"""A partition's rows at a snapshot, from this node's files and from those of others."""

import contextlib
from collections.abc import AsyncIterator

import pyarrow as pa

from medoid.net.wire import WithBulk
from medoid.node.computing import compute
from medoid.node.reading import reading
from medoid.node.shelf import Shelf
from medoid.protocol.files import Rows
from medoid.rows.ipc import encode_table


class Shares:
    def __init__(self, shelf: Shelf) -> None:
        self._shelf = shelf

    async def rows(self, wanted: Rows, _: memoryview) -> WithBulk[None]:
        async with self._mapped(wanted) as rows:
            return WithBulk(None, [await compute(encode_table, rows)])

    @contextlib.asynccontextmanager
    async def _mapped(self, wanted: Rows) -> AsyncIterator[pa.Table]:
        async with reading(self._shelf, ()) as opened:

            async def load() -> pa.Table:
                await opened.turn_to([wanted.piece])
                return await self._shelf.work(
                    lambda: opened.live(wanted.piece, wanted.epoch).table(wanted.schema)
                )

            yield await opened.retried(load)
