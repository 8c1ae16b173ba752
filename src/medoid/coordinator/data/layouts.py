"""Reading a collection's layout, and replacing it by compare-and-swap."""

import asyncio
import contextlib
import logging
from collections.abc import Callable, Sequence

import msgspec

from medoid.catalog import records
from medoid.catalog.backups import no_restore
from medoid.catalog.clock import FLOOR, floor_allows
from medoid.catalog.data import BLOBS, HEADS, Batch, Collection, File, Head
from medoid.catalog.etcd import Compare, Op
from medoid.catalog.fallbacks import FALLBACKS, Fallback
from medoid.catalog.layout import Layout, Manifest, decode_layout, empty_layout, encode_layout, manifest_name
from medoid.catalog.tables import Stored
from medoid.coordinator.context import Context
from medoid.coordinator.data.replicas.fallbacks import Fallbacks
from medoid.coordinator.data.replicas.files import Replicas
from medoid.coordinator.data.replicas.outdated_lists import OutdatedLists
from medoid.coordinator.data.replicas.spare_layouts import staged_spare
from medoid.errors import NotFound, Unavailable
from medoid.net.loops import SingleFlight, all_of
from medoid.storage.segment import STAGED

log = logging.getLogger(__name__)

Change = Callable[[Head, Layout], tuple[Head, Layout] | None]
_ATTEMPTS = 8


class Layouts:
    def __init__(self, context: Context, replicas: Replicas) -> None:
        self._context = context
        self._etcd = context.etcd
        self.lists = OutdatedLists(context, replicas)
        self._replicas = replicas
        self._fallbacks = Fallbacks(context.etcd, replicas)
        self._latest: dict[str, tuple[str, Layout]] = {}
        self._loading: SingleFlight[Layout] = SingleFlight()

    async def head(self, collection: Collection) -> Stored[Head]:
        head = await HEADS.get(self._etcd, collection.uid)
        if head is None:
            raise NotFound(f"collection {collection.name!r} has been dropped")
        return head

    async def load(self, uid: str, head: Head, partitions: int = 0) -> Layout:
        """The head's layout; before the first seal, that many empty partitions."""
        if (file := head.layout) is None:
            return empty_layout(partitions)

        async def read() -> Layout:
            return decode_layout(bytes(await self._replicas.read(file)))

        name, layout = self._latest.get(uid, ("", None))
        if layout is None or name != file.name:
            layout = await self._loading.run(file.name, read)
            self._latest[uid] = file.name, layout
        return layout

    def in_memory(self, uid: str, head: Head) -> Layout | None:
        name, layout = self._latest.get(uid, ("", None))
        return layout if head.layout and head.layout.name == name else None

    def forget_all_but(self, uids: set[str]) -> None:
        self._latest = {uid: latest for uid, latest in self._latest.items() if uid in uids}

    async def staged(
        self, uid: str, old: Head, head: Head, layout: Layout, stamp: int
    ) -> tuple[File, list[Op]]:
        """Write the layout's file, and give what a transaction needs to put `head` in place of `old`."""
        contents = {"layout": encode_layout(layout)}
        if old.epoch < head.epoch < STAGED:  # a stage has no snapshots
            contents["manifest"] = records.encode(Manifest.of(layout))
        file, *manifest = await all_of(
            self._replicas.write(kind, content, stamp) for kind, content in contents.items()
        )
        listed = {each.file.shift for each, _ in layout.stored()} if head.shifts else ()
        shifts = {turn: shift for turn, shift in head.shifts.items() if shift in listed}
        head = msgspec.structs.replace(
            head, layout=file, range_checksums=layout.range_checksums(), shifts=shifts
        )
        ops = [HEADS.put(uid, head)]
        ops += await staged_spare(self._replicas, uid, file, contents["layout"], stamp)
        return file, ops + [BLOBS.put(manifest_name(uid, head.epoch), written) for written in manifest]

    async def replacing(
        self,
        collection: Collection,
        old: Stored[Head],
        fallback: Stored[Fallback] | None,
        before: Layout,
        new: tuple[Head, Layout],
        stamp: int,
        batches: Sequence[Stored[Batch]] = (),
    ) -> tuple[File, list[Compare], list[Op]]:
        """The new layout's file, and the transaction that puts it in place of the one `before`."""
        (head, layout), when = new, [HEADS.unchanged(old), floor_allows(stamp)]
        await self.lists.add(collection.uid, layout, stamp, before)
        file, ops = await self.staged(collection.uid, old.record, head, layout, stamp)
        if collection.stage_of:  # it needs no fallback, as its rows do not count yet
            return file, when, ops
        added = [file, *_added(before, layout)]
        same, noting = await self._fallbacks.noting(fallback, old, before, head, layout, added, batches)
        return file, when + same, ops + noting

    async def update(
        self,
        collection: Collection,
        change: Change,
        stamp: int,
        batches: Sequence[Stored[Batch]] = (),
        only_if: Sequence[Compare] = (),
        also: Sequence[Op] = (),
    ) -> bool:
        """Apply `change` to the current layout, again if another writer comes first, unless it gives None.

        `stamp` is that of the files and copies that the change adds, and `batches` are those that it seals.
        False does not prove that nothing happened, since a commit may lose to its own retry.
        """
        uid, unrestored = collection.uid, await no_restore(self._etcd)
        for _ in range(_ATTEMPTS):
            old, fallback = await asyncio.gather(self.head(collection), FALLBACKS.get(self._etcd, uid + "/"))
            before = await self.load(uid, old.record, collection.partitions)
            if (changed := change(old.record, before)) is None:
                return False
            layout = changed[1]
            file, when, ops = await self.replacing(collection, old, fallback, before, changed, stamp, batches)
            outcome = await self._etcd.txn(
                [*when, unrestored, *only_if],
                [*ops, *also],
                [HEADS.read(uid), FLOOR.read(""), FALLBACKS.read(uid + "/")],
            )
            now = None if outcome.succeeded else HEADS.one(outcome.reads[0])
            if outcome.succeeded or (now and now.record.layout == file):
                self._latest[uid] = file.name, layout
                with contextlib.suppress(Unavailable):  # then the steward does it
                    await self.lists.drop(uid, before, layout)
                return True
            if now and now.revision == old.revision and FALLBACKS.one(outcome.reads[2]) == fallback:
                floor = FLOOR.decode(outcome.reads[1][0]).record
                mismatch = f"the floor at {stamp} or below, and found it at {int(floor)}"
                mismatch = mismatch if int(floor) > stamp else "no restore and no accepted loss meanwhile"
                break
            mismatch = f"the head at revision {old.revision}, and found it at {now and now.revision}"
        log.info("a layout of %s was not committed: expected %s", collection.name, mismatch)
        return False


def _added(before: Layout, after: Layout) -> list[File]:
    had = {segment.file.name for segment, _ in before.stored()}
    return [segment.file for segment, _ in after.stored() if segment.file.name not in had]
