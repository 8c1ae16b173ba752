"""What a lost catalog has left on the nodes beside rows: its backups' holds and mends, and its purges.

A restore has no records of them. It finds the roll and the mends by the kinds of their files.
"""

import asyncio
import contextlib
from collections.abc import Container
from typing import NamedTuple

import pyarrow as pa
from msgspec.structs import replace

from medoid.catalog import records
from medoid.catalog.backups import Backup, Saved
from medoid.catalog.data import File
from medoid.catalog.foreign import writer
from medoid.catalog.gaps import Gap, Moment, after_following, unknown_since
from medoid.catalog.holds import HOLDS, Hold, Identity, decode_hold, latest, part_of
from medoid.catalog.layout import Layout
from medoid.catalog.mends import Mend, mend_kind
from medoid.catalog.purges import RECORD_KEY, Purge, erased_by, ids_name, marked_uids, name_mark
from medoid.coordinator.data.missed_holds import missed_holds, missed_namesakes
from medoid.coordinator.data.plane import Data
from medoid.coordinator.data.purges import former_purges
from medoid.coordinator.data.replicas import ROLL_KIND
from medoid.coordinator.data.roll import Roll
from medoid.coordinator.data.whereabouts import Whereabouts, read_named
from medoid.errors import Error, Unavailable
from medoid.jobs.plan import ALGORITHM_VERSION
from medoid.net.loops import all_of
from medoid.protocol.nodes import NodeInfo
from medoid.rows.ipc import decode_table
from medoid.rows.schema import HASH, ID

_READ_AT_ONCE = 8


class FoundHold(NamedTuple):
    file: File
    mends: list[tuple[Mend, File | None]]
    needed: set[str]
    """The names of its files, after the mends."""
    epochs: dict[str, int]
    hold: Hold


class FoundPurge(NamedTuple):
    record: Purge
    """As it was asked for."""
    file: File
    ids: pa.Table


class Leftovers:
    def __init__(self, data: Data, places: Whereabouts) -> None:
        self._data = data
        self._places = places
        self._by_kind: dict[str, list[str]] = {}
        for name in sorted(places.damaged.union(places)):
            self._by_kind.setdefault(name.partition("-")[2].partition("-")[0], []).append(name)
        self.holds: dict[str, FoundHold] = {}
        """By backup."""
        self.purges: dict[str, FoundPurge] = {}
        """The unfinished ones, by key."""
        self.widened: list[tuple[Purge, pa.Table]] = []
        """Those that must reach a namesake in the backup too, and their parts. Each needs a new list."""
        self.erased_by: dict[str, int] = {}
        self._nodes: list[NodeInfo] = []
        self.unread: set[str] = set()
        """Rolls and mends of which no sound copy is within reach."""
        self.has_roll = False
        """One that is no older than the backup. Without it, nothing is known of other backups or purges."""
        self.lost_holds: list[str] = []
        """The backups whose holds are out of reach."""
        self.others: dict[str, int] = {}
        """What only rolls that earlier restores have missed hold, as a label has it."""
        self.lost_purges: list[str] = []
        """The collections, by uid, of the unfinished purges that cannot be carried on."""
        self.has_stray_list = False
        """There is no roll, but the IDs of a purge by release 0.2.0, which do not say whose they are."""
        self.stand_ins: set[str] = set()
        self.foundings: set[str] = set()
        """Of the catalogs that are known to have had the name."""
        self.gaps: list[Gap] = []
        """Those of earlier restores."""
        self.known_until: Moment = (0, 0)

    async def find(self, backup: Backup) -> None:
        """What is on the catalog's latest roll, and on those that earlier restores have missed."""
        rolls = [records.decode(content, Roll) for _, content in await self._read_all(ROLL_KIND)]
        own = sorted(
            (each for each in rolls if each.catalog == backup.time.catalog), key=lambda each: each.at
        )
        self._nodes, self.known_until = backup.nodes, backup.begun
        self.stand_ins = set(backup.stand_ins).union(*(each.stand_ins for each in own))
        self.foundings = {each.founding for each in own}.union([backup.founding]) - {""}
        # An older one may name a purge that the backup has outlived, and whose IDs have been written again.
        if not own or own[-1].at < self.known_until:
            self.has_stray_list = not backup.nodes and await self._has_list_of_release_2(backup)
            return
        roll, missed = own.pop(), []
        for earlier in reversed(own):
            if since := unknown_since(roll.gaps, earlier.at, earlier.gaps):
                missed.append((earlier, since, is_untouched := _is_untouched(roll, earlier, backup)))
                roll = _joined(roll, earlier, is_untouched)
        self.has_roll, self.erased_by, self._nodes = True, roll.erased_by, roll.nodes
        self.gaps, self.known_until, self.lost_purges = roll.gaps, roll.at, list(roll.ask_again)
        for key, file in roll.under(ids_name("")).items():
            await self._find_purge(key, self._places.moved(file))
        await self._widen_purges(backup)
        for name, file in roll.under(HOLDS).items():
            try:
                self.holds[name] = await self._hold(name, self._places.moved(file))
            except Unavailable:
                self.lost_holds.append(name)
        for key, name in (roll.mends or {}).items():  # without it, the rows that it took out would be back
            _, of, uid = key.split("/")
            if HOLDS + of in roll.blobs and name not in self._places:
                self.unread.add(name)
                self.lost_purges.append(uid)
        held = {part_of(name, uid) for name, each in self.holds.items() for uid in each.hold.files}
        unread_holds = list(self.lost_holds)
        # Of every backup, and not just this one: no later restore looks at these rolls again.
        uids = set(backup.label.epochs).union(*(each.epochs for each in self.holds.values()))
        for earlier, since, is_untouched in missed:
            if not is_untouched:
                purged = uids | marked_uids(earlier.erased_by)
                self.lost_purges += [uid for uid in purged if earlier.has_erased(uid, since)]
            others, unread = await missed_holds(earlier, held, self._data.replicas, self._places)
            self.others = latest(self.others, others)
            unread_holds += unread
        await self._doubt_namesakes(backup, [roll, *(earlier for earlier, *_ in missed)])
        if backup.id in unread_holds:  # only that says whether a purge has passed a collection over
            self.lost_purges += [uid for uid in backup.label.epochs if roll.has_erased(uid, backup.begun)]

    async def _doubt_namesakes(self, backup: Backup, rolls: list[Roll]) -> None:
        """Those of the purges that cannot go on."""
        backups = [(each.hold.label, set(each.hold.files)) for each in self.holds.values()]
        backups.append((own := backup.label, set(own.epochs)))
        lists = {key: roll for roll in reversed(rolls) for key in roll.under(ids_name(""))}
        for key in sorted(lists.keys() - self.purges.keys()):
            self.lost_purges += await missed_namesakes(
                lists[key], key, self._data.replicas, self._places, backups, own.collections
            )

    async def _has_list_of_release_2(self, backup: Backup) -> bool:
        named = {file.name for saved in backup.collections for file in saved.blobs.values()}
        turns = asyncio.Semaphore(_READ_AT_ONCE)

        async def is_list(name: str) -> bool:
            async with turns:
                with contextlib.suppress(Error, ValueError, pa.ArrowException):  # most blobs are other things
                    schema = decode_table((await self._read(name))[1]).schema
                    return schema.names == [ID, HASH] and RECORD_KEY not in (schema.metadata or {})
            return False

        blobs = [name for name in self._by_kind.get("blob", ()) if writer(name) == backup.time.catalog]
        return any(await all_of(is_list(name) for name in blobs if name not in named))

    async def _find_purge(self, key: str, file: File) -> None:
        with contextlib.suppress(Unavailable):
            ids = decode_table(await self._data.replicas.read(file))
            # Release 0.2.0 left no record, and its backups do not say whether they have a purge's delete.
            if record := (ids.schema.metadata or {}).get(RECORD_KEY):
                self.purges[key] = FoundPurge(records.decode(record, Purge), file, ids)
        if key not in self.purges:
            self.lost_purges.append(key.partition("/")[0])

    async def _widen_purges(self, backup: Backup) -> None:
        """A hold may not have told a purge what a dropped collection was called, but the backup does."""
        by_name = {
            (each.collection.name, each.collection.owner): each.collection for each in backup.collections
        }
        for purge, _, ids in self.purges.values():
            former = by_name.get((purge.info.collection, purge.owner))
            if not former or purge.part_of or purge.remade or former.uid in (purge.uid, *purge.formers):
                continue
            if purge.asked is None:  # so it may as well be a later collection, whose rows stay
                self.lost_purges.append(former.uid)
            elif backup.begun < purge.asked:
                self.widened.append((replace(purge, formers=[*purge.formers, former.uid]), ids))
                self.widened += await former_purges(purge, ids, {former.uid: Identity.of(former)})

    def missing(self, holders: set[str], writers: Container[str]) -> list[NodeInfo]:
        """The lost catalog's nodes whose disks are out of reach. Release 0.2.0 named only files' holders."""
        nodes = self._nodes or [
            NodeInfo(name=name, machine=name, box=name, cores=1, url="", algorithm=ALGORITHM_VERSION)
            for name in sorted(holders)
        ]
        return self._places.absent(nodes, writers, holders)

    def is_unmended(self, backup: Backup, saved: Saved) -> bool:
        """Whether a purge may have passed the collection over, since it had been released."""
        uid, by_name = saved.collection.uid, name_mark(saved.collection.name, saved.collection.owner)
        mark = max(erased_by(self.erased_by, uid), self.erased_by.get(by_name, -1))
        if mark < int(backup.time.now) or not (saved.head.layout or saved.blobs):
            return False
        found = self.holds.get(backup.id)  # a restore holds a backup again, less what it left out
        if found and (uid in found.hold.files or not found.hold.label.is_given):
            return False
        others = latest(self.others, *(each.hold.label.others for each in self.holds.values()))
        mended = max(others.get(key, 0) for key in (backup.id, part_of(backup.id, uid)))
        return backup.id not in self.lost_holds and mark >= mended

    async def mends(self, backup: str, uid: str) -> list[tuple[Mend, File | None]]:
        """Those that may be the last to have been committed, the latest first. Number 0 stands for none.

        The one before the latest has rows that were purged, so it will do only for a purge that goes on.
        """
        read = await self._read_all(mend_kind(backup, uid))
        found = [(records.decode(content, Mend), file) for file, content in read]
        mends = [*sorted(found, key=lambda each: -each[0].number), (Mend(backup=backup, uid=uid), None)]
        goes_on = any(each.record.uid == uid for each in self.purges.values())
        return [each for each in mends if each[0].number >= mends[0][0].number - goes_on]

    async def _hold(self, backup: str, file: File) -> FoundHold:
        hold = decode_hold(await self._data.replicas.read(file))
        found = FoundHold(file, [], {file.name}, dict(hold.label.epochs), hold)
        for uid, named in hold.files.items():
            mends = await self.mends(backup, uid)
            found.mends.append(next((m for m in mends if m[0].held(named) <= self._places.keys()), mends[0]))
            found.needed.update(needed := found.mends[-1][0].held(named))
            for name in needed if uid and uid not in found.epochs else ():  # release 0.2.0 wrote no label
                if "-layout-" in name and name in self._places:
                    layout = records.decode((await self._read(name))[1], Layout)
                    found.epochs[uid] = max(each.changed for each in layout.partitions)
        return found

    async def _read_all(self, kind: str) -> list[tuple[File, bytes]]:
        read = []
        for name in self._by_kind.get(kind, ()):
            try:
                read.append(await self._read(name))
            except Unavailable:
                self.unread.add(name)
        return read

    async def _read(self, name: str) -> tuple[File, bytes]:
        return await read_named(self._data.context, self._data.replicas, name, self._places.get(name, ()))


def _is_untouched(later: Roll, missed: Roll, backup: Backup) -> bool:
    """The purges on the roll that a restore `missed` mended the backups that it holds.

    Whatever was made, held again or mended after that restore has their rows.
    """
    return (
        backup.begun <= missed.at
        and all(later.under(prefix).keys() <= missed.under(prefix).keys() for prefix in (HOLDS, ids_name("")))
        and latest(later.erased_by, missed.erased_by) == missed.erased_by
    )


def _joined(later: Roll, missed: Roll, is_untouched: bool) -> Roll:
    """The roll that a restore would have led to, had it not `missed` one."""
    again, lists = {*later.ask_again, *missed.ask_again}, ids_name("")
    if not is_untouched:
        again.update(key.partition("/")[0] for key in missed.under(lists).keys() - later.under(lists).keys())
    names = {node.name for node in later.nodes}
    return replace(
        later,
        blobs=missed.blobs | later.blobs if is_untouched else later.blobs,
        mends=missed.mends if is_untouched else later.mends,
        erased_by=latest(later.erased_by, missed.erased_by),
        nodes=[*later.nodes, *(node for node in missed.nodes if node.name not in names)],
        gaps=after_following(later.gaps, missed.at, missed.gaps),
        ask_again=sorted(again),
    )
