"""A purge's way to the outside rows of the kept jobs in backups, if those are from its collection.

Such a job is of any collection. As in the catalog, it loses all of those files if one has a purged row.
"""

import asyncio

import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from medoid.catalog.purges import Purge
from medoid.catalog.tables import Stored
from medoid.coordinator.data.fencing.whereabouts import read_named, whereabouts
from medoid.coordinator.data.lineage import Lineage
from medoid.coordinator.data.plane import Data
from medoid.coordinator.purge.rewriting import mending
from medoid.coordinator.upkeep.held import Held
from medoid.errors import Unavailable
from medoid.rows.annotating import is_among
from medoid.rows.ipc import decode_table


async def unsearched_pieces(
    data: Data, stored: Stored[Purge], holds: list[Held], clean: set[str]
) -> list[tuple[Held, list[str]]]:
    """Each job's, by name."""
    purge = stored.record
    found = [
        (held, each)
        for held in holds
        if not (purge.part_of or purge.spares(held.backup))
        and (not purge.erased or held.since <= purge.erased)
        for each in held.label.pieces
        if each.sources and each.files[0] in held.files and _mark(each.files) not in clean
    ]
    if not found:
        return []
    aim = (await Lineage.read(data.context.etcd)).aim_of(purge, stored.created)
    return [
        (held, each.files)
        for held, each in found
        if any(aim.takes(it.name, it.uid, it.owner) for it in each.sources)
    ]


async def erase_pieces(
    data: Data, found: list[tuple[Held, list[str]]], ids: pa.ChunkedArray, clean: set[str]
) -> None:
    places, doomed = await whereabouts(data.context), dict[tuple[str, str], tuple[Held, list[str]]]()

    async def may_have_any(name: str) -> bool:
        try:
            _, content = await read_named(data.context, data.replicas, name, places.get(name, ()))
        except Unavailable:  # the next backup has them again, so they are not worth a wait
            return True
        return await asyncio.to_thread(lambda: pc.any(is_among(decode_table(content).column(0), ids)).as_py())

    for held, files in found:
        if any([await may_have_any(name) for name in files]):
            doomed.setdefault((held.backup, held.uid), (held, []))[1].extend(files)
        else:
            clean.add(_mark(files))
    async with data.clock.stamp() as stamp:
        for held, files in doomed.values():
            mend = replace(held.mend, replaced=held.mend.replacing(dict.fromkeys(files)))
            if not (await data.context.etcd.txn(*await mending(data, held, mend, stamp))).succeeded:
                raise Unavailable(f"backup {held.backup} has changed meanwhile")


def _mark(files: list[str]) -> str:
    return f"pieces {files[0]}"
