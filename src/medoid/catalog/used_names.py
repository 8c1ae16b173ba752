"""The names of dropped collections, for which a late request may have been meant."""

from collections.abc import Iterable

from medoid.catalog.data import USED_NAMES, Collection
from medoid.catalog.etcd import Compare, Etcd
from medoid.catalog.tables import Stored


def was_used(stored: Stored[Collection], mark: Stored[str] | None) -> bool:
    """Whether an earlier collection may have had its name. `mark` is that of the name's bucket."""
    return mark is not None and mark.record in (stored.key, "") and mark.created < stored.created


def joined(mark: str | None, name: str) -> str:
    return name if mark in (None, name) else ""


async def add_marks(store: Etcd, marks: Iterable[tuple[str, str]], guard: Compare) -> None:
    """By bucket. Nothing may be dropped meanwhile."""
    known, new = {each.key: each.record for each in await USED_NAMES.scan(store)}, dict[str, str]()
    for bucket, name in marks:
        known[bucket] = new[bucket] = joined(known.get(bucket), name)
    await store.in_batches(map(USED_NAMES.put, new, new.values()), [guard])
