"""The delete that takes the place of a lost write."""

import asyncio

import numpy as np
import pyarrow as pa

from medoid.catalog.data import Batch, Collection, Head
from medoid.catalog.fallbacks import Write
from medoid.catalog.layout import Layout
from medoid.catalog.tables import Stored
from medoid.coordinator.data.plane import Data
from medoid.coordinator.data.recounts import Recounter
from medoid.coordinator.data.search import by_tablet
from medoid.coordinator.data.writes.epochs import Epochs
from medoid.net.loops import all_of
from medoid.protocol.fetching import fetch_many, fetch_slices
from medoid.rows.placement import Span
from medoid.rows.schema import HASH, ID
from medoid.storage.batch import read_piece, sections_for
from medoid.storage.part_origins import as_part, import_in
from medoid.storage.preparing import IdsToDelete, Shape, prepare
from medoid.storage.recounting import fingerprints, least_hashes
from medoid.storage.segment import ORIGIN


async def touched(
    data: Data, head: Head, layout: Layout, prints: bytes
) -> tuple[pa.ChunkedArray, set[int] | None]:
    """The IDs with those fingerprints that are live at the head's epoch, and the turns that imported them."""
    recounter = Recounter(data.context.peers, data.replicas)
    least = np.sort(least_hashes(prints))
    found = await all_of(
        recounter.live_ids(layout.tablets[at], head.epoch + 1, fingerprints(least[own]))
        for at, own in by_tablet(layout, least).items()
        if layout.tablets[at].segments
    )
    chunks = [chunk for each in found for chunk in each[ID].chunks]
    ids = pa.chunked_array(chunks, head.schema.arrow().field(ID).type)
    if not all(ORIGIN in each.column_names for each in found):  # a node of release 0.7.0 does not say
        return ids, None
    return ids, {int(it) for each in found for it in np.unique(import_in(as_part(each[ORIGIN].to_numpy())))}


async def prints_of(data: Data, write: Write) -> bytes:
    """The fingerprints of its IDs."""
    if (batch := write.batch) is None:
        return write.prints
    await data.replicas.know([batch.file])
    peers, file = data.context.peers, data.replicas.ref(batch.file)
    if batch.bulk:
        (rows,) = await fetch_slices(peers, {file: (Span(),)}, [HASH], file.size, True)
        return fingerprints(rows.lent(rows.rows_of(Span())).full[HASH].to_numpy())
    (sections,) = await fetch_many(peers, [file], sections_for(0, 0), file.size)
    return fingerprints(table[HASH].to_numpy()) if (table := read_piece(sections)) else b""


async def dropped_by(
    data: Data, collection: Collection, head: Head, delete: Stored[Batch], stamp: int
) -> int:
    """The rows that it would take in the next epoch. Only a seal knows which of them outrank it."""
    layout = await data.layouts.load(collection.uid, head)
    epochs = Epochs(data.context, data.clock, data.replicas, data.layouts)
    after = await epochs.seal_aside(collection, head, layout, [delete], stamp)
    return head.rows - sum(each.rows for each in after.tablets)


async def delete_of(
    data: Data, collection: Collection, head: Head, ids: pa.ChunkedArray, origin: int, stamp: int
) -> Batch:
    """With the lost write's origin, it spares the rows that outranked that."""
    shape = Shape(head.schema, collection.partitions, head.splits, collection.placement_key, True)
    prepared, packed = await asyncio.to_thread(prepare, IdsToDelete(ids), shape)
    assert packed
    file = await data.replicas.write_batch(collection.uid, packed, stamp)
    return Batch(
        file=file, bulk=prepared.bulk, splits=prepared.splits, origin=origin, stamp=stamp, kind=prepared.kind
    )
