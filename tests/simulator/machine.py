"""Takes the real machine out of the picture: its cores, memory, free space and randomness.

The disk stays real, since tests read and damage the nodes' files. But no write is synced, so a kill loses
nothing that was written, just as `kill -9` does not.
"""

import asyncio
import contextlib
import os
import random
import shutil
import sys
from types import SimpleNamespace

from tqdm import tqdm

from medoid.cli.launcher import box
from medoid.coordinator import memory
from medoid.net import loops
from medoid.node import server
from medoid.node.box import board
from medoid.node.tasks import runner

_CORES, _MEMORY, _HELD = 2, 16 << 30, 12 << 20
_DISK = shutil._ntuple_diskusage(total=1 << 40, used=0, free=1 << 40)


def install(patches, scheduler, seed):
    patches.function(os, "urandom", random.Random(f"{seed} secrets").randbytes)
    patches.callback(random.setstate, random.getstate())
    random.seed(seed)

    patches.function(box, "default_cores", lambda: _CORES)
    patches.function(box, "default_memory", lambda: _MEMORY)
    patches.function(shutil, "disk_usage", lambda folder: os.stat(folder) and _DISK)
    heap = SimpleNamespace(size=lambda: _HELD, shrink=_nothing, keeping_pages=contextlib.nullcontext)
    patches.value(board, "Heap", lambda: heap)
    resident = SimpleNamespace(memory_info=lambda: SimpleNamespace(rss=_HELD))
    patches.value(runner, "psutil", SimpleNamespace(Process=lambda: resident))
    patches.value(loops, "os", SimpleNamespace(getpid=lambda: scheduler.process.pid))

    def own_board(folder, *room):
        """The locks by which nodes share one tell only real processes apart."""
        return board.Board(folder / str(scheduler.process.pid), *room)

    patches.value(server, "Board", own_board)

    # What a server sets for its whole process would outlast the simulation.
    patches.function(memory, "collect_seldom", lambda: asyncio.Event().wait())
    patches.function(memory, "keep_freed_pages", _nothing)
    patches.function(box, "prepare_process", _nothing)
    patches.function(sys, "setswitchinterval", _nothing)
    patches.function(os, "setpriority", _nothing)
    patches.function(os, "fsync", _nothing)
    patches.value(tqdm, "monitor_interval", 0)


def _nothing(*_):
    pass
