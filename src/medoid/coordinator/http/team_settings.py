"""The routes that set and list teams' shares and disk."""

import asyncio

import msgspec

from medoid.api.teams import SetTeam, TeamInfo
from medoid.catalog.usage import TEAMS
from medoid.coordinator.data.plane import Data
from medoid.coordinator.http.routes import Call, Route

_HEARD_WITHIN = 1.5  # seconds, by the other coordinators


class TeamRoutes:
    def __init__(self, data: Data) -> None:
        self._context = data.context

    def routes(self) -> list[Route]:
        return [
            Route("POST", "/v1/teams", self._set, "admin", body=SetTeam, reply=TeamInfo),
            Route("GET", "/v1/teams", self._list, "read", reply=list[TeamInfo]),
        ]

    async def _set(self, call: Call) -> TeamInfo:
        """Set a team's share of the cores, or the most that it may keep on the nodes."""
        store, team = self._context.etcd, call.body.team
        changes = {
            name: new for name, new in msgspec.structs.asdict(call.body).items() if new is not msgspec.UNSET
        }
        while True:
            stored = await TEAMS.get(store, team)
            info = msgspec.structs.replace(stored.record if stored else TeamInfo(team=team), **changes)
            as_read = TEAMS.unchanged(stored) if stored else TEAMS.absent(team)
            write = TEAMS.delete(team) if info == TeamInfo(team=team) else TEAMS.put(team, info)
            if (await store.txn([as_read], [write])).succeeded:
                await asyncio.sleep(_HEARD_WITHIN)
                return info

    async def _list(self, call: Call) -> list[TeamInfo]:
        """The teams for which something is set. Only an admin sees other teams."""
        teams = [each.record for each in await TEAMS.scan(self._context.etcd)]
        return [each for each in teams if call.caller.role == "admin" or call.caller.team == each.team]
