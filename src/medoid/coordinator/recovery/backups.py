"""Backing up the catalog.

The catalog only points to files, and the files it points to are replaced all the time. So a backup also
leaves a hold: a list of its files, which garbage collection spares.
"""

import asyncio
import contextlib
import secrets
import time
from collections import defaultdict
from itertools import chain

from msgspec.structs import replace

from medoid.api.operations import Abandoned, HeldBackup, HeldBackups, MakeBackup
from medoid.catalog import backups, foreign
from medoid.catalog.backups import Backup, Saved
from medoid.catalog.data import BATCHES, BLOBS, COLLECTIONS, File
from medoid.catalog.etcd import Outdated
from medoid.catalog.fallbacks import FALLBACKS
from medoid.catalog.foreign import ABANDONED
from medoid.catalog.holds import HOLDS, UNSAVED, Holds, backup_id, encode_hold
from medoid.catalog.kept_jobs import KeptJobs
from medoid.catalog.layout import digest_of
from medoid.catalog.mends import MENDS
from medoid.catalog.purges import UNHELD
from medoid.catalog.tokens import Tokens
from medoid.coordinator import upgrade
from medoid.coordinator.data.fencing import location as recovery
from medoid.coordinator.data.fencing.generations import CONFIRMED_FOR, take_over
from medoid.coordinator.data.fencing.whereabouts import whereabouts
from medoid.coordinator.data.plane import Data
from medoid.coordinator.recovery.lost_catalogs import lost_catalogs, may_outlive_abandon
from medoid.coordinator.upkeep.garbage import grace
from medoid.coordinator.upkeep.held import HeldFiles
from medoid.errors import Conflict, NotFound, Unavailable

_HOLD_WITHIN = 2 / 3  # of the grace
_ATTEMPTS = 3
_MARK_DIGITS = 12  # in a backup's ID, which tell whose request it was


class _TooSlow(Unavailable):
    """Files may have been deleted before the hold named them."""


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

    async def make(self, asked: MakeBackup, automatic: bool = False, request: str | None = None) -> bytes:
        """A backup that holds every write acknowledged before this call, or the first with that `request`."""
        await backups.no_restore(self._etcd)
        # A backup of the empty catalog would look like a good one, to whatever rotates the files.
        if others := await lost_catalogs(self._data):
            raise Conflict(f"no backup was made. {foreign.warning(min(others))}")
        mark = digest_of(request or secrets.token_hex())[:_MARK_DIGITS]
        for left in reversed(range(_ATTEMPTS)):
            try:
                content = await self._made(mark) or await self._attempt(asked, automatic, mark, bool(request))
                break
            except _TooSlow:
                if not left:
                    raise
            except Unavailable:  # as when another copy of the request has come first
                if content := await self._made(mark):
                    break
                raise
        await self._data.rolls.publish()
        return content

    async def _made(self, mark: str) -> bytes:
        """The backup that a copy of the request has made, if any."""
        for stored in await BLOBS.scan(self._etcd, UNSAVED):
            if mark in stored.key:
                return bytes(await self._data.replicas.read(stored.record))
        return b""

    async def _attempt(self, asked: MakeBackup, automatic: bool, mark: str, may_repeat: bool) -> bytes:
        unsealed = await self._seal()
        tokens, kept = Tokens(self._etcd), KeptJobs(self._etcd)
        await kept.read_ahead()
        await tokens.refresh()
        keep = max([asked.keep, *(each.left for each in await self._holds.held() if not each.automatic)])
        recovery = str(await self._data.rolls.location())
        began = time.monotonic()
        await self._data.clock.refresh()
        backup = Backup(
            id=backup_id(self._etcd.revision, (asked.request_id or "") + mark + secrets.token_hex(4)),
            created=time.time(),
            time=self._data.clock.time,
            collections=[],
            tokens=tokens.by_digest,
            keep=keep,
            recovery=recovery,
            nodes=list(self._data.context.members.nodes.values()),
            stand_ins=sorted(await foreign.abandoned(self._etcd)),
        )
        has_pieces = await upgrade.is_finished(self._data.context, to=8)
        await backups.read_into(self._etcd, backup, kept)
        for saved in backup.collections:
            saved.lacks_writes = saved.collection.uid in unsealed
            if not has_pieces:  # no purge of release 0.7.0 would search them
                for key in chain(*saved.pieces_by_job().values()):
                    del saved.blobs[key]
        needed = await asyncio.gather(*map(self._files_of, backup.collections))
        files = dict(zip(backup.label.epochs, map(set, needed), strict=True))
        entry = HeldBackup(id=backup.id, left=asked.keep, automatic=automatic, attempt=True)
        if await self._is_short_of_copies(backup):
            entry = replace(entry, weak=True)
        try:
            await self._hold(backup, entry, files)
            if time.monotonic() - began >= _HOLD_WITHIN * grace(sum(map(len, files.values()))):
                raise _TooSlow("the cluster is too slow just now to make a backup")
            # One that is chosen from now on releases this one, which can then not be chosen too.
            if await self._made(mark):
                raise Unavailable("another copy of this request has made the backup")
            is_known = not (unsealed or any(map(_lacks_segments, backup.collections, needed)))
            whole = is_known and (await whereabouts(self._data.context)).keys() >= set().union(*needed)
            content = backups.encode(backup)
            for_repeats = {UNSAVED + backup.id: content} if may_repeat else {}
            lease = await self._data.clock.window_lease(self._data.context.config.request_ttl)
            async with self._data.blobs.staged(for_repeats, lease=lease) as (in_time, named):
                await self._holds.choose(backup.id, mark, whole, in_time, named)
            return content
        except BaseException:
            # In a task of its own, since the request may have been answered, or its sender have left.
            with contextlib.suppress(Unavailable):
                await asyncio.shield(self._holds.withdraw(backup.id))
            raise

    async def _is_short_of_copies(self, backup: Backup) -> bool:
        """In an outage, or until its writes are repaired.

        Among the many files of rows some always lack a copy, so there only a fallback counts.
        """
        members = self._data.context.members
        kept = (file for saved in backup.collections for file in saved.blobs.values())
        usual = members.domains.safety(members.nodes)
        if members.are_too_few() or any(members.domains.safety(file.holders) < usual for file in kept):
            return True
        return any(each.record.bases for each in await FALLBACKS.scan(self._etcd))

    async def _seal(self) -> set[str]:
        """Returns the collections that a lost file keeps from it, by uid. The others are worth a backup."""
        waiting, unsealed = defaultdict[str, set[str]](set), set()
        for batch in await BATCHES.scan(self._etcd):
            waiting[batch.key.partition("/")[0]].add(batch.record.file.name)
        for stored in await COLLECTIONS.scan(self._etcd):
            if (uid := stored.record.uid) in waiting and not stored.record.stage_of:
                try:
                    with contextlib.suppress(NotFound):
                        await self._data.sealer.seal(stored.record)
                except Unavailable:
                    head = await self._data.layouts.head(stored.record)
                    files = await self._files_of(Saved(collection=stored.record, head=head.record))
                    if (await whereabouts(self._data.context)).keys() >= {*waiting[uid], *files}:
                        raise
                    unsealed.add(uid)
        return unsealed

    async def _files_of(self, saved: Saved) -> dict[str, File]:
        try:
            return await files_of(self._data, saved)
        except Unavailable:
            if not saved.head.layout or saved.head.layout.name in await whereabouts(self._data.context):
                raise
            return {file.name: file for file in (saved.head.layout, *saved.blobs.values())}

    async def held(self) -> HeldBackups:
        """`whole` is as of now."""
        ledger, broken = await self._holds.held(), set[str]()
        if ledger:
            broken = {stored.key.partition("/")[0] for stored in await UNHELD.scan(self._etcd)}
            broken |= await self._lacking_files()
        held = [replace(each, whole=False) if each.id in broken else each for each in ledger]
        return HeldBackups(catalog=await self._catalog(), backups=held)

    async def _lacking_files(self) -> set[str]:
        lists = await BLOBS.scan(self._etcd, HOLDS) + await BLOBS.scan(self._etcd, MENDS)
        needs = [(each.key.split("/")[1], frozenset([each.record.name])) for each in lists]
        with contextlib.suppress(Unavailable):  # one of the lists, which is then missed below
            held = await HeldFiles(self._etcd, self._data.replicas).read()
            needs += [(each.backup, each.files) for each in held if not each.is_guess]
        places = await whereabouts(self._data.context)
        return {backup for backup, names in needs if not names <= places.keys()}

    async def mark_saved(self, backup: str) -> HeldBackups:
        return HeldBackups(catalog=await self._catalog(), backups=await self._holds.mark_saved(backup))

    async def release(self, through: str | None, only_automatic: bool = False) -> None:
        await self._holds.release(through, only_automatic)

    async def abandon(self, catalog: str, is_stopped: bool = False) -> Abandoned:
        unrestored = await backups.no_restore(self._etcd)
        lost = await lost_catalogs(self._data)
        if owner := next((name for name in lost if catalog in lost[name] - {name}), None):
            raise Conflict(
                f"the files of {catalog} belong to catalog {owner}, whose backups may need them: restore "
                "that one, or abandon it"
            )
        if catalog not in lost and catalog not in await foreign.abandoned(self._etcd):
            raise NotFound(f"no running node holds the files of another catalog called {catalog}")
        stand_ins = sorted(lost.get(catalog, set()) - {catalog})
        context = self._data.context
        folder = await recovery.folder_of(context, catalog)
        if folder and not await recovery.is_of_this_cluster(context, folder):
            folder = None
        must_ask = catalog in lost and not is_stopped
        if must_ask and (causes := await may_outlive_abandon(self._data, [catalog, *stand_ins], folder)):
            raise Conflict(*causes)
        await take_over(context, [catalog, *stand_ins], in_location=folder is not None)
        # Its own name first, after which none of its backups is restored.
        try:
            await self._etcd.in_batches(
                (ABANDONED.put(name, True) for name in [catalog, *stand_ins]), [unrestored]
            )
        except Outdated:
            raise Conflict("a restore has begun meanwhile, so nothing was abandoned") from None
        if folder:
            await recovery.empty(folder)
        await asyncio.sleep(CONFIRMED_FOR)
        return Abandoned(None if folder else str(context.config.recovery.under(catalog)))

    async def _hold(self, backup: Backup, entry: HeldBackup, files: dict[str, set[str]]) -> None:
        """In one commit, since a hold with no entry is taken for a saved backup of release 0.1.0."""
        hold = {HOLDS + backup.id: encode_hold(backup.label, files)}
        async with self._data.blobs.staged(hold) as (in_time, named):
            await self._holds.add(entry, in_time, named)

    async def _catalog(self) -> str:
        await self._data.clock.refresh()
        return self._data.clock.time.catalog


def _lacks_segments(saved: Saved, files: dict[str, File]) -> bool:
    """Its layout was out of reach, though it may be back."""
    return bool(saved.head.rows) and not any("-segment-" in name for name in files)
