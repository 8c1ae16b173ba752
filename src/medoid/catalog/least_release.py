"""Keeping earlier releases out of a cluster whose data they may not be able to read.

An earlier coordinator cannot be told to stay out. So the records without which it can do no work are stored
in a format that it refuses by name: the clock, for any file or request; a driver, for any job; and the least
release itself, for any node's join.
"""

from medoid.catalog import etcd, records
from medoid.catalog.etcd import Compare, Etcd, Op
from medoid.catalog.tables import InBackup, Table
from medoid.protocol.release import LEAST_BESIDE, RELEASE

LEAST_RELEASE = Table("least-release", int, InBackup.REBUILT)
EARLIER_STEWARD = Table("steward", str, InBackup.REBUILT)
"""Release 0.3.0 does not stand for steward while this exists, nor 0.4.0 while it has a lease."""
_NO_DRIVER = "drivers/"  # of no job; but all drivers are read before any job is adopted
_FOR_EVER = 9_000_000_000  # seconds: the longest lease that etcd grants


async def shut_out_before(store: Etcd, release: int, when: list[Compare], also: list[Op]) -> None:
    """Make that release the least, in one step. Its number is that of its format too."""
    why = records.encode("kept from earlier releases", release)
    lease = int((await store.call("lease/grant", {"TTL": _FOR_EVER}))["ID"])
    writes = [
        etcd.put(LEAST_RELEASE.prefix, records.encode(release, release)),
        etcd.put(_NO_DRIVER, why),
        etcd.put(EARLIER_STEWARD.prefix, why, lease),
    ]
    if not (await store.txn(when, [*writes, *also])).succeeded:
        await store.call("kv/lease/revoke", {"ID": str(lease)})


def put_unreadable(key: str, record: object) -> Op:
    """In the format of the least release, so that no earlier coordinator can read it."""
    is_finished = etcd.holds(LEAST_RELEASE.prefix, records.encode(RELEASE, RELEASE))
    new, last = (etcd.put(key, records.encode(record, each)) for each in (RELEASE, LEAST_BESIDE))
    return etcd.only_if([is_finished], [new], [last])
