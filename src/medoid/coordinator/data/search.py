"""Finding the snapshots and segments that hold some IDs."""

import asyncio
from collections import Counter
from collections.abc import Callable, Mapping, Sequence
from typing import Generic, NamedTuple, TypeVar

import numpy as np
import pyarrow as pa

from medoid.catalog.data import Collection
from medoid.catalog.layout import Partition
from medoid.coordinator.data.layouts import Layouts
from medoid.coordinator.data.replicas import Replicas
from medoid.net.hedging import Hedges
from medoid.net.loops import all_of
from medoid.net.peers import Peers
from medoid.net.wire import M, Rpc
from medoid.protocol.fetching import ask_holders
from medoid.protocol.files import LIFETIMES, FileRef
from medoid.rows.ipc import encode_table
from medoid.rows.placement import arrange, partition_offsets
from medoid.rows.schema import HASH, ID

_AT_ONCE = 128
A = TypeVar("A")


class Found(NamedTuple, Generic[A]):
    index: int  # type: ignore[assignment]
    partition: Partition
    wanted: pa.Table
    """The IDs that belong there."""
    answer: A


def live_at(changes: Mapping[int, int], epochs: Sequence[int]) -> list[int]:
    """The count at each of the epochs, given by how much each epoch changed it."""
    when = sorted(changes)
    live = np.cumsum([0, *(changes[epoch] for epoch in when)])
    return live[np.searchsorted(when, epochs, "right")].tolist()


class Search:
    def __init__(self, peers: Peers, replicas: Replicas, layouts: Layouts) -> None:
        self._peers = peers
        self._replicas = replicas
        self._layouts = layouts

    async def count_at(self, collection: Collection, ids: pa.Array, epochs: Sequence[int]) -> list[int]:
        """How many of the IDs are live at each snapshot's epoch, from one pass over their versions."""
        wanted, _ = await asyncio.to_thread(arrange, pa.table({ID: ids}), 1, collection.placement_key)
        changes: Counter[int] = Counter()
        for found in await self.ask(collection, wanted, LIFETIMES, lambda files: files):
            changes.update(found.answer)
        return live_at(changes, epochs)

    async def ask(
        self,
        collection: Collection,
        wanted: pa.Table,
        rpc: Rpc[M, A],
        message: Callable[[list[FileRef]], M],
    ) -> list[Found[A]]:
        """Send `message(its segments)` to a holder of each partition that may have some of the sorted IDs."""
        head = await self._layouts.head(collection)
        layout = await self._layouts.load(collection.uid, head.record, collection.partitions)
        offsets = partition_offsets(wanted[HASH].to_numpy(), len(layout.partitions))
        turns, hedges = asyncio.Semaphore(_AT_ONCE), Hedges(8)

        async def search(index: int) -> Found[A]:
            partition = layout.partitions[index]
            files = [self._replicas.ref(segment.file) for segment in partition.segments]
            async with turns:
                ids = wanted[offsets[index] : offsets[index + 1]]
                bulk = [encode_table(ids)]
                what = f"partition {index}"
                answer, _ = await ask_holders(self._peers, files, rpc, message(files), hedges, what, bulk)
            return Found(index, partition, ids, answer)

        indexes = np.flatnonzero(np.diff(offsets)).tolist()
        return await all_of(search(at) for at in indexes if layout.partitions[at].segments)
