"""How the parts of imports make way for a purge that is starting."""

import asyncio
from time import monotonic

from medoid.catalog.etcd import Etcd
from medoid.catalog.tables import InBackup, Table
from medoid.errors import Unavailable

# uid/purge/lease, until its commit is made or given up
STARTING = Table("starting-purges/", str, InBackup.DROPPED)
_PARTS_WAIT = 10.0  # seconds for purges that came after the part, or they could starve it


class CheckOutdated(Unavailable):
    """A write was not made, since what else its transaction was to compare has changed."""


async def let_purges_start(store: Etcd, uid: str) -> None:
    """Call it before a part is committed, which makes them start again. Or an import would starve them."""
    deadline = monotonic() + _PARTS_WAIT
    claims = earlier = {claim.key for claim in await STARTING.scan(store, uid + "/")}
    while claims & earlier or (claims and monotonic() < deadline):
        await asyncio.sleep(0.1)
        claims = {claim.key for claim in await STARTING.scan(store, uid + "/")}
