"""A mapped file, of which the disk reads no more than is wanted."""

import contextlib
import mmap
import os
import platform
import re

import numpy as np
import pyarrow as pa

from medoid.storage.reads import populate

_PROBES = 3
_WHOLE = 12  # from one page in so many on, reading them all costs less
_HUGE = 2 << 20
_OVERSHOOT = 16 << 20  # how far the system may read ahead
_LINUX = tuple(map(int, re.findall(r"\d+", platform.release())[:2])) if platform.system() == "Linux" else ()
_READS_HUGE = _LINUX >= (5, 18) and mmap.PAGESIZE == 4096


def read_exactly(descriptor: int) -> None:
    """Call it before the first read, from which on the system would read ever further ahead."""
    with contextlib.suppress(OSError):
        os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_RANDOM)


class Mapped:
    """A file's bytes, which take memory only from when they are touched until `release`."""

    def __init__(self, descriptor: int, size: int, is_announced: bool = False) -> None:
        """If each long read `is_announced` by `will_read`, a touch does not read the megabytes around it."""
        self._map = mmap.mmap(descriptor, size, mmap.MAP_SHARED, mmap.PROT_READ)
        self.data = memoryview(self._map)
        self.address: int = pa.py_buffer(self.data).address
        self._descriptor = descriptor
        if is_announced:
            self._advise(mmap.MADV_RANDOM, 0, size)

    def will_read(self, start: int, stop: int) -> None:
        """Huge pages take a third of the CPU time of small ones, to read and to map."""
        if stop - start < _HUGE:
            self._advise(mmap.MADV_WILLNEED, start, stop)
        else:
            is_huge = _READS_HUGE and self._advise(mmap.MADV_HUGEPAGE, start, stop)
            self._advise(mmap.MADV_NORMAL, start, stop - _OVERSHOOT * is_huge)

    def load(self, start: int, stop: int) -> bool:
        """Whether these bytes can now be touched. Otherwise an I/O error would end the process."""
        start -= start % mmap.PAGESIZE
        return populate(self.address + start, stop - start)

    def take(self, start: int, rows: np.ndarray, into: np.ndarray) -> None:
        """Copy some rising rows of the matrix that starts at that byte. They are not verified."""
        width = into.strides[0]
        starts = (start + width * rows.astype(np.int64)).tolist()
        if len(starts) > 1 and not all(map(self._is_cached, starts[:: len(starts) // _PROBES + 1])):
            if len(starts) * max(width, mmap.PAGESIZE) * _WHOLE > starts[-1] - starts[0]:
                self.will_read(starts[0], starts[-1] + width)
            else:
                for each in starts:  # or each would be waited for in turn
                    self._advise(mmap.MADV_WILLNEED, each, each + width)
        matrix = np.frombuffer(self.data[start : starts[-1] + width], into.dtype).reshape(-1, into.shape[1])
        into[:] = matrix[rows]

    def release(self, start: int = 0, stop: int | None = None) -> None:
        """Those bytes and the rest of their huge pages, which would otherwise be split."""
        first, stop = start - start % _HUGE, len(self.data) if stop is None else stop + -stop % _HUGE
        self._map.madvise(mmap.MADV_DONTNEED, first, stop - first)

    def _advise(self, advice: int, start: int, stop: int) -> bool:
        """Whether the system took it. A refusal must not pass for damage."""
        with contextlib.suppress(OSError):
            if stop > start:
                self._map.madvise(advice, first := start - start % mmap.PAGESIZE, stop - first)
                return True
        return False

    def _is_cached(self, at: int) -> bool:
        try:
            return os.preadv(self._descriptor, [bytearray(1)], at, getattr(os, "RWF_NOWAIT", 0)) > 0
        except OSError as error:  # a file system in memory does not know the flag
            return not isinstance(error, BlockingIOError)
