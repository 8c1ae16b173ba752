"""What a lost catalog's roll names: its backups' holds and mends, and its purges."""

import contextlib
from functools import cached_property
from typing import NamedTuple

import pyarrow as pa
from msgspec.structs import replace

from medoid.catalog import records
from medoid.catalog.backups import Backup, Saved
from medoid.catalog.data import Relative
from medoid.catalog.holds import HOLDS, Hold, Identity, decode_hold, latest, part_of
from medoid.catalog.layout import decode_layout
from medoid.catalog.links import each_link
from medoid.catalog.mends import Mend, mend_kind, mend_name
from medoid.catalog.purges import RECORD_KEY, NameMarks, Purge, erased_by, ids_name
from medoid.coordinator.data.fencing.roll import COPIES, read_checked
from medoid.coordinator.data.fencing.whereabouts import Whereabouts
from medoid.coordinator.purge.service import former_purges
from medoid.coordinator.recovery.last_roll import LastRoll
from medoid.errors import Unavailable
from medoid.rows.ipc import decode_table
from medoid.storage.container import Damaged


class FoundHold(NamedTuple):
    hold: Hold
    mends: list[Mend]
    needed: set[str]
    """The names of its files, after the mends."""
    epochs: dict[str, int]


class FoundPurge(NamedTuple):
    record: Purge
    """As it was asked for."""
    ids: pa.Table


class Leftovers:
    def __init__(self, last: LastRoll, backup: Backup, places: Whereabouts) -> None:
        self._last = last
        self._backup = backup
        self._places = places
        self.holds: dict[str, FoundHold] = {}
        """By backup."""
        self.purges: dict[str, FoundPurge] = {}
        """The unfinished ones that have lists, by key."""
        self.lost_holds: list[str] = []
        """The backups whose holds are out of reach."""
        self.lost_purges: set[str] = set()
        """The collections, by uid, of the purges that cannot be carried on."""

    async def find(self) -> None:
        roll, backup = self._last.roll, self._backup
        self.lost_purges.update(roll.ask_again)
        for key, file in roll.under(ids_name("")).items():
            await self._find_purge(key, file.name)
        await self._widen_purges()
        for name, file in roll.under(HOLDS).items():
            if (content := await self._read(file.name)) is None:
                self.lost_holds.append(name)
            else:
                self.holds[name] = await self._hold(name, decode_hold(content))
        if backup.id in self.lost_holds:  # only that says whether a purge has passed a collection over
            began = int(backup.time.now)
            self.lost_purges.update(u for u in backup.label.epochs if erased_by(roll.erased_by, u) >= began)

    async def _find_purge(self, key: str, name: str) -> None:
        ids = None if (content := await self._read(name)) is None else decode_table(content)
        # Release 0.2.0 left no record, and its backups do not say whether they have a purge's delete.
        if ids is not None and (record := (ids.schema.metadata or {}).get(RECORD_KEY)):
            self.purges[key] = FoundPurge(records.decode(record, Purge), ids)
        else:
            self.lost_purges.add(key.partition("/")[0])

    async def _widen_purges(self) -> None:
        """A hold may not have told a purge what a dropped collection was called, but the backup does."""
        saved = (each.collection for each in self._backup.collections)
        by_name = {(collection.name, collection.owner): collection for collection in saved}
        for purge, ids in list(self.purges.values()):
            former = by_name.get((purge.info.collection, purge.owner))
            settled = purge.uid, purge.successor, *purge.formers
            if not former or purge.part_of or purge.remade or former.uid in settled:
                continue
            if purge.asked is None:  # so it may as well be a later collection, whose rows stay
                self.lost_purges.add(former.uid)
            elif self._backup.begun < purge.asked:
                wider = replace(purge, formers=[*purge.formers, former.uid]), ids
                for each in wider, *await former_purges(purge, ids, {former.uid: Identity.of(former)}):
                    self.purges[each[0].key] = FoundPurge(*each)

    @cached_property
    def _name_marks(self) -> NameMarks:
        return NameMarks(self._last.roll.erased_by)

    def is_unmended(self, saved: Saved) -> bool:
        """Whether a purge may have passed the collection over, since the backup had been released."""
        backup, marks, collection = self._backup, self._last.roll.erased_by, saved.collection
        named = Relative.of(collection), *(each for _, each in each_link(collection.relatives))
        by_name = max(self._name_marks.of(each.name, each.uid, each.owner) for each in named)
        mark = max(erased_by(marks, collection.uid), by_name)
        can_resume = any(each.is_staged for each in saved.imports.values())
        if mark < int(backup.time.now) or not (saved.head.layout or saved.blobs or can_resume):
            return False
        found = self.holds.get(backup.id)  # a restore holds a backup again, less what it left out
        if found and (collection.uid in found.hold.files or not found.hold.label.is_given):
            return False
        others = latest(*(each.hold.label.others for each in self.holds.values()))
        mended = max(others.get(key, 0) for key in (backup.id, part_of(backup.id, collection.uid)))
        return backup.id not in self.lost_holds and mark >= mended

    def without_unheld_pieces(self, saved: Saved) -> Saved:
        """No purge has searched the kept jobs' outside rows since the backup was released."""
        found = self.holds.get(self._backup.id)
        held = found.hold.files.get(saved.collection.uid, ()) if found else ()
        unheld = {name for each in saved.pieces if each.sources for name in each.files if name not in held}
        return replace(
            saved, blobs={key: file for key, file in saved.blobs.items() if file.name not in unheld}
        )

    async def mends(self, backup: str, uid: str) -> list[Mend]:
        """Those that may be the last to have been committed, the latest first. Number 0 stands for none."""
        last, none = self._last, Mend(backup=backup, uid=uid)
        name = (last.roll.mends or {}).get(mend_name(backup, uid))
        content = await self._read(name) if name else None
        if name and content is None and HOLDS + backup in last.roll.blobs:  # so its rows would be back
            self.lost_purges.add(uid)
        named = records.decode(content, Mend) if content else none
        # The purge of an annotation mends its parent's kept results.
        known = (saved.collection for saved in self._backup.collections)
        menders = {uid, *(each.uid for each in known if each.annotates and each.annotates.uid == uid)}
        goes_on = any(each.record.uid in menders for each in self.purges.values())
        if last.location and (goes_on or backup != self._backup.id or HOLDS + backup not in last.roll.blobs):
            return [named]
        found = [records.decode(each, Mend) for each in await last.read_all(mend_kind(backup, uid))]
        mends = [*sorted(found, key=lambda mend: -mend.number), none]
        if last.location and mends[0].number <= named.number:
            return [named]
        last.is_outdated |= bool(last.location)
        # This roll may lag. The mend before the latest has purged rows, so it needs a purge that goes on.
        return [each for each in mends if each.number >= mends[0].number - goes_on]

    async def _hold(self, backup: str, hold: Hold) -> FoundHold:
        found = FoundHold(hold, [], set(), dict(hold.label.epochs))
        for uid, named in hold.files.items():
            mends = await self.mends(backup, uid)
            found.mends.append(next((m for m in mends if m.held(named) <= self._places.keys()), mends[0]))
            found.needed.update(needed := found.mends[-1].held(named))
            for each in needed if uid and uid not in found.epochs else ():  # release 0.2.0 wrote no label
                if "-layout-" in each and each in self._places:
                    layout = decode_layout(await self._last.read(each))
                    found.epochs[uid] = max(tablet.changed for tablet in layout.tablets)
        return found

    async def _read(self, name: str) -> bytes | None:
        """A file that the roll names. None if neither the recovery location nor a node has it sound."""
        location = self._last.location
        with contextlib.suppress(Damaged):
            if location and (content := await read_checked(location, f"{COPIES}/{name}")):
                return content
        with contextlib.suppress(Unavailable):
            return await self._last.read(name)
        return None
