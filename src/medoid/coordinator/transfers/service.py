"""Taking transfers, and seeing that each has a coordinator which drives it."""

import asyncio
import contextlib
import logging
import time
from collections.abc import Awaitable, Callable
from typing import Any

import msgspec
from msgspec.structs import asdict, replace

from medoid.api.export import User
from medoid.api.jobs import Failure
from medoid.api.locations import folder_url
from medoid.api.transfers import TransferInfo, digest_of_paths, folder_taken
from medoid.catalog.backups import no_restore
from medoid.catalog.data import COLLECTIONS, FINISHED_IMPORTS
from medoid.catalog.etcd import Compare, Op
from medoid.catalog.layout import digest_of
from medoid.catalog.tokens import join_work
from medoid.catalog.transfers import (
    DRIVERS,
    EXPORTING,
    RUNNING,
    TRANSFERS,
    Exporting,
    Transfer,
    report_blob,
    transfer_blob,
)
from medoid.catalog.turns import Turns
from medoid.coordinator.data.export import contents_of
from medoid.coordinator.data.imports.turns import Submitted
from medoid.coordinator.data.plane import Data
from medoid.coordinator.data.quota import RECORD_BYTES
from medoid.coordinator.data.snapshots import Snapshot
from medoid.coordinator.data.writes.write_leader import UNSAID
from medoid.coordinator.transfers.exporting import ExportRequest, run_export
from medoid.coordinator.transfers.importing import ImportRequest, imports_beside, run_import
from medoid.coordinator.transfers.locations import Locations
from medoid.coordinator.transfers.run import Report, Run
from medoid.errors import Error, NotFound, TooLarge, Unauthorized, Unavailable
from medoid.net.dealing import GivenUp
from medoid.net.loops import all_of, every, first_of
from medoid.protocol.transfers import Reach
from medoid.rows.selection import Selection

log = logging.getLogger(__name__)

_MOST_RUNNING = 100  # of one team
_RECORD_EVERY = 0.5
_RESOLVE_EVERY = 5.0
_PATIENCE = 600.0  # seconds for which the cluster may be unable to go on

Request = ImportRequest | ExportRequest
_RUNS: dict[str, Callable[[Run, Any, Reach], Awaitable[None]]] = {"import": run_import, "export": run_export}


def _is_rerun(one: Transfer, other: Transfer) -> bool:
    if one.import_id and other.import_id:
        return one.import_id == other.import_id
    return (one.team, one.paths_digest) == (other.team, other.paths_digest)


def _log_failure(driver: asyncio.Task[None]) -> None:
    if not driver.cancelled() and (error := driver.exception()):
        log.error("the driver of transfer %s has failed, and starts again", driver.get_name(), exc_info=error)


class Transfers:
    def __init__(self, data: Data) -> None:
        self._data = data
        self._etcd = data.context.etcd
        self.locations = Locations(data.context)
        self._driven: dict[str, asyncio.Task[None]] = {}
        self._starting = Turns()  # or those of a burst would all fail each other's compares
        self._wanted = asyncio.Event()

    async def submit_import(
        self, name: str, team: str, collection: str, request: ImportRequest, seen: int = UNSAID
    ) -> TransferInfo:
        """`seen` is the last revision that its sender had seen."""
        if stored := await TRANSFERS.get(self._etcd, name):  # by another copy of the request
            return stored.record
        info = Transfer(transfer=name, kind="import", collection=collection, team=team, started=time.time())
        info.paths_digest = digest_of_paths(request.asked.paths, asdict(request.asked))
        await self._admit(team, request)
        if not (turn := request.asked.turn):
            own = Submitted(name, f"{team}/{info.paths_digest}", seen)
            turn = (
                await self._data.imports.turns.take(collection, request.uid, team, submitted=own)
            ).import_id
        request = replace(request, turn=turn)
        while not (recorded := await self._record(info, request, [], [])):
            pass
        return recorded

    async def submit_export(
        self,
        name: str,
        team: str,
        folder: str,
        take: Callable[[], Awaitable[tuple[Snapshot, Selection]]],
        token: str = "",
        user: User | None = None,
    ) -> TransferInfo:
        """If the team is already exporting just that to the folder, the answer is that transfer."""
        await self.locations.reach(team, [folder], write=True)
        key = digest_of(folder := folder_url(folder))
        while not (stored := await TRANSFERS.get(self._etcd, name)):
            as_of = self._etcd.revision
            snapshot, selection = await take()
            annotations = [each.cited_as("with") for each in snapshot.joined[1:]]
            request = ExportRequest(
                folder, snapshot.uid, annotations, selection, contents_of(snapshot, selection), token, user
            )
            if held := await EXPORTING.get(self._etcd, key):
                other = await self.get(held.record.transfer)
                if other.transfer == name:
                    return other
                if (held.record.tag, other.team) != (request.contents.tag, team):
                    raise folder_taken(other)
                with contextlib.suppress(NotFound):  # it has ended
                    first = (await self.request_of(other.transfer)).token
                    if await join_work(self._etcd, first, other.transfer, token):
                        return other
                await self.cancel_alone(other)
                continue
            info = Transfer(
                transfer=name,
                kind="export",
                collection=snapshot.collection,
                team=team,
                started=time.time(),
                folder=folder,
                snapshot=snapshot.name,
                digest=snapshot.digest,
                annotations=[f"{each.collection}@{each.snapshot}" for each in annotations],
                files=len(snapshot.rows),
                expected_rows=request.contents.stamp.rows,
            )
            await self._admit(team, request)
            read, holder = [snapshot, *snapshot.joined[1:]], f"transfer {name}"
            exist, pins = self._data.snapshots.pin(read, holder, as_of)
            hold = Exporting(
                name, request.contents.tag, [f"{each.uid}/{each.name}/{holder}" for each in read]
            )
            await self._record(
                info, request, [EXPORTING.absent(key), *exist], [EXPORTING.put(key, hold), *pins]
            )
        return stored.record

    async def _admit(self, team: str, request: Request) -> None:
        await self._reach(team, request)
        await self._room_for(team)
        await self._data.quota.reserve(team, catalog=RECORD_BYTES, jobs=len(msgspec.json.encode(request)))
        self._data.quota.tally(team, RECORD_BYTES)

    async def _room_for(self, team: str, transfer: str = "") -> Compare:
        """Refuses a team that is at its limit. The compare says that none has started since the count."""
        entries, counted = await self._etcd.dated_scan(RUNNING.prefix)
        teams = [each.record for each in map(RUNNING.decode, entries) if each.key != transfer]
        if teams.count(team) >= _MOST_RUNNING:
            raise TooLarge(
                f"team {team!r} has {_MOST_RUNNING} running transfers: wait for some, or cancel them"
            )
        return RUNNING.none_under("", written_after=counted)

    async def _record(
        self, info: Transfer, request: Request, when: list[Compare], ops: list[Op]
    ) -> Transfer | None:
        """As the catalog then has it, which another copy of the request may have written."""
        name, blobs = info.transfer, {transfer_blob(info.transfer, "request"): msgspec.json.encode(request)}
        async with self._data.blobs.staged(blobs) as (in_time, named):
            when = [TRANSFERS.absent(name), await no_restore(self._etcd), *in_time, *when]
            ops = [TRANSFERS.put(name, info), RUNNING.put(name, info.team), *named, *ops]
            async with self._starting:
                while not (
                    await self._etcd.txn([*when, await self._room_for(info.team, name)], ops)
                ).succeeded:
                    if not (await self._etcd.txn(when, ())).succeeded:
                        break
        self._wanted.set()
        return stored.record if (stored := await TRANSFERS.get(self._etcd, name)) else None

    async def get(self, name: str, wait: float = 0) -> Transfer:
        """Without its report."""
        until, poll = time.monotonic() + wait, 0.01
        while stored := await TRANSFERS.get(self._etcd, name):
            if stored.record.state != "running" or time.monotonic() >= until:
                return stored.record
            await asyncio.sleep(poll := min(1.3 * poll, 0.2))
        raise NotFound(f"there is no transfer {name[:64]!r}")

    async def request_of(self, name: str) -> Request:
        """Of one that runs."""
        return msgspec.json.decode(await self._data.blobs.read(transfer_blob(name, "request")), type=Request)

    async def with_report(self, info: Transfer) -> TransferInfo:
        with contextlib.suppress(NotFound, *[Unavailable] * (info.state == "running")):
            report = await self._data.blobs.read(report_blob(info.collection, info.transfer))
            fields = asdict(msgspec.msgpack.decode(report, type=Report))
            return replace(info, **fields | {"failure": info.failure and fields["failure"]})
        return info

    async def all(self) -> list[Transfer]:
        return sorted(
            (each.record for each in await TRANSFERS.scan(self._etcd)), key=lambda each: each.started
        )

    async def cancel(self, info: Transfer) -> None:
        """An import stops only if all the transfers that stand for it do."""
        others = (
            await imports_beside(self._data, info) if (info.kind, info.state) == ("import", "running") else []
        )
        reruns = [each for each in others if each.transfer != info.transfer and _is_rerun(each, info)]
        for each in *reruns, info:
            await self.cancel_alone(await self.get(each.transfer))

    async def cancel_alone(self, info: Transfer) -> None:
        """Unless another run has finished its import, so that there would be nothing to resume."""
        into = await COLLECTIONS.get(self._etcd, info.collection) if info.import_id else None
        when = [FINISHED_IMPORTS.absent(f"{into.record.uid}/{info.import_id}")] if into else []
        await Run(self._data, info).end(replace(info, state="cancelled"), when)

    async def run(self) -> None:
        async def oversee() -> None:
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self._wanted.wait(), _RECORD_EVERY)
            self._wanted.clear()
            await self._oversee()

        try:
            await all_of([every(0, oversee), every(_RESOLVE_EVERY, self.locations.resolve_rest)])
        finally:
            for task in self._driven.values():
                task.cancel()

    async def _oversee(self) -> None:
        """The claim only saves work: two drivers would commit each part once between them."""
        context = self._data.context
        _, _, (running, drivers) = await self._etcd.txn((), [RUNNING.read_under(""), DRIVERS.read_under("")])
        leases, own = {DRIVERS.decode(entry).key: entry.lease for entry in drivers}, set()
        for name in (RUNNING.decode(entry).key for entry in running if context.lease.id):
            if name not in leases:
                claim = DRIVERS.put(name, context.config.name, lease := context.lease.id)
                if (await self._etcd.txn([DRIVERS.absent(name), RUNNING.exists(name)], [claim])).succeeded:
                    leases[name] = lease
            if leases.get(name) == context.lease.id:
                own.add(name)
        for name in self._driven.keys() - own:
            self._driven.pop(name).cancel()
        for name in own:
            if name not in self._driven or self._driven[name].done():
                self._driven[name] = asyncio.create_task(self._drive(name), name=name)
                self._driven[name].add_done_callback(_log_failure)

    async def _drive(self, name: str) -> None:
        """If it returns before the transfer has ended, it is started again."""
        with contextlib.suppress(Unavailable, NotFound):
            run = Run(self._data, await self.get(name))
            try:
                await first_of(self._persist(run), every(_RECORD_EVERY, run.record))
                ended = replace(run.info, state="done")
            except Exception as error:
                if not isinstance(error, Error):
                    log.exception("transfer %s failed", name)
                cause = error if isinstance(error, Error) else Error(f"internal error: {error!r}")
                text = "\n".join([str(cause), *getattr(error, "__notes__", ())])
                ended = replace(run.info, state="failed", failure=Failure(status=cause.status, error=text))
            while True:
                with contextlib.suppress(Unavailable):
                    await run.end(ended)
                    return
                await asyncio.sleep(1)

    async def _persist(self, run: Run) -> None:
        """Each attempt goes on from what the catalog has."""
        rows, give_up = -1, 0.0
        while True:
            try:
                if await self._attempt(run):
                    return
            except Unavailable as error:
                if run.info.rows > rows:
                    rows, give_up = run.info.rows, time.monotonic() + _PATIENCE
                if isinstance(error, GivenUp) or time.monotonic() > give_up:
                    raise
                log.warning("transfer %s must wait: %s", run.info.transfer, error)
                await asyncio.sleep(1)

    async def _attempt(self, run: Run) -> bool:
        """False once something that it rests on has changed. The next finds out whether it may go on."""
        team, request = run.info.team, await self.request_of(run.info.transfer)
        await run.authorize(request.token)
        reach = await self._reach(team, request)

        async def carry_out() -> bool:
            with contextlib.suppress(Unauthorized), run.fenced():
                await _RUNS[run.info.kind](run, request, reach)
                return True
            return False

        async def until_revoked() -> bool:
            while True:
                await asyncio.sleep(_RECORD_EVERY)
                with contextlib.suppress(Unavailable):
                    if not await run.is_authorized():
                        return False

        return await first_of(carry_out(), until_revoked())

    async def _reach(self, team: str, request: Request) -> Reach:
        if isinstance(request, ExportRequest):
            return await self.locations.reach(team, [request.folder], write=True)
        return await self.locations.reach(team, request.asked.places)
