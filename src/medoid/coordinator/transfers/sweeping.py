"""Deleting the files of the stopped exports that purges have reached."""

import asyncio
import contextlib
import random
import time
from functools import partial

from msgspec.structs import replace

from medoid.api.jobs import Failure
from medoid.api.locations import LOCAL, origin_of
from medoid.catalog import etcd
from medoid.catalog.layout import digest_of
from medoid.catalog.tables import Stored
from medoid.catalog.transfers import EXPORTING, TRANSFERS
from medoid.catalog.unfinished_exports import UNFINISHED_EXPORTS, UnfinishedExport
from medoid.coordinator.context import Context
from medoid.coordinator.transfers.locations import Locations
from medoid.errors import Conflict, Error, Unavailable
from medoid.net.loops import all_of
from medoid.protocol.exports import DISCARD, LANDMARKS, Target

_PATIENCE = 60.0  # seconds for one attempt
_AGAIN_AFTER = 30.0
_UPLOADS_LAND_IN = 10.0
_KNOWN_FOR = 600
_AT_ONCE = 16


class Sweeper:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._etcd = context.etcd
        self._locations = Locations(context)
        self._due: dict[tuple[str, int], float] = {}
        """By a record's key and revision, when to try again."""

    async def run(self) -> None:
        purged = [each for each in await UNFINISHED_EXPORTS.scan(self._etcd) if each.record.purged_in]
        self._due = {key: self._due.get(key, 0) for key in ((each.key, each.revision) for each in purged)}
        due = [each for each in purged if self._due[each.key, each.revision] <= time.monotonic()]
        await all_of(map(self._sweep, sorted(due, key=lambda each: each.record.is_stuck)[:_AT_ONCE]))

    async def _sweep(self, stored: Stored[UnfinishedExport]) -> None:
        export, info = stored.record, stored.record.info
        running = await EXPORTING.get(self._etcd, digest_of(info.folder))
        if running and running.record.tag == export.contents.tag:  # it stops, or finishes, by itself
            return
        try:
            await self._discard(export)
            if not info.folder.startswith(LOCAL):  # no upload that is under way can be called back
                await asyncio.sleep(_UPLOADS_LAND_IN)
                await self._discard(export)
            ops = [UNFINISHED_EXPORTS.delete(stored.key)]
        except Error as error:
            self._due[stored.key, stored.revision] = time.monotonic() + _AGAIN_AFTER
            # The transfer's record stays for as long, so that an admin can cancel it.
            failure = Failure(status=error.status, error=f"its files may hold purged rows: {error}")
            lease = await self._etcd.call("lease/grant", {"TTL": _KNOWN_FOR})
            ops = [TRANSFERS.put(info.transfer, replace(info, state="failed", failure=failure), lease["ID"])]
            ops += [UNFINISHED_EXPORTS.put(stored.key, replace(export, is_stuck=True))] * (
                not export.is_stuck
            )
        await self._etcd.txn([UNFINISHED_EXPORTS.unchanged(stored)], ops)

    async def _discard(self, export: UnfinishedExport) -> None:
        """Every machine is asked about a folder, since one may lack the mount, or have its own."""
        info, members = export.info, self._context.members
        reach = await self._locations.reach(info.team, [info.folder], write=True)
        target = Target(reach.at([origin_of(info.folder)]), info.folder, export.contents, info.transfer)
        urls = list(
            {node.machine: node.url for node in members.nodes.values() if members.is_up(node.name)}.values()
        )
        if not urls:
            raise Unavailable("no node is running")

        call, is_folder = partial(self._context.peers.call, timeout=_PATIENCE), info.folder.startswith(LOCAL)
        is_seen = not is_folder
        for url in urls if is_folder else [random.choice(urls)]:
            if export.landmarks:
                is_seen |= (await call(url, LANDMARKS, target)).is_place_of(export.landmarks)
            with contextlib.suppress(Conflict):  # it is gone, or not mounted there, or another export's
                await call(url, DISCARD, target)
                is_seen |= not export.landmarks
        if not is_seen:
            raise Unavailable(f"no node finds {info.folder}: mount its disk or share")


async def clear(store: etcd.Etcd, transfer: str) -> None:
    """On an admin's word that the files which the nodes could not delete are gone."""
    for each in await UNFINISHED_EXPORTS.scan(store):
        if each.record.is_stuck and each.record.info.transfer == transfer:
            await store.txn((), [UNFINISHED_EXPORTS.delete(each.key)])
