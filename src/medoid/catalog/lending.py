"""The epochs that saved verdicts rest on. Later rows and entries are compared with those."""

import math
from collections.abc import Callable, Iterable

from msgspec.structs import replace

from medoid.catalog.data import COLLECTIONS, Collection, Judged
from medoid.catalog.etcd import Etcd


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


async def retire_epochs(store: Etcd, uid: str, loses_entries: Callable[[int], bool]) -> None:
    """Before a purge changes them. That also stops any update which is reading one."""

    def retired(judged: Judged) -> Judged:
        lent = judged.lent and tuple(
            replace(it, is_kept=False) if it.uid == uid and loses_entries(it.epoch) else it
            for it in judged.lent
        )
        return replace(judged, lent=lent, earlier=tuple(map(retired, judged.earlier)))

    while found := [
        (each, judged)
        for each in await COLLECTIONS.scan(store)
        if (judged := each.record.judged) and any(map(loses_entries, _kept_by(each.record, uid)))
    ]:
        for stored, judged in found:
            new = replace(stored.record, judged=retired(judged))
            await store.txn([COLLECTIONS.unchanged(stored)], [COLLECTIONS.put(stored.key, new)])
