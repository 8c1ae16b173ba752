"""A steward that runs in the test's own process, and only when it is told to.

    steward = Stepper(cluster).take_over()  # or the fixture `steward`
    steward.run_until(lambda: not client.jobs(), within=60, what="the jobs to expire")

Graces and lifetimes then pass as fast as the rounds go, and a busy machine does not make them pass.
"""

import asyncio
import contextlib
import sys
import time
from types import SimpleNamespace
from unittest import mock

from medoid.catalog.backups import is_being_restored
from medoid.catalog.purges import PURGES
from medoid.coordinator import steward
from medoid.coordinator.upkeep import garbage
from medoid.errors import NotFound, Unavailable
from tests.data.helpers import coordinator
from tests.support.leases import lease_held

_MOST_ROUNDS = 60
_STEP = 3  # seconds from round to round; the longest tick of a live steward


class Stepper:
    """Each call is another steward's, with no memory. Garbage gets no grace, except in `run_until`."""

    def __init__(self, cluster):
        self._cluster = cluster
        self.seconds = 0
        """That have passed in `run_until`."""

    def take_over(self):
        async def claim():
            async with self._cluster.etcd() as store:
                earlier = await steward.STEWARD.get(store, "")
                await store.txn((), [steward.STEWARD.put("", "test")])
                return earlier and earlier.record

        if asyncio.run(claim()) != "test":  # the real one may be in the middle of a round
            self._cluster.kill("coordinator")
            self._cluster.up()
        return self

    def hand_back(self):
        async def resign():
            async with self._cluster.etcd() as store:
                await store.txn((), [steward.STEWARD.delete("")])

        self._cluster.kill("coordinator")
        asyncio.run(resign())

    @contextlib.asynccontextmanager
    async def steward(self, grace=0):
        with (
            mock.patch.object(garbage, "_GRACE", grace),
            mock.patch.object(steward, "_rest_since", lambda *_: 0),
        ):
            retention = self._cluster.layout.retention
            async with coordinator(self._cluster, **retention) as data, lease_held(data):
                await data.clock.refresh()
                with contextlib.suppress(NotFound, Unavailable):
                    store = data.context.etcd
                    for stored in [] if await is_being_restored(store) else await PURGES.scan(store):
                        await data.sealer.seal(
                            (await data.collections.get(stored.record.info.collection)).record
                        )
                acting = steward.Steward(data)
                acting.elected = True
                yield data, acting

    def run_until(self, condition, within=60, what="the condition"):
        """Seal and do every duty, round after round, until `condition()` is true. Returns its value.

        `within` is in the steward's seconds. So do not wait here for what a node or a lease does by itself.
        """

        async def run():
            with _stopped_time() as let_pass:
                async with self.steward(garbage._GRACE) as (data, acting):
                    for _ in range(within // _STEP):
                        if value := await asyncio.to_thread(condition):
                            return value
                        let_pass(_STEP)
                        self.seconds += _STEP
                        await data.clock.advance(_STEP, data.context.config.request_ttl)
                        await data.clock.refresh()
                        await data.sealer.seal_what_is_due()
                        await asyncio.gather(*data.sealer._steps.values(), return_exceptions=True)
                        for _, duty in acting.duties():
                            acting.elected = True
                            with contextlib.suppress(Unavailable):
                                await duty()

        value = asyncio.run(run()) or condition()
        assert value, f"gave up waiting for {what}, after {within} of the steward's seconds"
        return value

    def do(self, *rounds):
        """Such as "purge", "compact" and "mend", which also collects garbage."""

        async def run():
            async with self.steward() as (_, acting):
                for name in rounds:
                    await getattr(acting, f"_{name}")()

        asyncio.run(run())

    def until(self, *states, watch=None):
        """Go on until each unfinished purge is in one of the states. `watch` first gets the etcd client."""

        async def run():
            async with self.steward() as (data, acting):
                if watch:
                    watch(data.context.etcd)
                for _ in range(_MOST_ROUNDS):
                    infos = [stored.record.info for stored in await PURGES.scan(data.context.etcd)]
                    if all(info.state in states for info in infos):
                        return
                    if any(info.state != "erasing" for info in infos):
                        await data.clock.advance(4, 3600)
                        await data.clock.refresh()
                        await acting._mend()
                    await acting._purge()
                raise AssertionError(f"still unfinished: {infos}")

        asyncio.run(run())


@contextlib.contextmanager
def _stopped_time():
    """In the steward's modules, `time.monotonic` moves only by the function that this gives."""
    now = time.monotonic()
    stand_in = SimpleNamespace(**vars(time) | {"monotonic": lambda: now})

    def let_pass(seconds):
        nonlocal now
        now += seconds

    with contextlib.ExitStack() as stack:
        for name, module in list(sys.modules.items()):
            if name.startswith(steward.__package__) and vars(module).get("time") is time:
                stack.enter_context(mock.patch.object(module, "time", stand_in))
        yield let_pass


async def tick(data, seconds):
    await data.clock.advance(seconds, 3600)
    await data.clock.refresh()


async def left_on(acting, node):
    (gauge,) = [each for each in (await acting.health()).gauges if each.labels.get("node") == node]
    return gauge.value
