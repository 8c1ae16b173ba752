"""Backing up the catalog.

The catalog only points to files, and the files it points to are replaced all the time. So a backup also
leaves a hold: a list of its files, which garbage collection spares.
"""

import asyncio
import contextlib
import secrets
import time

from msgspec.structs import replace

from medoid.api.operations import HeldBackup, HeldBackups, MakeBackup
from medoid.catalog import backups, foreign
from medoid.catalog.backups import Backup, Saved
from medoid.catalog.data import BATCHES, COLLECTIONS, File
from medoid.catalog.foreign import ABANDONED
from medoid.catalog.holds import HOLDS, Holds, backup_id, encode_hold
from medoid.catalog.purges import UNHELD
from medoid.catalog.tokens import Tokens
from medoid.coordinator.data.plane import Data
from medoid.coordinator.data.whereabouts import whereabouts
from medoid.coordinator.steward.garbage import grace
from medoid.errors import Conflict, NotFound, Unavailable

_HOLD_WITHIN = 2 / 3  # of the grace
_ATTEMPTS = 3


async def files_of(data: Data, saved: Saved) -> dict[str, File]:
    """Those that a backup needs for one collection, by name."""
    layout = await data.layouts.load(saved.collection.uid, saved.head, saved.collection.partitions)
    segments = [segment.file for segment, _ in layout.stored()]
    return {file.name: file for file in (saved.head.layout, *saved.blobs.values(), *segments) if file}


class Backups:
    def __init__(self, data: Data) -> None:
        self._data = data
        self._etcd = data.context.etcd
        self._holds = Holds(self._etcd)

    async def make(self, asked: MakeBackup) -> bytes:
        """A backup that holds every write acknowledged before this call."""
        await backups.no_restore(self._etcd)
        # A backup of the empty catalog would look like a good one, to whatever rotates the files.
        if others := await self._other_catalogs():
            raise Conflict(f"no backup was made. {foreign.warning(min(others))}")
        unsealed = {batch.key.partition("/")[0] for batch in await BATCHES.scan(self._etcd)}
        for stored in await COLLECTIONS.scan(self._etcd):
            if stored.record.uid in unsealed:
                with contextlib.suppress(NotFound):
                    await self._data.sealer.seal(stored.record)
        tokens = Tokens(self._etcd)
        await tokens.refresh()
        keep = max([asked.keep, *(each.left for each in await self._holds.held())])
        for _ in range(_ATTEMPTS):
            began = time.monotonic()
            await self._data.clock.refresh()
            backup = Backup(
                id=backup_id(self._etcd.revision, (asked.request_id or "") + secrets.token_hex(4)),
                created=time.time(),
                time=self._data.clock.time,
                collections=await backups.read_collections(self._etcd),
                tokens=tokens.by_digest,
                keep=keep,
                nodes=list(self._data.context.members.nodes.values()),
            )
            needed = await asyncio.gather(*(files_of(self._data, saved) for saved in backup.collections))
            files = dict(zip(backup.label.epochs, map(set, needed), strict=True))
            await self._hold(backup, asked.keep, files)
            if time.monotonic() - began < _HOLD_WITHIN * grace(sum(map(len, files.values()))):
                if (await whereabouts(self._data.context)).keys() >= set().union(*files.values()):
                    await self._holds.mark_whole(backup.id)
                await self._data.publish_roll()
                return backups.encode(backup)
        raise Unavailable("the cluster is too slow just now to make a backup")

    async def held(self) -> HeldBackups:
        given_up = {stored.key.partition("/")[0] for stored in await UNHELD.scan(self._etcd)}
        held = [
            replace(each, whole=False) if each.id in given_up else each for each in await self._holds.held()
        ]
        return HeldBackups(catalog=await self._catalog(), backups=held)

    async def mark_saved(self, backup: str) -> HeldBackups:
        return HeldBackups(catalog=await self._catalog(), backups=await self._holds.mark_saved(backup))

    async def release(self, through: str | None) -> None:
        await self._holds.release(through)

    async def abandon(self, catalog: str) -> None:
        unrestored = await backups.no_restore(self._etcd)
        if catalog not in await self._other_catalogs() | await foreign.abandoned(self._etcd):
            raise NotFound(f"no running node holds the files of another catalog called {catalog}")
        if not (await self._etcd.txn([unrestored], [ABANDONED.put(catalog, True)])).succeeded:
            raise Conflict("a restore has begun meanwhile, so nothing was abandoned")

    async def _hold(self, backup: Backup, left: int, files: dict[str, set[str]]) -> None:
        await self._holds.add(HeldBackup(id=backup.id, left=left))
        await self._data.blobs.put(HOLDS + backup.id, encode_hold(backup.label, files))

    async def _catalog(self) -> str:
        await self._data.clock.refresh()
        return self._data.clock.time.catalog

    async def _other_catalogs(self) -> set[str]:
        found = foreign.catalogs_with_rows(await whereabouts(self._data.context))
        return found - {await self._catalog()} - await foreign.abandoned(self._etcd)
