"""The epochs at which saved verdicts have read other annotations. Updates compare the entries with those."""

from collections.abc import Callable

from msgspec.structs import replace

from medoid.catalog.data import COLLECTIONS, Collection, Judged
from medoid.catalog.etcd import Etcd


def _kept_by(collection: Collection, uid: str) -> set[int]:
    jobs = (collection.judged, *collection.judged.earlier) if collection.judged else ()
    return {each.epoch for job in jobs for each in job.lent or () if each.uid == uid and each.is_kept}


async def kept_epochs(store: Etcd, uid: str) -> set[int]:
    return {epoch for each in await COLLECTIONS.scan(store) for epoch in _kept_by(each.record, uid)}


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
