"""The routes that back up and restore the catalog."""

import msgspec
from aiohttp import web

from medoid.api.operations import MakeBackup, Restored, RestoreOptions
from medoid.coordinator.backups import Backups
from medoid.coordinator.http.routes import Call, Route


class BackupRoutes:
    def __init__(self, backups: Backups) -> None:
        self._backups = backups

    def routes(self) -> list[Route]:
        path = "/v1/catalog/backups"
        return [
            Route("POST", path, self._make, "admin", body=MakeBackup),
            Route("DELETE", path, self._release, "admin"),
            Route(
                "POST",
                "/v1/catalog/restore",
                self._restore,
                "admin",
                query=RestoreOptions,
                body=msgspec.Raw,
                reply=Restored,
            ),
        ]

    async def _make(self, call: Call) -> web.Response:
        """Return a backup of the catalog, and have the nodes keep the files that it needs."""
        return web.Response(body=await self._backups.make(call.body), content_type="application/json")

    async def _release(self, _: Call) -> None:
        """Stop keeping files for any backup."""
        await self._backups.release()

    async def _restore(self, call: Call) -> Restored:
        """Fill a new catalog from a backup, sent exactly as it was received."""
        return await self._backups.restore(bytes(call.body), call.query)
