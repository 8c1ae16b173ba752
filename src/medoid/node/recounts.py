"""The node's answers about the segments which survive a loss."""

import numpy as np
import pyarrow as pa
from aiohttp import web

from medoid.net.server import serve
from medoid.net.wire import WithBulk
from medoid.node.shelf import Shelf
from medoid.protocol.files import FileRef, Piece
from medoid.protocol.recounts import EXTENT, LIVE_IDS, RECOUNT, Extent, LiveIds, Recount, Totals
from medoid.rows.ipc import decode_table, encode_table
from medoid.rows.placement import Span
from medoid.rows.schema import HASH
from medoid.storage import recounting, segment


class Recounts:
    def __init__(self, shelf: Shelf) -> None:
        self._shelf = shelf

    def add_routes(self, app: web.Application) -> None:
        serve(app, RECOUNT, self._recount)
        serve(app, LIVE_IDS, self._live_ids)
        serve(app, EXTENT, self._extent)

    async def _recount(self, asked: Recount, _: memoryview) -> Totals:
        return Totals(*await self._shelf.work(recounting.totals, await self._keys(asked.piece), asked.epochs))

    async def _live_ids(self, asked: LiveIds, _: memoryview) -> WithBulk[None]:
        keys = await self._keys(asked.piece)
        ids = await self._shelf.work(recounting.live_ids, keys, asked.before, asked.fingerprints)
        return WithBulk(None, [await self._shelf.work(encode_table, ids)])

    async def _extent(self, file: FileRef, _: memoryview) -> Extent:
        keys = await self._keys(Piece((file,), Span()))
        hashes, epochs = keys[HASH].to_numpy(), keys[segment.EPOCH].to_numpy()
        return Extent(
            hashes=(int(hashes[0]), int(hashes[-1])),
            epochs=(int(epochs.min()), int(epochs.max())),
            versions=len(keys),
            tombstones=int(np.count_nonzero(keys[segment.DELETED])),
        )

    async def _keys(self, piece: Piece) -> pa.Table:
        sections = await self._shelf.read(piece.segments, (segment.KEYS_SECTION,))

        def cut() -> pa.Table:
            pairs = zip(sections, piece.segments, strict=True)
            return segment.join(
                [
                    piece.span.cut(segment.with_widths(decode_table(keys), file.size))
                    for (keys,), file in pairs
                ]
            )

        return await self._shelf.work(cut)
