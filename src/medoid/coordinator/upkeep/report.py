"""What the last survey found, in the catalog, so that any coordinator can tell it without asking a node."""

from collections.abc import Container, Mapping

import msgspec
from msgspec.structs import replace

from medoid.api.operations import Health
from medoid.catalog.etcd import Etcd
from medoid.catalog.layout import digest_of
from medoid.catalog.tables import InBackup, Table
from medoid.protocol.nodes import NodeInfo

_RENEW_AFTER, _LASTS = 30, 300  # seconds
_STALLED_AFTER = 1800


class _Report(msgspec.Struct, frozen=True, kw_only=True):
    at: int
    health: Health
    stalled: int
    """Files that have lacked a copy for longer than repair should take."""
    basis: str = ""


_REPORT = Table("survey-report", _Report, InBackup.REBUILT)


def basis_of(nodes: Mapping[str, NodeInfo], answering: Container[str]) -> str:
    """Stands for the disks that a survey has seen."""
    return digest_of([(name, node.disk, node.draining, name in answering) for name, node in nodes.items()])


class Reporter:
    def __init__(self, store: Etcd) -> None:
        self._etcd = store
        self._basis = ""
        self._short_since: dict[str, int] | None = None

    def forget(self) -> None:
        self._short_since = None

    def lasting(self, short: dict[str, int], now: int) -> dict[str, int]:
        """The files that lacked copies in the last round too. Others' may have been on their way."""
        before = dict.fromkeys(short, now) if self._short_since is None else self._short_since
        self._short_since = {name: before.get(name, now) for name in short}
        return {name: count for name, count in short.items() if name in before}

    async def publish(self, health: Health, now: int, basis: str) -> None:
        stalled = sum(now - since > _STALLED_AFTER for since in (self._short_since or {}).values())
        old = stored.record if (stored := await _REPORT.get(self._etcd, "")) else None
        health.losses = []  # they can be long, and the problems name them
        # A missing copy counts only in its second round, so the first with other disks says too little.
        basis, self._basis = basis * (basis == self._basis), basis
        new = _Report(at=now, health=health, stalled=stalled, basis=basis)
        if not (old and replace(old, at=now) == new and now - old.at < _RENEW_AFTER):
            await self._etcd.txn((), [_REPORT.put("", new)])

    async def last(self, now: int) -> Health:
        stored = await _REPORT.get(self._etcd, "")
        if stored is None or now - stored.record.at > _LASTS:
            return Health(problems=["No steward has surveyed the nodes lately."])
        return stored.record.health

    async def current(self, now: int, basis: str) -> Health | None:
        """The last report, and whether it still holds. None if it is old, or lacks the details of a loss."""
        stored = await _REPORT.get(self._etcd, "")
        if stored is None or now - stored.record.at > 3 * _RENEW_AFTER:
            return None
        if (health := stored.record.health).problems != health.passing:
            return None
        if stored.record.basis != basis:
            health.problems.append("Nodes have come or gone since the last survey, so copies may be missing.")
            health.passing.append(health.problems[-1])
        health.notes.append("with so many nodes, the copies are as the steward's last survey found them")
        return health

    async def stalled(self) -> list[str]:
        if not ((stored := await _REPORT.get(self._etcd, "")) and (count := stored.record.stalled)):
            return []
        return [
            f"Repair has not mended {count:,} files in {_STALLED_AFTER // 60} minutes: see the steward's log."
        ]
