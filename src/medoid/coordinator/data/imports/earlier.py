"""The unfinished imports of releases up to 0.6.0, which wrote straight into their collections.

The upgrade abandons each.
"""

import logging

from medoid.api.collections import AUTOMATIC
from medoid.api.importing import files_in
from medoid.api.operations import some_of
from medoid.catalog.data import (
    COLLECTIONS,
    ID_CLAIMS,
    IMPORT_DELETES,
    IMPORTS,
    LEFT_IMPORTS,
    PARTS,
    PINS,
    REPEATS,
    SNAPSHOTS,
    Collection,
    Import,
    forgetting,
)
from medoid.catalog.etcd import Etcd, Op
from medoid.catalog.tables import Stored
from medoid.catalog.transfers import ABANDONED, KNOWN_FILES, Abandoned
from medoid.errors import Conflict, Unavailable
from medoid.readers.known import digest

log = logging.getLogger(__name__)


async def unfinished_earlier(store: Etcd, collection: Collection) -> list[Stored[Import]]:
    if collection.turn or not collection.imports:
        return []
    return [each for each in await IMPORTS.scan(store, collection.uid + "/") if not each.record.is_staged]


def is_save(collection: Collection, record: Import) -> bool:
    """Those releases created the annotation of a `--save-as` first."""
    return bool(collection.annotates) and record.fingerprint == collection.request_id


async def refuse_beside_save(store: Etcd, collection: Collection) -> None:
    """Before a write that would go with the annotation, or a snapshot that would pass for all of it."""
    found = await unfinished_earlier(store, collection) if collection.annotates else ()
    if any(is_save(collection, each.record) for each in found):
        raise Conflict(
            f"a job has saved only a part of {collection.name!r}: wait for it, or drop the annotation"
        )


async def refuse_purge_beside(store: Etcd, collection: Collection) -> None:
    """With no plan an import heeds no bar, so a late part could bring back what a higher one replaced."""
    for each in await unfinished_earlier(store, collection):
        if not (each.record.plan or is_save(collection, each.record)):
            raise Conflict(
                f"an earlier release began import {each.key.partition('/')[2]}, which may yet bring these "
                "rows back: finish or abandon that import, or finish the upgrade, and purge again"
            )


def mark_of(fingerprint: str) -> str:
    """Stands for an input, which may have no files."""
    return digest(["input", files_in(fingerprint)])


def abandoning(running: Stored[Import]) -> list[Op]:
    """Its rows stay. So do the marks of its files, to say whose rows it may have overwritten."""
    under = (table.delete_under(running.key + "/") for table in (PARTS, REPEATS, IMPORT_DELETES, ID_CLAIMS))
    return [
        IMPORTS.delete(running.key),
        *under,
        KNOWN_FILES.put(
            f"{running.key}/{ABANDONED}", Abandoned(bytes.fromhex(2 * mark_of(running.record.fingerprint)))
        ),
    ]


async def abandon_earlier(store: Etcd, collection: Collection) -> bool:
    """Once the upgrade is finished. False if the collection has no such import."""
    for each in (found := await unfinished_earlier(store, collection)):
        when, name = [IMPORTS.unchanged(each)], each.key.partition("/")[2]
        if is_save(collection, each.record) and await _is_untouched(store, collection):
            when.append(PINS.none_under(collection.uid + "/"))
            if (await store.txn(when, forgetting(collection))).succeeded:
                log.warning("%s is dropped, since a job had saved only a part of it", collection.name)
                break
            raise Unavailable(f"a job still reads {collection.name!r}, of which only a part was saved")
        if (
            await store.txn(when, [*abandoning(each), LEFT_IMPORTS.put(each.key, collection.name)])
        ).succeeded:
            log.warning("import %s into %s is abandoned, and its rows stay", name, collection.name)
    return bool(found)


async def abandon_all_earlier(store: Etcd) -> None:
    uids = {each.key.partition("/")[0] for each in await IMPORTS.scan(store) if not each.record.is_staged}
    for stored in await COLLECTIONS.scan(store) if uids else ():
        if stored.record.uid in uids:
            try:
                await abandon_earlier(store, stored.record)
            except Unavailable as error:
                log.warning("%s", error)


async def notes_of_earlier(store: Etcd) -> list[str]:
    """For `status`."""
    left = [f"{each.key.partition('/')[2]} into {each.record}" for each in await LEFT_IMPORTS.scan(store)]
    if not left:
        return []
    return [
        "an earlier release left imports unfinished, which cannot resume and keep their rows: "
        f"{some_of(left)}. To get all the rows of one, run `medoid imports abandon` on it, and import "
        "again. That also undoes what has since been done to its rows"
    ]


async def _is_untouched(store: Etcd, annotation: Collection) -> bool:
    """Release 0.5.0 let other imports into it, and let its snapshots be named."""
    snapshots = (each.record for each in await SNAPSHOTS.scan(store, annotation.uid + "/"))
    return annotation.imports == 1 and all(
        each.deleted or each.name.startswith(AUTOMATIC) for each in snapshots
    )
