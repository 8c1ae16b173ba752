"""Which locations each team has."""

import contextlib
from collections.abc import Callable, Iterable, Sequence

from msgspec.structs import replace

from medoid.api.locations import (
    LOCAL,
    Allow,
    LocationInfo,
    Revoke,
    is_inside,
    location_url,
    not_allowed,
    plain_url,
    with_synonyms,
)
from medoid.catalog.answers import Concluding
from medoid.catalog.backups import no_restore
from medoid.catalog.etcd import Op
from medoid.catalog.layout import digest_of
from medoid.catalog.tokens import RIGHTS_CHANGED
from medoid.catalog.transfers import FORMER, LOCATIONS, REVOCATIONS, UNRESTORED, Location
from medoid.coordinator.context import Context
from medoid.coordinator.data.fencing.roll import Rolls
from medoid.errors import Error, Forbidden, NotFound, without_credentials
from medoid.net.loops import all_of
from medoid.protocol.transfers import RESOLVE, Reach

_A_COMMIT = 24  # locations, of which each takes three operations
_RESOLVED_WITHIN = 10.0  # seconds


class Locations:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._etcd = context.etcd
        recovery = plain_url(str(context.config.recovery).replace("://***@", "://"))
        self._barred = with_synonyms(recovery.partition("?***")[0].rstrip("/") + "/") if recovery else []
        self._resolved_through = 0

    async def allow(
        self, asked: Allow, rolls: Rolls, concluding: Concluding = lambda _: []
    ) -> list[LocationInfo]:
        """A folder that the team has already is not resolved again: a link may have taken its place."""
        urls = list(dict.fromkeys(map(location_url, asked.urls)))
        found = await self._resolve(urls)

        def allowed(url: str, old: Location | None) -> Location:
            leads_to = old.leads_to if old and old.leads_to else found.get(url, ())
            return Location(url=url, team=asked.team, write=asked.write, leads_to=leads_to)

        reply = [allowed(url, None).info for url in urls]
        await self._change(asked.team, urls, allowed, rolls, concluding(reply))
        return reply

    async def revoke(
        self, asked: Revoke, rolls: Rolls, concluding: Concluding = lambda _: []
    ) -> list[LocationInfo]:
        urls = sorted(set(map(location_url, asked.urls)))
        # In this order, since a record passes from the first table to the second.
        known = await self.of(asked.team)
        known += [each.record for each in await FORMER.scan(self._etcd, asked.team + "/")]
        held = {each.url: each for each in known}
        if unknown := set(urls) - held.keys():
            raise NotFound(f"team {asked.team!r} has no location {min(unknown)}: see `medoid locations list`")
        reply = [held[url].info for url in urls]
        await self._change(asked.team, urls, lambda *_: None, rolls, concluding(reply))
        return reply

    async def _change(
        self,
        team: str,
        urls: Sequence[str],
        changed: Callable[[str, Location | None], Location | None],
        rolls: Rolls,
        at_last: list[Op],
    ) -> None:
        """Each commit that takes a right away also fences the team's transfers."""
        done = 0
        while some := {_key(team, url): url for url in urls[done : done + _A_COMMIT]}:
            held = {each.key: each for each in await LOCATIONS.get_many(self._etcd, list(some))}
            when, ops, narrows = [await no_restore(self._etcd)], list[Op](), False
            for key, url in some.items():
                old = held[key].record if key in held else None
                when.append(LOCATIONS.unchanged(held[key]) if old else LOCATIONS.absent(key))
                if (new := changed(url, old)) == old:  # so a retry is not taken for a late request
                    continue
                if new:
                    ops += [LOCATIONS.put(key, new), FORMER.delete(key), UNRESTORED.delete(key)]
                elif old:
                    ops += [LOCATIONS.delete(key), FORMER.put(key, old)]
                narrows |= old is not None and (new is None or new.write < old.write)
            marks = [RIGHTS_CHANGED.put("", True), *[REVOCATIONS.put(team + "/", True)] * narrows]
            marks += at_last if done + len(some) == len(urls) else []
            if not ops or (await self._etcd.txn(when, ops + marks)).succeeded:
                done += len(some)
        if mark := await REVOCATIONS.get(self._etcd, team + "/"):
            await rolls.publish_revocation(mark.revision)

    async def of(self, team: str | None) -> list[Location]:
        found = await LOCATIONS.scan(self._etcd, f"{team}/" if team else "")
        return sorted((each.record for each in found), key=lambda each: (each.team, each.url))

    async def reach(self, team: str, paths: Iterable[str], write: bool = False) -> Reach:
        """Refuses unless all the paths are within it."""
        if any(map(_is_unresolved, held := await self.of(team))):
            await self._resolve_under(team + "/")
            held = await self.of(team)
        allowed = {each.url: each for each in held if each.write >= write}
        for path in paths:
            if not is_inside(path, allowed) or is_inside(path, self._barred):
                raise not_allowed(path, "write" if write else "read")
            if without_credentials(path) != path:  # which must not be stored
                raise Forbidden(f"{path} has a user or a query, but the nodes use their own credentials")
        folders = {real for url, each in allowed.items() if url.startswith(LOCAL) for real in each.leads_to}
        return Reach(team, sorted(allowed), self._barred, sorted(folders))

    async def resolve_rest(self) -> None:
        """The folders that release 0.5.0 has allowed, or that were allowed while no node ran."""
        nothing_new = [LOCATIONS.none_under("", self._resolved_through)]
        outcome = await self._etcd.txn(nothing_new, ())
        if not outcome.succeeded and await self._resolve_under(""):
            self._resolved_through = outcome.revision

    async def _resolve_under(self, under: str) -> bool:
        """False if no node has answered."""
        rest = [each for each in await LOCATIONS.scan(self._etcd, under) if _is_unresolved(each.record)]
        found = await self._resolve([each.record.url for each in rest])
        for each in rest if found else ():
            resolved = LOCATIONS.put(each.key, replace(each.record, leads_to=found[each.record.url]))
            await self._etcd.txn([LOCATIONS.unchanged(each)], [resolved, RIGHTS_CHANGED.put("", True)])
        return bool(found or not rest)

    async def _resolve(self, urls: Iterable[str]) -> dict[str, tuple[str, ...]]:
        """Where each folder's path leads just now. Machines may reach one share by different links."""
        peers, answers = self._context.peers, list[list[str]]()
        if not (folders := [url for url in urls if url.startswith(LOCAL)]):
            return {}

        async def ask(node: str) -> None:
            with contextlib.suppress(Error):
                answers.append(await peers.call(node, RESOLVE, folders, timeout=_RESOLVED_WITHIN))

        nodes = self._context.members.nodes.values()
        asked = {each.machine: each.url for each in nodes if each.url and peers.is_up(each.url)}
        await all_of(map(ask, asked.values()))
        found = (tuple(sorted(set(paths))) for paths in zip(*answers, strict=True))
        return dict(zip(folders, found, strict=False))


def _is_unresolved(location: Location) -> bool:
    return location.url.startswith(LOCAL) and not location.leads_to


def _key(team: str, url: str) -> str:
    return f"{team}/{digest_of(url)}"
