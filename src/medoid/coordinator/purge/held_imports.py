"""A purge's way to the unfinished imports in backups, which keep their turns through a restore.

Such a backup need not have any of the rows. Its mend gets the bars that the purge leaves in the catalog.
"""

import asyncio
from typing import NamedTuple

import pyarrow as pa
from msgspec.structs import replace

from medoid.catalog.data import COLLECTIONS
from medoid.catalog.etcd import Etcd
from medoid.catalog.purges import BAR_KIND, Purge
from medoid.catalog.tables import Stored
from medoid.coordinator.data.imports.bars import as_barred, bars_for
from medoid.coordinator.data.lineage import Lineage
from medoid.coordinator.data.plane import Data
from medoid.coordinator.purge.rewriting import mending
from medoid.coordinator.upkeep.held import Held
from medoid.errors import Unavailable
from medoid.rows.annotating import REPRESENTATIVE
from medoid.rows.schema import ID
from medoid.storage.barred import digests_of


class Unbarred(NamedTuple):
    held: Held
    bars: dict[str, tuple[str, ...]]
    """Those that its mend lacks, each with its columns."""


async def unbarred(store: Etcd, stored: Stored[Purge], holds: list[Held]) -> list[Unbarred]:
    purge, found = stored.record, []
    earlier = [
        each
        for each in holds
        if each.uid in each.label.importing
        and not purge.spares(each.backup)
        and (not purge.erased or each.since <= purge.erased)
    ]
    if purge.part_of or not earlier:
        return []
    links = {each.record.uid: each.record.links for each in await COLLECTIONS.scan(store)}
    aim = (await Lineage.read(store)).aim_of(purge, stored.created)
    for held in earlier:
        own, key = held.label.collections[held.uid], f"{held.uid}/{purge.info.purge}"
        parent = {REPRESENTATIVE: own.relatives[ID]} if ID in own.relatives else {}
        relatives = own.relatives | parent | links.get(held.uid, {})
        columns = {name for name, its in relatives.items() if aim.takes(its.name, its.uid, its.owner)}
        # A backup that has the purge's delete has its bar too.
        if aim.takes(own.name, held.uid, own.owner) and key not in held.label.purges:
            columns.add(ID)
        bars = {"/".join([key, *its]): its for its in bars_for(sorted(columns))}
        if lacking := {key: its for key, its in bars.items() if key not in held.mend.bars}:
            found.append(Unbarred(held, lacking))
    return found


async def bar_in_backup(data: Data, lacking: Unbarred, ids: pa.ChunkedArray) -> None:
    held = lacking.held
    own, mend = held.label.collections[held.uid], held.mend
    async with data.clock.stamp() as stamp:
        for key, columns in lacking.bars.items():
            barred = await asyncio.to_thread(as_barred, ids, own.id_type, columns)
            digests = await asyncio.to_thread(digests_of, barred, own.placement_key)
            file = await data.replicas.write(BAR_KIND, digests, stamp)
            mend = replace(mend, bars=mend.bars | {key: file})
            if columns:
                mend = replace(mend, barred_columns=mend.barred_columns | {key: columns})
        if not (await data.context.etcd.txn(*await mending(data, held, mend, stamp))).succeeded:
            raise Unavailable(f"backup {held.backup} has changed meanwhile")
