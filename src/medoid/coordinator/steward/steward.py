"""Choosing the steward, and its rounds."""

import asyncio
import time

from medoid.api.operations import Health
from medoid.catalog import etcd
from medoid.catalog.clock import Clock
from medoid.catalog.tables import Table
from medoid.coordinator.context import Context
from medoid.coordinator.data.layouts import Layouts
from medoid.coordinator.data.replicas import Replicas
from medoid.net.loops import every

_STEWARD = Table("steward", str)
_LONGEST_TICK = 3.0  # a pause of the steward is not time in which the cluster ran


class Steward:
    def __init__(self, context: Context, clock: Clock, replicas: Replicas, layouts: Layouts) -> None:
        self._context = context
        self._clock = clock
        self._ticked = time.monotonic()
        self.elected = False

    async def run(self) -> None:
        await asyncio.gather(every(1, self._tick))

    async def health(self) -> Health:
        return Health()

    async def _tick(self) -> None:
        context, self.elected = self._context, self.elected
        seconds, self._ticked = time.monotonic() - self._ticked, time.monotonic()
        if not (lease := context.lease.id):
            return
        claim, read = _STEWARD.put("", context.config.name, lease), _STEWARD.read("")
        try:
            outcome = await context.etcd.txn([_STEWARD.absent("")], [claim, read], [read])
            self.elected = outcome.reads[0][0].lease == lease
        except etcd.Refused:  # the lease has run out
            self.elected = False
        if self.elected:
            await self._clock.advance(min(seconds, _LONGEST_TICK), context.config.request_ttl)
