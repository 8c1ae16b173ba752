"""Filling a new catalog from a backup. Every step can be taken again, if it is cut short."""

import asyncio
import secrets
from collections.abc import Iterator
from itertools import starmap
from typing import NamedTuple

import pyarrow as pa
from msgspec.structs import replace

from medoid.api.collections import Write
from medoid.api.operations import HeldBackup, Restored, RestoreOptions, some_of
from medoid.catalog import backups, foreign, records
from medoid.catalog.backups import LEAP, RESTORE, Backup, Progress, Saved
from medoid.catalog.clock import Time, setting
from medoid.catalog.data import BLOBS, COLLECTIONS, File
from medoid.catalog.etcd import Compare
from medoid.catalog.foreign import ABANDONED
from medoid.catalog.holds import HOLDS, UNKNOWN, Holds, encode_hold
from medoid.catalog.layout import Manifest, manifest_name
from medoid.catalog.mends import Mend, mend_name
from medoid.catalog.purges import ERASED_BY, EVERY_EPOCH, PURGES, Purge, ids_name
from medoid.catalog.tokens import Tokens
from medoid.coordinator.backups import files_of
from medoid.coordinator.data.plane import Data
from medoid.coordinator.data.whereabouts import Whereabouts, whereabouts
from medoid.coordinator.leftovers import Leftovers
from medoid.errors import Conflict, Unavailable
from medoid.protocol.copies import QUORUM
from medoid.protocol.nodes import NodeInfo
from medoid.rows.schema import ID


class _Whole(NamedTuple):
    """A collection of a backup, whose files have all been found."""

    saved: Saved
    """After any purges, and pointing to where the files are now."""
    names: set[str]
    """Of those files."""
    mend: Mend
    mend_file: File | None


async def restore(data: Data, file: bytes, options: RestoreOptions) -> Restored:
    backup = backups.decode(file)
    if backup.time.catalog in await foreign.abandoned(data.context.etcd):
        raise Conflict(f"this backup's catalog, {backup.time.catalog}, has been abandoned")
    return await _Restore(data, backup, await whereabouts(data.context)).run(options)


class _Restore:
    def __init__(self, data: Data, backup: Backup, places: Whereabouts) -> None:
        self._data = data
        self._etcd = data.context.etcd
        self._backup = backup
        self._places = places
        self._left = Leftovers(data, places)
        self._writers = {backup.time.catalog}
        """The catalogs that wrote the files which it takes over."""
        self._holders: set[str] = set()
        """The nodes on which the backup expects its files."""

    async def run(self, options: RestoreOptions) -> Restored:
        backup, clock = self._backup, self._data.clock
        await self._left.find(backup)
        found = {saved.collection.name: await self._locate(saved) for saved in backup.collections}
        whole, lost = list(filter(None, found.values())), [name for name in found if not found[name]]
        again = [each.saved.collection.name for each in whole if each.mend.uid in self._left.lost_purges]
        missing = self._left.missing(self._holders)
        doubt = self._doubt(missing)
        is_sure = self._left.has_roll and not doubt
        if not options.skip_lost and (causes := "; ".join([*doubt, *self._obstacles(lost, again)])):
            raise Conflict(causes)
        request = options.request_id or secrets.token_hex(8)
        await clock.refresh()
        progress = await backups.begin_restore(self._etcd, backup, clock.time.catalog)
        if progress.record.finished_by is None:
            guard = RESTORE.unchanged(progress)
            await self._data.context.members.expect(missing, guard)
            # An earlier restore may have put the clock further than this backup knows.
            now = max(int(backup.time.now), self._places.latest_stamp) + LEAP
            for each in whole:
                await self._write(each.saved, guard, now - int(backup.time.now))
            await self._hold(whole, guard, is_sure and not self._left.lost_holds)
            await self._resume_purges(whole, guard, now)
            await self._etcd.in_batches(starmap(ERASED_BY.put, self._left.erased_by.items()), [guard])
            for hashed, info in backup.tokens.items() if options.with_tokens else ():
                await Tokens(self._etcd).add(hashed, info, guard)
            # Taking on the old catalog's name lets garbage collection at its files, so that comes last.
            # Seals begin before it, in this restore as in earlier ones, and name their files after the empty
            # catalog. Those files stay while they are listed, and the floor keeps more from being listed.
            stand_ins = {clock.time.catalog, *self._writers} - {backup.time.catalog}
            finish = [
                *setting(Time(backup.time.catalog, now, now, now)),
                *(ABANDONED.put(name, True) for name in stand_ins),
                RESTORE.put("", Progress(backup.id, request)),
            ]
            await self._etcd.txn([guard], finish)
        last = await RESTORE.get(self._etcd, "")  # another request may have got there first
        if not last or last.record.finished_by != request:
            raise backups.in_use()
        await asyncio.sleep(2)  # until every coordinator has read the new clock
        await self._data.publish_roll()
        restored = [name for name in found if found[name]]
        return Restored(
            created=backup.created,
            collections=restored,
            lost=lost,
            purge_again=again if is_sure else restored,
            absent_nodes=[node.name for node in self._data.context.members.nodes.values() if not node.url],
        )

    def _doubt(self, missing: list[NodeInfo]) -> list[str]:
        """Why the roll and the mends that were found may not be the last, if that is so."""
        if len({node.machine for node in missing}) >= QUORUM:
            cause = f"the disks of {some_of([node.name for node in missing])} are out of reach, and"
        elif self._left.unread:
            cause = f"the files {some_of(sorted(self._left.unread))} are damaged, and"
        else:
            return []
        return [
            f"{cause} may have the only word of later purges and backups: start every node and try again, "
            "or restore with --skip-lost and then ask again for every purge that was unfinished"
        ]

    def _obstacles(self, lost: list[str], purged: list[str]) -> Iterator[str]:
        """What the user must agree to lose."""
        uids = {saved.collection.name: saved.collection.uid for saved in self._backup.collections}
        if unmended := [name for name in lost if self._left.is_unmended(self._backup, uids[name])]:
            yield (
                f"this backup was released, and may have rows of {some_of(unmended)} that have been purged "
                "since: restore a later one, or leave such collections out with --skip-lost"
            )
        if missing := sorted(set(lost) - set(unmended)):
            yield (
                f"no running node has all the files of {some_of(missing)}: start every node and try "
                "again, or leave such collections out with --skip-lost"
            )
        if purged:
            yield (
                f"a purge of {some_of(purged)} was unfinished and cannot go on, since release 0.2.0 began it "
                "or no running node has its list: start every node and try again, or restore with "
                "--skip-lost and then ask for that purge again"
            )
        if holds := self._left.lost_holds:
            yield (
                f"no running node says which files are those of the backups {some_of(holds)}: start every "
                "node and try again. With --skip-lost all files are kept, and purges wait for their release"
            )

    async def _locate(self, saved: Saved) -> _Whole | None:
        """With its latest mend that is whole."""
        places = self._places
        if self._left.is_unmended(self._backup, saved.collection.uid):
            return None
        for mend, source in await self._left.mends(self._backup.id, saved.collection.uid):
            now = backups.mended(saved, mend)
            now.head = replace(now.head, layout=now.head.layout and places.moved(now.head.layout))
            now.blobs = {key: places.moved(file) for key, file in now.blobs.items()}
            if now.head.layout is None or now.head.layout.name in places:
                files = await files_of(self._data, now)
                self._holders.update(name for file in files.values() for name in file.holders)
                if (names := set(files)) <= places.keys():
                    self._writers.update(map(foreign.writer, names))
                    return _Whole(now, names, mend, source)
        return None

    async def _write(self, saved: Saved, guard: Compare, leap: int) -> None:
        """Epochs go on from the latest in any backup, since a purge erases up to an epoch in all of them."""
        uid, head = saved.collection.uid, saved.head
        epoch = max([head.epoch, *(each.epochs.get(uid, 0) for each in self._left.holds.values())])
        await backups.write_collection(
            self._etcd, replace(saved, head=replace(head, epoch=epoch)), guard, leap
        )
        if epoch > head.epoch:
            manifest = Manifest.of(await self._data.layouts.load(uid, head, saved.collection.partitions))
            await self._data.blobs.put(manifest_name(uid, epoch), records.encode(manifest), "manifest")

    async def _hold(self, whole: list[_Whole], guard: Compare, has_all_holds: bool) -> None:
        """This may be the wrong backup, so all of them stay usable for a while."""
        backup, places, ledger, holds = self._backup, self._places, Holds(self._etcd), dict(self._left.holds)
        held = HeldBackup(id=backup.id, left=backup.keep, saved=True, whole=True, restored=True)
        blobs = {mend_name(backup.id, each.mend.uid): each.mend_file for each in whole}
        if not (has_all_holds and backup.id in holds):
            files = {each.mend.uid: each.names - each.mend.held(frozenset()) for each in whole}
            if not has_all_holds:  # so any file may be another backup's
                rest = {name for name in places if foreign.writer(name) in self._writers}
                lists = {each.file.name for each in self._left.purges.values()}
                files[UNKNOWN] = rest.difference(lists, *files.values())
            await ledger.add(held)
            await self._data.blobs.put(HOLDS + backup.id, encode_hold(backup.label, files))
            holds.pop(backup.id, None)
        for name, hold in sorted(holds.items()):
            blobs = {mend_name(name, mend.uid): file for mend, file in hold.mends} | blobs
            self._writers.update(map(foreign.writer, hold.needed))
            await ledger.add(replace(held, id=name, whole=hold.needed <= places.keys()))
            await self._etcd.txn([guard], [BLOBS.put(HOLDS + name, hold.file)])
        await self._etcd.in_batches((BLOBS.put(key, to) for key, to in blobs.items() if to), [guard])

    async def _resume_purges(self, whole: list[_Whole], guard: Compare, now: int) -> None:
        """In their order. One whose delete the backup lacks is asked for again, and takes every version."""
        sealed = {key: each for saved in self._backup.collections for key, each in saved.purges.items()}
        restored, found = {each.mend.uid for each in whole}, self._left.purges

        async def resume(key: str, purge: Purge, file: File, ids: pa.Table) -> None:
            self._writers.add(foreign.writer(file.name))
            # Revisions start again in a new etcd, and every backup is searched again.
            record = replace(sealed.get(key, purge), at=now, erased=0, cleared=[], ids_file="")
            along = [guard, PURGES.absent(key)], [PURGES.put(key, record), BLOBS.put(ids_name(key), file)]
            if key in sealed or purge.uid not in restored:
                await self._etcd.txn(*along)
            elif not await PURGES.get(self._etcd, key):
                if (stored := await COLLECTIONS.get(self._etcd, purge.info.collection)) is None:
                    raise Unavailable("another attempt at this restore has taken over")
                await self._data.intake.write(stored, Write(), lambda _: ids.select([ID]), 0, "", along=along)

        for key in sorted(found, key=lambda key: sealed[key].through if key in sealed else EVERY_EPOCH):
            await resume(key, *found[key])
