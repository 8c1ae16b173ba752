"""Small writes that reach one collection together share a batch and a transaction.

The transaction requires all that each of them would, and leaves each its own receipt. None has been
acknowledged, so their order in the batch is as good as any. This is only a short cut: a write that it does
not commit goes on alone, and that finds out why.
"""

import asyncio
from collections.abc import Callable, Hashable, Iterator, Sequence
from functools import partial
from typing import NamedTuple, TypeVar
from weakref import WeakValueDictionary

import msgspec
import pyarrow as pa

from medoid.catalog.clock import Clock, floor_allows
from medoid.catalog.data import BATCHES, COLLECTIONS, Batch, Collection, File
from medoid.catalog.etcd import MAX_OPS, Compare, Op
from medoid.catalog.losses import BLOCKED, CONTENTS, Contents
from medoid.catalog.tables import Stored
from medoid.coordinator.data.overtaking import UNSAID, Mark, Obstacle, Overtaking, overtaken
from medoid.coordinator.data.replicas import Replicas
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
        self._groups = WeakValueDictionary[Hashable, Groups[Joiner, bool | Obstacle]]()
        self._turns = asyncio.Lock()

    async def in_turn(self, check: Callable[[], T]) -> T:
        """One check in each turn of the event loop. All at once, or in threads, they would starve others."""
        async with self._turns:
            await asyncio.sleep(0)
            return check()

    async def write(self, stored: Stored[Collection], shape: Shape, deletes: bool, joiner: Joiner) -> bool:
        """False if that is not known to have committed it.

        One that is overtaken is judged here. With a commit for each, they would swamp the catalog.
        """
        ended, mark = await self._join(stored, shape, deletes, joiner), joiner.mark
        if ended in (Obstacle.SOME_IDS, Obstacle.SAME_IDS):
            write = f"{joiner.receipt}/{mark.body}"
            its = await self._overtaking.note_refusal(stored.record.uid, write, mark.seen)
            if ended is Obstacle.SAME_IDS and its.was_asked_anew:
                return False  # it may be able to yield
            if not its.prompt_until:
                raise overtaken()
            renewed = joiner._replace(mark=mark._replace(seen=UNSAID, prompt_until=its.prompt_until))
            ended = await self._join(stored, shape, deletes, renewed)
        return ended is True

    async def _join(
        self, stored: Stored[Collection], shape: Shape, deletes: bool, joiner: Joiner
    ) -> bool | Obstacle:
        rows, is_prompt = joiner.rows, bool(joiner.mark.prompt_until)
        alike = stored.record.uid, stored.revision, deletes, is_prompt, *rows.schema.names, *rows.schema.types
        if (groups := self._groups.get(alike)) is None:
            run = partial(self._run, stored, shape, deletes)
            groups = self._groups[alike] = Groups(
                run, at_once=1, stuck_after=_STUCK_AFTER, gather=partial(self.in_turn, lambda: None)
            )
        return await groups.join(joiner, max(1 / _MOST_OPS, len(rows) / _MOST_ROWS, rows.nbytes / MOST_BYTES))

    async def _run(
        self, stored: Stored[Collection], shape: Shape, deletes: bool, joiners: list[Joiner]
    ) -> list[bool | Obstacle]:
        firsts = {each.receipt: each for each in reversed(joiners)}  # a request's copy may be here too
        by_ids = {each.mark.digest: each for each in reversed(joiners)}  # any of these may be the late one
        parts = _within_limits(
            [each for each in joiners if firsts[each.receipt] is each is by_ids[each.mark.digest]]
        )
        done = await asyncio.gather(*(self._commit(stored, shape, deletes, part) for part in parts))
        ends = {joiner: end for part in done for joiner, end in part.items()}
        return [ends.get(id(each), False) for each in joiners]

    async def _commit(
        self, stored: Stored[Collection], shape: Shape, deletes: bool, joiners: list[Joiner]
    ) -> dict[int, bool | Obstacle]:
        """By the `id` of a joiner: True if it is committed, or what stood in its way, if that is known."""
        uid, rows = stored.record.uid, joined(each.rows for each in joiners).combine_chunks()
        prepared, packed = prepare(IdsToDelete(rows[ID]) if deletes else lambda _: rows, shape)
        assert packed
        async with self._clock.stamp() as stamp:
            file = await self._replicas.write_batch(uid, packed, stamp, deletes)
            common = floor_allows(stamp), COLLECTIONS.unchanged(stored), BLOCKED.absent(uid + "/")
            outcome, obstacles = await self._overtaking.commit(
                uid,
                [each.mark for each in joiners],
                [*common, *_conditions(joiners).values()],
                [op for each in joiners for op in each.then]
                + listing(uid, file, prepared, stamp, 0, prepared.fingerprints),
            )
        if outcome.succeeded:
            return dict.fromkeys(map(id, joiners), True)
        new = [each for each, obstacle in zip(joiners, obstacles, strict=True) if not obstacle]
        ends = await self._commit(stored, shape, deletes, new) if 0 < len(new) < len(joiners) else {}
        return ends | {id(each): end for each, end in zip(joiners, obstacles, strict=True) if end}


def _conditions(joiners: list[Joiner]) -> dict[bytes, Compare]:
    return {msgspec.json.encode(compare): compare for each in joiners for compare in each.when}


def _within_limits(joiners: list[Joiner]) -> Iterator[list[Joiner]]:
    """Each receipt and mark has a compare of its own, so it is those that fill a transaction."""
    part, seen = list[Joiner](), set[bytes]()
    for each in joiners:
        own = {*_conditions([each]), each.mark.digest.encode()}
        if len(seen) + len(own - seen) > _MOST_OPS:
            yield part
            part, seen = [], set()
        part.append(each)
        seen.update(own)
    yield part
