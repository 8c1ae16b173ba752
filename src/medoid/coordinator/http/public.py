"""The public API as a whole: everyone's routes behind one door, and the operator's beside them."""

from collections.abc import Sequence

from aiohttp import web

from medoid.api.operations import Status, StatusQuery
from medoid.catalog import coordinators
from medoid.coordinator.context import Context
from medoid.coordinator.http.access import Access
from medoid.coordinator.http.routes import Call, Route, add_routes
from medoid.coordinator.status import Check, Surveyor
from medoid.net.loops import every

_ANNOUNCE_EVERY = 1.0


class PublicApi:
    def __init__(
        self, app: web.Application, context: Context, routes: Sequence[Route], checks: Sequence[Check]
    ) -> None:
        self._context = context
        self._checks = checks
        self._surveyor = Surveyor(context)
        access = Access(context)
        status = Route(
            method="GET",
            path="/v1/status",
            handler=self._status,
            role="read",
            query=StatusQuery,
            reply=Status,
        )
        add_routes(app, [*routes, *access.routes, status], access.authorize)

    async def run(self) -> None:
        await every(_ANNOUNCE_EVERY, self._announce)

    async def _announce(self) -> None:
        config = self._context.config
        info = coordinators.CoordinatorInfo(config.name, config.machine, config.url)
        await coordinators.announce(self._context.etcd, info)

    async def _status(self, call: Call) -> Status:
        """Say which processes are up, and name what is wrong."""
        return await self._surveyor.survey(() if call.query.brief else self._checks)
