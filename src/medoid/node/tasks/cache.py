"""Task outputs and copies of shared tables. Losing one only costs the time to make it again."""

import asyncio
import contextlib
import logging
import threading
import time
import weakref
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from pathlib import Path

import pyarrow as pa

from medoid.jobs.slicing import Members
from medoid.jobs.tasks import Output
from medoid.node.box.board import Board
from medoid.node.tasks.encoded import Encoded
from medoid.node.tasks.several import Several
from medoid.node.tasks.spill import Spilled, Spills

log = logging.getLogger(__name__)

KEEP_SECONDS = 3_600
"""How long after its job's last call an entry stays, if no one says that the job has ended."""
COPY = "copy/"
"""Starts the key of a copy. That has no report and no buckets, so it must never pass for a task's output."""
_FOR_BUCKETS = 0.8
"""Of the room. The rest is for tables that are pulled whole: from a disk the picks would not go in pieces."""
_LOOK_EVERY = 0.25  # seconds

Kept = Encoded | Spilled | Several


@dataclass
class _Entry:
    table: Kept
    jobs: set[str] = field(default_factory=set)


class Cache:
    def __init__(self, board: Board, spill_dir: Path) -> None:
        self._board = board
        self.spills = Spills(spill_dir)
        self._has_spilled = asyncio.Event()
        self._entries: dict[str, _Entry] = {}
        self._expiry: dict[str, float] = {}
        self._memory = 0
        self._counting = threading.RLock()

    def get(self, key: str, job: str, keep: float = KEEP_SECONDS) -> Kept | None:
        """Like any use, this makes the entry stay until `job` is released."""
        if not (entry := self._entries.get(key)):
            return None
        entry.jobs.add(job)
        self._expiry[job] = max(self._expiry.get(job, 0), time.monotonic() + keep)
        return entry.table

    def peek(self, key: str) -> Kept | None:
        """Any thread may call this."""
        return entry.table if (entry := self._entries.get(key)) else None

    def whole(self, key: str, job: str, keep: float = KEEP_SECONDS) -> Kept | None:
        """The output, or else a copy of it."""
        return self.get(key, job, keep) or self.get(COPY + key, job, keep)

    def rows(
        self,
        key: str,
        job: str,
        buckets: tuple[int, int] | None = None,
        members: Members | None = None,
        keep: float = KEEP_SECONDS,
    ) -> pa.Table | None:
        key = key if buckets or key in self._entries else COPY + key
        table = self.get(key, job, keep)
        try:
            return table.slice(buckets, members) if table else None
        except OSError as error:
            log.warning("%s", error, extra={"job": job})
            del self._entries[key]
            return None

    def copy_all(self, outputs: Iterable[Output]) -> Kept:
        """Of the parts of one task's output."""
        parts = list(map(self.copy, outputs))
        return parts[0] if len(parts) == 1 else Several(parts)

    def copy(self, output: Output) -> Encoded | Spilled:
        """For `put`: in memory if there is room, else on disk. Any thread may call this."""
        part = 1.0 if output.offsets is None else _FOR_BUCKETS
        return self.in_memory(output, part) or self.spills.add(output)

    def in_memory(self, output: Output, part: float) -> Encoded | None:
        """The same, if it fits within that part of the room."""
        if self._board.may_keep(size := output.table.nbytes, part):
            with contextlib.suppress(OSError):
                return self.counted(size, lambda: Encoded.of(output))
        return None

    def counted(self, size: int, make: Callable[[], Encoded]) -> Encoded:
        """It counts from before it is made, as a stage's tasks end together, and for as long as it lives."""
        self._declare(size)
        try:
            made = make()
        except BaseException:
            self._declare(-size)
            raise
        weakref.finalize(made, self._declare, -size)
        return made

    def put(self, key: str, table: Kept, job: str, keep: float = KEEP_SECONDS) -> None:
        self._entries.setdefault(key, _Entry(table))
        self.get(key, job, keep)
        if self.spills.size:
            self._has_spilled.set()

    def release(self, job: str) -> None:
        self._expiry.pop(job, None)
        for entry in self._entries.values():
            entry.jobs.discard(job)
        self._entries = {key: entry for key, entry in self._entries.items() if entry.jobs}

    async def serve_release(self, jobs: list[str], _: object = None) -> list[str]:
        for job in jobs:
            self.release(job)
        return list(self._expiry)

    def clear(self) -> None:
        self._entries, self._expiry = {}, {}

    async def expire(self) -> None:
        for job in [job for job, expiry in self._expiry.items() if expiry < time.monotonic()]:
            self.release(job)

    async def watch_disk(self) -> None:
        while await self._has_spilled.wait():
            await asyncio.sleep(_LOOK_EVERY)
            with contextlib.suppress(OSError):
                await self.make_way()
            if not self.spills.size:
                self._has_spilled.clear()

    async def make_way(self) -> None:
        """Drop outputs whose room on the disk is needed for files, the largest first."""
        if (excess := await asyncio.to_thread(self.spills.excess)) <= 0:
            return
        on_disk = [key for key, entry in self._entries.items() if not isinstance(entry.table, Encoded)]
        on_disk.sort(key=lambda key: self._entries[key].table.size)
        while on_disk and excess > 0:
            excess -= self._entries.pop(on_disk.pop()).table.size

    def _declare(self, change: int) -> None:
        with self._counting:
            self._memory += change
            self._board.keep(self._memory)
