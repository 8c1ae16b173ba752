"""Bringing what earlier releases stored up to date: once for a catalog, and again after a restore."""

import copy

from medoid.api.collections import hide_credentials
from medoid.catalog import etcd
from medoid.catalog.backups import RESTORE
from medoid.catalog.clock import TIME
from medoid.catalog.data import HEADS, IMPORTS
from medoid.catalog.etcd import Etcd
from medoid.catalog.segment_names import OLD_SEGMENTS, is_old_segment, tail_of
from medoid.catalog.tables import InBackup, Table
from medoid.coordinator import upgrade
from medoid.coordinator.data.plane import Data
from medoid.errors import TooLarge, Unavailable
from medoid.net.loops import breathing
from medoid.protocol.release import LEAST_BESIDE, RELEASE

MIGRATED = Table("migrated", tuple[int, str], InBackup.REBUILT)  # by which release, and the catalog's name


async def migrate(data: Data) -> None:
    """Every step can be taken again, so one that is cut short or must wait starts over."""
    store = data.context.etcd
    if data.context.members.least_release < LEAST_BESIDE:  # an old segment may yet be written
        return
    done, time, restore = (await store.txn((), [MIGRATED.read(""), TIME.read(""), RESTORE.read("")])).reads
    if not (clock := TIME.one(time)):
        return
    mark, restored_at = (RELEASE, clock.record.catalog), restore[0].revision if restore else 0
    if (last := MIGRATED.one(done)) and last.record == mark and last.revision > restored_at:
        return
    is_last = upgrade.is_known_finished(data.context)  # until then an earlier release may store more
    await _erase_credentials(store)
    if await _note_old_segments(data) and is_last:
        await store.txn([etcd.at_revision(RESTORE.prefix, restored_at)], [MIGRATED.put("", mark)])


async def _erase_credentials(store: Etcd) -> None:
    """Release 0.1.0 stored passwords and signed queries with its imports."""
    for key in [stored.key for stored in await IMPORTS.scan(store)]:
        while stored := await IMPORTS.get(store, key):
            hide_credentials(record := copy.copy(stored.record))
            if record == stored.record:
                break
            await store.txn([IMPORTS.unchanged(stored)], [IMPORTS.put(key, record)])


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
