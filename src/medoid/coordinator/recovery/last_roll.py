"""Which roll a restore follows, and why that may not be the last one.

One in the recovery location is the last, unless a node shows a later one. One on the nodes is the last only
if nearly every disk that it names is there, since the next went to some of those.
"""

import asyncio
import contextlib
from collections.abc import Collection, Container, Iterator

import pyarrow as pa
from msgspec.structs import replace

from medoid.api.operations import some_of
from medoid.catalog import records
from medoid.catalog.backups import Backup
from medoid.catalog.foreign import writer
from medoid.catalog.holds import latest
from medoid.catalog.purges import RECORD_KEY, ids_name
from medoid.catalog.revocations import Rights
from medoid.catalog.rolls import RIGHTS_KIND, ROLL_KIND, Roll
from medoid.coordinator.data.fencing.location import folder_of
from medoid.coordinator.data.fencing.roll import latest_roll
from medoid.coordinator.data.fencing.whereabouts import Whereabouts, read_named, whereabouts
from medoid.coordinator.data.plane import Data
from medoid.coordinator.recovery.lost_catalogs import may_run_on
from medoid.errors import Error, Unavailable
from medoid.jobs.plan import ALGORITHM_VERSION
from medoid.net.loops import all_of
from medoid.protocol.copies import QUORUM
from medoid.protocol.nodes import NodeInfo
from medoid.rows.ipc import decode_table
from medoid.rows.schema import HASH, ID
from medoid.storage.container import Damaged
from medoid.storage.location import Location

STAND_INS = "stand-ins"
"""A folder of the recovery location, with an empty file for each catalog into which a restore was begun."""
_READ_AT_ONCE = 8
_OR_SKIP = "or restore with --skip-lost and then ask again for every purge since the backup"


class LastRoll:
    def __init__(self, data: Data, backup: Backup, places: Whereabouts) -> None:
        self._data = data
        self._backup = backup
        self._places = places
        self._name = ""
        self._seen: list[Roll] = []
        """The lost catalog's, oldest first."""
        self._of_rights: list[Roll] = []
        self._has_stray_list = False
        self._damage = ""
        self.roll = Roll(
            catalog=backup.time.catalog, at=backup.begun, nodes=backup.nodes, departed=backup.departed
        )
        self.is_found = False
        """There is one that is no older than the backup. Otherwise `roll` names no backup and no purge."""
        self.location: Location | None = None
        """If it is from there."""
        self.is_outdated = False
        """It is from there, and a node has a later mend."""
        self.stand_ins = set(backup.stand_ins)
        self.unread: set[str] = set()
        """Rolls and mends on the nodes, of which no sound copy is within reach."""

    async def find(self) -> None:
        backup, catalog = self._backup, self._backup.time.catalog
        rolls = [records.decode(content, Roll) for content in await self.read_all(ROLL_KIND)]
        seen = sorted((each for each in rolls if each.catalog == catalog), key=lambda each: each.at)
        folder, kept = await folder_of(self._data.context, catalog), None
        self.stand_ins.update(await folder.files.names(STAND_INS) if folder else ())
        try:
            kept = await latest_roll(folder.files) if folder else None
        except Damaged as error:
            self._damage = str(error)
        # An older one may name a purge that the backup has outlived, and whose IDs have been written again.
        if folder and kept and kept[1].at >= backup.begun:
            (self._name, self.roll), self.location = kept, folder.files
            self.is_found = True
        elif seen and seen[-1].at >= backup.begun:
            self.roll, self.is_found = replace(seen[-1], nodes=seen[-1].nodes or backup.nodes), True
        else:
            self.roll.erased_by.update(latest(*(each.erased_by for each in seen)))
            self._has_stray_list = not backup.nodes and await self._has_list_of_release_2()
        self._seen = seen
        of_rights = (records.decode(content, Roll) for content in await self.read_all(RIGHTS_KIND))
        self._of_rights = [each for each in of_rights if each.catalog == catalog]
        self.stand_ins.update(self.roll.stand_ins, *(each.stand_ins for each in seen))

    @property
    def latest_clock(self) -> float:
        return max(each.at[0] for each in (self.roll, *self._seen, *self._of_rights))

    @property
    def rights(self) -> Rights | None:
        """The latest since the backup. They are on the nodes if the location is old, or was away."""
        found = self.roll, *self._seen, *self._of_rights
        rolls = (each for each in found if each.rights and each.at >= self._backup.begun)
        return max(rolls, key=lambda each: each.at, default=self.roll).rights

    async def check_unchanged(self) -> None:
        """Call it once the lost catalog has been fenced. Until then it may have taken a purge."""
        if self.location:
            has_changed = (await latest_roll(self.location) or ("",))[0] != self._name
        else:
            await (now := LastRoll(self._data, self._backup, await whereabouts(self._data.context))).find()
            has_changed = now.roll.at > self.roll.at
        if has_changed:
            raise Unavailable("the lost catalog was still running during this restore: run the restore again")

    def missing(self, holders: set[str], writers: Container[str]) -> list[NodeInfo]:
        """The lost catalog's nodes whose disks are out of reach. Release 0.2.0 named only files' holders."""
        nodes = self.roll.nodes or [
            NodeInfo(name=name, machine=name, box=name, cores=1, url="", algorithm=ALGORITHM_VERSION)
            for name in sorted(holders)
        ]
        return self._places.absent(nodes, writers, holders)

    def doubts(self, missing: list[NodeInfo]) -> list[str]:
        """Why a purge cannot be ruled out, and what to do about it."""
        doubts = (*self._of_history(), *(() if self.location else self._of_nodes(missing)))
        return [f"a purge cannot be ruled out, since {doubt}, {_OR_SKIP}" for doubt in doubts[:1]]

    def may_run_on(self, missing: list[NodeInfo], told: Collection[NodeInfo]) -> list[str]:
        return may_run_on(self.roll, self._untold(missing, told), self._has_location())

    def is_fenced(self, missing: list[NodeInfo], told: Collection[NodeInfo]) -> bool:
        """With no location, two machines can vouch for the lost catalog once it has removed the rest."""
        could_shrink = not self._has_location() and len(self._untold(missing, told)) >= QUORUM
        return not (could_shrink or self.may_run_on(missing, told))

    def _has_location(self) -> bool:
        return bool(self.location) and not any(self._of_history())

    def _untold(self, missing: list[NodeInfo], told: Collection[NodeInfo]) -> set[str]:
        urls, machines = {node.url for node in told}, {node.machine for node in self.roll.nodes}
        silent = [node for node in self._places.answered if node.machine in machines]
        return {node.machine for node in (*missing, *silent) if node.url not in urls}

    def _of_history(self) -> Iterator[str]:
        backup, roll = self._backup, self.roll
        if self._damage:
            yield f"{self._damage}: put a sound copy of that file in its place"
        if not self.location and (url := backup.recovery or roll.moved_to):
            yield (
                f"the lost catalog kept its record of them in the recovery location {url}, and "
                f"{self._data.context.config.recovery} has none as late as this backup: start the "
                "coordinators with that location, as it was"
            )
        later = [each for each in self._seen if each.at > roll.at]
        if self.is_outdated or any(each.moved_to and each.gaps == roll.gaps for each in later):
            yield (
                f"the recovery location {self.location} is an old copy, without one that the nodes show: "
                "start the coordinators with the latest"
            )
        if later or (backup.recovery and any(backup.time.now < gap.before for gap in roll.gaps)):
            yield "the lost catalog has been restored without its recovery location: restore a later backup"
        if any(gap.after < each.at < (gap.before, 0) for gap in roll.gaps for each in self._with_news()):
            yield "an earlier restore missed a roll that tells of one: restore a later backup"

    def _with_news(self) -> Iterator[Roll]:
        marks, lists = self.roll.erased_by, self.roll.under(ids_name("")).keys()
        for each in self._seen:
            if latest(marks, each.erased_by) != marks or each.under(ids_name("")).keys() - lists:
                yield each

    def _of_nodes(self, missing: list[NodeInfo]) -> Iterator[str]:
        start = "start every node and try again"
        if len({node.machine for node in missing}) > self.roll.may_be_away:
            names = some_of([node.name for node in missing])
            yield f"there was no recovery location, and the disks of {names} are out of reach: {start}"
        if self.unread:
            yield f"the files {some_of(sorted(self.unread))} are damaged or out of reach: {start}"
        if self._backup.nodes and not self.is_found:  # release 0.2.0 wrote neither
            yield f"no running node has a roll that is as late as this backup: {start}"
        if self._has_stray_list:
            yield "one by release 0.2.0 was unfinished, and its list names no collection: use a later backup"

    async def read_all(self, kind: str) -> list[bytes]:
        """The nodes' files of a kind."""
        read = []
        for name in self._places.by_kind.get(kind, ()):
            try:
                read.append(await self.read(name))
            except Unavailable:
                self.unread.add(name)
        return read

    async def read(self, name: str) -> bytes:
        """From the nodes."""
        data = self._data
        return (await read_named(data.context, data.replicas, name, self._places.get(name, ())))[1]

    async def _has_list_of_release_2(self) -> bool:
        backup, turns = self._backup, asyncio.Semaphore(_READ_AT_ONCE)
        named = {file.name for saved in backup.collections for file in saved.blobs.values()}

        async def is_list(name: str) -> bool:
            async with turns:
                with contextlib.suppress(Error, ValueError, pa.ArrowException):  # most blobs are other things
                    schema = decode_table(await self.read(name)).schema
                    return schema.names == [ID, HASH] and RECORD_KEY not in (schema.metadata or {})
            return False

        blobs = [name for name in self._places.by_kind.get("blob", ()) if writer(name) == backup.time.catalog]
        return any(await all_of(is_list(name) for name in blobs if name not in named))
