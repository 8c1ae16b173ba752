"""A share of a coordinator's memory, of which no team can take all."""

import contextlib
from collections import Counter
from collections.abc import Iterator

from medoid.errors import Busy

_SMALL = 64 << 10  # always let in, so that a team's bulk work cannot lock that team out


class Allowance:
    def __init__(self, what: str, for_team: int, in_all: int) -> None:
        self._what = what
        self._for_team = for_team
        self._in_all = in_all
        self._held: Counter[str] = Counter()

    def has_room(self, team: str, size: int) -> bool:
        size = min(size, self._for_team)  # what could never fit may still go alone
        return size <= _SMALL or (
            self._held[team] + size <= self._for_team and self._held.total() + size <= self._in_all
        )

    @contextlib.contextmanager
    def hold(self, team: str, size: int) -> Iterator[None]:
        """Count `size` bytes against the team until the block ends, or refuse for now."""
        if not self.has_room(team, size):
            raise Busy(f"this coordinator is holding too many {self._what}: try again shortly")
        size = min(size, self._for_team)
        self._held[team] += size
        try:
            yield
        finally:
            self._held[team] -= size
