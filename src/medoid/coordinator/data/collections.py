"""Creating, finding and dropping collections."""

import asyncio
import secrets
import time
from collections.abc import Awaitable, Callable, Sequence

from msgspec.structs import replace

from medoid.api.collections import CreateCollection
from medoid.catalog.backups import RESTORE, no_restore, none_unfinished
from medoid.catalog.clock import Clock
from medoid.catalog.data import (
    COLLECTIONS,
    DROPPED,
    HEADS,
    PINS,
    RESERVED,
    USED_NAMES,
    Collection,
    Dropped,
    Head,
    Relative,
    forgetting,
    in_the_way,
    name_bucket,
)
from medoid.catalog.etcd import Entry, Etcd, Op
from medoid.catalog.links import DECLARED, DECLARED_CHANGED, as_one, declared_for, with_links
from medoid.catalog.segment_names import OLD_SEGMENTS
from medoid.catalog.tables import Stored
from medoid.catalog.used_names import joined
from medoid.coordinator.data.imports.stages import drop_stray_stages
from medoid.coordinator.data.lineage import Lineage
from medoid.coordinator.data.quota import Quota, collection_bytes
from medoid.errors import BadRequest, Conflict, NotFound
from medoid.rows.attributes import merge_attributes
from medoid.rows.checks import check_schema
from medoid.rows.origins import unwritten
from medoid.rows.placement import SPLIT_AT, check_partitions, default_partitions
from medoid.rows.schema import AttributeType, Schema


class Collections:
    def __init__(self, store: Etcd, clock: Clock, quota: Quota) -> None:
        self._etcd = store
        self._clock = clock
        self._quota = quota
        self._knows_restore = False
        self.recent: dict[str, Stored[Collection]] = {}
        """As last read, for a transaction that compares the revision anyway."""

    def forget_all_but(self, uids: set[str]) -> None:
        self.recent = {name: stored for name, stored in self.recent.items() if stored.record.uid in uids}

    async def get(self, name: str, uid: str | None = None) -> Stored[Collection]:
        """With `uid`, only that collection, and never a later one of its name."""
        return (await self.get_with(name, uid, []))[0]

    async def get_with(
        self, name: str, uid: str | None, more: list[Op]
    ) -> tuple[Stored[Collection], list[list[Entry]]]:
        """And with more reads in the same trip."""
        found, restore, *reads = (
            await self._etcd.txn((), [COLLECTIONS.read(name), RESTORE.read(""), *more])
        ).reads
        # Half restored, it may have purged rows, and new files would bear the empty catalog's name.
        none_unfinished(progress := RESTORE.one(restore))
        if progress and not self._knows_restore:  # or a caller who has waited for it would get an old ticket
            await self._clock.refresh()
            self._knows_restore = True
        if (stored := COLLECTIONS.one(found)) is None or stored.record.stage_of:
            self.recent.pop(name, None)
            raise NotFound(f"there is no collection {name[:200]!r}")
        self.recent[name] = stored
        if uid not in (None, stored.record.uid):
            raise NotFound(
                f"collection {name!r} has been dropped, and the one that has its name now is another"
            )
        return stored, reads

    async def all(self) -> list[tuple[Collection, Head]]:
        """Less any that is dropped meanwhile."""
        found = [stored.record for stored in await COLLECTIONS.scan(self._etcd) if not stored.record.stage_of]
        heads = {stored.key: stored.record for stored in await HEADS.scan(self._etcd)}
        return [(each, heads[each.uid]) for each in found if each.uid in heads]

    async def create(
        self, request: CreateCollection, owner: str, parent_uid: str | None = None
    ) -> Collection:
        if request.annotates:
            return await self._annotate(request, request.annotates, parent_uid, owner)
        if request.placement_key >= 1 << 64:
            raise BadRequest("the placement key must be below 2**64")
        shape = Schema(
            dim=request.dim,
            id_type=request.id_type,
            vector_type=request.vector_type,
            attributes=dict(sorted(request.attributes.items())),
        )
        schema, partitions = unwritten(check_schema(shape)), request.partitions
        new = Collection(
            name=request.name,
            uid=secrets.token_hex(8),
            owner=owner,
            schema=schema,
            partitions=check_partitions(
                default_partitions(request.expected_rows or 0) if partitions is None else partitions
            ),
            split_at=request.split_at or (SPLIT_AT if partitions is None else None),
            placement_key=request.placement_key,
            created=time.time(),
            request_id=request.request_id or secrets.token_hex(8),
        )
        return await self.add(new)

    async def _annotate(
        self, request: CreateCollection, name: str, uid: str | None, owner: str
    ) -> Collection:
        own = {each: getattr(request, each) for each in ("name", "annotates", "attributes", "request_id")}
        if request != CreateCollection(**own):
            raise BadRequest(
                "an annotation has no vectors, and its type of ID and its placement are its parent's"
            )
        parent, request_id = (await self.get(name, uid)).record, request.request_id or secrets.token_hex(8)
        return await self.add(
            await self.draft_annotation(request.name, parent, owner, request_id, request.attributes)
        )

    async def draft_annotation(
        self,
        name: str,
        parent: Collection,
        owner: str,
        request_id: str,
        attributes: dict[str, AttributeType],
        matched_against: Sequence[Relative] = (),
    ) -> Collection:
        """For `add`."""
        if parent.annotates:
            raise BadRequest(f"{parent.name!r} is itself an annotation: annotate {parent.annotates.name!r}")
        head, columns = await HEADS.get(self._etcd, parent.uid), merge_attributes({}, attributes)
        return Collection(
            name=name,
            uid=secrets.token_hex(8),
            owner=owner,
            schema=unwritten(
                Schema(dim=0, id_type=parent.schema.id_type, attributes=dict(sorted(columns.items())))
            ),
            partitions=parent.partitions_of(head.record) if head else parent.partitions,
            split_at=parent.split_at,
            placement_key=parent.placement_key,
            created=time.time(),
            request_id=request_id,
            annotates=Relative.of(parent),
            matched_against=as_one(matched_against),
        )

    async def add(self, new: Collection) -> Collection:
        """Returns it, or the one that an earlier copy of its request has made."""
        owner, schema, name = new.owner, new.schema, new.name
        if not await COLLECTIONS.get(self._etcd, name):
            await self._quota.reserve(owner, catalog=collection_bytes(schema))
        while True:
            head, unrestored = Head(schema=schema), await no_restore(self._etcd)
            reserved, own = await RESERVED.get(self._etcd, name), new
            if reserved:
                own = replace(new, uid=reserved.record.uid).in_turn(reserved.record.turn)
            as_read = RESERVED.unchanged(reserved) if reserved else RESERVED.absent(name)
            outcome = await self._etcd.txn(
                [COLLECTIONS.absent(name), DROPPED.absent(f"{name}/{new.request_id}"), unrestored, as_read],
                [
                    COLLECTIONS.put(name, own),
                    HEADS.put(own.uid, head),
                    OLD_SEGMENTS.put(own.uid, []),
                    RESERVED.delete(name),
                ],
                [COLLECTIONS.read(name), RESERVED.read(name)],
            )
            if outcome.succeeded:
                return own
            if await no_restore(self._etcd) == unrestored and RESERVED.one(outcome.reads[1]) == reserved:
                break
        known = COLLECTIONS.one(outcome.reads[0])
        if known is None:
            raise Conflict(f"this request has created {new.name!r} before, and it has been dropped since")
        if _as_asked_for(known.record) != _as_asked_for(new):
            raise Conflict(f"collection {new.name!r} exists already")
        return known.record

    async def link(
        self,
        stored: Stored[Collection],
        name: str,
        uid: str | None,
        require_upgrade: Callable[[], Awaitable[None]],
    ) -> None:
        """Have an annotation's `nearest` count as that collection's IDs, beside any others."""
        if not stored.record.annotates:
            raise BadRequest(f"{stored.key!r} is no annotation")
        if not (other := (await Lineage.read(self._etcd)).relative(name, uid)):
            raise NotFound(f"there is no collection {name!r}")
        while True:
            new, known = with_links(stored.record, [other]), await declared_for(self._etcd, stored.record)
            if new == stored.record and other in known:
                return
            if new.least_format > 7:
                await require_upgrade()
            declared = list(dict.fromkeys([*known, other]))
            ops = [COLLECTIONS.put(stored.key, new), DECLARED.put(new.uid, declared)]
            await self._etcd.txn([COLLECTIONS.unchanged(stored)], [*ops, DECLARED_CHANGED.put("", True)])
            stored = await self.get(stored.key, new.uid)

    async def drop(self, collection: Collection, also: Sequence[Op] = ()) -> None:
        """Forget the collection. Its files are then garbage."""
        name, under = collection.name, collection.uid + "/"
        at = await self._clock.now()
        while (stored := await COLLECTIONS.get(self._etcd, name)) and stored.record.uid == collection.uid:
            dropped = Dropped(
                owner=collection.owner,
                at=at,
                uid=collection.uid,
                id_type=collection.schema.id_type,
                relatives=stored.record.relatives,
                made=stored.created,
            )
            mark = await USED_NAMES.get(self._etcd, bucket := name_bucket(name))
            as_read = USED_NAMES.unchanged(mark) if mark else USED_NAMES.absent(bucket)
            outcome = await self._etcd.txn(
                [COLLECTIONS.unchanged(stored), PINS.none_under(under), as_read],
                [
                    USED_NAMES.put(bucket, joined(mark.record if mark else None, name)),
                    DROPPED.put(f"{name}/{collection.request_id}", dropped),
                    *forgetting(collection),
                    *also,
                ],
                [PINS.read_under(under, limit=1)],
            )
            if outcome.succeeded:
                if stored.record.turn:  # in a task of its own, since the request has been answered
                    await asyncio.create_task(drop_stray_stages(self._etcd))
                return
            if pin := PINS.one(outcome.reads[0]):
                raise in_the_way(pin, repr(name))


def _as_asked_for(collection: Collection) -> tuple[object, ...]:
    """What two copies of one request agree on, however the collection has been written to in between."""
    schema, parent = collection.schema, collection.annotates and collection.annotates.uid
    return collection.request_id, collection.owner, schema.dim, schema.id_type, schema.vector_type, parent
