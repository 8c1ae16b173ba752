"""A coordinator's lease. Keys put with it vanish when the coordinator does.

A lease only says who should do a piece of work. It never makes a write safe: compare revisions for that.
"""

from medoid.catalog.etcd import Etcd

TTL = 3
RENEW_EVERY = 0.5


class Lease:
    def __init__(self, etcd: Etcd) -> None:
        self._etcd = etcd
        self.id = 0
        """Changes when the lease ran out and was replaced; 0 until the first `renew`."""

    async def renew(self) -> None:
        if self.id:
            reply = await self._etcd.call("lease/keepalive", {"ID": str(self.id)})
            if reply["result"].get("TTL"):  # a lease that has run out is answered without one
                return
        self.id = int((await self._etcd.call("lease/grant", {"TTL": TTL}))["ID"])
