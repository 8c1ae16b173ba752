"""The epochs that saved verdicts rest on. Later rows and entries are compared with those."""

import math
from collections.abc import Callable, Iterable, Mapping

from msgspec.structs import replace

from medoid.catalog.data import COLLECTIONS, Collection, Judged, Lent
from medoid.catalog.etcd import Etcd
from medoid.catalog.links import each_link
from medoid.catalog.mends import Mend
from medoid.rows.schema import ID


def _jobs_of(collection: Collection) -> tuple[Judged, ...]:
    return (collection.judged, *collection.judged.earlier) if collection.judged else ()


def _kept_by(collection: Collection, uid: str) -> set[int]:
    lent = (each for job in _jobs_of(collection) for each in job.lent or ())
    return {each.epoch for each in lent if each.uid == uid and each.is_kept}


def kept_epochs(collections: Iterable[Collection], uid: str, snapshots: set[int]) -> set[int]:
    """What merges keep of that collection, beside the epochs of its snapshots."""
    kept, first = set[int](), min(snapshots, default=math.inf)
    for each in collections:
        kept |= _kept_by(each, uid)
        if each.annotates and each.annotates.uid == uid:  # to tell which of an earlier one's rows were judged
            kept |= {job.epoch for job in _jobs_of(each) if job.epoch > first}
    return kept


def _retired(judged: Judged, loses_entries: Callable[[Lent], bool]) -> Judged:
    lent = judged.lent and tuple(
        replace(it, is_kept=it.is_kept and not loses_entries(it)) for it in judged.lent
    )
    return replace(judged, lent=lent, earlier=tuple(_retired(each, loses_entries) for each in judged.earlier))


async def retire_epochs(store: Etcd, uid: str, loses_entries: Callable[[int], bool]) -> None:
    """Before a purge changes them. That also stops any update which is reading one."""
    while found := [
        (each, judged)
        for each in await COLLECTIONS.scan(store)
        if (judged := each.record.judged) and any(map(loses_entries, _kept_by(each.record, uid)))
    ]:
        for stored, judged in found:
            judged = _retired(judged, lambda lent: lent.uid == uid and loses_entries(lent.epoch))
            put = COLLECTIONS.put(stored.key, replace(stored.record, judged=judged))
            await store.txn([COLLECTIONS.unchanged(stored)], [put])


def as_restored(collection: Collection, mends: Mapping[str, Mend]) -> Collection:
    """A backup's record knows nothing of the entries that purges have since taken from the backup."""
    if not (judged := collection.judged):
        return collection
    judged = _retired(judged, lambda it: it.uid in mends and mends[it.uid].removed_at(it.epoch) > 0)
    named = (it for column, it in each_link(collection.relatives) if column != ID)
    if mends[collection.uid].removed_at(math.inf) and any(
        it.uid not in mends or mends[it.uid].changes for it in named
    ):
        judged = replace(judged, is_thinned=True)
    return replace(collection, judged=judged)
