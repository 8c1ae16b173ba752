"""Reading from the node's disk, in such a way that a read which never ends is noticed."""

import ctypes
import errno
import os
import threading
import time
from collections.abc import Callable

_HUNG_AFTER = 20.0  # seconds, beyond what the bytes take at the slowest rate
_SLOWEST = 1e6
_due: dict[int, float] = {}
"""When each thread's read should have ended."""
_POPULATE_READ = 22  # since Linux 5.14
_madvise = ctypes.CDLL(None, use_errno=True).madvise  # that of `mmap` would hold the GIL
_madvise.argtypes = ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int


def read_into(descriptor: int, buffer: memoryview, offset: int) -> int:
    return _timed(len(buffer), os.preadv, descriptor, [buffer], offset)


def populate(address: int, size: int) -> bool:
    """Read those pages of a mapped file, if the system can do so without a signal for an I/O error."""
    if not _timed(size, _madvise, address, size, _POPULATE_READ):
        return True
    if ctypes.get_errno() in (errno.EFAULT, errno.EIO):
        raise OSError(errno.EIO, "it is cut short, or cannot be read")
    return False


def _timed(size: int, read: Callable[..., int], *arguments: object) -> int:
    _due[thread := threading.get_ident()] = time.monotonic() + _HUNG_AFTER + size / _SLOWEST
    try:
        return read(*arguments)
    finally:
        del _due[thread]


def any_hangs() -> bool:
    now = time.monotonic()
    return any(due < now for due in _due.copy().values())
