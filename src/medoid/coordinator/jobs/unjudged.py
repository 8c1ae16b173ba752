"""Refusing to read saved verdicts that an update would change, or that their job never gave."""

import asyncio
from collections.abc import AsyncGenerator, Callable, Iterable

import msgspec

from medoid.catalog.data import Judged
from medoid.catalog.purges import EVERY_EPOCH
from medoid.coordinator.data.cache import Cache
from medoid.coordinator.data.plane import Data
from medoid.coordinator.data.snapshots import Snapshot
from medoid.coordinator.jobs.changes import Change
from medoid.errors import Conflict
from medoid.jobs.request import Request
from medoid.jobs.shares.standing import RULE
from medoid.jobs.tasks import Output
from medoid.jobs.update.lapsed import COUNTS, GONE
from medoid.rows.annotating import Names, names_of
from medoid.rows.filters import columns_beyond_flags, columns_in, columns_wanted_null, conditions_on


class SavedVerdicts:
    def __init__(self, data: Data, query: Callable[..., AsyncGenerator[Output, None]]) -> None:
        """`query` is `Executor.stream`."""
        self._snapshots = data.snapshots
        self._query = query
        self._counts: Cache[int] = Cache(1000, lambda _: 1)

    async def require_judged(
        self,
        team: str,
        snapshot: Snapshot,
        where: str | None,
        columns: Iterable[str],
        of_any_row: Iterable[str] = (),
    ) -> None:
        """`columns` are read for the rows that pass `where`. The filters `of_any_row` give or avoid rows."""
        if not any(each.all_judged for each in snapshot.joined):
            return
        _, *names = names_of({each.collection: each.schema for each in snapshot.joined}).values()
        read = {*columns, *(await asyncio.to_thread(columns_in, where) if where else ())}
        given, doubted = set[str](), set[str]()
        for each in of_any_row:
            given |= await asyncio.to_thread(columns_in, each)
            doubted |= await asyncio.to_thread(columns_beyond_flags, each)
        pairs = list(zip(snapshot.joined[1:], names, strict=True))
        # Only values that are known to be right can leave a row out.
        unchecked = {name for annotation, its in pairs if annotation.judged for name in its}
        for annotation, its in pairs:
            if not (judged := annotation.judged):
                continue
            # Later rows were not picked, so that much of a select's answer stays true.
            is_everywhere = not (doubted if judged.are_picks else given).isdisjoint(its)
            if is_everywhere or not read.isdisjoint(its):
                counts, own = [], None if is_everywhere else where
                for then in annotation.all_judged:
                    counts.append(await self._count(team, snapshot, annotation, then, own, its, unchecked))
                    if not counts[-1]:
                        break
                else:
                    raise _refusal(annotation, snapshot.collection, judged, counts[0])
                unchecked -= its.keys()

    async def _count(
        self,
        team: str,
        rows: Snapshot,
        annotation: Snapshot,
        judged: Judged,
        where: str | None,
        names: Names,
        unchecked: set[str],
    ) -> int:
        """Of the rows that may pass `where`, whatever the `unchecked` columns hold. `names` are its own."""
        since = await self._readable(rows, judged)
        change = await asyncio.to_thread(Change.for_reader, rows, annotation, judged, since)
        if where and "kept" in map(names.get, columns_wanted_null(where)):
            change = Change(rows, annotation, change.since)  # it asks for the very rows that lack a verdict
        # An update's own epoch has the edits that were made while it ran. Only the last job keeps a recipe.
        is_as_saved = annotation.epoch == judged.since and judged.recipe and not judged.earlier
        is_edited = judged.is_thinned or (change.is_dedup and not is_as_saved)
        if rows.epoch == judged.epoch and not (is_edited or change.rule.sees_more):
            return 0
        if not (change.is_dedup or change.rule.sees_more or change.rule.wants_entries):
            change = Change(rows, annotation, change.since)  # which spares reading the filter's columns
        others = {name: name for name in ("id", *rows.schema.attributes) if name not in unchecked}
        request = Request(where=where and await asyncio.to_thread(conditions_on, where, others))
        options = {RULE: msgspec.to_builtins(change.rule), COUNTS: True} | (
            {GONE: True} if change.is_dedup else {}
        )

        async def count() -> int:
            outputs = self._query(team, "lapsed", change.of_rows.without_vectors(), request, {}, options)
            return sum([msgspec.msgpack.decode(each.report) async for each in outputs])

        versions = [(each.uid, each.epoch, each.digest) for each in rows.joined]
        key = versions, annotation.uid, since, judged.epochs_read, request.where, options
        return await self._counts.get(msgspec.msgpack.encode(key), count)

    async def _readable(self, snapshot: Snapshot, judged: Judged) -> int:
        """The first epoch from the judged one on that merges keep whole.

        A row that was live both before the judged epoch and then was live in between.
        """
        if snapshot.epoch >= judged.epoch or judged.lent is not None:
            return judged.epoch
        epochs = [each.record.epoch for each in await self._snapshots.stored(snapshot.uid)]
        return min((each for each in epochs if each >= judged.epoch), default=EVERY_EPOCH)


def _refusal(annotation: Snapshot, collection: str, judged: Judged, count: int) -> Conflict:
    name, again = annotation.collection, "Run that job again with --save-as"
    causes = "are new or have been replaced"
    if not judged.snapshot:
        return Conflict(
            f"annotation {name!r} may have no verdict on {count:,} of the rows: it was saved before release "
            f"0.7.0, and does not say which rows its job judged. {again}, leave those rows out with "
            "--where, or add --allow-unjudged"
        )
    if recipe := annotation.recipe:
        again = f"Run `medoid {recipe.kind} {collection} --update {name}`"
        others = ["have lost their representative"] * (recipe.kind == "dedup")
        others += ["have lost their entries to a purge"] * judged.is_thinned
        others += [f"have other values in {' or '.join(map(repr, recipe.with_))}"] * bool(recipe.borrowed)
        causes = ", or ".join([causes, *others])
    return Conflict(
        f"annotation {name!r} has no verdict on {count:,} of the rows, which {causes}: its job judged "
        f"{collection}@{judged.snapshot}. {again}, use that snapshot, or leave those rows out with --where. "
        "With --allow-unjudged, new rows have nulls and the others their old verdicts"
    )
