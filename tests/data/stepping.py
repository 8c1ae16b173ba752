"""A steward that runs in the test's own process, and only when it is told to."""

import asyncio
import contextlib
from unittest import mock

from medoid.catalog.backups import is_being_restored
from medoid.catalog.lease import RENEW_EVERY
from medoid.catalog.purges import PURGES
from medoid.coordinator.steward import garbage, steward
from medoid.errors import NotFound
from medoid.net.loops import every, running
from tests.data.helpers import coordinator

_MOST_ROUNDS = 60


class Stepper:
    """Each call is another steward's, with no memory. Garbage gets no grace."""

    def __init__(self, cluster):
        self._cluster = cluster

    def take_over(self):
        async def claim():
            async with self._cluster.etcd() as store:
                earlier = await steward.STEWARD.get(store, "")
                await store.txn((), [steward.STEWARD.put("", "test")])
                return earlier and earlier.record

        if asyncio.run(claim()) != "test":  # the real one may be in the middle of a round
            self._cluster.kill("coordinator")
            self._cluster.up()

    def hand_back(self):
        async def resign():
            async with self._cluster.etcd() as store:
                await store.txn((), [steward.STEWARD.delete("")])

        self._cluster.kill("coordinator")
        asyncio.run(resign())

    @contextlib.asynccontextmanager
    async def steward(self):
        with mock.patch.object(garbage, "_GRACE", 0), mock.patch.object(steward, "_rest_since", lambda *_: 0):
            async with coordinator(self._cluster) as data, contextlib.AsyncExitStack() as stack:
                await data.clock.refresh()
                await (lease := data.context.lease).renew()  # to seal
                await stack.enter_async_context(running(every(RENEW_EVERY, lease.renew)))
                with contextlib.suppress(NotFound):
                    store = data.context.etcd
                    for stored in [] if await is_being_restored(store) else await PURGES.scan(store):
                        await data.sealer.seal(
                            (await data.collections.get(stored.record.info.collection)).record
                        )
                acting = steward.Steward(data)
                acting.elected = True
                yield data, acting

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
