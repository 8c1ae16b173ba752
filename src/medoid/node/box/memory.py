"""The memory that this process holds, and giving back what it has freed."""

import ctypes
import gc
import mmap
import os

import pyarrow as pa

_AT_START = 12 << 20  # what a node does not share with the process that it was forked from
_M_ARENA_MAX = -8
_libc = ctypes.CDLL(None)


class Heap:
    """Measured, not estimated: connections, caches and the allocator's spare pages all count."""

    def __init__(self) -> None:
        if mallopt := getattr(_libc, "mallopt", None):
            mallopt(_M_ARENA_MAX, 1)  # glibc cannot trim the top of a thread's own arena
        self._statm = os.open("/proc/self/statm", os.O_RDONLY)  # later there may be no descriptor to spare
        self._inherited = self._anonymous() - _AT_START

    def size(self) -> int:
        return max(self._anonymous() - self._inherited, _AT_START)

    def shrink(self) -> None:
        gc.collect()  # closed connections hold their buffers in cycles
        pa.default_memory_pool().release_unused()
        if trim := getattr(_libc, "malloc_trim", None):  # only glibc has it
            trim(0)

    def _anonymous(self) -> int:
        _, resident, of_files, *_ = map(int, os.pread(self._statm, 256, 0).split())
        return (resident - of_files) * mmap.PAGESIZE
