"""The public API as a whole: everyone's routes behind one door, and the operator's beside them."""

from collections.abc import Sequence

from aiohttp import web

from medoid.api.operations import Status
from medoid.catalog import coordinators
from medoid.coordinator.context import Context
from medoid.coordinator.http.access import Access
from medoid.coordinator.http.routes import Call, Route, add_routes
from medoid.coordinator.status import Check, survey
from medoid.net.loops import every


class PublicApi:
    def __init__(
        self, app: web.Application, context: Context, routes: Sequence[Route], checks: Sequence[Check]
    ) -> None:
        self._context = context
        self._checks = checks
        access = Access(context)
        status = Route(method="GET", path="/v1/status", handler=self._status, role="read", reply=Status)
        add_routes(app, [*routes, *access.routes, status], access.authorize)

    async def run(self) -> None:
        await every(5, self._announce)

    async def _announce(self) -> None:
        config = self._context.config
        info = coordinators.CoordinatorInfo(config.name, config.machine, config.url)
        await coordinators.announce(self._context.etcd, info)

    async def _status(self, _: Call) -> Status:
        """Say which processes are up, and name what is wrong."""
        return await survey(self._context, self._checks)
