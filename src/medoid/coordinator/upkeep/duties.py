"""Keeping the steward's duties apart: a failure stops no other, and one that lasts shows in `status`."""

import contextlib
import functools
from collections.abc import Awaitable, Callable, Iterable

import msgspec

from medoid.catalog.clock import Clock
from medoid.catalog.etcd import Etcd
from medoid.catalog.tables import InBackup, Table
from medoid.coordinator.upkeep.throttle import Step
from medoid.errors import Unavailable

_TOLD_AFTER = 120  # seconds
_NOTE_EVERY = 10


class _Streak(msgspec.Struct, frozen=True):
    first: int
    last: int
    steward: str


_FAILING = Table("failing-duties/", _Streak, InBackup.REBUILT)


async def each_by_itself(steps: Iterable[Step]) -> None:
    """Take every step in turn, and only then raise a failure, an unexpected one if there is any."""
    failures = []
    for step in steps:
        try:
            await step()
        except Exception as error:
            failures.append(error)
    if failures:
        raise min(failures, key=lambda error: isinstance(error, Unavailable))


class Failures:
    def __init__(self, store: Etcd, clock: Clock, name: str, is_elected: Callable[[], bool]) -> None:
        self._etcd = store
        self._clock = clock
        self._name = name
        self._is_elected = is_elected

    def watched(self, what: str, duty: Step) -> Callable[[], Awaitable[None]]:
        is_clear = False

        @functools.wraps(duty)
        async def run() -> None:
            nonlocal is_clear
            was_elected, was_clear, is_clear = self._is_elected(), is_clear, False
            try:
                await duty()
            except Exception:
                if was_elected:
                    with contextlib.suppress(Unavailable):
                        await self._note(what)
                raise
            if was_elected and not was_clear:
                await self._etcd.txn((), [_FAILING.delete(what)])
            is_clear = was_elected

        return run

    async def problems(self) -> list[str]:
        return [
            f"The steward has failed at {each.key} for {lasted // 60} minutes: "
            f"see the log of {each.record.steward}."
            for each in await _FAILING.scan(self._etcd)
            if (lasted := each.record.last - each.record.first) >= _TOLD_AFTER
        ]

    async def _note(self, what: str) -> None:
        now, known = await self._clock.now(), await _FAILING.get(self._etcd, what)
        if known is None or now - known.record.last >= _NOTE_EVERY:
            streak = _Streak(known.record.first if known else now, now, self._name)
            await self._etcd.txn((), [_FAILING.put(what, streak)])
