"""An unfinished import's record, and its stage: the hidden collection that takes its parts."""

from typing import NamedTuple

from msgspec.structs import replace

from medoid.api.collections import ImportInfo
from medoid.api.importing import NOT_WHOLE
from medoid.catalog.data import (
    COLLECTIONS,
    HEADS,
    IMPORT_ENDS,
    IMPORTS,
    LEFT_IMPORTS,
    PARTS,
    Collection,
    Head,
    Import,
    Receipt,
    Relative,
    forgetting,
)
from medoid.catalog.etcd import Compare, Etcd, Op
from medoid.catalog.segment_names import OLD_SEGMENTS, stage_uid
from medoid.catalog.tables import Stored
from medoid.catalog.transfers import KNOWN_FILES, PASSED_FILES
from medoid.coordinator.data.imports import claims
from medoid.errors import Conflict, NotFound, Unavailable
from medoid.rows.origins import unwritten
from medoid.storage.segment import STAGED

NAMED = "request:"
"""How the receipt of a part starts, if a request ID names its rows."""


class Open(NamedTuple):
    """An import that takes parts."""

    running: Stored[Import]
    stage: Stored[Collection]

    @property
    def under(self) -> str:
        """How the keys of its receipts start."""
        return f"{self.stage.record.uid}/{id_in(self.running)}/"


def import_id_of(collection_uid: str, record: Import) -> str:
    return f"{collection_uid[:6]}{record.tag}-{record.number}"


def id_in(running: Stored[Import]) -> str:
    return running.key.partition("/")[2]


def import_number(collection: Collection, import_id: str) -> int:
    prefix, _, number = import_id.partition("-")
    if not prefix.startswith(collection.uid[:6]) or not number.isdecimal() or len(number) > 6:
        raise no_such_import(collection, import_id)
    return int(number)


def key_of(collection: Collection, import_id: str) -> str:
    import_number(collection, import_id)  # refuses what is no ID
    return f"{collection.uid}/{import_id}"


def no_such_import(collection: Collection, import_id: str) -> NotFound:
    return NotFound(f"{collection.name!r} has no unfinished import {import_id[:64]!r}")


def name_taken(name: str) -> Conflict:
    return Conflict(f"collection {name!r} exists already: drop it, or give --save-as another name")


def updated_meanwhile(name: str) -> Conflict:
    return Conflict(f"another job has updated {name!r} meanwhile, so this one changed nothing")


def cannot_resume(name: str, import_id: str, why: str) -> Conflict:
    return Conflict(
        f"import {import_id} cannot be resumed: {why}. To write all its rows anew, also those that have been "
        f"changed, deleted or purged since, run `medoid imports abandon {name} {import_id}` and import again"
    )


def refuse_lost(collection: Collection, running: Stored[Import]) -> None:
    if running.record.lost_rows:
        why = (
            "writes are lost that it may have had to give way to, or too many IDs have been purged beside it"
        )
        raise cannot_resume(collection.name, id_in(running), why)


def stage_name(collection: Collection, import_id: str) -> str:
    """No user's collection can have it."""
    return f"{collection.name} (import {import_id})"


def new_stage(collection: Collection, partitions: int, running: Import) -> list[Op]:
    """It has the collection's schema, but learns the origins of the columns from its own rows."""
    stage = Collection(
        name=running.stage,
        uid=stage_uid(collection.uid),
        owner=collection.owner,
        schema=unwritten(collection.schema),
        partitions=partitions,
        split_at=collection.split_at,
        placement_key=collection.placement_key,
        created=running.started,
        request_id="",
        turn=running.number,
        stage_of=Relative.of(collection),
    )
    head = Head(schema=stage.schema, epoch=STAGED)
    return [COLLECTIONS.put(stage.name, stage), HEADS.put(stage.uid, head), OLD_SEGMENTS.put(stage.uid, [])]


async def stage_of(store: Etcd, running: Import) -> Stored[Collection] | None:
    """Also None after a restore, since no backup has it, and once it has lost a file."""
    return await COLLECTIONS.get(store, running.stage) if running.stage else None


async def still_open(store: Etcd, collection: Collection, import_id: str) -> Open:
    asked = IMPORTS.read(key_of(collection, import_id)), COLLECTIONS.read(stage_name(collection, import_id))
    found = (await store.txn((), asked)).reads
    running, stage = IMPORTS.one(found[0]), COLLECTIONS.one(found[1])
    if running and not running.record.is_staged:
        raise Unavailable(
            f"an earlier release began import {import_id}, and only its coordinators carry it on"
        )
    if not running and await LEFT_IMPORTS.get(store, key_of(collection, import_id)):
        raise cannot_resume(collection.name, import_id, "an upgrade has ended it")
    if not (running and running.record.stage):
        raise no_such_import(collection, import_id)
    refuse_lost(collection, running)
    if stage is None:
        raise Conflict(
            f"a restore or a loss has taken the rows that import {import_id} had staged: {NOT_WHOLE}"
        )
    return Open(running, stage)


async def parts_of(store: Etcd, under: str) -> dict[int, Stored[Receipt]]:
    return {int(each.key.removeprefix(under)): each for each in await PARTS.scan(store, under)}


def ending(running: Stored[Import], stage: Stored[Collection] | None) -> tuple[list[Compare], list[Op]]:
    """What both its commit and its discarding do."""
    ops = [IMPORTS.delete(running.key), *(forgetting(stage.record) if stage else [])]
    if running.record.stage and not running.record.creates:
        ops.append(IMPORT_ENDS.put(running.key.partition("/")[0] + "/", running.key))
    return [IMPORTS.unchanged(running)], ops


def discarding(running: Stored[Import], stage: Stored[Collection] | None) -> tuple[list[Compare], list[Op]]:
    """The transaction that ends an import, so that it never was."""
    (when, ops), claim = ending(running, stage), running.record.claim
    return when, [
        *ops,
        *(table.delete_under(running.key + "/") for table in (KNOWN_FILES, PASSED_FILES)),
        *(claims.forgetting(claim) if claim else []),
    ]


async def drop_stray_stages(store: Etcd) -> None:
    """Those of dropped collections."""
    stages = [each for each in await COLLECTIONS.scan(store) if each.record.stage_of]
    used = {each.record.stage for each in await IMPORTS.scan(store)} if stages else ()
    for stage in (each for each in stages if each.key not in used):
        await store.txn([COLLECTIONS.unchanged(stage)], forgetting(stage.record))


def info_of(
    collection: Collection, record: Import, parts: dict[int, Stored[Receipt]] | None = None
) -> ImportInfo:
    info = ImportInfo(
        import_id=import_id_of(collection.uid, record),
        collection=collection.name,
        fingerprint=record.fingerprint,
        source=record.source,
        started=record.started,
        rows=record.rows,
        replaced=record.replaced,
        gave_way=record.gave_way,
        deleted=record.deleted,
        plan=record.plan or None,
        superseded=record.superseded,
    )
    if parts is None:
        return info
    return replace(info, rows=sum(each.record.rows for each in parts.values()), parts=sorted(parts))
