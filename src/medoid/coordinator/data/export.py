"""A snapshot's rows, one partition after another."""

import asyncio
from collections.abc import AsyncIterator, Iterable

import pyarrow as pa

from medoid.coordinator.data.snapshots import Snapshot, Snapshots
from medoid.errors import NotFound, Unavailable
from medoid.net.loops import all_of
from medoid.net.peers import Peers
from medoid.protocol.fetching import fetch, fetch_rows
from medoid.protocol.files import PartitionRef
from medoid.rows.origins import labelled
from medoid.rows.schema import HASH
from medoid.storage.segment import read_segment, share_of, within

_TABLE_BYTES = 16 << 20
_LEAST_MEMORY = 16 << 20


def export_memory(partitions: Iterable[PartitionRef]) -> int:
    """About what an export holds at a time: one partition's segments, and its rows with every attribute."""
    sizes = (2 * each.size + 8 * each.rows * len(each.schema.attributes) for each in partitions)
    return max(_LEAST_MEMORY, *sizes)


async def _share(peers: Peers, partition: PartitionRef) -> pa.Table:
    piece, *others = partition.pieces
    if others:
        return await fetch_rows(peers, partition.wanted)
    segments = [read_segment(read) for read in await all_of(fetch(peers, file) for file in piece.segments)]
    return await asyncio.to_thread(share_of, within(segments, piece.span), partition.epoch, partition.schema)


async def export_rows(
    peers: Peers, snapshots: Snapshots, snapshot: Snapshot, partitions: Iterable[int]
) -> AsyncIterator[pa.Table]:
    """At least one table for each partition, even if it is empty.

    Files never change. So if the snapshot is deleted or retired meanwhile, or the catalog is out of reach,
    the rows still come from where they last were, for as long as those files stay.
    """
    located: list[PartitionRef] = []
    for index in partitions:
        try:
            located = await snapshots.partitions(snapshot)  # a slow reader outlasts replaced files
        except (NotFound, Unavailable):
            if not located:
                raise
        share = await _share(peers, located[index])
        share = labelled(share.drop_columns(HASH), snapshot.schema.origins)
        step = max(1, share.num_rows * _TABLE_BYTES // max(share.nbytes, 1))
        for start in range(0, max(share.num_rows, 1), step):
            yield share[start : start + step]
