"""What is kept so that a loss takes no sound rows: spare layouts, and lists of outdated rows.

A change of a layout writes both. The steward adds what is lacking, as after an upgrade or a restore.
"""

import contextlib
import zlib
from collections.abc import Callable, Iterable

from medoid.catalog import etcd
from medoid.catalog.clock import floor_allows
from medoid.catalog.data import BLOBS, HEADS, File, Head
from medoid.catalog.layout import Layout, Segment, decode_layout
from medoid.catalog.losses import LISTS, SPARE_FILES, SPARES, ListsByFile, parse_list_name, spare_name
from medoid.catalog.tables import Stored
from medoid.coordinator.data.plane import Data
from medoid.coordinator.data.replicas.spare_layouts import staged_spare
from medoid.coordinator.upkeep.survey import Listing, Survey
from medoid.errors import Unavailable
from medoid.net.loops import breathing
from medoid.rows.placement import Span


class Precautions:
    def __init__(self, data: Data) -> None:
        self._data = data
        self._etcd = data.context.etcd
        self._in_catalog: set[str] = set()
        """The layouts whose spares were seen there, by name."""

    async def tend(self) -> None:
        data, store = self._data, self._etcd
        # In this order: a list is stored before its segment is listed, but none is listed below the floor.
        floor = data.clock.time.floor
        lists, spares = await BLOBS.scan(store, LISTS), await BLOBS.scan(store, SPARE_FILES)
        heads = {each.key: each for each in await HEADS.scan(store)}
        names, digests = (
            [parse_list_name(each.key) for each in lists],
            {e.key: e.record.digest for e in spares},
        )
        with_lists, listed = {each.uid for each in names}, dict[str, set[str]]()
        self._in_catalog &= {each.record.layout.name for each in heads.values() if each.record.layout}
        async for uid, head in breathing(heads.items()):
            with contextlib.suppress(Unavailable):  # `status` tells of a layout that is out of reach
                layout = await data.layouts.load(uid, head.record)
                if uid in with_lists:
                    listed[uid] = {each.file.name for each, _ in layout.stored()}
                await self._complete(head, layout, digests.get(spare_name(uid)))
        going = (
            blob
            for blob, name in zip(lists, names, strict=True)
            if name.uid in listed and name.file not in listed[name.uid] and name.stamp < floor
        )
        await store.in_batches(etcd.only_if([BLOBS.unchanged(e)], [BLOBS.delete(e.key)]) for e in going)

    async def _complete(self, head: Stored[Head], layout: Layout, in_file: str | None) -> None:
        """`in_file` is the digest of the collection's spare, if that is a file."""
        data, uid = self._data, head.key
        if (file := head.record.layout) is None:
            return
        async with data.clock.stamp() as stamp:
            await data.layouts.lists.add(uid, layout, stamp)
            if in_file == file.digest or file.name in self._in_catalog:
                return
            if await _packed_spare(data, uid, file):
                return self._in_catalog.add(file.name)
            ops = await staged_spare(data.replicas, uid, file, bytes(await data.replicas.read(file)), stamp)
            await self._etcd.txn([HEADS.unchanged(head), floor_allows(stamp)], ops)


async def _packed_spare(data: Data, uid: str, layout: File) -> bytes:
    spare = await SPARES.get(data.context.etcd, uid + "/")
    return spare.record.packed if spare and spare.record.digest == layout.digest else b""


class Remains:
    """Reads them after a loss. `refuse` is given the silent nodes that may have one, and raises if any do."""

    def __init__(
        self, data: Data, survey: Survey, listing: Listing, refuse: Callable[[Iterable[str]], None]
    ) -> None:
        self._data = data
        self._survey = survey
        self._refuse = refuse
        self._blobs = {
            each.record.key: each.record for each in listing.blobs if isinstance(each.record, Stored)
        }
        self._lists = ListsByFile(each for key, each in self._blobs.items() if key.startswith(LISTS))

    async def layout(self, head: Stored[Head]) -> Layout | None:
        lost, blob = head.record.layout, self._blobs.get(spare_name(head.key))
        assert lost
        if packed := await _packed_spare(self._data, head.key, lost):
            return decode_layout(zlib.decompress(packed))
        content = await self._any_of([blob.record] if blob and blob.record.digest == lost.digest else [])
        return decode_layout(content) if content else None

    async def outdated(self, segment: Segment, span: Span) -> bytes | None:
        if segment.outdated is not None:
            return segment.outdated
        return await self._any_of(self._lists.covering(segment.file.name, span))

    async def _any_of(self, files: list[File]) -> bytes | None:
        for shown in map(self._survey.as_shown, files):
            if shown.holders:
                return bytes(await self._data.replicas.read(shown))
        silent = {name for name, held in self._survey.holdings.items() if not held.answers}
        self._refuse(name for file in files for name in file.holders + file.struck if name in silent)
        return None
