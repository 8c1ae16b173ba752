"""For how long each unlisted copy has been seen. The catalog has a note of it, for the next steward."""

import hashlib
from collections import defaultdict
from collections.abc import Container, Iterable
from itertools import islice
from typing import NamedTuple

import msgspec

from medoid.catalog.clock import Clock
from medoid.catalog.etcd import Etcd
from medoid.catalog.tables import InBackup, Table
from medoid.net.loops import breathing

_DIGEST = 8  # bytes
_MOST_NOTED = 20_000  # the oldest; the others have their turn once those are deleted
_NOTE_EVERY = 2  # seconds


class _Cohort(msgspec.Struct, frozen=True):
    seen: int
    """By the cluster's clock. No stamp of theirs is later."""
    since: int | None
    """When their grace began. None until the floor has passed them, as they may be listed unobserved."""
    digests: bytes


class _Note(msgspec.Struct, frozen=True):
    catalog: str
    cohorts: list[_Cohort]


_NOTE = Table("unlisted", _Note, InBackup.REBUILT)


class _Grace(NamedTuple):
    seen: int
    since: int
    began: float
    """`since`, by this process's clock."""


class Graces:
    def __init__(self, store: Etcd, clock: Clock) -> None:
        self._etcd = store
        self._clock = clock
        self._running: dict[str, _Grace] | None = None
        self._noted: list[_Cohort] = []
        self._noted_at = -_NOTE_EVERY

    def forget(self) -> None:
        self._running, self._noted_at = None, -_NOTE_EVERY

    async def over(self, copies: Iterable[str], now: float, seconds: float) -> set[str]:
        """Given all the unlisted copies, those that have been so for that long."""
        await self._clock.refresh()
        clock, before = int(self._clock.time.now), self._running or {}
        inherited = await self._inherited(now) if self._running is None else {}
        new = _Grace(clock, clock + 1, now)
        self._running = {
            key: before.get(key) or (inherited.get(_digest(key), new) if inherited else new)
            async for key in breathing(copies)
        }
        return {key for key, grace in self._running.items() if now - grace.began >= seconds}

    async def note(self, floor: int, spared: Container[str]) -> None:
        """`floor` is that of the listing which lacked them. The `spared` are not waiting for their grace."""
        time = self._clock.time
        if time.now < self._noted_at + _NOTE_EVERY:
            return
        by_grace = defaultdict[_Grace, list[str]](list)
        async for key, grace in breathing((self._running or {}).items()):
            if key not in spared:
                by_grace[grace].append(key)
        digests = defaultdict[_Grace, list[bytes]](list)
        oldest = ((grace, key) for grace in sorted(by_grace) for key in by_grace[grace])
        async for grace, key in breathing(islice(oldest, _MOST_NOTED)):
            digests[grace].append(_digest(key))
        cohorts = [
            _Cohort(grace.seen, grace.since if floor > grace.seen else None, b"".join(sorted(its)))
            for grace, its in digests.items()
        ]
        if cohorts != self._noted:
            op = _NOTE.put("", _Note(time.catalog, cohorts)) if cohorts else _NOTE.delete("")
            await self._etcd.txn((), [op])
            self._noted, self._noted_at = cohorts, int(time.now)

    async def _inherited(self, now: float) -> dict[bytes, _Grace]:
        stored, time, found = await _NOTE.get(self._etcd, ""), self._clock.time, {}
        self._noted = stored.record.cohorts if stored else []
        for cohort in self._noted if stored and stored.record.catalog == time.catalog else ():
            since = int(time.now) + 1 if cohort.since is None else cohort.since
            grace = _Grace(cohort.seen, since, now - max(time.now - since, 0))
            for at in range(0, len(cohort.digests), _DIGEST):
                found[cohort.digests[at : at + _DIGEST]] = grace
        return found


def _digest(key: str) -> bytes:
    return hashlib.blake2b(key.encode(), digest_size=_DIGEST).digest()
