"""The cluster's clock, and the two fences that trail it.

The clock counts the seconds for which a steward has run, so no machine's idea of the time matters. It only
decides when the fences move; what makes a write safe is that its transaction compares against them.

- A file is stamped when it is ordered, and can be committed only while the *floor* is at or below its stamp.
  So a file below the floor that the catalog does not list never will be, and may be deleted.
  Its holders are chosen after the stamp, from members that were read after it. So once the floor has passed
  the start of a drain, no more files can be committed to those nodes.
- A write carries a ticket, and can be committed only while the *horizon* is at or below it. So receipts below
  the horizon are not needed any more.
"""

import asyncio
import contextlib
import math
import secrets
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from functools import partial

import msgspec

from medoid.catalog import etcd, file_kinds, records
from medoid.catalog.data import RECEIPTS
from medoid.catalog.etcd import Compare, Etcd, Op
from medoid.catalog.lease import Lease
from medoid.catalog.least_release import put_unreadable
from medoid.catalog.tables import InBackup, Stored, Table
from medoid.net.loops import Lingering, all_of

_FLOOR = "fences/floor"
_FLOOR_LAG = 10  # seconds that a file has to be committed, unless its writer leaves a mark
_MARK_AFTER = 2
_STALE = 2.0
_LEASE_SHARED = 1 / 2000  # of the request window: records within that time of each other end together
_LONGEST_LEASE = 9_000_000_000  # seconds, in etcd
_ENDED_AT_ONCE = 8  # leases


class Time(msgspec.Struct, frozen=True):
    catalog: str
    """Starts every file's name. A new catalog thus never deletes the files of a lost one."""
    now: float = 0.0
    floor: int = 0
    horizon: int = 0


FLOOR = Table(_FLOOR, str, InBackup.REBUILT)
_HORIZON = Table("fences/horizon", str, InBackup.REBUILT).prefix
TIME = Table("clock", Time, InBackup.SAVED_APART)
# lease: the oldest stamp that a coordinator has yet to commit
_MARKS = Table("marks/", int, InBackup.DROPPED)
# ticket/lease: a lease that ends when the horizon passes the ticket, and this record with it
_ENDING = Table("ending-leases/", int, InBackup.DROPPED)


def sortable(number: int) -> str:
    return f"{number:012}"


def floor_allows(stamp: int) -> Compare:
    return etcd.not_above(_FLOOR, records.encode(sortable(stamp)))


def horizon_allows(ticket: int) -> Compare:
    return etcd.not_above(_HORIZON, records.encode(sortable(ticket)))


def setting(moment: Time) -> list[Op]:
    """Sets the clock and its fences together."""
    return [
        put_unreadable(TIME.prefix, moment),  # no file is written or deleted without it
        etcd.put(_FLOOR, records.encode(sortable(moment.floor))),
        etcd.put(_HORIZON, records.encode(sortable(moment.horizon))),
    ]


async def lease_until(store: Etcd, ticket: int, seconds: float) -> int:
    """A lease that ends when the horizon has passed `ticket`, or else after so many seconds.

    Those alone would not do, since each new leader of etcd gives every lease its whole time again.
    """
    lease = int((await store.call("lease/grant", {"TTL": min(math.ceil(seconds), _LONGEST_LEASE)}))["ID"])
    await store.txn((), [_ENDING.put(f"{sortable(ticket)}/{lease}", lease, lease)])
    return lease


class Clock:
    def __init__(self, store: Etcd, lease: Lease, read_members: Callable[[], Awaitable[None]]) -> None:
        self._read_members = read_members
        self._etcd = store
        self._lease = lease
        self._stored = Stored("", Time(""), 0, 0)
        self._read_at = -math.inf
        self._stamps: list[int] = []
        self._leases: dict[float, Lingering[int]] = {}

    @property
    def time(self) -> Time:
        """As last read."""
        return self._stored.record

    async def now(self) -> int:
        if time.monotonic() - self._read_at > _STALE:
            await self.refresh()
        return int(self.time.now)

    async def window_lease(self, window: float, spare: float = 0) -> int:
        """For records that last a request window, or `spare` seconds more if the clock stands still."""
        shared = window * _LEASE_SHARED
        step = math.ceil(shared)
        ticket = (await self.now() // step + 1) * step + math.ceil(_STALE)
        grant = partial(lease_until, self._etcd, ticket, window + shared + spare)
        return await asyncio.shield(
            self._leases.setdefault(window, Lingering(shared)).start((ticket, spare), grant)
        )

    def new_name(self, kind: str) -> str:
        """A name for a file. Call it under a `stamp`."""
        file_kinds.require_declared(kind)
        return f"{self.time.catalog}-{kind}-{secrets.token_hex(10)}"

    @contextlib.asynccontextmanager
    async def stamp(self) -> AsyncIterator[int]:
        """A stamp for new files, which the floor waits for while this block runs and this process lives."""
        self._stamps.append(stamp := await self.now())
        try:
            yield stamp
        finally:
            self._stamps.remove(stamp)

    async def refresh(self) -> None:
        start, oldest = time.monotonic(), min(self._stamps, default=math.inf)
        own, marking = str(self._lease.id), []
        if self._lease.id and oldest <= self.time.now - _MARK_AFTER:
            marking = [_MARKS.put(own, int(oldest), self._lease.id)]
        try:
            clock, mark = (await self._etcd.txn((), [*marking, TIME.read(""), _MARKS.read(own)])).reads
            stored = TIME.one(clock)
            if mark and not marking:  # it is looked for every time, since a put may commit late
                await self._etcd.txn((), [_MARKS.delete(own)])
        except etcd.LeaseEnded:  # and its mark with it
            stored = await TIME.get(self._etcd, "")
        if stored is None:
            await self._etcd.txn([TIME.absent("")], setting(Time(secrets.token_hex(3))))
            return await self.refresh()
        if int(stored.record.now) != int(self.time.now):
            await self._read_members()
        if stored.revision >= self._stored.revision:
            self._stored, self._read_at = stored, start

    async def advance(self, seconds: float, request_window: float) -> None:
        """The steward's tick: move the clock and the fences, and drop the receipts that are left behind."""
        _, marked = await asyncio.gather(self.refresh(), _MARKS.scan(self._etcd))
        stored, old = self._stored, self.time
        now = round(old.now + seconds, 3)
        marks = [mark.record for mark in marked]
        floor = max(old.floor, min([int(now) - _FLOOR_LAG, *marks]))
        horizon = max(old.horizon, int(now - request_window))
        expired = etcd.delete_between(RECEIPTS.prefix, RECEIPTS.prefix + sortable(horizon))
        moved = [*setting(Time(old.catalog, now, floor, horizon)), expired]
        outcome = await self._etcd.txn(
            [TIME.unchanged(stored)], [*moved, _ENDING.read_under("", _ENDED_AT_ONCE)]
        )
        oldest = [_ENDING.decode(entry) for read in outcome.reads for entry in read]
        await all_of(self._revoke(each.record) for each in oldest if each.key < sortable(horizon))

    async def _revoke(self, lease: int) -> None:
        with contextlib.suppress(etcd.LeaseEnded):
            await self._etcd.call("lease/revoke", {"ID": str(lease)})
