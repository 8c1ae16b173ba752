"""Which collection a change means, if its request gives only a name, and may have come late."""

from medoid.api import headers
from medoid.catalog.data import DROPPED, USED_NAMES, Collection, name_bucket
from medoid.catalog.etcd import Fenced
from medoid.catalog.tables import Stored
from medoid.catalog.used_names import was_used
from medoid.coordinator.data.plane import Data
from medoid.coordinator.http.routes import Call
from medoid.errors import Stale


async def collection_to_change(data: Data, call: Call, name: str, uid: str | None) -> Stored[Collection]:
    """Never one that has taken the name since the request was sent."""
    stored = await data.collections.get(name, uid)
    if uid is not None:
        return stored
    if call.fence:
        if stored.created > call.fence.as_of:
            raise Fenced(f"collection {name!r} is newer than the request")
        return stored
    asked = [USED_NAMES.read(name_bucket(name)), DROPPED.read_under(f"{name}/", limit=1)]
    used, dropped = (await data.context.etcd.txn((), asked)).reads
    if dropped or was_used(stored, USED_NAMES.one(used)):
        raise Stale(
            f"an earlier collection may have been named {name!r}, and this request may have been meant for "
            f"it: to change the present one, send the header {headers.COLLECTION} with the uid that "
            f"GET /v1/collections/{name} shows"
        )
    return stored
