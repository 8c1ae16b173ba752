"""Running a check of `status` that, on a busy cluster, takes longer than a caller waits."""

import asyncio
import contextlib
import math
import time
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field

from msgspec.structs import replace

from medoid.api.operations import STILL_LOOKING, UNREAD, Health
from medoid.errors import Error

Check = Callable[[], Awaitable[Health]]

_LONGEST = 120.0  # seconds for one look
_STANDS_IN_FOR = 60.0  # seconds after its end


@dataclass
class _Look:
    basis: object
    task: asyncio.Task[Health] = field(init=False)
    began: float = field(default_factory=lambda: time.monotonic())  # a simulation replaces the clock
    ended: float = math.inf
    is_late: bool = False
    """A caller has had to go without it."""


class Looks:
    """No caller cancels a look, or under load each would start again and none would end."""

    def __init__(self, check: Check) -> None:
        self._check = check
        self._basis: object = None
        self._running: _Look | None = None
        self._late: _Look | None = None

    async def take(self, basis: object, patience: float) -> Health:
        """What a look finds that begins after this call, or else the last one that came too late.

        That stands in only while the `basis`, such as which processes answer, has stayed the same.
        """
        asked = time.monotonic()
        if basis != self._basis:
            self._basis = basis  # compared by identity from here on, so a change and its undoing count too
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(patience):
                while True:
                    look = self._running or self._start()
                    health = await asyncio.shield(look.task)
                    if look.began >= asked:
                        return health
        look.is_late, now = True, time.monotonic()
        if (late := self._late) and late.basis is self._basis and now - late.ended < _STANDS_IN_FOR:
            health = late.task.result()
            note = f"the cluster is slow, so part of this status is {now - late.began:.0f} s old"
            return replace(health, notes=[*health.notes, note])
        return Health(problems=[STILL_LOOKING], passing=[STILL_LOOKING])

    def _start(self) -> _Look:
        self._running = look = _Look(self._basis)
        look.task = asyncio.create_task(self._run(look))
        return look

    async def _run(self, look: _Look) -> Health:
        try:
            async with asyncio.timeout(_LONGEST):
                return await self._check()
        except (Error, TimeoutError) as error:
            return Health(problems=[f"{UNREAD}: {str(error) or 'it took too long'}"])
        finally:
            look.ended, self._running, self._late = time.monotonic(), None, look if look.is_late else None
