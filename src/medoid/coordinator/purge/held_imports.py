"""A purge's way to the unfinished imports in backups, which keep their turns through a restore.

Such a backup need not have any of the rows. Its mend gets the bars that the purge leaves in the catalog.
"""

import asyncio
from typing import NamedTuple

import pyarrow as pa
from msgspec.structs import replace

from medoid.catalog.data import COLLECTIONS
from medoid.catalog.links import columns_reached, each_link
from medoid.catalog.purges import BAR_KIND, Purge
from medoid.catalog.tables import Stored
from medoid.coordinator import upgrade
from medoid.coordinator.context import Context
from medoid.coordinator.data.imports.bars import as_barred, bars_for
from medoid.coordinator.data.lineage import Aim, Lineage
from medoid.coordinator.data.plane import Data
from medoid.coordinator.purge.rewriting import mending
from medoid.coordinator.upkeep.held import Held
from medoid.errors import Unavailable
from medoid.rows.annotating import NEAREST, REPRESENTATIVE, open_columns
from medoid.rows.schema import ID
from medoid.storage.barred import digests_of

_IF_LINKED = "/if-linked"


class Unbarred(NamedTuple):
    held: Held
    bars: dict[str, tuple[str, ...]]
    """Those that its mend lacks, each with its columns."""
    aim: Aim


async def unbarred(context: Context, stored: Stored[Purge], holds: list[Held]) -> list[Unbarred]:
    store, purge, found = context.etcd, stored.record, []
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
    may_be_conditional = await upgrade.is_finished(context, to=8)
    for held in earlier:
        own, key = held.label.collections[held.uid], f"{held.uid}/{purge.info.purge}"
        parent = {REPRESENTATIVE: own.relatives[ID]} if ID in own.relatives else {}
        linked = [*each_link(own.relatives | parent), *each_link(links.get(held.uid, {}))]
        columns = set(open_columns(columns_reached(linked, aim)))
        # A backup that has the purge's delete has its bar too.
        if aim.takes(own.name, held.uid, own.owner) and key not in held.label.purges:
            columns.add(ID)
        bars = {"/".join([key, *its]): its for its in bars_for(sorted(columns))}
        if parent and NEAREST not in columns and may_be_conditional:  # an import links only once it has read
            bars[key + _IF_LINKED] = (NEAREST,)
        if lacking := {key: its for key, its in bars.items() if key not in held.mend.bars}:
            found.append(Unbarred(held, lacking, aim))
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
            if key.endswith(_IF_LINKED):
                mend = replace(mend, barred_if=mend.barred_if | {key: lacking.aim})
        if not (await data.context.etcd.txn(*await mending(data, held, mend, stamp))).succeeded:
            raise Unavailable(f"backup {held.backup} has changed meanwhile")
