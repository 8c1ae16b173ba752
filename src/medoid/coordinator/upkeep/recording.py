"""Recording the holders and homes that one wave of copies has changed, while that wave goes on."""

import asyncio
import contextlib
import logging
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping
from functools import partial

from msgspec.structs import replace

from medoid.catalog.clock import floor_allows
from medoid.catalog.data import BATCHES, BLOBS, HEADS, Batch, Collection, File, Head
from medoid.catalog.etcd import Etcd
from medoid.catalog.layout import Layout
from medoid.catalog.tables import Stored
from medoid.coordinator.data.layouts import Layouts
from medoid.coordinator.upkeep.rehoming import Deal
from medoid.errors import Error
from medoid.net.loops import all_of, for_callers

log = logging.getLogger(__name__)

_AT_ONCE = 16  # commits. Copies wait for a place, so a wave ends soon after its last copy


class Recorder:
    def __init__(self, store: Etcd, layouts: Layouts, deals: Mapping[str, Deal], stamp: int) -> None:
        self._etcd = store
        self._layouts = layouts
        self._deals = deals
        self._stamp = stamp
        self._places = asyncio.Semaphore(_AT_ONCE)
        self._commits: list[asyncio.Task[None]] = []
        self._unwritten: dict[str, tuple[Collection, dict[File, File]]] = {}
        self.rewritten: set[str] = set()
        """The collections that have got a new layout, by uid."""

    @contextlib.asynccontextmanager
    async def to_the_end(self) -> AsyncIterator[None]:
        """Whatever has been noted in this block is written when it ends."""
        try:
            yield
            for collection, _ in list(self._unwritten.values()):
                await self.write_layout(collection)
            await all_of(self._commits)
        finally:
            for commit in self._commits:
                commit.cancel()

    async def write_holders(self, stored: Stored, file: File) -> None:
        """Of a file that a record in the catalog lists."""
        key, record = stored.key, stored.record
        if isinstance(record, Batch):
            unchanged, put = BATCHES.unchanged(stored), BATCHES.put(key, replace(record, file=file))
        elif isinstance(record, Head):
            unchanged, put = HEADS.unchanged(stored), HEADS.put(key, replace(record, layout=file))
        else:
            unchanged, put = BLOBS.unchanged(stored), BLOBS.put(key, file)
        await self._start(partial(self._etcd.txn, [unchanged, floor_allows(self._stamp)], [put]))

    def note_segment(self, collection: Collection, old: File, new: File) -> None:
        moved = self._unwritten.setdefault(collection.uid, (collection, {}))[1]
        if new != old:
            moved[old] = new

    async def write_layout(self, collection: Collection) -> None:
        """With its new homes and the segments noted so far, if that changes anything."""
        _, moved = self._unwritten.pop(uid := collection.uid, (collection, {}))

        def change(head: Head, old: Layout) -> tuple[Head, Layout] | None:
            new = old.with_files(moved)
            new = self._deals[uid].apply(new) if uid in self._deals else new
            return None if new == old else (head, new)

        async def update() -> None:
            try:
                if await self._layouts.update(collection, change, self._stamp):
                    self.rewritten.add(uid)
            except Error as error:
                log.warning("the layout of %s stays as it is: %s", collection.name, error)

        if moved or uid in self._deals:
            await self._start(update)

    async def _start(self, write: Callable[[], Awaitable[object]]) -> None:
        async def commit() -> None:
            try:
                await write()
            finally:
                self._places.release()

        await self._places.acquire()
        self._commits.append(for_callers(commit()))
