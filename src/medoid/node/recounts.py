"""The node's answers from segments' keys, after a loss or for upkeep."""

import numpy as np
import pyarrow as pa
from aiohttp import web

from medoid.net.server import serve
from medoid.net.wire import WithBulk
from medoid.node.reading import from_keys
from medoid.node.shelf import Shelf
from medoid.protocol.files import Piece
from medoid.protocol.recounts import (
    EXTENTS,
    HIDDEN,
    LIVE_IDS,
    OUTDATED,
    RECOUNT,
    Extent,
    LiveIds,
    Recount,
    Totals,
)
from medoid.rows.ipc import encode_table
from medoid.rows.placement import partition_of
from medoid.rows.schema import HASH
from medoid.storage import recounting, segment
from medoid.storage.part_origins import import_in


class Recounts:
    def __init__(self, shelf: Shelf) -> None:
        self._shelf = shelf

    def add_routes(self, app: web.Application) -> None:
        serve(app, RECOUNT, self._recount)
        serve(app, HIDDEN, self._hidden)
        serve(app, LIVE_IDS, self._live_ids)
        serve(app, OUTDATED, self._outdated)
        serve(app, EXTENTS, self._extents)

    async def _recount(self, asked: Recount, _: memoryview) -> list[Totals]:
        def count(keys: list[pa.Table]) -> list[Totals]:
            parts = recounting.by_partition(keys, asked.piece.span)
            return [Totals(*recounting.totals(own, asked.epochs)) for own in parts]

        return await from_keys(self._shelf, asked.piece, count)

    async def _hidden(self, asked: Recount, _: memoryview) -> list[float]:
        return await from_keys(
            self._shelf, asked.piece, lambda keys: segment.hidden_shares(keys, asked.epochs)
        )

    async def _live_ids(self, asked: LiveIds, _: memoryview) -> WithBulk[None]:
        def ids(keys: list[pa.Table]) -> pa.Buffer:
            found = recounting.live_ids(segment.join(keys), asked.before, asked.fingerprints, asked.since)
            return encode_table(found)

        return WithBulk(None, [await from_keys(self._shelf, asked.piece, ids)])

    async def _outdated(self, piece: Piece, _: memoryview) -> WithBulk[None]:
        return WithBulk(None, [await from_keys(self._shelf, piece, recounting.outdated_by_last)])

    async def _extents(self, piece: Piece, _: memoryview) -> dict[int, Extent]:
        def extent(keys: pa.Table) -> Extent:
            epochs, tombstones = keys[segment.EPOCH].to_numpy(), np.count_nonzero(keys[segment.DELETED])
            turn = import_in(keys[segment.ORIGIN][0].as_py())
            return Extent(int(epochs.min()), int(epochs.max()), len(keys), int(tombstones), turn)

        def extents(keys: list[pa.Table]) -> dict[int, Extent]:
            places = partition_of(keys[0][HASH].to_numpy(), piece.span.partitions)
            found = zip(
                *(each.tolist() for each in np.unique(places, return_index=True, return_counts=True)),
                strict=True,
            )
            return {index: extent(keys[0].slice(first, count)) for index, first, count in found}

        return await from_keys(self._shelf, piece, extents)
