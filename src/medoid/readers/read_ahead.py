"""Reading ahead in a remote file whose reader goes back and forth, as Parquet's does between columns.

fsspec keeps one window, of up to 50 MB, and throws it away at each turn.
"""

from fsspec.caching import BaseCache, Fetcher

_WINDOWS = 8
_LEAST, _MOST_AHEAD = 64 << 10, 4 << 20


class Windows(BaseCache):  # type: ignore[misc]
    """It fetches about a quarter more than is used, also if that is one narrow column of a wide file."""

    def __init__(self, fetcher: Fetcher, size: int) -> None:
        super().__init__(_LEAST, fetcher, size)
        self._windows: dict[int, memoryview] = {}
        """By their starts, the last used last."""
        self._used = self._fetched = 0

    def _fetch(self, start: int, stop: int) -> bytes:
        parts, stop = [], min(stop, self.size)
        while start < stop:
            first = self._window_at(start, stop)
            if not (part := self._windows[first][start - first : stop - first]):
                break  # the file has shrunk
            parts.append(part)
            start += len(part)
        self._used += sum(map(len, parts))
        return b"".join(parts)

    def _window_at(self, start: int, stop: int) -> int:
        for first, window in self._windows.items():
            if first <= start < first + len(window):
                self._windows[first] = self._windows.pop(first)
                return first
        end = stop + min(max(self._used + self._used // 4 - self._fetched, _LEAST), _MOST_AHEAD)
        end = min(end, self.size, *(first for first in self._windows if first > start))
        self._windows[start] = memoryview(self.fetcher(start, end))
        self._fetched += end - start
        if len(self._windows) > _WINDOWS:
            del self._windows[next(iter(self._windows))]
        return start
