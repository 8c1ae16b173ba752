"""Keeping a purged row out for as long as a followed table has it.

A purge's bar binds each table's imports until one of them commits. That one leaves a bar of the table's own,
without the IDs that its version is known to lack.
"""

import asyncio
from collections.abc import Sequence

from msgspec import UNSET
from xxhash import xxh3_64_hexdigest

from medoid.catalog.data import Collection, Import, Receipt
from medoid.catalog.etcd import Etcd
from medoid.catalog.purges import BAR_FILES, BAR_KIND, BARS, Bar
from medoid.catalog.tables import Stored
from medoid.coordinator.data.imports.bars import Bars
from medoid.coordinator.data.replicas.blobs import Blobs
from medoid.coordinator.data.replicas.files import Replicas
from medoid.errors import Unavailable
from medoid.storage.barred import DIGEST_BYTES, still_barred


class TableBars:
    def __init__(self, store: Etcd, blobs: Blobs, replicas: Replicas) -> None:
        self._etcd = store
        self._blobs = blobs
        self._bars = Bars(store, replicas)

    async def carry_on(
        self, collection: Collection, running: Stored[Import], parts: Sequence[Receipt], skips: bool
    ) -> None:
        """Before the commit. If that fails, the new bar only repeats what others say."""
        turn, plan = running.record.number, running.record.plan
        if not (plan and plan.table):
            return
        found = (await self._bars.on(collection, running)).bars.values()
        earlier = [its for bar, its in found if bar.last_import < turn and not bar.columns]
        met = [each.barred for each in parts if each.rows]
        is_whole = not (plan.table.adds_to or skips or UNSET in met)
        prints = b"".join(each or b"" for each in met) if is_whole else None
        if not (earlier and (digests := await asyncio.to_thread(still_barred, b"".join(earlier), prints))):
            return
        key = f"{running.key}-{xxh3_64_hexdigest(digests)}"
        bar = Bar(turn, len(digests) // DIGEST_BYTES, table=plan.table.new.key)
        async with self._blobs.staged({BAR_FILES + key: digests}, BAR_KIND) as (in_time, named):
            if not (await self._etcd.txn(in_time, [BARS.put(key, bar), *named])).succeeded:
                raise Unavailable("the digests of the table's purged IDs came too late")
