"""An annotation that a `--save-as` has begun and not finished. The next one may replace it."""

from medoid.catalog.data import IMPORTS, Collection, Import
from medoid.catalog.etcd import Etcd
from medoid.errors import Conflict


async def unfinished_save(store: Etcd, collection: Collection) -> Import | None:
    """It is made with the collection, so once there is none, there never is again."""
    may_be = collection.annotates and collection.imports
    imports = await IMPORTS.scan(store, collection.uid + "/") if may_be else []
    return next((each.record for each in imports if each.record.fingerprint == collection.request_id), None)


async def refuse_half_saved(store: Etcd, collection: Collection) -> None:
    """Before anything is acknowledged that would go with it, or a job takes its entries for all."""
    if await unfinished_save(store, collection):
        raise Conflict(
            f"a job has saved only a part of {collection.name!r}, which is unfinished: wait for that job, "
            "run it again, or drop the annotation"
        )
