"""Stopping a download once a purge has taken away what it is of. One that is only deleted may end whole."""

import asyncio
import contextlib
import time
from collections.abc import Callable

from medoid.catalog.data import BLOBS, SNAPSHOTS
from medoid.catalog.etcd import Entry, Op
from medoid.catalog.purges import ERASED_BY, PURGES, NameMarks
from medoid.coordinator.data.lineage import Lineage
from medoid.coordinator.data.plane import Data
from medoid.errors import NotFound, Unavailable

_REST = 10  # times as long as a look took
_BRIEF = 1.0  # seconds
_UNSURE_FOR = 20.0  # seconds without the catalog, which is less than any purge takes


class PurgeWatch:
    def __init__(
        self, data: Data, uids: list[str], reads: list[Op], is_there: Callable[[list[Entry]], bool]
    ) -> None:
        """`reads` give the download's sources. Make this before any of its rows is read."""
        self._etcd = data.context.etcd
        self._uids = uids
        self._lineage: Lineage | None = None
        self._lineage_at = 0
        self._reads = reads
        self._is_there = is_there
        self._began = int(data.clock.time.now)
        self._sure_at = self._due = time.monotonic()

    @classmethod
    def of_snapshot(cls, data: Data, uid: str, name: str) -> "PurgeWatch":
        return cls.of_snapshots(data, [f"{uid}/{name}"])

    @classmethod
    def of_snapshots(cls, data: Data, keys: list[str]) -> "PurgeWatch":
        return cls(data, [key.partition("/")[0] for key in keys], list(map(SNAPSHOTS.read, keys)), bool)

    @classmethod
    def of_blob(cls, data: Data, uids: list[str], key: str, file: str) -> "PurgeWatch":
        def is_same(found: list[Entry]) -> bool:
            return any(BLOBS.decode(entry).record.name == file for entry in found)

        return cls(data, uids, [BLOBS.read(key)], is_same)

    async def check(self) -> None:
        """Call it before each piece is sent."""
        if (start := time.monotonic()) < self._due:
            return
        if start - self._sure_at > _UNSURE_FOR:
            await self._look()
        else:
            with contextlib.suppress(Unavailable, TimeoutError):
                async with asyncio.timeout(_BRIEF):
                    await self._look()
        now = time.monotonic()
        self._due = now + min(_REST * (now - start), _BRIEF)

    async def _look(self) -> None:
        start = time.monotonic()
        is_there = all(map(self._is_there, (await self._etcd.txn((), self._reads)).reads))
        if not is_there and await self._has_purged():
            raise NotFound("a purge has stopped this download")
        self._sure_at = start

    async def _has_purged(self) -> bool:
        """By name and owner, since a purge after a drop has another uid."""
        # In this order, since a purge leaves its mark before its record goes.
        purges = [
            each
            for each in await PURGES.scan(self._etcd)
            if each.record.info.state == "erasing" or each.record.at >= self._began
        ]
        marks = {it.key: it.record for it in await ERASED_BY.scan(self._etcd) if it.record >= self._began}
        if not (purges or marks):
            return False
        if self._lineage is None or any(each.created > self._lineage_at for each in purges):
            self._lineage_at, self._lineage = self._etcd.revision, await Lineage.read(self._etcd)
        aims, named = [self._lineage.aim_of(each.record, each.created) for each in purges], NameMarks(marks)
        return any(
            life is None
            or any(aim.reaches(life) for aim in aims)
            or any(named.of(name, uid, owner or "") >= 0 for name, uid, owner in life.kin())
            for life in map(self._lineage.by_uid.get, self._uids)
        )
