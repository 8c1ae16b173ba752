"""Reading this machine's figures. Nothing is measured until someone asks."""

import asyncio
import contextlib
import os
import shutil
import time
from pathlib import Path

import psutil

from medoid.net.loops import Lingering
from medoid.node.box.board import Board
from medoid.protocol.vitals import Vitals

_SHORTEST, _LONGEST = 0.2, 30.0  # seconds over which the CPUs' load is taken
_DISK_PATIENCE = 1.0


def _cpu_seconds() -> float:
    times = psutil.cpu_times()
    return sum(getattr(times, name, 0.0) for name in ("user", "nice", "system", "irq", "softirq"))


class Meter:
    def __init__(self, board: Board, files: Path | None) -> None:
        self._board, self._files = board, files
        self._last: tuple[float, float] | None = None
        self._looks = Lingering[tuple[int, int, int]](0)  # so a disk that hangs keeps only one thread

    async def read(self, *_: object) -> Vitals:
        if not self._last or time.monotonic() - self._last[0] > _LONGEST:
            self._last = time.monotonic(), _cpu_seconds()
        then, before = self._last
        await asyncio.sleep(then + _SHORTEST - time.monotonic())
        now, spent = self._last = time.monotonic(), _cpu_seconds()
        cpus, memory, (running, waiting) = os.cpu_count() or 1, psutil.virtual_memory(), self._board.work()
        return Vitals(
            cpus=cpus,
            busy_cpus=min(round((spent - before) / max(now - then, _SHORTEST), 2), cpus),
            cpu_seconds=spent,
            memory=memory.total,
            memory_available=memory.available,
            disk=await self._disk(),
            running=running,
            waiting=waiting,
        )

    async def _disk(self) -> tuple[int, int] | None:
        with contextlib.suppress(OSError):  # and so a time-out
            if folder := self._files:
                look = self._looks.start(None, lambda: asyncio.to_thread(shutil.disk_usage, folder))
                size, _, free = await asyncio.wait_for(asyncio.shield(look), _DISK_PATIENCE)
                return size, free
        return None
