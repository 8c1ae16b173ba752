"""The slowest steps of an import, for the log: a large one's last thousandth has taken a long time."""

import contextlib
import heapq
import time
from collections.abc import Iterator

_NAMED = 5


class Slowest:
    def __init__(self) -> None:
        self._began = time.monotonic()
        self._steps: list[tuple[float, float, str]] = []

    @contextlib.contextmanager
    def timing(self, step: str) -> Iterator[None]:
        began = time.monotonic()
        try:
            yield
        finally:
            timed = time.monotonic() - began, began - self._began, step
            self._steps = heapq.nlargest(_NAMED, [*self._steps, timed])

    def __str__(self) -> str:
        return "; ".join(f"{step}: {took:.1f} s, from {at:.0f} s" for took, at, step in self._steps) or "none"
