"""Keeping an import from undoing a purge that came after its turn.

Such a purge leaves a *bar*: digests of its IDs, which that import's parts then leave out.
"""

import asyncio
import contextlib
from collections.abc import AsyncIterator
from functools import partial
from typing import NamedTuple, get_args

import pyarrow as pa
from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from medoid.catalog import reruns
from medoid.catalog.data import (
    BLOBS,
    COLLECTIONS,
    IMPORTED_TABLES,
    IMPORTS,
    RESERVED,
    Collection,
    Import,
    forgetting,
)
from medoid.catalog.etcd import Compare, Etcd, Op
from medoid.catalog.layout import digest_of
from medoid.catalog.links import links_of
from medoid.catalog.purges import BAR_FILES, BAR_KIND, BARS, EVERY_TABLE, Aim, Bar, Purge
from medoid.catalog.tables import Stored
from medoid.coordinator.data.cache import Cache
from medoid.coordinator.data.imports.earlier import refuse_purge_beside
from medoid.coordinator.data.imports.stages import cannot_resume, id_in, stage_of, still_open
from medoid.coordinator.data.replicas.blobs import Blobs
from medoid.coordinator.data.replicas.files import Replicas
from medoid.errors import Conflict, Unavailable
from medoid.rows.annotating import spellings
from medoid.rows.ids import spelled_alike
from medoid.rows.placement import DEFAULT_PLACEMENT_KEY
from medoid.rows.schema import ID, IdType
from medoid.storage.barred import DIGEST_BYTES, Ids, digests_of, may_bar
from medoid.storage.preparing import Shape

MAX_BARRED = 4_000_000  # IDs, since each part is checked in memory


class Barred(NamedTuple):
    """What an import may not write, as of some moment."""

    bars: dict[str, tuple[Bar, bytes]]
    still_all: Compare
    is_of_table: bool = False

    def within(self, shape: Shape) -> Shape:
        by_column = dict[str, bytes]()
        for bar, digests in self.bars.values():
            by_column |= {name: by_column.get(name, b"") + digests for name in bar.columns or [ID]}
        return replace(shape, all_fingerprints=True, barred=by_column.pop(ID, b""), barred_values=by_column)

    def may_add(self, to: "Barred", prints: bytes) -> bool:
        """Whether it may bar more of the rows whose IDs have these fingerprints."""
        new = (each for key, each in self.bars.items() if key not in to.bars)
        return any(bar.columns or may_bar(digests, prints) for bar, digests in new)


async def check_purge(store: Etcd, collection: Collection, ids: int, is_asked_for: bool = True) -> None:
    """Refuses a purge of so many IDs that an import could undo.

    One that follows from its parent's must not wait for the annotation's owner, so it stops the import.
    """
    await refuse_purge_beside(store, collection)
    under = collection.uid + "/"
    while unfinished := [each for each in await IMPORTS.scan(store, under) if not each.record.lost_rows]:
        oldest, held = min(unfinished, key=_number), await BARS.scan(store, under)
        binding = (
            each.record for each in held if each.record.binds(_number(oldest)) and not each.record.columns
        )
        if ids + sum(each.ids for each in binding) <= MAX_BARRED:
            return
        if is_asked_for or not oldest.record.is_staged:
            raise Conflict(
                f"at most {MAX_BARRED:,} IDs can be purged while import {id_in(oldest)} is unfinished: "
                "finish or abandon that import, and purge again"
            )
        stage, stopped = await stage_of(store, oldest.record), replace(oldest.record, lost_rows=True)
        ops = [IMPORTS.put(oldest.key, stopped), *(forgetting(stage.record) if stage else [])]
        await store.txn([IMPORTS.unchanged(oldest)], ops)


@contextlib.asynccontextmanager
async def barring(
    store: Etcd, blobs: Blobs, collection: Collection | None, key: str, ids: Ids
) -> AsyncIterator[tuple[list[Compare], list[Op]]]:
    """What the transaction must also do that commits the purge with this key."""
    if collection is None:
        yield [], []
        return
    unfinished = await IMPORTS.scan(store, under := collection.uid + "/")
    tables = await IMPORTED_TABLES.scan(store, under)
    none_since = [
        IMPORTS.none_under(under, max((each.revision for each in unfinished), default=0)),
        IMPORTED_TABLES.none_under(under, max((each.revision for each in tables), default=0)),
    ]
    if not (turns := [*map(_number, unfinished), *(each.record.turns[-1] for each in tables)]):
        yield none_since, []
        return
    async with _bar(blobs, collection, key, ids, Bar(max(turns), len(ids))) as (in_time, ops):
        yield [*none_since, *in_time], ops


@contextlib.asynccontextmanager
async def barring_reserved(
    store: Etcd, blobs: Blobs, stand_in: Collection, purge: str, ids: Ids
) -> AsyncIterator[tuple[list[Compare], list[Op]]]:
    """The same for a purge of a name that no collection has, in which imports may have taken turns."""
    if not (reserved := await RESERVED.get(store, stand_in.name)):
        yield [RESERVED.absent(stand_in.name)], []
        return
    uid, last = reserved.record.uid, reserved.record.turn
    await check_purge(store, replace(stand_in, uid=uid), len(ids))

    def of_either_type() -> bytes:
        return b"".join(
            digests_of(spelled_alike(ids, each), DEFAULT_PLACEMENT_KEY) for each in get_args(IdType)
        )

    key, digests = f"{uid}/{purge}", await asyncio.to_thread(of_either_type)
    async with blobs.staged({BAR_FILES + key: digests}, BAR_KIND) as (in_time, named):
        bar = Bar(last, len(ids), reserved_for=stand_in.owner)
        yield [RESERVED.unchanged(reserved), *in_time], [BARS.put(key, bar), *named]


async def bar_from_tables(
    store: Etcd,
    blobs: Blobs,
    annotation: Collection,
    revision: int,
    purge: Stored[Purge],
    ids: pa.ChunkedArray,
) -> None:
    """Bar the IDs of its parent's purge from the tables that the annotation, as of that revision, follows."""
    key = f"{annotation.uid}/{digest_of(purge.key, purge.created, EVERY_TABLE)[:16]}"
    if await BARS.get(store, key):
        return
    if len(own := await asyncio.to_thread(as_barred, ids, annotation.schema.id_type, ())):
        bar = Bar(annotation.imports, len(own), table=EVERY_TABLE)
        async with _bar(blobs, annotation, key, own, bar) as (in_time, ops):
            none_since = IMPORTED_TABLES.none_under(annotation.uid + "/", revision)
            if not (await store.txn([none_since, *in_time], ops)).succeeded:
                raise Unavailable("the digests for its tables came too late")


async def bar_from_annotation(
    store: Etcd,
    blobs: Blobs,
    annotation: Collection,
    imports: list[Stored[Import]],
    purge: Stored[Purge],
    ids: pa.ChunkedArray,
    columns: list[str],
    if_linked_to: Aim | UnsetType = UNSET,
) -> None:
    """Bar the IDs of another collection's purge from those columns in the annotation's imports."""
    others = {_number(each) for each in await IMPORTS.scan(store, annotation.uid + "/")}
    spared = tuple(sorted(others.intersection(range(max(map(_number, imports)))) - {*map(_number, imports)}))
    for its in bars_for(columns):
        if its and not imports[-1].record.is_staged:  # an earlier release would take it for a bar of IDs
            continue
        key = f"{annotation.uid}/{digest_of(purge.key, purge.created, *its)[:16]}" + "?" * bool(if_linked_to)
        if (known := await BARS.get(store, key)) and all(
            known.record.binds(_number(each)) for each in imports
        ):
            continue
        own = await asyncio.to_thread(as_barred, ids, annotation.schema.id_type, its)
        if not len(own):
            continue
        if not its:
            await check_purge(store, annotation, len(own), is_asked_for=False)
        bar = Bar(max(map(_number, imports)), len(own), its, if_linked_to, spared)
        async with _bar(blobs, annotation, key, own, bar) as (in_time, ops):
            if not (await store.txn(in_time, ops)).succeeded:
                raise Unavailable("the digests for its unfinished imports came too late")


def bars_for(columns: list[str]) -> list[tuple[str, ...]]:
    """The `columns` of each bar that keeps IDs out of these. A row's own ID has a bar of its own."""
    values = tuple(name for name in columns if name != ID)
    return [()] * (ID in columns) + [values] * bool(values)


def as_barred(ids: pa.ChunkedArray, id_type: IdType, columns: tuple[str, ...]) -> Ids:
    return spellings(ids) if columns else spelled_alike(ids, id_type)


@contextlib.asynccontextmanager
async def _bar(
    blobs: Blobs, collection: Collection, key: str, ids: Ids, bar: Bar
) -> AsyncIterator[tuple[list[Compare], list[Op]]]:
    digests = await asyncio.to_thread(digests_of, ids, collection.placement_key)
    async with blobs.staged({BAR_FILES + key: digests}, BAR_KIND) as (in_time, named):
        yield in_time, [BARS.put(key, bar), *named]


def _number(running: Stored[Import]) -> int:
    return running.record.number


class Bars:
    def __init__(self, store: Etcd, replicas: Replicas) -> None:
        self._etcd = store
        self._replicas = replicas
        self._digests: Cache[bytes] = Cache(2 * MAX_BARRED * DIGEST_BYTES, lambda its: len(its) + 256)

    async def on(self, collection: Collection, running: Stored[Import]) -> Barred:
        async def read(key: str) -> bytes:
            if blob := await BLOBS.get(self._etcd, BAR_FILES + key):
                return bytes(await self._replicas.read(blob.record))
            await still_open(self._etcd, collection, id_in(running))
            if not binding[key].binds(running.record.number):
                if await BARS.get(self._etcd, key):  # its loss was accepted, and the table must be followed
                    return b""
                raise Unavailable("another import of the table has just been finished")
            why = "it is no longer known which of its rows have been purged"
            raise cannot_resume(collection.name, id_in(running), why)

        # The table first, since a bar goes once that has been cleared of it.
        under, planned = collection.uid + "/", running.record.plan and running.record.plan.table
        table = await IMPORTED_TABLES.get(self._etcd, under + planned.new.key) if planned else None
        await reruns.adopt(self._etcd, running)
        found = await BARS.scan(self._etcd, under)
        binding = {
            each.key: each.record
            for each in found
            if each.record.binds(running.record.number)
            or (table and each.record.binds_table(table.record.key, table.record.cleared))
        }
        binding = {key: bar for key, bar in binding.items() if bar.reserved_for in ("", collection.owner)}
        is_foreseen = collection.placement_key == DEFAULT_PLACEMENT_KEY
        if not is_foreseen and any(bar.reserved_for for bar in binding.values()):
            why = "IDs were purged before it created a collection with a placement key of its own"
            raise cannot_resume(collection.name, id_in(running), why)
        if aims := {key: bar.if_linked_to for key, bar in binding.items() if bar.if_linked_to}:
            now = await COLLECTIONS.get(self._etcd, collection.name)  # the caller's may predate the link
            links = [each for each in links_of(now.record) if not each.until] if now else []
            for key, aim in aims.items():
                if not any(aim.takes(link.name, link.uid, link.owner) for link in links):
                    del binding[key]
        return Barred(
            {key: (bar, await self._digests.get(key, partial(read, key))) for key, bar in binding.items()},
            BARS.none_under(under, written_after=max((each.revision for each in found), default=0)),
            bool(table),
        )
