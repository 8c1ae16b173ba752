"""Counting what each team uses, for Prometheus and for `medoid usage`.

Each coordinator keeps its own sums for each day, and writes them whole, so a write may be repeated.
"""

import asyncio
import secrets
import time
from collections import defaultdict
from typing import ClassVar

import msgspec
import prometheus_client

from medoid.api.usage import MOST_DAYS, TeamUsage
from medoid.catalog import coordinators, etcd
from medoid.catalog.tables import InBackup, Table
from medoid.catalog.turns import Turns
from medoid.catalog.usage import LEDGER
from medoid.coordinator.context import Context
from medoid.net.wire import Rpc

RECORD_EVERY = 5.0  # seconds; a coordinator that dies takes that much with it
RECORD_USAGE = Rpc("record-usage", type(None), type(None))
_METRICS = {
    name: prometheus_client.Counter(f"medoid_team_{name}", "As in `medoid usage`.", ["team"])
    for name in TeamUsage.__struct_fields__
    if name not in ("team", "bytes_stored")
}
_Sums = dict[str, dict[str, int | float]]  # by team, and by field of TeamUsage


class _Day(msgspec.Struct):
    least_format: ClassVar[int] = 5

    teams: _Sums


_USAGE = Table("usage/", _Day, InBackup.DROPPED)  # day/process


def _day(ago: float = 0) -> str:
    return time.strftime("%Y-%m-%d", time.gmtime(max(0, time.time() - ago * 86_400)))


def _add(sums: _Sums, team: str, amounts: dict[str, float]) -> None:
    own = sums.setdefault(team, {})
    for name, amount in amounts.items():
        own[name] = own.get(name, 0) + amount


class Usage:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._process = secrets.token_hex(6)
        self._days = defaultdict[str, _Sums](dict)
        self._changed: set[str] = set()
        self._recording = Turns()

    def add(self, team: str, **amounts: float) -> None:
        _add(self._days[day := _day()], team, amounts)
        self._changed.add(day)
        for name, amount in amounts.items():
            _METRICS[name].labels(team).inc(max(0, amount))

    async def record(self, *_: object) -> None:
        async with self._recording:
            while self._changed:
                store, key = self._context.etcd, f"{(day := self._changed.pop())}/{self._process}"
                # Not all that are older, or one wrong clock would take the whole history.
                old = (_USAGE.prefix + _day(ago) for ago in (2 * MOST_DAYS, MOST_DAYS))
                writes = [_USAGE.put(key, _Day(self._days[day])), etcd.delete_between(*old)]
                try:
                    if not (
                        await store.txn([_USAGE.not_written_after(key, store.revision)], writes)
                    ).succeeded:
                        self._changed.add(day)
                except BaseException:
                    self._changed.add(day)
                    raise

    async def since(self, days: float) -> list[TeamUsage]:
        store, peers = self._context.etcd, self._context.peers
        known = await coordinators.list_all(store)
        calls = (peers.call(each.url, RECORD_USAGE, None, timeout=5) for each in known)
        await asyncio.gather(self.record(), *calls, return_exceptions=True)
        recorded, ledger = await asyncio.gather(_USAGE.scan(store), LEDGER.get(store, ""))
        sums, first = _Sums(), _day(days)
        for stored in recorded:
            for team, amounts in stored.record.teams.items() if stored.key >= first else ():
                _add(sums, team, amounts)
        for held in ledger.record.held.values() if ledger else ():
            for team, size in held.items():
                _add(sums, team, {"bytes_stored": size})
        return [msgspec.convert({"team": team, **sums[team]}, TeamUsage) for team in sorted(sums) if team]
