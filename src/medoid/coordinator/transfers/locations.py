"""Which locations each team has."""

from collections.abc import Iterable

from medoid.api.locations import (
    Allow,
    LocationInfo,
    Revoke,
    is_inside,
    location_url,
    not_allowed,
    plain_url,
    with_synonyms,
)
from medoid.catalog.layout import digest_of
from medoid.catalog.transfers import LOCATIONS, REVOCATIONS, Location
from medoid.coordinator.context import Context
from medoid.coordinator.upgrade import require_finished
from medoid.errors import Forbidden, NotFound, without_credentials
from medoid.protocol.transfers import Reach


class Locations:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._etcd = context.etcd
        recovery = context.config.recovery and plain_url(
            str(context.config.recovery).replace("://***@", "://")
        )
        self._barred = with_synonyms(recovery.partition("?***")[0].rstrip("/") + "/") if recovery else []

    async def allow(self, asked: Allow) -> list[LocationInfo]:
        await require_finished(self._context, "allowing a location", to=5)
        urls = dict.fromkeys(map(location_url, asked.urls))
        new = [Location(url=url, team=asked.team, write=asked.write) for url in urls]
        await self._etcd.in_batches((LOCATIONS.put(_key(each), each) for each in new), [])
        return list(new)

    async def revoke(self, asked: Revoke) -> list[LocationInfo]:
        urls, held = (
            set(map(location_url, asked.urls)),
            {each.url: each for each in await self.of(asked.team)},
        )
        if unknown := urls - held.keys():
            raise NotFound(f"team {asked.team!r} has no location {min(unknown)}: see `medoid locations list`")
        gone = [held[url] for url in sorted(urls)]
        deletes = (LOCATIONS.delete(_key(each)) for each in gone)
        await self._etcd.in_batches([REVOCATIONS.put(asked.team + "/", True), *deletes], [])
        return gone

    async def of(self, team: str | None) -> list[LocationInfo]:
        found = await LOCATIONS.scan(self._etcd, f"{team}/" if team else "")
        return sorted((each.record for each in found), key=lambda each: (each.team, each.url))

    async def reach(self, team: str, paths: Iterable[str], write: bool = False) -> Reach:
        """Refuses unless all the paths are within it."""
        allowed = {each.url for each in await self.of(team) if each.write >= write}
        for path in paths:
            if not is_inside(path, allowed) or is_inside(path, self._barred):
                raise not_allowed(path, "write" if write else "read")
            if without_credentials(path) != path:  # which must not be stored
                raise Forbidden(f"{path} has a user or a query, but the nodes use their own credentials")
        return Reach(team, sorted(allowed), self._barred)


def _key(location: LocationInfo) -> str:
    return f"{location.team}/{digest_of(location.url)}"
