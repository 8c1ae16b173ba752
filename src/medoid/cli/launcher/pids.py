"""Which of a local cluster's processes are running.

Each holds a lock on its own pid file for as long as it lives. The kernel drops the lock with the process, so
a pid is believed only while it is still that process's, never after it has been recycled.
"""

import contextlib
import fcntl
import os
import signal
import time
from collections.abc import Sequence
from pathlib import Path

import psutil

from medoid.client.layout import Home, Slot
from medoid.errors import Unavailable

SPAWN = "medoid.cli.launcher.spawn"
_GRACE = 5.0
pid_file, pids_of = Home.pid_file, Home.pids_of


class Claim:
    """Held by the process itself."""

    def __init__(self, path: Path) -> None:
        partial = path.with_suffix(".partial")
        self._descriptor = os.open(partial, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600)
        fcntl.flock(self._descriptor, fcntl.LOCK_EX)
        self.set_child(None)
        partial.replace(path)

    def set_child(self, child: int | None) -> None:
        """Name the child that does this process's real work, as etcd does for its keeper."""
        os.pwrite(self._descriptor, f"{os.getpid()} {child or ''}".ljust(31).encode() + b"\n", 0)


def is_displaced(home: Home, slot: Slot) -> bool:
    """Whether it runs, but was started while the folder was somewhere else."""
    try:
        command = psutil.Process(pids_of(home, slot)[0]).cmdline()
        return not home.folder.samefile(command[command.index(SPAWN) + 1])
    except FileNotFoundError:
        return True
    except (psutil.Error, IndexError, ValueError):
        return False


def is_paused(pid: int) -> bool:
    try:
        return psutil.Process(pid).status() == psutil.STATUS_STOPPED
    except psutil.Error:
        return False


def stop(home: Home, slots: Sequence[Slot]) -> int:
    """End these processes, paused ones too. Returns how many were running."""
    slots = [slot for slot in slots if pids_of(home, slot)]
    count = len(slots)
    for number in (signal.SIGTERM, signal.SIGKILL, signal.SIGKILL):
        for slot in slots:
            for place, pid in enumerate(pids_of(home, slot)):
                with contextlib.suppress(ProcessLookupError):
                    if place == 0:
                        os.kill(pid, number)
                    os.kill(pid, signal.SIGCONT)
        deadline = time.monotonic() + _GRACE
        while slots and time.monotonic() < deadline:
            time.sleep(0.02)
            slots = [slot for slot in slots if pids_of(home, slot)]
    if slots:
        raise Unavailable(f"{slots[0].name} will not end, even when killed: its disk may be stuck")
    return count
