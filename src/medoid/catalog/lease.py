"""A coordinator's lease. Keys put with it vanish when the coordinator does.

A lease only says who should do a piece of work. It never makes a write safe: compare revisions for that.
"""

import asyncio
import threading
import time

from medoid.catalog.etcd import Etcd
from medoid.net.loops import every, running
from medoid.net.peers import open_session
from medoid.net.security import Security

TTL = 2  # the least that etcd grants
RENEW_EVERY = 0.4
_HUNG_AFTER = 30.0  # seconds for which the event loop may stand still and still count as busy
_USELESS_AFTER = 10.0  # seconds without a transaction, which takes two members, where a lease takes one


class Lease:
    def __init__(self, etcd: Etcd) -> None:
        self._etcd = etcd
        self._loop_seen = time.monotonic()
        self.id = 0
        """Changes when the lease ran out and was replaced; 0 until it is first granted."""

    async def keep(self, security: Security) -> None:
        """Renew it from a thread with its own loop and connection, so that no other work can delay that."""
        stop = threading.Event()
        threading.Thread(target=lambda: asyncio.run(self._renew_until(stop, security)), daemon=True).start()
        try:
            while True:
                self._loop_seen = time.monotonic()
                await asyncio.sleep(RENEW_EVERY)
        finally:
            stop.set()

    async def _renew_until(self, stop: threading.Event, security: Security) -> None:
        async def renew_lease() -> None:
            if time.monotonic() - self._loop_seen < _HUNG_AFTER and self._etcd.failing_for < _USELESS_AFTER:
                own.urls = self._etcd.urls
                await self.renew(own)

        async with open_session(security) as session:
            own = Etcd(self._etcd.urls, session)
            async with running(every(RENEW_EVERY, renew_lease)):
                while not stop.is_set():
                    await asyncio.sleep(RENEW_EVERY)

    async def renew(self, through: Etcd | None = None) -> None:
        etcd = through or self._etcd
        if self.id:
            reply = await etcd.call("lease/keepalive", {"ID": str(self.id)})
            if reply["result"].get("TTL"):  # a lease that has run out is answered without one
                return
        self.id = int((await etcd.call("lease/grant", {"TTL": TTL}))["ID"])
