"""How a spare can vouch for two disks, when the third member is not there to.

Each transaction with which a coordinator writes leaves a random *trace* in etcd's log, and the coordinator
tells the spares of it before it goes on. A spare keeps the last traces, and how far each member's log had
got. A log that has those traces has all that was acknowledged, however little time a copy of it would miss.
"""

import asyncio
import contextlib
import itertools
import os
import re
import time
from collections.abc import Sequence
from pathlib import Path

import msgspec

from medoid.catalog import records
from medoid.catalog.etcd import TRACE
from medoid.catalog.latencies import Latencies
from medoid.catalog.layout import digest_of
from medoid.catalog.member.config import keeper_address
from medoid.catalog.member.disk import NOWHERE, Disk, Position
from medoid.catalog.member.roster import Roster
from medoid.errors import Error
from medoid.net.addresses import Address
from medoid.net.peers import Peers
from medoid.net.wire import Rpc
from medoid.storage.private import write_private

_KEPT = 64
_SIZE = 16
_IN_LOG = re.compile(re.escape(TRACE.encode()) + rb"([0-9a-f]{%d})" % _SIZE)
_PATIENCE = 0.5  # seconds
_SLOW = 0.1  # a spare that takes so long on average is still told, but not waited for


class Testimony(msgspec.Struct, frozen=True):
    roster: Roster
    progress: list[int]
    """An entry that each member's log has reached."""
    traces: list[bytes]


class Reach(msgspec.Struct, frozen=True):
    """A member's log, held against some traces."""

    roster: Roster
    position: Position
    has_all: bool
    untold: int
    """How many other traces follow the last of them."""


TELL = Rpc("trace", bytes, type(None))
TESTIFY: Rpc[None, Testimony | None] = Rpc("testify", type(None), Testimony | None)  # type: ignore[arg-type]
REACH = Rpc("reach", list[bytes], Reach)


def vouches(testimony: Testimony, reaches: dict[Address, Reach]) -> bool | None:
    """For two members. None if it finds nothing against them, but has been away."""
    if all(testimony.roster.epoch < reach.roster.epoch for reach in reaches.values()):
        return None
    reached = dict(zip(testimony.roster.members, testimony.progress, strict=True))
    for member, reach in reaches.items():
        if reach.roster != testimony.roster or member not in reached:
            return False
        if reach.position == NOWHERE or reach.position.entry < reached[member]:
            return False
    leader = max(reaches.values(), key=lambda reach: reach.position)  # as Raft will have it
    return leader.has_all and (leader.untold <= _KEPT or None)


def reach_of(folder: Path, roster: Roster, traces: Sequence[bytes]) -> Reach:
    contents, missing, untold = Disk(folder).read(), set(traces), set[bytes]()
    if not contents or contents.cluster != roster.cluster:
        return Reach(roster, NOWHERE, False, 0)
    wanted = len(missing)
    with contextlib.suppress(OSError):
        for path in sorted(folder.glob("member/wal/*.wal"), reverse=True)[:2]:
            for trace in reversed(_IN_LOG.findall(path.read_bytes())):
                missing.discard(trace)
                if len(missing) == wanted:
                    untold.add(trace)
    return Reach(roster, contents.position, not missing, len(untold))


class Memory:
    """A spare's side. It syncs once a second: only a power cut takes what is newer."""

    def __init__(self, folder: Path) -> None:
        self._traces = folder / "traces"
        self._progress = folder / "progress.json"
        self._slots = itertools.cycle(range(_KEPT))

    async def hear(self, trace: bytes, _: object = None) -> None:
        with contextlib.suppress(OSError), open(os.open(self._traces, os.O_RDWR | os.O_CREAT, 0o600)) as file:
            os.pwrite(file.fileno(), trace[:_SIZE], _SIZE * next(self._slots))

    def note(self, roster: Roster, progress: list[int]) -> None:
        with contextlib.suppress(OSError):
            write_private(self._progress, records.encode((roster, progress, digest_of(roster, progress))))
            with self._traces.open() as file:
                os.fsync(file.fileno())

    async def testify(self, _: None = None, __: object = None) -> Testimony | None:
        with contextlib.suppress(OSError, ValueError, Error):
            noted, heard = self._progress.read_bytes(), self._traces.read_bytes()
            roster, progress, digest = records.decode(noted, tuple[Roster, list[int], str])
            if digest == digest_of(roster, progress) and (traces := re.findall(rb"[^\0]{%d}" % _SIZE, heard)):
                return Testimony(roster, progress, traces)
        return None


class Teller:
    """A coordinator's side. A spare that is down or slow holds up no write."""

    def __init__(self, keepers: Peers) -> None:
        self._keepers = keepers
        self._latencies = Latencies()
        self._under_way: set[asyncio.Task[None]] = set()

    async def tell(self, spares: Sequence[str], trace: str) -> None:
        awaited = []
        for spare in spares:
            self._under_way.add(task := asyncio.create_task(self._tell(spare, trace)))
            task.add_done_callback(self._under_way.discard)
            if self._latencies.of(spare) < _SLOW:
                awaited.append(task)
        if awaited:
            await asyncio.wait(awaited)

    async def _tell(self, spare: str, trace: str) -> None:
        began, keeper = time.monotonic(), keeper_address(Address.parse(spare)).url(tls=True)
        with contextlib.suppress(Error):
            await self._keepers.call(keeper, TELL, trace.encode(), timeout=_PATIENCE)
        self._latencies.note(spare, time.monotonic() - began)
