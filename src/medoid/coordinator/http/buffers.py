"""Memory for large request bodies, used again: the first touch of a page costs more than filling it."""

import weakref

import numpy as np

_SIZES = range(1 << 20, 32 << 20)  # an import's parts have about 16 MiB
_MOST_SPARE = 16


class Buffers:
    def __init__(self) -> None:
        self._spare: list[np.ndarray] = []

    def take(self, size: int) -> memoryview:
        """It comes back by itself once nothing refers to it: a thread or a socket may outlast the request."""
        if size not in _SIZES:
            return np.empty(size, np.uint8).data
        whole = self._spare.pop() if self._spare else np.empty(_SIZES.stop, np.uint8)
        part = np.frombuffer(whole.data, np.uint8, size)
        weakref.finalize(part, self._keep, whole)
        return part.data

    def _keep(self, whole: np.ndarray) -> None:
        if len(self._spare) < _MOST_SPARE:
            self._spare.append(whole)
