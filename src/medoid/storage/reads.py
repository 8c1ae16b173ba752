"""Reading from the node's disk, in such a way that a read which never ends is noticed."""

import os
import threading
import time

_HUNG_AFTER = 20.0  # seconds, beyond what the bytes take at the slowest rate
_SLOWEST = 1e6
_due: dict[int, float] = {}
"""When each thread's read should have ended."""


def read_into(descriptor: int, buffer: memoryview, offset: int) -> int:
    _due[thread := threading.get_ident()] = time.monotonic() + _HUNG_AFTER + len(buffer) / _SLOWEST
    try:
        return os.preadv(descriptor, [buffer], offset)
    finally:
        del _due[thread]


def any_hangs() -> bool:
    now = time.monotonic()
    return any(due < now for due in _due.copy().values())
