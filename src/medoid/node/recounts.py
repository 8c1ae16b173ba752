"""The node's answers from segments' keys, after a loss or for a split."""

import numpy as np
import pyarrow as pa
from aiohttp import web

from medoid.net.server import serve
from medoid.net.wire import WithBulk
from medoid.node.shelf import Shelf
from medoid.protocol.files import Piece
from medoid.protocol.recounts import EXTENTS, LIVE_IDS, RECOUNT, Extent, LiveIds, Recount, Totals
from medoid.rows.ipc import decode_table, encode_table
from medoid.storage import recounting, segment


class Recounts:
    def __init__(self, shelf: Shelf) -> None:
        self._shelf = shelf

    def add_routes(self, app: web.Application) -> None:
        serve(app, RECOUNT, self._recount)
        serve(app, LIVE_IDS, self._live_ids)
        serve(app, EXTENTS, self._extents)

    async def _recount(self, asked: Recount, _: memoryview) -> list[Totals]:
        parts = recounting.by_partition(await self._keys(asked.piece), asked.piece.span)
        return await self._shelf.work(
            lambda: [Totals(*recounting.totals(own, asked.epochs)) for own in parts]
        )

    async def _live_ids(self, asked: LiveIds, _: memoryview) -> WithBulk[None]:
        keys = segment.join(await self._keys(asked.piece))
        ids = await self._shelf.work(recounting.live_ids, keys, asked.before, asked.fingerprints)
        return WithBulk(None, [await self._shelf.work(encode_table, ids)])

    async def _extents(self, piece: Piece, _: memoryview) -> dict[int, Extent]:
        def extent(keys: pa.Table) -> Extent:
            epochs, tombstones = keys[segment.EPOCH].to_numpy(), np.count_nonzero(keys[segment.DELETED])
            return Extent(int(epochs.min()), int(epochs.max()), len(keys), int(tombstones))

        parts = enumerate(recounting.by_partition(await self._keys(piece), piece.span), piece.span.first)
        return await self._shelf.work(lambda: {index: extent(keys) for index, keys in parts if len(keys)})

    async def _keys(self, piece: Piece) -> list[pa.Table]:
        sections = await self._shelf.read(piece.segments, (segment.KEYS_SECTION,))

        def cut() -> list[pa.Table]:
            pairs = zip(sections, piece.segments, strict=True)
            return [
                piece.span.cut(segment.with_widths(decode_table(keys), file.size)) for (keys,), file in pairs
            ]

        return await self._shelf.work(cut)
