"""Bringing what earlier releases stored up to date: once for a catalog, and again after a restore."""

from collections.abc import Sequence

from msgspec.structs import replace

from medoid.catalog import etcd
from medoid.catalog.backups import RESTORE
from medoid.catalog.clock import TIME
from medoid.catalog.data import COLLECTIONS, HEADS, Collection, Head
from medoid.catalog.layout import Layout, Tablet
from medoid.catalog.segment_names import OLD_SEGMENTS, is_old_segment, tail_of
from medoid.catalog.tables import InBackup, Table
from medoid.coordinator.data.imports.earlier import abandon_all_earlier
from medoid.coordinator.data.plane import Data
from medoid.coordinator.data.writes.splits import Splits
from medoid.errors import Error, TooLarge, Unavailable
from medoid.net.loops import breathing
from medoid.protocol.release import RELEASE

MIGRATED = Table("migrated", tuple[int, str], InBackup.REBUILT)  # by which release, and the catalog's name


async def migrate(data: Data) -> None:
    """Every step can be taken again, so one that is cut short or must wait starts over."""
    store = data.context.etcd
    await abandon_all_earlier(store)
    done, time, restore = (await store.txn((), [MIGRATED.read(""), TIME.read(""), RESTORE.read("")])).reads
    if not (clock := TIME.one(time)):
        return
    mark, restored_at = (RELEASE, clock.record.catalog), restore[0].revision if restore else 0
    if (last := MIGRATED.one(done)) and last.record == mark and last.revision > restored_at:
        return
    is_noted = await _note_old_segments(data)
    if await _add_checksums(data) and is_noted:
        await store.txn([etcd.at_revision(RESTORE.prefix, restored_at)], [MIGRATED.put("", mark)])


async def _add_checksums(data: Data) -> bool:
    """To the layouts and heads that lack them, unless a seal does so first. Returns whether all have them."""
    store, is_whole = data.context.etcd, True
    lacking = {h.key for h in await HEADS.scan(store) if h.record.layout and not h.record.range_checksums}

    async def add(collection: Collection) -> bool:
        head = (await data.layouts.head(collection)).record
        counted: Sequence[Tablet] = (layout := await data.layouts.load(collection.uid, head)).tablets
        if not layout.has_checksums:
            counted = await Splits(data.context, data.replicas).count(layout, head.epoch)

        def change(now: Head, old: Layout) -> tuple[Head, Layout] | None:
            if old.has_checksums:
                return now, old
            if now.epoch != head.epoch:
                return None
            pairs = zip(old.tablets, counted, strict=True)
            return now, replace(
                old, tablets=tuple(replace(own, checksums=new.checksums) for own, new in pairs)
            )

        async with data.clock.stamp() as stamp:
            return await data.layouts.update(collection, change, stamp)

    for stored in await COLLECTIONS.scan(store) if lacking else ():
        try:
            is_whole &= stored.record.uid not in lacking or await add(stored.record)
        except Error:
            is_whole = False
    return is_whole


async def _note_old_segments(data: Data) -> bool:
    """Up to release 0.3.0 a segment's name did not say whose it is. Returns whether all are noted.

    No layout gains such a segment any more, so a note is true of later ones too.
    """
    store, is_whole = data.context.etcd, True
    notes = {stored.key: stored.record for stored in await OLD_SEGMENTS.scan(store)}
    for head in await HEADS.scan(store):
        noted = notes.pop(head.key, None)
        try:
            layout = await data.layouts.load(head.key, head.record)
            names = [segment.file.name async for segment, _ in breathing(layout.stored())]
            tails = sorted(map(tail_of, filter(is_old_segment, names)))
            if noted is None or not set(tails).issubset(noted):
                await store.txn([HEADS.exists(head.key)], [OLD_SEGMENTS.put(head.key, tails)])
        except TooLarge:  # with no note, any of them may be its own
            pass
        except Unavailable:
            is_whole = False
    await store.in_batches(map(OLD_SEGMENTS.delete, notes))
    return is_whole
