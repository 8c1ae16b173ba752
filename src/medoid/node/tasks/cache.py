"""Task outputs and relayed tables. Losing one only costs the time to make it again."""

import asyncio
import mmap
import tempfile
import time
from dataclasses import dataclass, field, replace
from pathlib import Path

import pyarrow as pa

from medoid.errors import Unavailable
from medoid.node.tasks.board import Board
from medoid.rows.ipc import decode_table, encode_table
from medoid.selection.graph import Output

KEEP_SECONDS = 3_600
"""How long after its job's last call an entry stays, if no one says that the job has ended."""


@dataclass
class _Entry:
    output: Output
    memory: int
    jobs: set[str] = field(default_factory=set)


class Cache:
    def __init__(self, board: Board, spill_dir: Path) -> None:
        self._board = board
        self._spill_dir = spill_dir
        self._entries: dict[str, _Entry] = {}
        self._expiry: dict[str, float] = {}

    def get(self, key: str, job: str, keep: float = KEEP_SECONDS) -> Output | None:
        """The entry, which now stays until `job` is released."""
        if entry := self._entries.get(key):
            entry.jobs.add(job)
            self._expiry[job] = max(self._expiry.get(job, 0), time.monotonic() + keep)
        return entry.output if entry else None

    async def put(self, key: str, job: str, output: Output, keep: float = KEEP_SECONDS) -> None:
        memory = output.table.get_total_buffer_size()
        if not self._board.may_hold(memory):
            output, memory = replace(output, table=await asyncio.to_thread(self._spill, output.table)), 0
        self._entries.setdefault(key, _Entry(output, memory))
        self.get(key, job, keep)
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

    def _declare(self) -> None:
        self._board.hold(sum(entry.memory for entry in self._entries.values()))

    def _spill(self, table: pa.Table) -> pa.Table:
        """The same table, mapped from a file that vanishes with its last reader."""
        try:
            with tempfile.TemporaryFile(dir=self._spill_dir) as file:
                file.write(encode_table(table))
                file.flush()
                return decode_table(memoryview(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)))
        except OSError as error:
            raise Unavailable(f"no room in memory or on disk for a task's output: {error.strerror}") from None
