"""etcd's history is kept for as long as a coordinator reads at one of its revisions."""

import contextlib
import time

from medoid.catalog.etcd import Etcd, LeaseEnded, Refused
from medoid.catalog.lease import Lease
from medoid.catalog.tables import InBackup, Table

TELL_EVERY = 5.0  # seconds; far less than history is kept in any case
_IN_USE_FOR = 20.0  # seconds after a revision's last read
# lease: the oldest revision that its coordinator reads at
_READING = Table("reading/", int, InBackup.DROPPED)


async def tell_what_is_read(store: Etcd, lease: Lease) -> None:
    long_ago = time.monotonic() - _IN_USE_FOR
    store.last_read = {revision: at for revision, at in store.last_read.items() if at > long_ago}
    if held := lease.id:
        oldest = min(store.last_read, default=0)
        op = _READING.put(str(held), oldest, held) if oldest else _READING.delete(str(held))
        with contextlib.suppress(LeaseEnded):
            await store.txn((), [op])


async def compact(store: Etcd, revision: int) -> None:
    """Drop the history before that revision, but for what is being read."""
    read_at = [stored.record for stored in await _READING.scan(store)]
    with contextlib.suppress(Refused):  # it has been dropped that far already
        await store.call("kv/compaction", {"revision": min([revision, *read_at])})
