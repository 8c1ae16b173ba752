"""A share of a coordinator's memory or time, of which no team can take all."""

import asyncio
import contextlib
import time
from collections import Counter
from collections.abc import AsyncIterator, Iterator

from medoid.errors import Busy

_SMALL = 64 << 10  # always let in, so that a team's bulk work cannot lock that team out
_LONGEST_WAIT = 20.0  # seconds
_LOOK_EVERY = 0.02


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

    @contextlib.asynccontextmanager
    async def turn(self, team: str, size: int) -> AsyncIterator[None]:
        """As `hold`, for work that soon ends, so that it is worth waiting for."""
        give_up = time.monotonic() + _LONGEST_WAIT
        while not self.has_room(team, size) and time.monotonic() < give_up:
            await asyncio.sleep(_LOOK_EVERY)
        with self.hold(team, size):
            yield


class Pace:
    """For calls that leave the whole cluster work to do, so that waiting for their answers is no brake."""

    def __init__(self, what: str, at_once: int, every: float) -> None:
        self._what, self._burst, self._every = what, at_once * every, every
        self._paid_until: dict[str, float] = {}

    def count(self, team: str) -> None:
        """Or refuse it for now."""
        now = time.monotonic()
        if (until := max(self._paid_until.get(team, now), now) + self._every) > now + self._burst:
            raise Busy(f"team {team!r} {self._what} too fast: try again shortly")
        self._paid_until[team] = until


DOWNLOADS = Allowance("exports and results", for_team=4 << 30, in_all=8 << 30)
UNFOLDING = Allowance("requests that unfold to a large size", for_team=2 << 30, in_all=3 << 30)
"""For what bodies take once they are decoded."""
