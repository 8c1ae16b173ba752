"""Making a purge again that a restore has missed.

A finished purge has deleted its list. But it mended the restored backup, and the IDs that the mended segments
lack are those of the rows that have come back.
"""

import logging

import pyarrow as pa
import pyarrow.compute as pc

from medoid.api.collections import Write
from medoid.catalog import records
from medoid.catalog.backups import RESTORE
from medoid.catalog.data import BATCHES, COLLECTIONS, HEADS, Collection
from medoid.catalog.gaps import ASK_AGAIN
from medoid.catalog.holds import HOLDS, Holds
from medoid.catalog.layout import digest_of
from medoid.catalog.mends import Mend, mend_kind, mend_name
from medoid.catalog.purges import (
    ERASED_BY,
    EVERY_EPOCH,
    FINISHED_PURGES,
    PURGES,
    Remade,
    erased_by,
    ids_name,
    mark_of,
)
from medoid.catalog.tables import Stored
from medoid.coordinator.data.plane import Data
from medoid.coordinator.data.purges import new_purge
from medoid.coordinator.data.roll import Roll
from medoid.coordinator.data.whereabouts import Whereabouts, identify, read_named
from medoid.coordinator.steward.held import Held
from medoid.errors import Conflict, Error
from medoid.protocol.fetching import fetch
from medoid.rows.ipc import decode_table
from medoid.rows.schema import ID
from medoid.storage.preparing import IdsToDelete
from medoid.storage.segment import KEYS_SECTION

log = logging.getLogger(__name__)


async def purge_again(
    data: Data,
    uid: str,
    roll: Roll,
    unfinished: list[str],
    holds: list[Held],
    places: Whereabouts,
    unknown: set[str],
) -> bool:
    """The collection's purges on a missed roll, as one. False if only those who asked can know its IDs.

    `unknown` are the backups that only that roll tells of.
    """
    store, purge = data.context.etcd, digest_of(uid, roll.at)[:16]
    if any((await store.txn((), [t.read(f"{uid}/{purge}") for t in (PURGES, FINISHED_PURGES)])).reads):
        return True
    stored = next((each for each in await COLLECTIONS.scan(store) if each.record.uid == uid), None)
    restore, ledger = await RESTORE.get(store, ""), await Holds(store).held()
    before = {each.id for each in ledger if each.restored}
    earlier = [each for each in holds if each.backup in before]
    source = next((each for each in earlier if restore and each.backup == restore.record.backup), None)
    # A backup with a purge's delete may have rows that were written again after it.
    if not (stored and source) or any(key.startswith(uid) for key in source.label.purges):
        return False
    if any(HOLDS + each.backup not in roll.blobs for each in earlier) or await ASK_AGAIN.get(store, uid):
        return False
    # One purge cannot spare them for its finished part, and reach them for the rest.
    if (unknown and unfinished) or await _has_purged_since(data, uid, roll):
        return False
    try:
        lists = [places.moved(roll.blobs[ids_name(key)]) for key in unfinished]
        found = [decode_table(await data.replicas.read(file))[ID].combine_chunks() for file in lists]
        found += await _taken_out(data, source, roll, places)
        others = [
            ids for each in earlier if each != source for ids in await _taken_out(data, each, roll, places)
        ]
        if not found:
            return roll.mends is not None and not others  # else its mends may have been deleted
        ids = pc.unique(pa.concat_arrays(found))
        if any(len(_without(each, [ids])) for each in others):
            return False
        await _begin(data, stored, purge, ids, Remade(source.label.epochs.get(uid, 0), sorted(unknown)))
    except (Error, ValueError, pa.ArrowException) as error:
        log.warning("a purge of %s that the restore missed cannot be made again: %s", stored.key, error)
        return False
    return True


async def _has_purged_since(data: Data, uid: str, roll: Roll) -> bool:
    """Then the backups have mends of two histories, whose numbers cannot be compared."""
    store = data.context.etcd
    marks = {each.key: each.record for each in await ERASED_BY.scan(store, mark_of(uid))}
    return erased_by(marks, uid) > roll.at[0] or bool(await PURGES.scan(store, uid + "/"))


async def _taken_out(data: Data, held: Held, roll: Roll, places: Whereabouts) -> list[pa.Array]:
    """The IDs that the backup has here, and that its latest mend on any node lacks."""
    kind, mends = f"-{mend_kind(held.backup, held.uid)}-", []
    names = {name for name in places.damaged.union(places) if kind in name}
    if committed := (roll.mends or {}).get(mend_name(held.backup, held.uid)):
        names.add(committed)
    for name in names:
        _, content = await read_named(data.context, data.replicas, name, places.get(name, ()))
        mends.append(records.decode(content, Mend))
    if not mends:
        return []
    mended = max(mends, key=lambda mend: mend.number).held(held.mend.named(held.files))

    async def ids_in(names: frozenset[str]) -> list[pa.Array]:
        found = []
        for name in (name for name in names if "-segment-" in name):
            file = data.replicas.ref(await identify(data.context, name, places.get(name, ())))
            (keys,) = await fetch(data.context.peers, file, (KEYS_SECTION,))
            found.append(decode_table(keys)[ID].combine_chunks())
        return found

    staying = await ids_in(mended - held.files)
    return [gone for ids in await ids_in(held.files - mended) if len(gone := _without(ids, staying))]


def _without(ids: pa.Array, others: list[pa.Array]) -> pa.Array:
    return ids.filter(pc.invert(pc.is_in(ids, pa.chunked_array(others, ids.type)))) if others else ids


async def _begin(data: Data, stored: Stored[Collection], purge: str, ids: pa.Array, remade: Remade) -> None:
    """Only if none of the IDs has been written since the restored epoch: those are new rows, which stay."""
    collection = stored.record
    head = await data.sealer.seal(collection)
    _, wanted = await new_purge(collection, purge, ids, EVERY_EPOCH)
    layout = await data.layouts.load(collection.uid, head.record, collection.partitions)
    found = await data.search.trace(layout, wanted, EVERY_EPOCH, set())
    if any(epoch > remade.through for each in found.traces.values() for epoch in each.changes):
        raise Conflict("some of its IDs have been written since")
    unwritten = [HEADS.unchanged(head), BATCHES.none_under(collection.uid + "/", head.record.sealed_through)]
    async with data.purges.starting(collection, purge, ids, remade) as (when, ops):
        along = [*when, *unwritten], ops
        await data.intake.write(stored, Write(), IdsToDelete(ids), 0, "", along=along)
