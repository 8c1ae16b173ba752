"""Refusing to read a job's saved verdicts for rows that the job did not judge."""

import asyncio
from collections.abc import Iterable

from medoid.catalog.data import HEADS, Judged
from medoid.coordinator.context import Context
from medoid.coordinator.data.cache import Cache
from medoid.coordinator.data.export import runs
from medoid.coordinator.data.replicas.locating import as_one
from medoid.coordinator.data.snapshots import Snapshot, Snapshots
from medoid.errors import Conflict
from medoid.net.hedging import Hedges
from medoid.net.loops import all_of
from medoid.protocol.annotations import COUNT_UNJUDGED, Unjudged
from medoid.protocol.fetching import ask_holders
from medoid.protocol.files import Rows
from medoid.rows.annotating import Names, names_of
from medoid.rows.filters import columns_beyond_flags, columns_in

_AT_ONCE = 64
_ROWS_A_CALL = 2_000_000


class SavedVerdicts:
    def __init__(self, context: Context, snapshots: Snapshots) -> None:
        self._context = context
        self._snapshots = snapshots
        self._counts: Cache[int] = Cache(1000, lambda _: 1)
        self._hedges = Hedges(8)

    async def require_judged(
        self, snapshot: Snapshot, where: str | None, columns: Iterable[str], of_any_row: Iterable[str] = ()
    ) -> None:
        """`columns` are read for the rows that pass `where`. The filters `of_any_row` give or avoid rows."""
        if not any(each.judged for each in snapshot.joined):
            return
        own, *others = snapshot.joined
        own_names, *names = names_of({each.collection: each.schema for each in snapshot.joined}).values()
        read = {*columns, *(await asyncio.to_thread(columns_in, where) if where else ())}
        given, doubted = set[str](), set[str]()
        for each in of_any_row:
            given |= await asyncio.to_thread(columns_in, each)
            doubted |= await asyncio.to_thread(columns_beyond_flags, each)
        for annotation, its in zip(others, names, strict=True):
            if not (judged := annotation.judged):
                continue
            # Later rows were not picked, so that much of a select's answer stays true.
            is_everywhere = not (doubted if judged.are_picks else given).isdisjoint(its)
            if is_everywhere or not read.isdisjoint(its):
                counts = []
                for then in annotation.all_judged:
                    counts.append(await self._count(own, then, None if is_everywhere else where, own_names))
                    if not counts[-1]:
                        break
                else:
                    raise _refusal(annotation.collection, own.collection, judged, counts[0])

    async def _count(self, snapshot: Snapshot, judged: Judged, where: str | None, names: Names) -> int:
        if snapshot.epoch == judged.epoch:
            return 0
        # The files first, so that no merge in them has blurred the epoch that is chosen next.
        located = await self._snapshots.partitions(snapshot, is_earlier := snapshot.epoch < judged.epoch)
        epoch = await self._readable(snapshot, judged) if is_earlier else judged.epoch
        turns = asyncio.Semaphore(_AT_ONCE)

        async def ask(rows: Rows) -> int:
            asked, piece = Unjudged(rows, epoch, where, names), rows.piece
            async with turns:
                count, _ = await ask_holders(
                    self._context.peers, piece.segments, COUNT_UNJUDGED, asked, self._hedges, piece.span.named
                )
            return count

        async def count() -> int:
            neighbours = (as_one(located[run]) for run in runs(located, _ROWS_A_CALL, lambda it: it.rows))
            return sum(
                await all_of(ask(rows) for it in neighbours for rows in it.wanted if rows.piece.segments)
            )

        key = snapshot.uid, snapshot.epoch, snapshot.digest, epoch, where, tuple(names)
        return await self._counts.get(key, count)

    async def _readable(self, snapshot: Snapshot, judged: Judged) -> int:
        """The first epoch from the judged one on that merges have kept whole.

        A row that was live both before the judged epoch and then was live in between.
        """
        head = await HEADS.get(self._context.etcd, snapshot.uid)
        epochs = [each.record.epoch for each in await self._snapshots.stored(snapshot.uid)]
        now = max(judged.epoch, head.record.epoch if head else 0)
        return min((each for each in epochs if each >= judged.epoch), default=now)


def _refusal(annotation: str, collection: str, judged: Judged, count: int) -> Conflict:
    again = "Run that job again with --save-as"
    if judged.recipe:
        again = f"Run `medoid {judged.recipe.kind} {collection} --update {annotation}`"
    return Conflict(
        f"annotation {annotation!r} has no verdict on {count:,} of the rows, which are new or have been "
        f"replaced: its job judged {collection}@{judged.snapshot}. {again}, use "
        "that snapshot, or leave those rows out with --where. With --allow-unjudged, new rows have nulls and "
        "replaced ones their old verdicts"
    )
