"""What a lost catalog has left on the nodes beside rows: its backups' holds and mends, and its purges.

A restore has no records of them. It finds the roll and the mends by the kinds of their files.
"""

import contextlib
from typing import NamedTuple

import pyarrow as pa

from medoid.catalog import records
from medoid.catalog.clock import Time
from medoid.catalog.data import File
from medoid.catalog.holds import HOLDS, decode_hold
from medoid.catalog.layout import Layout
from medoid.catalog.mends import Mend, mend_kind
from medoid.catalog.purges import RECORD_KEY, Purge, ids_name
from medoid.coordinator.data.plane import Data
from medoid.coordinator.data.roll import ROLL_KIND, Roll
from medoid.coordinator.data.whereabouts import Whereabouts, identify
from medoid.errors import Unavailable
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
        for name in sorted(places):
            self._by_kind.setdefault(name.partition("-")[2].partition("-")[0], []).append(name)
        self.holds: dict[str, FoundHold] = {}
        """By backup."""
        self.purges: dict[str, FoundPurge] = {}
        """The unfinished ones, by key."""
        self.has_all_holds = False

    async def find(self, backed_up: Time) -> None:
        """What is on the catalog's latest roll."""
        names, rolls = self._by_kind.get(ROLL_KIND, []), []
        for name in names:
            with contextlib.suppress(Unavailable):  # no repair has looked after an old one
                rolls.append(records.decode((await self._read(name))[1], Roll))
        if not (own := [each for each in rolls if each.catalog == backed_up.catalog]):
            return
        roll = max(own, key=lambda each: each.at)
        for key, file in roll.blobs.items():
            file = self._places.moved(file)
            if key.startswith(HOLDS):
                with contextlib.suppress(Unavailable):
                    backup = key.removeprefix(HOLDS)
                    self.holds[backup] = await self._hold(backup, file)
            elif file.holders:  # or else the purge has ended since
                ids = decode_table(await self._data.replicas.read(file))
                if record := (ids.schema.metadata or {}).get(RECORD_KEY):  # release 0.2.0 left none
                    purge = FoundPurge(records.decode(record, Purge), file, ids)
                    self.purges[key.removeprefix(ids_name(""))] = purge
        named = sum(key.startswith(HOLDS) for key in roll.blobs)
        self.has_all_holds = roll.at[0] >= backed_up.now and (len(rolls), len(self.holds)) == (
            len(names),
            named,
        )

    async def mends(self, backup: str, uid: str) -> list[tuple[Mend, File | None]]:
        """The latest first, and last of all none. One may never have been committed, and lack its files."""
        read = [await self._read(name) for name in self._by_kind.get(mend_kind(backup, uid), ())]
        found = [(records.decode(content, Mend), file) for file, content in read]
        return [*sorted(found, key=lambda each: -each[0].number), (Mend(backup=backup, uid=uid), None)]

    async def _hold(self, backup: str, file: File) -> FoundHold:
        hold = decode_hold(await self._data.replicas.read(file))
        found = FoundHold(file, [], {file.name}, dict(hold.label.epochs))
        for uid, named in hold.files.items():
            mends = await self.mends(backup, uid)
            found.mends.append(next((m for m in mends if m[0].held(named) <= self._places.keys()), mends[0]))
            found.needed.update(needed := found.mends[-1][0].held(named))
            for name in needed if uid and uid not in found.epochs else ():  # release 0.2.0 wrote no label
                if "-layout-" in name:
                    layout = records.decode((await self._read(name))[1], Layout)
                    found.epochs[uid] = max(each.changed for each in layout.partitions)
        return found

    async def _read(self, name: str) -> tuple[File, bytes]:
        file = await identify(self._data.context, name, self._places.get(name, ()))
        return file, bytes(await self._data.replicas.read(file))
