"""Which collection a change means, if its request gives only a name, and may have come late."""

import asyncio

from medoid.api import headers
from medoid.api.collections import Write
from medoid.catalog.after_restore import AFTER_RESTORE
from medoid.catalog.data import DROPPED, IMPORT_ENDS, USED_NAMES, Collection, name_bucket
from medoid.catalog.etcd import Fenced
from medoid.catalog.tables import Stored
from medoid.catalog.used_names import was_used
from medoid.coordinator.data.plane import Data
from medoid.coordinator.data.writes.write_leader import LAST_WRITES
from medoid.coordinator.http.routes import Call
from medoid.errors import Stale


async def collection_to_change(data: Data, call: Call, name: str, uid: str | None) -> Stored[Collection]:
    """Never one that has taken the name since the request was sent."""
    if call.fence or (uid is not None and not is_untimed(call)):
        stored = await data.collections.get(name, uid)
        if call.fence and uid is None and stored.created > call.fence.as_of:
            raise Fenced(f"collection {name!r} is newer than the request")
        return stored
    asked = [USED_NAMES.read(name_bucket(name)), DROPPED.read_under(f"{name}/", 1), AFTER_RESTORE.read("")]
    stored, past = await asyncio.gather(data.collections.get(name, uid), data.context.etcd.txn((), asked))
    if past.revision < stored.created:
        past = await data.context.etcd.txn((), asked)
    used, dropped, restore = past.reads
    window = AFTER_RESTORE.one(restore)
    is_after_restore = window is not None and stored.created > window.created  # no backup knew all names
    if uid is None and (dropped or is_after_restore or was_used(stored, USED_NAMES.one(used))):
        raise Stale(
            f"an earlier collection may have been named {name!r}, and this request may have been meant for "
            f"it: to change the present one, send the header {headers.COLLECTION} with the uid that "
            f"GET /v1/collections/{name} shows"
        )
    if window and window.record.lacks_receipts and not is_after_restore and is_untimed(call):
        raise Stale(
            "the catalog has just been restored from a backup that does not say whether it has this write: "
            f"if it is still wanted, send it with the ticket that GET /v1/collections/{name} shows"
        )
    return stored


async def mean_as_it_was(data: Data, call: Call, uid: str) -> None:
    """For a change of all of a collection's rows, which is not made if one is newer than the request."""
    if call.fence:
        name = f"{call.request.method} {call.request.path}"
        await data.intake.overtaking.refuse_if_written(uid, name, call.fence.as_of)
        for table in LAST_WRITES, IMPORT_ENDS:
            call.means(f"{table.prefix}{uid}/")


def is_untimed(call: Call) -> bool:
    """Whether only a receipt can tell this write from its retry."""
    if not isinstance(write := call.query, Write):
        return False
    return bool(write.request_id) and write.ticket is None and not write.import_id
