"""The backups that the cluster makes by itself, in the recovery location."""

import asyncio
import logging
import math
import re
import time
from typing import ClassVar, NamedTuple

import msgspec
from msgspec.structs import replace

from medoid.api.operations import Health, LostBackup, MakeBackup
from medoid.catalog import backups
from medoid.catalog.clock import sortable
from medoid.catalog.holds import KEEP_AUTOMATIC, Holds
from medoid.catalog.tables import InBackup, Table
from medoid.coordinator.data.fencing import generations
from medoid.coordinator.data.fencing import location as recovery
from medoid.coordinator.data.fencing.location import Folder
from medoid.coordinator.data.plane import Data
from medoid.coordinator.recovery.backups import Backups
from medoid.coordinator.recovery.lost_catalogs import lost_catalogs
from medoid.errors import Error, NotFound, Unavailable

log = logging.getLogger(__name__)

_FOLDER = "backups"
_NAME = re.compile(r"\d{12}_(?P<created>\d+)_(?P<id>[^_]+)\.json")  # in the order of the cluster's clock
_FIRST_RETRY, _LAST_RETRY = 60, 600  # seconds; in between, the wait doubles
_OVERDUE = 900
_LONGEST_CAUSE = 1000


class _Schedule(msgspec.Struct, frozen=True):
    """By the cluster's clock."""

    least_format: ClassVar[int] = 5

    since: int
    """When the last backup was begun that was stored whole, or else when the first hour began."""
    tried: int
    failure: str = ""


SCHEDULE = Table("automatic-backups/", _Schedule, InBackup.REBUILT)  # by the catalog's name


class _Stored(NamedTuple):
    id: str
    created: int
    name: str


class AutomaticBackups:
    def __init__(self, data: Data) -> None:
        self._data = data
        self._context = data.context
        self._etcd = data.context.etcd
        self._holds = Holds(self._etcd)
        self._every = data.context.config.backup_every
        self._last_read = time.monotonic(), 0
        """When the latest backup was last read back, and its size."""

    async def make_if_due(self) -> None:
        """For the steward. Two at once do no harm."""
        now, catalog = await self._data.clock.now(), self._data.clock.time.catalog
        if (stored := await SCHEDULE.get(self._etcd, catalog)) is None:
            await self._etcd.txn([SCHEDULE.absent(catalog)], [SCHEDULE.put(catalog, _Schedule(now, now))])
            return
        last = stored.record
        due = last.since + self._every
        if now < max(due, last.tried + min(max(_FIRST_RETRY, last.tried - due), _LAST_RETRY, self._every)):
            return
        await self._record(catalog, replace(last, tried=now))  # one that kills the process must wait too
        try:
            await self._make(catalog)
            await self._record(catalog, _Schedule(now, now))
        except Error as error:
            log.warning("the automatic backup failed: %s", error)
            ended = await self._data.clock.now()
            await self._record(catalog, _Schedule(last.since, ended, str(error)[:_LONGEST_CAUSE]))

    async def scrub(self) -> None:
        """If the latest does not read back whole, the next is due at once."""
        if not recovery.is_due_for_scrub(*self._last_read):
            return
        now, catalog = await self._data.clock.now(), self._data.clock.time.catalog
        schedule = await SCHEDULE.get(self._etcd, catalog)
        held = [
            each.id
            for each in await self._holds.held()
            if each.automatic and each.saved and not each.restored
        ]
        if not (schedule and held) or schedule.record.since + self._every <= now:
            return
        folder = await recovery.own_folder(self._context, catalog)
        names = [each.name for each in await _stored_in(folder) if each.id == held[-1]]
        content = (names and await folder.files.read(f"{_FOLDER}/{names[0]}")) or b""
        self._last_read = time.monotonic(), len(content)
        if not await asyncio.to_thread(backups.is_whole, content):
            log.warning("the backup %s is damaged or missing in the recovery location", held[-1])
            due = _Schedule(since := math.floor(now - self._every), since)
            await self._etcd.txn([SCHEDULE.unchanged(schedule)], [SCHEDULE.put(catalog, due)])

    async def _record(self, catalog: str, schedule: _Schedule) -> None:
        await self._etcd.txn((), [SCHEDULE.put(catalog, schedule)])

    async def _make(self, catalog: str) -> None:
        folder = await recovery.own_folder(self._context, catalog)
        await generations.confirm(self._context, catalog)
        await recovery.sign(self._context, folder.files)  # the secret may be new; and can it be written?
        before = {each.id for each in await self._holds.held()}
        try:
            content = await Backups(self._data).make(MakeBackup(keep=KEEP_AUTOMATIC), automatic=True)
            backup = await asyncio.to_thread(backups.decode, content)
            if backup.time.catalog != catalog:
                raise Unavailable("a restore has ended meanwhile")
            name = f"{sortable(int(backup.time.now))}_{int(backup.created)}_{backup.id}.json"
            await folder.files.write(f"{_FOLDER}/{name}", content)
            held = await self._holds.mark_saved(backup.id)
        except Error:
            await self._holds.release_failed_automatic()
            raise
        await self._holds.release_failed_automatic()
        await generations.confirm(self._context, catalog)
        await self._delete_released(folder, before)
        if not any(each.whole for each in held if each.id == backup.id):
            raise Unavailable("it lacks files that are on no running node, so the earlier ones are all kept")

    async def _delete_released(self, folder: Folder, held_before: set[str]) -> None:
        stored = await _stored_in(folder)  # before the holds, which are written before the files
        held = {each.id: each for each in await self._holds.held()}
        # A restore that could not list every backup keeps the files of those too.
        is_all_listed = not any(each.restored for each in held.values())
        for each in stored:
            if each.id not in held and (is_all_listed or each.id in held_before):
                await folder.files.delete(f"{_FOLDER}/{each.name}")
        for part in await recovery.parts_of(folder):
            await folder.files.delete_drafts(part, before=time.time() - _OVERDUE)

    async def health(self) -> Health:
        now, catalog = await self._data.clock.now(), self._data.clock.time.catalog
        if stored := await SCHEDULE.get(self._etcd, catalog):
            age = now - stored.record.since
            if stored.record.failure or age > self._every + _OVERDUE:
                cause = stored.record.failure or "none has ended"
                return Health(problems=[f"There has been no automatic backup for {age // 60} min: {cause}"])
        return Health()

    async def of_lost_catalogs(self) -> list[LostBackup]:
        """Oldest first. Not another cluster's, since only those count whose rows the nodes hold."""
        return [
            LostBackup(catalog=catalog, id=each.id, created=each.created)
            for catalog, folder in (await self._lost_folders()).items()
            for each in await _stored_in(folder)
        ]

    async def read(self, backup: str) -> bytes:
        await self._data.clock.refresh()
        own = await recovery.folder_of(self._context, self._data.clock.time.catalog)
        for folder in filter(None, [own, *(await self._lost_folders()).values()]):
            for each in await _stored_in(folder):
                if each.id == backup and (content := await folder.files.read(f"{_FOLDER}/{each.name}")):
                    return content
        raise NotFound(f"the recovery location has no backup {backup[:200]!r}: see `medoid catalog list`")

    async def _lost_folders(self) -> dict[str, Folder]:
        lost = sorted(await lost_catalogs(self._data))
        return {name: folder for name in lost if (folder := await recovery.folder_of(self._context, name))}


async def _stored_in(folder: Folder) -> list[_Stored]:
    matches = filter(None, map(_NAME.fullmatch, await folder.files.names(_FOLDER)))
    return [_Stored(each["id"], int(each["created"]), each[0]) for each in matches]
