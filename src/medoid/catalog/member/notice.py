"""Telling the coordinators that a member is about to stall, so that they call another meanwhile.

It only saves them a time-out. So a keeper that cannot give notice goes on without.
"""

import asyncio
import contextlib
from typing import Self

from medoid.catalog.etcd import Etcd
from medoid.catalog.tables import InBackup, Table
from medoid.errors import Error
from medoid.net.addresses import Address

BUSY = Table("etcd-busy", Address, InBackup.DROPPED)  # leased to the one keeper that may stall members now
_LASTS = 120  # seconds, if that keeper dies
_AHEAD = 1.5  # coordinators look every second


class Notices:
    def __init__(self, store: Etcd) -> None:
        self._etcd = store
        self._lease = 0

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        if self._lease:
            with contextlib.suppress(Error):
                await self._etcd.call("kv/lease/revoke", {"ID": str(self._lease)}, patience=1)

    async def give(self, member: Address) -> None:
        """Wait for any other keeper to finish. The notice stands until the next, or the block's end."""
        with contextlib.suppress(Error):
            self._lease = self._lease or int((await self._etcd.call("lease/grant", {"TTL": _LASTS}))["ID"])
            put, read = BUSY.put("", member, self._lease), BUSY.read("")
            claim = [BUSY.absent("")], [put, read], [read]
            while (await self._etcd.txn(*claim)).reads[0][0].lease != self._lease:
                await asyncio.sleep(_AHEAD)
            await self._etcd.txn((), [put])
            await asyncio.sleep(_AHEAD)
