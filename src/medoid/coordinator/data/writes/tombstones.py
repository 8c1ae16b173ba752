"""The room that a delete takes. While an import is open, each deleted ID is kept, even if no row had it."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from medoid.catalog.data import IMPORTS, Collection
from medoid.catalog.etcd import Etcd
from medoid.coordinator.data.quota import Quota
from medoid.coordinator.data.search import Search
from medoid.coordinator.data.writes.sealer import Sealer

_KEY_BYTES = 33  # of a tombstone, beside its ID
_LEAST_VALUE_BYTES = 2


class Tombstones:
    def __init__(self, store: Etcd, quota: Quota, sealer: Sealer, search: Search) -> None:
        self._etcd = store
        self._quota = quota
        self._sealer = sealer
        self._search = search

    async def bytes_added(self, collection: Collection, ids: pa.Array) -> int:
        """At most. For a team without that room, less what the rows free, so that it can delete some."""
        if (
            not collection.turn
            or (await self._etcd.txn([IMPORTS.none_under(collection.uid + "/")], ())).succeeded
        ):
            return 0
        if self._quota.has_room(collection.owner, rows=(most := ids.nbytes + _KEY_BYTES * len(ids))):
            return most
        ids, head = pc.unique(ids), (await self._sealer.seal(collection)).record
        (found,) = await self._search.count_at(collection, ids, [head.epoch])
        is_text = collection.schema.id_type == "string"
        sizes = np.sort(pc.binary_length(ids).to_numpy()) if is_text else np.zeros(len(ids), int)
        absent = int(sizes[found:].sum()) + (8 + _KEY_BYTES) * (len(ids) - found)
        return max(absent - found * _LEAST_VALUE_BYTES * collection.schema.dim, 0)
