"""Noticing that peers in general are slow, when giving up on one would only move its work to another.

The sign is late answers, since silence looks the same when a rack has been cut off.
"""

import time

_PEERS, _WITHIN = 4, 20.0  # seconds
_APART = 0.25  # a machine that wakes from a pause answers all its pings at once


class Overload:
    def __init__(self) -> None:
        self._late: dict[str, float] = {}
        """When each of the last few peers answered late, the earliest first."""

    def note_late_answer(self, url: str) -> None:
        now = time.monotonic()
        if all(now - when > _APART for when in self._late.values()):
            self._late.pop(url, None)
            self._late = dict([*self._late.items(), (url, now)][-_PEERS:])

    def is_on(self) -> bool:
        return len(self._late) == _PEERS and time.monotonic() - min(self._late.values()) < _WITHIN
