"""One transfer, in the hands of the coordinator that drives it."""

import asyncio
import contextlib
import math
from collections import defaultdict
from collections.abc import Awaitable, Callable, Sequence
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from medoid.api.jobs import Failure
from medoid.api.transfers import SkippedRow
from medoid.catalog.data import BLOBS, PINS
from medoid.catalog.etcd import Compare, Entry, Op, permitted_by
from medoid.catalog.layout import digest_of
from medoid.catalog.tokens import permit_of
from medoid.catalog.transfers import (
    DRIVERS,
    EXPORTING,
    HUSHED,
    REVOCATIONS,
    RUNNING,
    TRANSFERS,
    Transfer,
    report_blob,
    transfer_blob,
)
from medoid.coordinator.data.plane import Data
from medoid.errors import Forbidden, NotFound, Unauthorized, Unavailable
from medoid.net.dealing import Dealer
from medoid.protocol.nodes import NodeInfo

T = TypeVar("T")

_KEPT = 86_400  # seconds for which an ended transfer is known, at most
_A_CORE = 2  # pieces at once, since each also waits for the network and the disks
_A_NODE = 4
_QUOTING_NO_ROW = Unauthorized.status, Forbidden.status, NotFound.status
_LOST = "its cause is no longer known, as after a purge: run it again"


class Report(msgspec.Struct):
    """What is left out of a transfer's record."""

    skipped: list[SkippedRow] = []
    ignored_columns: list[str] = []
    notes: list[str] = []
    failure: Failure | None = None


def without_report(info: Transfer) -> Transfer:
    failure = info.failure and replace(info.failure, error=f"the {info.kind} has failed, and {_LOST}")
    if info.kind == "export" and info.failure and info.failure.status in _QUOTING_NO_ROW:
        # The purge that ends an export erases its report too, and the user may have files to delete.
        failure = info.failure
    return replace(info, **msgspec.structs.asdict(Report(failure=failure)))


def _report_of(info: Transfer, is_hushed: bool) -> bytes:
    report = Report(*(getattr(info, name) for name in Report.__struct_fields__))
    if is_hushed:
        may_quote = info.failure and info.failure.status not in _QUOTING_NO_ROW
        report = replace(
            report, skipped=[], notes=[], failure=(without_report(info) if may_quote else info).failure
        )
    return msgspec.msgpack.encode(report)


class Run:
    def __init__(self, data: Data, info: Transfer) -> None:
        self.data = data
        self.info = info
        self._etcd = data.context.etcd
        self._recorded = without_report(info)
        self.dealer = Dealer(data.context.peers, self.places)
        self._permits: list[Entry] = []

    async def authorize(self, token: str) -> None:
        """Note what it rests on: that it runs, its token, and the team's locations, which are read next."""
        if (running := await self._etcd.get(RUNNING.prefix + self.info.transfer)) is None:
            raise NotFound(f"transfer {self.info.transfer} has ended")
        key = f"{REVOCATIONS.prefix}{self.info.team}/"
        mark = await self._etcd.get(key) or Entry(key, b"", revision=0, created=0, lease=0)
        self._permits = [
            each for each in (running, mark, await permit_of(self._etcd, token, self.info.transfer)) if each
        ]

    def fenced(self) -> contextlib.AbstractContextManager[None]:
        """Once any of those has changed this task writes nothing, however long its coordinator was paused."""
        assert self._permits
        return permitted_by(*self._permits)

    async def is_authorized(self) -> bool:
        found = await self._etcd.get_many([each.key for each in self._permits])
        return found == [each for each in self._permits if each.revision]

    async def check_running(self) -> None:
        """Before a step outside the catalog, which a driver that was paused should no longer take."""
        if not await self.is_authorized():
            raise Unauthorized(f"transfer {self.info.transfer} has ended, or has lost a right")

    def places(self) -> dict[str, int]:
        """How many pieces of work each node takes at once."""
        boxes, places = defaultdict[str, list[NodeInfo]](list), {}
        for node in self.data.context.members.nodes.values():
            if node.url and not node.draining and self.data.context.peers.is_up(node.url):
                boxes[node.box].append(node)
        for nodes in boxes.values():
            total = _A_CORE * nodes[0].cores
            places.update({node.url: min(math.ceil(total / len(nodes)), _A_NODE) for node in nodes[:total]})
        return places

    async def decided(self, what: str, kind: type[T], decide: Callable[[], Awaitable[T]]) -> T:
        """What the first driver to get here has decided."""
        name, blobs = transfer_blob(self.info.transfer, what), self.data.blobs
        if not await blobs.find(name):
            await blobs.put(name, msgspec.msgpack.encode(await decide()))
        return msgspec.msgpack.decode(await blobs.read(name), type=kind)

    async def record(self) -> None:
        if (now := without_report(self.info)) != self._recorded:
            await self._etcd.txn([RUNNING.exists(now.transfer)], [TRANSFERS.put(now.transfer, now)])
            self._recorded = now

    async def report(self) -> None:
        await self._with_report(self.info, [TRANSFERS.put(self.info.transfer, without_report(self.info))])

    async def end(self, info: Transfer, when: Sequence[Compare] = (), also: Sequence[Op] = ()) -> bool:
        """In one commit with `also`. False if it has ended already, or if `when` does not hold."""
        kept = math.ceil(min(self.data.context.config.job_ttl, _KEPT))
        lease, name = int((await self._etcd.call("lease/grant", {"TTL": max(kept, 60)}))["ID"]), info.transfer
        ops = [TRANSFERS.put(name, without_report(info), lease), RUNNING.delete(name), DRIVERS.delete(name)]
        ops += [BLOBS.delete_under(transfer_blob(name)), HUSHED.delete(name), *also]
        if info.kind == "import" and not info.import_id:
            ops += await self.data.imports.turns.ending_with(info.collection, name)
        if info.folder and (held := await EXPORTING.get(self._etcd, digest_of(info.folder))):
            ops += [EXPORTING.delete(held.key), *map(PINS.delete, held.record.pins)]
        unreported = BLOBS.delete(report_blob(info.collection, name))
        # Such a cause names no row, and may be that no file can be written.
        if info.state == "cancelled" or (info.failure and info.failure.status == Unavailable.status):
            ops[0] = TRANSFERS.put(name, replace(without_report(info), failure=info.failure), lease)
            return (await self._etcd.txn([RUNNING.exists(name), *when], [*ops, unreported])).succeeded
        return await self._with_report(info, ops, lease, when)

    async def _with_report(
        self, info: Transfer, ops: list[Op], lease: int = 0, needed: Sequence[Compare] = ()
    ) -> bool:
        name = info.transfer
        while True:
            is_hushed = await HUSHED.get(self._etcd, name) is not None
            blobs = {report_blob(info.collection, name): _report_of(info, is_hushed)}
            when = [RUNNING.exists(name), *[HUSHED.absent(name)] * (not is_hushed), *needed]
            async with self.data.blobs.staged(blobs, lease=lease) as (in_time, named):
                outcome = await self._etcd.txn([*when, *in_time], ops + named, [RUNNING.read(name)])
            if outcome.succeeded or not (outcome.reads[0] and (await self._etcd.txn(needed, ())).succeeded):
                return outcome.succeeded
            await asyncio.sleep(0.1)
