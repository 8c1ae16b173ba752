"""The files that a collection's finished imports have brought."""

from collections import defaultdict
from collections.abc import Mapping

from medoid.catalog.data import IMPORTS, Collection
from medoid.catalog.etcd import Etcd
from medoid.catalog.transfers import KNOWN_FILES, Marks
from medoid.coordinator.data.imports import import_number, still_writing
from medoid.coordinator.data.quota import Quota

_A_RECORD = 4096 * 16  # bytes


class KnownFiles:
    def __init__(self, store: Etcd, quota: Quota) -> None:
        self._etcd = store
        self._quota = quota

    async def of(self, collection: Collection) -> dict[str, str]:
        """Each in the version that was imported last."""
        return {k: v for marks in (await self._by_import(collection)).values() for k, v in marks.items()}

    async def note(self, collection: Collection, import_id: str, marks: Mapping[str, str]) -> None:
        """Call it before the import is finished. It also drops the records that later ones have outdated."""
        running, later = await still_writing(self._etcd, collection, import_id), set[str]()
        for key, own in reversed((await self._by_import(collection)).items()):
            if own.keys() <= later:
                await self._etcd.txn((), [KNOWN_FILES.delete_under(key + "/")])
            later.update(own)
        packed = bytes.fromhex("".join(place + version for place, version in sorted(marks.items())))
        await self._quota.reserve(collection.owner, catalog=2 * len(packed))
        for start in range(0, len(packed), _A_RECORD):
            put = KNOWN_FILES.put(f"{running.key}/{start}", Marks(packed[start : start + _A_RECORD]))
            await self._etcd.txn([IMPORTS.exists(running.key)], [put])

    async def _by_import(self, collection: Collection) -> dict[str, dict[str, str]]:
        """Those that are finished, oldest first."""
        revision, under = (await self._etcd.txn((), ())).revision, collection.uid + "/"
        unfinished = {each.key for each in await IMPORTS.scan(self._etcd, under, revision)}
        found = defaultdict[str, dict[str, str]](dict)
        for each in await KNOWN_FILES.scan(self._etcd, under, revision):
            words = each.record.packed.hex(" ", 8).split()
            found[each.key.rpartition("/")[0]].update(zip(words[::2], words[1::2], strict=True))
        keys = sorted(found.keys() - unfinished, key=lambda key: import_number(collection, key[len(under) :]))
        return {key: found[key] for key in keys}
