"""Bounds on what one team can make the cluster keep.

A team may hold only so many times the room that is still free. So each greedy team leaves room for the
next, however many teams there are, and a team that is alone can use most of the cluster.

The steward counts what is stored, and the coordinators tell each other what they have let in since.
"""

import asyncio
import math
import secrets
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Sequence
from typing import Literal, NamedTuple

import msgspec

from medoid.api.operations import Gauge, some_of
from medoid.api.teams import TeamInfo
from medoid.catalog import coordinators
from medoid.catalog.clock import Clock, sortable
from medoid.catalog.etcd import MAX_OPS
from medoid.catalog.turns import Turns
from medoid.catalog.usage import ADMITTED, LAST_ADMITTED, LEDGER, TALLIES, TEAMS, Held, Kind, Ledger
from medoid.coordinator.context import Context
from medoid.errors import Busy, TooLarge
from medoid.protocol.copies import COPIES
from medoid.rows.schema import Schema

RECORD_BYTES = 1024
"""About what a job or a snapshot adds to the catalog."""
COLLECTION_BYTES = 256 << 10
"""The least that a collection counts as: every round of upkeep visits it."""

_TALLIES_A_WINDOW = 12
_TALLIES_AT_ONCE = MAX_OPS // 2
_UNTOLD = 1 / 64  # of a quota: kept back for what the coordinators let in before the others know
_NEARLY = 0.9
_LONGEST_DOUBT = 30.0  # seconds for which a request waits for the steward's count
_LOOK_EVERY = 0.25


class _Bound(NamedTuple):
    space: Literal["etcd", "disks"]
    times_free: float
    least: int
    """A team may always hold this much, so that small work goes on when others have filled the disks."""
    what: str
    remedy: str


_BOUNDS: dict[Kind, _Bound] = {
    "catalog": _Bound(
        "etcd",
        1 / 3,
        0,
        "records in the catalog",
        "delete jobs, snapshots or collections, or let them expire",
    ),
    "rows": _Bound(
        "disks", 4, 16 << 20, "rows on the nodes", "delete rows and their snapshots, or add nodes"
    ),
    "jobs": _Bound(
        "disks", 1, 16 << 20, "jobs and snapshots on the nodes", "delete some, let them expire, or add nodes"
    ),
}
_Sizes = Counter[tuple[Kind, str]]


def collection_bytes(schema: Schema) -> int:
    """What a collection counts as. Its record and its head both hold its schema."""
    return max(COLLECTION_BYTES, 2 * (len(msgspec.json.encode(schema)) + RECORD_BYTES))


class _InDoubt(Busy):
    """The steward's next count may show that there is room."""

    def __init__(self, team: str, more: str = "") -> None:
        super().__init__(f"team {team!r} may be at its quota, and is being counted: try again shortly{more}")


class Quota:
    def __init__(self, context: Context, clock: Clock) -> None:
        self._clock = clock
        self._etcd = context.etcd
        self._config = context.config
        self._lease = context.lease
        self._telling = Turns()
        self._process = secrets.token_hex(6)
        self._uncounted: dict[int, _Sizes] = {}
        """By the catalog's revision when their tasks ended, to the nearest refresh."""
        self._fresh, self._under_way, self._untold = _Sizes(), _Sizes(), _Sizes()
        self._has_told = False
        self._part = 0.0
        """This coordinator's, of what is kept back."""
        self._tallies = defaultdict[int, Counter[str]](Counter)
        self._changed_tallies: set[int] = set()
        self._teams: dict[str, TeamInfo] = {}
        self._add_up(Ledger(), [])

    def settings(self, team: str) -> TeamInfo:
        """As of the last refresh."""
        return self._teams.get(team) or TeamInfo(team=team)

    def teams(self) -> set[str]:
        """Those that have settings, or keep something."""
        return {*self._teams, *(team for _, team in self._counted if team)}

    async def reserve(self, team: str, **sizes: int) -> Callable[[], None]:
        """Count that many more bytes of each Kind against the team, or refuse them all. Files count once.

        Of two coordinators that want one room, the later sees the earlier. The caller commits before its task
        ends, so only a count that begins after that takes the place of this. Calling what is returned
        withdraws the claim, if nothing has been committed under it.

        Only a count that began after the call can refuse it, since room is freed in too many ways to note.
        """
        give_up, asked_at = time.monotonic() + _LONGEST_DOUBT, 0
        while True:
            try:
                return await self._reserve(team, sizes)
            except TooLarge as refusal:
                counted = self._counted_at
                now = await self._etcd.txn((), [LEDGER.read("")])
                if counted >= (asked_at := asked_at or now.revision):
                    raise
                if time.monotonic() > give_up:
                    raise _InDoubt(team, f". By the last count, {refusal}") from None
                if (ledger := LEDGER.one(now.reads[0])) and ledger.record.revision >= asked_at:
                    await asyncio.create_task(self.refresh())  # outside the request's fence
                    continue
            except _InDoubt:
                if time.monotonic() > give_up:
                    raise
            await asyncio.sleep(_LOOK_EVERY)

    async def _reserve(self, team: str, sizes: dict[str, int]) -> Callable[[], None]:
        asked = self._checked(team, sizes)

        def must_tell() -> bool:
            return any(
                self._untold[key] + size > self._part * self._bound(*key) for key, size in asked.items()
            )

        if is_told := must_tell():
            async with self._telling:
                if is_told := must_tell():  # or a thousand parts would each make a trip, one after another
                    # In a task of its own, since it is no write of the request that may be fenced.
                    await asyncio.create_task(self._exchange(self._checked(team, sizes)))
                self._checked(team, sizes)
        if not is_told:
            self._untold += asked
        self._under_way += asked
        self._held.update(asked)
        for (kind, _), size in asked.items():
            self._free[_BOUNDS[kind].space] -= size

        def ended(_: object) -> None:
            self._under_way -= asked
            self._fresh += asked

        def withdraw() -> None:
            self._under_way -= asked
            self._held.subtract(asked)
            for (kind, _), size in asked.items():
                self._free[_BOUNDS[kind].space] += size
            asked.clear()

        if task := asyncio.current_task():
            task.add_done_callback(ended)
        return withdraw

    def has_room(self, team: str, rows: int) -> bool:
        """As far as is known just now."""
        return self._held["rows", team] + COPIES * rows <= self._bound("rows", team)

    def tally(self, team: str, size: int, ticket: int | None = None) -> None:
        """Note a record that lasts a request window from `ticket`, or now. The steward reads none."""
        ticket = int(self._clock.time.now) if ticket is None else ticket
        step = math.ceil(self._config.request_ttl / _TALLIES_A_WINDOW)
        last = ticket - ticket % step + step - 1
        self._tallies[last][team] += size
        self._changed_tallies.add(last)

    async def refresh(self) -> None:
        async with self._telling:
            await self._exchange(_Sizes())

    def gauges(self) -> Iterator[Gauge]:
        """The steward's count alone: what was let in just before it is in both for a moment."""
        for (kind, team), size in self._counted.items():
            yield Gauge("team_bytes", size, {"team": team, "kind": kind})

    def notes(self) -> Iterator[str]:
        for kind in _BOUNDS:
            teams = [team for of, team in self._held if of == kind]
            if full := [team for team in teams if self._held[kind, team] > _NEARLY * self._bound(kind, team)]:
                yield f"at or near their quota of {_BOUNDS[kind].what}: {some_of(full)}"

    def _checked(self, team: str, sizes: dict[str, int]) -> _Sizes:
        asked = _Sizes()
        for kind in filter(sizes.__contains__, _BOUNDS):
            size = asked[kind, team] = sizes[kind] * (1 if kind == "catalog" else COPIES)
            if self._held[kind, team] + size > self._bound(kind, team):
                held, bound = self._counted[kind, team], self._bound(kind, team, counted=True)
                if held + size <= bound:
                    raise _InDoubt(team)  # only claims are in the way
                remedy = _BOUNDS[kind].remedy
                if kind != "catalog" and (disk := self.settings(team).disk):
                    remedy += f". An admin has set its --disk to {_in_mib(disk)}"
                raise TooLarge(
                    f"team {team!r} keeps {_in_mib(held)} of {_BOUNDS[kind].what}, and {size:,} more bytes "
                    f"would pass its quota, which is now {_in_mib(bound)}: {remedy}"
                )
        return asked

    async def _exchange(self, wanted: _Sizes) -> None:
        """In one step, tell what this coordinator has let in or wants to, and hear what the others have."""
        for last in [last for last in self._tallies if last < self._clock.time.horizon]:
            del self._tallies[last]
            self._changed_tallies.discard(last)
        changed = sorted(self._changed_tallies)[:_TALLIES_AT_ONCE]
        puts = [TALLIES.put(f"{sortable(last)}/{self._process}", self._tallies[last]) for last in changed]
        self._changed_tallies.difference_update(changed)
        fresh, own, lease = self._fresh.copy(), defaultdict[Kind, dict[str, int]](dict), self._lease.id
        for (kind, team), size in sum(self._uncounted.values(), fresh + self._under_way + wanted).items():
            own[kind][team] = size
        tell = (
            ADMITTED.put(self._process, own, lease) if own and lease else ADMITTED.delete(self._process),
            LAST_ADMITTED.put(self._process, own) if own else LAST_ADMITTED.delete(self._process),
        )
        claims = LAST_ADMITTED.read_under(""), ADMITTED.read_under("")
        reads = TEAMS.read_under(""), LEDGER.read(""), coordinators.read_all(), *claims
        told = self._untold.copy()
        try:
            outcome = await self._etcd.txn((), [*reads, *(tell if own or self._has_told else ()), *puts])
        except BaseException:
            self._changed_tallies.update(changed)
            raise
        teams, counted, known, last_admitted, admitted = outcome.reads
        self._teams = {each.key: each.record for each in map(TEAMS.decode, teams)}
        ledger = stored.record if (stored := LEDGER.one(counted)) else Ledger()
        self._fresh -= fresh
        self._untold -= told
        self._part = _UNTOLD / max(1, len(known))
        self._uncounted[outcome.revision] = fresh + self._uncounted.get(outcome.revision, _Sizes())
        self._uncounted = {
            at: sizes for at, sizes in self._uncounted.items() if sizes and at >= ledger.revision
        }
        heard = *map(LAST_ADMITTED.decode, last_admitted), *map(ADMITTED.decode, admitted)
        self._has_told = bool(own) or any(each.key == self._process for each in heard)
        others = {each.key: each.record for each in heard if each.key != self._process}
        self._add_up(ledger, list(others.values()))

    def _bound(self, kind: Kind, team: str, counted: bool = False) -> float:
        """What the team holds when that is just `times_free` times what is left, with or without claims."""
        bound = _BOUNDS[kind]
        free, held = (self._free_as_counted, self._counted) if counted else (self._free, self._held)
        room = free[bound.space] + min(held[kind, team], self._most(kind))
        room *= bound.times_free / (1 + bound.times_free)
        if bound.space == "disks" and (disk := self.settings(team).disk):
            room = min(room, disk - held["jobs" if kind == "rows" else "rows", team])
        return max(bound.least, (1 - _UNTOLD) * room)

    def _most(self, kind: Kind) -> float:
        """The most that counts against others: before quotas, one team could store more than all the room."""
        share = _BOUNDS[kind].times_free
        return self._config.catalog_room * share / (1 + share) if kind == "catalog" else math.inf

    def _add_up(self, ledger: Ledger, of_others: Sequence[Held]) -> None:
        uncounted = sum([*self._uncounted.values(), *map(_sizes, of_others)], self._fresh + self._under_way)
        self._counted, self._counted_at = _sizes(ledger.held), ledger.revision
        self._held = uncounted + self._counted

        def total(sizes: _Sizes, space: str) -> float:
            return sum(
                min(size, self._most(kind))
                for (kind, _), size in sizes.items()
                if _BOUNDS[kind].space == space
            )

        def free(claims: _Sizes) -> dict[str, float]:
            held = claims + self._counted
            disks = math.inf if ledger.free_disk is None else ledger.free_disk - total(claims, "disks")
            return {
                "etcd": self._config.catalog_room - total(held, "etcd"),
                "disks": min(disks, self._config.disk_room - total(held, "disks")),
            }

        self._free, self._free_as_counted = free(uncounted), free(_Sizes())


def _sizes(held: Held) -> _Sizes:
    return _Sizes({(kind, team): size for kind, teams in held.items() for team, size in teams.items()})


def _in_mib(size: float) -> str:
    return f"{size / (1 << 20):,.1f} MiB"
