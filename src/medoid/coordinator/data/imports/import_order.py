"""Keeping a purge from undoing the order of an import's parts.

A late part loses to a higher one only because that one's versions are stored, and a purge erases those.
An import of files needs no such care, since it is barred from the purged IDs.
"""

import asyncio
import itertools

import numpy as np
import pyarrow as pa

from medoid.catalog.data import IMPORTS, PARTS, Collection, File, Import
from medoid.catalog.purges import EVERY_EPOCH
from medoid.catalog.tables import Stored
from medoid.coordinator.context import Context
from medoid.coordinator.data.imports.bars import check_room
from medoid.coordinator.data.imports.service import import_id_of
from medoid.coordinator.data.layouts import Layouts
from medoid.coordinator.data.replicas.files import Replicas
from medoid.coordinator.data.search import Search
from medoid.coordinator.data.writes.sealer import Sealer
from medoid.errors import Conflict
from medoid.net.loops import all_of
from medoid.protocol.fetching import fetch
from medoid.rows.ipc import decode_table
from medoid.storage.part_origins import import_in, origin_of, part_in
from medoid.storage.segment import KEYS_SECTION, ORIGIN, to_purge

_FETCHED_AT_ONCE = 4


class ImportOrder:
    def __init__(
        self, context: Context, replicas: Replicas, layouts: Layouts, sealer: Sealer, search: Search
    ) -> None:
        self._context = context
        self._replicas = replicas
        self._layouts = layouts
        self._sealer = sealer
        self._search = search

    async def check_purge(self, collection: Collection, wanted: pa.Table) -> None:
        """Refuses if an unfinished import wrote any of the IDs in a part that a missing one comes before."""
        await check_room(self._context.etcd, collection, len(wanted))
        unfinished = await IMPORTS.scan(self._context.etcd, collection.uid + "/")
        if not (gaps := await self._first_gaps(collection, [it for it in unfinished if not it.record.plan])):
            return
        head = await self._sealer.seal(collection)
        layout = await self._layouts.load(collection.uid, head.record, collection.partitions)
        found = (await self._search.trace(layout, wanted, EVERY_EPOCH, set())).files
        turns = asyncio.Semaphore(_FETCHED_AT_ONCE)

        async def check(file: File) -> None:
            async with turns:
                (section,) = await fetch(self._context.peers, self._replicas.ref(file), (KEYS_SECTION,))
            keys = decode_table(section)
            origins = keys[ORIGIN].to_numpy()[to_purge(keys, found[file.name], EVERY_EPOCH)]
            for name, gap in gaps.items():
                if np.any((part_in(origins) > part_in(gap)) & (import_in(origins) == import_in(gap))):
                    raise Conflict(
                        f"the unfinished import {name} wrote some of these rows, and may yet bring older "
                        "versions of them: finish or abandon that import, and purge again"
                    )

        await all_of(check(segment.file) for segment, _ in layout.stored() if segment.file.name in found)

    async def _first_gaps(self, collection: Collection, unfinished: list[Stored[Import]]) -> dict[str, int]:
        """For each import that lacks a part below one that has landed, the origin of the first such."""
        store, gaps = self._context.etcd, {}
        for each in unfinished:
            if each.record.fingerprint == collection.request_id:  # a `--save-as`, which has each ID once
                continue
            landed = {int(part.key.rpartition("/")[2]) for part in await PARTS.scan(store, each.key + "/")}
            if (gap := next(part for part in itertools.count() if part not in landed)) < len(landed):
                gaps[import_id_of(collection, each.record)] = origin_of(each.record.number, gap)
        return gaps
