"""Filling a new catalog from a backup. Every step can be taken again, if it is cut short."""

import asyncio
import contextlib
import secrets
from collections.abc import Iterator
from itertools import starmap
from typing import NamedTuple

import pyarrow as pa
from msgspec.structs import replace

from medoid.api.collections import Write
from medoid.api.operations import HeldBackup, Restored, RestoreOptions, some_of
from medoid.api.results import picks_alone
from medoid.catalog import backups, foreign, records
from medoid.catalog.after_restore import open_window
from medoid.catalog.backups import LEAP, RESTORE, Backup, Done, Progress, Saved
from medoid.catalog.clock import Time, lease_until, setting
from medoid.catalog.data import BATCHES, BLOBS, COLLECTIONS, HEADS, name_bucket
from medoid.catalog.etcd import Compare, Etcd, Outdated
from medoid.catalog.foreign import ABANDONED
from medoid.catalog.holds import HOLDS, UNKNOWN, Hold, Holds, encode_hold, latest
from medoid.catalog.jobs import job_blob, snapshot_keys
from medoid.catalog.layout import Manifest, digest_of, manifest_name
from medoid.catalog.lending import as_restored
from medoid.catalog.links import DECLARED, with_links
from medoid.catalog.mends import Mend, mend_kind, mend_name
from medoid.catalog.purges import ERASED_BY, EVERY_EPOCH, PURGED_LISTS, PURGES, Moment, Purge, Scope, ids_name
from medoid.catalog.reruns import KEPT_FOR, RERUN_BARS, RERUN_FILES
from medoid.catalog.revocations import narrow_locations, restore_tokens
from medoid.catalog.rolls import ASK_AGAIN, GAPS, ROLL_KIND, Gap, Roll
from medoid.catalog.transfers import LOCATIONS
from medoid.catalog.unfinished_exports import UNFINISHED_EXPORTS
from medoid.catalog.used_names import add_marks
from medoid.coordinator import upgrade
from medoid.coordinator.data.fencing.generations import CONFIRMED_FOR, confirm, take_over
from medoid.coordinator.data.fencing.location import CHOSEN, Chosen, folder_of
from medoid.coordinator.data.fencing.whereabouts import Whereabouts, disk_of, whereabouts
from medoid.coordinator.data.imports.bars import barring
from medoid.coordinator.data.plane import Data
from medoid.coordinator.data.writes.withdrawals import withdrawn_after
from medoid.coordinator.purge.reach import Look
from medoid.coordinator.purge.service import encode_list
from medoid.coordinator.recovery.backups import files_of
from medoid.coordinator.recovery.last_roll import STAND_INS, LastRoll
from medoid.coordinator.recovery.leftovers import Leftovers
from medoid.errors import Conflict, Unavailable
from medoid.rows.ipc import decode_table, encode_table
from medoid.rows.schema import ID
from medoid.storage.preparing import IdsToDelete


class _TakenOver(Unavailable):
    def __init__(self) -> None:
        super().__init__("another attempt at this restore has taken over")


class _Whole(NamedTuple):
    """A collection of a backup, whose files have all been found."""

    saved: Saved
    """After any purges, and pointing to where the files are now."""
    names: set[str]
    """Of those files."""
    mend: Mend


async def restore(data: Data, file: bytes, options: RestoreOptions) -> Restored:
    backup = backups.decode(file)
    store = data.context.etcd
    # Release 0.3.0 let that happen in the middle of a restore, which is then the only way on.
    if backup.time.catalog in await foreign.abandoned(store) and not await backups.is_being_restored(store):
        raise Conflict(f"this backup's catalog, {backup.time.catalog}, has been abandoned")
    request, progress = options.request_id or secrets.token_hex(8), await RESTORE.get(store, "")
    if progress is None or progress.record.finished_by is None:
        await upgrade.require_finished(data.context, "a restore", to=8)
        with contextlib.suppress(_TakenOver, Outdated):
            await _Restore(data, backup, await whereabouts(data.context)).run(options, request)
        progress = await RESTORE.get(store, "")  # another request may have got there first
    if progress is None or progress.record.finished_by is None:
        raise _TakenOver
    if progress.record.backup != backup.id or (done := progress.record.done) is None:
        raise backups.in_use()
    names = [saved.collection.name for saved in backup.collections]
    lost, again = ([names[at] for at in places] for places in (done.lost, done.purge_again))
    restored = sorted(set(range(len(names))).difference(done.lost))
    is_earlier = progress.record.finished_by != request
    if is_earlier and (
        options.with_tokens > done.with_tokens or await _is_written(store, progress.revision, len(restored))
    ):
        told = {"It left out": lost, "Ask again for the unfinished purges of": again}
        more = "".join(f". {what} {some_of(some)}" for what, some in told.items() if some)
        raise Conflict(f"{backups.in_use()}. This backup was restored into it before{more}")
    await asyncio.sleep(CONFIRMED_FOR)  # by then every coordinator has also read the new clock
    await data.rolls.publish()
    await data.context.members.refresh()
    absent = [node.name for node in data.context.members.nodes.values() if not node.url]
    return Restored(
        created=backup.created,
        collections=[names[at] for at in restored],
        lost=lost,
        purge_again=again,
        absent_nodes=absent,
        fenced=done.is_fenced,
        earlier=is_earlier,
    )


async def _is_written(store: Etcd, since: int, collections: int) -> bool:
    """Whether rows or collections have changed since that revision, when there were so many."""
    found = await COLLECTIONS.scan(store)
    # Batches before heads, into which they go.
    writes = [each.created for each in found] + [each.created for each in await BATCHES.scan(store)]
    writes += [each.record.sealed_through for each in await HEADS.scan(store)]
    return len(found) != collections or max(writes, default=0) > since


class _Restore:
    def __init__(self, data: Data, backup: Backup, places: Whereabouts) -> None:
        self._data = data
        self._etcd = data.context.etcd
        self._backup = backup
        self._saved = {saved.collection.uid: saved for saved in backup.collections}
        self._places = places
        self._last = LastRoll(data, backup, places)
        self._left = Leftovers(self._last, backup, places)
        self._writers = {backup.time.catalog}
        """The catalogs that wrote the files which it takes over."""
        self._holders: set[str] = set()
        """The nodes on which the backup expects its files."""

    async def run(self, options: RestoreOptions, request: str) -> None:
        backup, clock, last, left = self._backup, self._data.clock, self._last, self._left
        await last.find()
        for saved in backup.collections:  # a later link holds for these entries too
            saved.collection = with_links(saved.collection, last.roll.links.get(saved.collection.uid, ()))
        await left.find()
        roll = last.roll
        self._writers.update(last.stand_ins, (foreign.writer(file.name) for file in roll.blobs.values()))
        found = {saved.collection.name: await self._locate(saved) for saved in backup.collections}
        whole, lost = list(filter(None, found.values())), [name for name in found if not found[name]]
        again = [each.saved.collection.name for each in whole if each.mend.uid in left.lost_purges]
        for hold in left.holds.values():
            self._writers.update(map(foreign.writer, hold.needed))
        missing = last.missing(self._holders, self._writers)
        doubts = last.doubts(missing)
        causes = [] if options.skip_lost else [*doubts, *self._obstacles(lost, again)]
        causes += [] if options.stopped else last.may_run_on(missing, self._places.answered)
        if causes:
            raise Conflict("; ".join(causes))
        is_last = last.is_found and not doubts
        await clock.refresh()
        progress = await backups.begin_restore(self._etcd, backup, clock.time.catalog, self._plan(whole))
        if progress.record.finished_by is not None:
            return
        guard = RESTORE.unchanged(progress)
        await self._announce()
        await self._data.context.members.expect(missing, roll.departed or [], guard)
        # An earlier restore may have put the clock further than this backup knows.
        now = max(int(last.latest_clock), self._places.latest_stamp) + LEAP
        leap = now - int(backup.time.now)
        await add_marks(self._etcd, ((name_bucket(name), name) for name in self._used(whole)), guard)
        served = [await self._hide_purged(each.saved) for each in whole]
        snapshots = {key for each in served for key in each.snapshots}
        mends = {each.mend.uid: each.mend for each in whole}
        for saved in served:
            saved = replace(saved, collection=as_restored(saved.collection, mends))
            await self._write(await self._hide_purged_entries(saved, snapshots), guard, leap)
        await backups.write_shared(self._etcd, backup, guard, leap)
        lease = await lease_until(self._etcd, now, self._data.context.config.request_ttl)
        await backups.write_receipts(self._etcd, backup, guard, lease)
        await open_window(self._etcd, backup.used_names is None, guard, lease)
        await self._hold(whole, guard, is_last and not left.lost_holds, now)
        await self._keep_rerun_bars(whole, guard, now)
        await self._resume_purges(whole, guard, now)
        await self._etcd.in_batches(starmap(ERASED_BY.put, roll.erased_by.items()), [guard])
        await self._etcd.in_batches(
            (UNFINISHED_EXPORTS.put(each.key, each) for each in roll.exports), [guard]
        )
        await self._etcd.in_batches(starmap(DECLARED.put, roll.links.items()), [guard])
        await self._etcd.in_batches((PURGED_LISTS.put(key, True) for key in roll.purged_lists), [guard])
        await self._etcd.in_batches((ASK_AGAIN.put(uid, True) for uid in left.lost_purges), [guard])
        # Taking on the old catalog's name lets garbage collection at its files, so that comes last.
        # What this restore and earlier ones wrote is named after an empty catalog. Those files stay
        # while they are listed, and the floor keeps more from being listed.
        stand_ins = {clock.time.catalog, *self._writers} - {backup.time.catalog}
        told = await take_over(self._data.context, [backup.time.catalog, *sorted(stand_ins)])
        if (unfenced := last.may_run_on(missing, told)) and not options.stopped:
            raise Unavailable(*unfenced)
        await last.check_unchanged()
        if last.rights:
            await narrow_locations(self._etcd, [*backup.tables.get(LOCATIONS.prefix, ())], last.rights, guard)
        await restore_tokens(self._etcd, backup.tokens, last.rights, options.with_tokens, guard)
        await self._etcd.in_batches((ABANDONED.put(name, True) for name in stand_ins), [guard])
        asked = set(again) if is_last else found.keys() - lost
        done = Done(
            lost=[at for at, name in enumerate(found) if not found[name]],
            purge_again=[at for at, name in enumerate(found) if name in asked],
            with_tokens=options.with_tokens,
            is_fenced=last.is_fenced(missing, told),
        )
        finish = [
            *setting(Time(backup.time.catalog, now, now, now)),
            ABANDONED.delete(backup.time.catalog),
            GAPS.put("", roll.gaps if is_last else [*roll.gaps, Gap(roll.at, now)]),
            RESTORE.put("", Progress(backup.id, request, done=done)),
        ]
        if folder := await folder_of(self._data.context, backup.time.catalog):
            # Or a coordinator that lacks the mount could choose its bare mount point first.
            finish.append(CHOSEN.put(backup.time.catalog, Chosen(folder.mark, str(folder.files))))
        await confirm(self._data.context, backup.time.catalog)
        await self._etcd.txn([guard], finish)

    async def _announce(self) -> None:
        """Its files bear the empty catalog's name. If that is lost too, the next restore must adopt them."""
        data = self._data
        if self._last.location:
            await self._last.location.write(f"{STAND_INS}/{data.clock.time.catalog}", b"")
        roll = Roll(catalog=self._backup.time.catalog, at=(0, 0), stand_ins=[data.clock.time.catalog])
        async with data.clock.stamp() as stamp:
            await data.replicas.write(ROLL_KIND, records.encode(roll), stamp)

    def _plan(self, whole: list[_Whole]) -> str:
        """The same for two attempts that would write the same."""
        left, files = self._left, {each.mend.uid: sorted(each.names) for each in whole}
        others = {name: sorted(hold.needed) for name, hold in left.holds.items()}
        watched = [each.key for each in self._last.roll.watching]
        return digest_of(files, others, sorted(left.purges), watched, sorted(left.lost_purges))

    def _used(self, whole: list[_Whole]) -> set[str]:
        """The names that are known to have stood for other collections than these."""
        restored = {each.mend.uid for each in whole}
        labels = self._backup.label, *(each.hold.label for each in self._left.holds.values())
        lost = {its.name for label in labels for uid, its in label.collections.items() if uid not in restored}
        return lost | {each.saved.collection.name for each in whole if each.saved.has_used_name}

    def _obstacles(self, lost: list[str], purged: list[str]) -> Iterator[str]:
        """What the user must agree to lose."""
        saved = {each.collection.name: each for each in self._backup.collections}
        if unmended := [name for name in lost if self._left.is_unmended(saved[name])]:
            yield (
                f"this backup was released, and may have rows of {some_of(unmended)} that have been purged "
                "since: restore a later one, or leave such collections out with --skip-lost"
            )
        if missing := sorted(set(lost) - set(unmended)):
            yield (
                f"no running node has all the files of {some_of(missing)}: start every node and try "
                "again, or leave such collections out with --skip-lost"
            )
        if partial := [name for name, each in saved.items() if each.lacks_writes and name not in lost]:
            yield (
                f"this backup lacks the last writes to {some_of(partial)}, which were on no running node: "
                "restore another, or go on without those writes with --skip-lost"
            )
        if purged:
            yield (
                f"a purge of {some_of(purged)} was unfinished and cannot go on, since release 0.2.0 began "
                "it, no running node has its list, or an earlier restore missed it: start every node and try "
                "again, or restore with --skip-lost and then ask for that purge again"
            )
        if holds := self._left.lost_holds:
            yield (
                f"no running node says which files are those of the backups {some_of(holds)}: start every "
                "node and try again. With --skip-lost all files are kept, and purges wait for their release"
            )

    async def _locate(self, saved: Saved) -> _Whole | None:
        """With its latest mend that is whole."""
        places = self._places
        if self._left.is_unmended(saved):
            return None
        for mend in await self._left.mends(self._backup.id, saved.collection.uid):
            now = backups.mended(self._left.without_unheld_pieces(saved), mend)
            now.head = replace(now.head, layout=now.head.layout and places.moved(now.head.layout))
            now.blobs = {key: places.moved(file) for key, file in now.blobs.items()}
            if now.head.layout is None or now.head.layout.name in places:
                files = await files_of(self._data, now)
                self._holders.update(name for file in files.values() for name in file.holders)
                if (names := set(files)) <= places.keys():
                    self._writers.update(map(foreign.writer, names))
                    return _Whole(now, names, mend)
        return None

    async def _hide_purged(self, saved: Saved) -> Saved:
        """Without the snapshots and results that have an unfinished purge's rows, so none is ever served."""
        data, uid = self._data, saved.collection.uid
        for purge, ids in self._left.purges.values():
            if purge.uid == uid and purge.reaches_live and not self._is_redone(purge):
                through = bound.through if (bound := self._bounded(purge)) else EVERY_EPOCH
                look = Look(data, replace(purge, through=through), ids, set())
                changes, results = await look.in_saved(saved, self._places)
                saved = await self._mended(saved, results, changes)
        return saved

    async def _hide_purged_entries(self, saved: Saved, snapshots: set[str]) -> Saved:
        """A kept result may have the values of an annotation whose snapshot is not restored."""
        results: dict[str, pa.Buffer | None] = {}
        for job in saved.jobs:
            file = saved.blobs.get(job_blob(job.info, "result"))
            if file and job.info.repeatable and not snapshots.issuperset(snapshot_keys(job)[1:]):
                result = decode_table(await self._data.replicas.read(file))
                results[file.name] = encode_table(picks_alone(result))
        return await self._mended(saved, results, {})

    async def _mended(
        self, saved: Saved, results: dict[str, pa.Buffer | None], changes: dict[int, int]
    ) -> Saved:
        async with self._data.clock.stamp() as stamp:
            replaced = {
                name: None if rest is None else await self._data.replicas.write("blob", rest, stamp)
                for name, rest in results.items()
            }
        return backups.mended(
            saved, Mend(backup="", uid=saved.collection.uid, replaced=replaced, changes=changes)
        )

    def _is_redone(self, purge: Purge) -> bool:
        """Whether its entries will be searched for again. They may have other values in this backup."""
        asked = self._left.purges.get(purge.part_of) if purge.scope else None
        return asked is not None and (self._bounded(asked.record) or asked.record).info.state == "erasing"

    def _bounded(self, purge: Purge) -> Purge | None:
        """Its record, if the backup has its delete."""
        if self._is_redone(purge):  # so it only sees off the files that it has replaced
            return replace(purge, scope=Scope(live=False, backups=[]), bounded=True)
        if not purge.reaches_live:
            return purge
        saved = self._saved.get(purge.uid)
        if saved and purge.withdraws and (at := withdrawn_after(purge, saved.head.withdrawn)) is not None:
            return saved.purges.get(purge.key) or replace(purge, through=at, bounded=True)
        # With no later epoch, the backup has nothing from after the purges that this one stands for.
        if (
            saved
            and purge.remade
            and purge.spares(self._backup.id)
            and saved.head.epoch > purge.remade.through
        ):
            return replace(purge, through=purge.remade.through, bounded=True)
        return saved.purges.get(purge.key) if saved else None

    async def _write(self, saved: Saved, guard: Compare, leap: int) -> None:
        """Epochs go on from the latest in any backup, since a purge erases up to an epoch in all of them."""
        uid, head = saved.collection.uid, saved.head
        epoch = max([head.epoch, *(each.epochs.get(uid, 0) for each in self._left.holds.values())])
        await backups.write_collection(
            self._etcd, replace(saved, head=replace(head, epoch=epoch)), guard, leap
        )
        if epoch > head.epoch:
            manifest = Manifest.of(await self._data.layouts.load(uid, head, saved.collection.partitions))
            await self._put(manifest_name(uid, epoch), records.encode(manifest), "manifest", guard)

    async def _put(self, name: str, content: bytes, kind: str, guard: Compare) -> None:
        async with self._data.blobs.staged({name: content}, kind) as (in_time, named):
            if not (await self._etcd.txn([guard, *in_time], named)).succeeded:
                raise _TakenOver

    async def _hold(self, whole: list[_Whole], guard: Compare, has_all_holds: bool, now: int) -> None:
        """This may be the wrong backup, so all of them stay usable for a while."""
        backup, ledger, found = self._backup, Holds(self._etcd), self._left.holds
        listed = {each.id: each for each in self._last.roll.ledger}
        held = HeldBackup(id=backup.id, left=backup.keep, saved=True, whole=True, restored=True)
        if backup.id not in found:
            await ledger.add(replace(held, whole=len(whole) == len(backup.collections)))
        for name in sorted(found, key=lambda name: (found[name].hold.label.begun or (0, 0), name)):
            entry = listed.get(name) or replace(held, id=name)
            if name == backup.id and not has_all_holds:  # its hold then keeps an operator's backups too
                entry = replace(entry, automatic=False)
            await ledger.add(replace(entry, left=max(entry.left, held.left), saved=True, restored=True))
        holds = {name: each.hold for name, each in found.items()}
        for name, hold in (holds | {backup.id: self._own_hold(whole, has_all_holds, now)}).items():
            await self._put(HOLDS + name, encode_hold(*hold), "blob", guard)
        mends = [*(mend for each in found.values() for mend in each.mends), *(each.mend for each in whole)]
        for (name, uid), mend in {(mend.backup, mend.uid): mend for mend in mends if mend.number}.items():
            await self._put(mend_name(name, uid), records.encode(mend), mend_kind(name, uid), guard)

    def _own_hold(self, whole: list[_Whole], has_all_holds: bool, now: int) -> Hold:
        """It keeps whatever the one that was found did: a file that is out of reach may only be late."""
        backup, left = self._backup, self._left
        label, named = left.holds[backup.id].hold if backup.id in left.holds else (backup.label, {})
        files = dict(named)
        for each in (each for each in whole if each.names or each.saved.needs_bars):
            names = each.mend.named(frozenset(each.names))
            files[each.mend.uid] = names.union(files.get(each.mend.uid, ()))
        if not has_all_holds:  # so any file may be another backup's
            rest = {name for name in self._places if foreign.writer(name) in self._writers}
            lists = {file.name for file in self._last.roll.under(ids_name("")).values()}
            files[UNKNOWN] = frozenset(rest - lists).union(files.get(UNKNOWN, ()))
            disks, others = list(map(disk_of, self._places.answered)), dict.fromkeys(left.lost_holds, now)
            label = replace(backup.label, disks=disks, others=latest(label.others, others))
        return Hold(label, files)

    async def _keep_rerun_bars(self, whole: list[_Whole], guard: Compare, now: int) -> None:
        """The backup's own imports have their bars from its mends."""
        known = {each.mend.uid: {it.fingerprint for it in each.saved.imports.values()} for each in whole}
        for each in self._last.roll.rerun_bars:
            if (
                each.uid in known
                and each.fingerprint not in known[each.uid]
                and each.file.name in self._places
            ):
                file = BLOBS.put(RERUN_FILES + each.key, self._places.moved(each.file))
                await self._etcd.txn(
                    [guard], [RERUN_BARS.put(each.key, replace(each, until=now + KEPT_FOR)), file]
                )

    async def _resume_purges(self, whole: list[_Whole], guard: Compare, now: int) -> None:
        """In their order. One whose delete the backup lacks is asked for again, and takes every version."""
        restored, found = {each.mend.uid for each in whole}, self._left.purges.values()
        # Revisions start again in a new etcd, so each backup is searched again, or is named as clean.
        cleared = [self._backup.id, *self._left.holds]
        for purge in self._last.roll.watching:
            record = replace(purge, at=now, erased=0, cleared=cleared)
            await self._etcd.txn([guard, PURGES.absent(purge.key)], [PURGES.put(purge.key, record)])

        def place(purge: Purge) -> tuple[int, Moment]:
            bounded = self._bounded(purge)
            return bounded.through if bounded else EVERY_EPOCH, purge.asked or (0, 0)

        for purge, ids in sorted(found, key=lambda each: place(each.record)):
            if await PURGES.get(self._etcd, key := purge.key):
                continue
            bounded = self._bounded(purge)
            record = replace(bounded or purge, at=now, erased=0, cleared=[], followed=[], ids_file="")
            listed = encode_list(record if self._is_redone(purge) else purge, ids)
            is_deleted = bounded or purge.withdraws or purge.uid not in restored
            stored = None if is_deleted else await COLLECTIONS.get(self._etcd, purge.info.collection)
            async with (
                barring(self._etcd, self._data.blobs, stored.record if stored else None, key, ids[ID]) as (
                    when,
                    bar,
                ),
                self._data.blobs.staged({ids_name(key): listed}) as (in_time, named),
            ):
                along = [guard, PURGES.absent(key), *when, *in_time], [PURGES.put(key, record), *bar, *named]
                if stored:
                    await self._data.intake.write(stored, Write(), IdsToDelete(ids[ID]), 0, "", along=along)
                elif not (is_deleted and (await self._etcd.txn(*along)).succeeded):
                    raise _TakenOver
