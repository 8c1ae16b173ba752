"""Choosing among etcd's members by how quickly each has answered."""

import time
from collections.abc import Sequence

_QUICK = 0.03  # seconds; there is no looking for a better member than that
_REMEMBERED = 15.0
_LAST_CALL = 0.25  # its weight in the mean


class Latencies:
    def __init__(self) -> None:
        self._known: dict[str, tuple[float, float]] = {}

    def of(self, member: str) -> float:
        """0 if it has not been asked lately, so that it gets another try."""
        seconds, at = self._known.get(member, (0.0, 0.0))
        return seconds if time.monotonic() - at < _REMEMBERED else 0.0

    def note(self, member: str, seconds: float) -> None:
        mean = self.of(member) or seconds
        self._known[member] = mean + _LAST_CALL * (seconds - mean), time.monotonic()

    def choose(self, current: str, members: Sequence[str]) -> str:
        best = min(members, key=self.of, default=current)
        return best if self.of(current) > max(_QUICK, 2 * self.of(best)) else current
