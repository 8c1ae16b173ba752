"""The routes that back up and restore the catalog."""

import msgspec
from aiohttp import web
from msgspec.structs import replace

from medoid.api.operations import (
    Abandon,
    Abandoned,
    HeldBackups,
    ListBackups,
    MakeBackup,
    ReleaseQuery,
    Restored,
    RestoreOptions,
)
from medoid.coordinator.data.plane import Data
from medoid.coordinator.http.routes import Call, Route
from medoid.coordinator.recovery.automatic_backups import AutomaticBackups
from medoid.coordinator.recovery.backups import Backups
from medoid.coordinator.recovery.restoring import restore
from medoid.coordinator.recovery.watch import RecoveryWatch

_LARGEST_BACKUP = 64 << 30  # eight times the largest catalog that etcd is made for


class BackupRoutes:
    def __init__(self, data: Data) -> None:
        self._data = data
        self._backups = Backups(data)
        self._automatic = AutomaticBackups(data)

    def routes(self) -> list[Route]:
        path = "/v1/catalog/backups"
        return [
            Route("POST", path, self._make, "admin", body=MakeBackup),
            Route("GET", path, self._list, "admin", query=ListBackups, reply=HeldBackups),
            Route("GET", path + "/{backup}", self._read, "admin"),
            Route("POST", path + "/{backup}/saved", self._saved, "admin", reply=HeldBackups),
            Route("DELETE", path, self._release, "admin", query=ReleaseQuery),
            Route("POST", "/v1/catalog/abandon", self._abandon, "admin", body=Abandon, reply=Abandoned),
            Route(
                "POST",
                "/v1/catalog/restore",
                self._restore,
                "admin",
                query=RestoreOptions,
                body=msgspec.Raw,
                reply=Restored,
                most_bytes=_LARGEST_BACKUP,
            ),
        ]

    async def _make(self, call: Call) -> web.Response:
        """Return a backup of the catalog, and have the nodes keep the files that it needs.

        It releases no earlier backup. Once it is stored, say so at /v1/catalog/backups/{backup}/saved.
        """
        content = await self._backups.make(call.body, request=call.request_id or call.body.request_id)
        return web.Response(body=content, content_type="application/json")

    async def _list(self, call: Call) -> HeldBackups:
        """List the backups that the nodes keep files for."""
        lost = await self._automatic.of_lost_catalogs() if call.query.lost else []
        return replace(await self._backups.held(), lost=lost)

    async def _read(self, call: Call) -> web.Response:
        """Return an automatic backup from the recovery location, of this catalog or of a lost one."""
        content = await self._automatic.read(call.path["backup"])
        return web.Response(body=content, content_type="application/json")

    async def _saved(self, call: Call) -> HeldBackups:
        """Say that a backup is safely stored, so that older ones may go. Its ID is at .record.backup.id."""
        return await self._backups.mark_saved(call.path["backup"])

    async def _release(self, call: Call) -> None:
        """Stop keeping files for backups, and give up a recovery location that no coordinator finds."""
        await self._backups.release(call.query.through, call.query.automatic)
        if not call.query.automatic:
            await RecoveryWatch(self._data.context, self._data.clock).let_go()

    async def _abandon(self, call: Call) -> Abandoned:
        """Have the nodes delete the files of another, lost catalog."""
        return await self._backups.abandon(call.body.catalog, call.body.stopped)

    async def _restore(self, call: Call) -> Restored:
        """Fill a new catalog from a backup, sent exactly as it was received."""
        return await restore(self._data, bytes(call.body), call.query)
