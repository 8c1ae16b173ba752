"""A partition's rows at a snapshot, from this node's files and from those of others."""

import contextlib
from collections.abc import AsyncIterator
from functools import partial

import pyarrow as pa

from medoid.net.wire import WithBulk
from medoid.node.computing import compute
from medoid.node.reading import Reading, reading
from medoid.node.shelf import Shelf
from medoid.protocol.annotations import Unjudged
from medoid.protocol.files import Rows
from medoid.rows.filters import columns_in, conditions_on, filter_mask
from medoid.rows.ipc import encode_table


class Shares:
    def __init__(self, shelf: Shelf) -> None:
        self._shelf = shelf

    async def rows(self, wanted: Rows, _: memoryview) -> WithBulk[None]:
        async with self._mapped(wanted) as rows:
            return WithBulk(None, [await compute(encode_table, rows)])

    async def count_unjudged(self, asked: Unjudged, _: memoryview) -> int:
        piece, schema = asked.rows.piece, asked.rows.schema
        where = asked.where and conditions_on(asked.where, asked.names)
        columns = columns_in(where) if where else set()
        opened = Reading(self._shelf, columns)

        def count() -> int:
            live = opened.live(piece, asked.rows.epoch).without(opened.live(piece, asked.epoch))
            return len(
                live.where(schema, columns, partial(filter_mask, where, schema=schema)) if where else live
            )

        return await opened.run([piece], count)

    @contextlib.asynccontextmanager
    async def _mapped(self, wanted: Rows) -> AsyncIterator[pa.Table]:
        async with reading(self._shelf, ()) as opened:

            def table() -> pa.Table:
                live = opened.live(wanted.piece, wanted.epoch)
                if wanted.since is not None:
                    changed = live.without(opened.live(wanted.piece, wanted.since))
                    live = changed if wanted.changed else live.without(changed)
                return live.table(wanted.schema)

            async def load() -> pa.Table:
                await opened.turn_to([wanted.piece])
                return await self._shelf.work(table)

            yield await opened.retried(load)
