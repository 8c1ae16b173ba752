"""Shares a box's cores and memory among its nodes, with no process in charge.

Each task has a row in a file that all of the box's nodes map. A process writes only rows that it has locked,
and no one ever waits for a lock, so a dead or paused node holds nobody up: its rows just go stale.
Two nodes may read the board at the same moment and both start a task. That costs a little time, nothing more.
"""

import asyncio
import contextlib
import fcntl
import mmap
import os
import random
import socket
import time
import zlib
from collections import Counter
from collections.abc import AsyncIterator
from pathlib import Path

import numpy as np

from medoid.errors import Busy

QUICK_SECONDS = 1.0
"""Stages that need no longer than this on a box have their own lane, and never wait for long ones."""

FREE, WAITING, RUNNING, HOLDING = range(4)
ROW = np.dtype(
    [
        ("beat", "f8"),
        ("due", "f8"),
        ("memory", "i8"),
        ("team", "u4"),
        ("threads", "u2"),
        ("port", "u2"),
        ("quick", "?"),
        ("state", "u1"),
    ],
    align=True,
)
_ROWS = 16_384
_BEAT = 0.25
_STALE = 1.5


def admit(rows: np.ndarray, cores: int, memory: int) -> list[int]:
    """Which of the waiting rows may start now. The team with the fewest cores goes first."""
    running = rows["state"] == RUNNING
    used_memory = int(rows["memory"][rows["state"] != WAITING].sum())
    box_idle = not running.any()
    admitted = []
    # Long tasks leave a quarter of the memory to quick ones.
    for quick, room in (True, memory), (False, memory * 3 // 4):
        lane = rows["quick"] == quick
        used = Counter[int]()
        for team, threads in rows[["team", "threads"]][lane & running].tolist():
            used[team] += threads
        waiting = np.flatnonzero(lane & (rows["state"] == WAITING))
        waiting = waiting[np.argsort(rows["due"][waiting], kind="stable")]
        while len(waiting) and used.total() < cores:
            place = int(np.argmin([used[team] for team in rows["team"][waiting].tolist()]))
            row = rows[waiting[place]]
            if used_memory + row["memory"] > room and not box_idle:
                break
            admitted.append(int(waiting[place]))
            used[int(row["team"])] += int(row["threads"])
            used_memory += int(row["memory"])
            box_idle = False
            waiting = np.delete(waiting, place)
    return admitted


class Board:
    def __init__(self, folder: Path, cores: int, memory: int) -> None:
        self._cores = cores
        self._memory = memory
        folder.mkdir(parents=True, exist_ok=True)
        self._file = os.open(folder / "board-1", os.O_RDWR | os.O_CREAT, 0o600)
        # A write to a hole would crash on a full disk.
        os.posix_fallocate(self._file, 0, _ROWS * ROW.itemsize)
        self._rows = np.frombuffer(mmap.mmap(self._file, _ROWS * ROW.itemsize), ROW)
        self._mine: dict[int, asyncio.Event] = {}
        self._holding: int | None = None
        self._in_use = asyncio.Event()
        # An empty datagram tells a node that its turn may have come.
        self._bell = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self._bell.bind(("127.0.0.1", 0))
        self._bell.setblocking(False)

    @contextlib.asynccontextmanager
    async def turn(self, team: str, threads: int, memory: int, box_seconds: float) -> AsyncIterator[None]:
        """Wait until the box has room for a task, and keep that room for the length of the block."""
        index = self._claim(WAITING, memory, zlib.crc32(team.encode()), threads, box_seconds)
        try:
            self._dispatch()
            await self._mine[index].wait()
            yield
        finally:
            self._free(index)
            self._dispatch()

    def hold(self, memory: int) -> None:
        """Declare the bytes that this node keeps between tasks."""
        if self._holding is not None:
            self._free(self._holding)
        self._holding = self._claim(HOLDING, memory) if memory else None

    def may_hold(self, memory: int) -> bool:
        """Whether this much more may stay in memory between tasks: they get half of the box's."""
        rows = self._rows[self._live()]
        return bool(rows["memory"][rows["state"] == HOLDING].sum() + memory <= self._memory // 2)

    async def run(self) -> None:
        """Keep this node's rows fresh, and notice when another's go stale."""
        asyncio.get_running_loop().add_reader(self._bell, self._answer_bell)
        while True:
            await self._in_use.wait()
            await asyncio.sleep(_BEAT)
            self._rows["beat"][list(self._mine)] = time.monotonic()
            if not all(started.is_set() for index, started in self._mine.items() if index != self._holding):
                self._dispatch()

    def _claim(self, state: int, memory: int, team: int = 0, threads: int = 0, box_seconds: float = 0) -> int:
        for index in (random.randrange(_ROWS) for _ in range(200)):
            if index in self._mine:
                continue
            try:
                fcntl.lockf(self._file, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, index)
            except OSError:
                continue
            now, port = time.monotonic(), self._bell.getsockname()[1]
            quick = box_seconds <= QUICK_SECONDS
            self._rows[index] = (now, now + box_seconds, memory, team, threads, port, quick, state)
            self._mine[index] = asyncio.Event()
            self._in_use.set()
            return index
        raise Busy("too many tasks are waiting on this box")

    def _free(self, index: int) -> None:
        self._rows["state"][index] = FREE
        fcntl.lockf(self._file, fcntl.LOCK_UN, 1, index)
        del self._mine[index]
        if not self._mine:
            self._in_use.clear()

    def _live(self) -> np.ndarray:
        taken = np.flatnonzero(self._rows["state"] != FREE)
        return taken[abs(time.monotonic() - self._rows["beat"][taken]) < _STALE]

    def _answer_bell(self) -> None:
        with contextlib.suppress(OSError):
            while True:
                self._bell.recv(1)
        self._dispatch(ring=False)

    def _dispatch(self, ring: bool = True) -> None:
        live = self._live()
        for index in live[admit(self._rows[live], self._cores, self._memory)].tolist():
            if index in self._mine:
                self._rows["state"][index] = RUNNING
                self._mine[index].set()
            elif ring:
                with contextlib.suppress(OSError):
                    self._bell.sendto(b"", ("127.0.0.1", int(self._rows["port"][index])))
