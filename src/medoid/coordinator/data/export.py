"""A snapshot's rows, one partition after another."""

from collections.abc import AsyncIterator, Iterable

import pyarrow as pa

from medoid.coordinator.data.snapshots import Snapshot, Snapshots
from medoid.errors import NotFound, Unavailable
from medoid.net.peers import Peers
from medoid.protocol.fetching import fetch_rows
from medoid.protocol.files import PartitionRef
from medoid.rows.origins import labelled
from medoid.rows.schema import HASH

_TABLE_BYTES = 16 << 20
_LEAST_MEMORY = 16 << 20


def export_memory(partitions: Iterable[PartitionRef]) -> int:
    """About what an export holds at a time: one partition's rows as they arrive, with every attribute."""
    sizes = (2 * each.size + 8 * each.rows * len(each.schema.attributes) for each in partitions)
    return max(_LEAST_MEMORY, *sizes)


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
        share = await fetch_rows(peers, located[index].wanted)
        share = labelled(share.drop_columns(HASH), snapshot.schema.origins)
        step = max(1, share.num_rows * _TABLE_BYTES // max(share.nbytes, 1))
        for start in range(0, max(share.num_rows, 1), step):
            yield share[start : start + step]
