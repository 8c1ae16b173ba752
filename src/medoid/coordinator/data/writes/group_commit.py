"""Small writes that reach one collection together share a batch and a transaction.

The transaction requires all that each of them would, and leaves each its own receipt. Their write leader
lets them share an ID only if their order is as good as any. This is only a short cut: a write that it does
not commit goes on alone, and that finds out why.
"""

import asyncio
import enum
from collections.abc import Callable, Hashable, Iterator, Sequence
from functools import partial
from itertools import compress
from typing import NamedTuple, TypeVar
from weakref import WeakValueDictionary

import msgspec
import pyarrow as pa

from medoid.catalog.clock import Clock, floor_allows
from medoid.catalog.data import BATCHES, COLLECTIONS, Batch, Collection, File
from medoid.catalog.etcd import MAX_OPS, Compare, Op
from medoid.catalog.losses import BLOCKED, CONTENTS, Contents
from medoid.catalog.tables import Stored
from medoid.coordinator.data.replicas.files import Replicas
from medoid.coordinator.data.writes.overtaking import Overtaking
from medoid.coordinator.data.writes.write_leader import Mark
from medoid.net.grouping import Groups
from medoid.rows.origins import joined
from medoid.rows.schema import ID
from medoid.storage.preparing import IdsToDelete, Prepared, Shape, prepare

T = TypeVar("T")

MOST_BYTES = 1 << 20
_MOST_ROWS = 1024  # the catalog always notes so many IDs
_STUCK_AFTER = 0.5  # seconds
_MOST_OPS = MAX_OPS - 6


class Joiner(NamedTuple):
    rows: pa.Table
    """Checked. They change nothing in the collection's schema."""
    receipt: str
    when: Sequence[Compare]
    then: Sequence[Op]
    mark: Mark


class _End(enum.Enum):
    COMMITTED = enum.auto()
    HINDERED = enum.auto()
    UNKNOWN = enum.auto()


def listing(
    uid: str, file: File, prepared: Prepared, stamp: int, origin: int, prints: bytes | File | None
) -> list[Op]:
    """The records of a new batch."""
    key = f"{uid}/{file.name}"
    batch = Batch(
        file=file, bulk=prepared.bulk, splits=prepared.splits, origin=origin, stamp=stamp, kind=prepared.kind
    )
    inline, kept_in = (None, prints) if isinstance(prints, File) else (prints, None)
    contents = Contents(
        rows=prepared.rows, deletes=not prepared.adds_rows, fingerprints=inline, kept_in=kept_in
    )
    return [BATCHES.put(key, batch), *([CONTENTS.put(key, contents)] if prepared.kind else [])]


class GroupCommit:
    def __init__(self, overtaking: Overtaking, clock: Clock, replicas: Replicas) -> None:
        self._overtaking = overtaking
        self._clock = clock
        self._replicas = replicas
        self._groups = WeakValueDictionary[Hashable, Groups[Joiner, _End]]()
        self._turns = asyncio.Lock()

    async def in_turn(self, check: Callable[[], T]) -> T:
        """One check in each turn of the event loop. All at once, or in threads, they would starve others."""
        async with self._turns:
            await asyncio.sleep(0)
            return check()

    async def write(self, stored: Stored[Collection], shape: Shape, deletes: bool, joiner: Joiner) -> bool:
        """False if that is not known to have committed it.

        One that is hindered waits here. With a commit for each, they would swamp the catalog.
        """
        join = partial(self._join, stored, shape, deletes, joiner)
        ended = await join()
        if ended is _End.HINDERED and await self._overtaking.await_turn(stored.record.uid, joiner.mark):
            ended = await join()
        return ended is _End.COMMITTED

    async def _join(self, stored: Stored[Collection], shape: Shape, deletes: bool, joiner: Joiner) -> _End:
        rows = joiner.rows
        alike = stored.record.uid, stored.revision, deletes, *rows.schema.names, *rows.schema.types
        if (groups := self._groups.get(alike)) is None:
            run = partial(self._run, stored, shape, deletes)
            groups = self._groups[alike] = Groups(
                run, at_once=1, stuck_after=_STUCK_AFTER, gather=partial(self.in_turn, lambda: None)
            )
        return await groups.join(joiner, max(1 / _MOST_OPS, len(rows) / _MOST_ROWS, rows.nbytes / MOST_BYTES))

    async def _run(
        self, stored: Stored[Collection], shape: Shape, deletes: bool, joiners: list[Joiner]
    ) -> list[_End]:
        firsts = {each.receipt: each for each in reversed(joiners)}  # a request's copy may be here too
        parts = _within_limits([each for each in joiners if firsts[each.receipt] is each])
        done = await asyncio.gather(*(self._commit(stored, shape, deletes, part) for part in parts))
        ends = {joiner: end for part in done for joiner, end in part.items()}
        return [ends.get(id(each), _End.UNKNOWN) for each in joiners]

    async def _commit(
        self, stored: Stored[Collection], shape: Shape, deletes: bool, joiners: list[Joiner]
    ) -> dict[int, _End]:
        """By the `id` of a joiner, if that is known."""
        uid, rows = stored.record.uid, joined(each.rows for each in joiners).combine_chunks()
        prepared, packed = prepare(IdsToDelete(rows[ID]) if deletes else lambda _: rows, shape)
        assert packed
        async with self._clock.stamp() as stamp:
            file = await self._replicas.write_batch(uid, packed, stamp, deletes)
            common = floor_allows(stamp), COLLECTIONS.unchanged(stored), BLOCKED.absent(uid + "/")
            verdict = await self._overtaking.commit(
                uid,
                [each.mark for each in joiners],
                [*common, *_conditions(joiners).values()],
                [op for each in joiners for op in each.then]
                + listing(uid, file, prepared, stamp, 0, prepared.fingerprints),
            )
        if verdict.is_committed:
            return dict.fromkeys(map(id, joiners), _End.COMMITTED)
        ends = dict.fromkeys(map(id, compress(joiners, verdict.hindered)), _End.HINDERED)
        rest = [each for each in joiners if id(each) not in ends]
        return ends | await self._commit(stored, shape, deletes, rest) if ends and rest else ends


def _conditions(joiners: list[Joiner]) -> dict[bytes, Compare]:
    return {msgspec.json.encode(compare): compare for each in joiners for compare in each.when}


def _within_limits(joiners: list[Joiner]) -> Iterator[list[Joiner]]:
    """Each receipt has a compare of its own, so it is those that fill a transaction."""
    part, seen = list[Joiner](), set[bytes]()
    for each in joiners:
        own = _conditions([each]).keys()
        if len(seen) + len(own - seen) > _MOST_OPS:
            yield part
            part, seen = [], set()
        part.append(each)
        seen.update(own)
    yield part
