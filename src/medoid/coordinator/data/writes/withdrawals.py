"""A purge's delete in an annotation: an epoch with tombstones for the live entries that name its rows.

It follows every write that was committed before the purge, and precedes all others. So the annotation's
epochs tell which versions the purge erases, just as those of the purged collection do. The tombstones keep
the turns of their entries, and so keep out no other imports than those did.
"""

import math
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import pyarrow as pa
from msgspec.structs import replace

from medoid.api.collections import MAX_DELETE
from medoid.catalog.clock import Clock
from medoid.catalog.data import BLOBS, COLLECTIONS, HEADS, Batch, Collection, Head
from medoid.catalog.etcd import Compare, Op
from medoid.catalog.layout import Layout
from medoid.catalog.links import columns_reached, each_link
from medoid.catalog.purges import PURGES, Purge, ids_name
from medoid.catalog.tables import Stored
from medoid.coordinator import upgrade
from medoid.coordinator.context import Context
from medoid.coordinator.data.imports.grafting import Grafter, Sealed
from medoid.coordinator.data.layouts import Layouts
from medoid.coordinator.data.lineage import Lineage
from medoid.coordinator.data.replicas.files import Replicas
from medoid.errors import Unavailable
from medoid.rows.annotating import bare_columns
from medoid.rows.ipc import decode_table, encode_table
from medoid.rows.schema import ID
from medoid.storage.segment import STAGED


class Withdrawal(NamedTuple):
    purge: Stored[Purge]
    columns: list[str]

    @property
    def marks(self) -> list[str]:
        return [mark_for(self.purge.key, column) for column in self.columns]


def mark_for(purge: str, column: str) -> str:
    """Its key in `Head.withdrawn`."""
    return f"{purge}/{column}"


def withdrawn_after(part: Purge, marks: Mapping[str, int]) -> int | None:
    """For a purge of entries, the last epoch before a head with these marks had them withdrawn, if it has."""
    keys = [mark_for(part.part_of, column) for column in part.columns or [ID]]
    return max(marks[key] for key in keys) if marks.keys() >= set(keys) else None


def _first_few(due: list[Withdrawal], before: float) -> list[Withdrawal]:
    """Those from before that revision which can share one scan of the annotation."""
    found, ids = due[:1], due[0].purge.record.info.ids
    for each in due[1:]:
        is_alike = (each.purge.record.uid, each.columns) == (due[0].purge.record.uid, due[0].columns)
        ids += each.purge.record.info.ids
        if not is_alike or each.purge.record.withdraws or each.purge.created > before or ids > MAX_DELETE:
            break
        found.append(each)
    return found


class Withdrawals:
    def __init__(self, context: Context, clock: Clock, replicas: Replicas, layouts: Layouts) -> None:
        self._context = context
        self._etcd = context.etcd
        self._clock = clock
        self._replicas = replicas
        self._layouts = layouts
        self._grafter = Grafter(context, clock, replicas)

    async def reaching(self, annotation: Collection) -> list[Withdrawal]:
        """For each purge that is erasing and reaches it, in their order."""
        if not annotation.annotates:
            return []
        erasing = [each for each in await PURGES.scan(self._etcd) if each.record.info.state == "erasing"]
        if not (erasing and await upgrade.is_finished(self._context, to=8)):
            return []
        now = await COLLECTIONS.get(self._etcd, annotation.name)  # it may have been linked since
        links = list(
            each_link((now.record if now and now.record.uid == annotation.uid else annotation).links)
        )
        found, lineage = [], None
        for stored in sorted(erasing, key=lambda each: each.created):
            purge = stored.record
            if purge.withdraws and purge.uid == annotation.uid and not purge.bounded:
                found.append(Withdrawal(stored, purge.columns or [ID]))
            elif not purge.part_of and any(its.name == purge.info.collection for _, its in links):
                lineage = lineage or await Lineage.read(self._etcd)
                aim = lineage.aim_of(purge, stored.created)
                if columns := columns_reached(links, aim):
                    found.append(Withdrawal(stored, columns))
        return found

    async def due(self, collection: Collection, head: Head) -> list[Withdrawal]:
        """Those that have yet to be made."""
        found = []
        for purge, columns in await self.reaching(collection):
            lacking = [name for name in columns if mark_for(purge.key, name) not in head.withdrawn]
            if lacking and collection.uid not in purge.record.followed:
                found.append(Withdrawal(purge, lacking))
        return found

    async def ids_of(self, purge: Stored[Purge]) -> pa.Table | None:
        """None if it has ended."""
        blob = await BLOBS.get(self._etcd, ids_name(purge.key))
        return blob and decode_table(await self._replicas.read(blob.record)).select([ID])

    async def make(
        self,
        annotation: Collection,
        due: list[Withdrawal],
        head: Stored[Head],
        later: Sequence[Stored[Batch]],
    ) -> None:
        """The first few, as the epoch after `head` unless another comes first. The `later` batches wait."""
        due = _first_few(due, later[0].created if later else math.inf)
        if not (lists := [ids for each in due if (ids := await self.ids_of(each.purge))]):
            raise Unavailable("a purge has ended meanwhile")
        epoch, purges = head.record.epoch, await PURGES.scan(self._etcd)
        when, ops, marks = list[Compare](), list[Op](), dict[str, int]()
        for one in due:
            if one.purge.record.withdraws:
                when.append(PURGES.unchanged(one.purge))
                ops.append(PURGES.put(one.purge.key, replace(one.purge.record, through=epoch, bounded=True)))
            else:
                marks |= dict.fromkeys(one.marks, epoch)
        for each in (each for each in purges if later and each.created == later[0].created):
            when.append(PURGES.unchanged(each))  # its delete may have been about to start this epoch
            ops.append(PURGES.put(each.key, replace(each.record, bounded=False)))
        unfinished = {each.key for each in purges}

        def marked(new: Head) -> Head:
            earlier = {key: at for key, at in new.withdrawn.items() if key.rpartition("/")[0] in unfinished}
            return replace(new, withdrawn=marks | earlier)

        if not head.record.layout:
            await self._etcd.txn(
                [HEADS.unchanged(head), *when], [HEADS.put(head.key, marked(head.record)), *ops]
            )
            return
        own = Sealed(head.record, await self._layouts.load(annotation.uid, head.record))
        nothing = Sealed(Head(schema=annotation.schema, epoch=STAGED), own.layout.emptied())
        async with self._clock.stamp() as stamp:
            columns, bulk = due[0].columns, [encode_table(pa.concat_tables(lists))]
            graft = await self._grafter.prepare(
                annotation, 0, own, nothing, stamp, columns=columns, bulk=bulk
            )
            # The rows of these entries may still be there, and then have no verdict.
            by_value = head.record.schema.attributes.keys() & bare_columns(columns)
            if by_value and any(each.ended for each in graft.patches):
                stored = await COLLECTIONS.get(self._etcd, annotation.name)
                if stored and stored.record.uid == annotation.uid and (judged := stored.record.judged):
                    thinned = judged if judged.is_thinned else judged.thinned(graft.epoch)
                    when.append(COLLECTIONS.unchanged(stored))
                    ops.append(COLLECTIONS.put(stored.key, replace(stored.record, judged=thinned)))

            def change(now: Head, layout: Layout) -> tuple[Head, Layout] | None:
                if now.epoch != epoch or not (new := graft.onto(Sealed(now, layout), nothing.layout)):
                    return None
                splits = now.splits + new.layout.partitions.bit_length() - layout.partitions.bit_length()
                return marked(replace(new.head, splits=splits)), new.layout

            if await self._layouts.update(annotation, change, stamp, only_if=when, also=ops):
                return
        await self._clock.refresh()
        if (await self._layouts.head(annotation)).record.epoch == epoch:
            raise Unavailable(f"a purge has yet to reach {annotation.name!r}, whose files keep changing")
