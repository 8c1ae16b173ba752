"""Backing up the catalog, and restoring it.

The catalog only points to files, and the files it points to are replaced all the time. So a backup also
leaves a hold: a list of its files, which garbage collection spares.
"""

import asyncio
import contextlib
import secrets
import time
from collections import defaultdict

import msgspec

from medoid.api.operations import MakeBackup, Restored, RestoreOptions, some_of
from medoid.catalog import backups
from medoid.catalog.backups import LEAP, RESTORE, Backup, Progress, Saved
from medoid.catalog.clock import Time, setting
from medoid.catalog.data import COLLECTIONS, File
from medoid.catalog.tokens import Tokens
from medoid.coordinator.data.plane import Data
from medoid.coordinator.steward.garbage import GRACE, HOLDS
from medoid.errors import Conflict, Error, NotFound, Unavailable
from medoid.node.config import NodeInfo
from medoid.node.file_calls import INVENTORY

_HOLD_WITHIN = GRACE * 2 / 3
_ATTEMPTS = 3


class Backups:
    def __init__(self, data: Data) -> None:
        self._data = data
        self._etcd = data.context.etcd

    async def make(self, asked: MakeBackup) -> bytes:
        """A backup that holds every write acknowledged before this call."""
        for stored in await COLLECTIONS.scan(self._etcd):
            with contextlib.suppress(NotFound):
                await self._data.sealer.seal(stored.record)
        tokens, request = Tokens(self._etcd), asked.request_id or secrets.token_hex(8)
        await tokens.refresh()
        for _ in range(_ATTEMPTS):
            began = time.monotonic()
            await self._data.clock.refresh()
            backup = Backup(
                id=f"{self._etcd.revision:016}-{request}",
                created=time.time(),
                time=self._data.clock.time,
                collections=await backups.read_collections(self._etcd),
                tokens=tokens.by_digest,
            )
            await self._hold(backup.id, backup.collections)
            if time.monotonic() - began < _HOLD_WITHIN:
                await self._release_all_but(asked.keep)
                return backups.encode(backup)
        raise Unavailable("the cluster is too slow just now to make a backup")

    async def release(self) -> None:
        await self._data.blobs.drop(HOLDS)

    async def restore(self, file: bytes, options: RestoreOptions) -> Restored:
        backup = backups.decode(file)
        request, clock = options.request_id or secrets.token_hex(8), self._data.clock
        whole, lost = await self._locate(backup)
        if lost and not options.skip_lost:
            raise Conflict(
                f"no running node has all the files of {some_of(lost)}: start every node and try "
                "again, or leave such collections out with --skip-lost"
            )
        await clock.refresh()
        progress = await backups.begin_restore(self._etcd, backup, clock.time.catalog)
        if progress.record.finished_by is None:
            guard = RESTORE.unchanged(progress)
            for saved in whole:
                await backups.write_collection(self._etcd, saved, guard)
            for hashed, info in backup.tokens.items() if options.with_tokens else ():
                await Tokens(self._etcd).add(hashed, info)
            # Taking on the old catalog's name lets garbage collection at its files, so that comes last.
            now = int(backup.time.now) + LEAP
            finish = [
                *setting(Time(backup.time.catalog, now, 0, now)),
                RESTORE.put("", Progress(backup.id, request)),
            ]
            await self._etcd.txn([guard], finish)
        elif progress.record.finished_by != request:
            raise backups.in_use()
        await asyncio.sleep(2)  # until every coordinator has read the new clock
        await self._hold(backup.id, whole)
        return Restored(
            created=backup.created, collections=[each.collection.name for each in whole], lost=lost
        )

    async def _files(self, saved: Saved) -> list[File]:
        collection = saved.collection
        layout = await self._data.layouts.load(collection.uid, saved.head, collection.partitions)
        segments = [segment.file for partition in layout.partitions for segment in partition.segments]
        return [*filter(None, [saved.head.layout]), *saved.blobs.values(), *segments]

    async def _hold(self, name: str, collections: list[Saved]) -> None:
        files = await asyncio.gather(*map(self._files, collections))
        await self._data.blobs.put(
            HOLDS + name, msgspec.json.encode([file.name for some in files for file in some])
        )

    async def _release_all_but(self, keep: int) -> None:
        # A request that ran twice left two holds, and its caller may have either backup.
        holds = sorted(await self._data.blobs.names(HOLDS), reverse=True)
        kept = list(dict.fromkeys(name.partition("-")[2] for name in holds))[:keep]
        for name in holds:
            if name.partition("-")[2] not in kept:
                await self._data.blobs.drop(name)

    async def _locate(self, backup: Backup) -> tuple[list[Saved], list[str]]:
        """The collections whose files all exist, pointing to where they are now; and the others' names."""
        holders = await self._holders()

        def moved(file: File) -> File:
            return msgspec.structs.replace(file, holders=tuple(holders[file.name]))

        whole, lost = [], []
        for saved in backup.collections:
            layout = saved.head.layout and moved(saved.head.layout)
            saved.head = msgspec.structs.replace(saved.head, layout=layout)
            saved.blobs = {key: moved(file) for key, file in saved.blobs.items()}
            has_layout = not layout or layout.holders
            if has_layout and all(holders[file.name] for file in await self._files(saved)):
                whole.append(saved)
            else:
                lost.append(saved.collection.name)
        return whole, lost

    async def _holders(self) -> dict[str, list[str]]:
        context, holders = self._data.context, defaultdict(list)

        async def ask(node: NodeInfo) -> None:
            with contextlib.suppress(Error):
                for name in (await context.peers.call(node.url, INVENTORY, "")).added:
                    holders[name].append(node.name)

        await context.members.refresh()
        await asyncio.gather(*map(ask, context.members.nodes.values()))
        return holders
