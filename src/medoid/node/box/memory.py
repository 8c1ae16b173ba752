"""The memory that this process holds, and giving back what it has freed."""

import contextlib
import ctypes
import gc
import mmap
import os
from collections.abc import Iterator

import pyarrow as pa

_AT_START = 12 << 20  # what a node does not share with the process that it was forked from
_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD, _M_MMAP_MAX, _M_ARENA_MAX = -1, -3, -4, -8
_MAPPED_FROM, _MOST_MAPPED = 32 << 20, 65_536  # where glibc's own settings end up
_libc = ctypes.CDLL(None)
_mallopt = getattr(_libc, "mallopt", lambda *_: 0)


class Heap:
    """Measured, not estimated: connections, caches and the allocator's spare pages all count."""

    def __init__(self) -> None:
        _mallopt(_M_ARENA_MAX, 1)  # glibc cannot trim the top of a thread's own arena
        self._keepers = 0
        self._has_kept = False
        self._statm = os.open("/proc/self/statm", os.O_RDONLY)  # later there may be no descriptor to spare
        self._inherited = self._anonymous() - _AT_START

    def size(self) -> int:
        return max(self._anonymous() - self._inherited, _AT_START)

    @contextlib.contextmanager
    def keeping_pages(self) -> Iterator[None]:
        """Large blocks that are freed meanwhile stay until `shrink`. Fresh ones take up to a second a GB."""
        self._keepers, self._has_kept = self._keepers + 1, True
        _mallopt(_M_MMAP_THRESHOLD, _MAPPED_FROM)
        _mallopt(_M_MMAP_MAX, 0)
        _mallopt(_M_TRIM_THRESHOLD, -1)
        try:
            yield
        finally:
            self._keepers -= 1
            if not self._keepers:
                _mallopt(_M_MMAP_MAX, _MOST_MAPPED)

    def shrink(self) -> None:
        if self._has_kept and not self._keepers:
            _mallopt(_M_TRIM_THRESHOLD, 2 * _MAPPED_FROM)
        gc.collect()  # closed connections hold their buffers in cycles
        pa.default_memory_pool().release_unused()
        if trim := getattr(_libc, "malloc_trim", None):  # only glibc has it
            trim(0)

    def _anonymous(self) -> int:
        _, resident, of_files, *_ = map(int, os.pread(self._statm, 256, 0).split())
        return (resident - of_files) * mmap.PAGESIZE
