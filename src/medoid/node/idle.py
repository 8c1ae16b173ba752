"""Giving freed memory back to the system once a node has nothing to do."""

import asyncio
import ctypes
import gc
import time

import psutil
import pyarrow as pa

_LOOK_EVERY = 10.0
_SHRINKS = 5  # connections and cached tables outlast the work by half a minute
_BUSY = 0.1  # CPU seconds in that time


def shrink_if_crowded() -> None:
    """Spare memory makes the next task faster, but a box may have far more nodes than cores."""
    memory = psutil.virtual_memory()
    if memory.available < memory.total * 3 // 4:
        _shrink()


def _shrink() -> None:
    gc.collect()  # closed connections hold their buffers in cycles
    pa.default_memory_pool().release_unused()
    if trim := getattr(ctypes.CDLL(None), "malloc_trim", None):  # only glibc has it
        trim(0)


async def shrink_when_idle() -> None:
    """Allocators keep what a burst of work freed, and a box may have a thousand nodes."""
    shrinks_left = 0
    while True:
        before = time.process_time()
        await asyncio.sleep(_LOOK_EVERY)
        if time.process_time() - before > _BUSY:
            shrinks_left = _SHRINKS
        elif shrinks_left:
            shrinks_left -= 1
            _shrink()
