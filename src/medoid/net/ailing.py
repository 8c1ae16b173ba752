"""Finding the peers that answer, but lose packets or are slow. journal/ailing-nodes.md has the figures.

A slow call proves little, since it may have had much to do. So it only starts an examination: a run of pings,
each beside one to another machine, which shows whether it is this process or everyone that is slow.
"""

import asyncio
import math
import time
from collections import deque
from collections.abc import Awaitable, Callable, Sequence

from medoid.net.loops import in_background

_LATE = 0.15  # seconds; TCP sends a lost packet again after 0.2 at the soonest
_TIMES = 4  # the usual time, which comes on top
_PINGS, _LATE_PINGS = 20, 3
_AT_ONCE = 4
# Under load every peer is slow, and pings would add to that. So examinations in vain get a share of the time.
_SHARE, _BURST, _MOST_CHARGED = 0.05, 30.0, 10.0  # and seconds of rest: that may be owed, and for one
_MOST_AILING = 16  # more looks like load
_AGAIN_IF_AILING, _AGAIN_IF_WELL = 2.0, 5.0  # seconds


class Ailing:
    def __init__(self, ping: Callable[[str], Awaitable[float]], kin: Callable[[str], Sequence[str]]) -> None:
        """`ping` gives the seconds until the answer, or infinity if the peer refuses it."""
        self._ping = ping
        self._kin = kin
        self._ailing: set[str] = set()
        self._usual: dict[str, float] = {}
        self._prompt = deque[str](maxlen=32)
        self._not_before: dict[str, float] = {}
        self._rest_until = 0.0
        self._quickest = math.inf
        self._examinations: dict[str, asyncio.Task[None]] = {}

    def __contains__(self, url: str) -> bool:
        """One that is avoided gets no calls, so asking is what has it examined again."""
        if url in self._ailing:
            self.suspect(url)
        return url in self._ailing

    def note(self, url: str, call: str, seconds: float) -> None:
        usual = self._usual.get(call, 0.002)
        self._usual[call] = usual * (1.1 if seconds > usual else 1 / 1.1)  # it settles at the median
        if _is_late(seconds, usual):
            self.suspect(url)
        elif url not in self._prompt:
            self._prompt.append(url)

    def suspect(self, url: str) -> None:
        now = time.monotonic()
        if len(self._examinations) == _AT_ONCE or now <= self._not_before.get(url, 0):
            return
        is_spent = self._rest_until > now + _BURST or len(self._ailing) >= _MOST_AILING
        if is_spent and self._ailing.isdisjoint([url, *self._kin(url)]):
            return
        self._not_before[url] = math.inf
        self._examinations[url] = in_background(self._examine(url))

    def forget(self, url: str) -> None:
        self._ailing.discard(url)
        if url not in self._examinations:
            self._not_before.pop(url, None)

    def close(self) -> None:
        for examination in self._examinations.values():
            examination.cancel()

    async def _examine(self, url: str) -> None:
        began = time.monotonic()
        try:
            is_ailing = await self._has_late_pings(url)
        finally:
            del self._examinations[url]
        machines = max(1, len(self._ailing) / max(1, len(self._kin(url))))
        rest = _AGAIN_IF_AILING * machines if is_ailing else _AGAIN_IF_WELL
        self._not_before[url] = time.monotonic() + rest
        if is_ailing:
            self._ailing.add(url)
            for other in set(self._kin(url)) - self._ailing:
                self.suspect(other)
        else:
            self._ailing.discard(url)
            charged = min((time.monotonic() - began) / _SHARE, _MOST_CHARGED)
            self._rest_until = max(self._rest_until, began) + charged

    async def _has_late_pings(self, url: str) -> bool:
        own, late, late_controls = {url, *self._kin(url)}, 0, 0
        controls = [each for each in self._prompt if each not in own and each not in self._ailing]
        for turn in range(_PINGS if controls else 0):
            seconds, usual = await asyncio.gather(self._ping(url), self._ping(controls[turn % len(controls)]))
            if seconds == math.inf:
                return url in self._ailing
            self._quickest = min(self._quickest, usual)
            late_controls += usual < math.inf and _is_late(usual, self._quickest)
            if late_controls == _LATE_PINGS - 1:  # so it is load
                break
            if (late := late + _is_late(seconds, usual)) == _LATE_PINGS:
                return True
        return False


def _is_late(seconds: float, usual: float) -> bool:
    return seconds > _LATE + _TIMES * usual
