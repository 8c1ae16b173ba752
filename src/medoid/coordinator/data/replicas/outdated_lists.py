"""Files with the fingerprints of the rows that a segment has outdated, where its layout lacks them.

They follow from the keys of the tablet's segments, so no backup needs them, and a lost one is made again.
"""

import asyncio
import logging
from collections.abc import Sequence

from msgspec.structs import replace

from medoid.catalog.clock import floor_allows
from medoid.catalog.data import BLOBS, HEADS
from medoid.catalog.layout import Layout, Tablet
from medoid.catalog.losses import PRINTS_KIND, ListsByFile, list_name, lists_under
from medoid.coordinator.context import Context
from medoid.coordinator.data.recounts import Recounter
from medoid.coordinator.data.replicas.files import Replicas
from medoid.errors import Error
from medoid.net.loops import all_of

log = logging.getLogger(__name__)

_AT_ONCE = 32  # lists, which pass through this process


def _unnoted(layout: Layout) -> set[str]:
    """A tablet's oldest segment has outdated nothing."""
    return {s.file.name for tablet in layout.tablets for s in tablet.segments[1:] if s.outdated is None}


class OutdatedLists:
    def __init__(self, context: Context, replicas: Replicas) -> None:
        self._etcd = context.etcd
        self._peers = context.peers
        self._replicas = replicas

    async def add(self, uid: str, layout: Layout, stamp: int, before: Layout | None = None) -> None:
        """Write those that it lacks, as far as they can be made now. The steward tries the rest again.

        A change from `before` waits only for those that it makes necessary, and stops at the first failure.
        """
        if (names := _unnoted(layout)) and before:
            names -= _unnoted(before)
        if not names:
            return
        known = ListsByFile(await BLOBS.scan(self._etcd, lists_under(uid)))
        lacking = [
            replace(tablet, segments=tablet.segments[: at + 1])
            for tablet in layout.tablets
            for at, each in enumerate(tablet.segments)
            if at and each.file.name in names and not known.covering(each.file.name, tablet.span)
        ]
        await self._write(uid, lacking, stamp, is_hurried=before is not None)

    async def drop(self, uid: str, before: Layout, layout: Layout) -> None:
        """They go with their segments, and so a purged row's fingerprint goes with the row."""
        if gone := _unnoted(before):
            gone -= _unnoted(layout)
            await self._etcd.in_batches(BLOBS.delete_under(lists_under(uid, name)) for name in gone)

    async def _write(self, uid: str, tablets: Sequence[Tablet], stamp: int, is_hurried: bool) -> None:
        """The list of each one's last segment."""
        recounter, turns = Recounter(self._peers, self._replicas), asyncio.Semaphore(_AT_ONCE)
        failures: list[Error] = []

        async def write(tablet: Tablet) -> None:
            async with turns:
                if failures and is_hurried:
                    return
                try:
                    file = await self._replicas.write(PRINTS_KIND, await recounter.outdated(tablet), stamp)
                    name = list_name(uid, tablet.segments[-1].file.name, tablet.span, stamp)
                    await self._etcd.txn([floor_allows(stamp), HEADS.exists(uid)], [BLOBS.put(name, file)])
                except Error as error:
                    failures.append(error)

        await all_of(map(write, tablets))
        if failures:
            log.warning("the outdated rows of some segments cannot be listed yet: %s", failures[0])
