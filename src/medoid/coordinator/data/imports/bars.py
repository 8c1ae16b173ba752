"""Keeping an import of files from undoing a purge that came after its beginning.

Such a purge leaves a *bar*: digests of its IDs, which that import's writes then leave out.
"""

import asyncio
import contextlib
import math
from collections.abc import AsyncIterator
from functools import partial
from typing import NamedTuple

from medoid.catalog.data import BLOBS, IMPORTS, Collection, Import
from medoid.catalog.etcd import Compare, Etcd, Op
from medoid.catalog.layout import digest_of
from medoid.catalog.purges import BAR_FILES, BAR_KIND, BARS, Bar, Purge
from medoid.catalog.tables import Stored
from medoid.coordinator.data.cache import Cache
from medoid.coordinator.data.imports.reruns import cannot_resume
from medoid.coordinator.data.imports.service import import_id_of, still_writing
from medoid.coordinator.data.replicas.blobs import Blobs
from medoid.coordinator.data.replicas.files import Replicas
from medoid.errors import Conflict, Unavailable
from medoid.storage.barred import DIGEST_BYTES, Ids, digests_of, may_bar

MAX_BARRED = 4_000_000  # IDs, since each part is checked in memory


class Barred(NamedTuple):
    """What an import may not write, as of some moment."""

    bars: dict[str, bytes]
    still_all: Compare

    @property
    def digests(self) -> bytes:
        return b"".join(self.bars.values())

    def may_add(self, to: "Barred", prints: bytes) -> bool:
        """Whether it may bar more of the IDs with these fingerprints."""
        return any(may_bar(digests, prints) for key, digests in self.bars.items() if key not in to.bars)


async def check_room(store: Etcd, collection: Collection, ids: int) -> None:
    if not (unfinished := await _of_files(store, collection)):
        return
    held = await BARS.scan(store, collection.uid + "/")
    if ids + sum(each.record.ids for each in held if each.record.binds(unfinished[0].number)) > MAX_BARRED:
        name = import_id_of(collection, unfinished[0])
        raise Conflict(
            f"at most {MAX_BARRED:,} IDs can be purged while import {name} is unfinished: finish or abandon "
            "that import, and purge again"
        )


@contextlib.asynccontextmanager
async def barring(
    store: Etcd, blobs: Blobs, collection: Collection | None, key: str, ids: Ids, before: float = math.inf
) -> AsyncIterator[tuple[list[Compare], list[Op]]]:
    """What the transaction must also do that commits the purge with this key."""
    if not (collection and (unfinished := await _of_files(store, collection, before))):
        yield [], []
        return
    digests = await asyncio.to_thread(digests_of, ids, collection.placement_key)
    async with blobs.staged({BAR_FILES + key: digests}, BAR_KIND) as (in_time, named):
        yield in_time, [BARS.put(key, Bar(unfinished[-1].number, len(ids))), *named]


async def bar_earlier(
    store: Etcd, blobs: Blobs, annotation: Collection, purge: Stored[Purge], ids: Ids
) -> None:
    """Bar the IDs of its parent's purge from those of the annotation's imports that began before that."""
    key = f"{annotation.uid}/{digest_of(purge.key, purge.created)[:16]}"
    if not (len(ids) and await _of_files(store, annotation, purge.created)) or await BARS.get(store, key):
        return
    await check_room(store, annotation, len(ids))
    async with barring(store, blobs, annotation, key, ids, purge.created) as (in_time, ops):
        if not (await store.txn(in_time, ops)).succeeded:
            raise Unavailable("the digests for its unfinished imports came too late")


async def _of_files(store: Etcd, collection: Collection, before: float = math.inf) -> list[Import]:
    """The unfinished ones that began before that revision."""
    unfinished = await IMPORTS.scan(store, collection.uid + "/")
    found = [each.record for each in unfinished if each.record.plan and each.created < before]
    return sorted(found, key=lambda each: each.number)


class Bars:
    def __init__(self, store: Etcd, replicas: Replicas) -> None:
        self._etcd = store
        self._replicas = replicas
        self._digests: Cache[bytes] = Cache(2 * MAX_BARRED * DIGEST_BYTES, lambda its: len(its) + 256)

    async def on(self, collection: Collection, running: Stored[Import]) -> Barred:
        async def read(key: str) -> bytes:
            if blob := await BLOBS.get(self._etcd, BAR_FILES + key):
                return bytes(await self._replicas.read(blob.record))
            await still_writing(self._etcd, collection, import_id_of(collection, running.record))
            raise cannot_resume(
                collection, running, "it is no longer known which of its rows have been purged"
            )

        found = await BARS.scan(self._etcd, under := collection.uid + "/")
        keys = [each.key for each in found if each.record.binds(running.record.number)]
        return Barred(
            {key: await self._digests.get(key, partial(read, key)) for key in keys},
            BARS.none_under(under, written_after=max((each.revision for each in found), default=0)),
        )
