"""What a lost catalog has left on the nodes beside rows: its backups' holds and mends, and its purges.

A restore has no records of them. It finds the roll and the mends by the kinds of their files.
"""

import contextlib
from collections.abc import Iterable
from typing import NamedTuple

import pyarrow as pa

from medoid.catalog import records
from medoid.catalog.backups import Backup
from medoid.catalog.data import File
from medoid.catalog.holds import HOLDS, begun_at, decode_hold
from medoid.catalog.layout import Layout
from medoid.catalog.mends import Mend, mend_kind
from medoid.catalog.purges import RECORD_KEY, Purge, ids_name, mark_of
from medoid.coordinator.data.plane import Data
from medoid.coordinator.data.replicas import ROLL_KIND
from medoid.coordinator.data.roll import Roll
from medoid.coordinator.data.whereabouts import Whereabouts, identify
from medoid.errors import Unavailable
from medoid.jobs.plan import ALGORITHM_VERSION
from medoid.protocol.nodes import NodeInfo
from medoid.rows.ipc import decode_table


class FoundHold(NamedTuple):
    file: File
    mends: list[tuple[Mend, File | None]]
    needed: set[str]
    """The names of its files, after the mends."""
    epochs: dict[str, int]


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
        self.erased_by: dict[str, int] = {}
        self._nodes: list[NodeInfo] = []
        self.unread: set[str] = set()
        """Rolls and mends of which the nodes have only damaged copies."""
        self.has_roll = False
        """One that is no older than the backup. Without it, nothing is known of other backups or purges."""
        self.lost_holds: list[str] = []
        """The backups whose holds are out of reach."""
        self.lost_purges: list[str] = []
        """The collections, by uid, of the unfinished purges that cannot be carried on."""

    async def find(self, backup: Backup) -> None:
        """What is on the catalog's latest roll."""
        rolls = [records.decode(content, Roll) for _, content in await self._read_all(ROLL_KIND)]
        self._nodes = backup.nodes
        # An older one may name a purge that the backup has outlived, and whose IDs have been written again.
        least = backup.time.now, begun_at(backup.id)
        if not (own := [each for each in rolls if each.catalog == backup.time.catalog and each.at >= least]):
            return
        roll = max(own, key=lambda each: each.at)
        self.has_roll, self.erased_by, self._nodes = True, roll.erased_by, roll.nodes

        def under(prefix: str) -> list[tuple[str, File]]:
            keys = (key for key in roll.blobs if key.startswith(prefix))
            return [(key.removeprefix(prefix), self._places.moved(roll.blobs[key])) for key in keys]

        for key, file in under(ids_name("")):
            await self._find_purge(key, file)
        for name, file in under(HOLDS):
            try:
                self.holds[name] = await self._hold(name, file)
            except Unavailable:
                self.lost_holds.append(name)

    async def _find_purge(self, key: str, file: File) -> None:
        with contextlib.suppress(Unavailable):
            ids = decode_table(await self._data.replicas.read(file))
            # Release 0.2.0 left no record, and its backups do not say whether they have a purge's delete.
            if record := (ids.schema.metadata or {}).get(RECORD_KEY):
                self.purges[key] = FoundPurge(records.decode(record, Purge), file, ids)
        if key not in self.purges:
            self.lost_purges.append(key.partition("/")[0])

    def missing(self, holders: Iterable[str]) -> list[NodeInfo]:
        """The lost catalog's nodes whose disks are out of reach. Release 0.2.0 named only files' holders."""
        known = {node.name: node for node in self._nodes} or {
            name: NodeInfo(name=name, machine=name, box=name, cores=1, url="", algorithm=ALGORITHM_VERSION)
            for name in sorted(holders)
        }
        disks = {node.name: node.disk for node in self._places.answered}
        renamed = {disk for name, disk in disks.items() if disk and name not in known}
        return [
            node
            for name, node in known.items()
            if not (node.disk in renamed or (name in disks and node.disk in ("", disks[name])))
        ]

    def is_unmended(self, backup: Backup, uid: str) -> bool:
        """Whether a purge may have passed it over, since it had been released."""
        is_held = backup.id in self.holds or backup.id in self.lost_holds
        return not is_held and int(backup.time.now) <= self.erased_by.get(mark_of(uid), -1)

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
        found = FoundHold(file, [], {file.name}, dict(hold.label.epochs))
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
        file = await identify(self._data.context, name, self._places.get(name, ()))
        return file, bytes(await self._data.replicas.read(file))
