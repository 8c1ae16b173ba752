"""Keeps BLAS on one thread while a job runs in a user's process.

Tasks call it side by side. With a pool of its own under each, scoring took four times as long.
"""

import threading
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

from threadpoolctl import threadpool_limits

_lock, _limit, _jobs = threading.Lock(), ExitStack(), 0


@contextmanager
def on_one_thread() -> Iterator[None]:
    """The limit is the whole process's, so the last of several jobs lifts it."""
    global _jobs
    with _lock:
        if not _jobs:
            _limit.enter_context(threadpool_limits(1, "blas"))
        _jobs += 1
    try:
        yield
    finally:
        with _lock:
            _jobs -= 1
            if not _jobs:
                _limit.close()
