"""The public API as a whole: everyone's routes behind one door, and the operator's beside them."""

import asyncio
import contextlib
import functools
from collections.abc import Sequence

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from medoid.api.operations import ALGORITHM_HEADER, Status, StatusQuery
from medoid.api.usage import TeamUsage, UsageQuery
from medoid.catalog import coordinators
from medoid.catalog.member import roster
from medoid.coordinator.data.plane import Data
from medoid.coordinator.data.usage import RECORD_USAGE
from medoid.coordinator.data.writes.overtaking import CALL_BACK, DECIDE, SUCCEED
from medoid.coordinator.http import metrics, openapi
from medoid.coordinator.http.access import Access
from medoid.coordinator.http.backups import BackupRoutes
from medoid.coordinator.http.nodes import NodeRoutes
from medoid.coordinator.http.once import Once
from medoid.coordinator.http.routes import Call, Route, Router
from medoid.coordinator.http.team_settings import TeamRoutes
from medoid.coordinator.looks import Check
from medoid.coordinator.machines import Machines
from medoid.coordinator.status import Prober
from medoid.errors import Error, Unavailable
from medoid.jobs.plan import ALGORITHM_VERSION
from medoid.net.loops import all_of, every
from medoid.net.server import serve
from medoid.protocol.release import RELEASE

_ANNOUNCE_EVERY = 1.0
_SIGN_OFF_WITHIN = 1.5
_CUT_OFF_AFTER = 2.0  # seconds; an election is over sooner


class PublicApi:
    def __init__(
        self,
        app: web.Application,
        data: Data,
        routes: Sequence[Route],
        copies: Check,
        quick_copies: Check,
        last_copies: Check,
        checks: Sequence[Check],
        machines: Machines,
    ) -> None:
        """The check of the `copies` says when a node is drained. Status runs `quick_copies` and the rest.

        The metrics take `last_copies` in its place, which asks no node.
        """
        self._context = context = data.context
        self._checks = [quick_copies, *checks]
        self._quiet_checks = [last_copies, *checks]
        self._prober, self._machines = Prober(context), machines
        access = Access(context, data.rolls)
        self._router = Router(app, access.authorize, Once(context, data.clock), data.usage.add)
        self._usage = data.usage
        serve(app, RECORD_USAGE, data.usage.record)
        serve(app, DECIDE, data.intake.overtaking.decide)
        serve(app, SUCCEED, data.intake.overtaking.succeed)
        serve(app, CALL_BACK, data.intake.overtaking.call_back)
        self._overtaking = data.intake.overtaking
        app.middlewares.append(self._note_users)
        self._router.add(
            *routes,
            *access.routes,
            *NodeRoutes(context, data.rolls, copies).routes(),
            *TeamRoutes(data).routes(),
            *BackupRoutes(data).routes(),
            Route("GET", "/v1/status", self._status, "read", query=StatusQuery, reply=Status),
            Route("GET", "/v1/usage", self._used, "read", query=UsageQuery, reply=list[TeamUsage]),
            Route("GET", "/metrics", self._metrics, "read"),
        )
        # These two need no token: they say nothing about this cluster's data.
        app.router.add_get("/openapi.json", self._describe)
        app.router.add_get("/ping", self._ping)

    @web.middleware
    async def _note_users(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        with self._overtaking.serving() if request.path.startswith("/v1/") else contextlib.nullcontext():
            return await handler(request)

    async def run(self) -> None:
        try:
            await all_of(every(_ANNOUNCE_EVERY, step) for step in (self._follow_roster, self._announce))
        finally:
            # It holds nothing, so one that was told to stop is not missed. One that dies is.
            with contextlib.suppress(Error, TimeoutError):
                async with asyncio.timeout(_SIGN_OFF_WITHIN):
                    await coordinators.forget(self._context.etcd, self._context.config.name)
                    await self._usage.record()

    async def _follow_roster(self) -> None:
        """By itself, since anything else takes two members."""
        await roster.follow(self._context.etcd)

    async def _announce(self) -> None:
        config = self._context.config
        info = coordinators.CoordinatorInfo(
            config.name, config.machine, config.url, algorithm=ALGORITHM_VERSION, release=RELEASE
        )
        await coordinators.announce(self._context.etcd, info)

    async def _status(self, call: Call) -> Status:
        """Say which processes are up, and name what is wrong."""
        checks = () if call.query.brief else self._checks
        return await self._prober.await_health(checks, call.query.nodes, call.query.wait, call.query.safe)

    async def _used(self, call: Call) -> list[TeamUsage]:
        """The jobs, CPU seconds and bytes of the caller's team or, for an admin, of each."""
        teams = await self._usage.since(call.query.since)
        return [each for each in teams if call.caller.role == "admin" or call.caller.team == each.team]

    async def _metrics(self, _: Call) -> web.Response:
        """This coordinator's requests and the cluster's state, for Prometheus."""
        probing = self._prober.probe(self._quiet_checks, ask_nodes=False)
        status, reading = await asyncio.gather(probing, self._machines.read())
        return await metrics.exposition(status, reading.machines)

    async def _ping(self, _: web.Request) -> web.Response:
        if self._context.etcd.failing_for > _CUT_OFF_AFTER:
            raise Unavailable("this coordinator cannot reach the catalog (etcd)")
        return web.Response(text="ok\n", headers={ALGORITHM_HEADER: str(ALGORITHM_VERSION)})

    async def _describe(self, _: web.Request) -> web.Response:
        return web.Response(body=self._description, content_type="application/json")

    @functools.cached_property
    def _description(self) -> bytes:
        return msgspec.json.encode(openapi.describe(self._router.routes))
