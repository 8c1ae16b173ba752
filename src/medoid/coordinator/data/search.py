"""Finding the snapshots that hold some IDs."""

import asyncio
from collections import Counter
from collections.abc import Sequence
from functools import partial

import numpy as np
import pyarrow as pa

from medoid.catalog.data import Collection
from medoid.coordinator.data.layouts import Layouts
from medoid.coordinator.data.replicas import Replicas
from medoid.net.hedging import Hedges
from medoid.net.loops import all_of
from medoid.net.peers import Peers
from medoid.protocol.files import LIFETIMES
from medoid.rows.ipc import encode_table
from medoid.rows.placement import arrange
from medoid.rows.schema import ID

_AT_ONCE = 128


class Search:
    def __init__(self, peers: Peers, replicas: Replicas, layouts: Layouts) -> None:
        self._peers = peers
        self._replicas = replicas
        self._layouts = layouts

    async def count_at(self, collection: Collection, ids: pa.Array, epochs: Sequence[int]) -> list[int]:
        """How many of the IDs are live at each snapshot's epoch, from one pass over their versions."""
        head = await self._layouts.head(collection)
        layout = await self._layouts.load(collection.uid, head.record, collection.partitions)
        wanted, offsets = await asyncio.to_thread(
            arrange, pa.table({ID: ids}), collection.partitions, collection.placement_key
        )
        changes: Counter[int] = Counter()
        turns, hedges = asyncio.Semaphore(_AT_ONCE), Hedges(8)

        async def search(index: int) -> None:
            if files := [self._replicas.ref(segment.file) for segment in layout.partitions[index].segments]:
                async with turns:
                    bulk = [encode_table(wanted[offsets[index] : offsets[index + 1]])]
                    urls = sorted(files[0].urls, key=lambda url: not self._peers.is_up(url))
                    attempts = (partial(self._peers.call, url, LIFETIMES, files, bulk) for url in urls)
                    changes.update(
                        await hedges.first_answer(attempts, 1, f"partition {index} cannot be searched")
                    )

        await all_of(map(search, np.flatnonzero(np.diff(offsets)).tolist()))
        when = sorted(changes)
        live = np.cumsum([0, *(changes[epoch] for epoch in when)])
        return live[np.searchsorted(when, epochs, "right")].tolist()
