"""Keeps a display of progress moving while its caller is busy."""

import contextlib
import threading
from collections.abc import Callable, Iterator

_SECONDS = 1.0


@contextlib.contextmanager
def ticking(show: Callable[[], None]) -> Iterator[None]:
    """Calls `show` every second, from a thread of its own, and never after the block has ended."""
    ended = threading.Event()

    def tick() -> None:
        while not ended.wait(_SECONDS):
            show()

    thread = threading.Thread(target=tick, daemon=True)
    thread.start()
    try:
        yield
    finally:
        ended.set()
        thread.join()
