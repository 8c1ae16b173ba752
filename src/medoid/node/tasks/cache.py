"""Task outputs and relayed tables. Losing one only costs the time to make it again."""

import asyncio
import logging
import time
from dataclasses import dataclass, field
from pathlib import Path

import pyarrow as pa

from medoid.jobs.tasks import Output
from medoid.node.box.board import Board
from medoid.node.tasks.spill import Spilled

log = logging.getLogger(__name__)

KEEP_SECONDS = 3_600
"""How long after its job's last call an entry stays, if no one says that the job has ended."""


@dataclass
class _Entry:
    output: Output | Spilled
    memory: int
    jobs: set[str] = field(default_factory=set)


class Cache:
    def __init__(self, board: Board, spill_dir: Path) -> None:
        self._board = board
        self._spill_dir = spill_dir
        self._entries: dict[str, _Entry] = {}
        self._expiry: dict[str, float] = {}

    def report(self, key: str, job: str) -> bytes | None:
        """The entry's report. Like any use, this makes the entry stay until `job` is released."""
        entry = self._use(key, job, KEEP_SECONDS)
        return entry.output.report if entry else None

    def rows(
        self, key: str, job: str, buckets: tuple[int, int] | None = None, keep: float = KEEP_SECONDS
    ) -> pa.Table | None:
        entry = self._use(key, job, keep)
        try:
            return entry.output.slice(buckets) if entry else None
        except OSError as error:
            log.warning("%s", error, extra={"job": job})
            del self._entries[key]
            return None

    async def put(self, key: str, job: str, output: Output, keep: float = KEEP_SECONDS) -> None:
        entry = _Entry(output, output.table.get_total_buffer_size())
        if not self._board.may_keep(entry.memory):
            entry = _Entry(await asyncio.to_thread(Spilled, output, self._spill_dir), 0)
        self._entries.setdefault(key, entry)
        self._use(key, job, keep)
        self._declare()

    def release(self, job: str) -> None:
        self._expiry.pop(job, None)
        for entry in self._entries.values():
            entry.jobs.discard(job)
        self._entries = {key: entry for key, entry in self._entries.items() if entry.jobs}
        self._declare()

    async def expire(self) -> None:
        for job in [job for job, expiry in self._expiry.items() if expiry < time.monotonic()]:
            self.release(job)

    def _use(self, key: str, job: str, keep: float) -> _Entry | None:
        if entry := self._entries.get(key):
            entry.jobs.add(job)
            self._expiry[job] = max(self._expiry.get(job, 0), time.monotonic() + keep)
        return entry

    def _declare(self) -> None:
        self._board.keep(sum(entry.memory for entry in self._entries.values()))
