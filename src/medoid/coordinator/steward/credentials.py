"""Erasing the passwords and signed queries that release 0.1.0 stored with its imports.

Its backups may be restored, so this is never finished.
"""

import copy

from medoid.api.collections import hide_credentials
from medoid.catalog.data import IMPORTS
from medoid.catalog.etcd import Etcd


async def erase_credentials(store: Etcd) -> None:
    for stored in await IMPORTS.scan(store):
        hide_credentials(record := copy.copy(stored.record))
        if record != stored.record:
            await store.txn([IMPORTS.unchanged(stored)], [IMPORTS.put(stored.key, record)])
