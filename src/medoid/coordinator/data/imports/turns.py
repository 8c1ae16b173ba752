"""An import's first step, before it looks at any file: it takes its place in the order of changes.

A turn passes the write leader as a write of every ID. So a write that was sent before it cannot land after
it, and be taken for a later one. Nor can a transfer that was asked for before some write.
"""

import asyncio
import secrets
import time
from collections.abc import Awaitable, Callable
from typing import NamedTuple, TypeVar
from weakref import WeakValueDictionary

from msgspec import UNSET
from msgspec.structs import replace

from medoid.api.collections import Turn
from medoid.catalog.answers import Concluding
from medoid.catalog.backups import no_restore
from medoid.catalog.clock import Clock
from medoid.catalog.data import COLLECTIONS, IMPORTS, RESERVED, Collection, Import, Reserved
from medoid.catalog.etcd import Compare, Op, only_if
from medoid.catalog.tables import Stored
from medoid.coordinator.context import Context
from medoid.coordinator.data.imports.earlier import abandon_earlier
from medoid.coordinator.data.imports.stages import discarding, id_in, import_id_of
from medoid.coordinator.data.quota import RECORD_BYTES, Quota
from medoid.coordinator.data.writes.overtaking import Hindered, Overtaking
from medoid.coordinator.data.writes.write_leader import UNSAID, Mark
from medoid.coordinator.upgrade import is_finished
from medoid.errors import NotFound, Stale, TooLarge

T = TypeVar("T")

MAX_IMPORTS = 999_999
MAX_TURNS = 1_000  # that are open at once, since every seal reads them
_FOR_TRANSFER = "transfer "  # and its ID: the source of its turn, until the import begins


class Submitted(NamedTuple):
    """The request for a transfer, which goes on without its sender and so must not be late."""

    transfer: str
    asked: str
    """The same however often it is asked for."""
    seen: int


def turn_mark(submitted: Submitted | None = None) -> Mark:
    """Any other turn may be late, since nobody then uses it."""
    if submitted and submitted.seen != UNSAID:
        return Mark(f"turn/{submitted.asked}", b"", submitted.seen, "")
    return Mark(f"turn/{secrets.token_hex(8)}", b"", UNSAID, "")


def _new_import(number: int, now: int) -> Import:
    tag = secrets.token_hex(3)
    return Import(
        number=number, fingerprint="", source="", started=time.time(), tag=tag, is_staged=True, used=now
    )


class Turns:
    def __init__(self, context: Context, clock: Clock, quota: Quota, overtaking: Overtaking) -> None:
        self._context = context
        self._etcd = context.etcd
        self._clock = clock
        self._quota = quota
        self._overtaking = overtaking
        self._locks = WeakValueDictionary[str, asyncio.Lock]()

    def one_by_one(self, name: str) -> asyncio.Lock:
        """Each start makes those under way try again, so many at once would swamp the catalog."""
        return self._locks.setdefault(name, asyncio.Lock())

    async def take(
        self,
        name: str,
        uid: str | None,
        team: str,
        annotation: Collection | None = None,
        concluding: Concluding = lambda _: [],
        submitted: Submitted | None = None,
    ) -> Turn:
        """In the collection with that `uid`, or else in whichever has the name now or gets it next.

        `annotation` is a draft of that one, by which purges of its parent reach the import.
        """
        await self._quota.reserve(team, catalog=RECORD_BYTES)
        mark, is_upgraded = turn_mark(submitted), await is_finished(self._context, to=8)
        source = _FOR_TRANSFER + submitted.transfer if submitted else ""

        async def attempt() -> Turn | None:
            found = (await self._etcd.txn((), [COLLECTIONS.read(name), RESERVED.read(name)])).reads
            stored, reserved, draft = COLLECTIONS.one(found[0]), RESERVED.one(found[1]), None
            if uid and not (stored and stored.record.uid == uid):
                raise NotFound(f"collection {name!r} has been dropped")
            if submitted and (holder := stored or reserved):
                if taken := await self._of_transfer(name, submitted.transfer):  # by a copy of the request
                    return Turn(id_in(taken))
                if mark.seen < (stored.created if stored else holder.revision):
                    raise Stale(f"another import into {name!r} has started since this request was sent")
            if stored:
                if not stored.record.turn and await abandon_earlier(self._etcd, stored.record):
                    return None
                next_one = Reserved(stored.record.uid, stored.record.imports + 1, team)
                when = [COLLECTIONS.unchanged(stored)]
                count = COLLECTIONS.put(name, stored.record.in_turn(next_one.turn))
            else:
                last = reserved.record if reserved else Reserved(secrets.token_hex(8), 0, team)
                next_one = Reserved(last.uid, last.turn + 1, team)
                as_read = RESERVED.unchanged(reserved) if reserved else RESERVED.absent(name)
                when = [COLLECTIONS.absent(name), as_read, await no_restore(self._etcd)]
                count, draft = RESERVED.put(name, next_one), annotation and replace(annotation, uid=last.uid)
            await self._check_room(name, next_one)
            new = _new_import(next_one.turn, await self._clock.now())
            new = replace(new, source=source, draft=draft or UNSET)
            turn = Turn(import_id_of(next_one.uid, new), is_upgraded)
            key = f"{next_one.uid}/{turn.import_id}"
            ops = [count, IMPORTS.put(key, new), *concluding(turn)]
            return turn if await self.record(key, mark if stored else None, when, ops) else None

        return await self.in_line(name, attempt)

    async def in_line(self, name: str, attempt: Callable[[], Awaitable[T | None]]) -> T:
        """Repeats an attempt to `record` a turn, until it gives something."""
        while True:
            try:
                async with self.one_by_one(name):
                    if taken := await attempt():
                        return taken
            except Hindered as hindered:  # without the lock, which one that is ahead of it may need
                key = hindered.mark.receipt.removeprefix(IMPORTS.prefix)
                await self._overtaking.await_turn(key.partition("/")[0], hindered.mark)

    async def record(self, key: str, mark: Mark | None, when: list[Compare], ops: list[Op]) -> bool:
        """Whether the import now has that key. A collection that has yet to be created needs no `mark`."""
        own = mark and replace(mark, receipt=IMPORTS.prefix + key)
        reads = await self._overtaking.commit_alone(
            key.partition("/")[0], own, when, ops, [IMPORTS.read(key)]
        )
        return reads is None or bool(reads[0])

    async def _check_room(self, name: str, next_one: Reserved) -> None:
        if next_one.turn > MAX_IMPORTS:
            raise TooLarge(f"{name!r} has had {MAX_IMPORTS:,} imports: copy it to a new one")
        if next_one.turn > MAX_TURNS and len(await IMPORTS.scan(self._etcd, next_one.uid + "/")) >= MAX_TURNS:
            raise TooLarge(f"{MAX_TURNS:,} imports into {name!r} are under way: wait for some")

    async def _uid_of(self, name: str) -> str | None:
        found = (await self._etcd.txn((), [COLLECTIONS.read(name), RESERVED.read(name)])).reads
        holder = COLLECTIONS.one(found[0]) or RESERVED.one(found[1])
        return holder.record.uid if holder else None

    async def _of_transfer(self, name: str, transfer: str) -> Stored[Import] | None:
        """The turn that was taken for it, unless its import has begun."""
        found = await IMPORTS.scan(self._etcd, uid + "/") if (uid := await self._uid_of(name)) else ()
        bare = (each for each in found if not each.record.stage)
        return next((each for each in bare if each.record.source == _FOR_TRANSFER + transfer), None)

    async def ending_with(self, name: str, transfer: str) -> list[Op]:
        """For the transaction that ends a transfer. A client that has taken its turn may yet use that."""
        held = await self._of_transfer(name, transfer)
        return [only_if(*discarding(held, None))] if held else []

    async def give_back(self, name: str, import_id: str) -> None:
        """Unless its import has begun to write, or belongs to a job."""
        uid = await self._uid_of(name)
        held = uid and await IMPORTS.get(self._etcd, f"{uid}/{import_id}")
        if held and held.record.is_staged and not (held.record.stage or held.record.job):
            await self._etcd.txn(*discarding(held, None))
