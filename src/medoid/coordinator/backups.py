"""Backing up the catalog, and restoring it.

The catalog only points to files, and the files it points to are replaced all the time. So a backup also
leaves a hold: a list of its files, which garbage collection spares.
"""

import asyncio
import contextlib
import secrets
import time
from typing import NamedTuple

from msgspec.structs import replace

from medoid.api.operations import HeldBackup, HeldBackups, MakeBackup, Restored, RestoreOptions, some_of
from medoid.catalog import backups, foreign
from medoid.catalog.backups import LEAP, RESTORE, Backup, Progress, Saved
from medoid.catalog.clock import Time, setting
from medoid.catalog.data import BATCHES, BLOBS, COLLECTIONS, File
from medoid.catalog.foreign import ABANDONED
from medoid.catalog.holds import HOLDS, UNKNOWN, Holds, backup_id, encode_hold
from medoid.catalog.mends import Mend, mend_kind, mend_name
from medoid.catalog.purges import UNHELD
from medoid.catalog.tokens import Tokens
from medoid.coordinator.data.plane import Data
from medoid.coordinator.data.whereabouts import Whereabouts, identify, whereabouts
from medoid.coordinator.steward.garbage import grace
from medoid.coordinator.steward.held import read_mend
from medoid.errors import Conflict, NotFound, Unavailable

_HOLD_WITHIN = 2 / 3  # of the grace
_ATTEMPTS = 3


class _Whole(NamedTuple):
    """A collection of a backup, whose files have all been found."""

    saved: Saved
    """After any purges, and pointing to where the files are now."""
    names: set[str]
    """Of those files."""
    mend: Mend
    mend_file: File | None


class Backups:
    def __init__(self, data: Data) -> None:
        self._data = data
        self._etcd = data.context.etcd
        self._holds = Holds(self._etcd)

    async def make(self, asked: MakeBackup) -> bytes:
        """A backup that holds every write acknowledged before this call."""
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
            )
            files = await self._names(backup.collections)
            await self._hold(HeldBackup(id=backup.id, left=asked.keep), files)
            if time.monotonic() - began < _HOLD_WITHIN * grace(sum(map(len, files.values()))):
                if (await whereabouts(self._data.context)).keys() >= set().union(*files.values()):
                    await self._holds.mark_whole(backup.id)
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
        if catalog not in await self._other_catalogs() | await foreign.abandoned(self._etcd):
            raise NotFound(f"no running node holds the files of another catalog called {catalog}")
        await self._etcd.txn((), [ABANDONED.put(catalog, True)])

    async def restore(self, file: bytes, options: RestoreOptions) -> Restored:
        backup = backups.decode(file)
        request, clock = options.request_id or secrets.token_hex(8), self._data.clock
        if backup.time.catalog in await foreign.abandoned(self._etcd):
            raise Conflict(f"this backup's catalog, {backup.time.catalog}, has been abandoned")
        places, whole, lost = await whereabouts(self._data.context), [], []
        for saved in backup.collections:
            if located := await self._locate(backup.id, saved, places):
                whole.append(located)
            else:
                lost.append(saved.collection.name)
        if lost and not options.skip_lost:
            raise Conflict(
                f"no running node has all the files of {some_of(lost)}: start every node and try "
                "again, or leave such collections out with --skip-lost"
            )
        await clock.refresh()
        progress = await backups.begin_restore(self._etcd, backup, clock.time.catalog)
        if progress.record.finished_by is None:
            guard = RESTORE.unchanged(progress)
            for each in whole:
                await backups.write_collection(self._etcd, each.saved, guard)
            for hashed, info in backup.tokens.items() if options.with_tokens else ():
                await Tokens(self._etcd).add(hashed, info)
            # This may be the wrong backup, so the others stay usable for a while.
            hold = HeldBackup(id=backup.id, left=backup.keep, saved=True, whole=True, restored=True)
            files = {each.mend.uid: each.names - each.mend.held(frozenset()) for each in whole}
            writers = {backup.time.catalog, *(foreign.writer(name) for each in whole for name in each.names)}
            found = {name for name in places if foreign.writer(name) in writers}
            await self._hold(hold, files | {UNKNOWN: found.difference(*files.values())})
            mends = {mend_name(backup.id, each.mend.uid): each.mend_file for each in whole}
            await self._etcd.in_batches((BLOBS.put(key, to) for key, to in mends.items() if to), [guard])
            # Taking on the old catalog's name lets garbage collection at its files, so that comes last.
            now = int(backup.time.now) + LEAP
            # Seals begin before it, in this restore as in earlier ones, and name their files after the empty
            # catalog. Those files stay while they are listed, and the floor keeps more from being listed.
            stand_ins = {clock.time.catalog, *writers} - {backup.time.catalog}
            finish = [
                *setting(Time(backup.time.catalog, now, now, now)),
                *(ABANDONED.put(name, True) for name in stand_ins),
                RESTORE.put("", Progress(backup.id, request)),
            ]
            await self._etcd.txn([guard], finish)
        elif progress.record.finished_by != request:
            raise backups.in_use()
        await asyncio.sleep(2)  # until every coordinator has read the new clock
        return Restored(
            created=backup.created, collections=[each.saved.collection.name for each in whole], lost=lost
        )

    async def _files(self, saved: Saved) -> list[File]:
        collection = saved.collection
        layout = await self._data.layouts.load(collection.uid, saved.head, collection.partitions)
        segments = [segment.file for partition in layout.partitions for segment in partition.segments]
        return [*filter(None, [saved.head.layout]), *saved.blobs.values(), *segments]

    async def _names(self, collections: list[Saved]) -> dict[str, set[str]]:
        """Of each collection's files, by its uid."""
        parts = zip(collections, await asyncio.gather(*map(self._files, collections)), strict=True)
        return {saved.collection.uid: {file.name for file in files} for saved, files in parts}

    async def _hold(self, backup: HeldBackup, files: dict[str, set[str]]) -> None:
        await self._holds.add(backup)
        await self._data.blobs.put(HOLDS + backup.id, encode_hold(files))

    async def _catalog(self) -> str:
        await self._data.clock.refresh()
        return self._data.clock.time.catalog

    async def _other_catalogs(self) -> set[str]:
        found = foreign.catalogs_with_rows(await whereabouts(self._data.context))
        return found - {await self._catalog()} - await foreign.abandoned(self._etcd)

    async def _locate(self, backup: str, saved: Saved, places: Whereabouts) -> _Whole | None:
        """With its latest mend that is whole. A later one that is not was never committed."""
        uid, mends = saved.collection.uid, list[tuple[Mend, File | None]]()
        for name in [name for name in places if f"-{mend_kind(backup, uid)}-" in name]:
            with contextlib.suppress(Unavailable, ValueError):
                file = await identify(self._data.context, name, places[name])
                mend = await read_mend(self._data.replicas, file)
                mends += [(mend, file)] * ((mend.backup, mend.uid) == (backup, uid))
        mends.sort(key=lambda found: (-found[0].number, found[1] and found[1].name))
        for mend, source in [*mends, (Mend(backup=backup, uid=uid), None)]:
            now = backups.mended(saved, mend)
            now.head = replace(now.head, layout=now.head.layout and places.moved(now.head.layout))
            now.blobs = {key: places.moved(file) for key, file in now.blobs.items()}
            if now.head.layout is None or now.head.layout.name in places:
                names = {file.name for file in await self._files(now)}
                if names <= places.keys():
                    return _Whole(now, names, mend, source)
        return None
