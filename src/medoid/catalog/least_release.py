"""Keeping earlier releases out of a cluster whose files they may not be able to read.

A coordinator of 0.3.0 does not look for the least release. So the records without which it can do no work are
stored in a format that it refuses by name.
"""

from medoid.catalog import etcd, records
from medoid.catalog.etcd import Op
from medoid.catalog.tables import Table

LEAST_RELEASE = Table("least-release", int)  # as in `coordinator.upgrade`
EARLIER_STEWARD = Table("steward", str)
"""Where releases up to 0.3.0 choose their steward. With no lease it is nobody's, and never free again."""
_NO_DRIVER = "drivers/"  # of no job; but all drivers are read before any job is adopted
_FORMAT = 4


def put_unreadable(key: str, record: object) -> Op:
    """Once there is a least release, earlier coordinators can neither read this, nor take up any duty."""
    why = records.encode("kept from releases before 0.4.0", _FORMAT)
    duties = [etcd.put(EARLIER_STEWARD.prefix, why), etcd.put(_NO_DRIVER, why)]
    return etcd.only_if(
        [LEAST_RELEASE.exists("")],
        [
            etcd.put(key, records.encode(record, _FORMAT)),
            etcd.only_if([etcd.at_revision(_NO_DRIVER, 0)], duties),
        ],
        [etcd.put(key, records.encode(record))],
    )
