"""Noting whose the segments of release 0.3.0 are, while the layouts that list them can be read."""

import contextlib

from medoid.catalog.data import HEADS
from medoid.catalog.segment_names import OLD_SEGMENTS, is_old_segment, tail_of
from medoid.coordinator.data.plane import Data
from medoid.coordinator.upgrade import RELEASE_0_4, not_upgraded
from medoid.errors import TooLarge, Unavailable
from medoid.net.loops import breathing


async def note_old_segments(data: Data) -> None:
    """Once the upgrade is finished no layout gains such a segment, so a note is true of later ones too."""
    store = data.context.etcd
    if await not_upgraded(data.context, RELEASE_0_4):
        await store.txn((), [OLD_SEGMENTS.delete_under("")])
        return
    notes = {stored.key: stored.record for stored in await OLD_SEGMENTS.scan(store)}
    for head in await HEADS.scan(store):
        noted = notes.pop(head.key, None)
        with contextlib.suppress(Unavailable, TooLarge):  # with no note, any of them may be its own
            layout = await data.layouts.load(head.key, head.record)
            names = [segment.file.name async for segment, _ in breathing(layout.stored())]
            tails = sorted(map(tail_of, filter(is_old_segment, names)))
            if noted is None or not set(tails).issubset(noted) or 2 * len(tails) < len(noted):
                await store.txn([HEADS.unchanged(head)], [OLD_SEGMENTS.put(head.key, tails)])
    await store.in_batches(map(OLD_SEGMENTS.delete, notes))
