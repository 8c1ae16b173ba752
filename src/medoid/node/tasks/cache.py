"""Task outputs and copies of shared tables. Losing one only costs the time to make it again."""

import contextlib
import logging
import time
from dataclasses import dataclass, field
from pathlib import Path

import pyarrow as pa

from medoid.jobs.tasks import Output
from medoid.node.box.board import Board
from medoid.node.tasks.encoded import Encoded
from medoid.node.tasks.spill import Spilled

log = logging.getLogger(__name__)

KEEP_SECONDS = 3_600
"""How long after its job's last call an entry stays, if no one says that the job has ended."""
COPY = "copy/"
"""Starts the key of a copy. That has no report and no buckets, so it must never pass for a task's output."""

Kept = Encoded | Spilled


@dataclass
class _Entry:
    table: Kept
    jobs: set[str] = field(default_factory=set)


class Cache:
    def __init__(self, board: Board, spill_dir: Path) -> None:
        self._board = board
        self._spill_dir = spill_dir
        self._entries: dict[str, _Entry] = {}
        self._expiry: dict[str, float] = {}
        self._memory = 0

    def get(self, key: str, job: str, keep: float = KEEP_SECONDS) -> Kept | None:
        """Like any use, this makes the entry stay until `job` is released."""
        if not (entry := self._entries.get(key)):
            return None
        entry.jobs.add(job)
        self._expiry[job] = max(self._expiry.get(job, 0), time.monotonic() + keep)
        return entry.table

    def whole(self, key: str, job: str, keep: float = KEEP_SECONDS) -> Kept | None:
        """The output, or else a copy of it."""
        return self.get(key, job, keep) or self.get(COPY + key, job, keep)

    def rows(
        self, key: str, job: str, buckets: tuple[int, int] | None = None, keep: float = KEEP_SECONDS
    ) -> pa.Table | None:
        key = key if buckets or key in self._entries else COPY + key
        table = self.get(key, job, keep)
        try:
            return table.slice(buckets) if table else None
        except OSError as error:
            log.warning("%s", error, extra={"job": job})
            del self._entries[key]
            return None

    def has_room(self, size: int) -> bool:
        return self._board.may_keep(size)

    def copy(self, output: Output) -> Kept:
        """For `put`: in memory if there is room, else on disk. Any thread may call this."""
        if self.has_room(output.table.nbytes):
            with contextlib.suppress(OSError):
                return Encoded.of(output)
        return self.spill(output)

    def spill(self, output: Output) -> Spilled:
        return Spilled(output, self._spill_dir)

    def put(self, key: str, table: Kept, job: str, keep: float = KEEP_SECONDS) -> None:
        if key not in self._entries:
            self._entries[key] = _Entry(table)
            self._declare(_memory(table))
        self.get(key, job, keep)

    def release(self, job: str) -> None:
        self._expiry.pop(job, None)
        for entry in self._entries.values():
            entry.jobs.discard(job)
        ended = [key for key, entry in self._entries.items() if not entry.jobs]
        self._declare(-sum(_memory(self._entries.pop(key).table) for key in ended))

    async def expire(self) -> None:
        for job in [job for job, expiry in self._expiry.items() if expiry < time.monotonic()]:
            self.release(job)

    def _declare(self, change: int) -> None:
        self._memory += change
        self._board.keep(self._memory)


def _memory(table: Kept) -> int:
    return len(table.data) if isinstance(table, Encoded) else 0
